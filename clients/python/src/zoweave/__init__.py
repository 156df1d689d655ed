"""Client of a Zoweave node: sealed, exactly-once messages and tasks between agents."""

from ._agent import AsyncAgent
from ._blocking import Agent, Client, Server, SubAgent, Task
from ._channel import AsyncChannel, Channel, ChannelOptions, Post, PostOptions, PostPage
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
    "AsyncChannel",
    "AsyncClient",
    "AsyncServer",
    "AsyncSubAgent",
    "AsyncTask",
    "Channel",
    "ChannelOptions",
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
    "Post",
    "PostOptions",
    "PostPage",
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
