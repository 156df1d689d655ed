"""Removing a hub, and adding it again, loses no revocation and no mail."""

import shutil
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.cluster import FEDERATION_FILE
from harness.process import kill_processes, start_processes
from test_access_key_changes import KEEP_SECRET, assert_sender_is_blocked, mark_known_bug, set_rule
from test_restored_nodes import move_agents, restore_directory, snapshot_directory
from test_revoked_access import run_token_command

# Hubs retain a rotation's bulletin for 12 hours.
PAST_OFFSET_MS = -14 * 3_600_000


def add_hubs(cluster, hubs):
    cluster.publish_change("add-hub", *(hub.directory / "hub.json" for hub in hubs))
    for hub in hubs:
        shutil.copy(cluster.directory / FEDERATION_FILE, hub.directory)
        hub.write_configuration()
    start_processes(hubs)
    for hub in hubs:
        hub.wait_until_ready()


def restart_with_clock_offset(hubs, offset_ms):
    for hub in hubs:
        hub.stop()
        hub.set_clock_offset(offset_ms)
    start_processes(hubs)
    for hub in hubs:
        hub.wait_until_ready()


def assert_hub_is_removable(cluster, hub):
    cluster.sign_change("remove-hub", hub.name)
    command = ["federation", "publish", FEDERATION_FILE, "--timeout", "25s"]
    result = cluster.run_command(*command, check=False)
    assert_promise(result.returncode == 0, result.stderr)


def wait_for_stored_envelope(hub):
    def has_waiting_envelope():
        findings = hub.call_api("/v1/status")["findings"]
        return any("envelopes wait for other hubs" in finding["message"] for finding in findings)

    wait_until(has_waiting_envelope, f"{hub.name} stores an envelope for another hub")


@pytest.mark.parametrize(
    "scenario",
    [(0, None), (5, None), (5, "home"), mark_known_bug("34.1", (5, "cosigners"))],
    ids=str,
)
def test_hub_that_is_added_again_signs_no_revoked_key(cluster, scenario):
    new_hub_count, emptied_role = scenario
    hub_count = 14 if emptied_role == "cosigners" else 7
    old_hub, *other_hubs = cluster.start_hubs(hub_count, clock_offset_file="clock-offset")
    new_hub = other_hubs[0]
    if emptied_role == "cosigners":
        # An emptied member of the group of new_hub would recover the revocation from that group.
        groups = {hub: {hub, *cluster.list_cosigners(hub)} for hub in cluster.hubs}
        new_hub = next(hub for hub in other_hubs if groups[hub].isdisjoint(groups[old_hub]))
    node = cluster.start_node("node", old_hub)
    node.stop()
    node.set_clock_offset(PAST_OFFSET_MS)
    restart_with_clock_offset(cluster.hubs, PAST_OFFSET_MS)
    address = node.start().create_agent("alice")["address"]
    node.stop()
    copy = cluster.copy_process(node, "copy", node.create_snapshot() / "data")
    (copy.directory / "secrets/rotation.secret").unlink()
    old_hub.stop()
    node.start().wait_until_ready()
    move_agents(node, "--all", new_hub)
    node.run_command(*KEEP_SECRET)
    former_cosigners = cluster.list_cosigners(old_hub)
    cluster.publish_change("remove-hub", old_hub.name)
    node.stop()
    restart_with_clock_offset(other_hubs, 0)
    if new_hub_count:
        # They cosign for no group, so they become the cosigners of the next hub that is added.
        add_hubs(cluster, [cluster.create_hub() for _ in range(new_hub_count)])
    if emptied_role == "home":
        old_hub.restore_backup(None)
    elif emptied_role == "cosigners":
        for hub in former_cosigners:
            hub.restore_backup(None)
            hub.start().wait_until_ready(180)

    add_hubs(cluster, [old_hub])
    copy.start().wait_for_state("alice", "attached", "conflict", "needs_secret", is_required=False)

    tip = (cluster.resolve_address(address).get("notice") or {}).get("tip")
    assert_promise(not tip or tip["sequence_number"] > 0, f"a notice names the revoked tip={tip}")


