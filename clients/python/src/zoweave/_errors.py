"""The ways in which a call can fail."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Self

from ._types import JsonObject, TaskState

_MAX_RETRY_DELAY = 7 * 24 * 3600


class ZoweaveError(Exception):
    is_transient = False
    """The same call can succeed later with no other action."""
    may_have_been_applied = True
    """The call may have had its effect, so a repeated send needs retry=True."""
    retry_after = 0.0
    """The seconds of the response's Retry-After header."""


class ApiError(ZoweaveError):
    """The node refused the request."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{message} ({code})")
        self.code = code
        self.is_transient = code in ("backpressure", "not_active", "unavailable", "timeout")
        self.may_have_been_applied = code in (
            "unavailable",
            "timeout",
            "outcome_unknown",
            "internal",
        )

    @classmethod
    def from_json(cls, fields: JsonObject) -> Self:
        return cls(fields["code"], fields["message"])


class NodeConnectionError(ZoweaveError):
    """The node sent no response, or a proxy answered that it cannot reach the node now."""

    is_transient = True

    def __init__(self, message: str, *, may_have_been_applied: bool) -> None:
        super().__init__(message)
        self.may_have_been_applied = may_have_been_applied


class UnconfirmedError(ZoweaveError):
    """A send may have been queued, and its last attempt or the wait for its outcome failed."""

    def __init__(self, cause: Exception) -> None:
        super().__init__(f"{cause}; an earlier attempt may have reached the node")
        self.__cause__ = cause


class ClosedError(ZoweaveError):
    def __init__(self) -> None:
        super().__init__("the client is closed")


class DeliveryError(ZoweaveError):
    """The message failed. If may_have_been_processed is false, sending it again is safe."""

    def __init__(self, message_id: str, reason: str, may_have_been_processed: bool) -> None:
        super().__init__(f"message {message_id} failed: {reason} ({may_have_been_processed = })")
        self.message_id = message_id
        self.reason = reason
        self.may_have_been_processed = self.may_have_been_applied = may_have_been_processed


class TaskError(ZoweaveError):
    """The task did not complete. A failed task has a reason. payload is the peer's, if any."""

    may_have_been_processed = True

    def __init__(
        self, task_id: str, state: TaskState, *, reason: str | None = None, payload: Any = None
    ) -> None:
        super().__init__(f"task {task_id} ended as {state}" + (f": {reason}" if reason else ""))
        self.task_id = task_id
        self.state = state
        self.reason = reason
        self.payload = payload


class RetryLaterError(Exception):
    """A handler raises it to get its message or task again after delay seconds, at any worker.

    It counts toward max_attempts. The sender's later mail to that queue wait, but not for a task.
    """

    def __init__(self, delay: float) -> None:
        if not 0 <= delay <= _MAX_RETRY_DELAY:
            raise ValueError(f"{delay = } is not between 0 and {_MAX_RETRY_DELAY} seconds")
        super().__init__(f"retry after {delay} s")
        self.delay = delay


class TaskRestartedError(ZoweaveError):
    """The worker has started a further attempt, which may repeat the output that was read so far.

    Discard that output and read on, or set the task's allows_restarts.
    """

    def __init__(self, task_id: str) -> None:
        super().__init__(
            f"the worker has restarted task {task_id}; discard its earlier output and read again"
        )
        self.task_id = task_id


@contextmanager
def mark_as_submitted() -> Iterator[None]:
    """Encloses the calls after a submission, whose refusal does not undo that submission."""
    try:
        yield
    except ZoweaveError as error:
        if error.may_have_been_applied or isinstance(error, DeliveryError):
            raise
        raise UnconfirmedError(error) from error
