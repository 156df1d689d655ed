"""A pool of HTTP/1.1 connections to one server, on asyncio and the llhttp parser.

A lone message needs four HTTP calls, so a general client's overhead would dominate its latency
(journal/clients.md).
"""

import asyncio
import json
import ssl
import time
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import quote, urlsplit

import httptools

from ._call_stream import MAX_FRAME_BODY_BYTES, STREAMED_PATHS, CallStream
from ._errors import NodeConnectionError
from ._terms import Term, TermTracker, parse_term

# It exceeds each wait that the client or the node sets.
_RESPONSE_TIMEOUT = 90
# Below the node's idle timeout, so that a request rarely meets a connection that is closing.
_IDLE_TIMEOUT = 20
_MAX_IDLE_CONNECTIONS = 128
# Bounds the attempts to open a call stream behind a proxy that refuses each.
_UPGRADE_INTERVAL = 5


class Response(NamedTuple):
    status: int
    retry_after: bytes
    body: bytes
    term: Term | None

    def has_error_code(self, code: str) -> bool:
        """code is one of those with status 503."""
        try:
            return self.status == 503 and json.loads(self.body)["error"]["code"] == code
        except (ValueError, KeyError, TypeError):
            return False


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self.idle_since = 0.0
        self._parser = httptools.HttpResponseParser(self)
        self._chunks: list[bytes] = []
        self._retry_after = b""
        self._term: Term | None = None
        self._response: asyncio.Future[Response] | None = None

    async def fetch_response(self, request: bytes) -> Response:
        if self.transport.is_closing():
            raise ConnectionResetError("the connection was closed")
        loop = asyncio.get_running_loop()
        self._response = loop.create_future()
        self.transport.write(request)
        timer = loop.call_later(_RESPONSE_TIMEOUT, self.connection_lost, TimeoutError("timeout"))
        try:
            return await self._response
        finally:
            timer.cancel()
            self._response = None

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            pass
        except httptools.HttpParserError as error:
            self.connection_lost(ConnectionError(f"invalid HTTP response: {error}"))

    def eof_received(self) -> None:
        """The transport would first write the rest of a large request, which nobody reads."""
        self.transport.abort()

    def connection_lost(self, error: Exception | None) -> None:
        if self._response and not self._response.done():
            self._response.set_exception(error or ConnectionResetError("the connection was closed"))

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"retry-after":
            self._retry_after = value
        elif name.lower() == b"zoweave-term":
            self._term = parse_term(value)

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        if self._response and not self._response.done():
            status = self._parser.get_status_code()
            body = b"".join(self._chunks)
            self._response.set_result(Response(status, self._retry_after, body, self._term))
        self._retry_after, self._term = b"", None
        self._chunks.clear()
        self.idle_since = time.monotonic()
        if not self._parser.should_keep_alive():
            self.transport.close()


