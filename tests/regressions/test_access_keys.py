"""The access list follows emergency rotations, and a leaked key changes none of its rules."""

import json
import shutil
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import start_processes
from test_restored_nodes import restore_directory, snapshot_directory
from test_revoked_access import run_token_command, start_pair
from test_secret_files import REPLACE_SECRET, remove_secret

SECRET_OPTIONS = ("--secret-file", "node.secret")


@pytest.mark.parametrize(
    ("mode", "is_offline", "restored_part"),
    [
        ("--keep-secret", False, None),
        ("--keep-secret", False, "directory"),
        ("--keep-secret", True, "directory"),
        ("--replace-secret", True, "data"),
    ],
)
def test_revoked_copy_changes_no_rule(cluster, mode, is_offline, restored_part):
    node, peer, alice, bob = start_pair(cluster)
    carol = peer.create_agent("carol")["address"]
    if is_offline:
        remove_secret(cluster, node)
    snapshot = snapshot_directory(node)
    copy = cluster.copy_process(node, "copy", snapshot / "data")
    (copy.directory / "secrets/rotation.secret").unlink(missing_ok=True)
    shutil.copy(
        cluster.directory / cluster.hubs[0].create_invitation(),
        copy.directory / "secrets/invitation",
    )
    node.run_command("agent", "rotate", "--all", "--emergency", mode, *SECRET_OPTIONS * is_offline)
    node.run_command("contact", "block", bob)
    copy.start().wait_for_state("alice", "needs_secret")
    copy.run_command("contact", "allow", bob)
    copy.run_command("contact", "block", carol)
    copy.stop()

    node.stop()
    if restored_part == "directory":
        restore_directory(node, snapshot)
    elif restored_part == "data":
        node.restore_backup(snapshot / "data")
    node.start()
    if is_offline:
        node.wait_for_state("alice", "needs_secret")
        node.run_command("agent", "recover", "--all", *SECRET_OPTIONS)
    node.wait_for_state("alice", "attached")

    blocked = peer.send_message("bob", alice, "blocked")
    peer.send_message("carol", alice, "allowed")
    assert node.receive_texts(20_000) == ["allowed"]
    assert peer.get_outcome(blocked, 20_000)["state"] == "failed"


def test_emptied_node_writes_the_lists_of_former_secrets(cluster):
    node, *_ = start_pair(cluster)
    remove_secret(cluster, node)
    token = run_token_command(node, "--create", "leaked")
    snapshot = snapshot_directory(node)
    node.run_command(*REPLACE_SECRET, *SECRET_OPTIONS)
    node.restore_backup(None)
    node.start().run_command("agent", "recover", "--all", *SECRET_OPTIONS)
    run_token_command(node, "--revoke", "leaked")
    restore_directory(node, snapshot)
    node.start().wait_for_state("alice", "needs_secret")

    def get_status():
        return node.send_request("/v1/inbox/dead-letters", token=token)[0]

    wait_until(lambda: get_status() != 503, "the node has verified its tokens")
    assert get_status() == 401


def test_block_wins_among_rules_without_revisions(cluster):
    node, peer, alice, _ = start_pair(cluster)
    snapshot = snapshot_directory(node)
    for access in ("block", "allow"):
        restore_directory(node, snapshot)
        # The migration from store format 1 writes such entries.
        change = {"rule": {"agent": None, "sender": None, "access": access}}
        line = json.dumps({"revision": 0, "change": change})
        (node.directory / "secrets/access.journal").write_text(line + "\n")
        assert node.start().call_api("/v1/access-state")["is_confirmed"]

    message = peer.send_message("bob", alice, "blocked")

    assert peer.get_outcome(message, 20_000)["state"] == "failed"


def test_hub_that_missed_the_rotation_returns_no_rule_of_a_copy(cluster):
    node, _, _, bob = start_pair(cluster)
    snapshot = snapshot_directory(node)
    copy = cluster.copy_process(node, "copy", snapshot / "data")
    (copy.directory / "secrets/rotation.secret").unlink()
    cluster.hubs[0].stop()
    # The command reports that the notice awaits the home hub.
    node.run_command("agent", "rotate", "--all", "--emergency", "--keep-secret", check=False)
    node.stop()
    cluster.hubs[0].start().wait_until_ready()
    for hub in cluster.hubs[1:]:
        hub.stop()
    # The API of a restored node refuses this rule until its group has answered.
    change = {"rule": {"agent": None, "sender": bob.split("@")[0], "access": "allow"}}
    line = json.dumps({"revision": int(time.time() * 1000), "change": change})
    (copy.directory / "secrets/access.journal").write_text(line + "\n")
    assert len(copy.start().call_api("/v1/access-rules")["items"]) == 1
    time.sleep(2)  # The copy tries to write its list.
    copy.stop()

    restore_directory(node, snapshot)
    node.start()
    time.sleep(3)

    assert_promise("undone 1 changes" not in node.read_log(), "the node applied the copy's rule")
    start_processes(cluster.hubs[1:])
    node.wait_for_state("alice", "attached", timeout=90)
    node.send_message("alice", "alice", "local")
    assert node.receive_texts(30_000) == ["local"]
    assert_promise(node.call_api("/v1/access-rules")["items"] == [], "the copy's rule applies")
