"""Each of a task's messages reaches a reader, in order, across closes, deaths and lost leases."""

import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from driver import Driver
from federation import Node, wait_until
from proxy import LinkFaults, run_faulty_proxy

# More than the libraries of version 0.3 could leave unread.
BACKLOG_COUNT = 4100


class RemoteTask:
    """The side of a task that a test plays through the HTTP API."""

    def __init__(self, node: Node, agent: str, task_id: str) -> None:
        self.node, self.agent, self.id = node, agent, task_id
        self.path = f"/v1/agents/{agent}/tasks/{task_id}"

    def send_update(self, text: str, state: str | None = None, **fields: object) -> str:
        body = {"payload": {"text": text}, "state": state} | fields
        return str(self.node.call_api("POST", f"{self.path}/updates", body)["message"]["id"])

    def send_updates(self, count: int, **fields: object) -> None:
        request = {"payload": {"text": "later"}} | fields
        item = {"agent": self.agent, "task": self.id, "request": request}
        for start in range(0, count, 500):
            items = [item] * min(500, count - start)
            self.node.call_api("POST", "/v1/batch/task-updates", {"items": items})

    def get_details(self) -> Any:
        return self.node.call_api("GET", self.path)

    def wait_for_result(self) -> Any:
        wait_until(lambda: self.get_details()["state"] in ("completed", "failed"))
        return self.get_details().get("reason") or self.get_details()["result"]["payload"]["text"]

    def wait_for_question(self, text: str) -> None:
        try:
            wait_until(
                lambda: self.get_details().get("question", {}).get("payload") == {"text": text}
            )
        except AssertionError as error:
            error.add_note(f"the task is {self.get_details()}")
            raise

    def get_outcome(self, message_id: str) -> Any:
        return self.node.call_api("GET", f"/v1/agents/{self.agent}/messages/{message_id}/outcome")


def open_task(node: Node, to: str, text: str, **fields: object) -> RemoteTask:
    node.create_agent("alice")
    body = {"to": to, "payload": {"text": text}} | fields
    change = node.call_api("POST", "/v1/agents/alice/tasks", body)
    return RemoteTask(node, "alice", change["task"]["id"])


def accept_task(node: Node) -> RemoteTask:
    poll = {"consumer": "test", "wait_ms": 60_000, "lease_ms": 600_000}
    [request] = node.call_api("POST", "/v1/inbox", poll)["messages"]
    return RemoteTask(node, "bob", request["task"]["id"])


def wait_for_claims(node: Node, count: int) -> None:
    def count_claims() -> int:
        queues = node.call_api("GET", "/v1/inbox/queues")["items"]
        return sum(queue["claimed_count"] for queue in queues)

    wait_until(lambda: count_claims() == count)


@pytest.mark.parametrize("stop_driver", [Driver.close, Driver.kill])
def test_resumed_task_yields_the_unread_updates(
    alice: Driver,
    alice_node: Node,
    bob_node: Node,
    start_driver: Callable[..., Driver],
    stop_driver: Callable[[Driver], None],
) -> None:
    alice.start_task(address := bob_node.create_agent("bob"), "job", pauses=True)
    task = accept_task(bob_node)
    first_id, *_ = [task.send_update(str(index), "working") for index in range(3)]
    wait_until(lambda: task.get_outcome(first_id)["state"] == "delivered")
    stop_driver(alice)
    task.send_update("3", "working")
    task.send_update("done", "completed")
    successor = start_driver("alice", alice_node.environment)
    updates = successor.run_task(address, "", task_id=task.id)
    assert [text for _, text in updates] == ["1", "2", "3", "done"]


