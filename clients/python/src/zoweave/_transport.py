"""JSON over pooled HTTP connections, with a timeout on every call."""

import asyncio
import json
import logging
import time
from email.utils import parsedate_to_datetime
from typing import Any

from ._errors import ApiError, ClosedError, NodeConnectionError, ZoweaveError
from ._http import ConnectionPool, Response
from ._types import JsonObject

POLL_WAIT_MS = 20_000
MAX_BATCH_ITEMS = 10_000
_MIN_RETRY_DELAY = 0.01
# The node is local, so attempts are cheap and a restarted node is noticed quickly.
_MAX_RETRY_DELAY = 0.2
# Bounds the effect of a wrong Retry-After header or clock.
_MAX_RETRY_AFTER = 60

logger = logging.getLogger("zoweave")
_encoder = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def encode_json(value: object) -> bytes:
    return _encoder.encode(value).encode()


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
    def __init__(self, url: str, token: str) -> None:
        self._pool = ConnectionPool(url, token)
        self._is_closed = False

    async def send_request(
        self, method: str, path: str, body: JsonObject | bytes | None = None
    ) -> Any:
        if self._is_closed:
            raise ClosedError
        data = encode_json(body) if isinstance(body, dict) else body
        response = await self._pool.fetch_response(method, path, data or b"")
        try:
            result = json.loads(response.body)
            if response.status < 300:
                return result
            error: ZoweaveError = ApiError.from_json(result["error"])
        except (ValueError, KeyError, TypeError):
            error = _build_proxy_error(response.status)
        error.retry_after = _parse_retry_after(response)
        raise error

    async def retry_request(self, method: str, path: str, body: JsonObject | None = None) -> Any:
        """Repeats an idempotent request until it succeeds or fails permanently."""
        backoff = Backoff()
        while True:
            try:
                return await self.send_request(method, path, body)
            except ZoweaveError as error:
                if not error.is_transient:
                    raise
                await backoff.sleep(error)

    async def close(self) -> None:
        self._is_closed = True
        self._pool.close()
        # The event loop closes the sockets in its next iteration.
        await asyncio.sleep(0)


def _build_proxy_error(status: int) -> ZoweaveError:
    message = f"the response with status {status} is not from a Zoweave node"
    if status == 413:
        return ApiError("too_large", "the request exceeds a proxy's limit for the body size")
    if status in (408, 429) or status >= 500:
        return NodeConnectionError(message, may_have_been_applied=status >= 500)
    return ZoweaveError(message)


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
