"""Learns when an agent's messages end, through one event stream.

An event can precede its waiter or fall into a gap. So each subject that is still open shortly after
its registration, or after a gap, is queried once. From then on the stream suffices.
"""

import asyncio
from collections import OrderedDict
from contextlib import suppress
from typing import TypeAlias

from ._errors import ClosedError, DeliveryError
from ._events import EventStream
from ._transport import MAX_BATCH_ITEMS, Transport
from ._types import JsonObject

Subject: TypeAlias = tuple[str, str | None]
"""The id and the send id of a message. Without the latter, it is whichever message has the id."""

# Most subjects end within this many seconds, and then need no query.
_QUERY_DELAY = 0.1
# Seconds without a waiter after which the event stream closes, so that an idle agent has no poll.
_IDLE_TIMEOUT = 30
# Recent endings, for waiters that come late. A miss costs only the time until the query.
_RECENT_ENDING_CAPACITY = 16_384
# The latest keyed sends whose send_id is kept. It exceeds a batch.
_SEND_ID_CAPACITY = 32_768


class Tracker:
    def __init__(self, transport: Transport, agent: str) -> None:
        self._transport = transport
        self._agent = agent
        self._waiters: dict[Subject, list[asyncio.Future[BaseException | None]]] = {}
        self._unqueried: set[Subject] = set()
        self._has_unqueried = asyncio.Event()
        self._recent_endings: OrderedDict[Subject, BaseException | None] = OrderedDict()
        self._send_ids: OrderedDict[str, str | None] = OrderedDict()
        self._unkeyed_ids: OrderedDict[str, None] = OrderedDict()
        self._is_closed = False
        self._background: asyncio.Task[None] | None = None

    async def _wait_for_end(self, subject: Subject) -> BaseException | None:
        """Returns None if the message was delivered."""
        if subject in self._recent_endings:
            return self._recent_endings[subject]
        if self._is_closed:
            return ClosedError()
        if not self._background or self._background.done():
            self._background = asyncio.create_task(self._track_subjects())
        waiter: asyncio.Future[BaseException | None] = asyncio.get_running_loop().create_future()
        self._waiters.setdefault(subject, []).append(waiter)
        self._unqueried.add(subject)
        self._has_unqueried.set()
        return await waiter

    def record_keyed_send(self, outcome: JsonObject) -> None:
        """From now on, the outcome's id means this send and no other with its idempotency key."""
        self._recent_endings.pop((outcome["id"], None), None)
        self._send_ids[outcome["id"]] = outcome.get("send_id")
        self._send_ids.move_to_end(outcome["id"])
        if len(self._send_ids) > _SEND_ID_CAPACITY:
            self._send_ids.popitem(last=False)

    def get_send_id(self, message_id: str) -> str | None:
        return self._send_ids.get(message_id)

    def record_unkeyed_send(self, message_id: str) -> None:
        self._unkeyed_ids[message_id] = None
        if len(self._unkeyed_ids) > _SEND_ID_CAPACITY:
            self._unkeyed_ids.popitem(last=False)

    async def wait_for_message(
        self, message_id: str, send_id: str | None = None
    ) -> BaseException | None:
        if message_id not in self._unkeyed_ids:
            # Another process may have used the idempotency key again since that ending.
            self._recent_endings.pop((message_id, None), None)
        return await self._wait_for_end((message_id, send_id or self.get_send_id(message_id)))

    async def close(self) -> None:
        self._is_closed = True
        self._fail_waiters(ClosedError())
        if self._background:
            self._background.cancel()
            await asyncio.wait([self._background])

    async def _track_subjects(self) -> None:
        try:
            request = {"agent": self._agent, "types": ["outcome"]}
            stream = await EventStream.open(self._transport, request)
            async with asyncio.TaskGroup() as group:
                reading = group.create_task(self._read_events(stream))
                await self._run_queries()
                self._background = None
                reading.cancel()
        except* Exception as errors:
            self._fail_waiters(errors.exceptions[0])

    async def _read_events(self, stream: EventStream) -> None:
        async for event in stream:
            if event["type"] == "outcome":
                self._record_outcome((event["id"], None), event)
                if send_id := event.get("send_id"):
                    self._record_outcome((event["id"], send_id), event)
            elif event["type"] == "gap":
                self._unqueried.update(self._waiters)
                self._has_unqueried.set()

    async def _run_queries(self) -> None:
        """Returns once the tracker is idle."""
        while True:
            keys = [
                {"agent": self._agent, "id": message_id, "send_id": send_id}
                for message_id, send_id in self._unqueried
            ]
            self._unqueried.clear()
            self._has_unqueried.clear()
            for start in range(0, len(keys), MAX_BATCH_ITEMS):
                body = {"messages": keys[start : start + MAX_BATCH_ITEMS]}
                response = await self._transport.retry_request("POST", "/v1/batch/outcomes", body)
                for key, outcome in zip(body["messages"], response["items"], strict=True):
                    self._record_outcome((outcome["id"], key["send_id"]), outcome)
            while not self._has_unqueried.is_set():
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._has_unqueried.wait(), _IDLE_TIMEOUT)
                if not (self._waiters or self._has_unqueried.is_set()):
                    return
            await asyncio.sleep(_QUERY_DELAY)

    def _record_outcome(self, subject: Subject, outcome: JsonObject) -> None:
        if failure := outcome.get("failure"):
            error = DeliveryError(
                outcome["id"], failure["reason"], failure["may_have_been_processed"]
            )
            self._record_end(subject, error)
        elif outcome["state"] == "delivered":
            self._record_end(subject, None)

    def _record_end(self, subject: Subject, error: BaseException | None) -> None:
        self._unqueried.discard(subject)
        self._recent_endings[subject] = error
        if len(self._recent_endings) > _RECENT_ENDING_CAPACITY:
            self._recent_endings.popitem(last=False)
        self._wake_waiters(subject, error)

    def _wake_waiters(self, subject: Subject, error: BaseException | None) -> None:
        for waiter in self._waiters.pop(subject, ()):
            if not waiter.cancelled():
                waiter.set_result(error)

    def _fail_waiters(self, error: BaseException) -> None:
        """The error is no subject's ending. The next waiter starts the tracker again."""
        self._unqueried.clear()
        for subject in list(self._waiters):
            self._wake_waiters(subject, error)
