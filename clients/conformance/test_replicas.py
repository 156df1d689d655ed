"""Clients and the command line follow the active one of a node's replicas."""

import subprocess
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest

from driver import Driver
from federation import EXECUTABLE, TIMEOUT, Node, reserve_port, wait_until
from replica_proxy import MockReplica, run_mock_replica

# Below the 20 s of a long poll and the 60 s of a response's timeout.
MAX_SWITCH_SECONDS = 15


@pytest.fixture
def replicas(bob_node: Node) -> Iterator[list[MockReplica]]:
    with (
        run_mock_replica(bob_node.port, MockReplica("standby", "register:9")) as first,
        run_mock_replica(bob_node.port, MockReplica("active", "register:9")) as second,
    ):
        yield [first, second]


def select_replicas(node: Node, replicas: list[MockReplica]) -> dict[str, str]:
    return node.environment | {"ZOWEAVE_URL": ", ".join(replica.url for replica in replicas)}


@pytest.mark.parametrize("state", ["paused", "stopped", "standby"])
def test_open_calls_move_to_the_replica_that_takes_over(
    alice: Driver,
    bob_node: Node,
    replicas: list[MockReplica],
    start_driver: Callable[..., Driver],
    state: Any,
) -> None:
    successor, predecessor = replicas
    bob = start_driver("bob", select_replicas(bob_node, replicas))
    bob.start_server(concurrency=3, lease_ms=6000)
    bob.run_command("follow_events", types=["outcome"])
    alice.start_server()
    alice.start_sends(bob.address, ["block"])
    alice.start_task(bob.address, "write")
    bob.wait_for_records("started", 2)
    time.sleep(2.5)

    predecessor.state = state
    bob.start_sends(alice.address, ["during"])
    time.sleep(0.5)
    successor.term, successor.state = "register:10", "active"
    started_at = time.monotonic()
    assert bob.take_result() == ["delivered"]
    assert alice.send_texts(bob.address, ["after"]) == ["delivered"]
    bob.wait_for_records("event", 1)
    assert time.monotonic() - started_at < MAX_SWITCH_SECONDS

    # Longer than the lease.
    time.sleep(7)
    bob.run_command("resume")
    results = [alice.take_result(), alice.take_result()]
    results.remove(["delivered"])
    expected = "".join(f"{index}," + "|" * (index == 249) for index in range(500)) + "done"
    assert "".join(text for _, text in results[0]) == expected
    assert bob.list_handled_texts() == ["block", "after"]
    assert alice.list_handled_texts() == ["during"]
    assert any(b"zoweave-term: register:10\r\n" in data.lower() for data in successor.requests)


def test_response_with_a_superseded_term_is_discarded(
    bob_node: Node, replicas: list[MockReplica], start_driver: Callable[..., Driver]
) -> None:
    """With one URL, as behind a load balancer. Another register's term is not comparable."""
    replica = replicas[1]
    bob = start_driver("bob", select_replicas(bob_node, [replica]))
    replica.term = "register:8"
    bob.start_command("list_queues")
    wait_until(lambda: sum(b"/v1/inbox/queues" in data for data in replica.requests) > 1)
    assert bob.records["result"] == []
    replica.term = "other:1"
    assert bob.take_result() == []


def test_send_to_one_url_waits_until_its_replica_is_active(
    bob_node: Node, replicas: list[MockReplica], start_driver: Callable[..., Driver]
) -> None:
    replica = replicas[1]
    bob = start_driver("bob", select_replicas(bob_node, [replica]))
    replica.state = "standby"
    bob.start_command("submit", calls=[{"to": "bob", "text": "", "is_task": False}])
    time.sleep(1)
    assert bob.records["result"] == []
    replica.state = "active"
    assert bob.take_result() is None


def test_second_url_of_one_process_serves_only_once_the_first_is_silent(
    bob_node: Node, replicas: list[MockReplica], start_driver: Callable[..., Driver]
) -> None:
    spare, used = replicas
    bob = start_driver("bob", select_replicas(bob_node, replicas))
    spare.state = "active"
    wait_until(lambda: len(spare.requests) > 3)
    assert bob.run_command("list_queues") == []
    assert not any(b"/v1/" in data for data in spare.requests)
    used.state = "paused"
    assert bob.run_command("list_queues") == []


def test_command_skips_replicas_that_are_not_active(
    bob_node: Node, replicas: list[MockReplica]
) -> None:
    with (
        reserve_port() as closed_port,
        run_mock_replica(bob_node.port, MockReplica("paused", "register:8")) as paused,
    ):
        urls = [paused.url, f"http://127.0.0.1:{closed_port}", *(item.url for item in replicas)]
        command = [str(EXECUTABLE), "agent", "create", "bob", "--url", ",".join(urls)]
        environment = bob_node.environment | {"ZOWEAVE_URL": paused.url}
        subprocess.run(command, env=environment, check=True, timeout=MAX_SWITCH_SECONDS)
        replicas[1].state = "standby"
        refusal = subprocess.run(command, env=environment, capture_output=True, timeout=TIMEOUT)
    assert b"no replica was active within 10s" in refusal.stderr and refusal.returncode != 0
