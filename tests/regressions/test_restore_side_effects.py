"""A restore affects only the state that it has erased."""

import shutil
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import start_processes
from test_restored_nodes import move_agents
from test_revoked_access import run_token_command, start_pair


def test_valid_token_works_after_a_restore_with_an_agent_in_conflict(cluster):
    node, *_ = start_pair(cluster)
    node.create_agent("carol")
    token = run_token_command(node, "--create", "valid")
    copy = cluster.copy_process(node, "copy", node.create_backup())
    node.stop()
    copy.start().wait_for_state("carol", "attached", timeout=90)
    move_agents(copy, "carol", cluster.hubs[1])
    copy.stop()
    node.start().wait_for_state("carol", "conflict", timeout=90)
    node.wait_for_state("alice", "attached", timeout=90)

    def can_read_events():
        return node.send_request("/v1/events", {}, token=token)[0] == 200

    wait_until(can_read_events, "the token reads events before the restore", 90)
    node.restore_backup(node.create_backup())
    node.start().wait_for_state("alice", "attached", timeout=90)
    # The node waits for at most 30 s for its agents' logins.
    is_admitted = wait_until(can_read_events, "the token reads events", 45, is_required=False)
    assert_promise(is_admitted, node.send_request("/v1/events", {}, token=token))


def test_rebuilt_node_does_not_wait_for_a_hub_that_its_agents_have_left(cluster):
    hubs = cluster.start_hubs(4)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    move_agents(node, "--all", hubs[1])
    node.wait_for_state("alice", "attached")
    node.restore_backup(None)
    (node.directory / "secrets/rotation.journal").unlink()
    shutil.copyfile(hubs[1].create_invitation(), node.directory / "secrets/invitation")
    hubs[0].stop()
    token = run_token_command(node, "--create", "valid")
    node.start().wait_for_state("alice", "attached", timeout=90)

    def is_serving():
        can_read_events = node.send_request("/v1/events", {}, token=token)[0] == 200
        return can_read_events and node.send_request("/readyz")[0] == 200

    is_ready = wait_until(is_serving, "the node serves named tokens", 20, is_required=False)
    assert_promise(is_ready, node.call_api("/v1/status"))


@pytest.mark.parametrize(
    ("is_partitioned", "is_restarted"), [(False, False), (True, False), (True, True)]
)
def test_alias_that_is_added_after_a_restore_is_retained(cluster, is_partitioned, is_restarted):
    node, _, _, bob = start_pair(cluster, has_proxies=True)
    backup = node.create_backup()
    node.create_agent("billing")
    node.restore_backup(backup)
    if is_partitioned:
        cluster.set_partition([node])
    else:
        node.start().wait_for_state("billing", "attached", timeout=90)
    node.start().call_api("/v1/contacts", {"alias": "billing", "address": bob, "replace": True})
    if is_restarted:
        node.stop()
        node.start()
    cluster.unblock_paths()
    node.wait_for_state("billing", "attached", timeout=90)
    aliases = [contact["alias"] for contact in node.call_api("/v1/contacts")["items"]]
    assert_promise(aliases == ["billing"], f"aliases={aliases}")


def test_cancellation_after_downtime_survives_a_restore(cluster):
    node, peer, _, bob = start_pair(cluster, has_proxies=True, clock_offset_file="clock-offset")
    # The downtime exceeds max_clock_skew, and all clocks agree.
    for process in reversed(cluster.processes):
        process.stop()
        process.set_clock_offset(1_800_000)
    cluster.set_partition([node])
    start_processes(cluster.processes)
    message = node.send_message("alice", bob, "canceled", ttl_ms=7 * 86_400_000)
    backup = node.create_backup()
    outcome = node.call_api(f"/v1/agents/alice/messages/{message['id']}", method="DELETE")
    assert outcome["failure"]["reason"] == "canceled"
    cluster.unblock_paths()
    node.wait_for_state("alice", "attached", timeout=90)
    time.sleep(2)
    node.restore_backup(backup)
    node.start().wait_for_state("alice", "attached", timeout=90)
    node.send_message("alice", bob, "later")
    texts = wait_until(peer.receive_texts, "bob receives a message", 90)
    assert_promise(texts == ["later"], f"texts={texts}, outcome={node.get_outcome(message, 5000)}")
