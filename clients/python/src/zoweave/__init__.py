"""Client of a Zoweave node: sealed, exactly-once messages and tasks between agents."""

from ._agent import AsyncAgent
from ._blocking import Agent, Client, Server, SubAgent, Task
from ._client import AsyncClient
from ._delegation import AsyncSubAgent, Delegation
from ._errors import (
    ApiError,
    ClosedError,
    DeliveryError,
    NodeConnectionError,
    RetryLaterError,
    TaskError,
    TaskRestartedError,
    UnconfirmedError,
    ZoweaveError,
)
from ._events import Event, EventStream
from ._server import AsyncServer
from ._task import AsyncTask
from ._types import (
    DeadLetter,
    File,
    Message,
    Notice,
    PendingMessage,
    QueueInfo,
    SendOptions,
    ServeOptions,
    TaskContext,
    TaskOptions,
    TaskState,
    Tip,
)

__all__ = [
    "Agent",
    "ApiError",
    "AsyncAgent",
    "AsyncClient",
    "AsyncServer",
    "AsyncSubAgent",
    "AsyncTask",
    "Client",
    "ClosedError",
    "DeadLetter",
    "Delegation",
    "DeliveryError",
    "Event",
    "EventStream",
    "File",
    "Message",
    "NodeConnectionError",
    "Notice",
    "PendingMessage",
    "QueueInfo",
    "RetryLaterError",
    "SendOptions",
    "ServeOptions",
    "Server",
    "SubAgent",
    "Task",
    "TaskContext",
    "TaskError",
    "TaskOptions",
    "TaskRestartedError",
    "TaskState",
    "Tip",
    "UnconfirmedError",
    "ZoweaveError",
]
