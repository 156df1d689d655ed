"""The blocking interface: the async classes, run on an event loop in a background thread.

Each method has the contract of its async namesake, and any thread may call it.
"""

import asyncio
import atexit
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, Self, Unpack

from ._agent import AsyncAgent
from ._channel import Channel, ChannelOptions
from ._client import AsyncClient
from ._delegation import AsyncSubAgent, Delegation
from ._errors import ClosedError
from ._events import Event
from ._files import save_payload
from ._loop_thread import LoopThread
from ._server import AsyncServer
from ._task import AsyncTask, WorkerTask
from ._types import (
    DeadLetter,
    File,
    JsonObject,
    Message,
    PayloadSaver,
    PendingMessage,
    QueueInfo,
    SendOptions,
    ServeOptions,
    StrPath,
    TaskOptions,
    TaskState,
)

# The length of the chunks that a task passes to the event loop before a write waits for it.
_MAX_UNAWAITED_LENGTH = 16 << 10


class Task:
    """The requester's or the worker's handle of a task. Iterate over it for the peer's messages."""

    def __init__(self, thread: LoopThread, task: AsyncTask) -> None:
        self.id, self.request_send_id = task.id, task.request_send_id
        self.interrupted = threading.Event()
        """Tells a worker's handler to return, because the requester or a node ended the task."""
        self._thread = thread
        self._task = task
        self._unawaited_length = 0

    @property
    def allows_restarts(self) -> bool:
        return self._task.allows_restarts

    @allows_restarts.setter
    def allows_restarts(self, value: bool) -> None:
        self._task.allows_restarts = value

    def send_update(
        self,
        payload: object = "",
        *,
        state: TaskState | None = None,
        headers: Mapping[str, str] | None = None,
        reply_to: str | None = None,
    ) -> None:
        self._thread.run_coroutine(
            self._task.send_update(payload, state=state, headers=headers, reply_to=reply_to)
        )

    def write(self, chunk: str | bytes) -> None:
        # A round trip to the event loop per token would limit a process to about 4,000 a second.
        writer = self._task._writer
        if writer and writer.has_room() and isinstance(chunk, str | bytes):
            self._unawaited_length += len(chunk) + 1
            if self._unawaited_length <= _MAX_UNAWAITED_LENGTH:
                return self._thread.start_function(writer.add_chunk, chunk)
        self._unawaited_length = 0
        self._thread.run_coroutine(self._task.write(chunk))

    def flush(self) -> None:
        self._thread.run_coroutine(self._task.flush())

    def suspend(
        self, question: object, checkpoint: object, *, state: TaskState = "input_required"
    ) -> None:
        self._thread.run_coroutine(self._task.suspend(question, checkpoint, state=state))

    def cancel(self) -> None:
        self._thread.run_coroutine(self._task.cancel())

    def receive_update(self) -> Message | None:
        return self._thread.run_coroutine(self._task.receive_update())

    def wait_for_result(self) -> Message:
        return self._thread.run_coroutine(self._task.wait_for_result())

    def __iter__(self) -> Iterator[Message]:
        return iter(self.receive_update, None)


class Server:
    """Running handlers. Closing the client closes its servers."""

    def __init__(self, thread: LoopThread, server: AsyncServer) -> None:
        self._thread = thread
        self._server = server

    def wait_closed(self) -> None:
        self._thread.run_coroutine(self._server.wait_closed())

    def close(self, *, cancel_handlers: bool = False) -> None:
        self._thread.run_coroutine(self._server.close(cancel_handlers=cancel_handlers))


