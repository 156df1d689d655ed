"""What a takeover keeps, and what the commands report while no replica is active."""

import pytest

from harness.checks import wait_until
from harness.process import Process, kill_processes


@pytest.fixture
def replicas(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    standby = Process(cluster, "node", "standby")
    cluster.run_command(
        "node",
        "replica",
        "add",
        node.directory,
        standby.directory,
        "--name=second",
        f"--address=127.0.0.1:{cluster.allocate_port()}",
        f"--own-address=127.0.0.1:{cluster.allocate_port()}",
        f"--listen=127.0.0.1:{standby.http_port}",
    )
    standby.spawn()
    wait_for_synchronization(node)
    return node, standby


def wait_for_synchronization(replica):
    replica.cluster.run_command("node", "replica", "list", replica.directory, "--wait")


def create_sub_agents(replica, token, count):
    """Repeat the call while the replica is unavailable, and return its status and its body."""

    def send_request():
        response = replica.send_request(
            "/v1/agents/parent/sub-agents", {"count": count}, token=token
        )
        return response if response[0] != 503 else None

    return wait_until(send_request, f"{replica.name} serves", 120)


def test_count_of_sub_agents_survives_a_takeover_and_a_restore(cluster, replicas):
    node, standby = replicas
    node.create_agent("parent")
    options = ("--create=parent", "--agent=parent", "--max-sub-agents=3")
    token = cluster.run_command("node", "token", node.directory, *options).stdout.strip()
    assert create_sub_agents(node, token, 2)[0] == 200
    backup = node.create_backup()
    wait_for_synchronization(node)

    node.kill()
    status, body = create_sub_agents(standby, token, 2)
    assert status == 403
    assert "has created 2 of at most 3" in body["error"]["message"]
    assert create_sub_agents(standby, token, 1)[0] == 200
    assert create_sub_agents(standby, token, 1)[0] == 403

    cluster.run_command("node", "replica", "remove", standby.directory, "main")
    standby.restore_backup(backup)
    standby.start()
    # The count returns to the backup's, and not to 0.
    status, body = create_sub_agents(standby, token, 2)
    assert status == 403
    assert "has created 2 of at most 3" in body["error"]["message"]


def test_status_wait_fails_at_a_standby_that_cannot_take_over(cluster, replicas):
    node, standby = replicas
    arguments = ("node", "status", standby.directory, "--wait")
    cluster.run_command(*arguments)

    kill_processes([*cluster.hubs, node])
    wait_until(
        lambda: all(
            replica.get("role") != "active"
            for replica in standby.call_api("/v1/replicas")["replicas"]
        ),
        "the standby has no link to the active replica",
    )

    cluster.environment["ZOWEAVE_RECOVERY_TIMEOUT"] = "1s"
    assert cluster.run_command(*arguments, check=False).returncode == 1
