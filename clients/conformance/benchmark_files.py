"""Times a file through each interface, from the sender's disk to the recipient's, across two hubs.

Usage: benchmark_files.py [--megabytes N] [--link-mbit N] [--round-trip-ms N] [INTERFACE...]

A time includes both digests, the last sync and the outcome. Memory is the growth of the peak.
"""

import argparse
import filecmp
import hashlib
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from anyio.from_thread import start_blocking_portal

from driver import DRIVER_COMMANDS, Driver
from federation import EXECUTABLE, Node
from slow_links import SlowLink, run_slow_federation
from test_mcp import run_model

SMALL_FILE_BYTES = 10_000
SMALL_FILE_COUNT = 20
INTERFACES = ["http", *DRIVER_COMMANDS, "cli", "mcp"]

# Sends a file, and returns the path of the saved copy.
SendFile = Callable[[Path], Path]


class Deployment:
    def __init__(self, stack: ExitStack, directory: Path, link: SlowLink | None) -> None:
        hubs, (self.sender, self.recipient) = stack.enter_context(
            run_slow_federation(directory, link)
        )
        self.stack, self.directory = stack, directory
        self.output_directory = directory / "output"
        self.output_directory.mkdir()
        self.sender.create_agent("alice")
        self.address = self.recipient.create_agent("bob")
        self.process_ids = {
            "hubs": [hub.process.pid for hub in hubs],
            "nodes": [self.sender.process.pid, self.recipient.process.pid],
            "clients": [],
        }

    def start_driver(self, language: str, agent: str, node: Node) -> Driver:
        driver = Driver(
            language, agent, node.environment | {"OUTPUT_DIRECTORY": str(self.output_directory)}
        )
        self.stack.callback(driver.kill)
        self.process_ids["clients"].append(driver.process.pid)
        return driver

    def read_peak_mebibytes(self) -> dict[str, list[int]]:
        def read_peak(process_id: int) -> int:
            status = Path(f"/proc/{process_id}/status").read_text()
            return int(status.split("VmHWM:")[1].split()[0]) >> 10

        return {kind: list(map(read_peak, ids)) for kind, ids in self.process_ids.items()}


def prepare_library(deployment: Deployment, language: str) -> SendFile:
    alice = deployment.start_driver(language, "alice", deployment.sender)
    bob = deployment.start_driver(language, "bob", deployment.recipient)
    bob.start_server(concurrency=2)

    def send_file(path: Path) -> Path:
        count = len(bob.records["saved"])
        assert alice.run_command("send_file", to=bob.address, path=str(path)) == "delivered"
        return Path(bob.wait_for_records("saved", count + 1)[-1]["path"])

    return send_file


def prepare_command_line(deployment: Deployment) -> SendFile:
    def send_file(path: Path) -> Path:
        output = deployment.output_directory / "file"
        receive = [str(EXECUTABLE), "receive", "bob", f"--output-file={output}"]
        send = [
            str(EXECUTABLE),
            "send",
            "--from=alice",
            deployment.address,
            f"--file={path}",
            "--as-file",
            "--wait",
        ]
        with subprocess.Popen(
            receive,
            env=deployment.recipient.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ):
            subprocess.run(send, env=deployment.sender.environment, capture_output=True, check=True)
        return output

    return send_file


def prepare_http(deployment: Deployment) -> SendFile:
    sender, recipient, output = (
        deployment.sender,
        deployment.recipient,
        deployment.output_directory / "file",
    )

    def run_curl(node: Node, path: str, *arguments: str | Path) -> None:
        command = ["curl", "-sSf", "--noproxy", "*", "--oauth2-bearer", node.token, node.url + path]
        subprocess.run([*command, *arguments], stdout=subprocess.DEVNULL, check=True)

    def send_file(path: Path) -> Path:
        with path.open("rb") as source:
            sha256 = hashlib.file_digest(source, "sha256").hexdigest()
        run_curl(sender, f"/v1/agents/alice/files/{sha256}/content", "-T", path)
        file = {"name": path.name, "size_bytes": path.stat().st_size, "sha256": sha256}
        request = {"to": deployment.address, "payload": {"file": file}}
        outcome = sender.call_api("POST", "/v1/agents/alice/messages", request)
        poll = {"consumer": "benchmark", "wait_ms": 60_000}
        while not (messages := recipient.call_api("POST", "/v1/inbox", poll)["messages"]):
            pass
        run_curl(recipient, f"/v1/agents/bob/files/{sha256}/content", "-o", output)
        with output.open("rb") as saved:
            os.fsync(saved.fileno())
        recipient.call_api(
            "POST", "/v1/inbox/acknowledge", {"consumer": "benchmark", "messages": messages}
        )
        wait = {"messages": [outcome], "wait_ms": 10_000}
        assert (
            sender.call_api("POST", "/v1/batch/outcomes", wait)["items"][0]["state"] == "delivered"
        )
        return output

    return send_file


