"""One side of a task: a cursor over its transcript, which the node keeps."""

import asyncio
import math
import time
import weakref
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from typing import Self

from ._consumer import Settlement
from ._errors import (
    ApiError,
    ClosedError,
    TaskError,
    TaskRestartedError,
    UnconfirmedError,
    ZoweaveError,
)
from ._sender import Sender
from ._transcripts import EntryFilter, PageFuture
from ._types import (
    TERMINAL_STATES,
    WORKER_REASONS,
    JsonObject,
    Message,
    TaskState,
    encode_payload,
)
from ._writer import ChunkWriter

# Seconds after which a worker starts to watch for its task's end. A shorter task saves that call.
_WATCH_DELAY = 0.01
# The most pages, of about 4 MiB each, that an idle handle fetches at its task's deadline.
_MAX_PREFETCHED_PAGE_COUNT = 64


class AsyncTask:
    """The requester's or the worker's handle of a task. Iterate over it for the peer's messages."""

    def __init__(self, sender: Sender, task_id: str, request_send_id: str | None) -> None:
        self.id = task_id
        self.request_send_id = request_send_id
        """Distinguishes the tasks that share id because an idempotency key was used again."""
        self.is_finished = False
        """This side has sent or received a terminal state."""
        self.allows_restarts = False
        """Iteration continues with a worker's next attempt, and raises no TaskRestartedError."""
        self._sender = sender
        self._cursor: JsonObject = {
            "agent": sender.agent,
            "task": task_id,
            "request_send_id": request_send_id,
        }
        # The index of the next page. None stands for the first unacknowledged entry.
        self._next_index: int | None = None
        # The entries that were read since the last update. None lets the node choose the question.
        self._read_range: tuple[int, int] | None = None
        # Each error precedes the messages of its page.
        self._unread: deque[Message | ZoweaveError] = deque()
        self._fetches: dict[EntryFilter, tuple[int | None, PageFuture]] = {}
        self._end: JsonObject | None = None
        self._writer: ChunkWriter | None = None
        self._retry_deadline = 0.0
        # The task's deadline as a Unix time, and the prefetch that starts then.
        self._deadline = math.inf
        self._prefetch: asyncio.TimerHandle | asyncio.Task[None] | None = None
        # The node has reported the task's end.
        self._has_ended = False
        self._is_suspended = False
        # The terminal state that this side has submitted. The task's end can overtake the response.
        self._final_state: TaskState | None = None

    @classmethod
    def _from_opening(cls, sender: Sender, info: JsonObject) -> Self:
        task = cls(sender, info["id"], info.get("request_send_id"))
        task._next_index, task._read_range = 0, (0, 0)
        task._schedule_prefetch(info["deadline"])
        return task

    @classmethod
    def _from_details(cls, sender: Sender, details: JsonObject, index: int | None) -> Self:
        task = cls(sender, details["id"], details.get("request_send_id"))
        task._next_index = details["read_index"] if index is None else index
        kept = details.get("result") or details.get("question")
        if kept and kept["index"] < task._next_index:
            task._unread.append(Message.from_json(kept, sender.transport.saver))
        task._schedule_prefetch(details["deadline"])
        return task

    async def send_update(
        self,
        payload: object = "",
        *,
        state: TaskState | None = None,
        headers: Mapping[str, str] | None = None,
        reply_to: str | None = None,
    ) -> None:
        """Sends the peer a message, sets the state if given, and waits until it is durable.

        reply_to is the id of the question that it answers: by default, the last one that was read
        since this handle's previous update.
        """
        request = {"state": state, "payload": encode_payload(payload), "reply_to": reply_to}
        if state != "canceled":
            await self._flush_now()
        await self._submit_update(request, headers or {})

    async def write(self, chunk: str | bytes) -> None:
        """Adds chunk to the task's output, which the peer reads as updates without a state.

        Chunks are merged and sent in the background. It waits only while the peer is 16 MiB behind,
        or 1 MiB is unsent. If a chunk cannot be sent, each later write and update raises its error.
        """
        self._writer = self._writer or ChunkWriter(
            lambda payload: self._submit_update(
                {"state": None, "payload": encode_payload(payload)}, {}
            ),
            self._sender.tracker.wait_for_message,
            self._sender.active_writers,
        )
        await self._writer.write(chunk)

    async def flush(self) -> None:
        """Waits until all written chunks are durable."""
        if self._writer:
            await self._writer.flush()

    async def suspend(
        self, question: object, checkpoint: object, *, state: TaskState = "input_required"
    ) -> None:
        """Asks the requester, and leaves the task open without a handler once this one returns.

        When input arrives, any worker's handler gets the request again, with checkpoint in
        request.checkpoint, and reads that input. The handler's present result is ignored.
        """
        if state in TERMINAL_STATES:
            raise ApiError("invalid_request", f"{state = } would end the task")
        await self._flush_now()
        request = {"payload": encode_payload(question), "checkpoint": encode_payload(checkpoint)}
        await self._submit_update({"state": state, **request}, {})
        self._is_suspended = True

    async def cancel(self) -> None:
        await self.send_update(state="canceled")

    async def receive_update(self) -> Message | None:
        """Returns the peer's next message, or None after a terminal state was sent or returned.

        Raises TaskError if a node ended the task. Raises ApiError before a gap and
        TaskRestartedError before a worker's next attempt, and the next read then continues.
        """
        return await self._read_message("all")

    async def wait_for_result(self) -> Message:
        """Skips to the last update and returns it. Raises TaskError unless completed."""
        while message := await self._read_message("result"):
            state = message.task_state
            if state == "completed":
                return message
            if message.task and state and state in TERMINAL_STATES:
                raise TaskError(
                    self.id, state, reason=message.task["reason"], payload=message.payload
                )
        raise ApiError("task_ended", f"task {self.id} has already ended")

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Message:
        if message := await self._read_message("all"):
            return message
        raise StopAsyncIteration

    async def _flush_now(self) -> None:
        if self._writer:
            await self._writer.flush_now()

    def _schedule_prefetch(self, deadline_ms: int) -> None:
        """The node deletes a task soon after its deadline, but a handle can be read at any time."""
        self._deadline, reference = deadline_ms / 1000, weakref.ref(self)

        def start_prefetch() -> None:
            if task := reference():
                task._prefetch = asyncio.create_task(task._prefetch_pages())

        delay = self._deadline - time.time()
        self._prefetch = asyncio.get_running_loop().call_later(delay, start_prefetch)

    async def _prefetch_pages(self) -> None:
        with suppress(ZoweaveError):
            for _ in range(_MAX_PREFETCHED_PAGE_COUNT):
                if not self._end:
                    await self._fetch_page("all")

    async def _read_message(self, entry_filter: EntryFilter) -> Message | None:
        while not self.is_finished:
            if self._sender.transcripts.is_closed:
                raise ClosedError
            if self._unread:
                item = self._unread.popleft()
                if isinstance(item, Message):
                    self._record_read(item.index or 0, (item.index or 0) + 1)
                    self._record_state(item.task_state)
                    return item
                is_allowed = self.allows_restarts and isinstance(item, TaskRestartedError)
                if entry_filter == "all" and not is_allowed:
                    raise item
            elif not self._end:
                await self._fetch_page(entry_filter)
            elif self._end["state"] == self._final_state:
                break
            else:
                raise TaskError(self.id, self._end["state"], reason=self._end.get("reason"))
        return None

    async def _fetch_page(self, entry_filter: EntryFilter) -> None:
        """If it is cancelled, the next call with entry_filter continues its read."""
        index = self._next_index
        fetch = self._fetches.get(entry_filter)
        if not fetch or fetch[0] != index:
            future = self._sender.transcripts.read_page(
                self._cursor | {"index": index}, entry_filter
            )
            fetch = self._fetches[entry_filter] = (index, future)
        page = await asyncio.shield(fetch[1])
        if self._fetches.get(entry_filter) is fetch:
            del self._fetches[entry_filter]
        if isinstance(page, ZoweaveError):
            raise self._convert_error(page)
        if self._next_index == index and not self._end:
            self._add_page(page, entry_filter)

    def _add_page(self, page: JsonObject, entry_filter: EntryFilter) -> None:
        entries = page["entries"]
        if entry_filter == "result" and self._next_index is not None:
            self._record_read(self._next_index, page["next_index"] - len(entries))
        if count := page.get("lost_count"):
            cause = f"{count} updates of task {self.id} are lost; read again for the remaining ones"
            self._unread.append(ApiError("not_found", cause))
        if page.get("is_restart"):
            self._unread.append(TaskRestartedError(self.id))
        saver = self._sender.transport.saver
        self._unread.extend(Message.from_json(entry, saver) for entry in entries)
        self._next_index, self._end = page["next_index"], page.get("end")

    def _record_read(self, start: int, end: int) -> None:
        if start < end:
            earlier_start, earlier_end = self._read_range or (start, end)
            self._read_range = (min(start, earlier_start), max(end, earlier_end))
            self._sender.transcripts.acknowledge_entries(self._cursor, end)

    def _convert_error(self, error: ZoweaveError) -> ZoweaveError:
        if isinstance(error, ApiError) and error.code == "not_found":
            if time.time() > self._deadline:
                return ApiError("task_ended", f"the node has deleted task {self.id}")
            # Only a restore erases a task before its deadline.
            return TaskError(self.id, "failed", reason="restored")
        return error

    async def _submit_update(self, request: JsonObject, headers: Mapping[str, str]) -> JsonObject:
        request["request_send_id"] = self.request_send_id
        request["attempt"] = self._cursor.get("attempt")
        if read_range := self._read_range:
            request["read_range"] = {"start": read_range[0], "end": read_range[1]}
            self._read_range = (read_range[1], read_range[1])
        if request["state"] in TERMINAL_STATES:
            self._final_state = request["state"]
        try:
            change = await self._sender.submit_task_update(
                self.id, request, {"headers": headers}, self._retry_deadline - time.monotonic()
            )
        except BaseException as error:
            if read_range and self._read_range:
                self._read_range = (read_range[0], self._read_range[1])
            cause = error.__cause__ if isinstance(error, UnconfirmedError) else error
            self._has_ended |= isinstance(cause, ApiError) and cause.code == "task_ended"
            raise
        self._record_state(request["state"])
        return change

    def _record_state(self, state: TaskState | None) -> None:
        if state in TERMINAL_STATES:
            self.is_finished = self._has_ended = True
            if self._prefetch:
                self._prefetch.cancel()


class WorkerTask(AsyncTask):
    """The handle of one attempt at a task."""

    def __init__(self, sender: Sender, task_id: str, request: Message) -> None:
        super().__init__(sender, task_id, request.request_send_id)
        self._cursor["attempt"] = request.attempt
        self._retry_deadline = time.monotonic() + request.compute_lifetime()
        # The settlement of the request if the task is still open when its handler has returned.
        self._settlement: Settlement = "reject"
        self._ending = asyncio.create_task(self._watch_end())

    async def _watch_end(self) -> bool:
        """Returns whether the handler must stop, since it has not ended the task itself."""
        await asyncio.sleep(_WATCH_DELAY)
        page = await asyncio.shield(self._sender.transcripts.read_page(self._cursor, "none"))
        if isinstance(page, ZoweaveError):
            self._has_ended |= isinstance(page, ApiError) and page.code in (
                "not_found",
                "task_ended",
            )
            return True
        self._has_ended = True
        reason = page["end"].get("reason")
        return not self._final_state or (reason is not None and reason not in WORKER_REASONS)
