"""An agent's path to its node's outbox, which its calls, tasks and servers share."""

import asyncio

from ._batcher import Batcher
from ._tracker import Tracker
from ._transport import Transport
from ._types import SendOptions, TaskOptions, TaskState, encode_payload, to_milliseconds


class Sender:
    """Each submit method returns once the node has stored the item durably."""

    def __init__(self, transport: Transport, agent: str) -> None:
        self.transport = transport
        self.agent = agent
        self.tracker = Tracker(transport, agent)
        self._messages = Batcher(transport, "/v1/batch/messages")
        self._task_requests = Batcher(transport, "/v1/batch/tasks")
        self._task_updates = Batcher(transport, "/v1/batch/task-updates")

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
        outcome = await self._messages.submit_item({"agent": self.agent}, request, options)
        message_id: str = outcome["id"]
        if "idempotency_key" in options:
            self.tracker.forget_ending(("message", message_id))
        return message_id

    async def submit_task(
        self, to: str, payload: object, options: TaskOptions, reply_queue: str
    ) -> str:
        request = {
            "to": to,
            "payload": encode_payload(payload),
            "timeout_ms": to_milliseconds(options.get("timeout")),
            "queue": options.get("queue"),
            "reply_queue": reply_queue,
        }
        change = await self._task_requests.submit_item({"agent": self.agent}, request, options)
        task_id: str = change["task"]["id"]
        if "idempotency_key" in options:
            self.tracker.forget_ending(("task", task_id))
        return task_id

    async def submit_task_update(
        self, task_id: str, state: TaskState | None, payload: object
    ) -> None:
        request = {"state": state, "payload": encode_payload(payload)}
        await self._task_updates.submit_item({"agent": self.agent, "task": task_id}, request, {})

    async def wait_until_empty(self) -> None:
        batchers = (self._messages, self._task_requests, self._task_updates)
        await asyncio.gather(*(batcher.wait_until_empty() for batcher in batchers))