def test_hub_that_is_added_again_serves_its_abandoned_agents(cluster):
    old_hub, peer_hub, *_ = cluster.start_hubs(7)
    node, peer = cluster.start_node("node", old_hub), cluster.start_node("peer", peer_hub)
    address = node.create_agent("alice")["address"]
    peer.create_agent("bob")
    node.stop()
    cluster.publish_change("remove-hub", old_hub.name, options=["--abandon-agents"])
    add_hubs(cluster, [cluster.create_hub() for _ in range(5)])
    old_hub.stop()

    add_hubs(cluster, [old_hub])
    node.start().wait_until_ready()

    peer.send_message("bob", address, "text")
    assert node.receive_texts(60_000) == ["text"]


@pytest.mark.parametrize("is_removed", [False, True])
def test_forced_move_of_a_restored_node_retains_its_access_list(cluster, is_removed):
    hubs = cluster.start_hubs(14)
    groups = {hub: {hub, *cluster.list_cosigners(hub)} for hub in hubs}
    old_hub = hubs[0]
    new_hub = next(hub for hub in hubs if groups[hub].isdisjoint(groups[old_hub]))
    node, peer = cluster.start_node("node", old_hub), cluster.start_node("peer", new_hub)
    node.create_agent("alice")
    token = run_token_command(node, "--create", "leaked")
    snapshot = snapshot_directory(node)
    run_token_command(node, "--revoke", "leaked")
    set_rule(node, "block", peer.create_agent("bob")["address"])
    kill_processes([node, old_hub])
    if is_removed:
        cluster.publish_change("remove-hub", old_hub.name, options=["--abandon-agents"])

    restore_directory(node, snapshot)
    options = ["--without-old-hub", "--invitation-file", new_hub.create_invitation()]
    node.start().run_command("agent", "move", "--all", *options, "--timeout", "90s")

    def get_status():
        return node.send_request("/v1/inbox/dead-letters", token=token)[0]

    wait_until(lambda: get_status() != 503, "the node has verified its tokens", 50)
    assert_sender_is_blocked(node, peer, node.get_agent("alice")["address"])
    assert_promise(get_status() == 401, f"the revoked token gets status={get_status()}")


@pytest.mark.parametrize("is_killed", [False, mark_known_bug("34.5", True)])
def test_cancellation_in_a_mailbox_prevents_the_offer_after_a_failover(cluster, is_killed):
    hubs = cluster.start_hubs(6)
    worker, requester = cluster.start_node("worker", hubs[0]), cluster.start_node("peer", hubs[1])
    requester.create_agent("bob")
    task = requester.open_task("bob", worker.create_agent("alice")["address"], "request")
    worker.wait_for_inbox(1)
    worker.stop()
    assert requester.update_task("bob", task, "cancellation", state="canceled")[0] == 200
    time.sleep(3)  # The worker's hub stores the cancellation.
    requester.stop()
    if is_killed:
        hubs[0].kill()

    worker.start().wait_until_ready()

    texts = worker.receive_texts(8000)
    assert_promise("request" not in texts, f"the canceled task was offered: texts={texts}")


@pytest.mark.parametrize("removal", ["never", "after_move", mark_known_bug("34.6", "before_move")])
def test_stored_mail_follows_a_move_from_a_removed_hub(cluster, removal):
    old_hub, sender_hub, new_hub, *_ = cluster.start_hubs(8)
    node, peer = cluster.start_node("node", old_hub), cluster.start_node("peer", sender_hub)
    cluster.start_node("other", sender_hub).create_agent("carol")
    address = node.create_agent("alice")["address"]
    peer.create_agent("bob")
    message = peer.send_message("bob", address, "first")
    assert node.receive_texts(20_000) == ["first"]
    assert peer.get_outcome(message, 20_000)["state"] == "delivered"
    node.stop()
    time.sleep(2)  # The members observe that the group has no node, so none takes over.
    old_hub.kill()
    peer.send_message("bob", address, "stored")
    wait_for_stored_envelope(sender_hub)
    peer.stop()
    sender_hub.kill()
    if removal == "before_move":
        sender_hub.start()
        options = ["--abandon-agents", "--timeout", "180s"]
        cluster.publish_change("remove-hub", old_hub.name, options=options)
        options = ["--without-old-hub", "--invitation-file", new_hub.create_invitation()]
        node.start().run_command("agent", "move", "--all", *options, "--timeout", "180s")
        node.wait_for_state("alice", "attached", timeout=120)
    else:
        old_hub.start()
        node.start().wait_until_ready()
        move_agents(node, "--all", new_hub)
    if removal == "after_move":
        cluster.publish_change("remove-hub", old_hub.name)
        old_hub.stop()

    sender_hub.start()

    assert_promise(node.receive_texts(25_000) == ["stored"], "the message stays at its first hub")


