"""Loopback TCP proxies, one for each pair of a dialing process and a hub."""

import asyncio
import socket
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

# The names of the sending and the receiving process.
Direction = tuple[str, str]


class Network:
    def __init__(self, resources: ExitStack) -> None:
        self._resources = resources
        self._stalled: Counter[Direction] = Counter()
        self._refused: Counter[Direction] = Counter()
        self._delays_s: dict[str, float] = {}
        self._writers: defaultdict[Direction, set[asyncio.StreamWriter]] = defaultdict(set)

    def reserve_port(self) -> int:
        """Return a port that stays bound, so that it is not reassigned while its server is down."""
        reservation = self._resources.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return int(reservation.getsockname()[1])

    async def start_proxy(self, source: str, target: str, target_port: int) -> int:
        """Return the port through which `source` reaches `target`."""

        async def serve_link(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with suppress(OSError, asyncio.CancelledError):
                if not (self._refused[source, target] or self._refused[target, source]):
                    upstream = await asyncio.open_connection("127.0.0.1", target_port)
                    await asyncio.gather(
                        self._forward_bytes((source, target), reader, upstream[1]),
                        self._forward_bytes((target, source), upstream[0], writer),
                    )
            writer.close()

        server = await asyncio.start_server(serve_link, "127.0.0.1", 0)
        self._resources.callback(server.close)
        return int(server.sockets[0].getsockname()[1])

    @contextmanager
    def cut_links(self, directions: list[Direction], *, reset: bool) -> Iterator[None]:
        """Close and refuse connections if `reset`, and otherwise delay their bytes until exit."""
        blocked = self._refused if reset else self._stalled
        blocked.update(directions)
        if reset:
            for direction in directions:
                for writer in self._writers[direction]:
                    writer.transport.abort()
        try:
            yield
        finally:
            blocked.subtract(directions)

    @contextmanager
    def delay_links(self, process: str, delay_s: float) -> Iterator[None]:
        """Delay each read of up to 64 KiB from or to `process`, which also limits the bandwidth."""
        self._delays_s[process] = delay_s
        try:
            yield
        finally:
            del self._delays_s[process]

    async def _forward_bytes(
        self, direction: Direction, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._writers[direction].add(writer)
        with suppress(OSError):
            while True:
                chunk = await reader.read(65_536)
                if delay_s := sum(self._delays_s.get(name, 0) for name in direction):
                    await asyncio.sleep(delay_s)
                while self._stalled[direction]:
                    await asyncio.sleep(0.05)
                if not chunk or self._refused[direction] or writer.is_closing():
                    break
                writer.write(chunk)
                await writer.drain()
        self._writers[direction].discard(writer)
        writer.close()
