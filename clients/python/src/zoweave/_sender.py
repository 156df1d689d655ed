"""An agent's path to its node's outbox, which its calls, tasks and servers share."""

import asyncio
from urllib.parse import quote

from ._batcher import Batcher
from ._tracing import trace_send
from ._tracker import Tracker
from ._transcripts import TranscriptReader
from ._transport import Transport
from ._types import (
    JsonObject,
    Message,
    SendOptions,
    SubmitOptions,
    TaskOptions,
    encode_payload,
    to_milliseconds,
)
from ._writer import ChunkWriter


class Sender:
    """Each submit method returns once the node has stored the item durably."""

    def __init__(self, transport: Transport, transcripts: TranscriptReader, agent: str) -> None:
        self.transport = transport
        self.agent = agent
        self.tracker = Tracker(transport, agent)
        self.transcripts = transcripts
        self.active_writers: set[ChunkWriter] = set()
        self._batcher = Batcher(transport, agent)

    async def submit_message(
        self, to: str, payload: object, options: SendOptions, reply_queue: str | None = None
    ) -> str:
        request = {
            "to": to,
            "payload": encode_payload(payload, options.get("content_type")),
            "ttl_ms": to_milliseconds(options.get("ttl")),
            "queue": options.get("queue"),
            "reply_queue": reply_queue,
            "reply_to": options.get("reply_to"),
            "reply_to_expires_at": options.get("reply_to_expires_at"),
        }
        outcome = await self._submit_in_span(b'{"message":%b}', to, request, options)
        message_id: str = outcome["id"]
        if "idempotency_key" in options:
            self.tracker.record_keyed_send(outcome)
        else:
            self.tracker.record_unkeyed_send(message_id)
        return message_id

    async def submit_reply(self, message: Message, payload: object) -> None:
        """Repeats the submission for as long as the sender of message may wait."""
        request = {
            "to": message.sender_address,
            "payload": encode_payload(payload),
            "queue": message.reply_queue,
            "reply_to": message.id,
            "reply_to_expires_at": message.expires_at,
        }
        target = _format_target(message.sender_address, {"queue": message.reply_queue})
        await self._batcher.submit_item(
            b'{"message":%b}', target, request, {}, message.compute_lifetime()
        )

    async def submit_task(
        self, to: str, payload: object, options: TaskOptions, reply_queue: str
    ) -> JsonObject:
        request = {
            "to": to,
            "payload": encode_payload(payload),
            "timeout_ms": to_milliseconds(options.get("timeout")),
            "queue": options.get("queue"),
            "reply_queue": reply_queue,
            "use_transcript": True,
            "parent": options.get("parent"),
        }
        change = await self._submit_in_span(b'{"task":%b}', to, request, options)
        return dict(change["task"])

    async def submit_task_update(
        self, task_id: str, request: JsonObject, options: SubmitOptions, retry_timeout: float
    ) -> JsonObject:
        template = b'{"task_update":{"task":"%b","request":%%b}}' % task_id.encode()
        return await self._batcher.submit_item(template, task_id, request, options, retry_timeout)

    async def take_over_task(self, task_id: str, request_send_id: str | None) -> JsonObject:
        path = f"/v1/agents/{self.agent}/tasks/{quote(task_id, safe='')}/owner?accept_files=true"
        body = {"request_send_id": request_send_id}
        return dict(await self.transport.retry_request("POST", path, body))

    async def wait_until_empty(self) -> None:
        flushes = (writer.flush_now() for writer in self.active_writers)
        await asyncio.gather(*flushes, return_exceptions=True)
        await self._batcher.wait_until_empty()

    async def _submit_in_span(
        self, template: bytes, to: str, request: JsonObject, options: SubmitOptions
    ) -> JsonObject:
        with trace_send(self.agent, to, options.get("headers") or {}) as headers:
            target = _format_target(to, options)
            return await self._batcher.submit_item(
                template, target, request, {**options, "headers": headers}
            )


def _format_target(to: str, options: SubmitOptions) -> str:
    return f"{to}/{options.get('queue') or ''}"
