"""A hub that has acted for a removed hub can be removed itself."""

import time

import pytest

from test_hub_removal import assert_hub_is_removable


@pytest.mark.parametrize("has_receipt", [False, True])
def test_receipt_for_a_removed_hub_blocks_no_removal_of_its_acting_primary(cluster, has_receipt):
    dead_hub, *other_hubs = cluster.start_hubs(8)
    cosigners = cluster.list_cosigners(dead_hub)
    peer_hub, new_cosigner = (hub for hub in other_hubs if hub not in cosigners)
    node, peer = cluster.start_node("node", dead_hub), cluster.start_node("peer", peer_hub)
    node.create_agent("alice")
    node.send_message("alice", peer.create_agent("bob")["address"], "text")
    peer.wait_for_inbox(1)
    _, backup = cluster.get_view_hubs(dead_hub)
    node.stop()
    time.sleep(2)  # The members observe that the group has no node, so none takes over.
    dead_hub.kill()
    if has_receipt:
        assert peer.receive_texts(20_000) == ["text"]
    old_cosigner = next(hub for hub in cosigners if hub is not backup)
    replacement = [dead_hub.name, old_cosigner.name, "--with", new_cosigner.name]
    cluster.publish_change("replace-cosigner", *replacement)
    time.sleep(10)  # The backup replaces the obsolete view, and peer_hub sends it the receipt.
    peer.stop()
    cluster.publish_change("remove-hub", dead_hub.name, options=["--abandon-agents"])

    assert_hub_is_removable(cluster, backup)
