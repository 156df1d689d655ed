"""Acting as one agent: messages, requests, tasks and handlers."""

import asyncio
import re
import secrets
from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial
from typing import Unpack, cast
from urllib.parse import quote

from ._channel import AsyncChannel, ChannelOptions
from ._consumer import Consumer
from ._errors import ApiError, mark_as_submitted
from ._files import submit_file, upload_file
from ._lease import LeaseKeeper
from ._replies import ReplyQueue, ReplyRoute
from ._sender import Sender
from ._server import AsyncServer, MessageHandler, TaskHandler
from ._task import AsyncTask
from ._transport import MAX_BATCH_ITEMS
from ._types import (
    DeadLetter,
    File,
    JsonObject,
    Message,
    PendingMessage,
    QueueInfo,
    SendOptions,
    ServeOptions,
    StrPath,
    TaskOptions,
)

_DEFAULT_REQUEST_TTL = 60


class AsyncAgent:
    """Calls continue across restarts of the node. A send is repeated for up to five minutes.

    Cancelling a call stops its repetition. What the node has already stored is still delivered.
    """

    def __init__(self, sender: Sender, leases: LeaseKeeper, info: JsonObject) -> None:
        self.name: str = info["name"]
        self.id: str = info["id"]
        self.address: str = info["address"]
        self._sender = sender
        self._create_consumer = partial(Consumer, sender.transport, leases, [self.name])
        self._replies = ReplyQueue(self._create_consumer)
        # No consumer polls it. It tells the tasks of this handle from those that it must resume.
        self._task_queue = secrets.token_hex(16)
        self._servers: list[AsyncServer] = []
        # The send ids of the last listing, by message id and this handle's send id at that time.
        self._listed_send_ids: dict[tuple[str, str | None], str | None] = {}

    async def send(self, to: str, payload: object, **options: Unpack[SendOptions]) -> str:
        """Returns the message's id once it is delivered. Raises DeliveryError if it fails."""
        message_id = await self._sender.submit_message(to, payload, options)
        with mark_as_submitted():
            await self.wait_for_outcome(message_id)
        return message_id

    async def submit(self, to: str, payload: object, **options: Unpack[SendOptions]) -> str:
        """Returns the message's id once it is durable in the node's outbox."""
        return await self._sender.submit_message(to, payload, options)

    async def send_file(
        self, to: str, path: StrPath, *, name: str | None = None, **options: Unpack[SendOptions]
    ) -> str:
        """As send, for a file of any size. A repeated call continues an interrupted upload."""
        message_id = await self.submit_file(to, path, name=name, **options)
        with mark_as_submitted():
            await self.wait_for_outcome(message_id)
        return message_id

    async def submit_file(
        self, to: str, path: StrPath, *, name: str | None = None, **options: Unpack[SendOptions]
    ) -> str:
        """Returns the message's id once the node has the message and the whole file."""
        submit_message = partial(self._sender.submit_message, to)
        transport = self._sender.transport
        return await submit_file(transport, self.name, path, name, options, submit_message)

    async def upload_file(self, path: StrPath, *, name: str | None = None) -> File:
        """Returns a payload for one message, reply or task, which must follow within an hour."""
        return await upload_file(self._sender.transport, self.name, path, name)

    async def wait_for_outcome(self, message_id: str, *, send_id: str | None = None) -> None:
        """Waits until a submitted message is delivered. Raises DeliveryError if it fails.

        send_id, from list_pending_messages, selects among the messages that have used the same
        idempotency key. The default is this handle's last one.
        """
        # The node would refuse the whole query that the id shares with other calls.
        if not re.fullmatch("[0-9a-f]{32}", message_id := str(message_id).strip().lower()):
            raise ApiError("invalid_request", f"{message_id = } is not 32 hexadecimal digits")
        if send_id is not None and not re.fullmatch("[0-9a-f]{16}", send_id):
            raise ApiError("invalid_request", f"{send_id = } is not 16 hexadecimal digits")
        if error := await self._sender.tracker.wait_for_message(message_id, send_id):
            raise error

    async def cancel_message(self, message_id: str) -> bool:
        """Ends a pending message. Returns whether it is certain that no handler got it."""
        path = f"/v1/agents/{self.name}/messages/{quote(message_id, safe='')}"
        own_send_id = self._sender.tracker.get_send_id(message_id.lower())
        if send_id := own_send_id and self._listed_send_ids.get(
            (message_id.lower(), own_send_id), own_send_id
        ):
            path += f"?send_id={send_id}"
        outcome = await self._sender.transport.retry_request("DELETE", path)
        return outcome.get("failure", {}).get("may_have_been_processed") is False

    async def list_pending_messages(self, limit: int = 1000) -> list[PendingMessage]:
        path = f"/v1/outbox/messages?agent={self.name}&limit={limit}"
        items = (await self._sender.transport.retry_request("GET", path))["items"]
        get_send_id = self._sender.tracker.get_send_id
        self._listed_send_ids = {
            (item["id"], get_send_id(item["id"])): item.get("send_id") for item in items
        }
        return list(items)

    async def request(self, to: str, payload: object, **options: Unpack[SendOptions]) -> Message:
        """Returns the recipient's reply. Raises TimeoutError after ttl, by default 60 seconds."""
        async with asyncio.timeout(options.setdefault("ttl", _DEFAULT_REQUEST_TTL)):
            with self._replies.open_reply_route(options.get("idempotency_key")) as route:
                with self._replies.expect_route() as call_number:
                    message_id = await self._sender.submit_message(
                        to, payload, options, self._replies.name
                    )
                    self._replies.add_reply_route(message_id, route, call_number)
                watcher = asyncio.create_task(self._report_failure(message_id, route))
                try:
                    with mark_as_submitted():
                        return await route.wait_for_reply(await self._get_recipient(to, message_id))
                finally:
                    watcher.cancel()

    async def open_task(
        self, to: str, payload: object, **options: Unpack[TaskOptions]
    ) -> AsyncTask:
        """With the idempotency_key of an earlier call, it resumes that call's task."""
        info = await self._sender.submit_task(to, payload, options, self._task_queue)
        is_new = (info["state"], info.get("queue")) == ("submitted", self._task_queue)
        if "idempotency_key" in options and not is_new:
            with mark_as_submitted():
                return await self.resume_task(
                    info["id"], request_send_id=info.get("request_send_id")
                )
        return AsyncTask._from_opening(self._sender, info)

    async def resume_task(
        self, task_id: str, *, index: int | None = None, request_send_id: str | None = None
    ) -> AsyncTask:
        """Takes over a task that another handle or an earlier process opened.

        The handle yields the updates from index on, by default the unread ones. It also yields the
        open question or the result if that precedes them.
        """
        # The node would refuse the whole poll that the read shares with other tasks.
        if index is not None and not (type(index) is int and 0 <= index < 1 << 64):
            raise ApiError("invalid_request", f"{index = } is not an unsigned 64-bit integer")
        details = await self._sender.take_over_task(task_id.strip().lower(), request_send_id)
        return AsyncTask._from_details(self._sender, details, index)

    async def create_channel(self, name: str, **options: Unpack[ChannelOptions]) -> AsyncChannel:
        """Creates a channel that this agent owns. An existing one is returned unchanged."""
        return await AsyncChannel._create(self._sender.transport, self.name, name, options)

    async def join_channel(self, address: str) -> AsyncChannel:
        """Waits until the owner of OWNER/NAME has admitted this agent, or raises not_member."""
        return await AsyncChannel._join(self._sender.transport, self.name, address)

    async def list_queues(self) -> list[QueueInfo]:
        """Returns the backlog of this agent's queues, the one with the oldest message first."""
        return [cast(QueueInfo, item) async for item in self._read_pages("/v1/inbox/queues")]

    async def list_dead_letters(self, limit: int = 1000) -> list[DeadLetter]:
        """Returns up to limit of this agent's dead letters, with their payloads."""
        letters: list[DeadLetter] = []
        async with aclosing(self._read_pages("/v1/inbox/dead-letters")) as items:
            while len(letters) < limit and (item := await anext(items, None)):
                letters.append(DeadLetter.from_json(item, self._sender.transport.saver))
        return letters

    async def _read_pages(self, path: str) -> AsyncGenerator[JsonObject, None]:
        path, after = f"{path}?agent={self.name}&limit={MAX_BATCH_ITEMS}&accept_files=true", ""
        while True:
            page = await self._sender.transport.retry_request("GET", path + after)
            for item in page["items"]:
                yield item
            if not page["next"]:
                return
            after = f"&after={quote(page['next'], safe='')}"

    def serve(
        self,
        on_message: MessageHandler | None = None,
        *,
        on_task: TaskHandler | None = None,
        **options: Unpack[ServeOptions],
    ) -> AsyncServer:
        """Starts running handlers in the background. What has no handler is rejected.

        A message is acknowledged when on_message returns. If its sender awaits a reply, a result
        other than None is sent as the reply. An exception rejects the message.

        The result of on_task completes the task, and an exception fails it. on_task is cancelled
        if the requester or a node ends the task first. No exception's text is sent to the peer.
        """
        consumer = self._create_consumer(options)
        self._servers.append(AsyncServer(lambda _: self._sender, consumer, on_message, on_task))
        return self._servers[-1]

    async def _report_failure(self, message_id: str, route: ReplyRoute) -> None:
        if error := await self._sender.tracker.wait_for_message(message_id):
            route.set_error(error)

    async def _get_recipient(self, address: str, message_id: str) -> str:
        if "@" in address:
            return address.strip().partition("@")[0]
        path = f"/v1/agents/{self.name}/messages/{message_id}"
        return str((await self._sender.transport.retry_request("GET", path))["recipient"])
