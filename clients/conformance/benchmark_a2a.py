"""Times A2A calls through the gateway and two hubs against direct calls to the same agent."""

import json
import statistics
import time
import uuid
from collections import defaultdict
from contextlib import closing
from http.client import HTTPConnection

from a2a_gateway import run_gateway
from benchmark import format_range
from federation import run_node_pair

ROUND_COUNT = 3
# The method, the message's text, what a complete response contains, and the calls per round.
WORKLOADS = {
    "1 KiB message and reply": ("SendMessage", "echo".ljust(1024, "x"), b"echox", 300),
    "Task with artifacts": ("SendMessage", "one two", b"TASK_STATE_COMPLETED", 300),
    "Stream of 100 artifacts": ("SendStreamingMessage", "x " * 99, b"TASK_STATE_COMPLETED", 30),
}


def measure_call(connection: HTTPConnection, method: str, text: str, marker: bytes) -> float:
    """Returns the milliseconds until the response has ended."""
    headers = {"A2A-Version": "1.0", "Content-Type": "application/json"}
    message = {"messageId": str(uuid.uuid4()), "role": "ROLE_USER", "parts": [{"text": text}]}
    call = {"jsonrpc": "2.0", "id": 1, "method": method, "params": {"message": message}}
    start = time.perf_counter()
    connection.request("POST", "/rpc", json.dumps(call).encode(), headers)
    response = connection.getresponse().read()
    assert marker in response, response
    return 1000 * (time.perf_counter() - start)


def measure_round(urls: list[str], workload: str) -> list[float]:
    """Calls the two urls in turn. Returns the p50 and p99 of each, and the difference at p50."""
    method, text, marker, call_count = WORKLOADS[workload]
    connections = [HTTPConnection(url.removeprefix("http://")) for url in urls]
    with closing(connections[0]), closing(connections[1]):
        pairs = [
            [measure_call(connection, method, text, marker) for connection in connections]
            for _ in range(call_count)
        ]
    direct, relayed = (
        statistics.quantiles(latencies, n=100, method="inclusive")
        for latencies in zip(*pairs, strict=True)
    )
    return [direct[49], direct[98], relayed[49], relayed[98], relayed[49] - direct[49]]


def main() -> None:
    results = defaultdict(list)
    with run_node_pair() as nodes, run_gateway(*nodes, "1.0") as gateway:
        for _ in range(ROUND_COUNT):
            for name in WORKLOADS:
                results[name].append(measure_round([gateway.agent.address, gateway.url], name))

    print("| A2A call, ms | Direct p50 | Direct p99 | Gateway p50 | Gateway p99 | Added, p50 |")
    print("|---|---|---|---|---|---|")
    for name, rounds in results.items():
        cells = [format_range(list(column), 2) for column in zip(*rounds, strict=True)]
        print("|", " | ".join([name, *cells]), "|")


if __name__ == "__main__":
    main()
