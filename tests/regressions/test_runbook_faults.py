"""An upgrade or a replacement of the secret, crossed with a restore or an absent process."""

import shutil
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.cluster import BINARY
from test_access_key_changes import (
    KEEP_SECRET,
    RECOVER,
    SECRET_OPTIONS,
    assert_sender_is_blocked,
    mark_known_bug,
    set_rule,
)
from test_restored_nodes import restore_directory, snapshot_directory
from test_revoked_access import run_token_command, start_pair
from test_secret_files import REPLACE_SECRET, remove_secret
from test_upgraded_secrets import upgrade_processes


@pytest.mark.parametrize("is_emptied", [True, False])
@pytest.mark.parametrize("has_failed_command", [False, True])
def test_block_survives_a_replacement_that_reached_no_node(cluster, has_failed_command, is_emptied):
    node, peer, alice, bob = start_pair(cluster)
    remove_secret(cluster, node)
    snapshot = snapshot_directory(node)
    if not is_emptied:
        node.run_command(*KEEP_SECRET, *SECRET_OPTIONS)
    set_rule(node, "block", bob)
    node.stop()
    if has_failed_command:
        assert node.run_command(*REPLACE_SECRET, *SECRET_OPTIONS, check=False).returncode == 1

    restore_directory(node, snapshot)
    if is_emptied:
        node.restore_backup(None)
    node.start()
    if not is_emptied:
        node.wait_for_state("alice", "needs_secret")
    node.run_command(*RECOVER, *SECRET_OPTIONS)

    assert_sender_is_blocked(node, peer, alice)


@pytest.mark.parametrize("release", [None, "0.1", "0.3"])
def test_token_that_was_revoked_before_the_upgrade_stays_revoked(cluster, release):
    cluster.select_release(release)
    node, peer, *_ = start_pair(cluster)
    token = run_token_command(node, "--create", "leaked")
    snapshot = snapshot_directory(node)
    run_token_command(node, "--revoke", "leaked")
    upgrade_processes(cluster, [node, peer])

    restore_directory(node, snapshot)
    node.start()

    def get_status():
        return node.send_request("/v1/inbox/dead-letters", token=token)[0]

    wait_until(lambda: get_status() != 503, "the node has verified its tokens", 50)
    assert_promise(get_status() == 401, f"the revoked token gets status={get_status()}")


@pytest.mark.known_bug("34.4")
@pytest.mark.parametrize("is_named", [False, True])
def test_token_that_0_1_revoked_stays_revoked_without_an_inventory(cluster, is_named):
    cluster.select_release("0.1")
    node, peer, *_ = start_pair(cluster)
    token = run_token_command(node, *(["--create", "leaked"] if is_named else []))
    snapshot = snapshot_directory(node)
    run_token_command(node, *(["--revoke", "leaked"] if is_named else ["--reset"]))

    def get_status():
        return node.send_request("/v1/inbox/dead-letters", token=token)[0]

    wait_until(lambda: get_status() == 401, "0.1 refuses the token", 90)
    # A named token returns only if the node's upgrade follows its restore.
    upgrade_processes(cluster, [peer] if is_named else [node, peer])

    restore_directory(node, snapshot)
    node.start()

    wait_until(lambda: get_status() != 503, "the node has verified its tokens", 120)
    assert_promise(get_status() == 401, f"the revoked token gets status={get_status()}")


@pytest.mark.parametrize("release", [None, mark_known_bug("34.7", "0.1"), "0.3"])
def test_restore_during_the_upgrade_fails_no_waiting_mail(cluster, release):
    cluster.select_release(release)
    node, peer, alice, _ = start_pair(cluster)
    backup = node.create_backup()
    peer.send_message("bob", alice, "first")
    assert node.receive_texts(20_000) == ["first"]
    node.stop()
    message = peer.send_message("bob", alice, "waiting")
    upgrade_processes(cluster, [peer])

    node.restore_backup(backup)
    node.start().wait_until_ready()

    texts = node.receive_texts(15_000)
    assert_promise(texts == ["waiting"], peer.get_outcome(message, 5000))


@pytest.mark.parametrize("is_hub_down", [False, mark_known_bug("34.9", True)])
def test_upgrade_from_0_2_completes_while_one_of_six_hubs_is_down(cluster, is_hub_down):
    cluster.select_release("0.2")
    hubs = cluster.start_hubs(6)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    node.stop()
    if is_hub_down:
        hubs[5].kill()

    cluster.binary = str(BINARY)
    for hub in hubs:
        if hub.child:
            hub.stop()
            hub.start()

    agent = node.start().wait_for_state("alice", "attached", is_required=False)
    assert_promise(agent, hubs[0].call_api("/v1/status")["findings"][0]["message"])


@pytest.mark.parametrize("has_failed_command", [False, True])
def test_rule_survives_a_command_with_the_secret_files_backup(cluster, has_failed_command):
    node, peer, alice, bob = start_pair(cluster)
    remove_secret(cluster, node)
    shutil.copy(cluster.directory / "node.secret", cluster.directory / "backup.secret")
    set_rule(node, "block", bob)
    node.stop()
    if has_failed_command:
        assert node.run_command(*REPLACE_SECRET, *SECRET_OPTIONS, check=False).returncode == 1
    node.start().wait_until_ready()
    for file_name in ["node.secret", "backup.secret"]:
        node.run_command("agent", "rotate", "alice", "--secret-file", file_name)
    snapshot = snapshot_directory(node)
    set_rule(node, "allow", bob)

    restore_directory(node, snapshot)
    node.start().wait_until_ready()
    time.sleep(3)  # All members return their lists.

    message = peer.send_message("bob", alice, "allowed")
    assert_promise(node.receive_texts(10_000) == ["allowed"], peer.get_outcome(message))
