"""The programs in examples/ do what their descriptions say."""

import json
import shutil
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO

from driver import PYTHON_PATH
from federation import BUILD_DIRECTORY, REPOSITORY, TIMEOUT, Node, run_node

EXAMPLES = REPOSITORY / "examples"


@contextmanager
def run_example(node: Node, *arguments: str | Path) -> Iterator[IO[str]]:
    with subprocess.Popen(
        arguments, env=node.environment | PYTHON_PATH, stdout=subprocess.PIPE, text=True
    ) as process:
        watchdog = threading.Timer(TIMEOUT, process.kill)
        watchdog.start()
        try:
            assert process.stdout
            yield process.stdout
        finally:
            watchdog.cancel()
            process.kill()


def test_orchestrator_survives_a_restore_of_a_worker(
    federation_directory: Path, alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    with ExitStack() as stack:
        third_node = stack.enter_context(run_node(federation_directory, 2, tmp_path / "third-node"))
        addresses = []
        # The first worker is so slow that only its restore can end its task.
        for node, step_seconds in [(bob_node, "3600"), (third_node, "0")]:
            worker = run_example(
                node, sys.executable, EXAMPLES / "worker.py", "worker", step_seconds
            )
            addresses.append(stack.enter_context(worker).readline().strip())
        bob_node.copy_data_to(tmp_path / "backup")
        with run_example(
            alice_node, sys.executable, EXAMPLES / "orchestrator.py", *addresses
        ) as output:
            assert any(line.startswith(addresses[0]) for line in output)
            bob_node.restore_data_from(tmp_path / "backup")
            remaining_output = output.read()
    assert "peer_restored" in remaining_output
    assert remaining_output.endswith("9592 primes below 100000\n")


def test_agent_framework_streams_to_another_hub(alice_node: Node, bob_node: Node) -> None:
    program = (sys.executable, EXAMPLES / "streaming_agent.py")
    with run_example(bob_node, *program) as server:
        address = server.readline().strip()
        with run_example(alice_node, *program, address, "one two three") as output:
            text, result = output.read().splitlines()
    assert text == "I have counted your prompt, and it has 3 words. "
    assert result.startswith("completed")


def test_curl_client_reaches_a_javascript_service(
    alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    (tmp_path / "node_modules").mkdir()
    (tmp_path / "node_modules/zoweave").symlink_to(REPOSITORY / "clients/typescript")
    with run_example(
        bob_node, "node", shutil.copy(EXAMPLES / "word_count_service.mjs", tmp_path)
    ) as service:
        address = service.readline().strip()
        with run_example(
            alice_node, "bash", EXAMPLES / "request.sh", address, "one two three"
        ) as output:
            assert json.load(output) == {"json": {"wordCount": 3}}


def test_first_example_of_the_api_page(alice_node: Node, tmp_path: Path) -> None:
    script = (REPOSITORY / "docs/api.md").read_text().split("```")[1].removeprefix("sh")
    script = script.replace(".zoweave/node-0", str(alice_node.directory))
    environment = {"PATH": f"{BUILD_DIRECTORY}:{alice_node.environment['PATH']}"}
    output = subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, env=environment)
    assert json.loads(output.splitlines()[-1])["items"][0]["state"] == "delivered"


def test_supplier_sees_the_company_of_each_sub_agent(alice_node: Node, bob_node: Node) -> None:
    program = (sys.executable, EXAMPLES / "organization.py")
    with run_example(bob_node, *program) as supplier:
        address = supplier.readline().strip()
        with run_example(alice_node, *program, address) as output:
            first_line, *quotes, last_line = output.read().splitlines()
    assert [first_line.split()[-1] in quote for quote in quotes] == [True] * 3
    assert last_line == "After the revocation: invalid_delegation"