def test_resumed_task_survives_a_lost_connection(
    alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    requester = open_task(alice_node, address := bob_node.create_agent("bob"), "job")
    task = accept_task(bob_node)
    with run_faulty_proxy(alice_node.port, faults := LinkFaults()) as url:
        alice = start_driver("alice", alice_node.environment | {"ZOWEAVE_URL": url})
        alice.start_task(address, "", task_id=task.id, pauses=True)
        first_id, _ = [task.send_update(str(index), "working") for index in range(2)]
        wait_until(lambda: task.get_outcome(first_id)["state"] == "delivered")
        faults.is_down = True
        alice.run_command("resume")
        task.send_update("2", "working")
        wait_until(lambda: requester.get_details()["entry_count"] == 3)
        # Longer than a lease. The restart also makes the node forget the open read.
        time.sleep(17)
        alice_node.kill()
        alice_node.start()
        task.send_update("3", "working")
        faults.is_down = False
        alice.wait_for_records("update", 4)
        task.send_update("done", "completed")
        assert [text for _, text in alice.take_result()] == ["0", "1", "2", "3", "done"]


def test_closing_requester_releases_a_resumed_task(
    alice: Driver, alice_node: Node, bob_node: Node
) -> None:
    requester = open_task(alice_node, address := bob_node.create_agent("bob"), "job")
    task = accept_task(bob_node)
    alice.start_task(address, "", task_id=task.id, pauses=True)
    first_id, *_ = [task.send_update(str(index), "working") for index in range(3)]
    wait_until(lambda: task.get_outcome(first_id)["state"] == "delivered")
    wait_for_claims(alice_node, 2)
    alice.close()
    assert requester.get_details().items() >= {"unread_count": 2, "has_owner": False}.items()


def test_canceled_task_is_reported_as_canceled(alice: Driver, bob_node: Node) -> None:
    alice.start_task(bob_node.create_agent("bob"), "job")
    accept_task(bob_node).send_update("withdrawn", "canceled")
    assert alice.take_result() == [["canceled", "withdrawn"]]


def test_result_follows_a_large_backlog_of_unread_updates(alice: Driver, alice_node: Node) -> None:
    alice.start_command("wait_for_result", to=alice_node.create_agent("bob"), text="job")
    task = accept_task(alice_node)
    for _ in range(17):
        task.send_update("x" * (16 << 20))
    result_id = task.send_update("done", "completed")
    assert RemoteTask(alice_node, "alice", task.id).wait_for_result() == "done"
    alice.start_command("resume")
    assert "done" in [alice.take_result(), alice.take_result()]
    wait_until(lambda: task.get_outcome(result_id)["state"] == "delivered")


def test_calls_with_one_key_all_get_the_answer(alice: Driver, bob: Driver) -> None:
    for _ in range(2):
        alice.start_task(bob.address, "stream", key="task")
    alice.wait_for_records("task", 2)
    bob.start_server()
    assert [len(alice.take_result()), len(alice.take_result())] == [51, 51]
    payloads = [{"text": "block"}] * 2
    alice.start_command("request", to=bob.address, payloads=payloads, key="request")
    bob.wait_for_records("handled", 1)
    bob.run_command("resume")
    assert alice.take_result() == payloads


def test_redelivered_task_gets_its_input_again(
    bob: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server(lease_ms=3000, redeliver=True)
    task = open_task(alice_node, bob.address, "collect")
    input_ids = [task.send_update(text) for text in ("read", "unread")]
    wait_until(lambda: task.get_details()["state"] == "working")
    bob.kill()
    successor = start_driver("bob", bob_node.environment)
    assert [task.get_outcome(input_id)["state"] for input_id in input_ids] == ["pending"] * 2
    successor.run_command("resume")
    successor.start_server(redeliver=True)
    assert task.wait_for_result() == "read,unread"
    wait_until(lambda: all(task.get_outcome(key)["state"] == "delivered" for key in input_ids))


def test_unread_input_takes_no_slot_and_is_not_delivered(
    alice: Driver, bob: Driver, alice_node: Node
) -> None:
    bob.start_server(concurrency=2)
    task = open_task(alice_node, bob.address, "pause")
    input_id = task.send_update("unread")
    assert alice.send_texts(bob.address, ["other"]) == ["delivered"]
    bob.run_command("resume")
    assert task.wait_for_result() == "done"
    wait_until(lambda: task.get_outcome(input_id)["state"] != "pending")
    assert task.get_outcome(input_id).get("failure", {}).get("reason") == "task_ended"


def answer_question(task: RemoteTask) -> bool:
    """Answers the open question of an interview, and returns whether the task has a result."""
    details = task.get_details()
    if question := details.get("question"):
        task.send_update({"first": "no", "second": "yes"}[question["payload"]["text"]])
    return "result" in details


def test_redelivered_task_skips_the_answer_to_an_earlier_attempt(
    bob: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server(lease_ms=3000, redeliver=True)
    task = open_task(alice_node, bob.address, "interview")
    task.wait_for_question("first")
    task.send_update("no")
    task.wait_for_question("second")
    bob.kill()
    skipped_id = task.send_update("yes")
    start_driver("bob", bob_node.environment).start_server(redeliver=True)
    wait_until(lambda: answer_question(task))
    assert task.wait_for_result() == "no,yes"
    wait_until(lambda: task.get_outcome(skipped_id)["state"] != "pending")
    assert task.get_outcome(skipped_id).get("failure", {}).get("reason") == "task_ended"


@pytest.mark.parametrize("follows_read_answer", [False, True])
def test_redelivered_task_does_not_take_a_correction_as_its_answer(
    bob: Driver,
    alice_node: Node,
    bob_node: Node,
    start_driver: Callable[..., Driver],
    follows_read_answer: bool,
) -> None:
    bob.start_server(lease_ms=3000, redeliver=True)
    task = open_task(alice_node, bob.address, "interview")
    task.wait_for_question("first")
    task.send_update("no")
    task.wait_for_question("second")
    bob.kill()
    if not follows_read_answer:
        task.send_update("maybe")
    task.send_update("correction", is_follow_up=follows_read_answer)
    start_driver("bob", bob_node.environment).start_server(redeliver=True)
    wait_until(lambda: answer_question(task))
    assert task.wait_for_result() == "no,yes"


def test_second_answer_to_a_question_does_not_answer_the_next(
    bob: Driver, alice_node: Node
) -> None:
    bob.start_server()
    task = open_task(alice_node, bob.address, "interview")
    task.wait_for_question("first")
    question_id = task.get_details()["question"]["id"]
    task.send_update("no")
    task.wait_for_question("second")
    task.send_update("again", reply_to=question_id)
    task.send_update("correction", is_follow_up=True)
    wait_until(lambda: answer_question(task))
    assert task.wait_for_result() == "no,yes"


def test_handler_gets_all_deferred_input(bob: Driver, alice_node: Node) -> None:
    bob.start_server()
    task = open_task(alice_node, bob.address, "upload")
    task.wait_for_question("first")
    question_id = task.get_details()["question"]["id"]
    task.send_update("no")
    task.wait_for_question("second")
    task.send_update("again", reply_to=question_id)
    task.send_updates(100, is_follow_up=True)
    task.send_update("yes")
    task.send_update("end")
    assert task.wait_for_result() == "no,yes,again," + "later," * 100 + "end"


def test_only_the_first_input_after_a_question_is_its_answer(alice: Driver, bob_node: Node) -> None:
    alice.start_task(bob_node.create_agent("bob"), "job")
    question_id = accept_task(bob_node).send_update("twice", "input_required")

    def poll_inputs() -> Any:
        poll = {"consumer": "test", "max_in_flight": 3, "lease_ms": 600_000}
        return bob_node.call_api("POST", "/v1/inbox", poll)["messages"][1:]

    wait_until(lambda: len(poll_inputs()) == 2)
    assert [message.get("reply_to") for message in poll_inputs()] == [question_id, None]


def test_closing_worker_releases_a_task_with_its_input(
    alice: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    with run_faulty_proxy(bob_node.port, faults := LinkFaults(is_http_only=True)) as url:
        bob = start_driver("bob", bob_node.environment | {"ZOWEAVE_URL": url})
        calls = [{"to": bob.address, "text": "block", "is_task": False}]
        alice.run_command("submit", calls=calls)
        bob.start_server(concurrency=3)
        bob.wait_for_records("handled", 1)
        # The worker closes while the response with the task and its input is in transit.
        faults.delays = {b'"collect"': 4}
        task = open_task(alice_node, bob.address, "collect")
        for text in ("a", "b"):
            task.send_update(text)
        wait_until(lambda: faults.delayed_count)
        faults.delays = {b"POST /v1/inbox/release": 2}
        bob.start_closing()
        successor = start_driver("bob", bob_node.environment)
        successor.run_command("resume")
        successor.start_server()
        assert task.wait_for_result() == "a,b"


def test_error_about_a_subtask_fails_the_task(alice: Driver, bob: Driver) -> None:
    alice.start_server()
    bob.start_server()
    assert alice.run_task(bob.address, "delegate") == [["failed", ""]]
    assert alice.records["reason"] == ["handler_error"]


def test_update_lives_until_its_deadline(alice_node: Node, bob_node: Node) -> None:
    """The timeout exceeds message_ttl, after which an update would leave a gap."""
    requester = open_task(alice_node, bob_node.create_agent("bob"), "job", timeout_ms=200_000_000)
    accept_task(bob_node).send_update("question", "input_required")
    requester.wait_for_question("question")
    details = requester.get_details()
    assert details["deadline"] - details["question"]["expires_at"] < 1000


def test_task_with_a_reused_key_runs_its_handler(
    bob: Driver, alice_node: Node, tmp_path: Path
) -> None:
    alice_node.create_agent("alice")
    alice_node.copy_data_to(tmp_path / "backup")
    bob.start_server()
    first = open_task(alice_node, bob.address, "block", idempotency_key="key", timeout_ms=15_000)
    bob.wait_for_records("interrupted", 1)
    # The restore frees the key, which otherwise takes ten minutes.
    alice_node.restore_data_from(tmp_path / "backup")
    second = open_task(alice_node, bob.address, "ask", idempotency_key="key")
    second.send_update("done")
    assert (second.id, second.wait_for_result()) == (first.id, "done")


def test_outcome_of_a_reused_key_is_not_the_cached_one(
    alice: Driver, bob: Driver, alice_node: Node, tmp_path: Path
) -> None:
    alice_node.copy_data_to(tmp_path / "backup")
    bob.start_server()
    path = "/v1/agents/alice/messages"
    body = {"to": bob.address, "payload": {"text": "a"}, "idempotency_key": "key", "ttl_ms": 8000}
    message_id = alice_node.call_api("POST", path, body)["id"]
    assert alice.run_command("wait_for_outcome", id=message_id) is None
    # After the expiry, the restore frees the key, which otherwise takes ten minutes.
    time.sleep(9)
    alice_node.restore_data_from(tmp_path / "backup")
    assert alice_node.call_api("POST", path, body | {"queue": "unread"})["id"] == message_id
    assert alice.run_command("wait_for_outcome", id=message_id) is not None


def test_resumed_task_that_was_canceled_is_not_failed(
    alice: Driver, alice_node: Node, bob_node: Node
) -> None:
    requester = open_task(alice_node, address := bob_node.create_agent("bob"), "job")
    accept_task(bob_node).send_update("unread", "working")
    wait_until(lambda: requester.get_details()["unread_count"])
    requester.send_update("", "canceled")
    result = alice.run_task(address, "", task_id=requester.id)
    assert result in [
        {"reason": None, "may_have_been_processed": True},
        {"may_have_been_processed": True},
        {"error": "the task ended as canceled"},
    ]


def test_resumed_handle_does_not_update_the_next_task_with_its_id(
    bob_node: Node, alice_node: Node, start_driver: Callable[..., Driver], tmp_path: Path
) -> None:
    alice_node.create_agent("alice")
    alice_node.copy_data_to(tmp_path / "backup")
    address = bob_node.create_agent("bob")
    first = open_task(alice_node, address, "job", idempotency_key="key", timeout_ms=20_000)
    request = receive_request(bob_node)
    bob = start_driver("bob", bob_node.environment)
    bob.start_task(address, "", task_id=first.id, pauses=True, cancel=True)
    bob.wait_for_records("task", 1)
    first.send_update("input")
    bob.wait_for_records("update", 1)
    reopen_task(alice_node, request, address, tmp_path / "backup")
    receive_request(bob_node)
    bob.start_command("resume")
    bob.wait_for_records("result", 2)
    assert RemoteTask(bob_node, "bob", first.id).get_details()["state"] == "submitted"


def receive_request(node: Node) -> Any:
    poll = {"consumer": "test", "wait_ms": 60_000, "own_tasks": False}
    [request] = node.call_api("POST", "/v1/inbox", poll)["messages"]
    node.call_api("POST", "/v1/inbox/acknowledge", {"consumer": "test", "messages": [request]})
    return request


def reopen_task(node: Node, request: Any, address: str, backup_directory: Path) -> None:
    """The restore frees the key after the deadline, which otherwise takes ten minutes."""
    wait_until(lambda: time.time() * 1000 > request["task"]["deadline"] + 1000)
    node.restore_data_from(backup_directory)
    assert open_task(node, address, "next", idempotency_key="key").id == request["task"]["id"]


def test_resumed_worker_starts_the_attempt_that_follows_another_worker(
    bob: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server(lease_ms=3000, redeliver=True)
    task = open_task(alice_node, bob.address, "interview")
    task.wait_for_question("first")
    task.send_update("no")
    task.wait_for_question("second")
    bob.process.send_signal(signal.SIGSTOP)
    second = start_driver("bob", bob_node.environment)
    second.start_server(lease_ms=3000, redeliver=True)
    task.wait_for_question("first")
    task.send_update("no")
    task.wait_for_question("second")
    second.kill()
    bob.process.send_signal(signal.SIGCONT)
    task.wait_for_question("first")
    wait_until(lambda: answer_question(task))
    assert task.wait_for_result() == "no,yes"
    assert bob.list_started_texts() == ["interview"] * 2


def test_former_attempt_does_not_settle_the_input_of_the_next(
    bob: Driver, alice_node: Node, bob_node: Node
) -> None:
    # A blocking handler occupies its slot until it returns.
    bob.start_server(concurrency=2, lease_ms=3000, redeliver=True)
    task = open_task(alice_node, bob.address, "collect")
    for text in ("read", "unread"):
        task.send_update(text)
    wait_until(lambda: task.get_details()["state"] == "working")
    bob.process.send_signal(signal.SIGSTOP)
    poll = {"consumer": "test", "wait_ms": 60_000, "lease_ms": 1000, "redeliver": True}
    assert bob_node.call_api("POST", "/v1/inbox", poll)["messages"]
    bob.process.send_signal(signal.SIGCONT)
    bob.wait_for_records("started", 2)
    bob.run_command("resume")
    assert task.wait_for_result() == "read,unread"


def test_redelivered_task_gets_a_large_backlog_of_input(
    bob: Driver, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server(lease_ms=5000, redeliver=True)
    task = open_task(bob_node, bob.address, "collect")
    _, unread_id = [task.send_update(text) for text in ("read", "unread")]
    wait_until(lambda: task.get_details()["state"] == "working")
    task.send_updates(BACKLOG_COUNT)
    worker_side = RemoteTask(bob_node, "bob", task.id)
    wait_until(lambda: worker_side.get_details()["unread_count"] == BACKLOG_COUNT + 1)
    path = f"/v1/agents/alice/messages/{unread_id}/outcome?wait_ms=5000"
    assert bob_node.call_api("GET", path)["state"] == "pending"
    bob.kill()
    successor = start_driver("bob", bob_node.environment)
    successor.run_command("resume")
    successor.start_server(redeliver=True)
    assert task.wait_for_result() == "read,unread"


def test_resumed_task_yields_a_large_backlog_of_updates(
    alice: Driver, alice_node: Node, start_driver: Callable[..., Driver]
) -> None:
    alice.start_task(address := alice_node.create_agent("bob"), "job", pauses=True)
    task = accept_task(alice_node)
    task.send_updates(BACKLOG_COUNT)
    task.send_update("done", "completed")
    requester = RemoteTask(alice_node, "alice", task.id)
    wait_until(lambda: requester.get_details()["read_index"] == 1)
    requester.wait_for_result()
    alice.kill()
    successor = start_driver("alice", alice_node.environment)
    updates = successor.run_task(address, "", task_id=task.id)
    assert [text for _, text in updates] == ["later"] * (BACKLOG_COUNT - 1) + ["done"]


def test_resumed_task_yields_expired_updates(alice: Driver, alice_node: Node) -> None:
    configuration = alice_node.directory / "node.toml"
    configuration.write_text('message_ttl = "5s"\n' + configuration.read_text())
    alice_node.kill()
    alice_node.start()
    address = alice_node.create_agent("bob")
    requester = open_task(alice_node, address, "job", timeout_ms=10_000)
    task = accept_task(alice_node)
    task.send_update("expired", "working")
    task.send_update("done", "completed")
    wait_until(lambda: requester.get_details()["state"] == "completed")
    wait_until(lambda: requester.get_details()["unread_count"] == 0)
    updates = alice.run_task(address, "", task_id=task.id)
    assert updates == [["working", "expired"], ["completed", "done"]]
    assert requester.get_details()["expired_count"] == 1