@pytest.mark.parametrize("has_receipt", [False, True])
def test_receipt_for_a_removed_hub_blocks_no_removal(cluster, has_receipt):
    hub, dead_hub, new_hub, *_ = cluster.start_hubs(8)
    node, peer = cluster.start_node("node", hub), cluster.start_node("peer", dead_hub)
    peer.create_agent("bob")
    peer.send_message("bob", node.create_agent("alice")["address"], "text")
    node.wait_for_inbox(1)
    peer.stop()
    time.sleep(2)  # The members observe that the group has no node, so none takes over.
    dead_hub.kill()
    if has_receipt:
        assert node.receive_texts(20_000) == ["text"]
        wait_for_stored_envelope(hub)
    cluster.publish_change("remove-hub", dead_hub.name, options=["--abandon-agents"])
    move_agents(node, "--all", new_hub)

    assert_hub_is_removable(cluster, hub)


@pytest.mark.parametrize("has_node", [True, False])
def test_hub_is_removable_while_another_is_down(cluster, has_node):
    absent_hub = cluster.start_hubs(7)[0]
    if has_node:
        cluster.start_node("node", absent_hub).create_agent("alice")
    absent_hub.kill()

    assert_hub_is_removable(cluster, cluster.list_cosigners(absent_hub)[0])


def test_hub_and_node_return_after_two_of_their_cosigners_are_removed(cluster):
    absent_hub = cluster.start_hubs(8)[0]
    first_cosigner, second_cosigner, peer_hub, *_ = cluster.list_cosigners(absent_hub)
    node, peer = cluster.start_node("node", absent_hub), cluster.start_node("peer", peer_hub)
    address = node.create_agent("alice")["address"]
    peer.create_agent("bob")
    kill_processes([node, absent_hub])
    assert_hub_is_removable(cluster, first_cosigner)
    assert_hub_is_removable(cluster, second_cosigner)
    kill_processes([first_cosigner, second_cosigner])
    peer.send_message("bob", address, "text")

    start_processes([absent_hub, node])

    assert node.receive_texts(60_000) == ["text"]
    assert cluster.resolve_address(address)["notice"]["tip"]["sequence_number"] == 0


@pytest.mark.parametrize("is_replaced", [False, True])
def test_new_cosigner_returns_the_access_list_of_a_stopped_node(cluster, is_replaced):
    home_hub, cosigner = cluster.start_hubs(2)
    node, peer = cluster.start_node("node", home_hub), cluster.start_node("peer", home_hub)
    alice, bob = node.create_agent("alice")["address"], peer.create_agent("bob")["address"]
    snapshot, backup = snapshot_directory(node), home_hub.create_backup()
    set_rule(node, "block", bob)
    node.stop()
    if is_replaced:
        add_hubs(cluster, [cluster.create_hub()])
        cluster.publish_change("remove-hub", cosigner.name)
        cosigner.stop()

    home_hub.restore_backup(backup)
    home_hub.start().wait_until_ready()
    restore_directory(node, snapshot)

    assert_sender_is_blocked(node.start(), peer, alice)


@pytest.mark.parametrize("replaced_count", [0, 5])
def test_cosigners_replaced_without_the_home_hub_return_the_access_list(cluster, replaced_count):
    home_hub = cluster.start_hubs(11)[0]
    node, peer = cluster.start_node("node", home_hub), cluster.start_node("peer", home_hub)
    alice, bob = node.create_agent("alice")["address"], peer.create_agent("bob")["address"]
    snapshot, backup = snapshot_directory(node), home_hub.create_backup()
    set_rule(node, "block", bob)
    node.stop()
    peer.stop()
    time.sleep(2)  # The members observe that the group has no node, so none takes over.
    home_hub.kill()
    for cosigner in cluster.list_cosigners(home_hub)[:replaced_count]:
        cluster.publish_change("remove-hub", cosigner.name, options=["--timeout", "180s"])
        cosigner.stop()

    home_hub.restore_backup(backup)
    home_hub.start().wait_until_ready(180)
    restore_directory(node, snapshot)
    peer.start().wait_for_state("bob", "attached", timeout=120)
    node.start().wait_for_state("alice", "attached", timeout=120)

    assert_sender_is_blocked(node, peer, alice)
