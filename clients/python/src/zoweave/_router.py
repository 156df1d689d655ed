"""Hands replies and task messages to the calls that await them.

A routed message is acknowledged at once and buffered, so that one unread task cannot use up the
consumer's claims and stall the others.
"""

import asyncio
import secrets
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from weakref import WeakValueDictionary

from ._consumer import Consumer
from ._errors import ClosedError, ZoweaveError
from ._transport import MAX_BATCH_ITEMS, Transport, encode_json
from ._types import Message, Subject

# The unread bytes of one route. A message beyond them is rejected, which fails its task.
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

    def add_message(self, message: Message) -> bool:
        """Returns False if the buffer is full."""
        payload = message.payload
        size = len(payload if isinstance(payload, str | bytes) else encode_json(payload))
        size += _MESSAGE_OVERHEAD_BYTES
        if self._byte_count + size > _MAX_BUFFERED_BYTES:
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
        subject: Subject = (
            ("task", message.task["id"]) if message.task else ("message", message.reply_to or "")
        )
        route = self.routes.get(subject)
        return route is not None and route.add_message(message)


class ReplyQueue(Router):
    """A queue that only one agent handle reads, for its replies and task updates."""

    def __init__(self, transport: Transport, agent: str) -> None:
        super().__init__()
        self.name = secrets.token_hex(16)
        self._consumer = Consumer(
            transport, agent, {"queue": self.name, "concurrency": MAX_BATCH_ITEMS}
        )
        self._unrouted_calls: set[asyncio.Event] = set()
        self._polling: asyncio.Task[None] | None = None

    @contextmanager
    def expect_route(self) -> Iterator[None]:
        """Encloses a call until it has added its route.

        A reply can overtake the response that tells the call its id, so a message with no route
        first waits for these calls.
        """
        self._polling = self._polling or asyncio.create_task(self._route_replies())
        if self._polling.done() and not self._polling.cancelled():
            self._polling.result()
        is_routed = asyncio.Event()
        self._unrouted_calls.add(is_routed)
        try:
            yield
        finally:
            self._unrouted_calls.remove(is_routed)
            is_routed.set()

    async def close(self) -> None:
        if self._polling and self._polling.cancel():
            await asyncio.wait([self._polling])
            self._fail_routes(ClosedError())
            await self._consumer.close()

    async def _route_replies(self) -> None:
        try:
            while True:
                for message in await self._consumer.poll_messages():
                    is_routed = self.route_message(message) or await self._route_later(message)
                    self._consumer.settle_message(message, "acknowledge" if is_routed else "reject")
        except ZoweaveError as error:
            self._fail_routes(error)
            raise

    async def _route_later(self, message: Message) -> bool:
        for is_routed in list(self._unrouted_calls):
            await is_routed.wait()
        return self.route_message(message)

    def _fail_routes(self, error: ZoweaveError) -> None:
        for route in self.routes.values():
            route.set_error(error)
