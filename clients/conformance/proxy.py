"""A TCP proxy in front of a node that loses chosen responses."""

import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress


@contextmanager
def run_lossy_proxy(node_port: int, markers: list[bytes]) -> Iterator[str]:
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

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
