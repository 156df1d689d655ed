"""Carries the small calls of the message path on one upgraded connection (docs/api.md)."""

import asyncio
import time

STREAMED_PATHS = frozenset(
    {
        "/v1/inbox",
        "/v1/inbox/acknowledge",
        "/v1/events",
        "/v1/transcripts",
        "/v1/transcripts/acknowledge",
        "/v1/batch/submissions",
    }
)
MAX_FRAME_BODY_BYTES = 64 << 10
_MAX_OPEN_CALL_COUNT = 1024
# Below the node's idle timeout, so that a call does not meet a stream that is closing.
_IDLE_STREAM_TIMEOUT = 90


class CallStream(asyncio.Protocol):
    def __init__(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self._call_count = 0
        self._used_at = time.monotonic()
        self._calls: dict[int, tuple[asyncio.Future[int], list[bytearray]]] = {}
        self._input = bytearray()
        self._output: list[bytes] = []
        transport.set_protocol(self)

    def is_open(self) -> bool:
        return (
            time.monotonic() - self._used_at < _IDLE_STREAM_TIMEOUT
            and not self.transport.is_closing()
        )

    def has_capacity(self) -> bool:
        return len(self._calls) < _MAX_OPEN_CALL_COUNT

    async def fetch_response(self, path: str, body: bytes, timeout: float) -> tuple[int, bytes]:
        """Returns the status and the body. A timeout closes the stream."""
        loop = asyncio.get_running_loop()
        call_id = self._call_count = self._call_count + 1
        self._used_at = time.monotonic()
        status, parts = self._calls.setdefault(call_id, (loop.create_future(), []))
        self._queue_frame(b"%d %b %b" % (call_id, path.encode(), body))
        timer = loop.call_later(timeout, self.transport.abort)
        try:
            return await status, b"".join(parts)
        finally:
            timer.cancel()
            del self._calls[call_id]
            if status.cancelled():
                self._queue_frame(b"%d cancel " % call_id)

    def data_received(self, data: bytes) -> None:
        self._input += data
        while len(self._input) >= (end := 4 + int.from_bytes(self._input[:4])):
            call_id, label, part = self._input[4:end].split(b" ", 2)
            del self._input[:end]
            if call := self._calls.get(int(call_id)):
                status, parts = call
                parts.append(part)
                if label != b"part" and not status.done():
                    status.set_result(int(label))

    def connection_lost(self, error: Exception | None) -> None:
        for status, _ in self._calls.values():
            if not status.done():
                status.set_exception(ConnectionResetError(error or "the call stream was closed"))

    def _queue_frame(self, frame: bytes) -> None:
        """The next poll and a quick handler's acknowledgement then wake the node only once."""
        if not self._output:
            asyncio.get_running_loop().call_soon(self._write_frames)
        self._output += (len(frame).to_bytes(4), frame)

    def _write_frames(self) -> None:
        if not self.transport.is_closing():
            self.transport.write(b"".join(self._output))
        self._output.clear()
