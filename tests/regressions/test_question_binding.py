"""Which question a requester's input answers, and MCP results that a cancellation has crossed."""

import select
import signal
import time
from contextlib import suppress

import pytest

import zoweave
from harness.checks import assert_promise, wait_until
from test_client_commands import (
    ask_question,
    get_question_id,
    spawn_command,
    start_pair,
    start_task,
)
from test_mcp_faults import Server
from test_reused_task_keys import expect_bug, open_library_agent


def read_inbox(server, is_cancelled):
    call_id = server.start_call("read_inbox", wait_seconds=30)
    messages = server.wait_for_result(call_id)["messages"]
    if is_cancelled:
        server.cancel_call(call_id)
    return messages


def stop_server(server):
    server.stdin.close()
    server.process.wait(60)


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_next_run_does_not_repeat_a_request_that_the_model_has_started(cluster, is_cancelled):
    node, peer, address = start_pair(cluster)
    task = node.open_task("alice", address, "job")
    server = Server(spawn_command(peer, "mcp", "bob"))
    assert len(read_inbox(server, is_cancelled)) == 1
    assert (
        server.call_tool("update_task", task_id=task["id"], state="working")["state"] == "working"
    )
    stop_server(server)
    server = Server(spawn_command(peer, "mcp", "bob"))
    messages = server.call_tool("read_inbox", wait_seconds=5)["messages"]
    assert_promise(not messages, messages)


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_next_run_does_not_return_a_read_message_as_new(cluster, is_cancelled):
    node, peer, address = start_pair(cluster)
    node.send_message("alice", address, "payment")
    server = Server(spawn_command(peer, "mcp", "bob"))
    assert len(read_inbox(server, is_cancelled)) == 1
    stop_server(server)
    server = Server(spawn_command(peer, "mcp", "bob"))
    messages = server.call_tool("read_inbox", wait_seconds=5)["messages"]
    assert_promise(all(message.get("redelivered") for message in messages), messages)


@pytest.mark.parametrize("has_cancelled_read", [True, False])
def test_model_does_not_answer_the_question_of_a_discarded_result(cluster, has_cancelled_read):
    node, peer, task = start_task(cluster)
    server = Server(spawn_command(node, "mcp", "alice"))
    first_id = ask_question(node, peer, task, "payee")
    assert server.read_texts() == ["payee"]
    ask_question(node, peer, task, "payer")
    if has_cancelled_read:
        read_inbox(server, is_cancelled=True)
    result = server.call_tool("update_task", task_id=task["id"], text="answer")
    answers = peer.receive_messages(5000 if "error" in result else 30_000, own_tasks=False)
    assert_promise("error" in result or answers[0].get("reply_to") == first_id, answers)


@pytest.mark.parametrize("repeating_run", ["same", "later", None])
def test_repeated_update_leaves_the_next_question_to_be_answered(cluster, repeating_run):
    node, peer, task = start_task(cluster)
    server = Server(spawn_command(node, "mcp", "alice"))
    ask_question(node, peer, task, "payee")
    assert server.read_texts() == ["payee"]
    arguments = {"task_id": task["id"], "text": "first", "idempotency_key": "answer"}
    server.call_tool("update_task", **arguments)
    assert peer.receive_texts(30_000, own_tasks=False) == ["first"]
    if repeating_run == "later":
        stop_server(server)
        server = Server(spawn_command(node, "mcp", "alice"))
    second_id = ask_question(node, peer, task, "payer")
    assert server.read_texts() == ["payer"]
    if repeating_run:
        server.call_tool("update_task", **arguments)
    server.call_tool("update_task", task_id=task["id"], text="second")
    [answer] = peer.receive_messages(30_000, own_tasks=False)
    evidence = f"reply_to={answer.get('reply_to')} question={get_question_id(node, task)}"
    assert_promise(answer.get("reply_to") == second_id, evidence)


@pytest.mark.parametrize("delay", [1.4, 0])
def test_reply_of_a_request_that_is_cancelled_within_two_seconds_is_repeated(cluster, delay):
    node, peer, address = start_pair(cluster)
    own_address = node.get_agent("alice")["address"]
    server = Server(spawn_command(node, "mcp", "alice"))
    call_id = server.start_call("send_request", to=address, text="request")
    [request] = peer.receive_messages(30_000)
    options = {"queue": request["reply_queue"], "reply_to": request["id"]}
    reply = peer.send_message("bob", own_address, "reply", **options)
    server.wait_for_result(call_id)
    time.sleep(delay)
    server.cancel_call(call_id)
    assert_promise(server.read_texts(wait_seconds=3) == ["reply"], peer.get_outcome(reply))


def start_interview(cluster, **options):
    """Return a task whose library worker asks first and second, and returns both answers."""
    node, peer, address = start_pair(cluster)
    worker = peer.start_driver("bob")
    worker.start_server(**options)
    return node, node.open_task("alice", address, "interview", 300_000, reply_queue="replies")


