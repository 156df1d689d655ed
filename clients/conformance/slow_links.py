"""A federation whose first two hubs reach each other over a slow link, and can be killed."""

import queue
import socket
import socketserver
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from federation import EXECUTABLE, Node, run_federation, run_node
from proxy import run_server

# A thread oversleeps, so it reads this many seconds of data ahead.
READ_AHEAD = 0.005


@dataclass
class SlowLink:
    """All connections share the bandwidth. Their queues are the kernel's socket buffers."""

    bytes_per_second: float
    round_trip: float = 0
    byte_count: int = 0
    _idle_times: list[float] = field(default_factory=lambda: [0.0, 0.0])
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def reserve_time(self, direction: int, byte_count: int) -> float:
        """Returns when the last of the bytes has left."""
        with self._lock:
            start = max(time.monotonic(), self._idle_times[direction])
            self._idle_times[direction] = start + byte_count / self.bytes_per_second
            self.byte_count += byte_count
            return self._idle_times[direction]


def run_slow_proxy(port: int, link: SlowLink, direction: int = 0) -> AbstractContextManager[str]:
    """Yields the proxy's URL. Clients send in direction, which is 0 or 1."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as server:
                arguments = (server, self.request, link, 1 - direction)
                responses = threading.Thread(target=forward_bytes, args=arguments, daemon=True)
                responses.start()
                forward_bytes(self.request, server, link, direction)
                responses.join()

    return run_server(Handler)


def forward_bytes(
    source: socket.socket, sink: socket.socket, link: SlowLink, direction: int
) -> None:
    def write_chunks() -> None:
        with suppress(OSError):
            while chunk := chunks.get():
                time.sleep(max(chunk[0] - time.monotonic(), 0))
                sink.sendall(chunk[1])
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    chunks: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    writer = threading.Thread(target=write_chunks, daemon=True)
    writer.start()
    with suppress(OSError):
        while data := source.recv(int(link.bytes_per_second * READ_AHEAD / 2) + 1500):
            sent_at = link.reserve_time(direction, len(data))
            chunks.put((sent_at + link.round_trip / 2, data))
            time.sleep(max(sent_at - READ_AHEAD - time.monotonic(), 0))
    chunks.put(None)
    writer.join()


class Hub:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen(
            [EXECUTABLE, "hub", "run", self.directory, "--stop-on-stdin-close"],
            stdin=subprocess.PIPE,
            env={"ZOWEAVE_LOG": "error"},
        )

    def kill(self) -> None:
        self.process.kill()
        self.process.communicate()


@contextmanager
def run_slow_federation(
    directory: Path, link: SlowLink | None
) -> Iterator[tuple[list[Hub], list[Node]]]:
    """Yields three hubs, and a node at each of the first two. Without link, nothing is slow."""
    with run_federation(directory / "federation") as federation_directory:
        hub_directories = [federation_directory / f"hub-{index}" for index in range(3)]
    with ExitStack() as stack:
        for index in range(2) if link else []:
            listen = tomllib.loads((hub_directories[index] / "hub.toml").read_text())["listen"]
            assert link
            url = stack.enter_context(run_slow_proxy(int(listen.split(":")[1]), link, index))
            with (hub_directories[1 - index] / "hub.toml").open("a") as config:
                config.write(f'[peer_addresses]\nhub-{index} = "{url.removeprefix("http://")}"\n')
        hubs = [Hub(hub_directory) for hub_directory in hub_directories]
        for hub in hubs:
            stack.callback(hub.kill)
        nodes = [
            stack.enter_context(run_node(federation_directory, index, directory / f"node-{index}"))
            for index in range(2)
        ]
        yield hubs, nodes
