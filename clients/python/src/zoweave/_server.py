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
from ._types import Message, SendOptions, ServeOptions

MessageHandler: TypeAlias = Callable[[Message], Awaitable[object]]
TaskHandler: TypeAlias = Callable[[Message, AsyncTask], Awaitable[object]]


class AsyncServer:
    """Running handlers. Closing the client closes its servers."""

    def __init__(
        self,
        sender: Sender,
        on_message: MessageHandler | None,
        on_task: TaskHandler | None,
        options: ServeOptions,
    ) -> None:
        self._sender = sender
        self._on_message = on_message
        self._on_task = on_task
        self._consumer = Consumer(sender.transport, sender.agent, options)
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
            renewal = asyncio.create_task(self._consumer.renew_lease())
            await asyncio.wait(self._handlers)
            renewal.cancel()
        await self._consumer.close()

    async def _dispatch_messages(self) -> None:
        while True:
            for message in await self._consumer.poll_messages():
                self._dispatch_message(message)

    def _dispatch_message(self, message: Message) -> None:
        context = message.task
        if context is None or context["role"] != "worker":
            self._start_handler(self._run_message_handler(message))
        elif context["state"] == "submitted":
            route = self._router.add_route(("task", context["id"]))
            acknowledge_request = partial(self._consumer.settle_message, message, "acknowledge")
            task = AsyncTask(self._sender, context["id"], route, acknowledge_request)
            handler = self._start_handler(self._run_task_handler(message, task))
            handler.add_done_callback(lambda _: task._acknowledge_request())
            task._ending.add_done_callback(partial(_cancel_interrupted_handler, handler))
        else:
            # Input for a handler that no longer runs is rejected, which fails the task.
            is_handled = self._router.route_message(message) or context["state"] == "canceled"
            self._consumer.settle_message(message, "acknowledge" if is_handled else "reject")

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
        try:
            result = await self._on_task(request, task) if self._on_task else ""
            if not task.is_finished:
                await task.send_update(result, state="completed" if self._on_task else "rejected")
        except Exception as error:
            if not (isinstance(error, ApiError) and error.code == "task_ended"):
                logger.exception("the handler of task %s failed", task.id)
        finally:
            if not (task.is_finished or task._ending.done()):
                with suppress(ZoweaveError):
                    await task.send_update(state="failed")


def _cancel_interrupted_handler(handler: asyncio.Task[None], ending: asyncio.Task[bool]) -> None:
    if ending.cancelled() or ending.result():
        handler.cancel()
