"""Both halves of the A2A gateway between a plain HTTP client and a PlainAgent."""

import json
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import httpx

from federation import EXECUTABLE, TIMEOUT, Node, reserve_port, wait_until
from plain_a2a_agent import PlainAgent


class Deployment:
    def __init__(self, stack: ExitStack, alice_node: Node, bob_node: Node) -> None:
        self.stack, self.alice_node, self.bob_node = stack, alice_node, bob_node
        self.log_path = alice_node.directory.parent / "gateways.log"
        self.agent_port, self.port = (stack.enter_context(reserve_port()) for _ in range(2))
        alice_node.create_agent("alice")
        self.bob_address = bob_node.create_agent("bob")
        self.pool = stack.enter_context(ThreadPoolExecutor())
        url = f"http://127.0.0.1:{self.port}"
        self.client = httpx.Client(base_url=url, timeout=TIMEOUT, trust_env=False)
        stack.enter_context(self.client)
        self.start_agent()
        self.start_exposer()

    def start_agent(self) -> None:
        self.agent = PlainAgent(self.agent_port)
        self.stack.callback(self.agent.stop)

    def start_exposer(self, *options: str) -> None:
        arguments = ["expose", "bob", f"http://127.0.0.1:{self.agent_port}", "--allow-all"]
        self.exposer = self.start_half(self.bob_node, [*arguments, *options])

    def start_connector(self, *options: str) -> None:
        arguments = ["connect", "alice", self.bob_address, f"--listen=127.0.0.1:{self.port}"]
        self.connector = self.start_half(self.alice_node, [*arguments, *options])

    def start_half(self, node: Node, arguments: list[str]) -> subprocess.Popen[bytes]:
        command = [str(EXECUTABLE), "a2a", *arguments]
        with self.log_path.open("a") as log:
            process = subprocess.Popen(
                command, env=node.environment, stdout=subprocess.PIPE, stderr=log
            )
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        assert process.stdout and process.stdout.readline()
        return process

    def call_method(self, method: str, parameters: object, headers: Any = None) -> Any:
        return self.client.post("/", json=build_call(method, parameters), headers=headers).json()

    def get_task(self) -> Any:
        return self.call_method("GetTask", {"id": "task"})["result"]

    def open_stream(self, method: str, parameters: object) -> Iterator[Any]:
        """Returns the events after the first."""
        request = self.client.stream("POST", "/", json=build_call(method, parameters))
        lines = self.stack.enter_context(request).iter_lines()
        events = (json.loads(line[5:]) for line in lines if line.startswith("data:"))
        assert "task" in next(events)["result"]
        return events


def build_call(method: str, parameters: object) -> object:
    return {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}


def build_task(state: str, **fields: object) -> Any:
    return {"id": "task", "status": {"state": f"TASK_STATE_{state}"}, **fields}


def build_message(state: str, is_follow_up: bool = False, **fields: object) -> Any:
    task_id = {"taskId": "task"} if is_follow_up else {}
    return {"message": {"metadata": build_task(state, **fields), **task_id}}


def get_failure_reason(task: Any) -> object:
    return task.get("metadata", {}).get("zoweave", {}).get("reason")


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    assert process.wait(TIMEOUT) == 0


def list_task_states(node: Node) -> list[str]:
    return [task["state"] for task in node.run_command("task", "list")]


def restore_node(deployment: Deployment, node: Node, backup_directory: Path) -> None:
    other_node = deployment.bob_node if node is deployment.alice_node else deployment.alice_node
    node.restore_data_from(backup_directory)
    wait_until(lambda: "failed" in list_task_states(other_node))
