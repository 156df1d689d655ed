"""Times A2A calls through the gateway and two hubs against direct calls to the same agent."""

import http.client
import json
import statistics
import time
import uuid
from collections import defaultdict
from contextlib import closing

from a2a_gateway import run_gateway
from benchmark import format_range
from federation import run_node_pair

ROUND_COUNT = 5
# The method, the message's text, what a complete response contains, and the calls per round.
WORKLOADS = {
    "1 KiB message and reply": ("SendMessage", "echo".ljust(1024, "x"), b"echox", 500),
    "Task with artifacts": ("SendMessage", "one two", b"TASK_STATE_COMPLETED", 500),
    "Stream of 100 artifacts": ("SendStreamingMessage", "x " * 99, b"TASK_STATE_COMPLETED", 100),
}


def measure_calls(url: str, method: str, text: str, marker: bytes, call_count: int) -> list[float]:
    """Returns the 50th and the 99th percentile, in milliseconds."""
    headers = {"A2A-Version": "1.0", "Content-Type": "application/json"}
    latencies = []
    with closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
        for index in range(call_count):
            message = {
                "messageId": str(uuid.uuid4()),
                "role": "ROLE_USER",
                "parts": [{"text": text}],
            }
            call = {"jsonrpc": "2.0", "id": index, "method": method, "params": {"message": message}}
            start = time.perf_counter()
            connection.request("POST", "/rpc", json.dumps(call).encode(), headers)
            response = connection.getresponse().read()
            latencies.append(1000 * (time.perf_counter() - start))
            assert marker in response, response
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    return [percentiles[49], percentiles[98]]


def main() -> None:
    results = defaultdict(list)
    with run_node_pair() as nodes, run_gateway(*nodes, "1.0") as gateway:
        for _ in range(ROUND_COUNT):
            for name, workload in WORKLOADS.items():
                direct = measure_calls(gateway.agent.address, *workload)
                relayed = measure_calls(gateway.url, *workload)
                results[name].append([*direct, *relayed, relayed[0] - direct[0]])

    print("| A2A call, ms | Direct p50 | Direct p99 | Gateway p50 | Gateway p99 | Added, p50 |")
    print("|---|---|---|---|---|---|")
    for name, rounds in results.items():
        cells = [format_range(list(column), 2) for column in zip(*rounds, strict=True)]
        print("|", " | ".join([name, *cells]), "|")


if __name__ == "__main__":
    main()
