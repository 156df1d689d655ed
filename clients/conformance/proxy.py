"""Proxies in front of a node that inject faults."""

import select
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from http.client import parse_headers
from typing import NamedTuple


class ProxyResponse(NamedTuple):
    status: int
    retry_after: str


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

    return _run_server(Handler)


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
                self.wfile.write(_format_message(head, b"<html></html>"))
                return
            head = f"{request_line.decode()}Authorization: {headers['Authorization']}"
            with suppress(OSError), socket.create_connection(("127.0.0.1", node_port)) as node:
                node.sendall(_format_message(head, edited))
                while data := node.recv(1 << 20):
                    self.wfile.write(data)

    return _run_server(Handler)


def _format_message(head: str, body: bytes) -> bytes:
    return f"{head}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


@contextmanager
def _run_server(handler: type[socketserver.BaseRequestHandler]) -> Iterator[str]:
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