def get_question_text(node, task):
    return node.get_task("alice", task).get("question", {}).get("payload", {}).get("text")


@pytest.mark.parametrize("is_answered_by_command", [True, False])
def test_resumed_requester_does_not_answer_a_question_twice(cluster, is_answered_by_command):
    node, task = start_interview(cluster)
    wait_until(lambda: get_question_text(node, task) == "first", "the first question")
    if is_answered_by_command:
        node.run_command("task", "update", task["id"], "answer to first")
        wait_until(lambda: get_question_text(node, task) == "second", "the second question")
    handle = open_library_agent(node, "alice").resume_task(task["id"])
    for update in handle:
        if update.task_state == "input_required":
            # The task may have ended.
            with suppress(zoweave.ApiError):
                handle.send_update(f"answer to {update.payload}")
    result = node.get_task("alice", task)["result"]["payload"]["text"]
    assert_promise(result == "answer to first,answer to second", result)


@pytest.mark.parametrize("is_question_pending", [True, False])
def test_input_that_precedes_any_read_question_reaches_the_next_attempt(
    cluster, is_question_pending
):
    node, peer, address = start_pair(cluster)
    handle = open_library_agent(node, "alice").open_task(address, "job", timeout=300)
    # The first attempt is an HTTP consumer that dies.
    [request] = peer.poll_inbox(wait_ms=30_000, lease_ms=3000, redeliver=True)["messages"]
    if is_question_pending:
        ask_question(node, peer, request["task"], "payee")
    handle.send_update("attachment")

    def run_task(_, task):
        task.send_update("payee", state="input_required")
        inputs = [task.receive_update().payload]
        task.send_update("end", state="working")
        while "end" not in inputs:
            inputs.append(task.receive_update().payload)
        return inputs

    open_library_agent(peer, "bob").serve(on_task=run_task, redeliver=True)
    if is_question_pending:
        assert handle.receive_update().payload == "payee"
    for update in handle:
        if update.task_state != "completed":
            handle.send_update(update.payload)
    assert_promise("attachment" in update.payload, update.payload)


@pytest.mark.parametrize("has_read_question", [expect_bug("30.10", True), False])
def test_answer_closes_the_question_of_the_task(cluster, has_read_question):
    node, peer, task = start_task(cluster)
    peer.update_task("bob", task, "sign in with your browser", state="auth_required")
    if has_read_question:
        node.run_command("receive", "alice")
    peer.update_task("bob", task, "signed in", state="working")
    question_id = ask_question(node, peer, task, "payee")
    node.update_task("alice", task, "answer")
    [answer] = peer.receive_messages(30_000, own_tasks=False)
    evidence = f"reply_to={answer.get('reply_to')} question_id={question_id}"
    assert_promise(get_question_id(node, task) is None, evidence)


@pytest.mark.parametrize("has_second_worker", [True, False])
def test_resumed_worker_skips_the_answer_to_another_attempt(cluster, has_second_worker):
    node, peer, address = start_pair(cluster)
    first, second = peer.start_driver("bob"), peer.start_driver("bob")
    first.start_server(lease_ms=3000, redeliver=True)
    task = node.open_task("alice", address, "interview")

    def wait_for_question(text):
        wait_until(lambda: get_question_text(node, task) == text, f"the question {text}", 120)

    def answer_question():
        if question := node.get_task("alice", task).get("question"):
            text = f"answer to {question['payload']['text']}"
            node.update_task("alice", task, text, reply_to=question["id"])
        return node.get_task("alice", task).get("result")

    wait_for_question("first")
    answer_question()
    wait_for_question("second")
    first.process.send_signal(signal.SIGSTOP)
    if has_second_worker:
        second.start_server(lease_ms=3000, redeliver=True)
        wait_for_question("first")
        second.kill()
    else:
        time.sleep(5)
    first.process.send_signal(signal.SIGCONT)
    result = wait_until(answer_question, "the result", 120, False)
    assert result, (
        f"exit_status={first.process.poll()} queues={peer.call_api('/v1/inbox/queues')} "
        f"task={node.get_task('alice', task)}"
    )
    text = result["payload"]["text"]
    assert_promise(text == "answer to first,answer to second", text)


@pytest.mark.parametrize("is_paused", [True, False])
def test_call_ends_within_its_limit_while_the_node_is_paused(cluster, is_paused):
    node, _, task = start_task(cluster)
    server = Server(spawn_command(node, "mcp", "alice"))
    if is_paused:
        node.child.send_signal(signal.SIGSTOP)
    server.start_call("get_task", task_id=task["id"])
    assert_promise(select.select([server.stdout], [], [], 56)[0], "no result after 56 s")
