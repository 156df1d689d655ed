"""A federation of real processes on loopback, operated through the zoweave command."""

import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve()
BUILD_DIRECTORY = TARGET_DIRECTORY / os.environ.get("BUILD_PROFILE", "debug")
EXECUTABLE = BUILD_DIRECTORY / "zoweave"
# Only a failing test waits this many seconds.
TIMEOUT = 90


def run_zoweave(*arguments: str | Path) -> str:
    return subprocess.check_output([EXECUTABLE, *arguments], text=True, timeout=TIMEOUT)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT} s"
        time.sleep(0.02)


class Node:
    def __init__(self, directory: Path, port: int) -> None:
        self.directory = directory
        self.port = port
        self.url = f"http://127.0.0.1:{port}"
        self.token = run_zoweave("node", "token", directory).strip()
        self.environment = os.environ | {"ZOWEAVE_URL": self.url, "ZOWEAVE_TOKEN": self.token}
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen(
            [EXECUTABLE, "node", "run", self.directory, "--stop-on-stdin-close"],
            stdin=subprocess.PIPE,
            env={"ZOWEAVE_LOG": "warn"} | os.environ,
        )
        wait_until(self.is_ready)

    def kill(self) -> None:
        if self.process.returncode is None:
            self.process.kill()
            self.process.communicate()

    def is_ready(self) -> bool:
        status = subprocess.run(
            [EXECUTABLE, "node", "status", self.directory, "--json"], capture_output=True
        )
        return status.returncode == 0 and bool(json.loads(status.stdout)["is_settled"])

    def copy_data_to(self, backup_directory: Path) -> None:
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)
        shutil.copytree(self.directory / "data", backup_directory)
        self.process.send_signal(signal.SIGCONT)

    @contextmanager
    def disable_send_records(self) -> Iterator[None]:
        """Ends with the node killed. A message that waits 600 ms otherwise survives a restore."""
        secret_path = self.directory / "secrets/rotation.secret"
        self.kill()
        (self.directory / "secrets/send-records.keys").unlink()
        offline_path = secret_path.rename(self.directory / "offline.secret")
        self.start()
        yield
        self.kill()
        offline_path.rename(secret_path)

    def restore_data_from(self, backup_directory: Path) -> None:
        self.kill()
        shutil.rmtree(self.directory / "data")
        shutil.copytree(backup_directory, self.directory / "data")
        self.start()

    def create_agent(self, name: str) -> str:
        """Returns the agent's address."""
        return run_zoweave("agent", "create", name, "--node", self.directory).strip()

    def fetch_text(self, method: str, path: str, body: str | None = None) -> str:
        with closing(HTTPConnection("127.0.0.1", self.port, timeout=TIMEOUT)) as connection:
            connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            text = response.read().decode()
        if response.status == 429:
            time.sleep(0.5)
            return self.fetch_text(method, path, body)
        assert response.status < 300, text
        return text

    def call_api(self, method: str, path: str, body: object = None) -> Any:
        return json.loads(self.fetch_text(method, path, None if body is None else json.dumps(body)))

    def run_command(self, *arguments: str) -> Any:
        return json.loads(run_zoweave(*arguments, "--json", "--node", self.directory))


@contextmanager
def run_federation(directory: Path) -> Iterator[Path]:
    with subprocess.Popen(
        [EXECUTABLE, "up", directory, "--hubs=3", "--nodes=2", "--json"], stdout=subprocess.PIPE
    ) as process:
        try:
            assert process.stdout and process.stdout.readline(), "zoweave up failed"
            yield directory
        finally:
            process.terminate()


@contextmanager
def reserve_port() -> Iterator[int]:
    """A bound socket that does not listen keeps the port across a server's restarts."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


@contextmanager
def run_node(federation_directory: Path, hub_index: int, directory: Path) -> Iterator[Node]:
    invitation_file = directory.with_suffix(".invitation")
    invitation_file.write_text(
        run_zoweave("hub", "invite", federation_directory / f"hub-{hub_index}")
    )
    with reserve_port() as port:
        run_zoweave(
            *("node", "init", directory, f"--listen=127.0.0.1:{port}"),
            f"--federation={federation_directory / 'federation.json'}",
            f"--invitation-file={invitation_file}",
        )
        node = Node(directory, port)
        try:
            yield node
        finally:
            node.kill()


@contextmanager
def run_node_pair() -> Iterator[tuple[Node, Node]]:
    """Yields nodes on two hubs of a temporary federation."""
    with (
        tempfile.TemporaryDirectory() as directory,
        run_federation(Path(directory, "federation")) as federation_directory,
        run_node(federation_directory, 0, Path(directory, "sender")) as sender,
        run_node(federation_directory, 1, Path(directory, "recipient")) as recipient,
    ):
        yield sender, recipient
