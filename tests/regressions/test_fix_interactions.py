"""Cases that worked before the fixes of bugs 5.15, 29.5, 34.2 and 35.6."""

import signal
import time

import pytest

import test_client_commands
from harness.checks import assert_promise
from harness.process import start_processes
from test_access_key_changes import RECOVER, SECRET_OPTIONS, mark_known_bug
from test_client_commands import ask_question, spawn_command
from test_mcp_faults import Server
from test_restored_nodes import move_agents, restore_directory, snapshot_directory
from test_reused_task_keys import advance_clocks, receive_request
from test_revoked_access import start_pair
from test_secret_files import remove_secret
from test_upgraded_secrets import upgrade_processes


def set_sender_access(node, sender, access):
    """sender=None selects all senders, and access=None removes the rule."""
    node.call_api("/v1/access-rules", {"agent": None, "sender": sender, "access": access})
    time.sleep(1)  # A hub does not confirm a write.


def assert_access_applies(node, peer, message, access):
    texts = node.receive_texts(15_000)
    outcome = peer.get_outcome(message, 5000)
    is_applied = outcome["state"] != "failed" if access == "allow" else texts == []
    assert_promise(is_applied, f"access={access} texts={texts} outcome={outcome}")


@pytest.mark.parametrize("access", [None, "allow"])
@pytest.mark.parametrize("is_silent", [False, True])
def test_restored_node_applies_its_rules_while_it_awaits_a_former_cosigner(
    cluster, is_silent, access
):
    old_hub, new_hub, *_ = cluster.start_hubs(7)
    node, peer = cluster.start_node("node", old_hub), cluster.start_node("peer", new_hub)
    node.create_agent("alice")
    bob = peer.create_agent("bob")["address"]
    former_cosigners = cluster.list_cosigners(old_hub)
    move_agents(node, "--all", new_hub)
    alice = node.wait_for_state("alice", "attached")["address"]
    cluster.publish_change("remove-hub", old_hub.name)
    old_hub.stop()
    set_sender_access(node, None, "block")
    set_sender_access(node, bob, None if access else "allow")
    snapshot = snapshot_directory(node)
    set_sender_access(node, bob, access)

    restore_directory(node, snapshot)
    message = peer.send_message("bob", alice, "text")
    if is_silent:
        view_hubs = cluster.get_view_hubs(new_hub)
        silent_hub = next(hub for hub in former_cosigners if hub not in view_hubs)
        silent_hub.child.send_signal(signal.SIGSTOP)

    assert_access_applies(node.start(), peer, message, access)


@pytest.mark.parametrize(("is_in_place", "access"), [(True, None), (False, None), (False, "allow")])
@pytest.mark.parametrize("has_rotated", [False, True])
def test_upgraded_node_without_its_secret_regains_its_rules(
    cluster, has_rotated, is_in_place, access
):
    cluster.select_release("0.2")
    node, peer, alice, bob = start_pair(cluster)
    if has_rotated:
        node.run_command("agent", "rotate", "alice", "--emergency", "--keep-secret")
    set_sender_access(node, None, "block")
    set_sender_access(node, bob, None if access else "allow")
    remove_secret(cluster, node)
    upgrade_processes(cluster, [node, peer])
    snapshot = snapshot_directory(node)
    if not is_in_place:
        node.run_command("agent", "create", "carol", *SECRET_OPTIONS)
    set_sender_access(node, bob, access)

    restore_directory(node, snapshot, is_in_place)
    if node.start().wait_for_state("alice", "attached", "needs_secret")["state"] != "attached":
        node.run_command(*RECOVER, *SECRET_OPTIONS)
    time.sleep(3)  # All members return their lists.

    assert_access_applies(node, peer, peer.send_message("bob", alice, "text"), access)


@pytest.mark.parametrize("second_key", ["other", "job"])
def test_answer_for_an_ended_task_does_not_reach_the_next(cluster, second_key):
    node, peer, address = test_client_commands.start_pair(cluster, clock_offset_file="clock-offset")
    server = Server(spawn_command(node, "mcp", "alice"))
    options = {"to": address, "idempotency_key": "job", "timeout_seconds": 10}
    first = server.call_tool("open_task", text="first", **options)
    receive_request(peer)
    ask_question(node, peer, first, "confirm the first payment")
    [question] = server.call_tool("read_inbox", wait_seconds=30)["messages"]
    server.call_tool("acknowledge_messages", handles=[question["handle"]])
    assert node.get_task("alice", first, 30_000)["reason"] == "deadline_exceeded"
    advance_clocks(cluster, 3600)
    second = node.open_task("alice", address, "second", idempotency_key=second_key)
    receive_request(peer)
    peer.update_task("bob", second, "progress", state="working")
    assert server.read_texts() == ["progress"]

    options = {"text": "yes", "question_handle": question["handle"]}
    response = server.call_tool("update_task", task_id=first["id"], **options)

    assert_promise(peer.receive_texts(3000, own_tasks=False) == [], response)


@pytest.mark.parametrize("offset_ms", [0, mark_known_bug("42.4", -100_000)])
def test_correction_of_a_shared_clock_does_not_expire_a_request(cluster, offset_ms):
    hubs = cluster.start_hubs(4, clock_offset_file="clock-offset")
    worker, requester = cluster.start_node("worker", hubs[0]), cluster.start_node("peer", hubs[1])
    requester.create_agent("alice")

    def restart_host(clock_offset_ms):
        for process in (worker, hubs[0]):
            process.stop()
            process.set_clock_offset(clock_offset_ms)
        start_processes([hubs[0], worker])
        hubs[0].wait_until_ready()
        worker.wait_until_ready()

    restart_host(offset_ms)
    cluster.get_view_hubs(hubs[0])
    task = requester.open_task("alice", worker.create_agent("bob")["address"], "request", 90_000)
    worker.wait_for_inbox(1)

    restart_host(0)

    assert_promise(worker.receive_texts(10_000) == ["request"], requester.get_task("alice", task))
