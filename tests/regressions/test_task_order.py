"""The cases in which a task's messages do not follow their stream."""

import pytest

from harness.checks import assert_promise


def start_pair(cluster):
    hub = cluster.start_hubs(2)[0]
    requester, worker = cluster.start_node("a", hub), cluster.start_node("b", hub)
    requester.create_agent("alice")
    return requester, worker, worker.create_agent("bob")["address"]


@pytest.mark.known_bug("5.16")
def test_update_for_a_busy_owner_follows_an_earlier_message(cluster):
    requester, worker, address = start_pair(cluster)
    task = requester.open_task("alice", address, "request")
    cursor = worker.poll_inbox(wait_ms=30_000)["cursor"]
    requester.send_message("alice", address, "first")
    requester.update_task("alice", task, "second")
    worker.wait_for_inbox(2)

    texts = [message["payload"]["text"] for message in worker.poll_inbox(cursor=cursor)["messages"]]

    assert_promise(texts[:1] != ["second"], texts)
