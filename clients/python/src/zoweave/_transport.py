"""JSON over pooled HTTP connections, with a timeout on every call."""

import asyncio
import logging
import time
from contextlib import nullcontext
from email.utils import parsedate_to_datetime
from typing import Any

from ._errors import ApiError, ClosedError, NodeConnectionError, ZoweaveError
from ._http import Response
from ._json import decode_json, encode_json
from ._replicas import ReplicaSet
from ._types import JsonObject, PayloadSaver

POLL_WAIT_MS = 20_000
MAX_BATCH_ITEMS = 10_000
_MIN_RETRY_DELAY = 0.01
# The node is local, so attempts are cheap and a restarted node is noticed quickly.
_MAX_RETRY_DELAY = 0.2
# Bounds the effect of a wrong Retry-After header or clock.
_MAX_RETRY_AFTER = 60
# Each open call about one message or task needs a connection, and so a file descriptor.
_MAX_OPEN_LOOKUPS = 32
# The node's codes for the statuses that a proxy also uses.
_NODE_ERROR_CODES = {
    (413, "too_large"),
    (429, "backpressure"),
    (500, "internal"),
    (503, "not_active"),
    (503, "unavailable"),
    (504, "timeout"),
}

logger = logging.getLogger("zoweave")


class Backoff:
    def __init__(self) -> None:
        self._delay = 0.0

    async def sleep(self, cause: ZoweaveError) -> None:
        """Logs the cause once, when the delay reaches its maximum."""
        if self._delay < _MAX_RETRY_DELAY <= 2 * self._delay:
            logger.warning("retrying a call to the node: %s", cause)
        self._delay = min(max(2 * self._delay, _MIN_RETRY_DELAY), _MAX_RETRY_DELAY)
        await asyncio.sleep(max(self._delay, min(cause.retry_after, _MAX_RETRY_AFTER)))


class Transport:
    def __init__(self, url: str, token: str, *, uses_stream: bool = True) -> None:
        self._replicas = ReplicaSet(url, token, uses_stream=uses_stream)
        self._lookups = asyncio.Semaphore(_MAX_OPEN_LOOKUPS)
        self._is_closed = False
        self.saver: PayloadSaver | None = None
        """For the messages that this transport receives."""

    async def send_request(
        self, method: str, path: str, body: JsonObject | bytes | None = None
    ) -> Any:
        data = encode_json(body) if isinstance(body, dict) else body
        return _parse_response(await self._fetch_response(method, path, data or b""))

    async def fetch_bytes(self, path: str) -> bytes:
        response = await self._fetch_response("GET", path, b"")
        return response.body if response.status == 200 else _parse_response(response)

    async def _fetch_response(self, method: str, path: str, body: bytes) -> Response:
        if self._is_closed:
            raise ClosedError
        return await self._replicas.fetch_response(method, path, body)

    async def retry_request(self, method: str, path: str, body: JsonObject | None = None) -> Any:
        """Repeats an idempotent request until it succeeds or fails permanently."""
        return await self._repeat_request(method, path, body, path.startswith("/v1/agents/"))

    async def retry_poll(self, method: str, path: str) -> Any:
        """As retry_request, for a call whose long wait must not delay the other calls."""
        return await self._repeat_request(method, path, None, False)

    async def _repeat_request(
        self, method: str, path: str, body: JsonObject | None, is_lookup: bool
    ) -> Any:
        backoff = Backoff()
        while True:
            try:
                async with self._lookups if is_lookup else nullcontext():
                    return await self.send_request(method, path, body)
            except ZoweaveError as error:
                if not error.is_transient:
                    raise
                await backoff.sleep(error)

    def close_idle_connections(self) -> None:
        self._replicas.close_idle_connections()

    async def close(self) -> None:
        self._is_closed = True
        self._replicas.close()
        # The event loop closes the sockets in its next iteration.
        await asyncio.sleep(0)


def _parse_response(response: Response) -> Any:
    try:
        result = decode_json(response.body)
        if response.status < 300:
            return result
        refusal = ApiError.from_json(result["error"])
    except (ValueError, KeyError, TypeError):
        refusal = None
    error = _classify_error(response.status, refusal)
    error.retry_after = _parse_retry_after(response)
    raise error


def _classify_error(status: int, refusal: ApiError | None) -> ZoweaveError:
    """A proxy's body can have the same form as the node's refusal."""
    if refusal and (status, refusal.code) in _NODE_ERROR_CODES:
        return refusal
    message = f"the response with status {status} is not from a Zoweave node"
    if status == 413:
        return ApiError("too_large", "the request exceeds a proxy's limit for the body size")
    if status in (408, 429) or status >= 500:
        return NodeConnectionError(message, may_have_been_applied=status >= 500)
    return refusal or ZoweaveError(message)


def _parse_retry_after(response: Response) -> float:
    """The header has either seconds or a date. Returns 0 if it is absent or invalid."""
    text = response.retry_after.decode(errors="replace").strip()
    try:
        return (
            int(text)
            if text.isdigit()
            else max(parsedate_to_datetime(text).timestamp() - time.time(), 0)
        )
    except ValueError:
        return 0
