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


@pytest.mark.parametrize(
    ("state", "field"), [("completed", "result"), ("input_required", "question")]
)
def test_task_shows_no_file_to_a_caller_that_cannot_decode_it(node, state, field):
    task = node.open_task("requester", "worker", "request")
    assert node.receive_texts(agents=["worker"]) == ["request"]
    update = {"payload": upload_file(node, "worker"), "state": state}
    node.call_api(f"/v1/agents/worker/tasks/{task['id']}/updates", update)

    path = f"/v1/agents/requester/tasks/{task['id']}"
    wait_until(lambda: field in node.call_api(f"{path}?accept_files=true"), f"the {field}")
    for call_path, body in [(path, None), (f"{path}/owner", {"consumer": "reader"})]:
        details = node.call_api(call_path, body)
        assert_promise(field not in details, details)
        assert (details["state"], details["has_omitted_file"]) == (state, True)
        details = node.call_api(f"{call_path}?accept_files=true", body)
        assert details[field]["payload"] == update["payload"]


def test_dead_letters_show_no_file_to_a_caller_that_cannot_decode_it(node):
    message = {"to": "worker", "payload": upload_file(node, "requester")}
    node.call_api("/v1/agents/requester/messages", message)
    messages = node.poll_inbox(agents=["worker"], accept_files=True)["messages"]
    node.settle_messages(messages, settlement="reject")

    (item,) = wait_until(lambda: node.call_api("/v1/inbox/dead-letters")["items"], "a dead letter")
    assert_promise("file" not in item["message"]["payload"], item)
    assert item["payload_damaged"]
    (item,) = node.call_api("/v1/inbox/dead-letters?accept_files=true")["items"]
    assert item["message"]["payload"] == message["payload"]
    assert "payload_damaged" not in item
