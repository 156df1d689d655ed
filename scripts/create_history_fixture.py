"""Gives six running hubs and nodes a history, and stops or kills them.

scripts/create-store-fixture runs this in the directory of a new federation, with `zoweave` on the
PATH. crates/cli/tests/cli/upgrades/history.rs checks the result.

agent-0 is the sender and the requester. Each other agent gets the same messages and tasks.
"""

import argparse
import json
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

HUB_COUNT = 6
HOUR_MS = 3_600_000
WAIT_TIMEOUT_S = 60

Json = dict[str, Any]


def run_command(arguments: str) -> str:
    return subprocess.check_output(["zoweave", *arguments.split()], text=True).strip()


def wait_until(check_condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not check_condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {WAIT_TIMEOUT_S} s")
        time.sleep(0.05)


class Node:
    """Calls the local API of `node-INDEX` for `agent-INDEX`."""

    def __init__(self, index: int) -> None:
        self.directory = f"node-{index}"
        self.agent = f"agent-{index}"
        self.agent_path = f"/v1/agents/{self.agent}"
        self.listen = tomllib.loads(Path(self.directory, "node.toml").read_text())["listen"]
        self.token = run_command(f"node token {self.directory}")
        self.address = self.run_command(f"agent create {self.agent}")
        self.recorded_paths = [self.agent_path, "/v1/contacts", "/v1/access-rules"]
        self.recorded_paths += ["/v1/inbox/dead-letters", "/v1/tasks"]

    def run_command(self, arguments: str) -> str:
        return run_command(f"{arguments} --node {self.directory}")

    def call_api(self, path: str, body: Json | None = None) -> Json:
        data = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"http://{self.listen}{path}", data, headers)
        with urllib.request.urlopen(request, timeout=WAIT_TIMEOUT_S) as response:
            result: Json = json.load(response)
        return result

    def send_message(self, recipient: "Node", queue: str, text: str) -> str:
        """Returns the path of the message's outcome."""
        body = {"to": recipient.address, "queue": queue, "payload": {"text": text}}
        body |= {"idempotency_key": f"{recipient.agent} {text}"}
        message_id = self.call_api(f"{self.agent_path}/messages", body)["id"]
        self.recorded_paths.append(f"{self.agent_path}/messages/{message_id}/outcome")
        return self.recorded_paths[-1]

    def wait_for_outcome(self, path: str, expected_state: str) -> None:
        wait_until(lambda: self.call_api(path)["state"] == expected_state)

    def wait_for_backlog(self, queue: str, expected_count: int) -> None:
        def count_waiting() -> int:
            queues = self.call_api("/v1/inbox/queues")["items"]
            return sum(item["waiting_count"] for item in queues if item.get("queue") == queue)

        wait_until(lambda: count_waiting() == expected_count)

    def claim_message(self, queue: str) -> Json:
        """Returns the body of the message's settlement. The consumer is named after the queue."""
        body = {"consumer": queue, "queue": queue, "lease_ms": HOUR_MS, "wait_ms": 30_000}
        [message] = self.call_api("/v1/inbox", body | {"own_tasks": False})["messages"]
        return {"consumer": queue, "messages": [message]}

    def process_message(self, queue: str, settlement: str = "acknowledge") -> None:
        body = self.claim_message(queue)
        path = f"/v1/inbox/{settlement}"
        wait_until(lambda: "unconfirmed" not in json.dumps(self.call_api(path, body)))

    def update_task(self, task_id: str, state: str, text: str) -> None:
        body = {"state": state, "payload": {"text": text}}
        self.call_api(f"{self.agent_path}/tasks/{task_id}/updates", body)


