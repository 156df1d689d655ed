"""Times each client against the bare HTTP API, between nodes on two hubs.

The same client sends and receives, in one process per side. A machine's latency drifts by more
than a client adds, so the clients and the baseline take turns in short blocks.
"""

import json
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from driver import DRIVER_COMMANDS, Driver
from federation import BUILD_DIRECTORY, Node, run_node_pair

ROUND_COUNT = 3
PAYLOAD_BYTES = 1024
BLOCK_COUNT = 20
BLOCK_MESSAGE_COUNT = 25
STREAM_WINDOW = 2000
STREAM_MESSAGE_COUNT = 30_000
BATCH_SIZE = 250
BASELINE = "bare HTTP API"
# Each column's title, and the decimal places of its values.
COLUMNS = {
    "Lone p50, ms": 2,
    "Added, ms": 2,
    "Stream, 1/s": 0,
    "Send CPU, µs": 0,
    "Handle CPU, µs": 0,
}


class BareApi:
    def __init__(self, sender: Node, recipient: Node) -> None:
        self._command = [f"{BUILD_DIRECTORY}/examples/measure_api", recipient.url]
        self._environment = sender.environment | {"ZOWEAVE_RECIPIENT_TOKEN": recipient.token}

    def measure_block(self) -> list[float]:
        return self._measure_batches(1, BLOCK_MESSAGE_COUNT, 1)[1]

    def measure_stream(self) -> list[float]:
        batch_count, lane_count = STREAM_MESSAGE_COUNT // STREAM_WINDOW, STREAM_WINDOW // BATCH_SIZE
        elapsed, _ = self._measure_batches(BATCH_SIZE, batch_count, lane_count)
        return [STREAM_MESSAGE_COUNT / elapsed]

    def _measure_batches(self, *numbers: int) -> tuple[float, list[float]]:
        command = [*self._command, *map(str, numbers), str(PAYLOAD_BYTES)]
        elapsed, latencies = json.loads(subprocess.check_output(command, env=self._environment))
        return elapsed, latencies


class ClientPair:
    def __init__(self, stack: ExitStack, language: str, sender: Node, recipient: Node) -> None:
        self._sender = Driver(language, language, sender.environment)
        stack.callback(self._sender.kill)
        self._recipient = Driver(language, language, recipient.environment)
        stack.callback(self._recipient.kill)
        # A blocking handler needs a thread for each concurrent message.
        self._recipient.start_server(256 if language == "python_blocking" else STREAM_WINDOW)
        # Opens the connections, and lets a JIT compiler run.
        self._measure_sends(1, BLOCK_COUNT * BLOCK_MESSAGE_COUNT)

    def measure_block(self) -> list[float]:
        return self._measure_sends(1, BLOCK_MESSAGE_COUNT)

    def measure_stream(self) -> list[float]:
        """Returns the messages per second, and each side's CPU microseconds per message."""
        cpu_before = {side: read_cpu_seconds(side) for side in (self._sender, self._recipient)}
        start = time.perf_counter()
        self._measure_sends(STREAM_WINDOW, STREAM_MESSAGE_COUNT // STREAM_WINDOW)
        rate = STREAM_MESSAGE_COUNT / (time.perf_counter() - start)
        cpu_seconds = [read_cpu_seconds(side) - before for side, before in cpu_before.items()]
        return [rate, *(1e6 * seconds / STREAM_MESSAGE_COUNT for seconds in cpu_seconds)]

    def _measure_sends(self, lane_count: int, message_count: int) -> list[float]:
        fields = {"lane_count": lane_count, "message_count": message_count, "size": PAYLOAD_BYTES}
        latencies = self._sender.run_command("measure", to=self._recipient.address, **fields)
        assert isinstance(latencies, list), latencies
        return latencies


def read_cpu_seconds(driver: Driver) -> float:
    fields = Path(f"/proc/{driver.process.pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = map(int, fields[11:13])
    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")


def measure_round(clients: dict[str, BareApi | ClientPair]) -> dict[str, list[float]]:
    """Returns each client's values, in the order of COLUMNS."""
    latencies: dict[str, list[float]] = defaultdict(list)
    for _ in range(BLOCK_COUNT):
        for name, client in clients.items():
            latencies[name] += client.measure_block()
    medians = {name: 1000 * statistics.median(values) for name, values in latencies.items()}
    return {
        name: [medians[name], medians[name] - medians[BASELINE], *client.measure_stream()]
        for name, client in clients.items()
    }


def format_range(values: list[float], precision: int) -> str:
    median, low, high = (
        f"{function(values):,.{precision}f}" for function in (statistics.median, min, max)
    )
    return f"{median} ({low} to {high})"


def main() -> None:
    rounds = []
    with run_node_pair() as nodes, ExitStack() as stack:
        clients: dict[str, BareApi | ClientPair] = {BASELINE: BareApi(*nodes)}
        clients |= {language: ClientPair(stack, language, *nodes) for language in DRIVER_COMMANDS}
        for index in range(ROUND_COUNT):
            print(f"round {index + 1} of {ROUND_COUNT}", file=sys.stderr)
            rounds.append(measure_round(clients))

    print("| Client |", " | ".join(COLUMNS), "|")
    print("|---" * (1 + len(COLUMNS)) + "|")
    for name in clients:
        columns = map(list, zip(*(values[name] for values in rounds), strict=True))
        print("|", " | ".join([name, *map(format_range, columns, COLUMNS.values())]), "|")


if __name__ == "__main__":
    main()
