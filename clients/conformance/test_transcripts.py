"""Readers are cursors over a task's transcript, across crashes, restores and attempts."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from driver import Driver
from federation import Node, wait_until
from proxy import run_lossy_proxy
from test_task_updates import RemoteTask, accept_task, open_task

FIRST_HALF = "".join(f"{index}," for index in range(250)) + "|"
OUTPUT = FIRST_HALF + "".join(f"{index}," for index in range(250, 500)) + "done"


def join_entries(entries: list[Any]) -> str:
    return "".join(f"<{entry}>" if isinstance(entry, str) else entry[2] for entry in entries)


def wait_for_output(reader: Driver, text: str) -> None:
    wait_until(lambda: join_entries(reader.records["entry"]) == text)


def test_reader_resumes_at_any_index_after_crashes(
    alice: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    alice.start_task(bob_node.create_agent("bob"), "job")
    task = accept_task(bob_node)
    last_id = [task.send_update(text) for text in "abc"][-1]
    wait_until(lambda: task.get_outcome(last_id)["state"] == "delivered")
    alice.kill()
    alice_node.kill()
    task.send_update("d", "completed")
    alice_node.start()
    expected = [[index, 1, text] for index, text in enumerate("abcd")]
    for index, first_index in [(None, 3), (0, 0), (2, 2), (None, 3)]:
        reader = start_driver("alice", alice_node.environment)
        assert reader.run_command("read_transcript", task_id=task.id, index=index) is None
        reader.close()
        assert reader.records["entry"] == expected[first_index:]


@pytest.mark.parametrize(
    "start_driver", ["python_async", "python_blocking", "typescript"], indirect=True
)
def test_invalid_index_fails_no_other_task(alice: Driver, bob_node: Node) -> None:
    alice.start_task(bob_node.create_agent("bob"), "job")
    task = accept_task(bob_node)
    error = alice.run_command("read_transcript", task_id=task.id, index=-1)
    assert error == {"code": "invalid_request"}
    task.send_update("done", "completed")
    assert alice.take_result() == [["completed", "done"]]


def test_stream_is_whole_across_crashes_of_both_nodes(
    bob: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server()
    task = open_task(alice_node, bob.address, "write")
    reader = start_driver("alice", alice_node.environment)
    reader.start_command("read_transcript", task_id=task.id)
    wait_for_output(reader, FIRST_HALF)
    alice_node.kill()
    bob_node.kill()
    bob.run_command("resume")
    bob_node.start()
    alice_node.start()
    assert reader.take_result() is None
    entries = reader.records["entry"]
    assert join_entries(entries) == OUTPUT
    assert [entry[0] for entry in entries] == list(range(len(entries)))
    assert len(entries) < 250, "the chunks were not merged"


def test_lost_responses_repeat_no_update(
    alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    open_task(alice_node, bob_node.create_agent("bob"), "job")
    task = accept_task(bob_node)
    markers = [b'"text":"%d"' % index for index in (0, 7, 8, 39)]
    with run_lossy_proxy(alice_node.port, markers) as url:
        reader = start_driver("alice", alice_node.environment | {"ZOWEAVE_URL": url})
        reader.start_command("read_transcript", task_id=task.id)
        texts = [str(index) for index in range(40)]
        for text in texts:
            task.send_update(text, "completed" if text == texts[-1] else None)
        assert reader.take_result() is None
        assert [entry[2] for entry in reader.records["entry"]] == texts
        assert not markers


@pytest.mark.parametrize("allows_restarts", [False, True])
def test_output_of_two_attempts_is_not_concatenated(
    bob: Driver,
    alice_node: Node,
    bob_node: Node,
    start_driver: Callable[..., Driver],
    allows_restarts: bool,
) -> None:
    bob.start_server(lease_ms=3000, redeliver=True)
    task = open_task(alice_node, bob.address, "write")
    reader = start_driver("alice", alice_node.environment)
    reader.start_command("read_transcript", task_id=task.id, allows_restarts=allows_restarts)
    wait_for_output(reader, FIRST_HALF)
    bob.kill()
    successor = start_driver("bob", bob_node.environment)
    successor.run_command("resume")
    successor.start_server(redeliver=True)
    assert reader.take_result() is None
    entries = reader.records["entry"]
    assert join_entries(entries) == FIRST_HALF + ("" if allows_restarts else "<restart>") + OUTPUT
    for attempt, expected in [(1, FIRST_HALF), (2, OUTPUT)]:
        assert join_entries([entry for entry in entries if entry[1] == attempt]) == expected


@pytest.mark.parametrize(
    ("restored_side", "reason"), [("alice", "restored"), ("bob", "peer_restored")]
)
def test_restore_ends_a_stream_with_its_reason(
    bob: Driver,
    alice_node: Node,
    bob_node: Node,
    start_driver: Callable[..., Driver],
    tmp_path: Path,
    restored_side: str,
    reason: str,
) -> None:
    task = open_task(alice_node, bob.address, "write")
    node = alice_node if restored_side == "alice" else bob_node
    node.copy_data_to(tmp_path / "backup")
    bob.start_server()
    reader = start_driver("alice", alice_node.environment)
    reader.start_command("read_transcript", task_id=task.id)
    wait_for_output(reader, FIRST_HALF)
    wait_until(lambda: not bob_node.call_api("GET", "/v1/outbox/messages")["items"])
    node.restore_data_from(tmp_path / "backup")
    bob.run_command("resume")
    assert reader.take_result() == {"reason": reason, "may_have_been_processed": True}
    assert join_entries(reader.records["entry"]) == FIRST_HALF


def test_writer_waits_for_a_reader_that_is_far_behind(
    bob: Driver, alice_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob.start_server()
    task = open_task(alice_node, bob.address, "flood", use_transcript=True)
    wait_until(lambda: task.get_details()["entry_count"] == 16 + 1)
    time.sleep(2)
    assert (task.get_details()["entry_count"], len(bob.records["written"])) == (17, 17)
    reader = start_driver("alice", alice_node.environment)
    assert reader.run_command("read_transcript", task_id=task.id) is None
    assert [entry[2] for entry in reader.records["entry"]] == [1 << 20] * 40 + ["end", "done"]


def test_result_does_not_wait_for_the_reader_of_the_last_chunk(
    bob: Driver, alice_node: Node
) -> None:
    bob.start_server()
    task = open_task(alice_node, bob.address, "overflow", use_transcript=True)
    assert (task.wait_for_result(), task.get_details()["entry_count"]) == ("done", 17 + 2)


def test_chunk_of_any_size_is_split_between_characters(bob: Driver, alice_node: Node) -> None:
    bob.start_server()
    task = open_task(alice_node, bob.address, "unicode", use_transcript=True)
    texts: list[str] = []
    page: Any = {}
    while "end" not in page:
        page = alice_node.call_api(
            "GET", f"/v1/agents/alice/tasks/{task.id}/transcript?index={len(texts)}&wait_ms=5000"
        )
        texts += [entry["payload"].get("text", "") for entry in page["entries"]]
        cursor = {"agent": "alice", "task": task.id, "index": len(texts)}
        alice_node.call_api("POST", "/v1/transcripts/acknowledge", {"items": [cursor]})
    assert page["end"]["state"] == "completed"
    is_whole = "".join(texts) == "a" + "😀" * (5 << 20) + "done"
    assert is_whole, [len(text) for text in texts]


def test_waiting_for_the_result_does_not_stop_the_writer(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    alice.run_command("resume")
    assert alice.run_command("wait_for_result", to=bob.address, text="flood") == "done"


def test_slow_reader_gets_all_of_a_large_output(alice: Driver, alice_node: Node) -> None:
    alice.start_command(
        "submit", calls=[{"to": alice_node.create_agent("bob"), "text": "job", "is_task": True}]
    )
    assert alice.take_result() is None
    task = accept_task(alice_node)
    for _ in range(20):
        task.send_update("x" * (15 << 20))
    task.send_update("done", "completed")
    RemoteTask(alice_node, "alice", task.id).wait_for_result()
    assert alice.run_command("read_transcript", task_id=task.id) is None
    assert [entry[2] for entry in alice.records["entry"]] == [15 << 20] * 20 + ["done"]


def test_lost_update_is_reported_once_at_its_position(
    alice: Driver, alice_node: Node, bob_node: Node
) -> None:
    requester = open_task(alice_node, bob_node.create_agent("bob"), "job")
    task = accept_task(bob_node)
    task.send_update("a")
    task.send_update("b", "completed")
    requester.wait_for_result()
    rule = {"sender": requester.get_details()["peer"], "access": "block"}
    alice_node.call_api("POST", "/v1/access-rules", rule)
    assert alice.run_command("read_transcript", task_id=task.id) is None
    assert alice.records["entry"] == ["gap", [1, 1, "b"]]


def test_transcript_is_readable_over_http_beside_a_consumer(
    alice_node: Node, bob_node: Node
) -> None:
    requester = open_task(alice_node, bob_node.create_agent("bob"), "job")
    task = accept_task(bob_node)
    task.send_update("a")
    poll = {"consumer": "test", "wait_ms": 60_000}
    [update] = alice_node.call_api("POST", "/v1/inbox", poll)["messages"]
    alice_node.call_api("POST", "/v1/inbox/acknowledge", {"consumer": "test", "messages": [update]})
    task.send_update("b", "completed")
    requester.wait_for_result()
    query = f"?request_send_id={update['request_send_id']}"
    page = alice_node.call_api("GET", f"{requester.path}/transcript{query}")
    assert [entry["payload"]["text"] for entry in page["entries"]] == ["a", "b"]
    assert (page["next_index"], page["end"]) == (2, {"state": "completed"})
    assert (update["worker_attempt"], requester.get_details()["read_index"]) == (1, 1)
