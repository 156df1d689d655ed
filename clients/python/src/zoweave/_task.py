"""One side of a task."""

import asyncio
import time
from collections.abc import Mapping
from typing import Self

from ._errors import ApiError, TaskError, UnconfirmedError
from ._router import Route
from ._sender import Sender
from ._types import TERMINAL_STATES, JsonObject, Message, TaskState, encode_payload

_QUESTION_STATES = frozenset({"input_required", "auth_required"})
# Seconds between a waiting reader's queries: while a message is due, and otherwise.
_DUE_QUERY_DELAY = 1
_IDLE_QUERY_DELAY = 5
# Further deferred input counts toward the limit of kept claims, beyond which the task fails.
_MAX_DEFERRED_COUNT = 64


class AsyncTask:
    """The requester's or the worker's handle of a task. Iterate over it for the peer's messages."""

    def __init__(self, sender: Sender, route: Route, *, is_resumed: bool = False) -> None:
        self.id = route.task_id
        self.is_finished = False
        """This side has sent or received a terminal state."""
        self._sender = sender
        self._route = route
        self._is_resumed = is_resumed
        # The event loop's time at which a waiting reader queries the node.
        self._query_time = 0.0 if is_resumed else None
        self._question_id: str | None = None
        self._has_read_question = False
        self._retry_deadline = 0.0
        # The node has reported the task's end.
        self._has_ended = False
        # Set before this side submits a terminal state, whose event can overtake the response.
        self._is_finishing = False
        self._ending = asyncio.create_task(self._watch_end())

    async def send_update(
        self,
        payload: object = "",
        *,
        state: TaskState | None = None,
        headers: Mapping[str, str] | None = None,
        reply_to: str | None = None,
    ) -> None:
        """Sends the peer a message, sets the state if given, and waits until it is durable.

        reply_to is the id of the question that it answers: by default, the last one that was read,
        unless this handle has answered it.
        """
        request: JsonObject = {"state": state, "payload": encode_payload(payload)}
        answered_id = None
        if reply_to in (None, self._question_id):
            answered_id, self._question_id = self._question_id, None
        if question_id := reply_to or answered_id:
            request["reply_to"] = question_id
        elif self._has_read_question or not self._is_resumed:
            # Only a resumed handle can answer a question that an earlier handle has read.
            request["is_follow_up"] = True
        try:
            await self._submit_update(request, headers or {})
        except BaseException:
            self._question_id = self._question_id or answered_id
            raise

    async def cancel(self) -> None:
        await self.send_update(state="canceled")

    async def receive_update(self) -> Message | None:
        """Returns the peer's next message, or None after a terminal state was sent or returned.

        Raises TaskError if a node ended the task, and ApiError once if updates have expired or
        were evicted.
        """
        return await anext(self, None)

    async def wait_for_result(self) -> Message:
        """Skips to the last update and returns it. Raises TaskError unless completed."""
        while message := await self._read_message(may_skip=True):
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
        if message := await self._read_message(may_skip=False):
            return message
        raise StopAsyncIteration

    async def _read_message(self, *, may_skip: bool) -> Message | None:
        """With may_skip, the task's last message does not wait for earlier ones."""
        route = self._route
        while not self.is_finished:
            route.has_changed.clear()
            if route.unreported_count and not may_skip:
                count, route.unreported_count = route.unreported_count, 0
                raise ApiError(
                    "not_found",
                    f"{count} updates of task {self.id} have expired or were evicted by an earlier"
                    " reader; read again for the remaining ones",
                )
            if self._has_readable_message():
                message = await self._take_message()
            elif route.error and not (may_skip and route.has_overflowed):
                raise route.error
            else:
                try:
                    async with asyncio.timeout_at(self._query_time):
                        await route.has_changed.wait()
                    continue
                except TimeoutError:
                    pass
                message = await self._query_message(may_skip)
            if message and route.record_read(message):
                if message.task_state in _QUESTION_STATES:
                    self._question_id, self._has_read_question = message.id, True
                self._record_state(message.task_state)
                return message
        return None

    def _has_readable_message(self) -> bool:
        return bool(self._route.messages)

    async def _take_message(self) -> Message | None:
        message = self._route.take_message()
        self._route.router.settle_message(self.id, message, "acknowledge")
        return message

    async def _query_message(self, may_skip: bool) -> Message | None:
        """Returns the question or the result that the node keeps, unless updates precede it."""
        task = await self._sender.tracker.fetch_task(self.id)
        own_send_id = self._route.request_send_id
        if own_send_id and task.get("request_send_id") not in (None, own_send_id):
            if task["deadline"] < (self._route.deadline or 0):
                # Only a restore brings back an earlier task with this id.
                raise TaskError(self.id, "failed", reason="restored")
            raise ApiError("task_ended", f"a later task has the id {self.id}")
        if (new_count := task.get("expired_count", 0) - self._route.expired_count) > 0:
            self._route.expired_count += new_count
            self._route.unreported_count += new_count
            return None
        has_ended = task["state"] in TERMINAL_STATES
        pending_count = task.get("unread_count", 0) + task.get("claimed_count", 0)
        if self._is_resumed and pending_count and not task.get("has_owner"):
            # The ownership ended with the consumer's lease.
            await self._sender.set_task_owner(self.id, self._route.router.consumer.id)
        if self._route.has_changed.is_set():
            return None
        self._schedule_query(_DUE_QUERY_DELAY if pending_count else _IDLE_QUERY_DELAY)
        fields = task.get("result" if has_ended else "question")
        if not has_ended:
            return Message.from_json(fields) if fields and not pending_count else None
        if fields:
            # A single pending update is the result itself.
            return Message.from_json(fields) if may_skip or pending_count <= 1 else None
        raise TaskError(self.id, task["state"], reason=task.get("reason"))

    async def _submit_update(self, request: JsonObject, headers: Mapping[str, str]) -> str:
        """Returns the id of the update's message."""
        request["request_send_id"] = self._route.request_send_id
        self._is_finishing |= request["state"] in TERMINAL_STATES
        try:
            message_id = await self._sender.submit_task_update(
                self.id, request, {"headers": headers}, self._retry_deadline - time.monotonic()
            )
        except (ApiError, UnconfirmedError) as error:
            cause = error.__cause__ or error
            self._has_ended |= isinstance(cause, ApiError) and cause.code == "task_ended"
            raise
        self._record_state(request["state"])
        return message_id

    def _schedule_query(self, delay: float) -> None:
        self._query_time = asyncio.get_running_loop().time() + delay

    def _record_state(self, state: TaskState | None) -> None:
        if state in TERMINAL_STATES:
            self.is_finished = self._has_ended = True
            self._route.has_changed.set()
            self._settle_unread_messages()

    def _settle_unread_messages(self) -> None:
        self._route.router.settle_task(self.id, "acknowledge")

    async def _watch_end(self) -> BaseException | None:
        error = await self._sender.tracker.wait_for_end(("task", self.id))
        self._has_ended |= error is None or isinstance(error, TaskError)
        if error:
            self._route.set_error(error)
        if self._query_time != 0:
            self._schedule_query(_DUE_QUERY_DELAY)
        self._route.has_changed.set()
        return error


