"""The A2A gateway under faults, with plain HTTP at both ends."""

import json
import random
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from a2a_deployment import (
    Deployment,
    build_call,
    build_message,
    build_task,
    get_failure_reason,
    list_task_states,
    restore_node,
    stop_process,
)
from federation import TIMEOUT, Node, run_zoweave, wait_until


@pytest.fixture
def deployment(alice_node: Node, bob_node: Node) -> Iterator[Deployment]:
    with ExitStack() as stack:
        yield Deployment(stack, alice_node, bob_node)


def test_stream_with_expired_events_ends_with_an_error_or_is_complete(
    deployment: Deployment, alice_node: Node, bob_node: Node
) -> None:
    configuration = bob_node.directory / "node.toml"
    configuration.write_text('message_ttl = "5s"\n' + configuration.read_text())
    bob_node.kill()
    bob_node.start()
    deployment.start_connector()
    events = deployment.open_stream("SendStreamingMessage", build_message("WORKING"))
    alice_node.kill()
    results = [{"artifactUpdate": {"taskId": "task"}}, {"task": build_task("COMPLETED")}]
    deployment.agent.events.put(results[0])
    time.sleep(8)
    alice_node.start()
    deployment.agent.set_state("task", "COMPLETED")
    deployment.agent.events.put(results[1])
    deployment.agent.events.put(None)
    received = [event.get("result") or event["error"]["code"] for event in events]
    assert received in (results, [-32603])
    assert deployment.get_task() == build_task("COMPLETED")


@pytest.mark.parametrize("api_key", ["valid", "invalid"])
def test_timed_out_message_does_not_hide_a_completed_task(
    deployment: Deployment, api_key: str
) -> None:
    deployment.agent.tasks["task"] = build_task("COMPLETED")
    stop_process(deployment.exposer)
    deployment.start_connector("--timeout=8s")
    deployment.call_method("SendMessage", build_message("WORKING", True), {"X-API-Key": api_key})
    wait_until(lambda: set(list_task_states(deployment.alice_node)) != {"submitted"})
    time.sleep(1)
    deployment.start_exposer()
    deployment.client.headers["X-API-Key"] = "valid"
    wait_until(lambda: deployment.get_task() == build_task("COMPLETED"))


def test_restore_does_not_hide_a_task_that_was_completed_unobserved(
    deployment: Deployment, bob_node: Node, tmp_path: Path
) -> None:
    deployment.start_connector()
    bob_node.copy_data_to(tmp_path / "backup")
    deployment.call_method("SendMessage", build_message("WORKING"))
    deployment.agent.set_state("task", "COMPLETED")
    restore_node(deployment, bob_node, tmp_path / "backup")
    assert deployment.get_task() == build_task("COMPLETED")


@pytest.mark.parametrize("expected_reason", ["restored", "peer_restored"])
def test_restore_fails_a_task_of_restarted_gateways(
    deployment: Deployment, alice_node: Node, bob_node: Node, tmp_path: Path, expected_reason: str
) -> None:
    node = alice_node if expected_reason == "restored" else bob_node
    node.copy_data_to(tmp_path / "backup")
    deployment.start_connector()
    deployment.call_method("SendMessage", build_message("INPUT_REQUIRED"))
    wait_until(lambda: len(list_task_states(alice_node)) == len(list_task_states(bob_node)))
    stop_process(deployment.connector)
    stop_process(deployment.exposer)
    restore_node(deployment, node, tmp_path / "backup")
    deployment.start_exposer()
    deployment.start_connector()
    response = deployment.call_method("SendMessage", build_message("COMPLETED", True))
    assert expected_reason in response["error"]["message"]
    assert get_failure_reason(deployment.get_task()) == expected_reason
    wait_until(lambda: deployment.agent.get_state("task") == "CANCELED")


def test_restore_of_a_subscriber_does_not_cancel_the_task(
    deployment: Deployment, alice_node: Node, tmp_path: Path
) -> None:
    deployment.agent.tasks["task"] = build_task("WORKING")
    alice_node.copy_data_to(tmp_path / "backup")
    deployment.start_connector()
    events = deployment.open_stream("SubscribeToTask", {"id": "task"})
    restore_node(deployment, alice_node, tmp_path / "backup")
    [event] = events
    assert "restored" in event["error"]["message"]
    assert deployment.get_task() == build_task("WORKING")


def test_submitted_request_is_not_reported_as_unsent(
    deployment: Deployment, alice_node: Node
) -> None:
    stop_process(deployment.exposer)
    deployment.start_connector()
    call = deployment.pool.submit(deployment.call_method, "SendMessage", build_message("WORKING"))
    wait_until(lambda: list_task_states(alice_node) == ["submitted"] * 2)
    run_zoweave("node", "token", alice_node.directory, "--reset")
    assert get_failure_reason(call.result()["result"]["task"]) == "outcome_unknown"


