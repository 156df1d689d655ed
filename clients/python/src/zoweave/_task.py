"""One side of a task."""

import asyncio
from collections.abc import Mapping
from typing import Self

from ._errors import ApiError, TaskError
from ._router import Route
from ._sender import Sender
from ._types import TERMINAL_STATES, JsonObject, Message, TaskState, encode_payload

# A task ends when its last message arrives. If the node is restored before it hands that
# message over, the message is never offered.
_LAST_MESSAGE_TIMEOUT = 60


class AsyncTask:
    """The requester's or the worker's handle of a task. Iterate over it for the peer's messages."""

    def __init__(self, sender: Sender, task_id: str, route: Route) -> None:
        self.id = task_id
        self.is_finished = False
        """This side has sent or received a terminal state."""
        self._sender = sender
        self._route = route
        # Set before this side submits a terminal state, whose event can overtake the response.
        self._is_finishing = False
        self._ending = asyncio.create_task(self._watch_end())

    async def send_update(
        self,
        payload: object = "",
        *,
        state: TaskState | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        """Sends the peer a message, sets the state if given, and waits until it is durable."""
        await self._submit_update(
            {"state": state, "payload": encode_payload(payload)}, headers or {}
        )

    async def cancel(self) -> None:
        await self.send_update(state="canceled")

    async def receive_update(self) -> Message | None:
        """Returns the peer's next message, or None after a terminal state was sent or returned.

        Raises TaskError if a node ended the task.
        """
        return await anext(self, None)

    async def wait_for_result(self) -> Message:
        """Skips to the last update and returns it. Raises TaskError unless completed."""
        async for message in self:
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
        if self.is_finished:
            raise StopAsyncIteration
        message = await self._route.receive_message()
        self._record_state(message.task_state)
        return message

    async def _submit_update(self, request: JsonObject, headers: Mapping[str, str]) -> None:
        self._is_finishing |= request["state"] in TERMINAL_STATES
        await self._sender.submit_task_update(self.id, request, {"headers": headers})
        self._record_state(request["state"])

    def _record_state(self, state: TaskState | None) -> None:
        if state in TERMINAL_STATES:
            self.is_finished = True
            self._route.set_error(StopAsyncIteration())

    async def _watch_end(self) -> bool:
        """Returns whether the peer or a node ended the task."""
        if error := await self._sender.tracker.wait_for_end(("task", self.id)):
            self._route.set_error(error)
            return True
        if not self.is_finished:
            error = TaskError(self.id, "failed", reason="outcome_unknown")
            asyncio.get_running_loop().call_later(
                _LAST_MESSAGE_TIMEOUT, self._route.set_error, error
            )
        return not self._is_finishing
