"""Combines concurrent sends into batch calls, and repeats a call under the same idempotency keys.

One batch is in flight at a time, and items that must be repeated return to the front, so the node
receives one agent's items in the order submitted. A lone item is sent at once.
"""

import asyncio
import secrets
import time
from collections import deque
from dataclasses import dataclass

from ._errors import ApiError, UnconfirmedError, ZoweaveError
from ._transport import Backoff, Transport, encode_json
from ._types import JsonObject, SubmitOptions

_MAX_BATCH_ITEMS = 1000
_MAX_BATCH_BYTES = 2 << 20
# Just below the node's limit for a request body.
_MAX_ITEM_BYTES = (33 << 20) - 1024
# Seconds for which an item is repeated while the node is unreachable or busy.
_RETRY_TIMEOUT = 300


@dataclass(slots=True)
class _Item:
    encoded: bytes
    """Ends with the closing braces of the request and the item."""
    retry: bool
    deadline: float
    response: asyncio.Future[JsonObject]

    def encode(self) -> bytes:
        return self.encoded[:-2] + b',"retry":true}}' if self.retry else self.encoded

    def finish(self, result: JsonObject | ZoweaveError) -> None:
        if self.response.cancelled():
            return
        if isinstance(result, ZoweaveError):
            self.response.set_exception(UnconfirmedError(result) if self.retry else result)
        else:
            self.response.set_result(result)


class Batcher:
    def __init__(self, transport: Transport, path: str) -> None:
        self._transport = transport
        self._path = path
        self._queue: deque[_Item] = deque()
        self._posting: asyncio.Task[None] | None = None

    def submit_item(
        self, target: JsonObject, request: JsonObject, options: SubmitOptions
    ) -> asyncio.Future[JsonObject]:
        """Queues the item now. It is sent even if the returned future is cancelled."""
        key = options["idempotency_key"] if "idempotency_key" in options else secrets.token_hex(16)
        encoded = encode_json(target | {"request": request | {"idempotency_key": key}})
        if len(encoded) > _MAX_ITEM_BYTES:
            raise ApiError("too_large", f"the encoded request exceeds {_MAX_ITEM_BYTES} bytes")
        response: asyncio.Future[JsonObject] = asyncio.get_running_loop().create_future()
        deadline = time.monotonic() + _RETRY_TIMEOUT
        self._queue.append(_Item(encoded, options.get("retry", False), deadline, response))
        if self._posting is None:
            self._posting = asyncio.create_task(self._post_batches())
        return response

    async def wait_until_empty(self) -> None:
        if self._posting:
            await asyncio.shield(self._posting)

    async def _post_batches(self) -> None:
        backoff = Backoff()
        while self._queue:
            items = self._take_batch()
            repeated_items = []
            for item, result in zip(items, await self._post_batch(items), strict=True):
                if (
                    isinstance(result, ZoweaveError)
                    and result.is_transient
                    and time.monotonic() < item.deadline
                ):
                    item.retry |= result.may_have_been_applied
                    repeated_items.append(item)
                    cause = result
                else:
                    item.finish(result)
            if len(repeated_items) < len(items):
                backoff = Backoff()
            if repeated_items:
                self._queue.extendleft(reversed(repeated_items))
                await backoff.sleep(cause)
        self._posting = None

    def _take_batch(self) -> list[_Item]:
        items = [self._queue.popleft()]
        byte_count = len(items[0].encoded)
        while self._queue and len(items) < _MAX_BATCH_ITEMS:
            byte_count += len(self._queue[0].encoded)
            if byte_count > _MAX_BATCH_BYTES:
                break
            items.append(self._queue.popleft())
        return items

    async def _post_batch(self, items: list[_Item]) -> list[JsonObject | ZoweaveError]:
        body = b'{"items":[%b]}' % b",".join(item.encode() for item in items)
        try:
            response = await self._transport.send_request("POST", self._path, body)
        except ZoweaveError as error:
            return [error] * len(items)
        return [
            result.get("ok") or ApiError(result["error"]["code"], result["error"]["message"])
            for result in response["items"]
        ]
