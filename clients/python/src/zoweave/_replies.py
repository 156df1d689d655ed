"""A queue that only one agent handle reads, for the replies to its requests.

A message can overtake the response that tells its call the id to await. One with no route is
therefore kept until the calls that were open at its arrival have ended. Others pass it.
"""

import asyncio
import secrets
from collections import OrderedDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ._consumer import Consumer
from ._errors import ClosedError, ZoweaveError
from ._transport import MAX_BATCH_ITEMS
from ._types import Message, ServeOptions

_MAX_ATTEMPTS = 2**32 - 1


class ReplyRoute:
    """The replies to one request. Concurrent calls with one idempotency key share it."""

    def __init__(self) -> None:
        self.message_id = ""
        self.call_count = 0
        self._replies: dict[str, Message] = {}
        self._error: BaseException | None = None
        self._has_changed = asyncio.Event()

    def add_reply(self, message: Message) -> None:
        self._replies.setdefault(message.sender, message)
        self._has_changed.set()

    def set_error(self, error: BaseException) -> None:
        self._error = self._error or error
        self._has_changed.set()

    async def wait_for_reply(self, sender: str) -> Message:
        while sender not in self._replies:
            if self._error:
                raise self._error
            self._has_changed.clear()
            await self._has_changed.wait()
        return self._replies[sender]


class ReplyQueue:
    def __init__(self, create_consumer: Callable[[ServeOptions], Consumer]) -> None:
        self.name = secrets.token_hex(16)
        # With redeliver, a lost lease returns the unread messages to the queue.
        options: ServeOptions = {
            "queue": self.name,
            "concurrency": MAX_BATCH_ITEMS,
            "redeliver": True,
            "max_attempts": _MAX_ATTEMPTS,
            "redeliver_delay": 0,
        }
        self.consumer = create_consumer(options)
        # By the request's id, and by its idempotency key.
        self._reply_routes: dict[str, ReplyRoute] = {}
        self._keyed_routes: dict[str, ReplyRoute] = {}
        self._call_count = 0
        self._open_calls: OrderedDict[int, None] = OrderedDict()
        # By the request's id. Each message has _call_count at its arrival.
        self._unrouted: OrderedDict[str, list[tuple[int, Message]]] = OrderedDict()
        self._polling: asyncio.Task[None] | None = None

    @contextmanager
    def expect_route(self) -> Iterator[int]:
        """Encloses a call until it has added its route, and yields its number."""
        if not self._polling or (self._polling.done() and not self._polling.cancelled()):
            self._polling = asyncio.create_task(self._route_replies())
        number = self._call_count = self._call_count + 1
        self._open_calls[number] = None
        try:
            yield number
        finally:
            del self._open_calls[number]
            self._settle_unexpected_messages()

    @contextmanager
    def open_reply_route(self, key: str | None) -> Iterator[ReplyRoute]:
        route = ReplyRoute() if key is None else self._keyed_routes.setdefault(key, ReplyRoute())
        route.call_count += 1
        try:
            yield route
        finally:
            route.call_count -= 1
            if not route.call_count:
                self._keyed_routes.pop(key or "", None)
                self._reply_routes.pop(route.message_id, None)

    def add_reply_route(self, message_id: str, route: ReplyRoute, call_number: int) -> None:
        route.message_id, self._reply_routes[message_id] = message_id, route
        for call_count, message in self._unrouted.pop(message_id, []):
            # A reply that preceded the call may answer an earlier request with the same key.
            if call_count < call_number:
                self.consumer.settle_message(message, "reject")
            else:
                self._handle_message(message)

    async def close(self) -> None:
        if self._polling and self._polling.cancel():
            await asyncio.wait([self._polling])
            self._fail_routes(ClosedError())
            self._unrouted.clear()
            await self.consumer.close()

    def _fail_routes(self, error: BaseException) -> None:
        for route in self._reply_routes.values():
            route.set_error(error)

    async def _route_replies(self) -> None:
        try:
            while True:
                for message in await self.consumer.poll_messages():
                    self._handle_message(message)
                self._settle_unexpected_messages()
        except ZoweaveError as error:
            # The next call polls again.
            self._fail_routes(error)

    def _handle_message(self, message: Message) -> None:
        request_id = message.reply_to or ""
        if route := self._reply_routes.get(request_id):
            route.add_reply(message)
            self.consumer.settle_message(message, "acknowledge")
        else:
            self._unrouted.setdefault(request_id, []).append((self._call_count, message))

    def _settle_unexpected_messages(self) -> None:
        oldest_call = next(iter(self._open_calls), self._call_count + 1)
        while self._unrouted and next(iter(self._unrouted.values()))[0][0] < oldest_call:
            for _, message in self._unrouted.popitem(last=False)[1]:
                self.consumer.settle_message(message, "reject")
