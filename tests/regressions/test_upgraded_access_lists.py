"""A node that is restored after the upgrade gets the lists that an earlier release stored."""

import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import start_processes
from test_access_key_changes import KEEP_SECRET, assert_sender_is_blocked, copy_node, set_rule
from test_restored_nodes import restore_directory, snapshot_directory
from test_revoked_access import run_token_command, start_pair
from test_upgraded_secrets import upgrade_processes


def assert_token_is_revoked(node, token):
    def get_status():
        return node.send_request("/v1/inbox/dead-letters", token=token)[0]

    wait_until(lambda: get_status() != 503, "the node has verified its tokens", 50)
    assert_promise(get_status() == 401, f"status={get_status()}")


@pytest.mark.parametrize("is_in_place", [False, True])
@pytest.mark.parametrize(
    ("release", "is_in_failover"), [("0.2", False), ("0.3", False), ("0.3", True)]
)
def test_changes_return_at_the_first_start(cluster, release, is_in_failover, is_in_place):
    cluster.select_release(release)
    node, peer, alice, bob = start_pair(cluster)
    home_hub = cluster.hubs[0]
    token = run_token_command(node, "--create", "leaked")
    cluster.get_view_hubs(home_hub)
    snapshot = snapshot_directory(node)
    if is_in_failover:
        home_hub.stop()
        wait_until(lambda: node.call_api("/v1/status").get("acting_primary"), "a cosigner serves")
        node.wait_until_ready()
    run_token_command(node, "--revoke", "leaked")
    set_rule(node, "block", bob)
    node.stop()
    if is_in_failover:
        start_processes([home_hub])
        home_hub.wait_until_ready()
        cluster.get_view_hubs(home_hub)
    upgrade_processes(cluster, [peer])

    restore_directory(node, snapshot, is_in_place)

    assert_token_is_revoked(node.start(), token)
    assert_sender_is_blocked(node, peer, alice)


def test_rule_of_a_copy_that_0_3_revoked_stays_ignored(cluster):
    cluster.select_release("0.3")
    node, peer, alice, bob = start_pair(cluster)
    snapshot = snapshot_directory(node)
    copy = copy_node(node, snapshot / "data", has_secret=False)
    node.run_command(*KEEP_SECRET)
    set_rule(node, "block", bob)
    node.stop()
    copy.start().wait_for_state("alice", "needs_secret")
    set_rule(copy, "allow", bob)
    upgrade_processes(cluster, [peer])
    copy.stop()
    # The copy is the first to write the revoked list to the log.
    copy.start().wait_for_state("alice", "needs_secret")
    time.sleep(2)
    copy.stop()

    restore_directory(node, snapshot)

    assert_sender_is_blocked(node.start(), peer, alice)
