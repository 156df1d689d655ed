"""A second process that runs on a copy of a node, with consumers of its own."""

import asyncio
from dataclasses import replace

from audit.faults.context import Context
from audit.faults.failover import OUTAGE_MODES, disable_hub
from audit.faults.outages import restart_process
from audit.harness.federation import Agent, configure_process, copy_secrets
from audit.harness.process import Process
from audit.harness.waiting import repeat_until
from audit.history import get_time_ms


async def clone_attached_node(context: Context) -> None:
    """Start a clone that has a revoked key of one agent, and the current keys of the others."""
    node = context.random.choice(context.federation.nodes)
    started_at = get_time_ms()
    # A rotation detaches its agent, and a login during it would meet no attached copy.
    async with context.load.rotation_lock:
        copies = await _create_clone(context, node, has_secret=context.random.random() < 0.6)
        await context.federation.get_agents(node)[0].rotate_keys()
        await context.federation.wait_until_ready()
        await _start_clone(context, copies)
        await _resolve_conflict(context, node, copies)
    for copy in copies:
        for process in (node, copy.node, context.federation.home_hubs[node]):
            process.add_record("concurrent_clone", started_at, agent=copy.id)


async def clone_isolated_node(context: Context) -> None:
    """Let a clone take over while the original is cut off and still accepts sends."""
    node = context.random.choice(context.federation.nodes)
    with context.federation.partition_network([node], reset=context.random.random() < 0.7):
        copies = await _create_clone(context, node, has_secret=True)
        await _start_clone(context, copies)
        for copy in copies:
            await copy.wait_for_state("attached")
            await copy.rotate_keys()
        await asyncio.sleep(context.draw_outage_s())
    await _resolve_conflict(context, node, copies)


async def clone_node_during_view_change(context: Context) -> None:
    """Start a clone while the home hub is unavailable, or as it returns."""
    federation, random = context.federation, context.random
    node = random.choice(federation.nodes)
    copies = await _create_clone(context, node, has_secret=random.random() < 0.6)
    starts_during_outage = random.random() < 0.5
    async with disable_hub(context, federation.home_hubs[node], random.choice(OUTAGE_MODES)):
        await asyncio.sleep(context.draw_outage_s())
        if starts_during_outage:
            await _start_clone(context, copies)
        await asyncio.sleep(context.draw_outage_s())
    if not starts_during_outage:
        await _start_clone(context, copies)
    await _resolve_conflict(context, node, copies)


async def _create_clone(context: Context, node: Process, *, has_secret: bool) -> list[Agent]:
    started_at = get_time_ms()
    backup = await node.create_backup()
    clone = copy_secrets(node, f"{node.name}-clone-{len(node.backups)}")
    await configure_process(clone, context.federation.hubs)
    await clone.restore_backup(backup)
    if not has_secret:
        (clone.directory / "secrets" / "rotation.secret").unlink()
    copies = [replace(agent, node=clone) for agent in context.federation.get_agents(node)]
    clone.add_record("clone", started_at, original=node.name, agents=[copy.id for copy in copies])
    return copies


async def _start_clone(context: Context, copies: list[Agent]) -> None:
    await copies[0].node.start()
    context.load.start_application(copies[0].node, copies)


async def _resolve_conflict(context: Context, node: Process, copies: list[Agent]) -> None:
    """Wait until one copy of each agent has lost, then follow docs/runbooks/recover-agents.md."""
    clone = copies[0].node
    await _wait_for_winners(node, copies)
    await clone.read_alerts()
    await restart_process(context.random.choice((node, clone)), 0)
    await asyncio.sleep(1)
    context.load.stop_application(clone)
    await clone.stop()
    started_at = get_time_ms()
    async for _ in repeat_until(f"the agents of {node.name} are attached again"):
        states = {agent["state"] for agent in await node.list_items("/v1/agents")}
        if states == {"attached"}:
            break
        if "conflict" in states:
            await node.environment.run_command("agent", "recover", "--all", "--node", node.name)
    node.add_record("operator_recovery", started_at)


async def _wait_for_winners(node: Process, copies: list[Agent]) -> None:
    for copy in copies:
        async for _ in repeat_until(f"one copy of {copy.name} is attached and one is blocked"):
            states = {
                (await process.call_until_success(copy.path))["state"]
                for process in (node, copy.node)
            }
            if states in ({"attached", "conflict"}, {"attached", "needs_secret"}):
                break
