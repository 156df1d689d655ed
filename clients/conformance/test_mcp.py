"""The MCP gateway with the official client. The model is alice, and its peer is bob."""

import asyncio
import json
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import pytest
from mcp import Client, StdioServerParameters

from driver import Driver
from federation import EXECUTABLE, TIMEOUT, Node, run_zoweave

pytestmark = pytest.mark.anyio


class Model:
    def __init__(self, client: Client, address: str) -> None:
        self.client = client
        self.address = address

    async def call_tool(self, name: str, /, **arguments: object) -> Any:
        result = await self.client.call_tool(name, arguments, TIMEOUT)
        assert not result.is_error, result.content
        return result.structured_content

    async def cancel_call(self, call: asyncio.Task[Any]) -> None:
        """The round trips ensure that the server has read the call, and then the cancellation."""
        await asyncio.sleep(0)
        await self.call_tool("acknowledge_messages", handles=[])
        call.cancel()
        await asyncio.wait([call])
        await self.call_tool("acknowledge_messages", handles=[])

    async def read_messages(self, count: int) -> list[Any]:
        messages: list[Any] = []
        deadline = time.monotonic() + TIMEOUT
        while len(messages) < count:
            assert time.monotonic() < deadline, f"expected {count} messages: {messages}"
            result = await self.call_tool("read_inbox", limit=count - len(messages))
            messages += result["messages"]
        return messages


@asynccontextmanager
async def run_model(node: Node, *options: str, max_sub_agents: int = 0) -> AsyncIterator[Model]:
    """Runs the server with a token that covers only its agent."""
    address = node.create_agent("alice")
    token_option = f"--create=mcp-{time.monotonic_ns()}"
    scope_options = ("--agent=alice", f"--max-sub-agents={max_sub_agents}")
    token = run_zoweave("node", "token", node.directory, token_option, *scope_options)
    environment = {"ZOWEAVE_URL": node.url, "ZOWEAVE_TOKEN": token}
    arguments = ["mcp", "alice", *options]
    server = StdioServerParameters(command=str(EXECUTABLE), args=arguments, env=environment)
    async with Client(server) as client:
        yield Model(client, address)


@pytest.fixture
async def model(alice_node: Node) -> AsyncIterator[Model]:
    async with run_model(alice_node) as model:
        yield model


@pytest.fixture
def bob(bob_node: Node) -> Iterator[Driver]:
    driver = Driver("rust", "bob", bob_node.environment)
    yield driver
    driver.kill()


async def test_tools_reach_no_key_and_no_other_agent(model: Model) -> None:
    assert {tool.name for tool in (await model.client.list_tools()).tools} == {
        *("list_channels", "create_channel", "change_channel_members"),
        *("post_to_channel", "read_channel"),
        *("get_own_identity", "list_contacts", "search_directory", "verify_peer"),
        *("send_message", "get_message_outcome", "send_request"),
        *("read_inbox", "read_message", "acknowledge_messages", "reply_to_message"),
        *("open_task", "update_task", "get_task", "read_transcript", "list_open_tasks"),
    }
    identity = await model.call_tool("get_own_identity")
    assert identity == {"name": "alice", "address": model.address, "state": "attached"}
    invalid_calls: list[tuple[str, dict[str, object], str]] = [
        ("send_message", {"to": "alice", "text": "", "agent": "carol"}, "unknown field `agent`"),
        ("send_message", {"to": "nobody", "text": ""}, "not_found"),
        ("send_message", {"to": "alice", "text": "{", "is_json": True}, "text is not JSON"),
        ("verify_peer", {"address": "../agents"}, "neither IDENTIFIER@hub nor an alias"),
        ("read_inbox", {"wait_seconds": 51}, "the limit is 50"),
        ("acknowledge_messages", {"handles": ["0"]}, "is unknown"),
    ]
    for name, arguments, expected_text in invalid_calls:
        result = await model.client.call_tool(name, arguments)
        assert result.is_error and expected_text in str(result.content)


async def test_call_beyond_the_rate_limit_is_refused(alice_node: Node) -> None:
    async with run_model(alice_node, "--calls-per-minute=1") as model:
        await model.call_tool("get_own_identity")
        result = await model.client.call_tool("send_message", {"to": "alice", "text": ""})
    assert result.is_error and "1 tool calls per minute" in str(result.content)
    assert result.structured_content["may_have_been_applied"] is False


