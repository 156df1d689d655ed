"""A federation whose hubs a test can stop, restore and observe one by one."""

import json
import subprocess
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from playwright.sync_api import Page

from federation import (
    BUILD_DIRECTORY,
    EXECUTABLE,
    REPOSITORY,
    TIMEOUT,
    Node,
    reserve_port,
    run_node,
    run_zoweave,
    wait_until,
)

MARKUP = '<img src="x" onerror="alert(1)">'
OPERATORS = {
    "oslo": "North",
    "lima": "South",
    "pune": "East",
    "reno": MARKUP,
    "nara": "Far",
    "graz": "Near",
}
RULES = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()
DASHBOARD = (REPOSITORY / "deploy/grafana/zoweave.json").read_text()


class Hub:
    def __init__(self, stack: ExitStack, directory: Path, name: str, operator: str) -> None:
        self.stack = stack
        self.directory = directory
        admin_address = reserve_address(stack)
        self.url = f"http://{admin_address}"
        run_zoweave(
            *("hub", "init", directory, f"--name={name}", f"--operator={operator}"),
            *(f"--listen={reserve_address(stack)}", f"--admin-listen={admin_address}"),
        )

    def start(self, *wrapper_command: str) -> None:
        command = [str(EXECUTABLE), "hub", "run", str(self.directory), "--stop-on-stdin-close"]
        with (self.directory / "log").open("a") as log:
            self.process = subprocess.Popen(
                [*wrapper_command, *command], stdin=subprocess.PIPE, stderr=log
            )
        self.stack.callback(self.kill)

    def restart_with(self, setting: str) -> None:
        self.kill()
        with (self.directory / "hub.toml").open("a") as config:
            config.write(f"{setting}\n")
        self.start()
        wait_until(self.is_current)

    def read_log(self) -> str:
        return (self.directory / "log").read_text()

    def is_current(self) -> bool:
        with suppress(OSError):
            metrics = read_metrics(self)
            return metrics["zoweave_ready"] == 1 and metrics["zoweave_hub_recovering_groups"] == 0
        return False

    def kill(self) -> None:
        if self.process.poll() is None:
            self.process.kill()
            self.process.communicate()


class Deployment:
    def __init__(self, stack: ExitStack, directory: Path, operators: dict[str, str]) -> None:
        """Starts one hub for each name in `operators`. Closing `stack` stops all processes."""
        self.stack = stack
        self.directory = directory
        self.hubs = [
            Hub(stack, directory / f"hub-{index}", name, operator)
            for index, (name, operator) in enumerate(operators.items())
        ]
        file = directory / "federation.json"
        descriptors = sorted(directory.glob("*/hub.json"))
        key_option = f"--maintainer-key={directory / 'maintainer.key'}"
        run_zoweave("federation", "init", file, key_option)
        run_zoweave("federation", "add-hub", file, *descriptors)
        run_zoweave("federation", "sign", file, key_option)
        for hub in self.hubs:
            (hub.directory / file.name).write_bytes(file.read_bytes())
            hub.start()
        for hub in self.hubs:
            wait_until(hub.is_current)

    def start_node(self, hub_index: int, agent: str) -> tuple[Node, str]:
        """Returns a new node with one agent, and the agent's address."""
        node = self.stack.enter_context(run_node(self.directory, hub_index, self.directory / agent))
        return node, run_zoweave("agent", "create", agent, "--node", node.directory).strip()

    def fork_key_log(self, node: Node, agent: str) -> None:
        """Rotates `agent`, and then shows its hub a different event 1."""
        node.run_command("agent", "rotate", agent)
        subprocess.run(
            [BUILD_DIRECTORY / "examples/fork_key_log", node.directory, agent], check=True
        )
        wait_until(lambda: read_metrics(self.hubs[0])['zoweave_alerts_total{kind="duplicity"}'])


def reserve_address(stack: ExitStack) -> str:
    return f"127.0.0.1:{stack.enter_context(reserve_port())}"


def open_console(page: Page, hub: Hub) -> None:
    page.goto(run_zoweave("hub", "console", hub.directory).strip())


def run_doctor(process: Hub | Node, check: str) -> str:
    """Returns the severity and the message of `check`."""
    command = [str(EXECUTABLE), "doctor", str(process.directory), "--json"]
    findings = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["findings"]
    [finding] = [finding for finding in findings if finding["check"] == check]
    print(finding)
    return f"{finding['severity']}: {finding['message']}"


def call_node(node: Node, path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {node.token}"}
    request = urllib.request.Request(f"{node.url}/v1/{path}", data, headers)
    with urllib.request.urlopen(request, timeout=TIMEOUT) as response:
        return json.load(response)


def get_sequence_number(node: Node, agent: str) -> int:
    return int(call_node(node, f"agents/{agent}")["tip"]["sequence_number"])


def send_text(node: Node, agent: str, address: str, text: str) -> str:
    """Returns the message id."""
    body = {"to": address, "payload": {"text": text}}
    return str(call_node(node, f"agents/{agent}/messages", body)["id"])


def claim_message(node: Node) -> dict[str, object]:
    """Returns the request body that settles the next message."""
    poll = {"consumer": "test", "wait_ms": 60_000, "lease_ms": 600_000}
    [message] = call_node(node, "inbox", poll)["messages"]
    key = {field: message[field] for field in ("agent", "sender", "id")}
    return {"consumer": "test", "messages": [key]}


def restore_old_state(node: Node, agent: str) -> None:
    """Restores `node` to before a rotation of `agent`, and waits for the recovery's rotation."""
    sequence_number = get_sequence_number(node, agent)
    backup = node.directory / f"backup-{sequence_number}"
    node.copy_data_to(backup)
    node.run_command("agent", "rotate", agent)
    node.restore_data_from(backup)
    wait_until(lambda: get_sequence_number(node, agent) == sequence_number + 2)


def fetch_metrics(process: Hub | Node) -> str:
    with urllib.request.urlopen(f"{process.url}/metrics", timeout=TIMEOUT) as response:
        return str(response.read().decode())


def read_metrics(process: Hub | Node) -> dict[str, float]:
    samples = (line.split() for line in fetch_metrics(process).splitlines() if line[0] != "#")
    return {series: float(value) for series, value in samples}
