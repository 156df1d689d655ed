"""Faults that return hubs and nodes to an older or empty store."""

import asyncio
from dataclasses import replace
from random import Random

from audit.faults.context import Context
from audit.faults.outages import partition_processes, restart_process
from audit.harness.federation import Federation
from audit.harness.process import Backup, Process
from audit.harness.waiting import repeat_until
from audit.history import get_time_ms
from audit.settings import COSIGNER_THRESHOLD
from audit.workload.probes import probe_lookup_in_restored_group

# Exceeds the key events of one agent that only restored hubs can have stored.
LOST_ROTATION_BOUND = 20


async def restore_process(process: Process, backup: Backup) -> None:
    await process.stop()
    await process.restore_backup(backup)
    await process.start()


async def confirm_keys_after_group_restore(federation: Federation, since: float) -> None:
    """Follow docs/runbooks/restore.md at each node that was restored with three of its cosigners.

    Every other node must attach without its operator.
    """
    restored = {
        process
        for process in federation.processes
        if any(time > since for time in process.generation_start_times)
    }
    for node in restored.intersection(federation.nodes):
        cosigners = set(federation.hubs) - {federation.home_hubs[node]}
        if len(restored & cosigners) >= COSIGNER_THRESHOLD:
            await _confirm_keys_on_request(node)


async def _confirm_keys_on_request(node: Process) -> None:
    async for _ in repeat_until(f"the agents of {node.name} are attached"):
        agents = await node.list_items("/v1/agents")
        if any("--lost-rotations" in agent.get("wait_reason", "") for agent in agents):
            await node.environment.run_command(
                *("agent", "recover", "--all", "--node", node.directory),
                *("--lost-rotations", str(LOST_ROTATION_BOUND)),
                check=False,
            )
        elif agents and all(agent["state"] == "attached" for agent in agents):
            return


async def restore_node(context: Context) -> None:
    """Restore a node to any of its backups, after each of its agents has acted."""
    node = context.random.choice(context.federation.nodes)
    await node.create_backup()
    await asyncio.gather(*map(context.load.deliver_message, context.federation.get_agents(node)))
    await restore_process(node, context.random.choice([*node.backups, node.backups[-1]]))


async def restore_node_without_secret(context: Context) -> None:
    """Restore a node without its rotation secret, and return the file once its agents ask."""
    node = context.random.choice(context.federation.nodes)
    agents = context.federation.get_agents(node)
    backup = await node.create_backup()
    await asyncio.gather(*map(context.load.deliver_message, agents))
    await node.stop()
    await node.restore_backup(backup)
    secret_path = node.directory / "secrets" / "rotation.secret"
    offline_path = secret_path.rename(node.directory / "offline.secret")
    await node.start()
    for agent in agents:
        await agent.wait_for_state("needs_secret")
    offline_path.rename(secret_path)


async def restore_isolated_hub(context: Context) -> None:
    """Restore a home hub and up to two cosigners to before a rotation, without a read quorum."""
    federation, random = context.federation, context.random
    agent = random.choice(federation.agents)
    home_hub = federation.home_hubs[agent.node]
    cosigners = [hub for hub in federation.hubs if hub is not home_hub]
    hubs = [home_hub, *random.sample(cosigners, random.randint(0, 2))]
    await asyncio.gather(*(hub.create_backup() for hub in hubs))
    await agent.rotate_keys()
    with federation.partition_network(hubs):
        await _restore_together(hubs, random)
        started_at = get_time_ms()
        async for _ in repeat_until(f"{home_hub.name} stops answering `withheld`"):
            if await federation.resolve_agent(agent) not in (None, "withheld"):
                break
        ready_status, _ = await home_hub.call_api("/readyz")
        home_hub.add_record("isolation", started_at, ready_status=ready_status)
    await federation.wait_for_lookup(agent, "verified")


async def restore_all_hubs(context: Context) -> None:
    """Force a cold start in which only one disconnected node knows its agent's latest tip."""
    federation = context.federation
    agent = context.random.choice(federation.agents)
    await agent.rotate_keys()
    with federation.partition_network([agent.node]):
        await _restore_together(federation.hubs, context.random)
        await federation.home_hubs[agent.node].call_until_success("/readyz")
        await federation.resolve_agent(agent)
    await probe_lookup_in_restored_group(federation)


async def overlap_faults(context: Context) -> None:
    """Kill, pause or restore three hubs and two nodes, twice each, during a partition."""

    async def disrupt_process(process: Process, own_context: Context) -> None:
        random = own_context.random
        await process.create_backup()
        for _ in range(2):
            await asyncio.sleep(random.random())
            match random.choice(("kill", "pause", "restore")):
                case "kill":
                    await restart_process(process, own_context.draw_outage_s())
                case "pause":
                    await process.pause(own_context.draw_outage_s())
                case "restore":
                    await restore_process(process, random.choice(process.backups))

    federation, random, started_at = context.federation, context.random, get_time_ms()
    processes = random.sample(federation.hubs, 3) + random.sample(federation.nodes, 2)
    # Each process has its own generator, so that its draws do not depend on timing.
    disruptions = [
        disrupt_process(process, replace(context, random=Random(random.random())))
        for process in processes
    ]
    await asyncio.gather(partition_processes(context), *disruptions)
    await confirm_keys_after_group_restore(federation, started_at)


async def _restore_together(hubs: list[Process], random: Random) -> None:
    """Stop all `hubs` before any restarts. Each backup is newer than the agents' inceptions."""
    await asyncio.gather(*(hub.stop() for hub in hubs))
    await asyncio.gather(*(hub.restore_backup(random.choice(hub.backups[1:])) for hub in hubs))
    await asyncio.gather(*(hub.start() for hub in hubs))