class Agent:
    """Calls continue across restarts of the node. A send is repeated for up to five minutes."""

    def __init__(self, thread: LoopThread, agent: AsyncAgent) -> None:
        self.name, self.id, self.address = agent.name, agent.id, agent.address
        self._thread = thread
        self._agent = agent

    def send(self, to: str, payload: object, **options: Unpack[SendOptions]) -> str:
        return self._thread.run_coroutine(self._agent.send(to, payload, **options))

    def start_send(self, to: str, payload: object, **options: Unpack[SendOptions]) -> Future[str]:
        """Sends in the background, in the order of the calls. Do not modify payload afterwards."""
        return self._thread.start_application_call(self._agent.send(to, payload, **options))

    def submit(self, to: str, payload: object, **options: Unpack[SendOptions]) -> str:
        return self._thread.run_coroutine(self._agent.submit(to, payload, **options))

    def send_file(
        self, to: str, path: StrPath, *, name: str | None = None, **options: Unpack[SendOptions]
    ) -> str:
        return self._thread.run_coroutine(self._agent.send_file(to, path, name=name, **options))

    def submit_file(
        self, to: str, path: StrPath, *, name: str | None = None, **options: Unpack[SendOptions]
    ) -> str:
        return self._thread.run_coroutine(self._agent.submit_file(to, path, name=name, **options))

    def upload_file(self, path: StrPath, *, name: str | None = None) -> File:
        return self._thread.run_coroutine(self._agent.upload_file(path, name=name))

    def wait_for_outcome(self, message_id: str, *, send_id: str | None = None) -> None:
        self._thread.run_coroutine(self._agent.wait_for_outcome(message_id, send_id=send_id))

    def cancel_message(self, message_id: str) -> bool:
        return self._thread.run_coroutine(self._agent.cancel_message(message_id))

    def list_pending_messages(self, limit: int = 1000) -> list[PendingMessage]:
        return self._thread.run_coroutine(self._agent.list_pending_messages(limit))

    def request(self, to: str, payload: object, **options: Unpack[SendOptions]) -> Message:
        return self._thread.run_coroutine(self._agent.request(to, payload, **options))

    def open_task(self, to: str, payload: object, **options: Unpack[TaskOptions]) -> Task:
        task = self._thread.run_coroutine(self._agent.open_task(to, payload, **options))
        return Task(self._thread, task)

    def resume_task(
        self, task_id: str, *, index: int | None = None, request_send_id: str | None = None
    ) -> Task:
        call = self._agent.resume_task(task_id, index=index, request_send_id=request_send_id)
        return Task(self._thread, self._thread.run_coroutine(call))

    def create_channel(self, name: str, **options: Unpack[ChannelOptions]) -> Channel:
        channel = self._thread.run_coroutine(self._agent.create_channel(name, **options))
        return Channel(self._thread, channel)

    def join_channel(self, address: str) -> Channel:
        return Channel(self._thread, self._thread.run_coroutine(self._agent.join_channel(address)))

    def list_dead_letters(self, limit: int = 1000) -> list[DeadLetter]:
        return self._thread.run_coroutine(self._agent.list_dead_letters(limit))

    def list_queues(self) -> list[QueueInfo]:
        return self._thread.run_coroutine(self._agent.list_queues())

    def serve(
        self,
        on_message: Callable[[Message], object] | None = None,
        *,
        on_task: Callable[[Message, Task], object] | None = None,
        **options: Unpack[ServeOptions],
    ) -> Server:
        """Starts running handlers on a thread pool."""

        return _start_server(self._thread, self._agent.serve, on_message, on_task, options)


