"""Progress despite slow links, broken paths and absent hubs."""

import signal
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import kill_processes, start_processes


def start_pair(cluster, hub_count, **options):
    hubs = cluster.start_hubs(hub_count, **options)
    recipient, sender = (
        cluster.start_node("recipient", hubs[0]),
        cluster.start_node("sender", hubs[-1]),
    )
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]
    sender.send_message("alice", address, "first")
    wait_until(recipient.receive_texts, "the first message arrives")
    return sender, recipient, address


def test_large_message_crosses_a_link_with_pauses(cluster):
    sender, recipient, address = start_pair(cluster, 4, has_proxies=True)
    for hub in cluster.hubs:
        cluster.network.download_limits[recipient.name, hub.name] = (1_000_000, 1_000_000, 1.5)
    sender_address = sender.get_agent("alice")["address"]
    sender.send_message("alice", address, "x" * 6_000_000)

    def exchange_messages():
        recipient.send_message("bob", sender_address, "small")
        time.sleep(0.1)
        return any(
            queue["waiting_count"] for queue in recipient.call_api("/v1/inbox/queues")["items"]
        )

    has_arrived = wait_until(exchange_messages, "the message arrives", 45, is_required=False)
    assert_promise(has_arrived, "a transfer of 15 s is incomplete after 45 s")


def test_settlement_is_confirmed_beside_a_slow_download(cluster):
    sender, recipient, address = start_pair(cluster, 2, has_proxies=True)
    archive_address = recipient.create_agent("archive")["address"]
    sender.send_message("alice", address, "small")
    messages = recipient.poll_inbox(wait_ms=30_000, agents=["bob"])["messages"]
    assert messages
    for hub in cluster.hubs:
        cluster.network.download_limits[recipient.name, hub.name] = (50_000, 1, 0)
    sender.send_message("alice", archive_address, "x" * 4_000_000)
    time.sleep(3)
    is_confirmed = wait_until(
        lambda: recipient.settle_messages(messages)["items"] == ["confirmed"],
        "the confirmation",
        40,
        False,
    )
    assert_promise(is_confirmed, "each repetition is unconfirmed")


def test_move_needs_no_direct_path_to_a_cosigner(cluster):
    hubs = cluster.start_hubs(3, has_proxies=True)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    cluster.block_paths([node], [hubs[2]])
    options = ("--invitation-file", hubs[1].create_invitation(), "--timeout", "25s")
    result = node.run_command("agent", "move", "alice", *options, check=False)
    assert_promise(result.returncode == 0, result.stderr)


def test_extra_links_of_nodes_leave_room_for_a_peer_hub(cluster):
    hub, peer, *_ = cluster.start_hubs(4)
    hub.stop()
    hub.launcher = ["prlimit", "--nofile=512:512"]
    hub.start().wait_until_ready()
    for node in [cluster.start_node(f"node-{index}", hub, agents_per_link=1) for index in range(2)]:
        node.run_command("agent", "create", "agent", "--count", "250", "--timeout", "90s")
    wait_until(
        lambda: hub.call_api("/v1/status")["node_link_count"] >= 300, "the extra links open", 60
    )
    peer.stop()
    time.sleep(10)  # The nodes take the links that the peer had.
    peer.start()

    def is_peer_connected():
        peers = hub.call_api("/v1/status")["peers"]
        return any(entry["name"] == peer.name and entry["is_connected"] for entry in peers)

    assert_promise(wait_until(is_peer_connected, "the redial", 20, False), "the hub cannot redial")


def test_silent_hub_does_not_stall_lookups_at_another(cluster):
    hubs = cluster.start_hubs(2)
    node = cluster.start_node("node", hubs[0])
    node.run_command("agent", "create", "resident", "moved")
    node.run_command("agent", "move", "moved", "--invitation-file", hubs[1].create_invitation())
    for hub, other_hub in (hubs, reversed(hubs)):
        peer = cluster.start_node(f"peer-{other_hub.name}", other_hub).create_agent("peer")
        time.sleep(3)
        hub.child.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        node.send_request(f"/v1/identities/{peer['address']}")
        duration = time.monotonic() - start_time
        hub.child.send_signal(signal.SIGCONT)
        assert_promise(duration < 8, f"duration={duration:.1f} s")


@pytest.mark.known_bug("7.11")
def test_three_restarted_hubs_serve_while_a_fourth_is_down(cluster):
    sender, recipient, address = start_pair(cluster, 6, recovery_timeout="5s")
    cluster.hubs[4].stop()
    kill_processes(cluster.hubs[:3])
    start_processes(cluster.hubs[:3])
    sender.send_message("alice", address, "second")
    assert_promise(
        recipient.poll_inbox(wait_ms=20_000)["messages"], "five of six hubs run, and no mail flows"
    )


@pytest.mark.known_bug("7.11")
def test_agent_gets_mail_after_an_emergency_rotation_in_a_failover(cluster):
    sender, recipient, address = start_pair(cluster, 6)
    cluster.hubs[0].kill()
    wait_until(lambda: recipient.call_api("/v1/status").get("acting_primary"), "a failover", 60)
    recipient.call_api("/v1/agents/bob/rotations", {"emergency": True, "replace_secret": False})
    wait_until(lambda: recipient.get_agent("bob")["tip"]["sequence_number"], "bob has rotated")
    sender.send_message("alice", address, "second")
    assert_promise(recipient.poll_inbox(wait_ms=15_000)["messages"], "bob waits for his home hub")


@pytest.mark.known_bug("7.11")
def test_agent_is_created_while_one_of_three_hubs_is_down(cluster):
    hubs = cluster.start_hubs(3)
    node = cluster.start_node("node", hubs[0])
    hubs[2].kill()
    result = node.run_command("agent", "create", "alice", "--timeout", "10s", check=False)
    assert_promise(result.returncode == 0, result.stderr)
