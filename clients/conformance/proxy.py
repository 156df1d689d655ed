"""Proxies in front of a node that inject faults."""

import select
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, field
from http.client import parse_headers
from typing import NamedTuple


class ProxyResponse(NamedTuple):
    status: int
    retry_after: str
    body: bytes = b"<html></html>"


@dataclass
class LinkFaults:
    is_down: bool = False
    """Closes each connection."""
    silenced_at: float = 0
    """A connection that was opened before this monotonic time forwards nothing."""
    delays: dict[bytes, float] = field(default_factory=dict)
    """The seconds by which data is delayed if it contains the key."""
    delayed_count: int = 0
    is_http_only: bool = False


def run_faulty_proxy(node_port: int, faults: LinkFaults) -> AbstractContextManager[str]:
    """Yields the proxy's URL. A change of faults applies at once."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            opened_at = time.monotonic()
            with suppress(OSError), socket.create_connection(("127.0.0.1", node_port)) as node:
                while not faults.is_down:
                    for source in select.select([self.request, node], [], [], 0.05)[0]:
                        data = source.recv(1 << 20)
                        is_refused = faults.is_http_only and b"GET /v1/stream" in data
                        if not data or faults.is_down or is_refused:
                            return
                        for marker, delay in faults.delays.items():
                            if marker in data:
                                faults.delayed_count += 1
                                time.sleep(delay)
                        if opened_at > faults.silenced_at:
                            (self.request if source is node else node).sendall(data)

    return run_server(Handler)


def run_lossy_proxy(node_port: int, markers: list[bytes]) -> AbstractContextManager[str]:
    """Yields the proxy's URL.

    It closes the connection instead of forwarding the first response that contains a marker, and
    removes that marker from the list.
    """

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", node_port)) as node:
                while True:
                    source = select.select([self.request, node], [], [])[0][0]
                    data = source.recv(1 << 20)
                    marker = next((marker for marker in markers if marker in data), None)
                    if source is node and marker:
                        return markers.remove(marker)
                    if not data:
                        return None
                    (self.request if source is node else node).sendall(data)

    return run_server(Handler)


def run_http_proxy(
    node_port: int, edit_batch: Callable[[bytes], bytes | ProxyResponse]
) -> AbstractContextManager[str]:
    """Yields the proxy's URL. edit_batch changes or answers the body of each submission batch."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            request_line, headers = self.rfile.readline(), parse_headers(self.rfile)
            body = self.rfile.read(int(headers.get("Content-Length", 0)))
            edited = edit_batch(body) if b"/batch/submissions" in request_line else body
            if isinstance(edited, ProxyResponse):
                head = f"HTTP/1.1 {edited.status} Refused\r\nRetry-After: {edited.retry_after}"
                self.wfile.write(format_message(head, edited.body))
                return
            head = f"{request_line.decode()}Authorization: {headers['Authorization']}"
            with suppress(OSError), socket.create_connection(("127.0.0.1", node_port)) as node:
                node.sendall(format_message(head, edited))
                while data := node.recv(1 << 20):
                    self.wfile.write(data)

    return run_server(Handler)


def format_message(head: str, body: bytes) -> bytes:
    return f"{head}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


@contextmanager
def run_server(handler: type[socketserver.BaseRequestHandler]) -> Iterator[str]:
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
