"""A task that returns to the worker of an earlier attempt."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from driver import Driver
from federation import run_node_pair
from harness.checks import assert_promise, wait_until
from test_task_updates import answer_question, open_task


def test_resumed_worker_starts_the_attempt_that_follows_another_worker():
    with run_node_pair() as (alice_node, bob_node), ExitStack() as stack:

        def start_worker():
            worker = Driver("python_async", "bob", bob_node.environment)
            stack.callback(worker.kill)
            worker.start_server(lease_ms=3000, redeliver=True)
            return worker

        first = start_worker()
        task = open_task(alice_node, first.address, "interview")
        task.wait_for_question("first")
        task.send_update("answer")
        task.wait_for_question("second")
        first.process.send_signal(signal.SIGSTOP)
        second = start_worker()
        task.wait_for_question("first")
        answer_id = task.send_update("answer")
        wait_until(lambda: task.get_outcome(answer_id)["state"] == "delivered", "the read", 90)
        second.kill()
        first.process.send_signal(signal.SIGCONT)
        wait_until(lambda: len(first.list_started_texts()) == 2, "attempt 3", 20, False)
        assert_promise(len(first.list_started_texts()) == 2, task.get_details())


def test_correction_of_a_read_answer_is_no_answer_for_the_next_attempt():
    with run_node_pair() as (alice_node, bob_node), ExitStack() as stack:
        first, second = [Driver("python_async", "bob", bob_node.environment) for _ in range(2)]
        stack.callback(first.kill)
        stack.callback(second.kill)
        first.start_server(lease_ms=3000, redeliver=True)
        task = open_task(alice_node, first.address, "interview")
        task.wait_for_question("first")
        task.send_update("no")
        task.wait_for_question("second")
        first.kill()
        task.send_update("correction", is_follow_up=True)
        second.start_server(redeliver=True)
        wait_until(lambda: answer_question(task), "the result", 90)
        assert_promise(task.wait_for_result() == "no,yes", task.get_details())


@pytest.mark.parametrize("has_restarted", [True, False])
def test_worker_with_a_fixed_consumer_name_reports_its_attempt(cluster, has_restarted):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    for name in ["alice", "bob"]:
        node.create_agent(name)
    task = node.open_task("alice", "bob", "job", use_transcript=True)
    options = {"agents": ["bob"], "redeliver": True, "use_transcripts": True}

    def read_page(agent, **fields):
        read = {"id": 1, "cursor": {"agent": agent, "task": task["id"], **fields}, "filter": "all"}
        results = node.call_api("/v1/transcripts", {"reads": [read], "wait_ms": 5000})["results"]
        return results[0]["page"]["ok"] if results else {"entries": []}

    assert node.poll_inbox("worker", 30_000, lease_ms=3000, **options)["messages"]
    node.update_task("alice", task, "input")
    assert len(read_page("bob", attempt=1)["entries"]) == 1
    node.update_task("bob", task, "first", attempt=1, read_range={"start": 0, "end": 1})
    time.sleep(4)
    [request] = node.poll_inbox("worker", 30_000, lease_ms=60_000, **options)["messages"]
    assert (request["attempt"], request.get("restart_count", 0)) == (2, 0)
    attempt = 2 if has_restarted else 1
    input_count = len(read_page("bob", attempt=attempt)["entries"])
    node.update_task("bob", task, "second", attempt=attempt)
    page = read_page("alice", index=1)
    actual = (page["entries"][0]["attempt"], page.get("is_restart", False), input_count)
    assert_promise(actual == (attempt, has_restarted, int(has_restarted)), actual)


def test_command_follows_a_task_across_a_restart(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    first, second = node.start_driver("bob"), node.start_driver("bob")
    first.start_server(lease_ms=3000, redeliver=True)
    arguments = ("task", "open", "--from", "alice", "bob", "write", "--wait")

    def has_output():
        tasks = node.call_api("/v1/tasks?agent=alice")["items"]
        return tasks and node.get_task("alice", tasks[0])["entry_count"]

    with ThreadPoolExecutor() as executor:
        command = executor.submit(node.run_command, *arguments, check=False)
        wait_until(has_output, "the first attempt's output")
        first.kill()
        second.run_command("resume")
        second.start_server(redeliver=True)
        result = command.result()
    assert_promise(result.returncode == 0, result.stderr)
    assert "restarted" in result.stderr and result.stdout.endswith("completed: done\n")
