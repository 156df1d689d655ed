"""Renews consumers' leases from another thread, so that a handler may block its event loop."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from ._errors import ZoweaveError
from ._loop_thread import LoopThread
from ._transport import Transport

# A lease survives the loss of one renewal.
_RENEWALS_PER_LEASE = 3
# An unanswered renewal is repeated at this rate, since its connection may be silently broken.
_ATTEMPTS_PER_LEASE = 12


class LeaseKeeper:
    """One client's renewals. Its thread starts with the first consumer."""

    def __init__(self, transport: Transport) -> None:
        """Only the keeper may use transport."""
        self._transport = transport
        self._thread: LoopThread | None = None

    def start_renewals(self, consumer: str, lease: float) -> Callable[[], object]:
        """Returns the function that stops them."""
        self._thread = self._thread or LoopThread()
        return self._thread.start_coroutine(self._renew_lease(consumer, lease)).cancel

    def close(self) -> None:
        if self._thread:
            self._thread.run_coroutine(self._transport.close())
            self._thread.stop()
            self._thread = None

    async def _renew_lease(self, consumer: str, lease: float) -> None:
        async with asyncio.TaskGroup() as attempts:
            while True:
                await asyncio.sleep(lease / _RENEWALS_PER_LEASE - lease / _ATTEMPTS_PER_LEASE)
                is_renewed = asyncio.Event()
                while not is_renewed.is_set():
                    attempts.create_task(self._post_renewal(consumer, lease, is_renewed))
                    await asyncio.sleep(lease / _ATTEMPTS_PER_LEASE)
                    if not is_renewed.is_set():
                        self._transport.close_idle_connections()

    async def _post_renewal(self, consumer: str, timeout: float, is_renewed: asyncio.Event) -> None:
        request = {"consumer": consumer, "messages": ()}
        # The consumer's own poll reports a lasting error.
        with suppress(ZoweaveError, TimeoutError):
            async with asyncio.timeout(timeout):
                await self._transport.send_request("POST", "/v1/inbox/acknowledge", request)
            is_renewed.set()
