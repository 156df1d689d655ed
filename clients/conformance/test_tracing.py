"""The libraries continue a trace across agents."""

from collections.abc import Callable
from typing import Any

import pytest

from driver import TRACING_DRIVER_COMMANDS, Driver
from federation import Node

pytestmark = pytest.mark.parametrize("start_driver", TRACING_DRIVER_COMMANDS, indirect=True)


def find_span(driver: Driver, name: str) -> Any:
    [span] = (span for span in driver.records["span"] if span["name"] == name)
    return span


def test_task_and_its_subtask_form_one_trace(alice: Driver, bob: Driver, bob_node: Node) -> None:
    bob.start_server()
    alice.start_task(bob.address, "delegate")
    bob.wait_for_records("span", 1)
    bob_node.kill()
    bob_node.start()
    alice.start_server()
    assert alice.take_result() == [["failed", ""]]
    alice.close()
    bob.close()
    spans = [
        find_span(*key)
        for key in [(alice, "send"), (bob, "process"), (bob, "send"), (alice, "process")]
    ]
    assert [span["parent"] for span in spans] == [None, *(span["id"] for span in spans[:-1])]
    assert len({span["trace"] for span in spans}) == 1


def test_own_context_is_kept_and_an_invalid_one_starts_a_trace(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    contexts = {"fail": f"00-{'a' * 32}-{'b' * 16}-01", "valid": "not a context"}
    calls = [
        {"to": bob.address, "text": text, "is_task": False, "headers": {"TraceParent": context}}
        for text, context in contexts.items()
    ]
    alice.run_command("submit", calls=calls)
    first, second = bob.wait_for_records("span", 2)
    assert (first["trace"], first["parent"], first["has_failed"]) == ("a" * 32, "b" * 16, True)
    assert (second["parent"], second["has_failed"]) == (None, False)


def test_repeated_key_in_another_trace_is_the_same_message(
    alice: Driver, bob: Driver, alice_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server()
    for sender in (alice, start_driver("alice", alice_node.environment)):
        assert sender.send_texts(bob.address, ["once"], key="job") == ["delivered"]
    assert bob.list_handled_texts() == ["once"]
