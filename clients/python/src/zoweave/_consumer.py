"""The consumer's side of exactly-once delivery.

The node offers a claimed message again after a lost response or a restart. The consumer remembers
each message's key, and hands the message to the application only the first time. It forgets a key
once the hub has confirmed the settlement and the poll that was open at that moment has returned,
since no later poll can offer the message.
"""

import asyncio
import secrets
from collections import Counter
from collections.abc import Callable
from typing import Any, Literal, TypeAlias

from ._errors import RetryLaterError, ZoweaveError
from ._lease import LeaseKeeper
from ._transport import MAX_BATCH_ITEMS, POLL_WAIT_MS, Backoff, Transport
from ._types import JsonObject, Message, ServeOptions, to_milliseconds

Settlement: TypeAlias = Literal["acknowledge", "release", "reject", "suspend"] | RetryLaterError
_Key: TypeAlias = tuple[str, str, str, str | None, int]
_KEY_FIELDS = ("agent", "sender", "id", "send_id", "restart_count")

_DEFAULT_LEASE = 15
# Seconds for which close waits for an unreachable node.
_CLOSE_TIMEOUT = 30
# A settlement frees its slot when the node receives it, so it does not wait for the answers to
# earlier ones. Only beyond this many do settlements wait, and form one batch.
_MAX_POSTED_SETTLEMENTS = 64


class Consumer:
    def __init__(
        self,
        transport: Transport,
        leases: LeaseKeeper,
        agents: list[str] | None,
        options: ServeOptions,
    ) -> None:
        self.id = secrets.token_hex(16)
        self.concurrency = options.get("concurrency", 1)
        self._leases = leases
        self._stop_renewals: Callable[[], object] | None = None
        self._lease = options.get("lease", _DEFAULT_LEASE)
        self._transport = transport
        self._request: JsonObject = {
            "consumer": self.id,
            "agents": agents,
            "queue": options.get("queue"),
            "max_in_flight": self.concurrency,
            "max_in_flight_per_agent": options.get("concurrency_per_agent"),
            "wait_ms": POLL_WAIT_MS,
            "lease_ms": to_milliseconds(self._lease),
            "redeliver": options.get("redeliver", False),
            "use_transcripts": True,
            "accept_files": True,
        }
        if "max_attempts" in options:
            self._request["max_attempts"] = options["max_attempts"]
        if "redeliver_delay" in options:
            self._request["redeliver_delay_ms"] = to_milliseconds(options["redeliver_delay"])
        self._seen_keys: set[_Key] = set()
        # The seen keys whose settlement was answered while the current poll was open.
        self._settled_keys: set[_Key] = set()
        # The seen keys that were offered again since their settlement was last posted.
        self._reoffered_keys: set[_Key] = set()
        self._poll_timeout: asyncio.Timeout | None = None
        # Both by the route of their settlement.
        self._queued_keys: dict[str, list[_Key]] = {}
        self._posted_counts: Counter[str] = Counter()
        # A task that fails stays here, so that close raises its error and releases nothing.
        self._settling: set[asyncio.Task[None]] = set()

    async def poll_messages(self) -> list[Message]:
        """Returns the messages of one poll that no earlier call returned."""
        self._stop_renewals = self._stop_renewals or self._leases.start_renewals(
            self.id, self._lease
        )
        try:
            response = await self._post_poll()
            for task in self._settling:
                if task.done():
                    task.result()
        except ZoweaveError:
            self._stop_renewals()
            self._stop_renewals = None
            raise
        self._request["cursor"] = response["cursor"]
        messages = []
        for fields in response["messages"]:
            key = _build_key(message := Message.from_json(fields, self._transport.saver))
            if key not in self._seen_keys:
                self._seen_keys.add(key)
                messages.append(message)
            else:
                self._reoffered_keys.add(key)
        return messages

    def stop_claiming(self) -> None:
        """Later polls claim only the messages of tasks that this consumer has taken."""
        self._request["max_in_flight"] = 0

    def settle_message(self, message: Message, settlement: Settlement) -> None:
        """Repeats the settlement in the background until the hub has confirmed it."""
        if isinstance(settlement, RetryLaterError):
            route = f"retry?delay_ms={to_milliseconds(settlement.delay)}"
        else:
            route = settlement
        self._queue_settlement(_build_key(message), route)

    async def close(self) -> None:
        """Waits until each settlement is confirmed, and releases the other claims."""
        try:
            await asyncio.wait_for(self._release_claims(), _CLOSE_TIMEOUT)
        finally:
            if self._stop_renewals:
                self._stop_renewals()

    async def _post_poll(self) -> Any:
        """Starts again if a settlement's answer interrupts it."""
        while True:
            if not self._reoffered_keys.isdisjoint(self._settled_keys):
                # A stale offer, or a new claim of the same message. The node knows which.
                self._request["cursor"] = None
            self._seen_keys -= self._settled_keys
            self._reoffered_keys -= self._settled_keys
            self._settled_keys.clear()
            try:
                async with asyncio.timeout(None) as self._poll_timeout:
                    return await self._transport.retry_request("POST", "/v1/inbox", self._request)
            except TimeoutError:
                pass
            finally:
                self._poll_timeout = None

    def _queue_settlement(self, key: _Key, settlement: str) -> None:
        queued_keys = self._queued_keys.setdefault(settlement, [])
        queued_keys.append(key)
        if len(queued_keys) == 1:
            task = asyncio.create_task(self._post_settlements(settlement))
            # An eager task may have finished already.
            if not task.done() or task.exception():
                self._settling.add(task)

    async def _release_claims(self) -> None:
        while self._settling:
            await asyncio.gather(*self._settling)
        await self._transport.retry_request("POST", "/v1/inbox", self._request | {"close": True})

    async def _post_settlements(self, settlement: str) -> None:
        queued_keys = self._queued_keys.setdefault(settlement, [])
        backoff = Backoff()
        while queued_keys and self._posted_counts[settlement] < _MAX_POSTED_SETTLEMENTS:
            keys = queued_keys[:MAX_BATCH_ITEMS]
            del queued_keys[:MAX_BATCH_ITEMS]
            self._reoffered_keys.difference_update(keys)
            messages = [dict(zip(_KEY_FIELDS, key, strict=True)) for key in keys]
            body = {"consumer": self.id, "messages": messages}
            self._posted_counts[settlement] += len(keys)
            response = await self._transport.retry_request("POST", f"/v1/inbox/{settlement}", body)
            self._posted_counts[settlement] -= len(keys)
            for key, status in zip(keys, response["items"], strict=True):
                if status == "unconfirmed":
                    queued_keys.append(key)
                else:
                    self._settled_keys.add(key)
            # The skipped offer may be a later claim than the one that this call ended.
            if self._poll_timeout and not self._reoffered_keys.isdisjoint(self._settled_keys):
                self._poll_timeout.reschedule(0)
                self._poll_timeout = None
            if "unconfirmed" in response["items"]:
                await backoff.sleep(ZoweaveError("its hub has not confirmed a settlement"))
        if not (queued_keys or self._posted_counts[settlement]):
            self._queued_keys.pop(settlement, None)
            del self._posted_counts[settlement]
        self._settling -= {asyncio.current_task()}


def _build_key(message: Message) -> _Key:
    return message.agent, message.sender, message.id, message.send_id, message.restart_count
