"""A mock of one replica, in front of a node that has none."""

import json
import select
import socket
import socketserver
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Literal

from proxy import format_message, run_server

_REFUSAL = json.dumps({"error": {"code": "not_active", "message": "a standby"}}).encode()


@dataclass
class MockReplica:
    state: Literal["active", "standby", "paused", "stopped"]
    """A paused replica accepts connections and never answers. A stopped one closes them."""
    term: str
    url: str = ""
    requests: list[bytes] = field(default_factory=list)
    """The start of each HTTP request or stream frame that it has forwarded."""


@contextmanager
def run_mock_replica(node_port: int, replica: MockReplica) -> Iterator[MockReplica]:
    """A change of replica applies at once."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", node_port)) as node:
                while replica.state != "stopped":
                    sources = select.select([self.request, node], [], [], 0.02)[0]
                    if replica.state == "paused":
                        time.sleep(0.02)
                    elif sources and not self.forward_data(sources[0], node):
                        return

        def forward_data(self, source: socket.socket, node: socket.socket) -> bool:
            """Returns whether the connection stays open."""
            data, header = source.recv(1 << 20), f"\r\nZoweave-Term: {replica.term}"
            if replica.state == "standby":
                if b" HTTP/1.1\r\n" in data:
                    self.request.sendall(format_message(f"HTTP/1.1 503 Standby{header}", _REFUSAL))
                return False
            if source is self.request:
                replica.requests.append(data[:1000])
                node.sendall(data)
            elif data.startswith(b"HTTP/1.1 "):
                self.request.sendall(data.replace(b"\r\n", header.encode() + b"\r\n", 1))
            else:
                self.request.sendall(data)
            return bool(data)

    with run_server(Handler) as replica.url:
        try:
            yield replica
        finally:
            replica.state = "stopped"
