"""Reads the transcripts of all of a client's tasks through one poll.

Each read states its own index, so after any failure the open reads are simply sent again.
"""

import asyncio
import itertools
import secrets
from collections.abc import Coroutine
from typing import Any, Literal, TypeAlias

from ._errors import ApiError, ClosedError, ZoweaveError
from ._transport import MAX_BATCH_ITEMS, POLL_WAIT_MS, Backoff, Transport, logger
from ._types import JsonObject

EntryFilter: TypeAlias = Literal["all", "result", "none"]
PageFuture: TypeAlias = asyncio.Future[JsonObject | ZoweaveError]

# Seconds for which close waits for an unreachable node.
_CLOSE_TIMEOUT = 30
# After an acknowledgement for this many tasks the next one waits, as each costs a confirmation.
_BUSY_TASK_COUNT = 4
_BUSY_INTERVAL = 0.05


class TranscriptReader:
    def __init__(self, transport: Transport) -> None:
        self.is_closed = False
        self._transport = transport
        self._name = secrets.token_hex(16)
        self._read_ids = itertools.count()
        self._reads: dict[int, tuple[JsonObject, PageFuture]] = {}
        self._unsent_ids: list[int] = []
        self._is_poll_scheduled = False
        # The open polls under the present name.
        self._poll_count = 0
        self._backoff = Backoff()
        self._polls: set[asyncio.Task[None]] = set()
        self._unsent_acknowledgements: dict[tuple[object, ...], JsonObject] = {}
        self._acknowledging: asyncio.Task[None] | None = None

    def read_page(self, cursor: JsonObject, entry_filter: EntryFilter) -> PageFuture:
        """The future's result is the page or the error."""
        future: PageFuture = asyncio.get_running_loop().create_future()
        if self.is_closed:
            future.set_result(ClosedError())
            return future
        read_id = next(self._read_ids)
        self._reads[read_id] = ({"id": read_id, "cursor": cursor, "filter": entry_filter}, future)
        self._unsent_ids.append(read_id)
        self._schedule_poll()
        return future

    def acknowledge_entries(self, cursor: JsonObject, index: int) -> None:
        """Acknowledges the entries below index in the background."""
        key = tuple(cursor.values())
        index = max(index, self._unsent_acknowledgements.get(key, {}).get("index", 0))
        self._unsent_acknowledgements[key] = cursor | {"index": index}
        if not self._acknowledging or self._acknowledging.done():
            self._acknowledging = asyncio.create_task(self._post_acknowledgements())

    async def close(self) -> None:
        """Fails the open reads, and waits until the acknowledgements are durable."""
        self.is_closed = True
        self._fail_reads(ClosedError())
        for poll in self._polls:
            poll.cancel()
        await asyncio.gather(*self._polls, return_exceptions=True)
        if self._acknowledging:
            await asyncio.wait_for(self._acknowledging, _CLOSE_TIMEOUT)

    def _schedule_poll(self) -> None:
        is_required = self._unsent_ids or (self._reads and not self._poll_count)
        if is_required and not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._start_task(self._post_poll())

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._polls.add(task)
        task.add_done_callback(self._polls.discard)

    async def _post_poll(self) -> None:
        # The handles that the last response has woken add their next reads first.
        await asyncio.sleep(0)
        self._is_poll_scheduled = False
        name, has_open_reads = self._name, len(self._reads) > len(self._unsent_ids)
        read_ids = self._unsent_ids[:MAX_BATCH_ITEMS]
        del self._unsent_ids[:MAX_BATCH_ITEMS]
        body = {
            "reader": name,
            "has_open_reads": has_open_reads,
            "reads": [self._reads[read_id][0] for read_id in read_ids],
            "wait_ms": POLL_WAIT_MS,
        }
        self._poll_count += 1
        self._schedule_poll()
        try:
            response = await self._transport.send_request("POST", "/v1/transcripts", body)
        except ZoweaveError as error:
            if name == self._name:
                await self._handle_failure(error, has_open_reads)
        else:
            if name == self._name:
                self._poll_count -= 1
                self._backoff = Backoff()
                for result in response["results"]:
                    page = result["page"]
                    future = self._reads.pop(result["id"])[1]
                    future.set_result(page.get("ok") or ApiError.from_json(page["error"]))
        self._schedule_poll()

    async def _handle_failure(self, error: ZoweaveError, had_open_reads: bool) -> None:
        """The node may have answered reads in a lost response, so all continue under a new name."""
        self._name, self._poll_count = secrets.token_hex(16), 0
        self._unsent_ids = list(self._reads)
        if error.is_transient:
            await self._backoff.sleep(error)
        elif not (had_open_reads and isinstance(error, ApiError) and error.code == "not_found"):
            self._fail_reads(error)

    def _fail_reads(self, error: ZoweaveError) -> None:
        for _, future in self._reads.values():
            future.set_result(error)
        self._reads.clear()
        self._unsent_ids.clear()

    async def _post_acknowledgements(self) -> None:
        # A handle reads the rest of its page first.
        await asyncio.sleep(0)
        while unsent := self._unsent_acknowledgements:
            items = [unsent.pop(key) for key in list(itertools.islice(unsent, MAX_BATCH_ITEMS))]
            try:
                path = "/v1/transcripts/acknowledge"
                await self._transport.retry_request("POST", path, {"items": items})
            except ZoweaveError as error:
                logger.error("cannot acknowledge the updates of %d tasks: %s", len(items), error)
            if len(items) >= _BUSY_TASK_COUNT:
                await asyncio.sleep(_BUSY_INTERVAL)