class SubAgent(Agent):
    """It retires at expires_at, or after close. Its client then holds nothing of it."""

    def __init__(self, thread: LoopThread, agent: AsyncSubAgent) -> None:
        super().__init__(thread, agent)
        self.token, self.expires_at = agent.token, agent.expires_at
        self._sub_agent = agent

    def close(self) -> None:
        self._thread.run_coroutine(self._sub_agent.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Client:
    """Close it so that its last acknowledgements are sent."""

    def __init__(self, url: str | Sequence[str] | None = None, token: str | None = None) -> None:
        """The arguments are those of AsyncClient."""
        self._thread = LoopThread()
        try:
            self._client = self._thread.run_function(lambda: AsyncClient(url, token))
        except ValueError:
            self._thread.stop()
            raise
        self._client._transport.saver = PayloadSaver(self._save_payload)
        atexit.register(self._finish_handlers)

    def open_agent(self, name: str) -> Agent:
        return Agent(self._thread, self._thread.run_coroutine(self._client.open_agent(name)))

    def create_sub_agents(
        self, parent: str, count: int = 1, *, ttl: float = 3600
    ) -> list[SubAgent]:
        call = self._client.create_sub_agents(parent, count, ttl=ttl)
        return [SubAgent(self._thread, agent) for agent in self._thread.run_coroutine(call)]

    def issue_delegation(
        self, agent: str, delegate: str, *, ttl: float | None = None
    ) -> Delegation:
        return self._thread.run_coroutine(self._client.issue_delegation(agent, delegate, ttl=ttl))

    def revoke_delegation(self, agent: str, delegate: str) -> None:
        self._thread.run_coroutine(self._client.revoke_delegation(agent, delegate))

    def set_chain(self, agent: str, chain: str | None) -> Delegation:
        return self._thread.run_coroutine(self._client.set_chain(agent, chain))

    def serve(
        self,
        on_message: Callable[[Message], object] | None = None,
        *,
        on_task: Callable[[Message, Task], object] | None = None,
        agents: Sequence[str] | None = None,
        **options: Unpack[ServeOptions],
    ) -> Server:
        serve = partial(self._client.serve, agents=agents)
        return _start_server(self._thread, serve, on_message, on_task, options)

    def follow_events(
        self, *, types: Sequence[str] = (), agent: str | None = None
    ) -> Iterator[Event]:
        stream = self._thread.run_coroutine(self._client.follow_events(types=types, agent=agent))
        return iter(lambda: self._thread.run_coroutine(stream.__anext__()), None)

    def call_api(self, method: str, path: str, body: JsonObject | None = None) -> Any:
        return self._thread.run_coroutine(self._client.call_api(method, path, body))

    def close(self, *, cancel_handlers: bool = False) -> None:
        try:
            self._thread.run_coroutine(self._client.close(cancel_handlers=cancel_handlers))
        except ClosedError:
            pass
        finally:
            self._thread.stop()
            if not self._thread.handler_pool.unfinished_count:
                atexit.unregister(self._finish_handlers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        self.close(cancel_handlers=error_type is not None)

    def _save_payload(self, message: Message, path: StrPath, overwrite: bool) -> None:
        self._thread.run_coroutine(save_payload(self._client._transport, message, path, overwrite))

    def _finish_handlers(self) -> None:
        """The process does not exit in the middle of a handler."""
        if self._thread.handler_pool.unfinished_count:
            self.close()
            self._thread.handler_pool.shutdown()


def _start_server(
    thread: LoopThread,
    serve: Callable[..., AsyncServer],
    on_message: Callable[[Message], object] | None,
    on_task: Callable[[Message, Task], object] | None,
    options: ServeOptions,
) -> Server:
    async def run_message_handler(message: Message) -> object:
        assert on_message
        return await thread.start_handler(on_message, message)

    async def run_task_handler(request: Message, async_task: AsyncTask) -> object:
        assert on_task
        assert isinstance(async_task, WorkerTask)
        task = Task(thread, async_task)
        handler = thread.start_handler(on_task, request, task)
        try:
            return await asyncio.shield(handler)
        except asyncio.CancelledError:
            task.interrupted.set()
            # The thread occupies its slot until it returns. Only cancel_handlers abandons it.
            if async_task._ending.done():
                with suppress(Exception):
                    await handler
            handler.cancel()
            raise

    def start_server() -> AsyncServer:
        return serve(
            run_message_handler if on_message else None,
            on_task=run_task_handler if on_task else None,
            **options,
        )

    # An exiting interpreter starts no thread, so the first one starts now.
    thread.handler_pool.submit(lambda: None)
    return Server(thread, thread.run_function(start_server))
