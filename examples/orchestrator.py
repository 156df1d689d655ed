"""Splits a count over workers, and repeats a failed task elsewhere.

Usage: orchestrator.py ADDRESS...
"""

import asyncio
import sys

import zoweave

LIMIT = 100_000
RANGE_SIZE = 10_000
FAILED_WORKER_DELAY = 30


async def count_range(
    agent: zoweave.AsyncAgent, idle_workers: asyncio.Queue[str], start: int
) -> int:
    while True:
        worker = await idle_workers.get()
        try:
            task = await agent.open_task(
                worker, {"start": start, "stop": start + RANGE_SIZE}, timeout=120
            )
            async for update in task:
                print(worker, update.task_state, repr(update.payload), flush=True)
                if update.task_state == "completed":
                    idle_workers.put_nowait(worker)
                    return int(update.payload)
        except zoweave.TaskError as error:
            # Both nodes end the task, so its result can no longer arrive and be counted twice.
            print(worker, "failed:", error.reason, flush=True)
        asyncio.get_running_loop().call_later(FAILED_WORKER_DELAY, idle_workers.put_nowait, worker)


async def main() -> None:
    idle_workers: asyncio.Queue[str] = asyncio.Queue()
    for address in sys.argv[1:] or sys.exit(__doc__):
        idle_workers.put_nowait(address)
    async with zoweave.AsyncClient() as client:
        agent = await client.open_agent("orchestrator")
        counts = (count_range(agent, idle_workers, start) for start in range(0, LIMIT, RANGE_SIZE))
        print(sum(await asyncio.gather(*counts)), "primes below", LIMIT)


asyncio.run(main())
