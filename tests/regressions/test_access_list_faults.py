"""Access lists under unused secrets, unreachable hubs and a full quota."""

import json
import os
import shutil
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.cluster import FEDERATION_FILE
from harness.process import kill_processes
from test_access_key_changes import KEEP_SECRET, RECOVER, SECRET_OPTIONS, mark_known_bug, set_rule
from test_restored_nodes import restore_directory, snapshot_directory
from test_revoked_access import run_token_command, start_pair
from test_secret_files import remove_secret


def append_unused_secret(cluster):
    """Extend node.secret as a --replace-secret does whose request does not reach the node."""
    invitation = cluster.hubs[0].create_invitation()
    options = ["--federation", FEDERATION_FILE, "--invitation-file", invitation]
    cluster.run_command("node", "init", "unused", *options)
    with (cluster.directory / "node.secret").open("a") as file:
        file.write("\n" + (cluster.directory / "unused/secrets/rotation.secret").read_text())


def assert_rule_returns(node, access):
    def has_rule():
        return [rule["access"] for rule in node.call_api("/v1/access-rules")["items"]] == [access]

    node.wait_for_state("alice", "attached")
    is_present = wait_until(has_rule, "the hubs return the rule", 8, is_required=False)
    assert_promise(is_present, f"the node has no rule with access={access}")


def test_rule_survives_a_secret_file_without_the_unused_secret(cluster):
    node, _, _, bob = start_pair(cluster)
    remove_secret(cluster, node)
    shutil.copy(cluster.directory / "node.secret", cluster.directory / "backup.secret")
    set_rule(node, "block", bob)
    append_unused_secret(cluster)
    for file_name in ["node.secret", "backup.secret"]:
        node.run_command("agent", "rotate", "alice", "--secret-file", file_name)
    snapshot = snapshot_directory(node)
    set_rule(node, "allow", bob)

    restore_directory(node, snapshot)

    assert_rule_returns(node.start(), "allow")


def test_rule_survives_a_recovery_without_an_unused_secret_that_the_node_has_seen(cluster):
    node, _, _, bob = start_pair(cluster)
    remove_secret(cluster, node)
    shutil.copy(cluster.directory / "node.secret", cluster.directory / "backup.secret")
    snapshot = snapshot_directory(node)
    node.wait_for_state("alice", "attached")
    append_unused_secret(cluster)
    node.run_command("agent", "rotate", "alice", *SECRET_OPTIONS)
    # The node would also list the blocks of a revoked list.
    set_rule(node, "allow", bob)

    restore_directory(node, snapshot)
    node.restore_backup(None)
    node.start().run_command(*RECOVER, "--secret-file", "backup.secret")

    assert_rule_returns(node, "allow")


@pytest.mark.parametrize("has_rotated", [False, True])
def test_block_survives_a_recovery_with_an_unused_secret(cluster, has_rotated):
    node, _, _, bob = start_pair(cluster)
    remove_secret(cluster, node)
    snapshot = snapshot_directory(node)
    if has_rotated:
        node.run_command(*KEEP_SECRET, *SECRET_OPTIONS)
    set_rule(node, "block", bob)
    append_unused_secret(cluster)

    restore_directory(node, snapshot)
    node.restore_backup(None)
    node.start().run_command(*RECOVER, *SECRET_OPTIONS)

    assert_rule_returns(node, "block")


@pytest.mark.parametrize("rotation_count", [2, mark_known_bug("29.11", 10)])
@pytest.mark.skipif("TEST_ACCESS_QUOTA" not in os.environ, reason="TEST_ACCESS_QUOTA is not set")
def test_revoked_tokens_of_former_lists_leave_space_for_a_later_block(cluster, rotation_count):
    hubs = cluster.start_hubs(2)
    node, peer = cluster.start_node("node", hubs[0]), cluster.start_node("peer", hubs[1])
    node.create_agent("alice")
    node.stop()
    # Nine lists with this many entries exceed a hub's quota.
    with (node.directory / "secrets/access.journal").open("a") as journal:
        for index in range(88_000):
            change = {"revoked_token": f"EA{index:042}"}
            print(json.dumps({"revision": 1, "change": change}), file=journal)
    node.start().wait_until_ready(300)
    for _ in range(rotation_count):
        node.run_command(*KEEP_SECRET, "--timeout=5m")
        time.sleep(3)  # The node writes its new list.
    node.stop()
    snapshot = node.create_snapshot()
    node.start().wait_until_ready(300)
    set_rule(node, "block", peer.create_agent("bob")["address"])

    restore_directory(node, snapshot)
    node.start().wait_until_ready(300)

    assert_rule_returns(node, "block")


def test_replaced_default_token_changes_no_rule_at_an_emptied_node_without_hubs(cluster):
    node, _, _, bob = start_pair(cluster, has_proxies=True)
    remove_secret(cluster, node)
    token = run_token_command(node)
    snapshot = snapshot_directory(node)
    run_token_command(node, "--reset")
    set_rule(node, "block", bob)

    restore_directory(node, snapshot)
    node.restore_backup(None)
    cluster.set_partition([node])
    rule = {"agent": None, "sender": bob, "access": "allow"}
    status, _ = node.start().send_request("/v1/access-rules", rule, token=token)

    assert_promise(status in (401, 503), f"status={status}")


def test_forced_move_after_a_rollback_in_place_retains_the_access_list(cluster):
    hubs = cluster.start_hubs(14)
    groups = {hub: {hub, *cluster.list_cosigners(hub)} for hub in hubs}
    old_hub = hubs[0]
    new_hub = next(hub for hub in hubs if groups[hub].isdisjoint(groups[old_hub]))
    node, peer = cluster.start_node("node", old_hub), cluster.start_node("peer", new_hub)
    node.create_agent("alice")
    snapshot = snapshot_directory(node)
    set_rule(node, "block", peer.create_agent("bob")["address"])
    kill_processes([node, old_hub])
    cluster.publish_change("remove-hub", old_hub.name, options=["--abandon-agents"])

    restore_directory(node, snapshot, is_in_place=True)
    options = ["--without-old-hub", "--invitation-file", new_hub.create_invitation()]
    node.start().run_command("agent", "move", "--all", *options, "--timeout", "90s")

    assert_rule_returns(node, "block")
