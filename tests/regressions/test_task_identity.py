"""Which task, question or message a client's call means, and input that a worker defers."""

import threading
from contextlib import ExitStack, suppress

import pytest

import zoweave
from a2a_deployment import (
    Deployment,
    build_message,
    get_failure_reason,
    list_task_states,
    restore_node,
    stop_process,
)
from federation import run_node_pair
from harness.checks import assert_promise, wait_until
from test_client_commands import (
    ask_question,
    spawn_command,
    start_pair,
    start_task,
)
from test_mcp_faults import Server
from test_question_binding import get_question_text
from test_reused_task_keys import (
    KEY_RETENTION_SECONDS,
    advance_clocks,
    open_library_agent,
    receive_request,
)


@pytest.mark.parametrize("chunk_count", [100, 60])
@pytest.mark.parametrize("trigger", ["redelivery", "second_answer"])
def test_handler_gets_all_input_that_precedes_its_answer(cluster, trigger, chunk_count):
    node, peer, address = start_pair(cluster)
    handle = open_library_agent(node, "alice").open_task(address, "upload")

    def run_task(_, task):
        for text in ["format"] if trigger == "redelivery" else ["name", "format"]:
            task.send_update(text, state="input_required")
            task.receive_update()
        inputs = iter(lambda: task.receive_update().payload, "end")
        return [payload for payload in inputs if isinstance(payload, int)]

    worker = open_library_agent(peer, "bob")
    if trigger == "redelivery":
        # The first attempt is an HTTP consumer, which dies after it has read the answer.
        options = {"wait_ms": 30_000, "lease_ms": 600_000, "redeliver": True}
        response = peer.poll_inbox(**options)
        ask_question(node, peer, {"id": handle.id}, "format")
        handle.receive_update()
        handle.send_update("csv")
        peer.settle_messages(peer.poll_inbox(cursor=response["cursor"], **options)["messages"])
        peer.poll_inbox(wait_ms=0, lease_ms=1000, redeliver=True)
    else:
        worker.serve(on_task=run_task)
        question = handle.receive_update()
        handle.send_update("report")
        handle.send_update("report", reply_to=question.id)
    for index in range(chunk_count):
        handle.send_update(index)
    if trigger == "redelivery":
        worker.serve(on_task=run_task, redeliver=True)
    assert handle.receive_update().payload == "format"
    handle.send_update("csv")
    handle.send_update("end")
    chunks = handle.wait_for_result().payload
    assert_promise(chunks == list(range(chunk_count)), f"completed with {len(chunks)} chunks")


@pytest.mark.parametrize(
    ("second_key", "interface"),
    [
        ("job", "mcp"),
        ("other", "mcp"),
        ("job", "request_send_id"),
        pytest.param("job", "http", marks=pytest.mark.known_bug("35.2")),
    ],
)
def test_restore_gives_a_task_no_result_of_an_earlier_one(cluster, second_key, interface):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    server = Server(spawn_command(node, "mcp", "alice"))
    options = {"to": address, "timeout_seconds": 300}
    first = server.call_tool("open_task", text="first", idempotency_key="job", **options)
    receive_request(peer)
    peer.update_task("bob", first, "first result", state="completed")
    assert node.receive_texts(30_000) == ["first result"]
    backup = node.create_backup()
    advance_clocks(cluster, 3600)
    second = server.call_tool("open_task", text="second", idempotency_key=second_key, **options)
    assert second.get("state") == "submitted", second
    node.restore_backup(backup)
    node.start().wait_until_ready()
    if interface == "mcp":
        task = server.call_tool("get_task", task_id=second["id"])
    else:
        query = "" if interface == "http" else f"?request_send_id={second['request_send_id']}"
        _, task = node.send_request(f"/v1/agents/alice/tasks/{second['id']}{query}")
    assert_promise("result" not in task, task)


def test_handle_reports_the_restore_of_an_earlier_task_with_its_key(cluster):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    first = node.open_task("alice", address, "first", 300_000, idempotency_key="job")
    receive_request(peer)
    peer.update_task("bob", first, "first result", state="completed")
    assert node.receive_texts(30_000) == ["first result"]
    backup = node.create_backup()
    advance_clocks(cluster, 3600)
    handle = open_library_agent(node, "alice").open_task(address, "second", idempotency_key="job")
    node.restore_backup(backup)
    node.start().wait_until_ready()
    with pytest.raises(zoweave.TaskError) as failure:
        handle.wait_for_result()
    assert failure.value.reason == "restored"


