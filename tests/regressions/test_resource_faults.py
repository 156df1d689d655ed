"""Full disks, slow syncs and wrong clocks, crossed with rotations, restores and failovers."""

import contextlib
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.slow_disk import delay_syncs
from harness.volume import Volume

DAY_MS = 86_400_000
# The reserve of a volume of 256 MiB is 64 MiB.
FREE_MIB_IN_RESERVE = 50
FREE_MIB_BELOW_HALF_RESERVE = 20
CLOCK_ERROR_MS = 2 * DAY_MS
SYNC_SECONDS = 5


def start_pair(cluster, hub_count=2, **settings):
    hubs = cluster.start_hubs(hub_count, **settings)
    sender = cluster.start_node("sender", hubs[0])
    recipient = cluster.start_node("recipient", hubs[1])
    sender.create_agent("alice")
    return sender, recipient, recipient.create_agent("bob")["address"]


def fill_volume(volume, free_mib=FREE_MIB_IN_RESERVE):
    """A process measures its free space once a second."""
    volume.limit_free_space(free_mib)
    time.sleep(2)


def free_volume(volume):
    (volume.path / "filler").unlink()
    time.sleep(2)


def test_hub_that_starts_with_a_fast_clock_keeps_acknowledged_mail(cluster):
    sender, recipient, address = start_pair(cluster, 6, clock_offset_file="clock-offset")
    hub = cluster.hubs[1]
    recipient.stop()
    sender.send_message("alice", address, "text")
    wait_until(
        lambda: (
            sender.call_api("/v1/outbox/messages")["items"][0]["wait"]["hop"] == "recipient_hub"
        ),
        "the message is in its mailbox",
    )
    sender.stop()
    hub.stop()
    hub.set_clock_offset(CLOCK_ERROR_MS)
    hub.start()
    time.sleep(8)
    hub.set_clock_offset(0)
    time.sleep(2)
    hub.wait_until_ready()
    recipient.start().wait_until_ready()
    assert_promise(
        recipient.receive_texts(15_000), "the message was deleted 24 h before its expiry"
    )


def test_full_worker_gets_an_answer_behind_a_new_request(cluster):
    requester, worker, address = start_pair(cluster)
    volume = Volume(worker, 256)
    task = requester.open_task("alice", address, "first request")
    assert worker.receive_texts(own_tasks=False) == ["first request"]
    assert worker.update_task("bob", task, "question", state="input_required")[0] == 200
    assert requester.receive_texts() == ["question"]
    fill_volume(volume)
    requester.open_task("alice", address, "second request")
    assert requester.update_task("alice", task, "answer")[0] == 200
    has_answer = wait_until(
        lambda: "answer" in worker.receive_texts(1000, own_tasks=False), "the answer", 15, False
    )
    assert_promise(has_answer, "the accepted task waits behind the refused request")


@pytest.mark.parametrize(
    "text", ["plain", pytest.param("x" * 32_768, id="large", marks=pytest.mark.known_bug("28.2"))]
)
def test_full_requester_gets_a_result_behind_a_plain_message(cluster, text):
    requester, worker, address = start_pair(cluster)
    volume = Volume(requester, 256)
    task = requester.open_task("alice", address, "request", timeout_ms=20_000)
    assert worker.receive_texts() == ["request"]
    fill_volume(volume)
    worker.send_message("bob", requester.get_agent("alice")["address"], text)
    assert worker.update_task("bob", task, "result", state="completed")[0] == 200
    details = requester.get_task("alice", task, 25_000)
    assert_promise(details["state"] == "completed", details)


@pytest.mark.parametrize("is_space_freed", [True, False])
def test_recovery_of_a_peer_during_a_full_disk_ends_its_task(cluster, is_space_freed):
    requester, worker, address = start_pair(cluster)
    volume = Volume(worker, 256)
    backup = requester.create_backup()
    task = requester.open_task("alice", address, "request")
    assert worker.receive_texts() == ["request"]
    fill_volume(volume)
    requester.restore_backup(backup)
    requester.start().wait_until_ready()
    time.sleep(3)
    if is_space_freed:
        free_volume(volume)
    details = worker.get_task("bob", task, 20_000)
    assert_promise(details.get("reason") == "peer_restored", details)


def test_routine_rotation_during_a_full_disk_blocks_no_later_retry(cluster):
    sender, recipient, address = start_pair(cluster)
    volume = Volume(recipient, 256)
    sender.send_message("alice", address, "text")
    recipient.settle_messages(recipient.poll_inbox()["messages"], settlement="reject")
    fill_volume(volume)
    sender.call_api("/v1/agents/alice/rotations", {})
    time.sleep(2)
    free_volume(volume)
    time.sleep(10)
    result = recipient.run_command("message", "dead-letters", "retry", "--all", check=False)
    assert_promise(result.returncode == 0, result.stderr)


def test_failover_with_slow_syncs_delivers_a_message(cluster):
    sender, recipient, address = start_pair(cluster, 6)
    home_hub = cluster.hubs[1]
    home_hub.kill()
    sender.send_message("alice", address, "before")
    assert recipient.receive_texts(30_000) == ["before"]
    with contextlib.ExitStack() as stack:
        for hub in cluster.hubs:
            if hub.child:
                stack.enter_context(delay_syncs(hub, SYNC_SECONDS))
        sender.send_message("alice", address, "during")
        messages = wait_until(lambda: recipient.poll_inbox()["messages"], "the offer", 150, False)
    change_count = recipient.read_log().count("following a new primary")
    assert_promise(messages, f"no offer in 150 s, with change_count={change_count} primaries")


def test_home_hub_with_a_fast_clock_leaves_its_agents_to_the_backup(cluster):
    sender, recipient, address = start_pair(cluster, 6, clock_offset_file="clock-offset")
    sender.send_message("alice", address, "before")
    assert recipient.receive_texts() == ["before"]
    cluster.hubs[1].set_clock_offset(600_000)
    time.sleep(3)
    sender.send_message("alice", address, "during")
    assert_promise(recipient.receive_texts(30_000), recipient.get_agent("bob"))


def test_home_hub_that_starts_with_a_slow_clock_leaves_its_agents_to_the_backup(cluster):
    sender, recipient, address = start_pair(cluster, 6, clock_offset_file="clock-offset")
    hub = cluster.hubs[1]
    hub.stop()
    hub.set_clock_offset(-600_000)
    hub.start()
    time.sleep(8)
    sender.send_message("alice", address, "during")
    assert_promise(recipient.receive_texts(30_000), recipient.get_agent("bob"))


def test_small_result_arrives_with_a_third_of_the_reserve(cluster):
    requester, worker, address = start_pair(cluster)
    volume = Volume(requester, 256)
    task = requester.open_task("alice", address, "request", timeout_ms=20_000)
    assert worker.receive_texts() == ["request"]
    fill_volume(volume, FREE_MIB_BELOW_HALF_RESERVE)
    assert worker.update_task("bob", task, "ok", state="completed")[0] == 200
    details = requester.get_task("alice", task, 25_000)
    assert_promise(details["state"] == "completed", details)


def test_card_is_listed_once_its_hub_has_space(cluster):
    hub = cluster.start_hubs(2)[0]
    volume = Volume(hub, 256)
    node = cluster.start_node("node", hub)
    node.create_agent("bob")
    fill_volume(volume)
    node.call_api("/v1/directory/bob", {"title": "Weather"}, "PUT")
    free_volume(volume)
    cards = wait_until(
        lambda: node.call_api("/v1/directory?query=weather")["items"], "the listing", 25, False
    )
    assert_promise(cards, "the card is not sent again")
