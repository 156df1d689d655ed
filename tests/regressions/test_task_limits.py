"""The cases in which a task misses its deadline, or a redelivery does not protect it."""

import time

import pytest

from harness.checks import assert_promise, wait_until
from test_libraries import UPDATE_COUNT


def send_update(node, name, task, text, **options):
    """Return the update's message. The call is repeated while the hub has not confirmed it."""

    def try_update():
        return node.update_task(name, task, text, idempotency_key=text, **options)[1].get("message")

    return wait_until(try_update, f"the confirmation of the update {text}", 120)


@pytest.mark.parametrize(
    ("stops_worker", "waits_in_mailbox"),
    [(False, False), (True, False), pytest.param(True, True, marks=pytest.mark.known_bug("5.15"))],
)
def test_task_of_a_fast_requester_does_not_start_after_its_timeout(
    cluster, stops_worker, waits_in_mailbox
):
    hub = cluster.start_hubs(2)[0]
    requester = cluster.start_node("requester", hub, clock_offset_file="clock-offset")
    worker = cluster.start_node("worker", hub)
    requester.create_agent("alice")
    address = worker.create_agent("bob")["address"]
    requester.set_clock_offset(240_000)
    time.sleep(2)
    if waits_in_mailbox:
        worker.kill()
    task = requester.open_task("alice", address, "request", timeout_ms=5000)
    if waits_in_mailbox:
        time.sleep(4)
    else:
        wait_until(lambda: worker.call_api("/v1/inbox/queues")["items"], "the request", 5, False)
    requester.kill()
    if stops_worker and not waits_in_mailbox:
        worker.kill()
    time.sleep(8)
    if stops_worker:
        worker.start()

    messages = worker.poll_inbox(wait_ms=5000)["messages"]

    states = [message["task"]["state"] for message in messages]
    assert_promise("submitted" not in states, (task, messages))


@pytest.mark.parametrize(
    ("has_attempt", "state"),
    [
        (True, "failed"),
        (True, "completed"),
        (False, "failed"),
        pytest.param(False, "completed", marks=pytest.mark.known_bug("11.8")),
    ],
)
def test_former_worker_cannot_end_a_redelivered_task(cluster, has_attempt, state):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    task = node.open_task("alice", node.create_agent("bob")["address"], "request")
    [first] = node.poll_inbox("first", 60_000, redeliver=True, lease_ms=2000)["messages"]
    assert node.poll_inbox("second", 60_000, redeliver=True, lease_ms=600_000)["messages"]

    options = {"attempt": first["attempt"]} if has_attempt else {}
    _, response = node.update_task("bob", task, "stale", state=state, **options)

    assert_promise(node.get_task("bob", task)["state"] != state, response)
    assert response["error"]["code"] == "task_ended"


def test_redelivered_task_gets_a_large_backlog_of_input(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    first = node.start_driver("bob")
    first.start_server(lease_ms=5000, redeliver=True, max_attempts=20)
    task = node.open_task("alice", first.address, "collect")
    node.update_task("alice", task, "read")
    wait_until(lambda: node.get_task("alice", task)["state"] == "working", "the first read", 120)
    unread = send_update(node, "alice", task, "unread")
    item = {"agent": "alice", "task": task["id"], "request": {"payload": {"text": "later"}}}
    node.call_api("/v1/batch/task-updates", {"items": [item] * UPDATE_COUNT})
    node.get_outcome(unread, 30_000)
    first.kill()
    # The next attempt completes after two inputs, even if all earlier ones are lost.
    node.call_api("/v1/batch/task-updates", {"items": [item] * 2})

    second = node.start_driver("bob")
    second.run_command("resume")
    second.start_server(redeliver=True, max_attempts=20)

    result = wait_until(lambda: node.get_task("alice", task).get("result"), "the result", 180)
    assert_promise(result["payload"] == {"text": "read,unread"}, result["payload"])


def test_skipped_answer_before_a_large_backlog_is_not_delivered(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    worker = node.start_driver("bob")
    task = node.open_task("alice", worker.address, "interview")

    def wait_for_question(text):
        def get_payload():
            return node.get_task("alice", task).get("question", {}).get("payload")

        wait_until(lambda: get_payload() == {"text": text}, f"the question {text}", 120)

    assert node.poll_inbox("first", 60_000, redeliver=True, lease_ms=600_000)["messages"]
    question = send_update(node, "bob", task, "earlier", state="input_required")
    wait_for_question("earlier")
    skipped = send_update(node, "alice", task, "skipped")
    node.poll_inbox("first", 0, redeliver=True, lease_ms=1000)
    worker.start_server(redeliver=True)
    wait_for_question("first")
    request = {"payload": {"text": "later"}, "reply_to": question["id"]}
    item = {"agent": "alice", "task": task["id"], "request": request}

    node.call_api("/v1/batch/task-updates", {"items": [item] * UPDATE_COUNT})

    outcome = node.get_outcome(skipped, 30_000)
    details = node.get_task("alice", task)
    # A handler that read an answer would have asked its second question, or completed.
    assert details.get("question", {}).get("payload") != {"text": "second"}
    assert "result" not in details
    assert_promise(outcome["state"] != "delivered", outcome)
