"""JSON over pooled HTTP connections, with a timeout on every call."""

import asyncio
import io
import json
import logging
from typing import Any

import aiohttp

from ._errors import ApiError, ClosedError, NodeConnectionError, ZoweaveError
from ._types import JsonObject

POLL_WAIT_MS = 20_000
MAX_BATCH_ITEMS = 10_000
# It exceeds POLL_WAIT_MS and each wait that the node sets itself.
_RESPONSE_TIMEOUT = 90
_MIN_RETRY_DELAY = 0.01
# The node is local, so attempts are cheap and a restarted node is noticed quickly.
_MAX_RETRY_DELAY = 0.2

logger = logging.getLogger("zoweave")
_encoder = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


def encode_json(value: object) -> bytes:
    return _encoder.encode(value).encode()


class Backoff:
    def __init__(self) -> None:
        self.delay = 0.0

    async def sleep(self) -> None:
        self.delay = min(max(2 * self.delay, _MIN_RETRY_DELAY), _MAX_RETRY_DELAY)
        await asyncio.sleep(self.delay)


class Transport:
    def __init__(self, url: str, token: str) -> None:
        self._url = url.strip().rstrip("/")
        if not self._url.startswith(("http://", "https://")):
            raise ValueError(f"url {url!r} is not of the form http://HOST:PORT")
        self._session = aiohttp.ClientSession(
            # Long polls hold their connections, so a limit could block acknowledgements.
            connector=aiohttp.TCPConnector(limit=0),
            headers={
                "Authorization": f"Bearer {token.strip()}",
                "Content-Type": "application/json",
            },
            timeout=aiohttp.ClientTimeout(total=_RESPONSE_TIMEOUT),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    async def send_request(
        self, method: str, path: str, body: JsonObject | bytes | None = None
    ) -> Any:
        if self._session.closed:
            raise ClosedError
        data = encode_json(body) if isinstance(body, dict) else body
        try:
            async with self._session.request(
                method, self._url + path, data=_wrap_body(data)
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise NodeConnectionError(
                f"no response from the node at {self._url}: {str(error) or 'timeout'}",
                may_have_been_applied=not isinstance(error, aiohttp.ClientConnectorError),
            ) from error
        try:
            result = json.loads(content)
            if response.ok:
                return result
            raise ApiError(result["error"]["code"], result["error"]["message"])
        except (ValueError, KeyError, TypeError) as error:
            message = f"the response with status {response.status} is not from a Zoweave node"
            raise ZoweaveError(message) from error

    async def retry_request(self, method: str, path: str, body: JsonObject | None = None) -> Any:
        """Repeats an idempotent request until it succeeds or fails permanently."""
        backoff = Backoff()
        while True:
            try:
                return await self.send_request(method, path, body)
            except ZoweaveError as error:
                if not error.is_transient:
                    raise
                if not backoff.delay:
                    logger.warning("retrying until the node answers: %s", error)
            await backoff.sleep()

    async def close(self) -> None:
        await self._session.close()


def _wrap_body(data: bytes | None) -> bytes | io.BytesIO | None:
    # aiohttp warns about larger bytes objects, and writes a stream in chunks.
    return io.BytesIO(data) if data and len(data) > 1 << 20 else data
