"""Times token streams from a worker in each language to a Python requester on another hub.

The workers write on a schedule, so a token's delay counts from the time at which it was due.
"""

import asyncio
import statistics
import time
from collections import defaultdict
from contextlib import ExitStack

import zoweave
from benchmark import format_range
from driver import DRIVER_COMMANDS, Driver
from federation import Node, run_node_pair

ROUND_COUNT = 3
STREAM_SECONDS = 5
# The number of tasks, and the tokens per second of each.
WORKLOADS = [(1, 50), (200, 50), (200, 250)]


async def measure_streams(node: Node, address: str, task_count: int, rate: int) -> list[float]:
    """Returns the p50 and the p99 of the tokens' delays in milliseconds."""

    async def read_stream() -> list[float]:
        task = await agent.open_task(address, {"rate": rate, "count": rate * STREAM_SECONDS})
        due_times: list[float] = []
        delays: list[float] = []
        async for update in task:
            now, tokens = time.time(), list(map(float, update.payload.split(",")[:-1]))
            due_times += tokens
            delays += (1000 * (now - due_time) for due_time in tokens)
        assert len(due_times) == rate * STREAM_SECONDS and due_times == sorted(set(due_times))
        return delays

    async with zoweave.AsyncClient(node.url, node.token) as client:
        agent = await client.open_agent("requester")
        streams = await asyncio.gather(*(read_stream() for _ in range(task_count)))
    percentiles = statistics.quantiles((delay for delays in streams for delay in delays), n=100)
    return [percentiles[49], percentiles[98]]


def main() -> None:
    results = defaultdict(list)
    with run_node_pair() as (requester_node, worker_node), ExitStack() as stack:
        addresses = {}
        for language in DRIVER_COMMANDS:
            worker = Driver(language, language, worker_node.environment)
            stack.callback(worker.kill)
            worker.start_server(max(task_count for task_count, _ in WORKLOADS))
            addresses[language] = worker.address
        for _ in range(ROUND_COUNT):
            for task_count, rate in WORKLOADS:
                for language, address in addresses.items():
                    measurement = measure_streams(requester_node, address, task_count, rate)
                    results[language, task_count, rate].append(asyncio.run(measurement))

    print("| Worker | Tasks | Tokens/s each | Delay p50, ms | Delay p99, ms |")
    print("|---|---|---|---|---|")
    for key, rounds in results.items():
        cells = [format_range(list(column), 0) for column in zip(*rounds, strict=True)]
        print("|", " | ".join([*map(str, key), *cells]), "|")


if __name__ == "__main__":
    main()
