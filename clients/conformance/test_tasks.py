"""Tasks: streamed updates, input, and each way in which one ends."""

from pathlib import Path

import pytest

from driver import Driver
from federation import Node


def test_handler_streams_asks_and_fails(
    alice: Driver, bob: Driver, alice_node: Node, bob_node: Node
) -> None:
    bob.start_server()
    expected_updates = {
        "stream": [*(["working", str(index)] for index in range(50)), ["completed", "done"]],
        "ask": [["input_required", "question"], ["completed", "input"]],
        "fail": [["failed", ""]],
    }
    for text, expected in expected_updates.items():
        assert alice.run_command("run_task", to=bob.address, text=text, cancel=False) == expected
    for driver, node in [(alice, alice_node), (bob, bob_node)]:
        driver.close()
        assert node.run_command("message", "dead-letters", "list") == []


def test_cancellation_interrupts_the_handler(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    assert alice.run_command("run_task", to=bob.address, text="block", cancel=True) == [
        ["working", "started"]
    ]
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
    alice.start_command("run_task", to=bob.address, text="block", cancel=False)
    alice.wait_for_records("update", 1)
    restored_node.restore_data_from(tmp_path / "backup")
    assert alice.take_result() == {"reason": expected_reason, "may_have_been_processed": True}
    bob.wait_for_records("interrupted", 1)


def test_dead_worker_fails_the_task(alice: Driver, bob: Driver) -> None:
    bob.start_server(lease_ms=1000)
    alice.start_command("run_task", to=bob.address, text="block", cancel=False)
    alice.wait_for_records("update", 1)
    bob.kill()
    assert alice.take_result() == {"reason": "outcome_unknown", "may_have_been_processed": True}
