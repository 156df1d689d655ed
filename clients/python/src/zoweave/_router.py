"""Hands a task's messages to its handles.

A message is acknowledged when a handle reads it, so that an unread one can go to another process.
Beyond a limit, the reply queue evicts unread messages, since their claims would stall its other
calls. A server keeps them, since the node gives their claims no slot.
"""

import asyncio
from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from weakref import WeakSet, WeakValueDictionary

from ._consumer import Consumer, Settlement
from ._errors import ApiError
from ._transport import MAX_BATCH_ITEMS
from ._types import Message

# The unread messages whose claims the reply queue holds, and the read ones that a route keeps.
_MAX_HELD_COUNT = 4096
_MAX_HELD_BYTES = 64 << 20
# The unread bytes of one route. It discards the messages beyond them.
_MAX_BUFFERED_BYTES = 256 << 20
# What a message costs in addition to its payload.
_MESSAGE_OVERHEAD_BYTES = 4096
# The most claims that a node gives one consumer, and so the most that it can offer again.
_MAX_READ_ID_COUNT = 2 * MAX_BATCH_ITEMS


class Route:
    """The messages of a task that one handle has not read."""

    def __init__(self, router: "Router", task_id: str, siblings: "WeakSet[Route]") -> None:
        self.router = router
        self.task_id = task_id
        self.request_send_id: str | None = None
        self.deadline: int | None = None
        """At a requester. A later deadline belongs to a later task with the same id."""
        self.messages: deque[tuple[Message, int]] = deque()
        self.error: BaseException | None = None
        """Raised once the buffer is empty."""
        self.has_changed = asyncio.Event()
        self.has_overflowed = False
        self.is_lagging = False
        """Its messages are evicted on arrival, until it has read them all."""
        self.expired_count = 0
        self.unreported_count = 0
        """The lost updates for which no read has failed yet."""
        self._byte_count = 0
        # The cost of the kept claims, by their settlement beyond the limit.
        self._kept_bytes: Counter[Settlement] = Counter()
        self._read_ids: OrderedDict[str, None] = OrderedDict()
        # Keeps the router's entry alive.
        self._siblings = siblings
        siblings.add(self)

    def add_message(self, message: Message, size: int) -> None:
        if message.task and self.fail_if_superseded(message.task["deadline"]):
            return None
        self.has_overflowed |= self._byte_count + size > _MAX_BUFFERED_BYTES
        if self.has_overflowed:
            cause = f"the unread messages exceed {_MAX_BUFFERED_BYTES} bytes"
            return self.set_error(ApiError("too_large", cause))
        self.messages.append((message, size))
        self._byte_count += size
        self.has_changed.set()

    def fail_if_superseded(self, deadline: int) -> bool:
        """Returns whether deadline is that of a later task with this route's id."""
        if is_superseded := self.deadline is not None and self.deadline < deadline:
            self.set_error(ApiError("task_ended", f"a later task has the id {self.task_id}"))
        return is_superseded

    def take_message(self) -> Message:
        message, size = self.messages.popleft()
        self._byte_count -= size
        self.is_lagging &= bool(self.messages)
        return message

    def keep_claim(self, message: Message, settlement: Settlement) -> None:
        """Keeps the claim of a taken message. Beyond a limit, it gets settlement instead."""
        min_size = _MAX_HELD_BYTES // _MAX_HELD_COUNT
        self._kept_bytes[settlement] += max(_compute_size(message), min_size)
        if self._kept_bytes[settlement] > _MAX_HELD_BYTES:
            self.router.settle_message(self.task_id, message, settlement)

    def record_read(self, message: Message) -> bool:
        """Returns whether this is the first read. A lost lease or a replay repeats a message."""
        is_first = message.id not in self._read_ids
        self._read_ids[message.id] = None
        if len(self._read_ids) > _MAX_READ_ID_COUNT:
            self._read_ids.popitem(last=False)
        return is_first

    def set_error(self, error: BaseException) -> None:
        self.error = self.error or error
        self.has_changed.set()


class Router:
    def __init__(self, consumer: Consumer) -> None:
        self.consumer = consumer
        self._routes: WeakValueDictionary[str, WeakSet[Route]] = WeakValueDictionary()
        # The unsettled messages and their sizes, by task and id.
        self._held: dict[str, dict[str, tuple[Message, int]]] = {}
        self._held_count = self._held_bytes = 0

    def add_route(self, task_id: str, deadline: int | None = None) -> Route:
        """The route starts with the task's held messages. It lasts while the caller keeps it."""
        for earlier in self._routes.get(task_id, ()):
            earlier.fail_if_superseded(deadline or 0)
        route = Route(self, task_id, self._routes.setdefault(task_id, WeakSet()))
        route.deadline = deadline
        for message, size in self._held.get(task_id, {}).values():
            route.add_message(message, size)
        return route

    def remove_routes(self, task_id: str) -> None:
        """Fails the task's present routes, which get no further message."""
        for route in self._routes.pop(task_id, ()):
            route.messages.clear()
            route.set_error(ApiError("task_ended", f"a later handler has task {task_id}"))

    def route_input(self, task_id: str, message: Message) -> None:
        """Rejects input that exceeds its route's buffer, which fails the task."""
        self._hold_message(task_id, message)
        if any(route.has_overflowed for route in self._routes.get(task_id, ())):
            self.settle_message(task_id, message, "reject")

    def route_message(self, task_id: str, message: Message) -> None:
        self._hold_message(task_id, message)
        if any(route.is_lagging for route in self._routes.get(task_id, ())):
            self.settle_task(task_id, "evict")
        while self._held_count > _MAX_HELD_COUNT or self._held_bytes > _MAX_HELD_BYTES:
            oldest_id = next(iter(self._held))
            self.settle_task(oldest_id, "evict")
            for route in self._routes.get(oldest_id, ()):
                route.is_lagging = bool(route.messages)

    def settle_message(self, task_id: str, message: Message, settlement: Settlement) -> None:
        if self._remove_held_message(task_id, message.id):
            self.consumer.settle_message(message, settlement)

    def settle_task(
        self, task_id: str, settlement: Settlement, is_selected: Callable[[Message], bool] = bool
    ) -> None:
        """Settles the task's held messages that satisfy is_selected."""
        for message, _ in list(self._held.get(task_id, {}).values()):
            if is_selected(message):
                self._remove_held_message(task_id, message.id)
                self.consumer.settle_message(message, settlement)

    def fail_routes(self, error: BaseException) -> None:
        for routes in self._routes.values():
            for route in routes:
                route.set_error(error)

    def discard_messages(self) -> None:
        """Precedes the release of the held messages, after which no handle may read them."""
        for task_id, held in self._held.items():
            for route in self._routes.get(task_id, ()):
                route.messages = deque(item for item in route.messages if item[0].id not in held)
        self._held.clear()

    def _hold_message(self, task_id: str, message: Message) -> None:
        size = _compute_size(message)
        self._remove_held_message(task_id, message.id)
        self._held.setdefault(task_id, {})[message.id] = (message, size)
        self._held_count += 1
        self._held_bytes += size
        for route in self._routes.get(task_id, ()):
            route.add_message(message, size)

    def _remove_held_message(self, task_id: str, message_id: str) -> bool:
        entry = self._held.get(task_id, {}).pop(message_id, None)
        if entry:
            self._held_count -= 1
            self._held_bytes -= entry[1]
            if not self._held[task_id]:
                del self._held[task_id]
        return entry is not None


def _compute_size(message: Message) -> int:
    payload = message.payload
    return len(payload if isinstance(payload, bytes) else str(payload)) + _MESSAGE_OVERHEAD_BYTES
