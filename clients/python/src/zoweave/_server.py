"""Runs an application's handlers, once per message and once per task."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any, TypeAlias

from ._consumer import Consumer
from ._errors import ApiError, ZoweaveError
from ._router import Router
from ._sender import Sender
from ._task import AsyncTask
from ._transport import logger
from ._types import Message, SendOptions

MessageHandler: TypeAlias = Callable[[Message], Awaitable[object]]
TaskHandler: TypeAlias = Callable[[Message, AsyncTask], Awaitable[object]]


class AsyncServer:
    """Running handlers. Closing the client closes its servers."""

    def __init__(
        self,
        sender: Sender,
        consumer: Consumer,
        on_message: MessageHandler | None,
        on_task: TaskHandler | None,
    ) -> None:
        self._sender = sender
        self._on_message = on_message
        self._on_task = on_task
        self._consumer = consumer
        self._router = Router()
        self._handlers: set[asyncio.Task[None]] = set()
        self._polling = asyncio.create_task(self._dispatch_messages())
        self._running = asyncio.create_task(self._run_until_closed())

    async def wait_closed(self) -> None:
        """Serves until the server is closed. Raises if the node refuses to be polled."""
        await asyncio.shield(self._running)

    async def close(self, *, cancel_handlers: bool = False) -> None:
        """Starts no further handler, and waits until the running ones are settled."""
        self._polling.cancel()
        if cancel_handlers:
            # A handler that is cancelled before its first step could not settle its message.
            await asyncio.sleep(0)
            for handler in self._handlers:
                handler.cancel()
        await self.wait_closed()

    async def _run_until_closed(self) -> None:
        await asyncio.wait([self._polling])
        if not self._polling.cancelled():
            logger.error(
                "the server of %s stopped: %s", self._sender.agent, self._polling.exception()
            )
            self._polling.result()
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
        if context and context["role"] != "worker":
            context = None
        if context and context["state"] != "submitted":
            # Input for a handler that no longer runs is rejected, which fails the task.
            is_handled = self._router.route_message(message) or context["state"] == "canceled"
            self._consumer.settle_message(message, "acknowledge" if is_handled else "reject")
        elif self._polling.done():
            self._consumer.settle_message(message, "release")
        elif context:
            route = self._router.add_route(("task", context["id"]))
            task = AsyncTask(self._sender, context["id"], route)
            handler = self._start_handler(self._run_task_handler(message, task))
            # The claim keeps the task with this consumer, and fails it if this process dies.
            handler.add_done_callback(
                lambda _: self._consumer.settle_message(message, "acknowledge")
            )
            task._ending.add_done_callback(partial(_cancel_interrupted_handler, handler))
        else:
            self._start_handler(self._run_message_handler(message))

    def _start_handler(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        handler = asyncio.create_task(coroutine)
        self._handlers.add(handler)
        handler.add_done_callback(self._handlers.remove)
        return handler

    async def _run_message_handler(self, message: Message) -> None:
        is_handled = False
        try:
            if self._on_message:
                reply = await self._on_message(message)
                if reply is not None and message.reply_queue:
                    options: SendOptions = {"queue": message.reply_queue, "reply_to": message.id}
                    await self._sender.submit_message(message.sender_address, reply, options)
                is_handled = True
        except Exception:
            logger.exception("the handler of message %s failed", message.id)
        finally:
            self._consumer.settle_message(message, "acknowledge" if is_handled else "reject")

    async def _run_task_handler(self, request: Message, task: AsyncTask) -> None:
        code = None
        try:
            result = await self._on_task(request, task) if self._on_task else ""
            if not task.is_finished:
                await task.send_update(result, state="completed" if self._on_task else "rejected")
        except Exception as error:
            code = error.code if isinstance(error, ApiError) else None
            if code != "task_ended":
                logger.exception("the handler of task %s failed", task.id)
        finally:
            if not (task.is_finished or task._ending.done()):
                reason = "too_large" if code == "too_large" else "handler_error"
                with suppress(ZoweaveError):
                    await task._submit_update({"state": "failed", "reason": reason}, {})


def _cancel_interrupted_handler(handler: asyncio.Task[None], ending: asyncio.Task[bool]) -> None:
    if ending.cancelled() or ending.result():
        handler.cancel()
