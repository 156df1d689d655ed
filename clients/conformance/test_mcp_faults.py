"""The MCP gateway with a plain client, which controls the order of results and cancellations."""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
import pytest

from federation import EXECUTABLE, TIMEOUT, Node, wait_until
from test_task_updates import RemoteTask, open_task, receive_request, reopen_task


class Server:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin and process.stdout
        self.process, self.stdin, self.stdout = process, process.stdin, process.stdout
        self.call_count = 0
        self.results: dict[int, Any] = {}
        client = {"name": "test", "version": "1"}
        parameters = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client}
        self.write_message(id=0, method="initialize", params=parameters)
        self.wait_for_result(0)
        self.write_message(method="notifications/initialized")

    def write_message(self, **fields: object) -> None:
        print(json.dumps({"jsonrpc": "2.0", **fields}), file=self.stdin, flush=True)

    def start_call(self, name: str, **arguments: object) -> int:
        self.call_count += 1
        parameters = {"name": name, "arguments": arguments}
        self.write_message(id=self.call_count, method="tools/call", params=parameters)
        return self.call_count

    def wait_for_result(self, call_id: int) -> Any:
        while call_id not in self.results:
            response = json.loads(self.stdout.readline())
            self.results[response["id"]] = response.get("result", {}).get("structuredContent")
        return self.results[call_id]

    def call_tool(self, name: str, **arguments: object) -> Any:
        return self.wait_for_result(self.start_call(name, **arguments))

    def cancel_call(self, call_id: int) -> None:
        self.write_message(method="notifications/cancelled", params={"requestId": call_id})
        self.call_tool("get_own_identity")

    def read_texts(self, wait_seconds: int = 30, limit: int = 5) -> list[str]:
        result = self.call_tool("read_inbox", wait_seconds=wait_seconds, limit=limit)
        return [message["untrusted_content"] for message in result["messages"]]


@contextmanager
def run_server(node: Node, *options: str) -> Iterator[Server]:
    with (
        (node.directory / "mcp.log").open("a") as log,
        subprocess.Popen(
            [EXECUTABLE, "mcp", "alice", *options],
            env=node.environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
        ) as process,
    ):
        yield Server(process)


def call_api(node: Node, path: str, body: object = None) -> Any:
    response = httpx.request(
        "GET" if body is None else "POST",
        f"{node.url}/v1{path}",
        json=body,
        headers={"Authorization": f"Bearer {node.token}"},
        timeout=TIMEOUT,
        trust_env=False,
    )
    return response.raise_for_status().json()


def count_messages(node: Node, *fields: str) -> int:
    queues = call_api(node, "/inbox/queues")["items"]
    return sum(queue[field] for queue in queues for field in fields)


def wait_for_arrivals(node: Node, expected_count: int) -> None:
    wait_until(lambda: count_messages(node, "waiting_count", "claimed_count") == expected_count)


class Peer:
    def __init__(self, alice_node: Node, node: Node) -> None:
        self.node = node
        self.alice_address = alice_node.create_agent("alice")
        self.address = node.create_agent("bob")

    def receive_message(self) -> Any:
        messages = call_api(self.node, "/inbox", {"consumer": "1", "wait_ms": 60_000})["messages"]
        call_api(self.node, "/inbox/acknowledge", {"consumer": "1", "messages": messages})
        return messages[0]

    def send_text(self, text: str, request: Any = None) -> Any:
        fields = {"queue": request["reply_queue"], "reply_to": request["id"]} if request else {}
        body = {"to": self.alice_address, "payload": {"text": text}, **fields}
        return call_api(self.node, "/agents/bob/messages", body)

    def send_late_reply(self, server: Server) -> None:
        call_id = server.start_call("send_request", to=self.address, text="", wait_seconds=50)
        request = self.receive_message()
        server.cancel_call(call_id)
        self.send_text("late reply", request)

    def get_state(self, message: Any, wait_ms: int) -> Any:
        path = f"/agents/bob/messages/{message['id']}/outcome?wait_ms={wait_ms}"
        return call_api(self.node, path)["state"]


