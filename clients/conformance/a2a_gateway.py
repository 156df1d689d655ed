"""Both halves of the A2A gateway and an A2A agent, as real processes."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from driver import RecordingProcess
from federation import EXECUTABLE, REPOSITORY, Node, reserve_port


class Gateway:
    """Clients call the agent bob as the agent alice, at url."""

    def __init__(self, stack: ExitStack, alice_node: Node, bob_node: Node, version: str) -> None:
        self.version = version
        self._stack = stack
        self._bob_node = bob_node
        self._agent_port = stack.enter_context(reserve_port())
        self.alice_address = alice_node.create_agent("alice")
        self.bob_address = bob_node.create_agent("bob")
        self.start_agent()
        self.start_exposer()
        self.url = self.start_connector(alice_node, "alice")

    def start_agent(self) -> None:
        program = f"{REPOSITORY}/clients/conformance/drivers/a2a_agent.py"
        command = [sys.executable, program, str(self._agent_port), self.version]
        self.agent = RecordingProcess(command, dict(os.environ))
        self._stack.callback(self.agent.kill)

    def start_exposer(self, *options: str) -> None:
        arguments = ["expose", "bob", self.agent.address, "--allow", self.alice_address, *options]
        self.exposer, address = self._start_half(self._bob_node, arguments)
        assert address == self.bob_address

    def start_connector(self, node: Node, agent: str, *options: str, peer: str = "") -> str:
        """Returns the URL for A2A clients."""
        arguments = ["connect", agent, peer or self.bob_address, *options]
        self.connector, url = self._start_half(node, arguments)
        return url

    def list_executed_message_ids(self) -> list[str]:
        return [record["message_id"] for record in self.agent.records["executed"]]

    def _start_half(self, node: Node, arguments: list[str]) -> tuple[subprocess.Popen[str], str]:
        process = subprocess.Popen(
            [EXECUTABLE, "a2a", *arguments], env=node.environment, stdout=subprocess.PIPE, text=True
        )
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        assert process.stdout
        return process, process.stdout.readline().strip()


@contextmanager
def run_gateway(alice_node: Node, bob_node: Node, version: str) -> Iterator[Gateway]:
    with ExitStack() as stack:
        yield Gateway(stack, alice_node, bob_node, version)
