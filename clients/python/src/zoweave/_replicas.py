"""Sends each call to the active replica of a node.

The client probes the other replicas, and switches once one of them is active. So it needs no
timeout for the current replica, which cannot distinguish a paused machine from a long poll.
"""

import asyncio
import time
from contextlib import suppress

from ._errors import ClosedError, NodeConnectionError
from ._http import ConnectionPool, Response
from ._terms import Term, TermTracker

_PROBE_INTERVAL = 0.1
_PROBE_TIMEOUT = 1
# Seconds for which a call waits until a replica is active. It exceeds a takeover's duration.
_TAKEOVER_TIMEOUT = 10


class ReplicaSet:
    def __init__(self, urls: str, token: str, *, uses_stream: bool) -> None:
        """urls has commas between the URLs."""
        self._urls = urls
        self._terms = TermTracker()
        self._pools = [
            ConnectionPool(item, token, self._terms, uses_stream=uses_stream)
            for item in urls.split(",")
        ]
        self._current = self._pools[0]
        self._current_term: Term | None = None
        # Set while the current replica is believed to be active.
        self._is_active = asyncio.Event()
        self._is_closed = False
        self._probes: list[asyncio.Task[None]] = []

    async def fetch_response(self, method: str, path: str, body: bytes) -> Response:
        """Repeats the request only if it had no effect."""
        if len(self._pools) == 1:
            return await self._current.fetch_response(method, path, body)
        self._probes = self._probes or [
            asyncio.create_task(self._watch_replica(pool)) for pool in self._pools
        ]
        deadline = None if self._is_active.is_set() else time.monotonic() + _TAKEOVER_TIMEOUT
        while True:
            if deadline:
                await self._wait_for_active_replica(deadline)
            if self._is_closed:
                raise ClosedError
            pool = self._current
            try:
                response = await pool.fetch_response(method, path, body)
                if not response.has_error_code("not_active"):
                    return response
            except NodeConnectionError as error:
                if error.may_have_been_applied and method != "GET":
                    raise
            if pool is self._current and not self._is_closed:
                self._is_active.clear()
            deadline = deadline or time.monotonic() + _TAKEOVER_TIMEOUT

    def close(self) -> None:
        self._is_closed = True
        self._is_active.set()
        for probe in self._probes:
            probe.cancel()
        for pool in self._pools:
            pool.abort_calls()

    def close_idle_connections(self) -> None:
        self._current.close_idle_connections()

    async def _wait_for_active_replica(self, deadline: float) -> None:
        try:
            await asyncio.wait_for(self._is_active.wait(), deadline - time.monotonic())
        except TimeoutError:
            message = f"no replica at {self._urls} was active within {_TAKEOVER_TIMEOUT} s"
            raise NodeConnectionError(message, may_have_been_applied=False) from None

    async def _watch_replica(self, pool: ConnectionPool) -> None:
        while True:
            is_in_use = pool is self._current and self._is_active.is_set()
            if not is_in_use and (response := await _probe_replica(pool)):
                await self._select_replica(pool, response.term)
            await asyncio.sleep(_PROBE_INTERVAL)

    async def _select_replica(self, pool: ConnectionPool, term: Term | None) -> None:
        """Keeps a current replica that is also active, as when two URLs lead to one process."""
        previous = self._current
        is_in_use = self._is_active.is_set() and not self._terms.is_superseded(self._current_term)
        if is_in_use and (await _probe_replica(previous) or previous is not self._current):
            return
        self._current, self._current_term = pool, term
        self._is_active.set()
        if previous is not pool:
            previous.abort_calls()


async def _probe_replica(pool: ConnectionPool) -> Response | None:
    """Returns the response if the replica is active, even if it is not ready."""
    with suppress(NodeConnectionError, TimeoutError):
        async with asyncio.timeout(_PROBE_TIMEOUT):
            response = await pool.fetch_response("GET", "/readyz", b"")
        if response.status == 200 or response.has_error_code("unavailable"):
            return response
    return None
