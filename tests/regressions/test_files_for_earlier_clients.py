"""What a program for release 0.3 gets from the calls that show a file without a poll."""

import hashlib
import http.client

import pytest

from harness.checks import assert_promise, wait_until


def upload_file(node, name):
    content = b"content"
    digest = hashlib.sha256(content).hexdigest()
    token = (node.directory / "secrets/api.token").read_text().strip()
    connection = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=30)
    path = f"/v1/agents/{name}/files/{digest}/content"
    connection.request("PUT", path, content, {"Authorization": f"Bearer {token}"})
    assert connection.getresponse().status == 200
    connection.close()
    return {"file": {"name": "file", "size_bytes": len(content), "sha256": digest}}


@pytest.fixture
def node(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("requester")
    node.create_agent("worker")
    return node


@pytest.mark.known_bug("86.5")
def test_task_shows_no_file_to_a_caller_that_cannot_decode_it(node):
    task = node.open_task("requester", "worker", "request")
    assert node.receive_texts(agents=["worker"]) == ["request"]
    update = {"payload": upload_file(node, "worker"), "state": "completed"}
    node.call_api(f"/v1/agents/worker/tasks/{task['id']}/updates", update)

    details = node.get_task("requester", task, 30_000)
    assert_promise("file" not in details.get("result", {}).get("payload", {}), details)


@pytest.mark.known_bug("86.5")
def test_dead_letters_show_no_file_to_a_caller_that_cannot_decode_it(node):
    message = {"to": "worker", "payload": upload_file(node, "requester")}
    node.call_api("/v1/agents/requester/messages", message)
    messages = node.poll_inbox(agents=["worker"], accept_files=True)["messages"]
    node.settle_messages(messages, settlement="reject")

    (item,) = wait_until(lambda: node.call_api("/v1/inbox/dead-letters")["items"], "a dead letter")
    assert_promise("file" not in item["message"]["payload"], item)
