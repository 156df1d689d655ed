"""Merges the chunks of a task's output into updates, and holds them back for a slow reader."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from ._errors import ClosedError
from ._types import JsonObject

# The length up to which chunks are merged, and at which they are split.
# A write waits while this much is unsent.
_MAX_MERGED_LENGTH = 1 << 20
# The length of the updates that the peer may have left unread. Each counts as at least the minimum.
_WINDOW_LENGTH = 16 << 20
# The window while the peer has left much of all its tasks unread.
_SMALL_WINDOW_LENGTH = 64 << 10
_MIN_UPDATE_LENGTH = 4096
# A chunk that closely follows an update is held for this many times the node's time for one.
_INTERVAL_FACTOR = 4
# In seconds.
_MAX_INTERVAL = 0.05
# Held chunks leave at multiples of this time, so that the updates of many tasks share each commit.
_TICK = 0.01


@dataclass(slots=True)
class _Batch:
    empty: str | bytes
    chunks: list[Any] = field(default_factory=list)
    length: int = 0
    created_at: float = field(default_factory=time.monotonic)


class ChunkWriter:
    def __init__(
        self,
        submit_chunk: Callable[[object], Awaitable[JsonObject]],
        wait_for_outcome: Callable[[str], Awaitable[object]],
        active_writers: "set[ChunkWriter]",
    ) -> None:
        self._submit_chunk = submit_chunk
        self._wait_for_outcome = wait_for_outcome
        self._active_writers = active_writers
        # A future stands for a call that waits until the batches before it are durable.
        self._queue: deque[_Batch | asyncio.Future[None]] = deque()
        self._unsent_length = 0
        self._error: BaseException | None = None
        self._sending: asyncio.Task[None] | None = None
        self._last_send_time = self._interval = 0.0
        # The ids and lengths of the updates that may be unread.
        self._unread: deque[tuple[str, int]] = deque()
        self._unread_length = 0
        self._window_length = _WINDOW_LENGTH
        # The waiting calls for which the earlier batches are sent at once.
        self._urgent_count = 0
        self._interruption: asyncio.Timeout | None = None

    async def write(self, chunk: str | bytes) -> None:
        if not isinstance(chunk, str | bytes | bytearray | memoryview):
            raise TypeError(f"chunk must be str or bytes, not {type(chunk).__name__}")
        if self._error:
            raise self._error
        self.add_chunk(chunk if isinstance(chunk, str) else bytes(chunk))
        if self._unsent_length >= _MAX_MERGED_LENGTH:
            await self.flush()

    def has_room(self) -> bool:
        """Whether a write would neither wait nor raise an error. Any thread may call it."""
        return not self._error and self._unsent_length < _MAX_MERGED_LENGTH

    def add_chunk(self, chunk: str | bytes) -> None:
        if self._error or not chunk:
            return
        for start in range(0, len(chunk), _MAX_MERGED_LENGTH):
            self._append_chunk(chunk[start : start + _MAX_MERGED_LENGTH])
        if not self._sending:
            self._active_writers.add(self)
            self._sending = asyncio.create_task(self._send_batches())

    async def flush(self) -> None:
        """Waits until the earlier chunks are durable. The caller then runs before any later one."""
        if self._sending:
            self._queue.append(barrier := asyncio.get_running_loop().create_future())
            await barrier
        if self._error:
            raise self._error

    async def flush_now(self) -> None:
        """As flush, however much the peer has left unread."""
        self._urgent_count += 1
        try:
            if self._interruption:
                self._interruption.reschedule(0)
                self._interruption = None
            await self.flush()
        finally:
            self._urgent_count -= 1

    def _append_chunk(self, chunk: str | bytes) -> None:
        batch = self._queue[-1] if self._queue else None
        if not (
            isinstance(batch, _Batch)
            and isinstance(chunk, type(batch.empty))
            and batch.length + len(chunk) <= _MAX_MERGED_LENGTH
        ):
            self._queue.append(batch := _Batch("" if isinstance(chunk, str) else b""))
        batch.chunks.append(chunk)
        batch.length += len(chunk)
        self._unsent_length += len(chunk)

    async def _send_batches(self) -> None:
        try:
            # An eager task must not end before write has stored it.
            await asyncio.sleep(0)
            while self._queue:
                item = self._queue[0]
                if isinstance(item, _Batch):
                    await self._send_batch(item)
                else:
                    self._queue.popleft()
                    if not item.done():
                        item.set_result(None)
                        await asyncio.sleep(0)
        except BaseException as error:
            # A later update would follow a gap, so each fails too.
            self._error = error if isinstance(error, Exception) else ClosedError()
            for item in self._queue:
                if isinstance(item, asyncio.Future) and not item.done():
                    item.set_result(None)
            self._queue.clear()
        finally:
            self._sending = None
            self._active_writers.discard(self)

    async def _send_batch(self, batch: _Batch) -> None:
        if not self._urgent_count:
            with suppress(TimeoutError):
                try:
                    async with asyncio.timeout(None) as self._interruption:
                        await self._wait_until_due(batch)
                finally:
                    self._interruption = None
        self._queue.popleft()
        start_time = time.monotonic()
        change = await self._submit_chunk(batch.empty.join(batch.chunks))
        is_peer_behind = change.get("is_peer_behind")
        self._window_length = _SMALL_WINDOW_LENGTH if is_peer_behind else _WINDOW_LENGTH
        self._interval = min(_INTERVAL_FACTOR * (time.monotonic() - start_time), _MAX_INTERVAL)
        self._last_send_time = start_time
        self._unsent_length -= batch.length
        self._unread.append((change["message"]["id"], max(batch.length, _MIN_UPDATE_LENGTH)))
        self._unread_length += self._unread[-1][1]

    async def _wait_until_due(self, batch: _Batch) -> None:
        is_early = batch.created_at < self._last_send_time + self._interval
        delay = (batch.created_at + self._interval) // _TICK * _TICK - time.monotonic()
        if is_early and len(self._queue) == 1 and delay > 0:
            await asyncio.sleep(delay)
        if self._unread_length > self._window_length:
            # An update stays pending until it is read. This one frees half of the window.
            while self._unread_length > self._window_length // 2:
                message_id, length = self._unread.popleft()
                self._unread_length -= length
            await self._wait_for_outcome(message_id)
