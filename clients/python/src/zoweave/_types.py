"""Received messages, call options, and the JSON form of payloads."""

import base64
import os
from collections.abc import Callable, Mapping
from dataclasses import asdict, dataclass, field
from typing import Any, Literal, Self, TypeAlias, TypedDict

JsonObject: TypeAlias = dict[str, Any]
StrPath: TypeAlias = str | os.PathLike[str]
TaskState: TypeAlias = Literal[
    "submitted",
    "working",
    "input_required",
    "auth_required",
    "completed",
    "failed",
    "canceled",
    "rejected",
]
TERMINAL_STATES = frozenset({"completed", "failed", "canceled", "rejected"})
# Any other reason means that a node ended the task.
WORKER_REASONS = frozenset({"handler_error", "too_large"})


class SubmitOptions(TypedDict, total=False):
    queue: str | None
    """The recipient's queue. By default, its unnamed queue."""
    headers: Mapping[str, str]
    """Sealed with the payload, such as traceparent. Names are lowercased. At most 8 KiB."""
    idempotency_key: str
    """By default, a random key. Set it to repeat a call safely after this process restarts."""
    retry: bool
    """Must be true if an earlier call with this idempotency_key may have reached the node."""


class SendOptions(SubmitOptions, total=False):
    ttl: float
    """The message's lifetime in seconds. By default, the node's message_ttl."""
    content_type: str
    reply_to: str
    """The id of the recipient's message that this one answers."""
    reply_to_expires_at: int
    """That message's expires_at, which distinguishes it from a later one with the same id."""


class TaskOptions(SubmitOptions, total=False):
    timeout: float
    """Seconds until the task's deadline. By default, the node's message_ttl."""
    parent: str
    """The id of another task of this agent. Unless that one completes, its end cancels this one."""


class ServeOptions(TypedDict, total=False):
    queue: str
    """The queue to read. By default, the unnamed queue."""
    concurrency: int
    """The most handlers that run at once. The default, 1, handles messages in order.

    For a client's server the default is 64.
    """
    concurrency_per_agent: int
    """The same limit for each agent of a client's server. By default, 1."""
    lease: float
    """Seconds after this process dies until the node gives up its claims. By default, 15."""
    redeliver: bool
    """For idempotent handlers: if this process dies, another one gets its unfinished messages."""
    max_attempts: int
    """A message fails after this many retries, or with redeliver deaths. By default, 5."""
    redeliver_delay: float
    """Seconds before a message's third attempt, doubled for each later one. By default, 1."""


class PendingMessage(TypedDict):
    id: str
    send_id: str
    recipient: str
    expires_at: int
    age_ms: int
    waiting_for: str


class QueueInfo(TypedDict):
    agent: str
    queue: str | None
    waiting_count: int
    claimed_count: int
    byte_count: int
    oldest_age_ms: int
    consumer_count: int


class Tip(TypedDict):
    sequence_number: int
    digest: str


class Notice(TypedDict):
    tip: Tip
    home_hub: str
    issued_at: int
    encoded: str


class TaskContext(TypedDict):
    id: str
    role: Literal["requester", "worker"]
    state: TaskState | None
    deadline: int
    reason: str | None


@dataclass(frozen=True, slots=True)
class File:
    """A payload whose content the node has. The agent can send it on without an upload."""

    name: str
    """The sender's choice. It is no path, but can be any file's name."""
    size_bytes: int
    sha256: str


@dataclass(frozen=True, slots=True)
class PayloadSaver:
    """Connects a message to its client. A copy or a pickle of the message has none."""

    save_payload: Callable[["Message", StrPath, bool], Any]

    def __reduce__(self) -> tuple[type[None], tuple[()]]:
        return type(None), ()


