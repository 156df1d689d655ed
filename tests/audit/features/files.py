"""Files on both sides of the size that fits into a message, with resumed uploads and downloads."""

import hashlib
from contextlib import suppress

import aiohttp

from audit.features.base import Workload, wait_for_result
from audit.harness.federation import Agent
from audit.harness.waiting import repeat_until
from audit.history import get_time_ms
from audit.settings import LONG_TTL_MS, PAYLOAD_MARKER
from audit.workload.consumer import Consumer
from audit.workload.sending import message_numbers, send_with_retries

PART_SIZE = 256 * 1024
BYTES_PER_CALL = 2 * PART_SIZE


def add_jobs(workload: Workload) -> None:
    senders, recipients = workload.list_agents("files"), workload.list_agents("files", 1)
    for sender, recipient in zip(senders, recipients, strict=True):
        workload.generators.append(_send_files(workload, sender, recipient))
        workload.servers.append(_receive_files(recipient))


async def _send_files(workload: Workload, sender: Agent, recipient: Agent) -> None:
    random = workload.random
    while workload.is_running:
        size = random.choice(
            (random.randrange(PART_SIZE), PART_SIZE + random.randint(-1, 1), 0, 0)
        ) or random.randrange(PART_SIZE, 6 * PART_SIZE)
        content = (PAYLOAD_MARKER.encode() + random.randbytes(size))[:size]
        name, digest = f"file-{next(message_numbers)}", hashlib.sha256(content).hexdigest()
        request = {
            "to": recipient.address,
            "payload": {"file": {"name": name, "size_bytes": size, "sha256": digest}},
            "idempotency_key": name,
            "ttl_ms": LONG_TTL_MS,
        }
        started_at = get_time_ms()
        async for _ in repeat_until(f"{sender.name} has uploaded and sent {name}"):
            await _upload_content(sender, digest, content)
            _status, sent = await send_with_retries(sender.node, f"{sender.path}/messages", request)
            if sent.get("error", {}).get("code") != "needs_upload":
                break
            request["retry"] = True
        sender.node.add_record(
            "file_send",
            started_at,
            name=name,
            sha256=digest,
            size_bytes=size,
            nodes=[sender.node.name, recipient.node.name],
            result=await wait_for_result(sender, sent),
        )
        await workload.sleep_up_to(3)


async def _upload_content(agent: Agent, digest: str, content: bytes) -> None:
    path = f"{agent.path}/files/{digest}"
    async for _ in repeat_until(f"{agent.node.name} has all of {digest}"):
        status, stored = await agent.node.call_api(path)
        if status == 200 and stored["is_complete"]:
            return
        if status in (200, 404):
            offset = stored.get("stored_bytes", 0)
            await agent.node.call_api(
                f"{path}/content?offset={offset}&size_bytes={len(content)}",
                content[offset : offset + BYTES_PER_CALL],
                method="PUT",
            )


async def _receive_files(agent: Agent) -> None:
    consumer = Consumer(agent, accept_files=True, max_in_flight=1)
    while True:
        for message in await consumer.poll_messages():
            started_at, file = get_time_ms(), message["payload"]["file"]
            content = await _download_content(agent, file["sha256"], file["size_bytes"])
            agent.node.add_record(
                "file_receipt",
                started_at,
                name=file["name"],
                nodes=[agent.node.name],
                sha256=None if content is None else hashlib.sha256(content).hexdigest(),
            )
            await consumer.settle_messages("acknowledge", [message])


async def _download_content(agent: Agent, digest: str, size: int) -> bytes | None:
    """Return None if the node no longer has the whole file."""
    content = b""
    async for _ in repeat_until(f"{agent.name} has downloaded {digest}"):
        query = f"offset={len(content)}&max_bytes={BYTES_PER_CALL}"
        with suppress(aiohttp.ClientError):
            path = f"{agent.path}/files/{digest}/content?{query}"
            async with agent.node.send_request(path, headers={}) as response:
                if response.status in (404, 409):
                    return None
                if response.ok:
                    content += await response.read()
        if len(content) >= size:
            break
    return content
