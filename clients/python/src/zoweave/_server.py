"""Runs an application's handlers, once per message and once per task."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, TypeAlias

from ._consumer import Consumer, Settlement
from ._errors import ApiError, RetryLaterError, UnconfirmedError, ZoweaveError
from ._sender import Sender
from ._task import AsyncTask, WorkerTask
from ._tracing import trace_handler
from ._transport import logger
from ._types import Message

MessageHandler: TypeAlias = Callable[[Message], Awaitable[object]]
TaskHandler: TypeAlias = Callable[[Message, AsyncTask], Awaitable[object]]

# Seconds for which a cancelled close waits until its handlers' failures are reported.
_ABORT_TIMEOUT = 5


class AsyncServer:
    """Running handlers. Closing the client closes its servers."""

    def __init__(
        self,
        get_sender: Callable[[str], Sender],
        consumer: Consumer,
        on_message: MessageHandler | None,
        on_task: TaskHandler | None,
    ) -> None:
        self._get_sender = get_sender
        self._on_message = on_message
        self._on_task = on_task
        self._consumer = consumer
        # The node's limit does not count a handler whose claim it has lost, as in a restore.
        self._waiting: deque[tuple[Message, WorkerTask | None]] = deque()
        self._is_stopping = False
        self._handlers: set[asyncio.Task[None]] = set()
        self._polling = asyncio.create_task(self._dispatch_messages())
        self._running = asyncio.create_task(self._run_until_closed())

    async def wait_closed(self) -> None:
        """Serves until the server is closed. Raises if the node refuses to be polled."""
        await asyncio.shield(self._running)

    async def close(self, *, cancel_handlers: bool = False) -> None:
        """Starts no further handler, and waits until the running ones are settled."""
        self._stop_claiming()
        if cancel_handlers:
            await self._cancel_handlers()
        await self.wait_closed()

    def _stop_claiming(self) -> None:
        self._is_stopping = True
        self._polling.cancel()
        self._start_waiting_handlers()

    async def _cancel_handlers(self) -> None:
        # A handler that is cancelled before its first step could not settle its message.
        await asyncio.sleep(0)
        for handler in self._handlers:
            handler.cancel()

    async def _run_until_closed(self) -> None:
        await asyncio.wait([self._polling])
        if not self._polling.cancelled() and (error := self._polling.exception()):
            logger.error("a server has stopped: %s", error)
            self._waiting.clear()
            raise error
        if self._handlers:
            self._consumer.stop_claiming()
            draining = asyncio.create_task(self._dispatch_messages())
            await asyncio.wait(self._handlers)
            draining.cancel()
        await self._consumer.close()

    async def _dispatch_messages(self) -> None:
        while True:
            for message in await self._consumer.poll_messages():
                self._dispatch_message(message)
            # Quick handlers finish first, so their settlements share a write with the next poll.
            await asyncio.sleep(0)

    def _dispatch_message(self, message: Message) -> None:
        context = message.task
        if not context or context["role"] != "worker":
            self._waiting.append((message, None))
        elif context["state"] == "submitted":
            task = WorkerTask(self._get_sender(message.agent), context["id"], message)
            self._waiting.append((message, task))
        else:
            # Another consumer has left this task. Rejecting its input fails it, if it is open.
            is_input = context["state"] != "canceled"
            self._consumer.settle_message(message, "reject" if is_input else "acknowledge")
        self._start_waiting_handlers()

    def _start_waiting_handlers(self) -> None:
        while self._waiting and (
            self._is_stopping or len(self._handlers) < self._consumer.concurrency
        ):
            message, task = self._waiting.popleft()
            if self._is_stopping or (task and task._ending.done()):
                self._consumer.settle_message(message, "release")
            elif not task:
                self._start_handler(self._run_message_handler(message))
            else:
                handler = self._start_handler(self._run_task_handler(message, task))
                # The claim keeps the task with this consumer, and fails it if this process dies.
                handler.add_done_callback(partial(self._finish_task, message, task))
                task._ending.add_done_callback(partial(_cancel_interrupted_handler, handler))

    def _start_handler(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        handler = asyncio.create_task(coroutine)
        self._handlers.add(handler)
        handler.add_done_callback(self._remove_handler)
        return handler

    def _remove_handler(self, handler: asyncio.Task[None]) -> None:
        self._handlers.remove(handler)
        self._start_waiting_handlers()

    def _finish_task(self, request: Message, task: WorkerTask, _: object) -> None:
        """A rejection makes the node fail a task that would stay open without a handler."""
        settlement: Settlement = "acknowledge" if task._has_ended else task._settlement
        self._consumer.settle_message(request, settlement)
        task._ending.cancel()

    async def _run_message_handler(self, message: Message) -> None:
        settlement: Settlement = "reject"
        try:
            if self._on_message:
                with trace_handler(message):
                    reply = await self._on_message(message)
                if reply is not None and message.reply_queue:
                    await self._submit_reply(message, reply)
                settlement = "acknowledge"
        except RetryLaterError as retry:
            settlement = retry
        except Exception:
            logger.exception("the handler of message %s failed", message.id)
        finally:
            self._consumer.settle_message(message, settlement)

    async def _submit_reply(self, request: Message, reply: object) -> None:
        try:
            await self._get_sender(request.agent).submit_reply(request, reply)
        except ZoweaveError as error:
            cause = error.__cause__ if isinstance(error, UnconfirmedError) else error
            if not (isinstance(cause, ZoweaveError) and cause.is_transient):
                raise
            logger.error("message %s expired before the node took its reply: %s", request.id, error)

    async def _run_task_handler(self, request: Message, task: WorkerTask) -> None:
        code = None
        try:
            with trace_handler(request):
                result = await self._on_task(request, task) if self._on_task else ""
            if task._is_suspended:
                task._settlement = "suspend"
            elif not task.is_finished:
                await task.send_update(result, state="completed" if self._on_task else "rejected")
        except RetryLaterError as retry:
            # No chunk of this attempt may follow one of the next.
            with suppress(ZoweaveError):
                await task._flush_now()
            task._settlement = retry
        except Exception as error:
            code = error.code if isinstance(error, ApiError) else None
            if not (code == "task_ended" and task._has_ended):
                logger.exception("the handler of task %s failed", task.id)
        finally:
            if not task._has_ended and task._settlement == "reject":
                reason = "too_large" if code == "too_large" else "handler_error"
                with suppress(ZoweaveError):
                    await task._flush_now()
                with suppress(ZoweaveError):
                    await task._submit_update({"state": "failed", "reason": reason}, {})


async def close_servers(servers: list[AsyncServer], cancel_handlers: bool) -> None:
    """Closes all servers at once. If it is cancelled, so are their handlers."""
    for server in servers:
        server._stop_claiming()
    closings = (server.close(cancel_handlers=cancel_handlers) for server in servers)
    try:
        results = await asyncio.gather(*closings, return_exceptions=True)
    except asyncio.CancelledError:
        for server in servers:
            await server._cancel_handlers()
        await asyncio.wait([server._running for server in servers], timeout=_ABORT_TIMEOUT)
        raise
    for error in filter(None, results):
        raise error


def _cancel_interrupted_handler(handler: asyncio.Task[None], ending: asyncio.Task[bool]) -> None:
    if ending.cancelled() or ending.result():
        handler.cancel()