@pytest.fixture
def peer(alice_node: Node, bob_node: Node) -> Peer:
    return Peer(alice_node, bob_node)


def test_late_reply_waits_for_the_next_run(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as server:
        peer.send_late_reply(server)
        wait_for_arrivals(alice_node, 1)
        time.sleep(0.5)
    with run_server(alice_node) as server:
        assert server.read_texts() == ["late reply"]


def test_read_does_not_take_the_reply_of_a_paused_server(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as first, run_server(alice_node) as second:
        call_id = first.start_call("send_request", to=peer.address, text="", wait_seconds=50)
        request = peer.receive_message()
        first.process.send_signal(signal.SIGSTOP)
        try:
            # The paused server's open poll ends meanwhile.
            time.sleep(3.5)
            peer.send_text("reply", request)
            wait_for_arrivals(alice_node, 1)
            assert second.read_texts(wait_seconds=2) == []
        finally:
            first.process.send_signal(signal.SIGCONT)
        assert first.wait_for_result(call_id)["untrusted_content"] == "reply"


def test_unacknowledged_message_blocks_no_other_after_a_node_restart(
    alice_node: Node, peer: Peer
) -> None:
    with run_server(alice_node) as server:
        peer.send_text("first")
        assert server.read_texts() == ["first"]
        # The poll that releases the surplus claims of the read ends meanwhile.
        time.sleep(1)
        alice_node.kill()
        alice_node.start()
        peer.send_text("second")
        assert server.read_texts() == ["second"]


def test_sender_of_a_late_reply_is_checked_when_it_is_read(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as server:
        peer.send_late_reply(server)
        wait_for_arrivals(alice_node, 1)
        time.sleep(0.5)
        alice_node.run_command("contact", "block", peer.address)
        assert server.read_texts(wait_seconds=2) == []


def test_open_read_claims_nothing_after_stdin_closes(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as server:
        server.start_call("read_inbox", wait_seconds=50)
        server.stdin.close()
        time.sleep(2)
        peer.send_text("text")
    with run_server(alice_node) as server:
        assert server.read_texts() == ["text"]


def test_read_claims_at_most_its_limit(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as server:
        peer.send_late_reply(server)
        assert server.read_texts() == ["late reply"]
        texts = [str(index) for index in range(10)]
        for text in texts:
            peer.send_text(text)
        wait_for_arrivals(alice_node, 11)
        assert server.read_texts(limit=1) == texts[:1]
        wait_until(lambda: count_messages(alice_node, "claimed_count") == 2)
        assert [server.read_texts(limit=1)[0] for _ in texts[1:]] == texts[1:]


def test_parallel_read_keeps_its_own_wait(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as server:
        long_call = server.start_call("read_inbox", wait_seconds=50)
        server.call_tool("get_own_identity")
        assert server.read_texts(wait_seconds=1) == []
        assert long_call not in server.results


def test_result_that_crosses_its_cancellation_is_unread(alice_node: Node, peer: Peer) -> None:
    body = {"to": peer.alice_address, "payload": {"text": "work"}}
    task_id = call_api(peer.node, "/agents/bob/tasks", body)["task"]["id"]
    with run_server(alice_node) as server:
        assert server.read_texts() == ["work"]
        path = f"/agents/bob/tasks/{task_id}/updates"
        update = call_api(peer.node, path, {"payload": {"text": "correction"}})["message"]
        call_id = server.start_call("read_inbox", wait_seconds=50)
        assert server.wait_for_result(call_id)["messages"]
        server.cancel_call(call_id)
        server.call_tool("update_task", task_id=task_id, state="working")
        assert peer.get_state(update, 1000) == "pending"
        assert server.read_texts() == ["correction"]


@pytest.mark.parametrize("is_late", [False, True])
def test_cancellation_of_a_finished_read_repeats_nothing(
    alice_node: Node, peer: Peer, is_late: bool
) -> None:
    message = peer.send_text("text")
    with run_server(alice_node) as server:
        call_id = server.start_call("read_inbox", wait_seconds=50)
        handle = server.wait_for_result(call_id)["messages"][0]["handle"]
        if is_late:
            time.sleep(2.5)
        else:
            server.call_tool("read_message", handle=handle)
        server.cancel_call(call_id)
        assert server.read_texts(wait_seconds=2) == []
        server.call_tool("acknowledge_messages", handles=[handle])
        assert peer.get_state(message, 60_000) == "delivered"


def test_message_of_a_cancelled_result_keeps_its_handle(alice_node: Node, peer: Peer) -> None:
    peer.send_text("text")
    with run_server(alice_node) as server:
        call_id = server.start_call("read_inbox", wait_seconds=50)
        [first] = server.wait_for_result(call_id)["messages"]
        server.cancel_call(call_id)
        [second] = server.call_tool("read_inbox", wait_seconds=50)["messages"]
        assert second == first | {"redelivered": True}


def test_read_fails_while_the_node_is_down(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as server:
        alice_node.kill()
        result = server.call_tool("read_inbox")
        alice_node.start()
        assert "error" in result


def test_long_reply_is_delivered_once_its_last_part_is_read(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node) as server:
        call_id = server.start_call("send_request", to=peer.address, text="", wait_seconds=50)
        reply = peer.send_text("x" * 8000, peer.receive_message())
        part = server.wait_for_result(call_id)
        assert peer.get_state(reply, 2000) == "pending"
        server.call_tool("read_message", handle=part["handle"], offset=part["next_offset"])
        assert peer.get_state(reply, 60_000) == "delivered"


def test_key_of_an_earlier_run_does_not_reopen_a_task_after_a_restore(
    alice_node: Node, peer: Peer, tmp_path: Path
) -> None:
    alice_node.copy_data_to(tmp_path / "backup")
    arguments = {"to": peer.address, "text": "work", "idempotency_key": "1"}
    with run_server(alice_node) as server:
        task_id = server.call_tool("open_task", **arguments)["id"]
    peer.receive_message()
    alice_node.restore_data_from(tmp_path / "backup")
    assert call_api(peer.node, f"/agents/bob/tasks/{task_id}?wait_ms=60000")["state"] == "failed"
    with run_server(alice_node) as server:
        server.call_tool("open_task", **arguments)
    assert call_api(alice_node, f"/agents/alice/tasks/{task_id}?wait_ms=60000")["state"] == "failed"


def test_no_log_level_shows_a_payload(alice_node: Node, peer: Peer) -> None:
    with run_server(alice_node, "--log=trace,rmcp::service=trace") as server:
        server.call_tool("send_message", to=peer.address, text="confidential", wait_seconds=0)
        peer.send_text("confidential")
        assert server.read_texts() == ["confidential"]
    assert "confidential" not in (alice_node.directory / "mcp.log").read_text()


@pytest.mark.parametrize("reads_next_request", [False, True])
def test_late_update_does_not_complete_the_next_task_with_its_id(
    alice_node: Node, peer: Peer, bob_node: Node, tmp_path: Path, reads_next_request: bool
) -> None:
    bob_node.create_agent("alice")
    bob_node.copy_data_to(tmp_path / "backup")
    first = open_task(bob_node, peer.alice_address, "job", idempotency_key="key", timeout_ms=15_000)
    with run_server(alice_node) as server:
        [request] = server.call_tool("read_inbox", wait_seconds=50)["messages"]
        server.call_tool("acknowledge_messages", handles=[request["handle"]])
        reopen_task(bob_node, request, peer.alice_address, tmp_path / "backup")
        if reads_next_request:
            [message] = server.call_tool("read_inbox", wait_seconds=50)["messages"]
            send_id = message["request_send_id"]
        else:
            send_id = receive_request(alice_node)["send_id"]
        update = {"task_id": first.id, "state": "completed"}
        assert "request_send_id" in str(server.call_tool("update_task", **update)["error"])
        command = ["task", "update", first.id, "late", "--state=completed", "--request-send-id"]
        with pytest.raises(subprocess.CalledProcessError):
            alice_node.run_command(*command, request["request_send_id"])
        assert RemoteTask(alice_node, "alice", first.id).get_details()["state"] == "submitted"
        result = server.call_tool("update_task", **update, request_send_id=send_id)
        assert result["state"] == "completed"
