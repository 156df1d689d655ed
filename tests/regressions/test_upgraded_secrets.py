"""What an earlier release did with a node's secrets still holds after the upgrade."""

import shutil
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.cluster import BINARY, FEDERATION_FILE
from harness.process import Process, start_processes
from test_access_key_changes import (
    KEEP_SECRET,
    RECOVER,
    SECRET_OPTIONS,
    assert_sender_is_blocked,
    copy_node,
    set_rule,
)
from test_restored_nodes import restore_directory, snapshot_directory
from test_revoked_access import run_token_command, start_pair
from test_secret_files import REPLACE_SECRET, remove_secret


def upgrade_processes(cluster, nodes):
    processes = [*nodes, *cluster.hubs]
    for process in processes:
        process.stop()
    cluster.binary = str(BINARY)
    start_processes(processes)
    for process in processes:
        process.wait_until_ready()


@pytest.mark.parametrize("release", [None, "0.2", "0.3"])
def test_copy_that_was_revoked_before_the_upgrade_lifts_no_block(cluster, release):
    cluster.select_release(release)
    node, peer, alice, bob = start_pair(cluster)
    set_rule(node, "block", bob)
    copy = copy_node(node, node.create_backup(), has_secret=False)
    node.run_command(*KEEP_SECRET)
    copy.start().wait_for_state("alice", "needs_secret")
    set_rule(copy, "allow", bob)
    copy.stop()

    upgrade_processes(cluster, [node, peer])

    assert_sender_is_blocked(node, peer, alice)


@pytest.mark.parametrize("release", [None, "0.2", "0.3"])
def test_upgraded_node_writes_the_list_of_a_replaced_secret(cluster, release):
    cluster.select_release(release)
    node, peer, *_ = start_pair(cluster)
    token = run_token_command(node, "--create", "leaked")
    snapshot = snapshot_directory(node)
    node.run_command(*REPLACE_SECRET)
    upgrade_processes(cluster, [node, peer])
    run_token_command(node, "--revoke", "leaked")

    restore_directory(node, snapshot)
    node.start()

    def get_status():
        return node.send_request("/v1/inbox/dead-letters", token=token)[0]

    wait_until(lambda: get_status() != 503, "the node has verified its tokens", 50)
    assert_promise(get_status() == 401, f"status={get_status()}")


@pytest.mark.parametrize("release", [None, "0.2", "0.3"])
def test_upgraded_and_emptied_node_accepts_only_its_own_secret(cluster, release):
    cluster.select_release(release)
    hubs = cluster.start_hubs(2)
    node, peer = cluster.start_node("node", hubs[0]), cluster.start_node("peer", hubs[0])
    node.create_agent("alice")
    peer.create_agent("bob")
    remove_secret(cluster, node)
    remove_secret(cluster, peer)
    upgrade_processes(cluster, [node, peer])

    node.restore_backup(None)
    node.start().run_command(*RECOVER, "--secret-file", "peer.secret", check=False)
    node.run_command(*RECOVER, *SECRET_OPTIONS, check=False)

    names = [agent["name"] for agent in node.call_api("/v1/agents")["items"]]
    assert_promise(names == ["alice"], f"names={names}")


@pytest.mark.parametrize("release", [None, "0.1", "0.3"])
def test_rebuilt_node_regains_the_blocks_from_after_the_upgrade(cluster, release):
    cluster.select_release(release)
    node, peer, alice, bob = start_pair(cluster)
    remove_secret(cluster, node)
    upgrade_processes(cluster, [node, peer])
    set_rule(node, "block", bob)
    node.stop()

    rebuilt_node = Process(cluster, "node", "rebuilt")
    secrets_directory = rebuilt_node.directory / "secrets"
    secrets_directory.mkdir(mode=0o700, parents=True)
    shutil.copy(cluster.directory / "node.secret", secrets_directory / "rotation.secret")
    options = ["--federation", FEDERATION_FILE]
    options += ["--invitation-file", cluster.hubs[0].create_invitation()]
    cluster.run_command("node", "init", rebuilt_node.directory, *options)
    rebuilt_node.write_configuration()

    assert_sender_is_blocked(rebuilt_node.start(), peer, alice)


@pytest.mark.parametrize("release", [None, "0.2", "0.3"])
def test_holder_of_a_secret_that_was_replaced_before_the_upgrade_lifts_no_block(cluster, release):
    cluster.select_release(release)
    node, peer, alice, bob = start_pair(cluster, has_proxies=True)
    set_rule(node, "block", bob)
    snapshot = snapshot_directory(node)
    copy = copy_node(node, snapshot / "data", has_secret=True)
    node.run_command(*REPLACE_SECRET)
    secret_file = node.directory / "secrets/rotation.secret"
    current_secrets = secret_file.read_text()
    upgrade_processes(cluster, [node, peer])
    cluster.set_partition([copy])
    copy.start().run_command(*KEEP_SECRET, "--timeout", "2s", check=False)
    cluster.unblock_paths()
    copy.wait_for_state("alice", "conflict")
    time.sleep(4)  # The copy reads its list before it changes the key.
    set_rule(copy, "allow", bob)
    copy.stop()

    restore_directory(node, snapshot)
    node.start().wait_for_state("alice", "conflict")
    secret_file.write_text(current_secrets)
    node.run_command(*RECOVER)

    assert_sender_is_blocked(node, peer, alice)