@pytest.mark.parametrize("is_killed", [False, True])
def test_streams_of_a_stopped_connector_free_their_slots(
    deployment: Deployment, is_killed: bool
) -> None:
    stop_process(deployment.exposer)
    deployment.start_exposer("--concurrency=1")
    deployment.start_connector()
    _events = deployment.open_stream("SendStreamingMessage", build_message("WORKING"))
    (deployment.connector.kill if is_killed else deployment.connector.terminate)()
    deployment.connector.wait(TIMEOUT)
    deployment.start_connector()
    assert deployment.get_task() == build_task("WORKING")


def test_stream_outlasts_a_node_outage_while_a_call_waits_for_its_slot(
    deployment: Deployment, alice_node: Node, bob_node: Node
) -> None:
    def has_waiting_call() -> bool:
        queues = bob_node.call_api("GET", "/v1/inbox/queues")["items"]
        return any(queue.get("queue") == "a2a" and queue["waiting_count"] for queue in queues)

    stop_process(deployment.exposer)
    deployment.start_exposer("--concurrency=1")
    deployment.start_connector()
    events = deployment.open_stream("SendStreamingMessage", build_message("WORKING"))
    call = deployment.pool.submit(deployment.get_task)
    wait_until(has_waiting_call)
    alice_node.kill()
    # It exceeds the exposer's PROBE_INTERVAL plus PROBE_TIMEOUT.
    time.sleep(22)
    alice_node.start()
    result = {"task": build_task("COMPLETED")}
    deployment.agent.events.put(result)
    deployment.agent.events.put(None)
    assert [event.get("result") for event in events] == [result]
    assert call.result()["id"] == "task"


def test_stream_of_another_release_ends_with_an_error(
    deployment: Deployment, bob_node: Node
) -> None:
    stop_process(deployment.exposer)
    deployment.start_connector()
    body = build_call("SendStreamingMessage", build_message("WORKING"))
    call = deployment.pool.submit(deployment.client.post, "/", json=body)
    poll = {"consumer": "test", "queue": "a2a", "wait_ms": 60_000, "lease_ms": 600_000}
    [request] = bob_node.call_api("POST", "/v1/inbox", poll)["messages"]
    path = f"/v1/agents/bob/tasks/{request['task']['id']}/updates"
    for frame in ['{"stream_start": []}', '{"event": {"data": "{}"}}']:
        bob_node.call_api("POST", path, {"payload": {"text": frame}})
    [event] = [line[5:] for line in call.result().iter_lines() if line.startswith("data:")]
    assert "same release" in json.loads(event)["error"]["message"]


def test_exposer_stops_while_tasks_with_several_messages_end(deployment: Deployment) -> None:
    def run_tasks() -> None:
        while not is_stopped:
            task_id = str(random.random())
            for state in ["INPUT_REQUIRED", "COMPLETED"]:
                response = deployment.call_method("SendMessage", build_message(state, id=task_id))
                assert response["result"]["task"] == build_task(state, id=task_id)

    is_stopped = False
    deployment.start_connector()
    workers = [deployment.pool.submit(run_tasks) for _ in range(8)]
    try:
        for _ in range(5):
            deployment.agent.methods.clear()
            wait_until(lambda: len(deployment.agent.methods) > 20)
            stop_process(deployment.exposer)
            deployment.start_exposer()
    finally:
        is_stopped = True
    for worker in workers:
        worker.result()


def test_stopping_exposer_releases_the_calls_that_wait_for_its_agent(
    deployment: Deployment,
) -> None:
    deployment.start_connector()
    deployment.call_method("SendMessage", build_message("INPUT_REQUIRED"))
    deployment.agent.stop()
    message = build_message("COMPLETED", True)
    call = deployment.pool.submit(deployment.call_method, "SendMessage", message)
    wait_until(lambda: "until the A2A agent listens" in deployment.log_path.read_text())
    stop_process(deployment.exposer)
    deployment.start_agent()
    deployment.start_exposer()
    assert call.result()["result"]["task"] == build_task("COMPLETED")
    assert deployment.agent.methods == ["SendMessage"]


def test_timeout_includes_the_wait_for_the_own_node(
    deployment: Deployment, alice_node: Node
) -> None:
    deployment.start_connector("--timeout=3s")
    alice_node.kill()
    response = deployment.call_method("SendMessage", build_message("COMPLETED"))
    assert get_failure_reason(response["result"]["task"]) == "deadline_exceeded"
    alice_node.start()
    wait_until(lambda: "result" in deployment.call_method("ListTasks", {}))
    assert "SendMessage" not in deployment.agent.methods


