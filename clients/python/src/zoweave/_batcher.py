"""Combines an agent's concurrent calls into batches, and repeats them under their idempotency keys.

New items form one queue with one batch in flight, so the node gets them in the order of the calls.
A lone item is sent at once. If the node blocks a stream, its items move to a queue of their own,
which a second loop repeats, so that they delay no other stream.
"""

import asyncio
import secrets
import time
from collections import deque
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass, field
from typing import Any

from ._errors import ApiError, UnconfirmedError, ZoweaveError
from ._json import encode_json
from ._transport import Backoff, Transport
from ._types import JsonObject, SubmitOptions

_MAX_BATCH_ITEMS = 1000
_MAX_BATCH_BYTES = 2 << 20
# Leaves room for blocked_streams within the node's limit for a request body.
_MAX_ITEM_BYTES = (32 << 20) + (64 << 10)
# Seconds for which an item is repeated while the node is unreachable or busy.
_RETRY_TIMEOUT = 300


@dataclass(slots=True)
class _Item:
    template: bytes
    request: bytes
    target: str
    retry: bool
    deadline: float
    response: asyncio.Future[JsonObject]
    stream: str = ""
    """The node's name of the item's stream, once that is blocked."""

    def encode(self) -> bytes:
        return self.template % (
            self.request[:-1] + b',"retry":true}' if self.retry else self.request
        )

    def handle_error(self, error: ZoweaveError) -> None:
        """Fails the item, unless it can be repeated."""
        if not error.is_transient or time.monotonic() >= self.deadline:
            self.fail(error)

    def fail(self, error: ZoweaveError) -> None:
        if not self.response.done():
            self.response.set_exception(UnconfirmedError(error) if self.retry else error)


@dataclass(slots=True)
class _BlockedStream:
    items: deque[_Item] = field(default_factory=deque)
    latest_target: str = ""
    """A new item with this target joins the stream without a call."""


class Batcher:
    def __init__(self, transport: Transport, agent: str) -> None:
        self._transport = transport
        self._agent = agent
        self._new_items: deque[_Item] = deque()
        self._is_posting = False
        self._blocked_streams: dict[str, _BlockedStream] = {}
        self._loops: set[asyncio.Task[None]] = set()

    def submit_item(
        self,
        template: bytes,
        target: str,
        request: JsonObject,
        options: SubmitOptions,
        retry_timeout: float = 0,
    ) -> asyncio.Future[JsonObject]:
        """Queues the item now. Cancelling the returned future prevents any further attempt.

        template is the item's JSON with %b in place of request. Items with an equal target belong
        to one stream. retry_timeout extends the seconds for which the item is repeated.
        """
        key = options["idempotency_key"] if "idempotency_key" in options else secrets.token_hex(16)
        if headers := options.get("headers"):
            request["headers"] = dict(headers)
        encoded = encode_json(request | {"idempotency_key": key})
        if len(encoded) > _MAX_ITEM_BYTES:
            raise ApiError("too_large", f"the encoded request exceeds {_MAX_ITEM_BYTES} bytes")
        response: asyncio.Future[JsonObject] = asyncio.get_running_loop().create_future()
        retry = options.get("retry", False)
        deadline = time.monotonic() + max(retry_timeout, _RETRY_TIMEOUT)
        self._new_items.append(_Item(template, encoded, target, retry, deadline, response))
        if not self._is_posting:
            self._is_posting = True
            self._start_loop(self._post_new_items())
        return response

    async def wait_until_empty(self) -> None:
        while self._loops:
            await asyncio.wait(self._loops)

    def _start_loop(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._loops.add(task)
        task.add_done_callback(self._loops.remove)

    async def _post_new_items(self) -> None:
        backoff = Backoff()
        while items := _take_batch(self._new_items):
            names = {stream.latest_target: name for name, stream in self._blocked_streams.items()}
            for item in items:
                item.stream = names.get(item.target, "")
            posted_items = [item for item in items if not item.stream]
            error = await self._post_batch(posted_items, self._blocked_streams)
            items = _select_unanswered(items)
            if error and not all(item.stream for item in items):
                self._new_items.extendleft(reversed(items))
                await backoff.sleep(error)
            else:
                backoff = Backoff()
                for item in items:
                    self._block_item(item)
        self._is_posting = False

    def _block_item(self, item: _Item) -> None:
        is_first = not self._blocked_streams
        stream = self._blocked_streams.setdefault(item.stream, _BlockedStream())
        stream.items.append(item)
        stream.latest_target = item.target
        # Last, since an eager task runs at once.
        if is_first:
            self._start_loop(self._post_blocked_items())

    async def _post_blocked_items(self) -> None:
        """Each round attempts up to one batch of each blocked stream."""
        streams, backoff = self._blocked_streams, Backoff()
        while streams:
            queue = deque(item for stream in streams.values() for item in _take_batch(stream.items))
            attempted_count, error = len(queue), None
            refused: list[_Item] = []
            while items := _take_batch(queue):
                error = (
                    await self._post_batch(items, {item.stream for item in refused[-1:]}) or error
                )
                refused += _select_unanswered(items)
            for item in reversed(refused):
                # A replaced alias moves an item to another stream.
                streams.setdefault(item.stream, _BlockedStream()).items.appendleft(item)
            for name in [name for name, stream in streams.items() if not stream.items]:
                del streams[name]
            if len(refused) < attempted_count:
                backoff = Backoff()
            if refused and error:
                await backoff.sleep(error)

    async def _post_batch(
        self, items: list[_Item], blocked_streams: Iterable[str]
    ) -> ZoweaveError | None:
        """Answers the items that need no further attempt. Returns the cause if any item does."""
        if not items:
            return None
        head = encode_json({"agent": self._agent, "blocked_streams": list(blocked_streams)})
        body = b'%b,"items":[%b]}' % (head[:-1], b",".join(item.encode() for item in items))
        try:
            response = await self._transport.send_request("POST", "/v1/batch/submissions", body)
        except ZoweaveError as error:
            for item in items:
                item.handle_error(error)
                item.retry |= error.may_have_been_applied
            return error
        refusal = None
        for item, result in zip(items, response["items"], strict=True):
            [(kind, fields)] = result.items()
            if kind == "blocked":
                item.stream, refusal = fields["stream"], ApiError.from_json(fields["error"])
                item.handle_error(refusal)
            elif kind == "error":
                item_error = ApiError.from_json(fields)
                item.handle_error(item_error)
                refusal = item_error if item_error.is_transient else refusal
            elif not item.response.done():
                item.response.set_result(fields)
        return refusal


def _select_unanswered(items: list[_Item]) -> list[_Item]:
    return [item for item in items if not item.response.done()]


def _take_batch(queue: deque[_Item]) -> list[_Item]:
    """Discards cancelled items."""
    items: list[_Item] = []
    byte_count = 0
    while queue and len(items) < _MAX_BATCH_ITEMS:
        if items and byte_count + len(queue[0].request) > _MAX_BATCH_BYTES:
            break
        item = queue.popleft()
        if not item.response.done():
            items.append(item)
            byte_count += len(item.request)
    return items
