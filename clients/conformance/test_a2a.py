"""The A2A gateway, with the official SDK's client at one end and its server at the other."""

import asyncio
import signal
import ssl
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import httpx
import pytest
from a2a.client import A2ACardResolver, Client, ClientConfig, create_client
from a2a.types import (
    CancelTaskRequest,
    GetExtendedAgentCardRequest,
    GetTaskRequest,
    ListTasksRequest,
    Message,
    Part,
    Role,
    SendMessageConfiguration,
    SendMessageRequest,
    StreamResponse,
    SubscribeToTaskRequest,
    Task,
    TaskState,
    TaskStatusUpdateEvent,
)
from a2a.utils.errors import (
    PushNotificationNotSupportedError,
    TaskNotCancelableError,
    TaskNotFoundError,
    UnsupportedOperationError,
)

from a2a_gateway import Gateway, run_gateway
from driver import Driver
from federation import TIMEOUT, Node, reserve_port, wait_until
from nginx import create_certificates, run_nginx

pytestmark = pytest.mark.anyio
in_both_versions = pytest.mark.parametrize("gateway", ["1.0", "0.3"], indirect=True)


@pytest.fixture
def gateway(request: pytest.FixtureRequest, alice_node: Node, bob_node: Node) -> Iterator[Gateway]:
    with run_gateway(alice_node, bob_node, getattr(request, "param", "1.0")) as gateway:
        yield gateway


@pytest.fixture
async def http_client() -> AsyncIterator[httpx.AsyncClient]:
    async with httpx.AsyncClient(timeout=TIMEOUT, trust_env=False) as http_client:
        yield http_client


@pytest.fixture
async def client(gateway: Gateway, http_client: httpx.AsyncClient) -> Client:
    return await create_client(gateway.url, ClientConfig(streaming=False, httpx_client=http_client))


@pytest.fixture
async def streaming_client(gateway: Gateway, http_client: httpx.AsyncClient) -> Client:
    return await create_client(gateway.url, ClientConfig(httpx_client=http_client))


def build_request(
    message_id: str, text: str, task_id: str = "", return_immediately: bool = False
) -> SendMessageRequest:
    parts = [Part(text=text)]
    return SendMessageRequest(
        message=Message(message_id=message_id, role=Role.ROLE_USER, parts=parts, task_id=task_id),
        configuration=SendMessageConfiguration(return_immediately=return_immediately),
    )


async def collect_events(stream: AsyncIterator[StreamResponse]) -> list[StreamResponse]:
    async with asyncio.timeout(TIMEOUT):
        return [event async for event in stream]


async def send_message(client: Client, request: SendMessageRequest) -> StreamResponse:
    [response] = await collect_events(client.send_message(request))
    return response


def assert_failure(task: Task | TaskStatusUpdateEvent, expected_reason: str) -> None:
    assert task.status.state == TaskState.TASK_STATE_FAILED
    assert expected_reason in task.status.message.parts[0].text
    assert task.metadata.fields["zoweave"].struct_value["reason"] == expected_reason


async def wait_for_open_carriers(node: Node, expected_count: int) -> None:
    def count_open_tasks() -> int:
        states = [task["state"] for task in node.run_command("task", "list")]
        return states.count("submitted") + states.count("working")

    await asyncio.to_thread(wait_until, lambda: count_open_tasks() == expected_count)


@in_both_versions
async def test_each_operation_works_through_two_hubs(
    gateway: Gateway,
    client: Client,
    streaming_client: Client,
    http_client: httpx.AsyncClient,
    alice_node: Node,
    bob_node: Node,
) -> None:
    for card in [
        await A2ACardResolver(http_client, gateway.url).get_agent_card(),
        await client.get_extended_agent_card(GetExtendedAgentCardRequest()),
    ]:
        assert (card.name, card.capabilities.push_notifications) == ("Scripted agent", False)
        assert {interface.url for interface in card.supported_interfaces} == {f"{gateway.url}/rpc"}

    text = 'echo é\n"\U0001f600' * 200_000
    assert (await send_message(client, build_request("echo", text))).message.parts[0].text == text

    words = [str(index) for index in range(200)]
    stream = streaming_client.send_message(build_request("stream", " ".join(words)))
    events = await collect_events(stream)
    parts = [part for event in events for part in event.artifact_update.artifact.parts]
    assert parts == [*(Part(text=word) for word in words), Part(raw=bytes(range(256)))]
    assert events[-1].status_update.status.state == TaskState.TASK_STATE_COMPLETED
    task = await client.get_task(GetTaskRequest(id=events[0].task.id))
    assert [part for artifact in task.artifacts for part in artifact.parts] == parts

    task = (await send_message(client, build_request("ask", "ask"))).task
    assert task.status.state == TaskState.TASK_STATE_INPUT_REQUIRED
    task = (await send_message(client, build_request("answer", "yes", task.id))).task
    assert task.artifacts[0].parts[0].text == "yes"

    request = build_request("block", "block", return_immediately=True)
    task = (await send_message(client, request)).task
    subscription = streaming_client.subscribe(SubscribeToTaskRequest(id=task.id))
    assert (await anext(subscription)).task.id == task.id
    task = await client.cancel_task(CancelTaskRequest(id=task.id))
    last_update = (await collect_events(subscription))[-1].status_update
    assert task.status.state == last_update.status.state == TaskState.TASK_STATE_CANCELED

    with pytest.raises(TaskNotFoundError):
        await client.get_task(GetTaskRequest(id="unknown"))
    if gateway.version == "1.0":
        assert len((await client.list_tasks(ListTasksRequest())).tasks) == 3

    assert gateway.agent.records["executed"] == [
        {"message_id": message_id, "sender": gateway.alice_address}
        for message_id in ["echo", "stream", "ask", "answer", "block"]
    ]
    for node in [alice_node, bob_node]:
        await wait_for_open_carriers(node, 0)


