"""The task commands and the MCP tools, with replaced questions and absent hubs."""

import re
import signal
import subprocess
import time

import pytest

from harness.checks import wait_until
from harness.process import kill_processes, send_signals
from test_mcp_faults import Server


def start_pair(cluster, hub_count=2, **settings):
    hubs = cluster.start_hubs(hub_count, **settings)
    node, peer = cluster.start_node("a", hubs[0]), cluster.start_node("b", hubs[1])
    node.create_agent("alice")
    return node, peer, peer.create_agent("bob")["address"]


def spawn_command(node, *arguments):
    command = [node.cluster.binary, *arguments, "--node", node.directory]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    node.cluster.resources.enter_context(process)
    node.cluster.resources.callback(process.kill)
    return process


def start_task(cluster):
    node, peer, address = start_pair(cluster)
    task = node.open_task("alice", address, "job")
    assert peer.receive_texts(30_000, own_tasks=False) == ["job"]
    return node, peer, task


def ask_question(node, peer, task, text):
    question_id = peer.update_task("bob", task, text, state="input_required")[1]["message"]["id"]
    wait_until(lambda: get_question_id(node, task) == question_id, "the question")
    return question_id


def get_question_id(node, task):
    return node.get_task("alice", task).get("question", {}).get("id")


def test_command_answers_the_question_that_was_read(cluster):
    node, peer, task = start_task(cluster)
    first_id = ask_question(node, peer, task, "payee")
    node.run_command("receive", "alice")
    second_id = ask_question(node, peer, task, "payer")
    node.stop()
    node.start().wait_until_ready()
    node.run_command("task", "update", task["id"], "answer")
    assert peer.receive_messages(30_000, own_tasks=False)[0]["reply_to"] == first_id
    assert get_question_id(node, task) == second_id
    node.run_command("task", "update", task["id"], "answer")
    assert peer.receive_messages(30_000, own_tasks=False)[0]["reply_to"] == second_id
    assert get_question_id(node, task) is None


@pytest.mark.parametrize("uses_inbox", [False, True])
def test_model_answers_only_the_question_that_it_read(cluster, uses_inbox):
    node, peer, task = start_task(cluster)
    server = Server(spawn_command(node, "mcp", "alice"))
    first_id = ask_question(node, peer, task, "payee")
    if uses_inbox:
        assert server.read_texts() == ["payee"]
    else:
        server.call_tool("get_task", task_id=task["id"])
    second_id = ask_question(node, peer, task, "payer")
    for text, expected_id in [("answer", first_id), ("correction", None)]:
        server.call_tool("update_task", task_id=task["id"], text=text)
        assert peer.receive_messages(30_000, own_tasks=False)[0].get("reply_to") == expected_id
    assert get_question_id(node, task) == second_id


def test_repetition_of_an_unconfirmed_update_sends_nothing(cluster):
    node, peer, task = start_task(cluster)
    send_signals(cluster.hubs, signal.SIGSTOP)
    result = node.run_command("task", "update", task["id"], "input", check=False)
    send_signals(cluster.hubs, signal.SIGCONT)
    [options] = re.findall("`(--idempotency-key .*)`", result.stderr)
    command = ["task", "update", task["id"], "input", *options.split()]
    wait_until(lambda: node.run_command(*command, check=False).returncode == 0, "the update")
    node.run_command("task", "update", task["id"], "last")
    texts = []
    while len(texts) < 2:
        texts += wait_until(lambda: peer.receive_texts(own_tasks=False), "an update", 90)
    assert texts == ["input", "last"]


def test_calls_end_while_the_hubs_are_down(cluster):
    node, peer, address = start_pair(cluster)
    server = Server(spawn_command(node, "mcp", "alice"))
    command = spawn_command(node, "task", "open", "--from=alice", address, "job", "--wait")
    task = peer.receive_messages(30_000, own_tasks=False)[0]["task"]
    peer.update_task("bob", task, "progress")
    assert "progress" in command.stdout.readline()
    kill_processes(cluster.hubs)
    started_at = time.monotonic()
    call_id = server.start_call("update_task", task_id=task["id"], text="input")

    def interrupt_command():
        command.send_signal(signal.SIGTERM)
        return command.poll() == 1

    wait_until(interrupt_command, "the exit of task open --wait", 30)
    result = server.wait_for_result(call_id)
    assert time.monotonic() - started_at < 120
    assert result["may_have_been_applied"]
    assert "idempotency_key" in result["error"]


def test_unverifiable_late_reply_hides_no_other_message(cluster):
    node, peer, address = start_pair(cluster, 4, notice_ttl="24s")
    node.create_agent("carol")
    own_address = node.get_agent("alice")["address"]
    server = Server(spawn_command(node, "mcp", "alice"))
    call_id = server.start_call("send_request", to=address, text="", wait_seconds=50)
    [request] = peer.receive_messages(30_000, own_tasks=False)
    server.cancel_call(call_id)
    peer.send_message("bob", own_address, "", queue=request["reply_queue"], reply_to=request["id"])
    node.wait_for_inbox(1)
    cluster.hubs[1].stop()
    # The replier's notice expires.
    time.sleep(26)
    node.send_message("carol", own_address, "new")
    node.wait_for_inbox(2)
    assert server.read_texts(wait_seconds=2) == ["new"]
