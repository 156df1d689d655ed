"""What the client libraries still get wrong. clients/conformance has their other tests."""

import asyncio
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import pytest

import zoweave
from harness.checks import assert_promise, wait_until
from harness.volume import Volume

# More than the libraries of version 0.3 could leave unread.
UPDATE_COUNT = 4100
GIL_WORKER = """
import ctypes, sys, zoweave
agent = zoweave.Client(*sys.argv[1:]).open_agent("bob")
agent.serve(lambda _: print(flush=True) or ctypes.PyDLL(None).sleep(8), lease=2, concurrency=2)
sys.stdin.read()
"""


def get_credentials(node):
    return f"http://127.0.0.1:{node.http_port}", (node.directory / "secrets/api.token").read_text()


@pytest.fixture
def node(cluster):
    return cluster.start_node("node", cluster.start_hubs(2)[0])


def test_close_keeps_a_large_backlog_of_unread_updates(node):
    def send_updates(request, task):
        item = {"agent": "bob", "task": task.id, "request": {"payload": {"text": "update"}}}
        node.call_api("/v1/batch/task-updates", {"items": [item] * UPDATE_COUNT})

    with zoweave.Client(*get_credentials(node)) as client:
        client.open_agent("bob").serve(on_task=send_updates)
        task = client.open_agent("alice").open_task("bob", "job")
        path = f"/v1/agents/alice/tasks/{task.id}"
        wait_until(lambda: node.call_api(path)["state"] == "completed", "the result", 120)
    with zoweave.Client(*get_credentials(node)) as client:
        updates = []
        with suppress(zoweave.ApiError):
            updates.extend(client.open_agent("alice").resume_task(task.id))
    update_count = len(updates)
    assert_promise(update_count == UPDATE_COUNT + 1, f"{update_count = }")


@pytest.mark.known_bug("5.10")
def test_lease_survives_a_handler_that_holds_the_gil(node):
    node.create_agent("bob")
    first = node.send_message("bob", "bob", "first")
    with subprocess.Popen(
        [sys.executable, "-c", GIL_WORKER, *get_credentials(node)],
        env={"PYTHONPATH": str(Path(zoweave.__file__).parents[1])},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as worker:
        assert worker.stdout.readline()
        # This message ends the open poll, which would have kept the lease.
        node.send_message("bob", "bob", "second")
        outcome = node.get_outcome(first, 60_000)
        worker.kill()
    assert_promise(outcome["state"] == "delivered", outcome)


def test_resumed_task_omits_no_expired_update_silently(node):
    def send_update(request, task):
        task.send_update("update")

    with zoweave.Client(*get_credentials(node)) as client:
        client.open_agent("bob").serve(on_task=send_update)
        alice = client.open_agent("alice")
        body = {"to": "bob", "payload": {"text": "job"}, "timeout_ms": 15_000}
        task_id = node.call_api("/v1/agents/alice/tasks", body)["task"]["id"]
        path = f"/v1/agents/alice/tasks/{task_id}"
        assert node.call_api(f"{path}?wait_ms=30000")["state"] == "completed"
        wait_until(lambda: node.call_api(path)["unread_count"] == 0, "the expiry", 60)
        try:
            payloads = [update.payload for update in alice.resume_task(task_id)]
        except zoweave.ZoweaveError:
            return
    assert_promise("update" in payloads, payloads)


def test_handle_is_readable_after_the_node_has_deleted_its_task(node):
    with zoweave.Client(*get_credentials(node)) as client:
        client.open_agent("bob").serve(on_task=lambda _, task: task.send_update("update"))
        task = client.open_agent("alice").open_task("bob", "job", timeout=10)
        time.sleep(13)
        # It stands for the deletion, which takes ten minutes.
        node.kill()
        assert [update.task_state for update in task] == [None, "completed"]
        node.start()


@pytest.mark.parametrize(("worker_count", "task_count"), [(1, 12), (1, 20), (16, 1)])
def test_tasks_can_be_read_one_at_a_time(cluster, node, worker_count, task_count):
    peer = cluster.start_node("peer", cluster.hubs[1])
    Volume(node, 300)
    workers = [peer.start_driver(f"bob-{index}") for index in range(worker_count)]
    for worker in workers:
        worker.start_server(concurrency=task_count)
    update_counts = []

    async def read_tasks():
        async with zoweave.AsyncClient(*get_credentials(node)) as client:
            agent = await client.open_agent("alice")
            addresses = [worker.address for worker in workers] * task_count
            tasks = [await agent.open_task(address, "flood") for address in addresses]
            # The writers fill their windows first.
            await asyncio.sleep(5)
            for task in reversed(tasks):
                update_counts.append(0)
                # The whole read moves up to 800 MiB, so only a stall is bounded.
                while await asyncio.wait_for(anext(task, None), 30) is not None:
                    update_counts[-1] += 1

    with suppress(TimeoutError):
        asyncio.run(read_tasks())
    assert_promise(update_counts == [42] * worker_count * task_count, update_counts)


def complete_unread_task(node):
    peer = node.cluster.start_node("peer", node.cluster.hubs[1])
    address = peer.create_agent("bob")["address"]
    node.create_agent("alice")
    task = node.open_task("alice", address, "job", use_transcript=True)
    assert peer.poll_inbox(wait_ms=30_000)["messages"]
    peer.update_task("bob", task, "output")
    peer.update_task("bob", task, "done", state="completed")
    assert node.get_task("alice", task, 30_000)["state"] == "completed"
    return peer, task


def test_reader_awaits_no_copy_of_a_retired_worker(node):
    peer, task = complete_unread_task(node)
    request = {"types": ["pin_advanced"], "cursor": node.call_api("/v1/events", {})["cursor"]}
    peer.run_command("agent", "retire", "bob", "--yes", "--discard-output")
    tip = peer.get_agent("bob")["tip"]

    def list_pinned_tips():
        return [event["tip"] for event in node.call_api("/v1/events", request)["events"]]

    wait_until(lambda: tip in list_pinned_tips(), "the requester's node knows of the retirement")
    page = node.call_api(f"/v1/agents/alice/tasks/{task['id']}/transcript?wait_ms=20000")
    assert_promise("end" in page and page.get("lost_count", 0) + len(page["entries"]) == 2, page)


def test_retirement_waits_until_the_output_is_read(node):
    peer, task = complete_unread_task(node)
    with ThreadPoolExecutor() as executor:
        retirement = executor.submit(peer.run_command, "agent", "retire", "bob", "--yes")
        wait([retirement], timeout=5)
        page = node.call_api(f"/v1/agents/alice/tasks/{task['id']}/transcript?wait_ms=20000")
        assert_promise(len(page["entries"]) == 2 and not page.get("lost_count"), page)
        cursor = {"agent": "alice", "task": task["id"], "index": 1}
        node.call_api("/v1/transcripts/acknowledge", {"items": [cursor]})
        retirement.result()
    assert peer.get_agent("bob")["state"] == "retired"


def test_retirement_is_refused_while_the_output_stays_unread(node):
    peer, task = complete_unread_task(node)
    with (
        zoweave.Client(*get_credentials(peer)) as client,
        pytest.raises(zoweave.ApiError, match=f"{task['id']}.*discard_output"),
    ):
        client.call_api("POST", "/v1/agents/bob/retirements?wait_ms=500", {})
    assert peer.get_agent("bob")["state"] == "attached"