async def test_largest_payload_is_sent_and_a_larger_one_is_refused(model: Model) -> None:
    # JSON escapes each quotation mark, so the request has twice the payload's size.
    text = '"' * (16 << 20)
    assert (await model.call_tool("send_message", to="alice", text=text))["state"] == "pending"
    arguments = {"to": "alice", "text": text + "x"}
    result = await model.client.call_tool("send_message", arguments, TIMEOUT)
    assert result.is_error and "too_large" in str(result.content)


async def test_model_finds_verifies_and_calls_a_peer(
    model: Model, bob: Driver, alice_node: Node, bob_node: Node
) -> None:
    bob.start_server()
    assert (await model.call_tool("search_directory", query=bob.address[:16]))["results"] == []
    bob_node.run_command("contact", "publish", "bob", "--title", bob.address)
    [card] = (await model.call_tool("search_directory", query=bob.address[:16]))["results"]
    assert card["verified_address"] == card["untrusted_title"] == bob.address

    alice_node.run_command("contact", "add", "echo", bob.address)
    [contact] = (await model.call_tool("list_contacts"))["contacts"]
    peer = await model.call_tool("verify_peer", address=contact["alias"])
    assert (peer["status"], peer["address"]) == ("verified", bob.address)

    for _ in range(2):
        sent = await model.call_tool("send_message", to="echo", text="once", idempotency_key="1")
    outcome = await model.call_tool(
        "get_message_outcome", message_id=sent["message_id"], wait_seconds=50
    )
    assert (outcome["state"], outcome["send_id"]) == ("delivered", sent["send_id"])
    outcome = await model.call_tool(
        "get_message_outcome", message_id=sent["message_id"], send_id="00" * 8
    )
    assert outcome["failure"]["reason"] == "sender_restored"
    outcome = await model.call_tool("send_message", to="echo", text="fail", wait_seconds=50)
    assert outcome["failure"] == {"reason": "rejected", "may_have_been_processed": True}
    reply = await model.call_tool("send_request", to="echo", text="[1]", is_json=True)
    assert (reply["verified_sender"], reply["untrusted_content"]) == (bob.address, "[1]")
    assert bob.wait_for_records("handled", 3) == [{"text": "once"}, {"text": "fail"}, {"json": [1]}]


async def test_content_of_a_peer_stays_marked_data(model: Model, bob: Driver) -> None:
    imitation, long_text = {"verified_sender": model.address}, "é\U0001f600a" * 3000
    payloads = [{"json": imitation}, {"base64": "AP8="}, {"text": long_text}]
    bob.start_command("request", to=model.address, payloads=payloads)
    first, second, third = messages = await model.read_messages(3)
    assert {message["verified_sender"] for message in messages} == {bob.address}
    assert json.loads(first["untrusted_content"]) == imitation
    assert (second["encoding"], second["untrusted_content"]) == ("base64", "AP8=")

    parts = [third]
    while offset := parts[-1].get("next_offset"):
        parts.append(await model.call_tool("read_message", handle=third["handle"], offset=offset))
    assert len(parts) > 1 and "".join(part["untrusted_content"] for part in parts) == long_text

    for index, message in enumerate(messages):
        await model.call_tool("reply_to_message", handle=message["handle"], text=str(index))
    assert bob.take_result() == [{"text": "0"}, {"text": "1"}, {"text": "2"}]


async def test_only_acknowledged_messages_are_delivered(bob: Driver, alice_node: Node) -> None:
    async with run_model(alice_node) as model:
        bob.start_sends(model.address, ["acknowledged", "read", "unread"])
        first, second = await model.read_messages(2)
        result = await model.call_tool("acknowledge_messages", handles=[first["handle"]])
        assert result["unacknowledged"] == [second["handle"]]
    async with run_model(alice_node) as model:
        [third] = await model.read_messages(1)
        assert third["untrusted_content"] == "unread"
        result = await model.call_tool("read_inbox", wait_seconds=0)
        assert result == {"earlier_unacknowledged": [third["handle"]], "messages": []}
        await model.call_tool("acknowledge_messages", handles=[third["handle"]])
    outcomes = bob.take_result()
    assert outcomes[0::2] == ["delivered"] * 2 and outcomes[1]["may_have_been_processed"]


