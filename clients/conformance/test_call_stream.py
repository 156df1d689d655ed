"""The upgraded connection that carries the calls of the message path."""

import json
import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.client import parse_headers
from io import BufferedRWPair
from typing import Any

from driver import Driver
from federation import TIMEOUT, Node, run_zoweave, wait_until
from proxy import run_lossy_proxy


@contextmanager
def open_stream(node: Node, token: str) -> Iterator[BufferedRWPair]:
    with (
        socket.create_connection(("127.0.0.1", node.port), TIMEOUT) as connection,
        connection.makefile("rwb") as stream,
    ):
        headers = f"Authorization: Bearer {token}\r\nConnection: upgrade\r\nUpgrade: zoweave"
        stream.write(f"GET /v1/stream HTTP/1.1\r\n{headers}\r\n\r\n".encode())
        stream.flush()
        assert stream.readline().split()[1] == b"101"
        assert parse_headers(stream)["Upgrade"] == "zoweave"
        yield stream


def write_frame(stream: BufferedRWPair, call_id: object, label: str, **body: object) -> None:
    frame = f"{call_id} {label} {json.dumps(body)}".encode()
    stream.write(len(frame).to_bytes(4) + frame)
    stream.flush()


def read_frame(stream: BufferedRWPair) -> tuple[int, str, Any]:
    call_id, label, body = stream.read(int.from_bytes(stream.read(4))).decode().split(" ", 2)
    return int(call_id), label, json.loads(body)


def test_client_uses_the_stream_and_survives_its_loss(
    bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    def send_next_message() -> bool:
        texts.append(str(len(texts)) * 100_000)
        assert bob.send_texts("bob", texts[-1:]) == ["delivered"]
        return not markers

    # The first frame of a poll response that is too large for one.
    markers = [b' part {"messages":[{']
    texts: list[str] = []
    with run_lossy_proxy(bob_node.port, markers) as url:
        bob = start_driver("bob", bob_node.environment | {"ZOWEAVE_URL": url})
        bob.start_server()
        wait_until(send_next_message)
        bob.close()
    assert bob.list_handled_texts() == texts


def test_each_call_is_checked_as_over_http(bob_node: Node) -> None:
    for name in ["bob", "carol"]:
        bob_node.create_agent(name)
    token = run_zoweave("node", "token", bob_node.directory, "--create=bob", "--agent=bob").strip()
    with open_stream(bob_node, token) as stream:
        cases: list[tuple[str, dict[str, object], str]] = [
            ("/v1/inbox", {"consumer": "first"}, "200"),
            ("/v1/inbox", {"consumer": "first", "agents": ["carol"]}, "403"),
            ("/v1/inbox", {"unknown": 1}, "400"),
            ("/v1/agents", {"name": "dave"}, "404"),
        ]
        for index, (path, body, expected_status) in enumerate(cases):
            write_frame(stream, index, path, **body)
            assert read_frame(stream)[:2] == (index, expected_status)
        run_zoweave("node", "token", bob_node.directory, "--revoke=bob")
        write_frame(stream, 0, "/v1/inbox", consumer="first")
        assert read_frame(stream)[2]["error"]["code"] == "unauthorized"
        write_frame(stream, "no-number", "/v1/inbox")
        assert stream.read() == b""


def test_open_calls_are_limited_and_a_cancellation_ends_one(bob_node: Node) -> None:
    with open_stream(bob_node, bob_node.token) as stream:
        for index in range(1025):
            write_frame(stream, index, "/v1/inbox", consumer=str(index), wait_ms=300_000)
        assert read_frame(stream)[:2] == (1024, "429")
        write_frame(stream, 0, "cancel")
        write_frame(stream, 1025, "/v1/inbox", consumer="last")
        assert read_frame(stream)[:2] == (1025, "200")
        stream.write((1 << 20).to_bytes(4))
        stream.flush()
        assert stream.read() == b""
