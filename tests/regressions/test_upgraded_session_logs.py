"""The first view after an upgrade from 0.3, whose only complete log may have been rolled back."""

import time

import pytest

from harness.cluster import BINARY
from harness.process import create_snapshots, kill_processes, start_processes


@pytest.mark.parametrize("is_in_failover", [False, True])
@pytest.mark.parametrize("rolled_back", ["none", "home", "cosigners"])
def test_node_that_is_rolled_back_at_the_upgrade_runs_no_handler_twice(
    cluster, is_in_failover, rolled_back
):
    cluster.select_release("0.3")
    hubs = cluster.start_hubs(6)
    node, peer = cluster.start_node("node", hubs[0]), cluster.start_node("peer", hubs[0])
    address = node.create_agent("app")["address"]
    peer.create_agent("app")
    home, backup = cluster.get_view_hubs(hubs[0])
    peer.send_message("app", address, "once")
    node.wait_for_inbox(1)
    other = next(hub for hub in hubs if hub not in (home, backup))
    processes = [node, *{"none": [], "home": [home], "cosigners": [backup, other]}[rolled_back]]
    time.sleep(2)
    snapshots = create_snapshots(processes)
    if is_in_failover:
        home.kill()
    assert node.receive_texts(60_000) == ["once"]

    kill_processes([node, peer, *hubs])
    for process, snapshot in snapshots.items():
        process.restore_snapshot(snapshot)
    cluster.binary = str(BINARY)
    start_processes([*hubs, node, peer])

    assert node.wait_for_state("app", "attached", timeout=90)["fence"] > 0
    peer.send_message("app", address, "later")
    assert node.receive_texts(60_000) == ["later"]
