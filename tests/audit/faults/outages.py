"""Faults that lose no stored data, and may therefore cost only time."""

import asyncio
import signal

from audit.faults.context import Context
from audit.harness.process import Process
from audit.history import JsonObject
from audit.settings import HUB_COUNT, NOTICE_TTL_MS

# Exceeds `notice_ttl`, the links' 25 s silence limit and the 30 s that count as a suspension.
LONG_OUTAGE_S = NOTICE_TTL_MS / 1000 + 5


async def restart_process(
    process: Process, outage_s: float, stop_signal: signal.Signals = signal.SIGKILL
) -> None:
    await process.stop(stop_signal)
    await asyncio.sleep(outage_s)
    await process.start()


async def kill_node(context: Context) -> None:
    """Kill a node under load, and again while it holds messages that it could not transmit."""
    node = context.random.choice(context.federation.nodes)
    await restart_process(node, context.draw_outage_s())
    with context.federation.partition_network([node]):
        await asyncio.sleep(0.5)
        await restart_process(node, 0)


async def kill_hubs(context: Context) -> None:
    hubs = context.random.sample(context.federation.hubs, context.random.randint(1, HUB_COUNT))
    await asyncio.gather(*(restart_process(hub, context.draw_outage_s()) for hub in hubs))


async def kill_node_and_hub(context: Context) -> None:
    node = context.random.choice(context.federation.nodes)
    processes = (node, context.federation.home_hubs[node])
    await asyncio.gather(*(restart_process(each, context.draw_outage_s()) for each in processes))


async def kill_many_processes(context: Context) -> None:
    """Kill at least half of all hubs and nodes at once, and record the tips before and after."""
    federation, random = context.federation, context.random

    async def list_tips() -> list[JsonObject]:
        return [(await agent.wait_for_state("attached"))["tip"] for agent in federation.agents]

    process_count = len(federation.processes)
    kill_count = random.choice((process_count, random.randint(process_count // 2, process_count)))
    processes = random.sample(federation.processes, kill_count)
    async with context.load.suspend_rotations():
        tips = await list_tips()
        await asyncio.gather(
            *(restart_process(each, context.draw_outage_s()) for each in processes)
        )
        await federation.wait_until_ready()
        federation.environment.add_record(
            "mass_crash", tips_before=tips, tips_after=await list_tips()
        )


async def terminate_process(context: Context) -> None:
    process = context.random.choice(context.federation.processes)
    await restart_process(process, context.draw_outage_s(), signal.SIGTERM)


async def pause_processes(context: Context) -> None:
    federation, random = context.federation, context.random
    processes = [random.choice(federation.nodes), *random.sample(federation.hubs, 2)]
    await asyncio.gather(*(process.pause(context.draw_outage_s()) for process in processes))


async def partition_processes(context: Context) -> None:
    federation, random = context.federation, context.random
    side = random.sample(federation.processes, random.randrange(1, len(federation.processes)))
    reset, one_way = random.choice(((True, False), (False, False), (False, True)))
    with federation.partition_network(side, reset=reset, one_way=one_way):
        await asyncio.sleep(0.5 + context.draw_outage_s())


async def suspend_process(context: Context) -> None:
    await context.random.choice(context.federation.processes).pause(LONG_OUTAGE_S)


async def expire_notices(context: Context) -> None:
    """Leave no group a quorum until every notice has expired, while three hubs still relay."""
    federation = context.federation
    with federation.partition_network(federation.hubs[3:], reset=context.random.random() < 0.5):
        await asyncio.sleep(LONG_OUTAGE_S)
