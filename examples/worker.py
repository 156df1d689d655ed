"""Counts the primes in a range, as a task. Usage: worker.py NAME [SECONDS_PER_STEP]"""

import asyncio
import math
import sys

import zoweave

STEP_SIZE = 2500
STEP_SECONDS = float(sys.argv[2]) if len(sys.argv) > 2 else 0.5


def is_prime(number: int) -> bool:
    return number > 1 and all(number % divisor for divisor in range(2, math.isqrt(number) + 1))


async def count_primes(request: zoweave.Message, task: zoweave.AsyncTask) -> int:
    prime_count, stop = 0, request.payload["stop"]
    for start in range(request.payload["start"], stop, STEP_SIZE):
        await task.send_update(f"at {start}", state="working")
        prime_count += sum(map(is_prime, range(start, min(start + STEP_SIZE, stop))))
        await asyncio.sleep(STEP_SECONDS)
    return prime_count


async def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    async with zoweave.AsyncClient() as client:
        worker = await client.open_agent(sys.argv[1])
        print(worker.address, flush=True)
        await worker.serve(on_task=count_primes).wait_closed()


asyncio.run(main())
