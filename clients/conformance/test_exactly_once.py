"""A handler's side effect happens at most once, whatever happens to its node or its process."""

from collections.abc import Callable
from pathlib import Path

import pytest

from driver import Driver
from federation import Node
from proxy import run_lossy_proxy

OUTCOME_UNKNOWN = {"reason": "outcome_unknown", "may_have_been_processed": True}


def test_node_crashes_under_load_cost_only_time(
    alice: Driver, bob: Driver, alice_node: Node, bob_node: Node
) -> None:
    texts = [str(index) for index in range(600)]
    bob.start_server(concurrency=8)
    alice.start_sends(bob.address, texts)
    for handled_count, node in [(1, bob_node), (100, bob_node), (200, alice_node)]:
        bob.wait_for_records("handled", handled_count)
        node.kill()
        node.start()
    assert alice.take_result() == ["delivered"] * len(texts)
    bob.close()
    assert sorted(bob.list_handled_texts(), key=int) == texts


def test_handler_that_finishes_while_its_node_is_down_runs_once(
    alice: Driver, bob: Driver, bob_node: Node
) -> None:
    bob.start_server()
    alice.start_sends(bob.address, ["block"])
    bob.wait_for_records("handled", 1)
    bob_node.kill()
    bob.run_command("resume")
    bob_node.start()
    assert alice.take_result() == ["delivered"]
    bob.close()
    assert bob.list_handled_texts() == ["block"]


def test_restore_to_before_the_acknowledgement_repeats_nothing(
    alice: Driver, bob: Driver, bob_node: Node, tmp_path: Path
) -> None:
    bob.start_server()
    alice.start_sends(bob.address, ["block", "second"])
    bob.wait_for_records("handled", 1)
    bob_node.copy_data_to(tmp_path / "backup")
    bob.run_command("resume")
    assert alice.take_result() == ["delivered"] * 2
    bob_node.restore_data_from(tmp_path / "backup")
    assert alice.send_texts(bob.address, ["third"]) == ["delivered"]
    bob.close()
    assert bob.list_handled_texts() == ["block", "second", "third"]


def test_restore_to_before_a_running_handler_repeats_nothing(
    alice: Driver, bob: Driver, bob_node: Node, tmp_path: Path
) -> None:
    bob_node.copy_data_to(tmp_path / "backup")
    bob.start_server()
    alice.start_sends(bob.address, ["block"])
    bob.wait_for_records("handled", 1)
    bob_node.restore_data_from(tmp_path / "backup")
    assert alice.take_result() == [OUTCOME_UNKNOWN]
    bob.run_command("resume")
    assert alice.send_texts(bob.address, ["second"]) == ["delivered"]
    bob.close()
    assert bob.list_handled_texts() == ["block", "second"]


def test_message_that_a_restored_sender_lost_fails(
    alice: Driver, bob: Driver, alice_node: Node, tmp_path: Path
) -> None:
    alice_node.copy_data_to(tmp_path / "backup")
    bob.start_server()
    with alice_node.disable_send_records():
        alice.start_sends(bob.address, ["block"])
        bob.wait_for_records("handled", 1)
        # Batches are sequential, so this refusal shows that the client has the send's response.
        assert alice.send_texts("nobody", ["text"]) == [{"code": "not_found"}]
    alice_node.restore_data_from(tmp_path / "backup")
    assert alice.take_result() == [{"reason": "sender_restored", "may_have_been_processed": True}]


@pytest.mark.parametrize("redeliver", [False, True])
def test_dead_consumer_is_noticed(
    alice: Driver, bob: Driver, bob_node: Node, start_driver: Callable[..., Driver], redeliver: bool
) -> None:
    bob.start_server(lease_ms=1000, redeliver=redeliver)
    alice.start_sends(bob.address, ["block", "second"])
    bob.wait_for_records("handled", 1)
    bob.kill()
    successor = start_driver("bob", bob_node.environment)
    successor.run_command("resume")
    successor.start_server()
    assert alice.take_result() == ["delivered" if redeliver else OUTCOME_UNKNOWN, "delivered"]
    successor.close()
    assert sorted(successor.list_handled_texts()) == (
        ["block", "second"] if redeliver else ["second"]
    )
    assert len(bob_node.run_command("message", "dead-letters", "list")) == (0 if redeliver else 1)


def test_lost_responses_cost_only_time(bob_node: Node, start_driver: Callable[..., Driver]) -> None:
    # The responses to the send, the poll, the acknowledgement and the wait for the outcome.
    markers = [b'"pending"', b'"accepted_at"', b'"confirmed"', b'"delivered"']
    with run_lossy_proxy(bob_node.port, markers) as url:
        environment = bob_node.environment | {"ZOWEAVE_URL": url}
        alice, bob = start_driver("alice", environment), start_driver("bob", environment)
        bob.start_server()
        assert alice.send_texts(bob.address, ["once"]) == ["delivered"]
        bob.close()
    assert (markers, bob.list_handled_texts()) == ([], ["once"])