@pytest.mark.parametrize(
    ("second_key", "reads_result"),
    [
        ("job", True),
        ("other", True),
        ("job", False),
    ],
)
def test_model_answers_the_question_of_the_next_task(cluster, second_key, reads_result):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    server = Server(spawn_command(node, "mcp", "alice"))

    def answer_new_task(key):
        task = node.open_task("alice", address, "job", 300_000, idempotency_key=key)
        receive_request(peer)
        ask_question(node, peer, task, "payee")
        [question] = server.call_tool("read_inbox", wait_seconds=30)["messages"]
        arguments = {"text": "answer", "question_handle": question["handle"]}
        return server.call_tool("update_task", task_id=task["id"], **arguments)

    peer.update_task("bob", answer_new_task("job"), "result", state="completed")
    if reads_result:
        [result] = server.call_tool("read_inbox", wait_seconds=30)["messages"]
        server.call_tool("acknowledge_messages", handles=[result["handle"]])
    else:
        assert node.receive_texts(60_000) == ["result"]
    advance_clocks(cluster, 3600)
    response = answer_new_task(second_key)
    assert_promise("error" not in response, response)


@pytest.mark.parametrize("is_question_pending", [True, False])
def test_input_of_a_model_answers_no_unread_question(cluster, is_question_pending):
    node, peer, address = start_pair(cluster)
    server = Server(spawn_command(node, "mcp", "alice"))
    task = server.call_tool("open_task", to=address, text="job")
    receive_request(peer)
    if is_question_pending:
        ask_question(node, peer, task, "payee")
    server.call_tool("update_task", task_id=task["id"], text="attachment")
    if not is_question_pending:
        ask_question(node, peer, task, "payee")
    [update] = peer.receive_messages(30_000, own_tasks=False)
    details = server.call_tool("get_task", task_id=task["id"])
    assert_promise(not update.get("reply_to") and "question" in details, details)


@pytest.mark.parametrize("reads_inbox", [True, False])
def test_answered_question_in_the_inbox_does_not_take_the_next_answer(cluster, reads_inbox):
    node, peer, address = start_pair(cluster)
    peer.start_driver("bob").start_server()
    server = Server(spawn_command(node, "mcp", "alice"))
    task = server.call_tool("open_task", to=address, text="interview")

    def read_question(text):
        wait_until(lambda: get_question_text(node, task) == text, f"the question {text}")
        assert "question" in server.call_tool("get_task", task_id=task["id"])

    read_question("first")
    server.call_tool("update_task", task_id=task["id"], text="answer to first")
    read_question("second")
    if reads_inbox:
        assert server.read_texts(limit=1) == ["first"]
    assert "error" not in server.call_tool("update_task", task_id=task["id"], text="answer")
    details = node.get_task("alice", task, 20_000)
    assert_promise(details["state"] == "completed", details)


@pytest.mark.parametrize("second_key", ["report", "other"])
def test_library_cancels_a_listed_message_of_another_process(cluster, second_key):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    agent = open_library_agent(node, "alice")
    message_id = agent.submit(address, "first", ttl=60, idempotency_key="report")
    assert peer.receive_texts(30_000) == ["first"]
    agent.wait_for_outcome(message_id)
    advance_clocks(cluster, KEY_RETENTION_SECONDS + 10)
    message = node.send_message("alice", address, "second", idempotency_key=second_key)
    [pending] = agent.list_pending_messages()
    error = None
    try:
        agent.cancel_message(pending["id"])
    except zoweave.ApiError as cause:
        error = cause
    assert_promise(node.get_outcome(message)["state"] == "failed", error)


@pytest.mark.parametrize("second_key", ["report", "other"])
def test_library_awaits_a_listed_message_of_another_process(cluster, second_key):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    agent = open_library_agent(node, "alice")
    message_id = agent.submit(address, "first", ttl=60, idempotency_key="report")
    assert peer.receive_texts(60_000) == ["first"]
    agent.wait_for_outcome(message_id)
    advance_clocks(cluster, KEY_RETENTION_SECONDS + 10)
    message = node.send_message("alice", address, "second", idempotency_key=second_key)
    [pending] = agent.list_pending_messages()
    node.call_api(f"/v1/agents/alice/messages/{message['id']}", method="DELETE")
    error = None
    try:
        agent.wait_for_outcome(pending["id"], send_id=pending["send_id"])
    except (zoweave.ApiError, zoweave.DeliveryError) as cause:
        error = cause
    assert_promise(getattr(error, "reason", None) == "canceled", repr(error))


@pytest.mark.parametrize("repeats_message", [True, False])
def test_repeated_a2a_message_does_not_revive_a_restored_task(tmp_path, repeats_message):
    with run_node_pair() as (alice_node, bob_node), ExitStack() as stack:
        deployment = Deployment(stack, alice_node, bob_node)
        bob_node.copy_data_to(tmp_path / "backup")
        message = build_message("INPUT_REQUIRED")
        message["message"]["messageId"] = "first"
        deployment.start_connector()
        deployment.call_method("SendMessage", message)
        wait_until(lambda: list_task_states(bob_node).count("submitted") == 1, "the marker")
        stop_process(deployment.connector)
        stop_process(deployment.exposer)
        restore_node(deployment, bob_node, tmp_path / "backup")
        deployment.start_exposer()
        deployment.start_connector()
        if repeats_message:
            deployment.call_method("SendMessage", message)
        task = deployment.get_task()
        assert_promise(get_failure_reason(task) == "peer_restored", task)


