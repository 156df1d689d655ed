"""One poll for many agents, retries after a delay, suspended tasks and child tasks."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from driver import Driver
from federation import Node, wait_until
from replica_proxy import MockReplica, run_mock_replica
from test_task_updates import RemoteTask, open_task, wait_for_claims


def restart_node(node: Node) -> None:
    node.kill()
    node.start()


def list_attempts(driver: Driver, text: str) -> list[int]:
    return [record["attempt"] for record in driver.records["started"] if record["text"] == text]


def read_transcript(task: RemoteTask) -> list[str]:
    """Returns the texts and the restarts of an ended task."""
    texts: list[str] = []
    page: Any = {"next_index": 0}
    while "end" not in page:
        page = task.node.call_api("GET", f"{task.path}/transcript?index={page['next_index']}")
        texts += ["restart"] * page.get("is_restart", False)
        texts += (entry["payload"]["text"] for entry in page["entries"])
    return texts


def test_one_server_handles_the_mail_of_all_agents(
    alice: Driver, bob: Driver, bob_node: Node
) -> None:
    bob.start_server(concurrency=8, concurrency_per_agent=1)
    body = {"items": [{"name": f"agent-{index}"} for index in range(30)]}
    agents = bob_node.call_api("POST", "/v1/batch/agents", body)["items"]
    first, *others = [agent["ok"]["address"] for agent in agents]
    alice.run_command(
        "submit", calls=[{"to": first, "text": text, "is_task": False} for text in ("block", "2")]
    )
    bob.wait_for_records("handled", 1)
    restart_node(bob_node)
    for index, address in enumerate(others):
        payloads = [{"text": f"x{index}"}]
        assert alice.run_command("request", to=address, payloads=payloads) == payloads
        assert alice.run_task(address, str(index)) == [["completed", str(index)]]
    assert alice.run_task(others[0], "interview")[-1] == ["completed", "input,input"]
    assert bob.list_handled_texts() == ["block"]
    bob.run_command("resume")
    bob.wait_for_records("handled", 2)
    bob.close()
    assert bob.list_handled_texts() == ["block", "2"]
    assert bob_node.call_api("GET", "/v1/inbox/queues")["items"] == []


def test_retried_message_keeps_its_delay_and_its_order_across_a_crash(
    alice: Driver, bob: Driver, bob_node: Node
) -> None:
    bob.start_server(concurrency=1)
    started_at = time.monotonic()
    calls = [
        {"to": bob.address, "text": text, "is_task": False, "headers": {"delay-ms": "3000"}}
        for text in ("retry", "later")
    ]
    alice.run_command("submit", calls=calls)
    bob.wait_for_records("handled", 1)
    wait_for_claims(bob_node, 0)
    restart_node(bob_node)
    bob.wait_for_records("handled", 3)
    assert time.monotonic() - started_at > 6
    assert alice.send_texts(bob.address, ["last"]) == ["delivered"]
    assert bob.list_handled_texts() == ["retry"] * 3 + ["later", "last"]
    assert list_attempts(bob, "retry") == [1, 2, 3]


def test_last_retry_makes_a_dead_letter(alice: Driver, bob: Driver) -> None:
    bob.start_server(max_attempts=2)
    failure = {"reason": "too_many_attempts", "may_have_been_processed": True}
    assert alice.send_texts(bob.address, ["retry"]) == [failure]
    assert bob.run_command("list_dead_letters") == [["retry", "too_many_attempts", False]]
    assert list_attempts(bob, "retry") == [1, 2]


def test_restore_repeats_no_attempt_of_a_retried_message(
    alice: Driver, bob: Driver, bob_node: Node, tmp_path: Path
) -> None:
    bob.start_server()
    call = {"to": bob.address, "text": "retry", "is_task": False, "headers": {"delay-ms": "3000"}}
    alice.run_command("submit", calls=[call])
    bob.wait_for_records("handled", 1)
    wait_for_claims(bob_node, 0)
    bob_node.copy_data_to(tmp_path / "backup")
    assert alice.send_texts(bob.address, ["later"]) == ["delivered"]
    bob_node.restore_data_from(tmp_path / "backup")
    assert alice.send_texts(bob.address, ["last"]) == ["delivered"]
    assert bob.list_handled_texts() == ["retry"] * 3 + ["later", "last"]


def test_retried_task_delays_no_other_and_marks_its_restarts(bob: Driver, alice_node: Node) -> None:
    bob.start_server()
    delayed = open_task(alice_node, bob.address, "retry", headers={"delay-ms": "3600000"})
    task = open_task(alice_node, bob.address, "retry", headers={"delay-ms": "200"})
    assert task.wait_for_result() == "done"
    expected = ["attempt 1", "restart", "attempt 2", "restart", "attempt 3", "done"]
    assert read_transcript(task) == expected
    assert list_attempts(bob, "retry") == [1, 1, 2, 3]
    delayed.send_update("", "canceled")
    wait_until(lambda: not alice_node.call_api("GET", "/v1/outbox/messages")["items"])
    assert list_attempts(bob, "retry") == [1, 1, 2, 3]


def test_suspended_task_holds_no_slot_and_continues_at_any_worker(
    bob: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server(lease_ms=1000, max_attempts=1)
    tasks = [open_task(alice_node, bob.address, "approve") for _ in range(3)]
    for task in tasks:
        task.wait_for_question("first")
    bob.close()
    restart_node(bob_node)
    bob_node.run_command("agent", "rotate", "bob")
    alice_node.run_command("agent", "rotate", "alice")

    second = start_driver("bob", bob_node.environment)
    second.start_server(lease_ms=1000, max_attempts=1)
    for index, task in reversed(list(enumerate(tasks))):
        task.send_update(str(index))
        task.wait_for_question("second")
    assert open_task(alice_node, bob.address, "7").wait_for_result() == "7"
    second.close()
    # This answer waits for a worker.
    for task in tasks:
        task.send_update("yes")
    restart_node(bob_node)
    third = start_driver("bob", bob_node.environment)
    third.start_server()
    for index, task in enumerate(tasks):
        assert task.wait_for_result() == f"{index},yes"
        assert read_transcript(task) == ["output", "first", "output", "second", f"{index},yes"]
    for worker in (bob, second, third):
        assert list_attempts(worker, "approve") == [1] * 3


def test_immediate_answers_resume_a_suspended_task(alice: Driver, bob: Driver) -> None:
    bob.start_server(concurrency=4)
    for _ in range(10):
        alice.start_task(bob.address, "approve")
    for _ in range(10):
        assert alice.take_result()[-1] == ["completed", "input,input"]
    assert list_attempts(bob, "approve") == [1] * 30


def test_restore_fails_a_suspended_task_instead_of_repeating_its_step(
    bob: Driver, alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    bob.start_server()
    task = open_task(alice_node, bob.address, "approve")
    task.wait_for_question("first")
    assert open_task(alice_node, bob.address, "1").wait_for_result() == "1"
    bob_node.copy_data_to(tmp_path / "backup")
    task.send_update("yes")
    task.wait_for_question("second")
    bob_node.restore_data_from(tmp_path / "backup")
    assert task.wait_for_result() == "peer_restored"
    assert open_task(alice_node, bob.address, "2").wait_for_result() == "2"
    assert list_attempts(bob, "approve") == [1, 1]
    wait_until(lambda: not bob_node.call_api("GET", "/v1/inbox/queues")["items"])


@pytest.mark.parametrize("is_canceled", [True, False])
def test_end_of_a_task_cancels_its_child_without_a_worker(
    alice_node: Node,
    bob: Driver,
    bob_node: Node,
    start_driver: Callable[..., Driver],
    is_canceled: bool,
) -> None:
    carol = start_driver("carol", alice_node.environment)
    carol.start_server()
    bob.start_server()
    timeout_ms = 600_000 if is_canceled else 8000
    headers = {"to": carol.address}
    task = open_task(alice_node, bob.address, "parent", headers=headers, timeout_ms=timeout_ms)
    wait_until(lambda: task.get_details().get("question"))
    child = RemoteTask(bob_node, "bob", task.get_details()["question"]["payload"]["text"])
    wait_until(lambda: child.get_details()["state"] == "working")
    bob.close()
    bob_node.kill()
    if is_canceled:
        task.send_update("", "canceled")
    bob_node.start()
    carol.wait_for_records("interrupted", 1)
    assert child.get_details()["state"] == "canceled"


def test_child_outlasts_only_a_completed_parent(alice_node: Node, bob_node: Node) -> None:
    address = bob_node.create_agent("bob")
    completed, canceled = [open_task(alice_node, address, "parent") for _ in range(2)]
    children = [
        open_task(alice_node, address, "", parent=task.id) for task in (completed, canceled)
    ]
    grandchild = open_task(alice_node, address, "", parent=children[1].id)
    bob_node.call_api("POST", "/v1/inbox", {"consumer": "test", "wait_ms": 60_000})
    RemoteTask(bob_node, "bob", completed.id).send_update("done", "completed")
    assert completed.wait_for_result() == "done"
    canceled.send_update("", "canceled")
    wait_until(lambda: grandchild.get_details()["state"] == "canceled")
    assert [child.get_details()["state"] for child in children] == ["submitted", "canceled"]
    with pytest.raises(AssertionError, match="task_ended"):
        open_task(alice_node, address, "", parent=canceled.id)


def test_http_consumer_suspends_a_task_and_repeats_the_call(
    alice_node: Node, bob_node: Node
) -> None:
    def poll_messages() -> Any:
        poll = {"consumer": "test", "wait_ms": 60_000, "max_in_flight": 2}
        return bob_node.call_api("POST", "/v1/inbox", poll)["messages"]

    def suspend_task(request: Any) -> Any:
        key = {name: request[name] for name in ("agent", "sender", "id")}
        key["restart_count"] = request.get("restart_count", 0)
        body = {"consumer": "test", "messages": [key]}
        return bob_node.call_api("POST", "/v1/inbox/suspend", body)["items"]

    task = open_task(alice_node, bob_node.create_agent("bob"), "job")
    [request], worker = poll_messages(), RemoteTask(bob_node, "bob", task.id)
    with pytest.raises(AssertionError, match="too_large"):
        worker.send_update("", checkpoint={"text": "x" * ((1 << 20) + 1)})
    worker.send_update("question", "input_required", checkpoint={"json": {"step": 1}})
    assert suspend_task(request) == ["confirmed"]
    task.wait_for_question("question")
    task.send_update("answer")
    wait_until(lambda: len(poll_messages()) == 2)
    resumed, answer = poll_messages()
    assert (resumed["checkpoint"], resumed["attempt"]) == ({"json": {"step": 1}}, 1)
    assert answer["payload"] == {"text": "answer"}
    assert suspend_task(request) == ["not_claimed"]


@pytest.mark.parametrize("start_driver", ["rust", "python_async", "typescript"], indirect=True)
def test_idle_agent_closes_its_event_stream_and_opens_another(
    bob: Driver, alice_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server()
    with run_mock_replica(alice_node.port, MockReplica("active", "register:1")) as proxy:
        alice = start_driver("alice", alice_node.environment | {"ZOWEAVE_URL": proxy.url})
        assert alice.send_texts(bob.address, ["first"]) == ["delivered"]
        # Twice the clients' idle timeout.
        time.sleep(62)
        proxy.requests.clear()
        assert alice.send_texts(bob.address, ["second"]) == ["delivered"]
    first_call = next(data for data in proxy.requests if b"/v1/events" in data)
    assert b"cursor" not in first_call