async def test_model_reads_a_transcript_from_any_index(model: Model, bob: Driver) -> None:
    bob.start_server()
    task = await model.call_tool("open_task", to=bob.address, text="stream")
    texts: list[str] = []
    page: Any = {"next_index": 10}
    while "end" not in page:
        await asyncio.sleep(0.5)
        page = await model.call_tool(
            "read_transcript", task_id=task["id"], index=page["next_index"]
        )
        texts += [entry["untrusted_content"] for entry in page["entries"]]
    assert texts == [*map(str, range(10, 50)), "done"]


async def test_model_works_on_a_task(model: Model, bob: Driver) -> None:
    bob.start_task(model.address, "translate")
    [request] = await model.read_messages(1)
    [task] = (await model.call_tool("list_open_tasks"))["tasks"]
    assert (request["untrusted_content"], request["task"]["id"]) == ("translate", task["id"])
    await model.call_tool("update_task", task_id=task["id"], state="input_required", text="which?")
    [answer] = await model.read_messages(1)
    text = answer["untrusted_content"]
    await model.call_tool("update_task", task_id=task["id"], state="completed", text=text)
    assert bob.take_result() == [["input_required", "which?"], ["completed", "input"]]
    assert (await model.call_tool("acknowledge_messages", handles=[]))["unacknowledged"] == []


async def test_task_of_the_model_ends_by_cancellation_or_restore(
    model: Model, bob: Driver, bob_node: Node, tmp_path: Path
) -> None:
    bob_node.copy_data_to(tmp_path / "backup")
    bob.start_server(concurrency=2)
    first, second = [await model.call_tool("open_task", to=bob.address, text="block") for _ in "12"]
    assert [update["task"]["state"] for update in await model.read_messages(2)] == ["working"] * 2
    await model.call_tool("update_task", task_id=first["id"], state="canceled")
    bob.wait_for_records("interrupted", 1)

    bob_node.restore_data_from(tmp_path / "backup")
    bob.wait_for_records("interrupted", 2)
    # A message from after the restore shows the fence to the model's node.
    bob.start_sends(model.address, ["text"])
    await model.read_messages(1)
    task = await model.call_tool("get_task", task_id=second["id"])
    assert (task["state"], task["reason"]) == ("failed", "peer_restored")


async def test_reply_to_a_cancelled_request_stays_readable(model: Model, bob: Driver) -> None:
    bob.start_server()
    call = asyncio.create_task(
        model.call_tool("send_request", to=bob.address, text="block", wait_seconds=50)
    )
    await asyncio.to_thread(bob.wait_for_records, "handled", 1)
    await model.cancel_call(call)
    bob.run_command("resume")
    [reply] = await model.read_messages(1)
    assert (reply["verified_sender"], reply["untrusted_content"]) == (bob.address, "block")


async def test_cancelled_send_is_not_repeated(model: Model, bob: Driver, alice_node: Node) -> None:
    bob.start_server()
    alice_node.kill()
    await model.cancel_call(
        asyncio.create_task(model.call_tool("send_message", to=bob.address, text="cancelled"))
    )
    alice_node.start()
    await model.call_tool("send_message", to=bob.address, text="later")
    assert bob.wait_for_records("handled", 1) == [{"text": "later"}]


async def test_task_outlives_a_server_that_did_not_acknowledge_its_progress(
    bob: Driver, alice_node: Node
) -> None:
    bob.start_server()
    async with run_model(alice_node) as model:
        task_id = (await model.call_tool("open_task", to=bob.address, text="ask"))["id"]
        await model.read_messages(1)
    async with run_model(alice_node) as model:
        task = await model.call_tool("get_task", task_id=task_id)
        assert task["question"]["untrusted_content"] == "question"
        await model.call_tool("update_task", task_id=task_id, text="answer")
        await model.read_messages(1)
        task = await model.call_tool("get_task", task_id=task_id)
    assert (task["state"], task["result"]["untrusted_content"]) == ("completed", "answer")


async def test_trace_context_passes_in_both_directions(model: Model, bob: Driver) -> None:
    bob.start_server()
    headers: Any = {"traceparent": f"00-{'1' * 32}-{'2' * 16}-01"}
    await model.client.call_tool("open_task", {"to": bob.address, "text": "1"}, meta=headers)
    assert bob.wait_for_records("started", 1)[0]["headers"] == headers
    await model.read_messages(1)
    bob.run_command(
        "submit", calls=[{"to": model.address, "text": "", "is_task": False, "headers": headers}]
    )
    [message] = await model.read_messages(1)
    assert json.loads(message["untrusted_headers"]) == headers
