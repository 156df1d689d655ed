"""Several processes serve one agent. docs/clients.md describes each case."""

from collections.abc import Callable
from pathlib import Path

import pytest

from driver import Driver
from federation import Node, wait_until


def test_each_task_stays_with_its_worker_in_a_rolling_deployment(
    alice: Driver, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    *pool, successor = [start_driver("bob", bob_node.environment) for _ in range(4)]
    for worker in pool:
        worker.start_server(concurrency=4)
    for _ in range(12):
        alice.start_task(successor.address, "ask", awaits_resume=True)
    alice.wait_for_records("update", 12)

    successor.start_server(concurrency=4)
    for worker in pool[:2]:
        worker.start_closing()
    assert alice.send_texts(successor.address, ["new"]) == ["delivered"]
    alice.start_command("resume")
    results = [alice.take_result() for _ in range(13)]
    assert results.count([["input_required", "question"], ["completed", "input"]]) == 12
    for driver in [*pool, successor]:
        driver.close()
    assert [worker.list_started_texts() for worker in pool] == [["ask"] * 4] * 3
    assert successor.list_started_texts() == ["new"]
    assert bob_node.run_command("message", "dead-letters", "list") == []


def test_lease_survives_a_blocked_event_loop(alice: Driver, bob: Driver) -> None:
    bob.start_server(concurrency=2, lease_ms=3000)
    alice.start_sends(bob.address, ["stall"])
    bob.wait_for_records("handled", 1)
    # This message ends the open poll, which would have kept the lease.
    alice.start_sends(bob.address, ["second"])
    assert [alice.take_result(), alice.take_result()] == [["delivered"]] * 2


@pytest.mark.parametrize("start_driver", ["typescript"], indirect=True)
def test_lease_survives_a_slow_start_of_its_thread(
    alice: Driver, bob_node: Node, start_driver: Callable[..., Driver], tmp_path: Path
) -> None:
    preload_path = tmp_path / "delay-threads.cjs"
    preload_path.write_text(
        'if (!require("node:worker_threads").isMainThread)'
        "  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 8000);"
    )
    bob = start_driver("bob", bob_node.environment | {"NODE_OPTIONS": f"--require={preload_path}"})
    test_lease_survives_a_blocked_event_loop(alice, bob)


def test_message_that_kills_each_worker_fails_after_max_attempts(
    alice: Driver, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    alice.start_sends(bob_node.create_agent("bob"), ["block"])
    for attempt in [1, 2]:
        worker = start_driver("bob", bob_node.environment)
        worker.start_server(lease_ms=1000, redeliver=True, max_attempts=2)
        assert worker.wait_for_records("started", 1)[0]["attempt"] == attempt
        worker.kill()
    assert alice.take_result() == [{"reason": "too_many_attempts", "may_have_been_processed": True}]
    assert len(bob_node.run_command("message", "dead-letters", "list")) == 1


def test_backlog_shows_waiting_and_claimed_messages(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    alice.start_sends(bob.address, ["block", "second", "third"])
    expected = {"waiting_count": 2, "claimed_count": 1, "consumer_count": 1}
    wait_until(
        lambda: any(
            expected.items() <= queue.items() and queue["oldest_age_ms"] > 0
            for queue in bob.run_command("list_queues")
        )
    )
