"""Times each client against the bare HTTP API, between nodes on two hubs.

The same client sends and receives, in one process per side. Each round measures every client.
"""

import json
import os
import statistics
import subprocess
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from driver import DRIVER_COMMANDS, Driver
from federation import BUILD_DIRECTORY, Node, run_node_pair

ROUND_COUNT = 3
PAYLOAD_BYTES = 1024
SEQUENTIAL_MESSAGE_COUNT = 500
STREAM_WINDOW = 2000
STREAM_MESSAGE_COUNT = 30_000
BATCH_SIZE = 250
BASELINE = "bare HTTP API"


@dataclass
class Measurement:
    lone_latencies: list[float]
    stream_seconds: float
    cpu_seconds: tuple[float, ...] = (0, 0)
    """Of the sending and the receiving client, during the stream."""


def read_cpu_seconds(driver: Driver) -> float:
    fields = Path(f"/proc/{driver.process.pid}/stat").read_text().rpartition(")")[2].split()
    user_ticks, system_ticks = map(int, fields[11:13])
    return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")


def measure_api(sender: Node, recipient: Node) -> Measurement:

    def run_baseline(*numbers: int) -> tuple[float, list[float]]:
        output = subprocess.check_output(
            [BUILD_DIRECTORY / "examples/measure_api", recipient.url, *map(str, numbers)],
            env=sender.environment | {"ZOWEAVE_RECIPIENT_TOKEN": recipient.token},
        )
        elapsed, latencies = json.loads(output)
        return elapsed, latencies

    _, latencies = run_baseline(1, SEQUENTIAL_MESSAGE_COUNT, 1, PAYLOAD_BYTES)
    batch_count, lane_count = STREAM_MESSAGE_COUNT // STREAM_WINDOW, STREAM_WINDOW // BATCH_SIZE
    elapsed, _ = run_baseline(BATCH_SIZE, batch_count, lane_count, PAYLOAD_BYTES)
    return Measurement(latencies, elapsed)


def measure_client(language: str, sender: Node, recipient: Node) -> Measurement:
    alice = Driver(language, "alice", sender.environment)
    bob = Driver(language, "bob", recipient.environment)
    # A blocking handler needs a thread for each concurrent message.
    bob.start_server(concurrency=256 if language == "python_blocking" else STREAM_WINDOW)

    def measure_sends(lane_count: int, message_count: int) -> list[float]:
        fields = {"lane_count": lane_count, "message_count": message_count, "size": PAYLOAD_BYTES}
        latencies = alice.run_command("measure", to=bob.address, **fields)
        assert isinstance(latencies, list), latencies
        return latencies

    measure_sends(1, SEQUENTIAL_MESSAGE_COUNT)
    latencies = measure_sends(1, SEQUENTIAL_MESSAGE_COUNT)
    cpu_before = {driver: read_cpu_seconds(driver) for driver in (alice, bob)}
    start = time.perf_counter()
    measure_sends(STREAM_WINDOW, STREAM_MESSAGE_COUNT // STREAM_WINDOW)
    elapsed = time.perf_counter() - start
    cpu_seconds = tuple(read_cpu_seconds(driver) - cpu_before[driver] for driver in (alice, bob))
    alice.close()
    bob.close()
    return Measurement(latencies, elapsed, cpu_seconds)


def format_range(values: list[float], precision: int) -> str:
    median, low, high = (
        f"{function(values):,.{precision}f}" for function in (statistics.median, min, max)
    )
    return f"{median} ({low} to {high})"


def main() -> None:
    results = defaultdict(list)
    with run_node_pair() as (sender, recipient):
        for _ in range(ROUND_COUNT):
            results[BASELINE].append(measure_api(sender, recipient))
            for language in DRIVER_COMMANDS:
                results[language].append(measure_client(language, sender, recipient))

    print("| Client | Lone p1, ms | Lone p50, ms | Stream, 1/s | Send CPU, µs | Handle CPU, µs |")
    print("|---|---|---|---|---|---|")
    for name, rounds in results.items():
        latencies = [latency for each in rounds for latency in each.lone_latencies]
        cells = [
            name,
            # Other load on the machine affects the first percentile least.
            f"{1000 * statistics.quantiles(latencies, n=100)[0]:.2f}",
            format_range([1000 * statistics.median(each.lone_latencies) for each in rounds], 2),
            format_range([STREAM_MESSAGE_COUNT / each.stream_seconds for each in rounds], 0),
        ]
        for side in range(2):
            cpu_seconds = statistics.median(each.cpu_seconds[side] for each in rounds)
            cells.append(f"{1e6 * cpu_seconds / STREAM_MESSAGE_COUNT:.0f}" if cpu_seconds else "")
        print("|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
