"""Hands replies and task messages to the calls that await them.

A routed message is acknowledged at once and buffered, so that one unread task cannot use up the
consumer's claims and stall the others.
"""

import asyncio
import secrets
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from weakref import WeakValueDictionary

from ._consumer import Consumer
from ._errors import ApiError, ClosedError, TaskError, ZoweaveError
from ._transport import MAX_BATCH_ITEMS, encode_json
from ._types import TERMINAL_STATES, JsonObject, Message, ServeOptions, Subject

# The unread bytes of one route. A message beyond them is rejected, and ends the route.
_MAX_BUFFERED_BYTES = 256 << 20
# What a message costs in addition to its payload.
_MESSAGE_OVERHEAD_BYTES = 4096


class Route:
    """The unread messages about one subject."""

    def __init__(self) -> None:
        self._messages: deque[tuple[Message, int]] = deque()
        self._byte_count = 0
        self._error: BaseException | None = None
        self._has_changed = asyncio.Event()
        self._has_overflowed = False
        # It is returned after _unread_count messages, unless it is among them.
        self._replay: Message | TaskError | None = None
        self._unread_count = 0
        self._replayed_id = ""

    def set_replay(self, task: JsonObject) -> None:
        """Adds a resumed task's question or end, which an earlier reader may have consumed."""
        self._unread_count = task.get("unread_count", 0)
        has_ended = task["state"] in TERMINAL_STATES
        if fields := task.get("result" if has_ended else "question"):
            self._replay = Message.from_json(fields)
        elif has_ended:
            self._replay = TaskError(task["id"], task["state"], reason=task.get("reason"))

    def add_message(self, message: Message) -> bool:
        """Returns False if the buffer is full."""
        payload = message.payload
        size = len(payload if isinstance(payload, str | bytes) else encode_json(payload))
        size += _MESSAGE_OVERHEAD_BYTES
        self._has_overflowed |= self._byte_count + size > _MAX_BUFFERED_BYTES
        if self._has_overflowed:
            self.set_error(
                ApiError("too_large", f"the unread messages exceed {_MAX_BUFFERED_BYTES} bytes")
            )
            return False
        self._messages.append((message, size))
        self._byte_count += size
        self._has_changed.set()
        return True

    def set_error(self, error: BaseException) -> None:
        """Makes receive_message raise the first such error once the buffer is empty."""
        self._error = self._error or error
        self._has_changed.set()

    async def receive_message(self) -> Message:
        if (replay := self._replay) and self._unread_count <= 0:
            if isinstance(replay, TaskError):
                raise replay
            self._replay, self._replayed_id = None, replay.id
            return replay
        message = await self._take_buffered_message()
        self._unread_count -= 1
        if isinstance(replay, Message) and replay.id == message.id:
            self._replay = None
        return await self.receive_message() if message.id == self._replayed_id else message

    async def _take_buffered_message(self) -> Message:
        while not self._messages:
            if self._error:
                raise self._error
            self._has_changed.clear()
            await self._has_changed.wait()
        message, size = self._messages.popleft()
        self._byte_count -= size
        return message


class Router:
    def __init__(self) -> None:
        self.routes: WeakValueDictionary[Subject, Route] = WeakValueDictionary()

    def add_route(self, subject: Subject) -> Route:
        """The route lasts while the caller refers to it."""
        route = self.routes[subject] = Route()
        return route

    def route_message(self, message: Message) -> bool:
        """Returns whether a route took the message."""
        route = self.routes.get(_get_subject(message))
        return route is not None and route.add_message(message)


class ReplyQueue(Router):
    """A queue that only one agent handle reads, for its replies and task updates.

    A reply can overtake the response that tells its call the id to await. A message with no route
    is therefore kept until the calls that were open at its arrival have ended. Others pass it.
    """

    def __init__(self, create_consumer: Callable[[ServeOptions], Consumer]) -> None:
        super().__init__()
        self.name = secrets.token_hex(16)
        self.consumer = create_consumer({"queue": self.name, "concurrency": MAX_BATCH_ITEMS})
        self._call_count = 0
        self._open_calls: OrderedDict[int, None] = OrderedDict()
        # Each subject has _call_count at its first message's arrival.
        self._unrouted: OrderedDict[Subject, tuple[int, list[Message]]] = OrderedDict()
        self._polling: asyncio.Task[None] | None = None

    @contextmanager
    def expect_route(self) -> Iterator[None]:
        """Encloses a call until it has added its route."""
        self._polling = self._polling or asyncio.create_task(self._route_replies())
        if self._polling.done() and not self._polling.cancelled():
            self._polling.result()
        number = self._call_count = self._call_count + 1
        self._open_calls[number] = None
        try:
            yield
        finally:
            del self._open_calls[number]
            self._settle_unexpected_messages()

    def add_route(self, subject: Subject) -> Route:
        route = super().add_route(subject)
        for message in self._unrouted.pop(subject, (0, []))[1]:
            self._handle_message(message)
        return route

    async def close(self) -> None:
        if self._polling and self._polling.cancel():
            await asyncio.wait([self._polling])
            self._fail_routes(ClosedError())
            self._unrouted.clear()
            await self.consumer.close()

    async def _route_replies(self) -> None:
        try:
            while True:
                for message in await self.consumer.poll_messages():
                    self._handle_message(message)
                self._settle_unexpected_messages()
        except ZoweaveError as error:
            self._fail_routes(error)
            raise

    def _handle_message(self, message: Message) -> None:
        if self.route_message(message):
            self.consumer.settle_message(message, "acknowledge")
        else:
            self._unrouted.setdefault(_get_subject(message), (self._call_count, []))[1].append(
                message
            )

    def _settle_unexpected_messages(self) -> None:
        oldest_call = next(iter(self._open_calls), self._call_count + 1)
        while self._unrouted and next(iter(self._unrouted.values()))[0] < oldest_call:
            _, (_, messages) = self._unrouted.popitem(last=False)
            for message in messages:
                # The node keeps a task's question and result for resume_task.
                self.consumer.settle_message(message, "acknowledge" if message.task else "reject")

    def _fail_routes(self, error: ZoweaveError) -> None:
        for route in self.routes.values():
            route.set_error(error)


def _get_subject(message: Message) -> Subject:
    return ("task", message.task["id"]) if message.task else ("message", message.reply_to or "")
