"""A task that returns to the worker of an earlier attempt."""

import signal
from contextlib import ExitStack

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