def open_tasks(requester: Node, worker: Node) -> dict[str, str]:
    """Returns the tasks' ids by name. The updates of each go to the queue `NAME-WORKER`."""
    task_ids = {}
    for name, states in {
        "submitted": [],
        "working": ["working", "working"],
        "question": ["input_required"],
        "unread-result": ["completed"],
        "read-result": ["completed"],
    }.items():
        reply_queue = f"{name}-{worker.agent}"
        body = {"to": worker.address, "payload": {"text": name}, "timeout_ms": HOUR_MS}
        body |= {"queue": name, "reply_queue": reply_queue}
        task_id = requester.call_api(f"{requester.agent_path}/tasks", body)["task"]["id"]
        worker.wait_for_backlog(name, 1)
        if states:
            worker.process_message(name)
        for number, state in enumerate(states, 1):
            worker.update_task(task_id, state, f"{name} {number}")
        requester.wait_for_backlog(reply_queue, len(states))
        if name == "read-result":
            requester.process_message(reply_queue)
        # A worker has a task from the claim of its request.
        for node in (requester, worker) if states else (requester,):
            node.recorded_paths.append(f"{node.agent_path}/tasks/{task_id}")
        task_ids[name] = task_id
    return task_ids


def write_history(processes: dict[str, subprocess.Popen[bytes]], has_failover: bool) -> Json:
    """Returns what the tests need to know, and the nodes' last responses."""
    nodes = [Node(index) for index in range(HUB_COUNT)]
    sender, recipients = nodes[0], nodes[1:]
    blocked_address = sender.run_command("agent create mallory")
    tokens, outcome_paths = {}, {}
    for node in recipients:
        node.run_command(f"contact add sender {sender.address}")
        node.run_command(f"contact publish {node.agent} --title translator")
        tokens[node.directory] = {
            name: run_command(f"node token {node.directory} --create {name} --agent {node.agent}")
            for name in ("valid", "revoked")
        }
        for queue, count in {"processed": 3, "unread": 2, "claimed": 1}.items():
            texts = [f"{queue} {number + 1}" for number in range(count)]
            outcome_paths[node, queue] = [sender.send_message(node, queue, text) for text in texts]
            node.wait_for_backlog(queue, count)

    # These backups have all mail as unclaimed or pending, no task, and the earlier access.
    for node in nodes:
        run_command(f"node backup {node.directory} old-backups/{node.directory}")
        subprocess.run(
            ["cp", "-a", f"{node.directory}/secrets", f"old-backups/{node.directory}-secrets"],
            check=True,
        )

    task_ids = {}
    for node in recipients:
        run_command(f"node token {node.directory} --revoke revoked")
        node.run_command(f"contact block {blocked_address}")
        task_ids[node.directory] = open_tasks(sender, node)
        rejected_path = sender.send_message(node, "rejected", "rejected")
        node.process_message("rejected", "reject")
        sender.wait_for_outcome(rejected_path, "failed")
        for path in outcome_paths[node, "processed"][:2]:
            node.process_message("processed")
            sender.wait_for_outcome(path, "delivered")
    recipients[-1].run_command(f"contact withdraw {recipients[-1].agent}")

    if has_failover:
        processes["hub-1"].kill()
        wait_until(lambda: nodes[1].call_api("/v1/status").get("acting_primary"))
    # After a failover, hub-1 lacks these claims of agent-1.
    claims = {}
    for node in recipients:
        node.process_message("processed")
        sender.wait_for_outcome(outcome_paths[node, "processed"][2], "delivered")
        claims[node.directory] = node.claim_message("claimed")

    responses = {
        node.directory: {path: node.call_api(path) for path in node.recorded_paths}
        for node in nodes
    }
    return {"tokens": tokens, "task_ids": task_ids, "claims": claims, "responses": responses}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ending", choices=["stopped", "killed"])
    is_killed = parser.parse_args().ending == "killed"
    processes: dict[str, subprocess.Popen[bytes]] = {}
    try:
        for role in ("hub", "node"):
            names = [f"{role}-{index}" for index in range(HUB_COUNT)]
            processes |= {name: subprocess.Popen(["zoweave", role, "run", name]) for name in names}
            for name in names:
                run_command(f"{role} status {name} --wait")
        history = write_history(processes, has_failover=is_killed)
        if not is_killed:
            for role in ("node", "hub"):
                stopping = [processes[f"{role}-{index}"] for index in range(HUB_COUNT)]
                for process in stopping:
                    process.terminate()
                assert [process.wait() for process in stopping] == [0] * HUB_COUNT
    finally:
        for process in processes.values():
            process.kill()
        for process in processes.values():
            process.wait()
    Path("history.json").write_text(json.dumps(history, indent=1))


if __name__ == "__main__":
    main()
