"""The loss of a home hub for longer than its agents' notices last."""

import asyncio
from contextlib import AsyncExitStack

from audit.faults.context import Context
from audit.faults.failover import OUTAGE_MODES, disable_hub
from audit.faults.outages import restart_process
from audit.harness.process import Process
from audit.harness.replicas import ReplicatedNode
from audit.harness.waiting import repeat_until
from audit.history import get_time_ms
from audit.settings import NOTICE_TTL_MS


async def lose_home_hub(context: Context) -> None:
    """Follow docs/runbooks/survive-a-lost-hub.md. The hub returns once its agents have left."""
    federation, random = context.federation, context.random
    lost_hub, started_at = context.choose_home_hub(), get_time_ms()
    nodes = [node for node in federation.nodes if federation.home_hubs[node] is lost_hub]
    for node in nodes:
        fallback_hub = random.choice([hub for hub in federation.hubs if hub is not lost_hub])
        await federation.environment.run_command(
            *("node", "fallback", "add", node.command_directory),
            *("--invitation-file", await federation.create_invitation(fallback_hub)),
        )
    async with AsyncExitStack() as resources:
        if random.random() < 0.5:
            await resources.enter_async_context(context.load.suspend_rotations())
        await resources.enter_async_context(
            disable_hub(context, lost_hub, random.choice(OUTAGE_MODES))
        )
        await asyncio.sleep(NOTICE_TTL_MS / 1000 * random.uniform(0.35, 0.55))
        if random.random() < 0.5:
            await _restart_node(context, random.choice(nodes))
        for node in nodes:
            await _wait_for_moves(context, node, lost_hub)
        await context.load.exchange_messages()
    await federation.wait_until_ready()
    for node in nodes:
        node.add_record(
            "evacuation",
            started_at,
            lost_hub=lost_hub.name,
            hubs=sorted(await _list_home_hubs(node)),
        )


async def _restart_node(context: Context, node: Process) -> None:
    process = node.active if isinstance(node, ReplicatedNode) else node
    node.add_record("replica_outage", mode="kill", replica=process.name)
    await restart_process(process, context.draw_outage_s())


async def _wait_for_moves(context: Context, node: Process, lost_hub: Process) -> None:
    federation = context.federation
    async for _ in repeat_until(f"the agents of {node.name} have left {lost_hub.name}"):
        if lost_hub.name not in (names := await _list_home_hubs(node)):
            break
    federation.home_hubs[node] = next(hub for hub in federation.hubs if hub.name in names)


async def _list_home_hubs(node: Process) -> set[str]:
    return {agent["address"].partition("@")[2] for agent in await node.list_items("/v1/agents")}
