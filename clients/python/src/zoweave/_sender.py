"""An agent's path to its node's outbox, which its calls, tasks and servers share."""

from ._batcher import Batcher
from ._tracker import Tracker
from ._transport import Transport
from ._types import (
    JsonObject,
    SendOptions,
    SubmitOptions,
    TaskOptions,
    encode_payload,
    to_milliseconds,
)


class Sender:
    """Each submit method returns once the node has stored the item durably."""

    def __init__(self, transport: Transport, agent: str) -> None:
        self.transport = transport
        self.agent = agent
        self.tracker = Tracker(transport, agent)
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
        }
        outcome = await self._batcher.submit_item(
            b'{"message":%b}', (to, options.get("queue")), request, options
        )
        message_id: str = outcome["id"]
        if "idempotency_key" in options:
            self.tracker.forget_ending(("message", message_id))
        return message_id

    async def submit_task(
        self, to: str, payload: object, options: TaskOptions, reply_queue: str
    ) -> JsonObject:
        request = {
            "to": to,
            "payload": encode_payload(payload),
            "timeout_ms": to_milliseconds(options.get("timeout")),
            "queue": options.get("queue"),
            "reply_queue": reply_queue,
        }
        change = await self._batcher.submit_item(
            b'{"task":%b}', (to, options.get("queue")), request, options
        )
        task: JsonObject = change["task"]
        if "idempotency_key" in options:
            self.tracker.forget_ending(("task", task["id"]))
        return task

    async def submit_task_update(
        self, task_id: str, request: JsonObject, options: SubmitOptions
    ) -> None:
        template = b'{"task_update":{"task":"%b","request":%%b}}' % task_id.encode()
        await self._batcher.submit_item(template, task_id, request, options)

    async def wait_until_empty(self) -> None:
        await self._batcher.wait_until_empty()