def prepare_mcp(deployment: Deployment) -> SendFile:
    """Both agents are called alice, each on its own node."""
    portal = deployment.stack.enter_context(start_blocking_portal())
    sender, recipient = (
        deployment.stack.enter_context(
            portal.wrap_async_context_manager(
                run_model(node, f"--file-directory={deployment.directory}")
            )
        )
        for node in [deployment.sender, deployment.recipient]
    )

    async def send_file(path: Path) -> Path:
        output = deployment.output_directory / "file"
        outcome = await sender.call_tool(
            "send_file", to=recipient.address, path=str(path), wait_seconds=0
        )
        [message] = await recipient.read_messages(1)
        await recipient.call_tool("save_file", handle=message["handle"], path=str(output))
        await recipient.call_tool("acknowledge_messages", handles=[message["handle"]])
        outcome = await sender.call_tool(
            "get_message_outcome", message_id=outcome["message_id"], wait_seconds=10
        )
        assert outcome["state"] == "delivered"
        return output

    return lambda path: portal.call(send_file, path)


def time_file(deployment: Deployment, send_file: SendFile, size_bytes: int) -> tuple[float, float]:
    """Returns when the send of new random content started and ended."""
    path = deployment.directory / "source"
    with path.open("wb") as source:
        for offset in range(0, size_bytes, 1 << 20):
            source.write(os.urandom(min(1 << 20, size_bytes - offset)))
        source.flush()
        os.fsync(source.fileno())
    start = time.perf_counter()
    output = send_file(path)
    end = time.perf_counter()
    assert filecmp.cmp(path, output, shallow=False)
    output.unlink()
    return start, end


@contextmanager
def send_small_messages(deployment: Deployment) -> Iterator[list[tuple[float, float]]]:
    """Yields each message's start and latency. Their agents are those of the file."""

    def send_messages() -> None:
        request = {"to": deployment.address, "queue": "small", "payload": {"text": "x" * 100}}
        while not is_done.wait(0.02):
            start = time.perf_counter()
            outcome = deployment.sender.call_api(
                "POST", "/v1/agents/alice/messages?wait_ms=60000", request
            )
            assert outcome["state"] == "delivered"
            samples.append((start, time.perf_counter() - start))

    samples: list[tuple[float, float]] = []
    is_done, thread = threading.Event(), threading.Thread(target=send_messages)
    receive = [str(EXECUTABLE), "receive", "bob", "--queue=small", "--follow"]
    with subprocess.Popen(
        receive,
        env=deployment.recipient.environment,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ) as receiver:
        thread.start()
        try:
            yield samples
        finally:
            is_done.set()
            thread.join()
            receiver.terminate()


def format_latencies(seconds: list[float]) -> str:
    p99 = sorted(seconds)[len(seconds) * 99 // 100]
    return f"{statistics.median(seconds) * 1000:.0f}; {p99 * 1000:.0f}"


def measure_interface(deployment: Deployment, interface: str, size_bytes: int) -> dict[str, object]:
    preparations = {"http": prepare_http, "cli": prepare_command_line, "mcp": prepare_mcp}
    prepare = preparations.get(interface)
    send_file = prepare(deployment) if prepare else prepare_library(deployment, interface)
    small_files = [
        time_file(deployment, send_file, SMALL_FILE_BYTES) for _ in range(SMALL_FILE_COUNT)
    ]
    with send_small_messages(deployment) as samples:
        time.sleep(2)
        idle_samples, memory_before = samples[1:], deployment.read_peak_mebibytes()
        start, end = time_file(deployment, send_file, size_bytes)
    memory_growth = {
        kind: max(
            (peak - before for peak, before in zip(peaks, memory_before[kind], strict=True)),
            default=None,
        )
        for kind, peaks in deployment.read_peak_mebibytes().items()
    }
    return {
        "interface": interface,
        "small file, ms": round(
            statistics.median(end - start for start, end in small_files) * 1000
        ),
        "MB/s": round(size_bytes / (end - start) / 1e6, 1),
        "MiB": memory_growth,
        "idle p50; p99, ms": format_latencies([seconds for _, seconds in idle_samples]),
        "beside it": format_latencies(
            [seconds for sent_at, seconds in samples if start < sent_at < end]
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--link-mbit", type=float)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("interfaces", nargs="*", default=INTERFACES)
    arguments = parser.parse_args()
    for interface in arguments.interfaces:
        link = arguments.link_mbit and SlowLink(
            arguments.link_mbit * 125_000, arguments.round_trip_ms / 1000
        )
        with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
            deployment = Deployment(stack, Path(directory), link)
            print(
                json.dumps(measure_interface(deployment, interface, arguments.megabytes * 10**6)),
                flush=True,
            )


if __name__ == "__main__":
    main()
