"""Clients that use an idempotency key again after its first task or message has expired."""

import threading
import time
from contextlib import suppress

import pytest

import zoweave
from harness.checks import assert_promise, wait_until
from test_client_commands import start_pair

# A key stays in use for 10 minutes after the outcome of its message.
KEY_RETENTION_SECONDS = 600


def advance_clocks(cluster, seconds):
    for process in cluster.processes:
        offset_ms = int((process.directory / "clock-offset").read_text())
        process.set_clock_offset(offset_ms + 1000 * seconds)
    time.sleep(3)


def open_library_agent(node, name):
    token = (node.directory / "secrets/api.token").read_text().strip()
    client = zoweave.Client(f"http://127.0.0.1:{node.http_port}", token)
    node.cluster.resources.callback(client._thread.stop)
    return client.open_agent(name)


def receive_request(peer):
    [request] = peer.receive_messages(30_000, own_tasks=False)
    return request


def open_second_task(cluster, second_key):
    """Return the handles of a task that exceeded its deadline and of a later, open task."""
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    agent = open_library_agent(node, "alice")
    first = agent.open_task(address, "first", timeout=120, idempotency_key="job")
    receive_request(peer)
    advance_clocks(cluster, 130)
    assert node.get_task("alice", {"id": first.id}, 90_000)["reason"] == "deadline_exceeded"
    advance_clocks(cluster, KEY_RETENTION_SECONDS + 10)
    second = agent.open_task(address, "second", timeout=3600, idempotency_key=second_key)
    assert receive_request(peer)["payload"]["text"] == "second"
    assert (first.id == second.id) == (second_key == "job")
    return node, peer, first, second


def expect_bug(bug_id, *values):
    return pytest.param(*values, marks=pytest.mark.known_bug(bug_id))


@pytest.mark.parametrize("second_key", ["job", "other"])
def test_handle_of_a_failed_task_returns_no_result_of_the_next(cluster, second_key):
    _, peer, first, second = open_second_task(cluster, second_key)
    peer.update_task("bob", {"id": second.id}, "second result", state="completed")
    assert second.wait_for_result().payload == "second result"
    result = None
    with suppress(zoweave.TaskError):
        result = first.wait_for_result().payload
    assert_promise(result is None, f"the failed task returned result={result!r}")


@pytest.mark.parametrize("second_key", ["job", "other"])
def test_handle_of_a_failed_task_does_not_cancel_the_next(cluster, second_key):
    node, _, first, second = open_second_task(cluster, second_key)
    with suppress(zoweave.ApiError):
        first.cancel()
    details = node.get_task("alice", {"id": second.id})
    assert_promise(details["state"] == "submitted", details)


@pytest.mark.parametrize("second_key", ["result", "other"])
def test_result_is_no_repetition_of_the_earlier_tasks_result(cluster, second_key):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")

    def complete_task(request, key):
        options = {"idempotency_key": key, "request_send_id": request["send_id"]}
        return peer.update_task("bob", request["task"], "ok", state="completed", **options)

    task = node.open_task("alice", address, "first", 300_000, idempotency_key="job")
    request = receive_request(peer)
    advance_clocks(cluster, 120)
    message = complete_task(request, "result")[1]["message"]
    assert node.receive_texts(30_000) == ["ok"]
    assert peer.get_outcome(message, 30_000)["state"] == "delivered"
    # The key of the request is free again, and that of the result is still in use.
    advance_clocks(cluster, KEY_RETENTION_SECONDS - 60)
    node.open_task("alice", address, "second", 300_000, idempotency_key="job")
    status, change = complete_task(receive_request(peer), second_key)
    wait_ms = 0 if status == 409 else 60_000
    is_completed = node.get_task("alice", task, wait_ms)["state"] == "completed"
    assert_promise(is_completed or status == 409, f"status={status} change={change}")


@pytest.mark.parametrize("second_key", ["report", "other"])
def test_library_awaits_the_message_that_another_process_submitted(cluster, second_key):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    agent = open_library_agent(node, "alice")
    message = node.send_message("alice", address, "first", ttl_ms=60_000, idempotency_key="report")
    assert peer.receive_texts(30_000) == ["first"]
    agent.wait_for_outcome(message["id"])
    advance_clocks(cluster, KEY_RETENTION_SECONDS + 10)
    message = node.send_message("alice", address, "second", ttl_ms=5000, idempotency_key=second_key)
    is_delivered = False
    with suppress(zoweave.DeliveryError):
        agent.wait_for_outcome(message["id"])
        is_delivered = True
    wait_until(lambda: node.get_outcome(message)["state"] == "failed", "the expiry")
    assert_promise(not is_delivered, f"the node reports {node.get_outcome(message)}")


@pytest.mark.parametrize("second_key", ["job", "other"])
def test_canceled_task_does_not_start_after_a_late_handler(cluster, second_key):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    started_texts, may_return = [], threading.Event()
    cluster.resources.callback(may_return.set)

    def run_task(request, _):
        started_texts.append(request.payload)
        may_return.wait()

    open_library_agent(peer, "bob").serve(on_task=run_task)
    first = node.open_task("alice", address, "first", 10_000, idempotency_key="job")
    wait_until(lambda: started_texts, "the first handler")
    node.update_task("alice", first, "", state="canceled")
    wait_until(lambda: peer.get_task("bob", first)["state"] == "canceled", "the cancellation")
    time.sleep(11)
    advance_clocks(cluster, KEY_RETENTION_SECONDS + 10)
    second = node.open_task("alice", address, "second", idempotency_key=second_key)
    assert node.update_task("alice", second, "", state="canceled")[0] == 200
    time.sleep(3)
    may_return.set()
    wait_until(lambda: len(started_texts) > 1, "the second handler", 15, False)
    assert_promise(started_texts == ["first"], peer.get_task("bob", second))


@pytest.mark.parametrize("second_key", ["job", "other"])
@pytest.mark.parametrize("owner", ["library", "consumer"])
def test_owner_of_the_earlier_task_does_not_get_the_next_tasks_question(cluster, second_key, owner):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    first = node.open_task("alice", address, "first", 60_000, idempotency_key="job")
    receive_request(peer)
    if owner == "library":
        open_library_agent(node, "alice").resume_task(first["id"])
    else:
        node.call_api(f"/v1/agents/alice/tasks/{first['id']}/owner", {"consumer": "owner"})
    peer.update_task("bob", first, "result", state="completed")
    assert node.get_task("alice", first, 30_000)["state"] == "completed"
    # The step of the clock restarts the node, which then awaits a poll of the claim's consumer.
    for seconds in [KEY_RETENTION_SECONDS + 70, 0]:
        if owner == "consumer":
            assert node.poll_inbox("owner", 30_000, queue="other", lease_ms=3_600_000)["messages"]
        advance_clocks(cluster, seconds)
    second = node.open_task("alice", address, "second", idempotency_key=second_key)
    assert (first["id"] == second["id"]) == (second_key == "job")
    receive_request(peer)
    peer.update_task("bob", second, "question", state="input_required")
    texts = node.receive_texts(60_000)
    assert_promise(texts == ["question"], node.get_task("alice", second))
