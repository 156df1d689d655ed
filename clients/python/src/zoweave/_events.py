"""Following a node's events."""

from collections import deque
from typing import Self, TypeAlias

from ._transport import POLL_WAIT_MS, Transport
from ._types import JsonObject

Event: TypeAlias = JsonObject
"""Has "type" and "time", and the fields that the API's schema gives for that type."""


class EventStream:
    """An endless async iterator. It reconnects, and reports lost events as one of type "gap"."""

    def __init__(self, transport: Transport, request: JsonObject) -> None:
        self._transport = transport
        self._request = request | {"wait_ms": POLL_WAIT_MS}
        self._buffered: deque[Event] = deque()

    @classmethod
    async def open(cls, transport: Transport, request: JsonObject) -> Self:
        stream = cls(transport, request)
        await stream._fetch_events()
        return stream

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        while not self._buffered:
            await self._fetch_events()
        return self._buffered.popleft()

    async def _fetch_events(self) -> None:
        response = await self._transport.retry_request("POST", "/v1/events", self._request)
        self._request["cursor"] = response["cursor"]
        self._buffered.extend(response["events"])
