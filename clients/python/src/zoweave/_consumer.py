"""The consumer's side of exactly-once delivery.

The node offers a claimed message again after a lost response or a restart. The consumer remembers
each message's key, and hands the message to the application only the first time. It forgets a key
once the hub has confirmed the settlement and the poll that was open at that moment has returned,
since no later poll can offer the message.
"""

import asyncio
import secrets
from typing import Literal, TypeAlias

from ._transport import MAX_BATCH_ITEMS, POLL_WAIT_MS, Backoff, Transport
from ._types import JsonObject, Message, ServeOptions, to_milliseconds

Settlement: TypeAlias = Literal["acknowledge", "release", "reject"]
_Key: TypeAlias = tuple[str, str]
"""A sender and a message id."""

_DEFAULT_LEASE = 15
# Seconds for which close waits for an unreachable node.
_CLOSE_TIMEOUT = 30


class Consumer:
    def __init__(self, transport: Transport, agent: str, options: ServeOptions) -> None:
        self._transport = transport
        self._agent = agent
        self._request: JsonObject = {
            "consumer": secrets.token_hex(16),
            "agents": [agent],
            "queue": options.get("queue"),
            "max_in_flight": options.get("concurrency", 1),
            "wait_ms": POLL_WAIT_MS,
            "lease_ms": to_milliseconds(options.get("lease", _DEFAULT_LEASE)),
            "redeliver": options.get("redeliver", False),
        }
        self._seen_keys: set[_Key] = set()
        # The seen keys whose settlement was answered while the current poll was open.
        self._settled_keys: set[_Key] = set()
        self._queued_keys: dict[Settlement, list[_Key]] = {}
        # A task that fails stays here, so that close raises its error and releases nothing.
        self._settling: dict[Settlement, asyncio.Task[None]] = {}

    async def poll_messages(self) -> list[Message]:
        """Returns the messages of one poll that no earlier call returned."""
        response = await self._transport.retry_request("POST", "/v1/inbox", self._request)
        for task in self._settling.values():
            if task.done():
                task.result()
        self._request["cursor"] = response["cursor"]
        messages = []
        for fields in response["messages"]:
            key = (fields["sender"], fields["id"])
            if key not in self._seen_keys:
                self._seen_keys.add(key)
                messages.append(Message.from_json(fields))
            elif key in self._settled_keys:
                # A stale offer, or a new claim of a retried dead letter. The node knows which.
                self._request["cursor"] = None
        self._seen_keys -= self._settled_keys
        self._settled_keys.clear()
        return messages

    async def renew_lease(self) -> None:
        """Keeps the unsettled claims and makes no new one, until it is cancelled."""
        self._request["max_in_flight"] = 0
        while True:
            await self.poll_messages()

    def settle_message(self, message: Message, settlement: Settlement) -> None:
        """Repeats the settlement in the background until the hub has confirmed it."""
        self._queued_keys.setdefault(settlement, []).append((message.sender, message.id))
        if settlement not in self._settling:
            self._settling[settlement] = asyncio.create_task(self._post_settlements(settlement))

    async def close(self) -> None:
        """Waits until each settlement is confirmed, and releases the other claims."""
        # Without a cursor, the node also lists the claims of a response that never arrived.
        request = self._request | {"cursor": None, "max_in_flight": 0, "wait_ms": 0}
        async with asyncio.timeout(_CLOSE_TIMEOUT):
            while True:
                await asyncio.gather(*self._settling.values())
                response = await self._transport.retry_request("POST", "/v1/inbox", request)
                if not response["messages"]:
                    return
                for fields in response["messages"]:
                    self.settle_message(Message.from_json(fields), "release")

    async def _post_settlements(self, settlement: Settlement) -> None:
        queued_keys = self._queued_keys[settlement]
        backoff = Backoff()
        while queued_keys:
            keys = queued_keys[:MAX_BATCH_ITEMS]
            del queued_keys[:MAX_BATCH_ITEMS]
            messages = [{"agent": self._agent, "sender": key[0], "id": key[1]} for key in keys]
            body = {"consumer": self._request["consumer"], "messages": messages}
            response = await self._transport.retry_request("POST", f"/v1/inbox/{settlement}", body)
            for key, status in zip(keys, response["items"], strict=True):
                if status == "unconfirmed":
                    queued_keys.append(key)
                else:
                    self._settled_keys.add(key)
            if "unconfirmed" in response["items"]:
                await backoff.sleep("its hub has not confirmed a settlement")
        del self._settling[settlement]