@dataclass(slots=True)
class Message:
    """A received message and what the node verified. Times are milliseconds since the epoch."""

    agent: str
    sender: str
    sender_address: str
    id: str
    payload: Any
    """A str for text, bytes for binary data, a File, or a JSON value."""
    content_type: str | None
    headers: dict[str, str]
    sender_tip: Tip
    notice: Notice
    accepted_at: int
    expires_at: int
    reply_queue: str | None
    reply_to: str | None
    task: TaskContext | None
    redelivered: bool
    attempt: int
    """Counts from 1, and increases when a consumer with redeliver dies with the message.

    For an update that a task's handle yields, it is the worker's attempt.
    """
    send_id: str | None = None
    """Distinguishes the messages that share id because an idempotency key was used again."""
    late_reply_to: str | None = None
    """Replaces reply_to if the answered message has expired and its id now names a later one."""
    restart_count: int = 0
    """How often the message was postponed, or its task has returned here from another server."""
    has_earlier_answer: bool = False
    """For a task's redelivered request: an earlier attempt was offered an answer."""
    request_send_id: str | None = None
    """For a task's message, the send_id of the task's request."""
    index: int | None = None
    """For an update that a task's handle yields, its index in the task's transcript."""
    checkpoint: Any = None
    """For a task's request, the checkpoint with which a handler has last suspended it."""
    delegators: list[str] = field(default_factory=list)
    """The verified agents for which the sender acts, from its direct delegator to the root."""
    _saver: PayloadSaver | None = field(default=None, repr=False, compare=False)

    @classmethod
    def from_json(cls, fields: JsonObject, saver: PayloadSaver | None = None) -> Self:
        return cls(
            _saver=saver,
            delegators=fields.get("delegators", []),
            agent=fields["agent"],
            sender=fields["sender"],
            sender_address=f"{fields['sender']}@{fields['sender_hub']}",
            id=fields["id"],
            payload=decode_payload(fields["payload"]),
            content_type=fields["payload"].get("content_type"),
            headers=fields.get("headers", {}),
            sender_tip=fields["sender_tip"],
            notice=fields["notice"],
            accepted_at=fields["accepted_at"],
            expires_at=fields["expires_at"],
            reply_queue=fields.get("reply_queue"),
            reply_to=fields.get("reply_to"),
            task=fields.get("task"),
            redelivered=fields.get("redelivered", False),
            attempt=fields.get("attempt", 1),
            send_id=fields.get("send_id"),
            late_reply_to=fields.get("late_reply_to"),
            restart_count=fields.get("restart_count", 0),
            has_earlier_answer=fields.get("has_earlier_answer", False),
            request_send_id=fields.get("request_send_id"),
            index=fields.get("index"),
            checkpoint=decode_payload(fields["checkpoint"]) if "checkpoint" in fields else None,
        )

    def save_to(self, path: StrPath, *, overwrite: bool = False) -> Any:
        """Saves the payload's file, or any other payload's bytes, durably. Await it on AsyncClient.

        path appears only once it is complete. If it has other content, this raises FileExistsError.
        """
        if not self._saver:
            raise ValueError("the message is a copy, which has no client")
        return self._saver.save_payload(self, path, overwrite)

    def compute_lifetime(self) -> float:
        """Returns the seconds from its arrival to its expiry, or to its task's deadline."""
        return ((self.task["deadline"] if self.task else self.expires_at) - self.accepted_at) / 1000

    @property
    def task_state(self) -> TaskState | None:
        """The task state that this message sets, if any."""
        return self.task["state"] if self.task else None


@dataclass(slots=True)
class DeadLetter:
    """A received message that no consumer acknowledged."""

    message: Message
    reason: str
    failed_at: int
    unverified: bool
    """Its sender was restored and has revoked the key that signed it, so a thief could have too."""
    payload_damaged: bool

    @classmethod
    def from_json(cls, fields: JsonObject, saver: PayloadSaver | None = None) -> Self:
        return cls(
            message=Message.from_json(fields["message"], saver),
            reason=fields["reason"],
            failed_at=fields["failed_at"],
            unverified=fields.get("unverified", False),
            payload_damaged=fields.get("payload_damaged", False),
        )


def encode_payload(payload: object, content_type: str | None = None) -> JsonObject:
    if isinstance(payload, str):
        return {"text": payload, "content_type": content_type}
    if isinstance(payload, bytes | bytearray | memoryview):
        return {"base64": base64.b64encode(payload).decode(), "content_type": content_type}
    if isinstance(payload, File):
        return {"file": asdict(payload), "content_type": content_type}
    return {"json": payload, "content_type": content_type}


def decode_payload(fields: JsonObject) -> Any:
    if "base64" in fields:
        return base64.b64decode(fields["base64"])
    if file := fields.get("file"):
        return File(file["name"], file["size_bytes"], file["sha256"])
    return fields["text"] if "text" in fields else fields["json"]


def to_milliseconds(seconds: float | None) -> int | None:
    return None if seconds is None else round(seconds * 1000)
