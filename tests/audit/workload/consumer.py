"""A consumer that follows "Receiving exactly once" in docs/api.md."""

import uuid
from collections.abc import Callable
from random import Random
from typing import Any

from audit.harness.federation import Agent
from audit.harness.process import Process
from audit.history import JsonObject, get_time_ms

MAX_LEASE_MS = 3_600_000


class Consumer:
    """Settles each batch before its next poll, and then forgets it, as early as the API allows.

    It has no deduplication beyond that, so a message that is offered again is handled again.
    """

    def __init__(
        self,
        agent: Agent,
        handler: Callable[[Agent, JsonObject], None] = lambda _agent, _message: None,
        queue: str | None = None,
        **poll_options: Any,
    ) -> None:
        self._agent = agent
        self._handler = handler
        self._id = uuid.uuid4().hex
        self._started_at = get_time_ms()
        self._poll_request: JsonObject = {
            "consumer": self._id,
            "agents": [agent.name],
            "queue": queue,
            "lease_ms": MAX_LEASE_MS,
            "max_in_flight": 16,
            "wait_ms": 1000,
            **poll_options,
        }

    async def consume_messages(self, random: Random) -> None:
        """Handle messages until cancelled. Discard some responses, and release some batches."""
        while True:
            draw = random.random()
            if draw < 0.03:
                await self._agent.node.call_api("/v1/inbox", self._poll_request)
            elif draw < 0.06:
                await self.settle_messages("release", await self.poll_messages())
            else:
                await self.process_batch()

    async def process_batch(self) -> None:
        messages = await self.poll_messages()
        self.handle_messages(messages)
        rejected = [message for message in messages if message["payload"]["json"].get("reject")]
        accepted = [message for message in messages if message not in rejected]
        await self.settle_messages("acknowledge", accepted)
        await self.settle_messages("reject", rejected)

    async def poll_messages(self) -> list[JsonObject]:
        response = await self._agent.node.call_until_success("/v1/inbox", self._poll_request)
        self._poll_request["cursor"] = response["cursor"]
        return list(response["messages"])

    def handle_messages(self, messages: list[JsonObject]) -> None:
        for message in messages:
            self._agent.node.add_record("handled", consumer_started_at=self._started_at, **message)
            self._handler(self._agent, message)

    async def renew_lease(self) -> None:
        body = {"consumer": self._id, "messages": []}
        await self._agent.node.call_api("/v1/inbox/acknowledge", body)

    async def settle_messages(self, settlement: str, messages: list[JsonObject]) -> None:
        await settle_messages(self._agent.node, self._id, settlement, messages)


async def settle_messages(
    node: Process, consumer_id: str, settlement: str, messages: list[JsonObject]
) -> None:
    """Repeat the `settlement` of each of `messages` until its status is definite."""
    names = ("agent", "sender", "id", "restart_count")
    keys = [{name: each[name] for name in names if name in each} for each in messages]
    while keys:
        response = await node.call_until_success(
            f"/v1/inbox/{settlement}", {"consumer": consumer_id, "messages": keys}
        )
        statuses = zip(keys, response["items"], strict=True)
        keys = [key for key, status in statuses if status == "unconfirmed"]
