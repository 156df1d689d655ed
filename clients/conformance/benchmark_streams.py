"""Times token streams from a worker in each language to a Python requester in another area.

Eight hubs, both nodes, the worker and the requester share a few cores. The workers write on a
schedule, so a token's delay counts from the time at which it was due. It includes the network's.
"""

import argparse
import asyncio
import itertools
import os
import random
import statistics
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

import zoweave
from areas import run_areas
from benchmark import format_range
from driver import DRIVER_COMMANDS, Driver
from federation import Node


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--languages", nargs="+", default=list(DRIVER_COMMANDS))
    parser.add_argument("--round-trips-ms", nargs="+", type=int, default=[0, 80])
    parser.add_argument("--agents", nargs="+", type=int, default=[1, 200], help="of the worker")
    parser.add_argument("--rates", nargs="+", type=int, default=[50, 250], help="tokens/s per task")
    parser.add_argument("--tasks", type=int, default=200)
    parser.add_argument("--cores", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


async def measure_delays(node: Node, addresses: list[str], rate: int, count: int) -> list[float]:
    """Opens a task at each address within a second. Returns the p50, p99 and maximum in ms."""

    async def read_stream(address: str) -> list[float]:
        await asyncio.sleep(random.random())
        task = await agent.open_task(address, {"rate": rate, "count": count})
        texts = [(time.time(), update.payload) async for update in task]
        await asyncio.sleep(2)
        tokens = [(now, float(token)) for now, text in texts for token in text.split(",")[:-1]]
        due_times = [due_time for _, due_time in tokens]
        assert len(due_times) == count and due_times == sorted(set(due_times))
        return [1000 * (now - due_time) for now, due_time in tokens]

    async with zoweave.AsyncClient(node.url, node.token) as client:
        agent = await client.open_agent("requester")
        streams = await asyncio.gather(*map(read_stream, addresses))
    delays = list(itertools.chain(*streams))
    percentiles = statistics.quantiles(delays, n=100)
    return [percentiles[49], percentiles[98], max(delays)]


def measure_cpu_seconds(process_ids: list[int]) -> float:
    rows = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in process_ids)
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def measure_workloads(arguments: argparse.Namespace, round_trip_ms: int) -> None:
    cores = set(sorted(os.sched_getaffinity(0))[: arguments.cores])
    results = defaultdict(list)
    with run_areas(round_trip_ms / 1000, cores) as (requester_node, worker_node, hub_ids):
        body = {"items": [{"name": f"worker-{index}"} for index in range(max(arguments.agents))]}
        agents = worker_node.call_api("POST", "/v1/batch/agents", body)["items"]
        workloads = itertools.product(arguments.agents, arguments.rates)
        for language, (agent_count, rate) in (
            list(itertools.product(arguments.languages, workloads)) * arguments.rounds
        ):
            with ExitStack() as stack:
                worker = Driver(language, "worker-0", worker_node.environment)
                stack.callback(worker.close)
                worker.start_server(arguments.tasks, concurrency_per_agent=arguments.tasks)
                addresses = [
                    agents[index % agent_count]["ok"]["address"] for index in range(arguments.tasks)
                ]
                processes = (worker.process, worker_node.process, requester_node.process)
                groups = [*([process.pid] for process in processes), hub_ids, [os.getpid()]]
                start_times = list(map(measure_cpu_seconds, groups))
                delays = asyncio.run(
                    measure_delays(requester_node, addresses, rate, rate * arguments.seconds)
                )
                loads = (
                    100 * (measure_cpu_seconds(group) - start_time) / arguments.seconds
                    for group, start_time in zip(groups, start_times, strict=True)
                )
                results[language, round_trip_ms, agent_count, rate].append([*delays, *loads])
    for key, rounds in results.items():
        cells = [format_range(list(column), 0) for column in zip(*rounds, strict=True)]
        print("|", " | ".join([*map(str, key), *cells]), "|", flush=True)


def main() -> None:
    arguments = parse_arguments()
    columns = ["Worker", "Round trip, ms", "Agents", "Tokens/s", "p50, ms", "p99, ms", "Max, ms"]
    columns += ["Worker, % of a core", "Its node", "Requester's node", "Hubs", "Requester"]
    print("|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    for round_trip_ms in arguments.round_trips_ms:
        measure_workloads(arguments, round_trip_ms)


if __name__ == "__main__":
    main()
