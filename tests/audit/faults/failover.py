"""Outages of hubs and paths, during which every agent must keep exchanging messages."""

import asyncio
import signal
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from audit.faults.context import Context
from audit.faults.outages import restart_process
from audit.harness.process import Process
from audit.harness.waiting import repeat_until

STOP_MODES = ("kill", "terminate", "restore")
PARTITION_MODES = ("reset", "stall", "stall_output")
OUTAGE_MODES = (*STOP_MODES, "pause", *PARTITION_MODES)


@asynccontextmanager
async def disable_hub(context: Context, hub: Process, mode: str) -> AsyncIterator[None]:
    """Keep `hub` unavailable within the context. `mode` is one of `OUTAGE_MODES`."""
    hub.add_record("hub_outage", mode=mode)
    if mode in STOP_MODES:
        if mode == "restore":
            await hub.create_backup()
        await hub.stop(signal.SIGTERM if mode == "terminate" else signal.SIGKILL)
        yield
        if mode == "restore":
            await hub.restore_backup(context.random.choice(hub.backups))
        await hub.start()
    elif mode == "pause":
        async with hub.keep_paused():
            yield
    else:
        reset, one_way = mode == "reset", mode == "stall_output"
        with context.federation.partition_network([hub], reset=reset, one_way=one_way):
            yield


async def kill_home_hub(context: Context) -> None:
    await _fail_over(context, context.random.choice(("kill", "kill", "terminate")))


async def pause_home_hub(context: Context) -> None:
    await _fail_over(context, "pause")


async def isolate_home_hub(context: Context) -> None:
    await _fail_over(context, context.random.choice(PARTITION_MODES))


async def restore_home_hub(context: Context) -> None:
    await _fail_over(context, "restore")


async def disable_primary_and_backup(context: Context) -> None:
    """Disable a home hub and its backup, either at once or after the backup has taken over."""
    federation, random = context.federation, context.random
    home_hub = context.choose_home_hub()
    backup_hub = await _find_backup_hub(context, home_hub)
    async with context.load.suspend_rotations(), AsyncExitStack() as outages:
        for hub in (home_hub, backup_hub):
            mode = random.choice(OUTAGE_MODES)
            await outages.enter_async_context(disable_hub(context, hub, mode))
            if hub is backup_hub or random.random() < 0.5:
                await context.load.exchange_messages()
    await _wait_for_failback(federation.nodes)


async def kill_home_hub_after_backup(context: Context) -> None:
    """Rotate an agent, restart or restore its backup hub, and then kill its home hub at once.

    Only one hub is down at a time, but the new primary may have lost the agent's latest notice.
    """
    agent = context.random.choice(context.federation.agents)
    home_hub = context.federation.home_hubs[agent.node]
    async with context.load.suspend_rotations():
        backup_hub = await _find_backup_hub(context, home_hub)
        await agent.rotate_keys()
        async with disable_hub(context, backup_hub, context.random.choice(("kill", "restore"))):
            pass
        async with disable_hub(context, home_hub, "kill"):
            await context.load.exchange_messages()
    await _wait_for_failback(context.federation.nodes)


async def crash_hub_repeatedly(context: Context) -> None:
    """Kill a home hub five times, each at a random stage of its catch-up and failback."""
    hub, random = context.choose_home_hub(), context.random
    for _ in range(5):
        await restart_process(hub, random.uniform(0, 0.3))
        await asyncio.sleep(random.choice((0.05, 0.6)) * random.random())


async def break_paths(context: Context) -> None:
    """Cut a home hub's paths to a node and to another home hub. Then kill a transit hub."""
    federation, random = context.federation, context.random
    node = random.choice(federation.nodes)
    home_hub = federation.home_hubs[node]
    peer_hub = random.choice([hub for hub in federation.home_hubs.values() if hub is not home_hub])
    async with context.load.suspend_rotations():
        with federation.partition_network(
            [home_hub], [node, peer_hub], reset=random.random() < 0.5
        ):
            await context.load.exchange_messages()
            transit_hub = await _choose_hub(context, "hub_forwarded_tunnels", [home_hub, peer_hub])
            async with disable_hub(context, transit_hub, "kill"):
                await context.load.exchange_messages()


async def _fail_over(context: Context, mode: str) -> None:
    """Disable a home hub. A routine rotation must wait for it without detaching the agent."""
    federation, load = context.federation, context.load
    agent = context.random.choice(federation.agents)
    async with load.suspend_rotations():
        async with disable_hub(context, federation.home_hubs[agent.node], mode):
            await load.exchange_messages()
            rotation = load.applications[agent.node].start_job(agent.rotate_keys())
            await load.exchange_messages()
        await rotation
    await _wait_for_failback(federation.nodes)


async def _wait_for_failback(nodes: list[Process]) -> None:
    for node in nodes:
        async for _ in repeat_until(f"the home hub serves {node.name} again"):
            if not await node.read_metric("node_failed_over"):
                break


async def _find_backup_hub(context: Context, home_hub: Process) -> Process:
    return await _choose_hub(context, f'hub_backup{{group="{home_hub.name}"}}', [home_hub])


async def _choose_hub(context: Context, series: str, excluded: list[Process]) -> Process:
    """Return a hub outside `excluded`, preferring those whose metric `series` is not 0."""
    hubs = [hub for hub in context.federation.hubs if hub not in excluded]
    context.random.shuffle(hubs)
    preferred_hubs = [hub for hub in hubs if await hub.read_metric(series)]
    return (preferred_hubs or hubs)[0]