class WorkerTask(AsyncTask):
    """The handle of one attempt at a task.

    With redeliver, input that precedes the first question stays claimed until the handler ends, so
    that the next attempt gets it too. That attempt asks again, and skips the earlier answers.
    """

    def __init__(self, sender: Sender, route: Route, request: Message) -> None:
        super().__init__(sender, route)
        self._retry_deadline = time.monotonic() + request.compute_lifetime()
        self._is_redelivered = request.redelivered
        self._attempt = request.attempt
        route.request_send_id = request.send_id
        self._asked_ids: set[str] = set()
        # The length of _asked_ids when this side last read an answer.
        self._answered_count = 0
        self._answered_ids: set[str] = set()
        # Whether the last answer that arrived was to an earlier attempt or an answered question.
        self._has_skipped_answer = request.has_earlier_answer
        # The input that followed a skipped answer. It waits while this attempt awaits an answer.
        self._deferred_inputs: list[Message] = []
        self._unconfirmed_question_count = 0
        self._retained_ids: set[str] = set()
        self._is_superseded = False

    async def _submit_update(self, request: JsonObject, headers: Mapping[str, str]) -> str:
        request["attempt"] = self._attempt
        if request["state"] not in _QUESTION_STATES:
            return await super()._submit_update(request, headers)
        self._unconfirmed_question_count += 1
        try:
            message_id = await super()._submit_update(request, headers)
            self._asked_ids.add(message_id)
            return message_id
        finally:
            self._unconfirmed_question_count -= 1
            self._route.has_changed.set()

    def _mark_as_superseded(self) -> None:
        """Interrupts the handler, because a later one of this server has the task's id."""
        self._has_ended = True
        self._ending.cancel()
        self._deferred_inputs.clear()
        self._settle_unread_messages()
        # The held messages will belong to the later handler.
        self._is_superseded = True

    def _is_awaiting_answer(self) -> bool:
        return self._answered_count < len(self._asked_ids)

    def _has_due_input(self) -> bool:
        return bool(self._deferred_inputs) and not self._is_awaiting_answer()

    def _has_readable_message(self) -> bool:
        return self._has_due_input() or super()._has_readable_message()

    async def _take_message(self) -> Message | None:
        route = self._route
        if self._is_redelivered and self._unconfirmed_question_count:
            # An answer can overtake the response that tells the question's id.
            await route.has_changed.wait()
            return None
        if self._has_due_input():
            message = self._deferred_inputs.pop(0)
            route.router.settle_message(self.id, message, "acknowledge")
            return message
        message = route.take_message()
        if route.router.consumer.redelivers and not (self._asked_ids or message.reply_to):
            self._retained_ids.add(message.id)
            route.keep_claim(message, "evict")
            return message
        is_foreign = (
            self._asked_ids and message.reply_to and message.reply_to not in self._asked_ids
        )
        is_repeated_answer = message.reply_to in self._answered_ids and self._is_awaiting_answer()
        self._has_skipped_answer |= is_repeated_answer
        if message.reply_to and not is_repeated_answer:
            self._has_skipped_answer = bool(self._is_redelivered and is_foreign)
            if self._has_skipped_answer:
                # It stays claimed, and is released with the unread input.
                route.keep_claim(message, "reject")
                return None
            self._answered_count = len(self._asked_ids)
            if message.reply_to in self._asked_ids:
                self._answered_ids.add(message.reply_to)
        elif self._has_skipped_answer and self._is_awaiting_answer() and not message.task_state:
            self._deferred_inputs.append(message)
            if len(self._deferred_inputs) > _MAX_DEFERRED_COUNT:
                route.keep_claim(message, "reject")
            return None
        route.router.settle_message(self.id, message, "acknowledge")
        return message

    def _settle_unread_messages(self) -> None:
        """The node fails the released input of an ended task as task_ended."""
        if self._is_superseded:
            return
        router = self._route.router
        router.settle_task(self.id, "acknowledge", lambda message: message.id in self._retained_ids)
        router.settle_task(self.id, "acknowledge", lambda message: message.task_state == "canceled")
        router.settle_task(self.id, "release")
        self._route.messages.clear()
