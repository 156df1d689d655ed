"""Tasks: streamed updates, input, and each way in which one ends."""

from collections.abc import Callable
from pathlib import Path

import pytest

from driver import Driver
from federation import Node, wait_until


def test_handler_streams_asks_and_fails(
    alice: Driver, bob: Driver, alice_node: Node, bob_node: Node
) -> None:
    bob.start_server()
    expected_updates = {
        "stream": [*(["working", str(index)] for index in range(50)), ["completed", "done"]],
        "ask": [["input_required", "question"], ["completed", "input"]],
        "fail": [["failed", ""]],
        "oversized": [["failed", ""]],
    }
    for text, expected in expected_updates.items():
        assert alice.run_task(bob.address, text) == expected
    assert alice.records["reason"] == ["handler_error", "too_large"]
    assert bob.records["input_headers"] == [{"step": "answer"}]
    for driver, node in [(alice, alice_node), (bob, bob_node)]:
        driver.close()
        assert node.run_command("message", "dead-letters", "list") == []


def test_cancellation_interrupts_the_handler(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    assert alice.run_task(bob.address, "block", cancel=True) == [["working", "started"]]
    bob.wait_for_records("interrupted", 1)
    assert alice.send_texts(bob.address, ["next"]) == ["delivered"]


@pytest.mark.parametrize("expected_reason", ["restored", "peer_restored"])
def test_restore_ends_the_task_on_both_sides(
    alice: Driver,
    bob: Driver,
    alice_node: Node,
    bob_node: Node,
    tmp_path: Path,
    expected_reason: str,
) -> None:
    restored_node = alice_node if expected_reason == "restored" else bob_node
    restored_node.copy_data_to(tmp_path / "backup")
    bob.start_server()
    alice.start_task(bob.address, "block")
    alice.wait_for_records("update", 1)
    restored_node.restore_data_from(tmp_path / "backup")
    assert alice.take_result() == {"reason": expected_reason, "may_have_been_processed": True}
    bob.wait_for_records("interrupted", 1)


@pytest.mark.parametrize("text", ["block", "listen"])
def test_dead_worker_fails_the_task(alice: Driver, bob: Driver, text: str) -> None:
    bob.start_server(lease_ms=1000)
    alice.start_task(bob.address, text)
    alice.wait_for_records("update", 1)
    bob.kill()
    assert alice.take_result() == {"reason": "outcome_unknown", "may_have_been_processed": True}


def test_canceled_task_starts_no_handler(alice: Driver, bob: Driver) -> None:
    assert alice.run_command("cancel_tasks", to=bob.address, count=20) is None
    # It follows the cancellations in their stream, and is larger than all of them.
    alice.start_sends(bob.address, ["x" * 100_000, "last"])
    wait_until(
        lambda: any(queue["byte_count"] >= 100_000 for queue in bob.run_command("list_queues"))
    )
    bob.start_server(concurrency=32)
    assert alice.take_result() == ["delivered"] * 2
    bob.close()
    assert bob.list_started_texts() == ["last"]


def test_restarted_requester_resumes_its_task(
    alice: Driver, bob: Driver, alice_node: Node, start_driver: Callable[..., Driver]
) -> None:
    question, result = ["input_required", "question"], ["completed", "input"]
    alice.start_task(bob.address, "ask", key="order-1")
    [task_id] = alice.wait_for_records("task", 1)
    alice.kill()
    bob.start_server()

    second = start_driver("alice", alice_node.environment)
    second.start_task(bob.address, "ask", key="order-1", awaits_resume=True)
    assert second.wait_for_records("update", 1) == ["input_required"]
    second.kill()

    third = start_driver("alice", alice_node.environment)
    assert third.run_task(bob.address, "", task_id=task_id) == [question, result]
    assert third.run_task(bob.address, "", task_id=task_id) == [result]
    assert third.run_task(bob.address, "ask", key="order-1") == [result]
    assert third.run_task(bob.address, "", task_id="0" * 32) == {"code": "not_found"}
    assert bob.list_started_texts() == ["ask"]


def test_headers_reach_the_handlers(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    call = {"to": bob.address, "text": "1", "headers": {"TraceParent": "00-1"}}
    alice.run_command("submit", calls=[call | {"is_task": False}, call | {"is_task": True}])
    records = bob.wait_for_records("started", 2)
    assert [record["headers"] for record in records] == [{"traceparent": "00-1"}] * 2
