"""The application of one node: it sends, consumes, works on tasks and observes the node."""

import asyncio
from collections.abc import Coroutine
from random import Random
from typing import Any

from audit.harness.federation import Agent
from audit.harness.process import Process
from audit.history import JsonObject, get_time_ms
from audit.settings import LONG_TTL_MS
from audit.workload.consumer import Consumer
from audit.workload.events import follow_event_stream
from audit.workload.sending import send_numbered_message

MAX_BATCH_SIZE = 10_000
# docs/api.md: a node keeps an expired message's record for 10 minutes. One is left for the query.
QUERY_RETENTION_MS = 9 * 60_000


class Application:
    def __init__(self, node: Process, task_group: asyncio.TaskGroup, random: Random) -> None:
        self.node = node
        self.pending_messages: set[tuple[str, str]] = set()
        # Messages to a named queue, which has a consumer only while a fault starts one.
        self.named_queue_messages: set[tuple[str, str]] = set()
        self.events: list[JsonObject] = []
        self.is_draining = False
        # For each accepted message, the time until which its node must have a record of it.
        self._retention_ends: dict[tuple[str, str], float] = {}
        self._handled_numbers: set[int] = set()
        # For each pending task update, the agent and the message that it answers.
        self._answered_updates: dict[tuple[str, str], tuple[Agent, JsonObject]] = {}
        self._task_group = task_group
        self._random = random
        self._jobs: set[asyncio.Task[None]] = set()

    def start(self, agents: list[Agent]) -> None:
        self.start_job(self._follow_events())
        self.start_job(follow_event_stream(self.node, self._random))
        self.start_job(self._sample_state())
        for agent in agents:
            self.start_job(Consumer(agent, self.handle_message).consume_messages(self._random))

    def stop(self) -> None:
        for job in self._jobs:
            job.cancel()

    def start_job(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        job = self._task_group.create_task(coroutine)
        self._jobs.add(job)
        job.add_done_callback(self._jobs.discard)
        return job

    async def send_message(
        self, agent: Agent, route: str, content: JsonObject, **fields: Any
    ) -> JsonObject:
        """Send as `send_numbered_message` does, and track the message."""
        started_at = get_time_ms()
        response = await send_numbered_message(agent, route, content, **fields)
        if "error" not in response:
            key = (agent.name, response.get("message", response)["id"])
            lifetime_ms = fields.get("ttl_ms", fields.get("timeout_ms", LONG_TTL_MS))
            self._retention_ends[key] = started_at + max(lifetime_ms, QUERY_RETENTION_MS)
            self.pending_messages.add(key)
            if "queue" in fields:
                self.named_queue_messages.add(key)
        return response

    async def send_durable_message(
        self, sender: Agent, recipient: Agent, **fields: Any
    ) -> JsonObject:
        """Send a message that outlives the run, and that its recipient does not reject."""
        return await self.send_message(
            sender,
            "messages",
            {"reject": False},
            to=recipient.address,
            ttl_ms=LONG_TTL_MS,
            **fields,
        )

    def handle_message(self, agent: Agent, message: JsonObject) -> None:
        self._handled_numbers.add(message["payload"]["json"]["number"])
        if "remaining_steps" in message["payload"]["json"]:
            self.start_job(self._continue_task(agent, message))

    def has_handled(self, number: int) -> bool:
        return number in self._handled_numbers

    async def query_all_outcomes(self) -> None:
        now = get_time_ms()
        await self._query_outcomes([key for key, end in self._retention_ends.items() if now < end])

    async def _continue_task(self, agent: Agent, message: JsonObject) -> None:
        """Answer the peer's update. The worker completes the task when no step remains."""
        await asyncio.sleep(self._random.uniform(0, 0.4))
        route = f"tasks/{message['task']['id']}/updates"
        remaining_steps = message["payload"]["json"]["remaining_steps"]
        if message["task"]["role"] == "worker" and (remaining_steps <= 0 or self.is_draining):
            sent = await self.send_message(agent, route, {}, state="completed")
        else:
            sent = await self.send_message(agent, route, {"remaining_steps": remaining_steps - 1})
        if "message" in sent:
            self._answered_updates[agent.name, sent["message"]["id"]] = (agent, message)

    async def _query_outcomes(self, keys: list[tuple[str, str]]) -> None:
        for offset in range(0, len(keys), MAX_BATCH_SIZE):
            batch = keys[offset : offset + MAX_BATCH_SIZE]
            messages = [{"agent": name, "id": message_id} for name, message_id in batch]
            response = await self.node.call_until_success(
                "/v1/batch/outcomes", {"messages": messages, "wait_ms": 0}
            )
            for outcome in response["items"]:
                if outcome["state"] != "pending":
                    self._handle_outcome(outcome)

    def _handle_outcome(self, outcome: JsonObject) -> None:
        """Replace an update that a restore lost. Its task is open unless the agent recovers."""
        key = (outcome["agent"], outcome["id"])
        self.pending_messages.discard(key)
        answered = self._answered_updates.pop(key, None)
        if answered and outcome.get("failure", {}).get("reason") == "sender_restored":
            self.start_job(self._continue_task(*answered))

    async def _sample_state(self) -> None:
        while True:
            await self._query_outcomes(list(self.pending_messages))
            await self.node.list_items("/v1/agents")
            await asyncio.sleep(0.3)

    async def _follow_events(self) -> None:
        cursor = None
        while True:
            response = await self.node.call_until_success(
                "/v1/events", {"cursor": cursor, "wait_ms": 5000}
            )
            cursor = response["cursor"]
            self.events += [event for event in response["events"] if event["type"] != "outcome"]
            await asyncio.sleep(0.05)
