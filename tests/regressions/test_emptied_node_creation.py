"""New agents at a node that was restored empty."""

import pytest

from harness.checks import assert_promise
from harness.process import kill_processes, start_processes
from test_resource_faults import start_pair


@pytest.mark.parametrize(
    "is_retired", [False, pytest.param(True, marks=pytest.mark.known_bug("40.1"))]
)
def test_emptied_node_creates_an_agent_after_an_earlier_group_restore(cluster, is_retired):
    node, *_ = start_pair(cluster)
    backups = {hub: hub.create_backup() for hub in cluster.hubs}
    kill_processes(cluster.hubs)
    for hub, backup in backups.items():
        hub.restore_backup(backup)
    start_processes(cluster.hubs)
    for hub in cluster.hubs:
        hub.wait_until_ready()
    node.wait_for_state("alice", "attached")
    if is_retired:
        node.run_command("agent", "retire", "alice", "--yes")
    node.restore_backup(None)
    node.start().wait_until_ready()
    node.call_api("/v1/agents?wait_ms=10000", {"name": "carol"})
    agent = node.wait_for_state("carol", "attached", timeout=10, is_required=False)
    assert_promise(agent, node.get_agent("carol"))