def test_request_of_a_client_that_closes_at_once_is_delivered(deployment: Deployment) -> None:
    deployment.start_connector()
    for byte_count in [0, 300_000] * 15:
        message = build_message("COMPLETED", padding="x" * byte_count)
        body = json.dumps(build_call("SendMessage", message))
        request = f"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        with socket.create_connection(("127.0.0.1", deployment.port)) as connection:
            connection.sendall(request.encode())
    wait_until(lambda: len(deployment.agent.methods) == 30)


def test_numbers_and_header_bytes_pass_unchanged(deployment: Deployment) -> None:
    deployment.start_connector()
    task = build_task("COMPLETED", numbers=[2**70 + 1, *(1 / index for index in range(1, 200))])
    deployment.agent.tasks["task"] = task
    page = deployment.call_method("ListTasks", {}, {b"X-User": b"caf\xc3\xa9\xff"})["result"]
    assert deployment.agent.last_headers.get("x-user") == "caf\xc3\xa9\xff"
    assert page["tasks"] == [task]


def test_credential_in_an_a2a_header_makes_the_card_private(deployment: Deployment) -> None:
    deployment.start_connector()
    path = "/.well-known/agent-card.json"
    assert deployment.client.get(path).json()["name"] == "public"
    wait_until(lambda: "submitted" not in list_task_states(deployment.alice_node))
    assert deployment.client.get(path, headers={"X-A2A-API-Key": "1"}).json()["name"] == "private"
    stop_process(deployment.exposer)
    assert deployment.client.get(path).json()["name"] == "public"


def test_hung_card_request_does_not_block_other_calls(deployment: Deployment) -> None:
    deployment.start_connector()
    deployment.call_method("SendMessage", build_message("COMPLETED"))
    deployment.agent.serves_card.clear()
    deployment.agent.card_request_count = 0
    call = deployment.pool.submit(deployment.client.post, "/unknown", json={})
    wait_until(lambda: deployment.agent.card_request_count)
    assert deployment.get_task() == build_task("COMPLETED")
    deployment.agent.serves_card.set()
    assert call.result().status_code == 404


@pytest.mark.parametrize("has_many_headers", [False, True])
def test_invalid_request_neither_stops_the_exposer_nor_is_logged(
    deployment: Deployment, alice_node: Node, has_many_headers: bool
) -> None:
    headers = [[f"x-{index}", "confidential"] for index in range(25_000)]
    request = {"path": "/", "headers": headers} if has_many_headers else "confidential"
    deployment.client.post(
        f"{alice_node.url}/v1/agents/alice/tasks",
        json={"to": deployment.bob_address, "queue": "a2a", "payload": {"json": request}},
        headers={"Authorization": f"Bearer {alice_node.token}"},
    ).raise_for_status()
    wait_until(lambda: list_task_states(alice_node) == ["failed"])
    stop_process(deployment.exposer)
    log = deployment.log_path.read_text()
    assert "confidential" not in log and "panic" not in log


@pytest.mark.parametrize("is_repeated_message", [False, True])
def test_new_task_with_the_id_of_a_failed_one_completes(
    deployment: Deployment, is_repeated_message: bool
) -> None:
    deployment.start_connector()
    first, second = build_message("WORKING"), build_message("COMPLETED")
    first["message"]["messageId"] = "first"
    second["message"]["messageId"] = "first" if is_repeated_message else "second"
    events = deployment.open_stream("SendStreamingMessage", first)
    deployment.exposer.kill()
    assert "TASK_STATE_FAILED" in str(list(events))
    deployment.start_exposer()
    wait_until(lambda: "CancelTask" in deployment.agent.methods)
    expected_state = "TASK_STATE_FAILED" if is_repeated_message else "TASK_STATE_COMPLETED"
    response = deployment.call_method("SendMessage", second)
    assert response["result"]["task"]["status"]["state"] == expected_state
    assert deployment.get_task()["status"]["state"] == expected_state


def test_new_task_with_a_reused_id_has_its_own_marker(
    deployment: Deployment, alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    def start_task_and_stop_connector() -> None:
        deployment.call_method("SendMessage", build_message("INPUT_REQUIRED"))
        wait_until(lambda: list_task_states(bob_node).count("submitted") == 1)
        stop_process(deployment.connector)

    bob_node.copy_data_to(tmp_path / "backup")
    deployment.start_connector()
    start_task_and_stop_connector()
    # An exposer whose call a restore interrupts cancels that task, and so the next one with its id.
    stop_process(deployment.exposer)
    restore_node(deployment, bob_node, tmp_path / "backup")
    deployment.start_exposer()
    deployment.start_connector()
    start_task_and_stop_connector()
    deployment.start_connector()
    assert deployment.get_task() == build_task("INPUT_REQUIRED")

    stop_process(deployment.connector)
    bob_node.restore_data_from(tmp_path / "backup")
    wait_until(lambda: "submitted" not in list_task_states(alice_node))
    deployment.start_connector()
    assert get_failure_reason(deployment.get_task()) == "peer_restored"