async def test_requests_wait_for_an_offline_agent(
    gateway: Gateway,
    client: Client,
    http_client: httpx.AsyncClient,
    alice_node: Node,
    bob_node: Node,
) -> None:
    await wait_for_open_carriers(alice_node, 0)
    gateway.exposer.terminate()
    assert gateway.exposer.wait(TIMEOUT) == 0
    gateway.agent.kill()
    bob_node.kill()
    abandoned_call, waiting_call = (
        asyncio.create_task(send_message(client, build_request(message_id, "echo")))
        for message_id in ["abandoned", "waiting"]
    )
    await wait_for_open_carriers(alice_node, 2)
    abandoned_call.cancel()
    card = await A2ACardResolver(http_client, gateway.url).get_agent_card()
    assert card.name == "Scripted agent"

    bob_node.start()
    gateway.start_agent()
    gateway.start_exposer()
    assert (await waiting_call).message.parts[0].text == "echo"
    gateway.agent.wait_for_records("executed", 2)
    assert sorted(gateway.list_executed_message_ids()) == ["abandoned", "waiting"]


@in_both_versions
@pytest.mark.parametrize("expected_reason", ["restored", "peer_restored"])
async def test_restore_fails_the_unfinished_tasks(
    gateway: Gateway,
    client: Client,
    streaming_client: Client,
    alice_node: Node,
    bob_node: Node,
    tmp_path: Path,
    expected_reason: str,
) -> None:
    restored_node = alice_node if expected_reason == "restored" else bob_node
    restored_node.copy_data_to(tmp_path / "backup")
    finished_task = (await send_message(client, build_request("finished", "text"))).task
    idle_task = (await send_message(client, build_request("idle", "ask"))).task
    blocking_call = asyncio.create_task(send_message(client, build_request("blocking", "block")))
    await asyncio.to_thread(gateway.agent.wait_for_records, "executed", 3)
    stream = streaming_client.send_message(build_request("streaming", "block"))
    streamed_task = (await anext(stream)).task
    subscription = streaming_client.subscribe(SubscribeToTaskRequest(id=streamed_task.id))
    await anext(subscription)

    restored_node.restore_data_from(tmp_path / "backup")

    blocking_task = (await blocking_call).task
    assert_failure(blocking_task, expected_reason)
    for events in [stream, subscription]:
        assert_failure((await collect_events(events))[-1].status_update, expected_reason)
    for task in [blocking_task, streamed_task, idle_task]:
        assert_failure(await client.get_task(GetTaskRequest(id=task.id)), expected_reason)
    with pytest.raises(UnsupportedOperationError, match=expected_reason):
        await send_message(client, build_request("late answer", "yes", idle_task.id))
    with pytest.raises(TaskNotCancelableError):
        await client.cancel_task(CancelTaskRequest(id=idle_task.id))
    assert await client.get_task(GetTaskRequest(id=finished_task.id)) == finished_task
    if gateway.version == "1.0":
        listed_tasks = {
            task.id: task for task in (await client.list_tasks(ListTasksRequest())).tasks
        }
        assert_failure(listed_tasks[idle_task.id], expected_reason)

    wait_until(lambda: streamed_task.id in gateway.agent.records["canceled"])
    assert gateway.list_executed_message_ids() == ["finished", "idle", "blocking", "streaming"]