@pytest.mark.known_bug("35.3")
def test_a2a_task_keeps_its_state_when_a_restored_nodes_connector_restarts(tmp_path):
    with run_node_pair() as (alice_node, bob_node), ExitStack() as stack:
        deployment = Deployment(stack, alice_node, bob_node)
        alice_node.copy_data_to(tmp_path / "backup")
        message = build_message("INPUT_REQUIRED")
        message["message"]["messageId"] = "first"
        deployment.start_connector()
        deployment.call_method("SendMessage", message)
        wait_until(lambda: list_task_states(bob_node).count("submitted") == 1, "the marker", 90)
        stop_process(deployment.connector)
        stop_process(deployment.exposer)
        restore_node(deployment, alice_node, tmp_path / "backup")
        deployment.start_exposer()
        deployment.start_connector()
        deployment.call_method("SendMessage", message)
        reasons = [get_failure_reason(deployment.get_task())]
        stop_process(deployment.connector)
        stop_process(deployment.exposer)
        deployment.start_exposer()
        deployment.start_connector()
        reasons.append(get_failure_reason(deployment.get_task()))
        assert_promise(reasons[0] == reasons[1], f"before and after the restart: {reasons=}")


@pytest.mark.parametrize("is_restored", [True, False])
def test_iteration_of_a_completed_task_ends_after_its_workers_restore(cluster, is_restored):
    node, peer, task = start_task(cluster)
    backup = peer.create_backup()
    peer.update_task("bob", task, "progress", state="working")
    peer.update_task("bob", task, "result", state="completed")
    assert node.get_task("alice", task, 30_000)["state"] == "completed"
    if is_restored:
        peer.restore_backup(backup)
        peer.start().wait_until_ready()
        # This message shows the requester's node the key of the recovery.
        peer.send_message("bob", node.get_agent("alice")["address"], "new", queue="other")
        assert node.receive_texts(30_000, queue="other") == ["new"]
    handle = open_library_agent(node, "alice").resume_task(task["id"])
    payloads = []

    def read_updates():
        # One read may report the lost progress.
        for _ in range(2):
            with suppress(Exception):
                payloads.extend(update.payload for update in handle)

    threading.Thread(target=read_updates, daemon=True).start()
    wait_until(lambda: "result" in payloads, "the result", 20, False)
    assert_promise("result" in payloads, node.get_task("alice", task))


@pytest.mark.parametrize("settlement", ["reject", "acknowledge"])
def test_rejected_message_blocks_no_later_one_after_a_restore(cluster, settlement):
    node, peer, address = start_pair(cluster, has_proxies=True)
    backup = peer.create_backup()
    node.send_message("alice", address, "first")
    messages = peer.poll_inbox(wait_ms=30_000)["messages"]
    # The recipient's reports reach its hub, and the second message stays in the mailbox.
    limits = cluster.network.download_limits
    limits.update({(peer.name, hub.name): (1e9, 1, 600) for hub in cluster.hubs})
    path = f"/v1/agents/alice/messages/{node.send_message('alice', address, 'second')['id']}"
    peer.settle_messages(messages, settlement=settlement)
    wait_until(lambda: "recipient's node" in str(node.call_api(path)), "the hub has the message")
    peer.kill()
    node.stop()
    limits.clear()
    peer.restore_backup(backup)
    peer.start().wait_until_ready()
    peer.wait_for_inbox(1)
    texts = peer.receive_texts(20_000)
    assert_promise(texts == ["second"], peer.call_api("/v1/inbox/queues"))


@pytest.mark.parametrize("has_cancelled_query", [True, False])
def test_model_does_not_answer_the_question_of_a_discarded_query(cluster, has_cancelled_query):
    node, peer, task = start_task(cluster)
    server = Server(spawn_command(node, "mcp", "alice"))
    first_id = ask_question(node, peer, task, "payee")
    assert server.read_texts() == ["payee"]
    ask_question(node, peer, task, "payer")
    if has_cancelled_query:
        call_id = server.start_call("get_task", task_id=task["id"])
        server.wait_for_result(call_id)
        server.cancel_call(call_id)
    if "error" not in server.call_tool("update_task", task_id=task["id"], text="answer"):
        [answer] = peer.receive_messages(30_000, own_tasks=False)
        assert_promise(answer.get("reply_to") == first_id, answer)
