"""Times each client against the bare HTTP API, between nodes on two hubs.

The same client sends and receives, in one process per side. Each round measures every client.
"""

import json
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from driver import DRIVER_COMMANDS, Driver
from federation import BUILD_DIRECTORY, Node, run_federation, run_node

ROUND_COUNT = 3
PAYLOAD_BYTES = 1024
SEQUENTIAL_MESSAGE_COUNT = 500
STREAM_WINDOW = 2000
STREAM_MESSAGE_COUNT = 30_000
BATCH_SIZE = 250
BASELINE = "bare HTTP API"


def measure_api(sender: Node, recipient: Node) -> tuple[float, float]:
    """Returns the median seconds of a lone message, and the seconds of the stream."""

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
    return statistics.median(latencies), elapsed


def measure_client(language: str, sender: Node, recipient: Node) -> tuple[float, float]:
    """Returns the median seconds of a lone message, and the seconds of the stream."""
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
    start = time.perf_counter()
    measure_sends(STREAM_WINDOW, STREAM_MESSAGE_COUNT // STREAM_WINDOW)
    elapsed = time.perf_counter() - start
    alice.close()
    bob.close()
    return statistics.median(latencies), elapsed


def format_range(values: list[float], precision: int) -> str:
    median, low, high = (
        f"{function(values):,.{precision}f}" for function in (statistics.median, min, max)
    )
    return f"{median} ({low} to {high})"


def main() -> None:
    latencies_ms, rates = defaultdict(list), defaultdict(list)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_federation(Path(directory, "federation")) as federation_directory,
        run_node(federation_directory, 0, Path(directory, "sender")) as sender,
        run_node(federation_directory, 1, Path(directory, "recipient")) as recipient,
    ):
        for name in [BASELINE, *DRIVER_COMMANDS] * ROUND_COUNT:
            if name == BASELINE:
                latency, elapsed = measure_api(sender, recipient)
            else:
                latency, elapsed = measure_client(name, sender, recipient)
            latencies_ms[name].append(1000 * latency)
            rates[name].append(STREAM_MESSAGE_COUNT / elapsed)

    print("| Client | Lone message until delivered, ms | Added, ms | Stream, messages/s |")
    print("|---|---|---|---|")
    for name, values in latencies_ms.items():
        added_ms = statistics.median(values) - statistics.median(latencies_ms[BASELINE])
        cells = [name, format_range(values, 2), f"{added_ms:.2f}", format_range(rates[name], 0)]
        print("|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