class ConnectionPool:
    """It has no size limit: long polls hold their connections, and could block acknowledgements."""

    def __init__(self, url: str, token: str, terms: TermTracker, *, uses_stream: bool) -> None:
        self._terms = terms
        self._uses_stream = uses_stream
        self._url = urlsplit(url.strip().rstrip("/"))
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"url {url!r} is not of the form http[s]://HOST[:PORT]")
        if not token.strip().isprintable():
            raise ValueError("token contains a control character")
        self._tls = ssl.create_default_context() if self._url.scheme == "https" else None
        self._address = (self._url.hostname, self._url.port or (443 if self._tls else 80))
        self._headers = (
            f"Host: {self._url.netloc}\r\nAuthorization: Bearer {token.strip()}\r\n"
            "Content-Type: application/json\r\n"
        )
        self._connections: set[_Connection] = set()
        self._idle_connections: list[_Connection] = []
        self._stream: CallStream | None = None
        self._stream_term: Term | None = None
        self._connect_timeouts: set[asyncio.Timeout] = set()
        self._upgrading: asyncio.Task[None] | None = None

    async def fetch_response(self, method: str, path: str, body: bytes) -> Response:
        """Never repeats the request. Discards a response whose term is superseded."""
        response = await self._exchange_request(method, path, body)
        self._terms.record_term(response.term)
        if response.has_error_code("not_active"):
            # A load balancer may route new connections to another replica.
            if path != "/readyz":
                self.close_idle_connections()
                self._close_stream()
        elif self._terms.is_superseded(response.term):
            self.close_idle_connections()
            error = ConnectionError("its response has a superseded term")
            raise self._convert_error(error, may_have_been_applied=True)
        return response

    def abort_calls(self) -> None:
        """Closes all connections. The pool remains usable."""
        if self._upgrading:
            self._upgrading.cancel()
        self._close_stream()
        for timeout in self._connect_timeouts:
            if not timeout.expired():
                timeout.reschedule(0)
        for connection in list(self._connections):
            self._close_connection(connection)

    def close_idle_connections(self) -> None:
        while self._idle_connections:
            self._close_connection(self._idle_connections.pop())

    async def _exchange_request(self, method: str, path: str, body: bytes) -> Response:
        is_streamable = self._uses_stream and method == "POST" and path in STREAMED_PATHS
        if (
            is_streamable
            and len(body) <= MAX_FRAME_BODY_BYTES
            and (stream := self._prepare_stream())
        ):
            term = self._stream_term
            try:
                status, content = await stream.fetch_response(path, body, _RESPONSE_TIMEOUT)
            except OSError as error:
                raise self._convert_error(error, may_have_been_applied=True) from error
            return Response(status, b"", content, term)
        request = self._format_request(method, path, body)
        connection = None
        try:
            connection = self._take_idle_connection() or await self._open_connection()
            response = await connection.fetch_response(request)
        except BaseException as error:
            if connection:
                self._close_connection(connection)
            if not isinstance(error, OSError):
                raise
            raise self._convert_error(
                error, may_have_been_applied=connection is not None
            ) from error
        self._idle_connections.append(connection)
        if len(self._idle_connections) > _MAX_IDLE_CONNECTIONS:
            self._close_connection(self._idle_connections.pop(0))
        return response

    def _close_stream(self) -> None:
        if self._stream:
            self._stream.transport.abort()

    def _format_request(self, method: str, path: str, body: bytes, headers: str = "") -> bytes:
        target = quote(self._url.path + path, safe="/?&=%@:+,")
        headers += self._terms.header_line
        head = f"{quote(method.upper())} {target} HTTP/1.1\r\n{self._headers}{headers}"
        return b"%bContent-Length: %d\r\n\r\n%b" % (head.encode(), len(body), body)

    def _convert_error(self, error: OSError, *, may_have_been_applied: bool) -> NodeConnectionError:
        message = f"no response from the node at {self._url.geturl()}: {str(error) or 'timeout'}"
        return NodeConnectionError(message, may_have_been_applied=may_have_been_applied)

    def _prepare_stream(self) -> CallStream | None:
        """Returns None if the call must use HTTP. Opens a closed stream in the background."""
        if self._terms.is_superseded(self._stream_term):
            self._close_stream()
        if self._stream and self._stream.is_open():
            return self._stream if self._stream.has_capacity() else None
        if self._upgrading is None or self._upgrading.done():
            self._upgrading = asyncio.create_task(self._upgrade_connection())
        return None

    async def _upgrade_connection(self) -> None:
        self._close_stream()
        request = self._format_request(
            "GET", "/v1/stream", b"", "Connection: upgrade\r\nUpgrade: zoweave\r\n"
        )
        # A failure needs no report, since the calls continue over HTTP.
        with suppress(OSError):
            connection = await self._open_connection()
            try:
                if (response := await connection.fetch_response(request)).status == 101:
                    self._terms.record_term(response.term)
                    self._stream_term = response.term
                    self._connections.discard(connection)
                    self._stream = CallStream(connection.transport)
            finally:
                if connection in self._connections:
                    self._close_connection(connection)
        await asyncio.sleep(_UPGRADE_INTERVAL)

    def _take_idle_connection(self) -> _Connection | None:
        while self._idle_connections:
            connection = self._idle_connections.pop()
            is_recent = time.monotonic() - connection.idle_since < _IDLE_TIMEOUT
            if is_recent and not connection.transport.is_closing():
                return connection
            self._close_connection(connection)
        return None

    async def _open_connection(self) -> _Connection:
        async with asyncio.timeout(_RESPONSE_TIMEOUT) as timeout:
            self._connect_timeouts.add(timeout)
            try:
                transport, connection = await asyncio.get_running_loop().create_connection(
                    _Connection, *self._address, ssl=self._tls
                )
            finally:
                self._connect_timeouts.remove(timeout)
        connection.transport = transport
        self._connections.add(connection)
        return connection

    def _close_connection(self, connection: _Connection) -> None:
        connection.transport.abort()
        self._connections.discard(connection)
