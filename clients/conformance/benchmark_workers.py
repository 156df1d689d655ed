"""Measures the CPU time of a process that serves 5,000 idle agents, and of its node.

It also times a lone request to one of them, and a task that suspends itself for two answers.
"""

import asyncio
import random
import statistics
import time
from collections.abc import Awaitable, Callable

import zoweave
from benchmark_streams import measure_cpu_seconds
from driver import DRIVER_COMMANDS, Driver
from federation import Node, run_node_pair

AGENT_COUNT = 5000
IDLE_SECONDS = 10
CALL_COUNT = 100


async def measure_calls(node: Node, addresses: list[str]) -> list[float]:
    """Returns the median milliseconds of a request and of a suspended task."""

    async def send_request(address: str) -> None:
        assert (await agent.request(address, "x")).payload == "x"

    async def run_task(address: str) -> None:
        async for update in (task := await agent.open_task(address, "approve")):
            if update.task_state == "input_required":
                await task.send_update("yes")
        assert update.payload == "yes,yes"

    async def measure_call(call: Callable[[str], Awaitable[None]]) -> float:
        durations = []
        for address in random.sample(addresses, CALL_COUNT):
            start_time = time.perf_counter()
            await call(address)
            durations.append(1000 * (time.perf_counter() - start_time))
        return statistics.median(durations)

    async with zoweave.AsyncClient(node.url, node.token) as client:
        agent = await client.open_agent("requester")
        return [await measure_call(send_request), await measure_call(run_task)]


def main() -> None:
    print("| Worker | Idle, % of a core | Its node | Request, ms | Task with two suspensions, ms |")
    print("|---|---|---|---|---|")
    with run_node_pair() as (requester_node, worker_node):
        body = {"items": [{"name": f"worker-{index}"} for index in range(AGENT_COUNT)]}
        agents = worker_node.call_api("POST", "/v1/batch/agents", body)["items"]
        addresses = [agent["ok"]["address"] for agent in agents]
        for language in DRIVER_COMMANDS:
            worker = Driver(language, "worker-0", worker_node.environment)
            try:
                worker.start_server(64, lease_ms=15_000, concurrency_per_agent=1)
                durations = asyncio.run(measure_calls(requester_node, addresses))
                groups = [[worker.process.pid], [worker_node.process.pid]]
                start_times = list(map(measure_cpu_seconds, groups))
                time.sleep(IDLE_SECONDS)
                loads = [
                    100 * (measure_cpu_seconds(group) - start_time) / IDLE_SECONDS
                    for group, start_time in zip(groups, start_times, strict=True)
                ]
            finally:
                worker.close()
            print("|", language, "|", " | ".join(f"{cell:.1f}" for cell in loads + durations), "|")


if __name__ == "__main__":
    main()