@pytest.mark.parametrize("method", ["GetTask", "ListTasks"])
async def test_restore_is_not_shown_as_a_cancellation(
    gateway: Gateway, client: Client, alice_node: Node, tmp_path: Path, method: str
) -> None:
    alice_node.copy_data_to(tmp_path / "backup")
    task = (await send_message(client, build_request("idle", "ask"))).task

    gateway.connector.send_signal(signal.SIGSTOP)
    alice_node.restore_data_from(tmp_path / "backup")
    wait_until(lambda: task.id in gateway.agent.records["canceled"])
    gateway.connector.send_signal(signal.SIGCONT)

    if method == "GetTask":
        task = await client.get_task(GetTaskRequest(id=task.id))
    else:
        [task] = (await client.list_tasks(ListTasksRequest())).tasks
    assert_failure(task, "restored")


async def test_node_crashes_do_not_interrupt_a_stream(
    gateway: Gateway, streaming_client: Client, alice_node: Node, bob_node: Node
) -> None:
    stream = streaming_client.send_message(build_request("once", "block"))
    task = (await anext(stream)).task
    for node in [alice_node, bob_node]:
        node.kill()
        node.start()
    await streaming_client.cancel_task(CancelTaskRequest(id=task.id))
    last_update = (await collect_events(stream))[-1].status_update
    assert last_update.status.state == TaskState.TASK_STATE_CANCELED
    assert gateway.list_executed_message_ids() == ["once"]


@pytest.mark.parametrize("crashed_process", ["agent", "exposer"])
async def test_request_with_an_unknown_outcome_is_not_replayed(
    gateway: Gateway, client: Client, crashed_process: str
) -> None:
    call = asyncio.create_task(send_message(client, build_request("first", "block")))
    await asyncio.to_thread(gateway.agent.wait_for_records, "executed", 1)
    if crashed_process == "agent":
        gateway.agent.kill()
    else:
        gateway.exposer.kill()
        gateway.start_exposer()
    assert_failure((await call).task, "outcome_unknown")

    call = asyncio.create_task(send_message(client, build_request("second", "echo")))
    if crashed_process == "agent":
        await asyncio.to_thread(gateway.start_agent)
    assert (await call).message.parts[0].text == "echo"
    expected = ["second"] if crashed_process == "agent" else ["first", "second"]
    gateway.agent.wait_for_records("executed", len(expected))
    assert gateway.list_executed_message_ids() == expected


async def test_refused_requests_do_not_reach_the_agent(
    gateway: Gateway, client: Client, http_client: httpx.AsyncClient, alice_node: Node
) -> None:
    request = build_request("webhook", "echo")
    request.configuration.task_push_notification_config.url = gateway.agent.address
    with pytest.raises(PushNotificationNotSupportedError):
        await send_message(client, request)

    alice_node.create_agent("carol")
    carol_url, url = gateway.start_connector(alice_node, "carol"), f"{gateway.url}/rpc"
    message = {"messageId": "allowed", "role": "ROLE_USER", "parts": [{"text": "echo"}]}
    body = {"jsonrpc": "2.0", "id": 1, "method": "SendMessage", "params": {"message": message}}
    for target, headers, expected_status in [
        (f"{carol_url}/rpc", {}, 403),
        (f"{gateway.url}/rest", {}, 404),
        (url, {"Origin": "null"}, 403),
        (url, {"Sec-Fetch-Site": "cross-site"}, 403),
        (url, {"Host": "site.invalid"}, 403),
        (url, {"Zoweave-Sender": gateway.bob_address}, 200),
    ]:
        response = await http_client.post(
            target, json=body, headers=headers | {"A2A-Version": "1.0"}
        )
        assert response.status_code == expected_status, response.text
    for content, expected_code in [("{", -32700), ("[]", -32600), ("[" * 100_000, -32700)]:
        response = await http_client.post(url, content=content)
        assert response.json()["error"]["code"] == expected_code
    assert (await http_client.post(url, content=" " * ((256 << 20) + 1))).status_code == 413

    expected = [{"message_id": "allowed", "sender": gateway.alice_address}]
    assert gateway.agent.wait_for_records("executed", 1) == expected


def build_call(method: str, **params: object) -> dict[str, object]:
    return {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}


async def test_private_card_is_not_served_to_another_caller(
    gateway: Gateway, http_client: httpx.AsyncClient
) -> None:
    url = f"{gateway.url}/.well-known/agent-card.json"
    assert (await http_client.get(url)).json()["name"] == "Scripted agent"
    assert (await http_client.get(url, headers={"X-API-Key": "valid"})).json()[
        "name"
    ] == "Private card"
    gateway.agent.process.send_signal(signal.SIGSTOP)
    assert (await http_client.get(url)).json()["name"] == "Scripted agent"


