"""What a later attempt, a later download or a concurrent save gets."""

import asyncio
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

import httpx
import pytest

from federation import REPOSITORY, TIMEOUT, Node, wait_until
from test_files import PART_BYTES, create_file
from test_workers import restart_node
from zoweave import AsyncAgent, AsyncClient, AsyncTask, Message, RetryLaterError

pytestmark = pytest.mark.anyio

# Exceeds the node's scan interval plus its retention of a downloaded file.
DELETION_SECONDS = 17

Agents = tuple[AsyncAgent, AsyncAgent]


@pytest.fixture
async def agents(alice_node: Node, bob_node: Node) -> AsyncIterator[Agents]:
    alice, bob = [AsyncClient(node.url, node.token) for node in (alice_node, bob_node)]
    yield await alice.open_agent("alice"), await bob.open_agent("bob")
    for client in (alice, bob):
        await client.close(cancel_handlers=True)


async def read_payload(task: AsyncTask) -> object:
    message = await asyncio.wait_for(task.receive_update(), TIMEOUT)
    assert message
    return message.payload


async def fetch_results(agents: Agents, source: Path, count: int) -> list[Message]:
    """Runs tasks whose result is the file source."""
    alice, bob = agents
    bob.serve(on_task=lambda *_: bob.upload_file(source))
    return [await (await alice.open_task(bob.address, "")).wait_for_result() for _ in range(count)]


@pytest.mark.parametrize("redeliver", [False, True])
async def test_retried_task_reads_its_input_again(agents: Agents, redeliver: bool) -> None:
    async def handle_task(request: Message, task: AsyncTask) -> object:
        payloads = [await read_payload(task), await read_payload(task)]
        # The node then acknowledges both.
        await task.send_update("read")
        if request.attempt < 3:
            raise RetryLaterError(0.1)
        return payloads

    alice, bob = agents
    bob.serve(on_task=handle_task, redeliver=redeliver)
    task = await alice.open_task(bob.address, "")
    await task.send_update("first")
    await task.send_update("second")
    assert (await task.wait_for_result()).payload == ["first", "second"]


@pytest.mark.parametrize("redeliver", [False, True])
async def test_retry_continues_at_the_checkpoint(
    agents: Agents, bob_node: Node, redeliver: bool
) -> None:
    async def handle_task(request: Message, task: AsyncTask) -> object:
        payloads = [*(request.checkpoint or []), await read_payload(task)]
        if len(payloads) > request.attempt:
            await task.send_update("read")
            raise RetryLaterError(0.1)
        if len(payloads) < 3:
            await task.suspend("question", payloads)
        return payloads

    alice, bob = agents
    bob.serve(on_task=handle_task, redeliver=redeliver)
    task = await alice.open_task(bob.address, "")
    task.allows_restarts = True
    await task.send_update("input")
    for answer in ("first", "second"):
        while await read_payload(task) != "question":
            pass
        await asyncio.to_thread(restart_node, bob_node)
        await task.send_update(answer)
    assert (await task.wait_for_result()).payload == ["input", "first", "second"]


async def test_retry_without_a_checkpoint_gets_a_new_answer(agents: Agents) -> None:
    async def handle_task(request: Message, task: AsyncTask) -> object:
        await task.send_update("question", state="input_required")
        answer = await read_payload(task)
        if request.attempt == 1:
            raise RetryLaterError(1)
        return answer

    alice, bob = agents
    bob.serve(on_task=handle_task)
    task = await alice.open_task(bob.address, "")
    await read_payload(task)
    await task.send_update("first")
    await task.send_update("follow-up")
    await read_payload(task)
    await task.send_update("second")
    assert (await task.wait_for_result()).payload == "second"


@pytest.mark.parametrize("size_bytes", [100, 3 * PART_BYTES])
async def test_partial_download_keeps_the_file(
    agents: Agents, alice_node: Node, tmp_path: Path, size_bytes: int
) -> None:
    source = create_file(tmp_path / "source", size_bytes)
    [result] = await fetch_results(agents, source, 1)
    [file] = alice_node.call_api("GET", "/v1/files")["items"]
    url = f"{alice_node.url}/v1/agents/alice/files/{file['sha256']}/content"
    async with httpx.AsyncClient(headers={"Authorization": f"Bearer {alice_node.token}"}) as client:
        assert (await client.head(url)).headers["Content-Length"] == str(size_bytes)
        assert len((await client.get(url, headers={"Range": "bytes=-22"})).content) == 22
    await asyncio.sleep(DELETION_SECONDS)
    await result.save_to(tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == source.read_bytes()


async def test_restart_keeps_a_file_until_each_result_is_saved(
    agents: Agents, alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    results = await fetch_results(agents, create_file(tmp_path / "source", 3 * PART_BYTES), 2)
    await asyncio.to_thread(
        wait_until, lambda: not bob_node.call_api("GET", "/v1/outbox/messages")["items"]
    )
    await asyncio.to_thread(restart_node, alice_node)
    for index, result in enumerate(results):
        await asyncio.sleep(index * DELETION_SECONDS)
        await result.save_to(tmp_path / str(index))
    await asyncio.to_thread(
        wait_until, lambda: not alice_node.call_api("GET", "/v1/files")["items"]
    )


async def test_one_of_concurrent_saves_to_a_path_succeeds(agents: Agents, tmp_path: Path) -> None:
    alice, bob = agents
    bob.serve(lambda request: asyncio.sleep(0, request.payload))
    replies = [await alice.request(bob.address, str(index)) for index in range(8)]
    for index in range(20):
        path = tmp_path / str(index)
        saves = (reply.save_to(path) for reply in replies)
        errors = await asyncio.gather(*saves, return_exceptions=True)
        assert sum(isinstance(error, FileExistsError) for error in errors) == 7
        assert path.read_text() == str(errors.index(None))


def test_one_of_concurrent_saves_in_typescript_succeeds(alice_node: Node, tmp_path: Path) -> None:
    program = f"""
import assert from "node:assert";
import {{ Client }} from "{(REPOSITORY / "clients/typescript/dist/index.js").as_uri()}";
const client = new Client();
const [agent, replies] = [await client.openAgent("alice"), []];
agent.serve({{ onMessage: (message) => message.payload }});
for (const text of "01234567") replies.push(await agent.request(agent.address, text));
for (let index = 0; index < 20; index++) {{
  const results = await Promise.allSettled(replies.map((reply) => reply.saveTo(`${{index}}`)));
  assert.equal(results.filter((result) => result.reason?.code === "EEXIST").length, 7);
}}
await client.close();
"""
    command = ["node", "--input-type=module", "--eval", program]
    subprocess.run(command, cwd=tmp_path, env=alice_node.environment, timeout=TIMEOUT, check=True)