async def test_failed_task_is_shown_only_to_callers_that_the_agent_accepts(
    gateway: Gateway,
    client: Client,
    http_client: httpx.AsyncClient,
    alice_node: Node,
    tmp_path: Path,
) -> None:
    alice_node.copy_data_to(tmp_path / "backup")
    http_client.headers["X-API-Key"] = "valid-first"
    task = (await send_message(client, build_request("idle", "ask"))).task
    alice_node.restore_data_from(tmp_path / "backup")
    async with asyncio.timeout(TIMEOUT):
        while task.status.state != TaskState.TASK_STATE_FAILED:
            task = await client.get_task(GetTaskRequest(id=task.id))

    for method in ["GetTask", "CancelTask", "SubscribeToTask"]:
        response = await http_client.post(
            f"{gateway.url}/rpc",
            json=build_call(method, id=task.id),
            headers={"X-API-Key": "other"},
        )
        assert response.status_code == 401
    http_client.headers["X-API-Key"] = "valid-renewed"
    assert_failure(await client.get_task(GetTaskRequest(id=task.id)), "restored")
    with pytest.raises(UnsupportedOperationError, match="restored"):
        await send_message(client, build_request("late answer", "yes", task.id))
    assert gateway.list_executed_message_ids() == ["idle"]


async def test_abandoned_calls_end_and_a_cancellation_needs_no_slot(
    gateway: Gateway, client: Client, streaming_client: Client, http_client: httpx.AsyncClient
) -> None:
    gateway.exposer.terminate()
    assert gateway.exposer.wait(TIMEOUT) == 0
    gateway.start_exposer("--concurrency=1")
    message = {"messageId": "stream", "role": "ROLE_USER", "parts": [{"text": "block"}]}
    body, headers = build_call("SendStreamingMessage", message=message), {"A2A-Version": "1.0"}
    async with http_client.stream("POST", f"{gateway.url}/rpc", json=body, headers=headers):
        pass
    blocking_call = asyncio.create_task(send_message(client, build_request("blocking", "block")))
    await asyncio.to_thread(gateway.agent.wait_for_records, "executed", 2)
    blocking_call.cancel()

    stream = streaming_client.send_message(build_request("connected", "block"))
    await client.cancel_task(CancelTaskRequest(id=(await anext(stream)).task.id))
    last_update = (await collect_events(stream))[-1].status_update
    assert last_update.status.state == TaskState.TASK_STATE_CANCELED
    assert gateway.agent.wait_for_records("canceled", 1) == [last_update.task_id]


async def test_client_streams_through_nginx_with_tls(
    gateway: Gateway, alice_node: Node, tmp_path: Path
) -> None:
    context = ssl.create_default_context(cafile=create_certificates(tmp_path))
    with reserve_port() as port, run_nginx(tmp_path, port, gateway.url):
        async with httpx.AsyncClient(timeout=TIMEOUT, trust_env=False, verify=context) as https:
            url = f"https://localhost:{port}"
            card = await A2ACardResolver(https, url).get_agent_card()
            assert card.supported_interfaces[0].url == f"{url}/rpc"
            client = await create_client(url, ClientConfig(httpx_client=https))
            stream = client.send_message(build_request("1", "block"))
            await client.cancel_task(CancelTaskRequest(id=(await anext(stream)).task.id))
            last_update = (await collect_events(stream))[-1].status_update
            assert last_update.status.state == TaskState.TASK_STATE_CANCELED

            local_url = gateway.start_connector(alice_node, "alice", f"--public-url={url}/bob/")
            card = await A2ACardResolver(https, local_url).get_agent_card()
            assert card.supported_interfaces[0].url == f"{url}/bob/rpc"


async def test_call_for_the_other_kind_of_agent_fails(
    gateway: Gateway,
    http_client: httpx.AsyncClient,
    alice_node: Node,
    request: pytest.FixtureRequest,
) -> None:
    carol = Driver("rust", "carol", alice_node.environment)
    request.addfinalizer(carol.kill)
    carol.start_server()
    carol.start_task(gateway.bob_address, "1")
    url = gateway.start_connector(alice_node, "alice", peer=carol.address)
    message = {"messageId": "1", "role": "ROLE_USER", "parts": [{"text": "echo"}]}
    response = await http_client.post(f"{url}/rpc", json=build_call("SendMessage", message=message))
    expected = {"reason": "no_consumer", "may_have_been_processed": True}
    assert response.json()["result"]["task"]["metadata"]["zoweave"] == expected
    assert carol.take_result() == expected
