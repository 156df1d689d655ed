"""The first moments of a restored hub whose fastest cosigners lack the latest rotation."""

import asyncio
from contextlib import ExitStack

from audit.faults.context import Context
from audit.harness.federation import Agent
from audit.harness.process import Process
from audit.harness.waiting import repeat_until
from audit.history import get_time_ms

CLIENT_COUNT = 3


async def restore_behind_stale_cosigners(context: Context) -> None:
    """Restore a node, its hub and up to two of the three cosigners that signed a rotation.

    At first the hub hears from no signer that still has the rotation, and then from one, slowly.
    """
    federation, random = context.federation, context.random
    agent = random.choice(federation.agents)
    home_hub = federation.home_hubs[agent.node]
    cosigners = random.sample([hub for hub in federation.hubs if hub is not home_hub], 5)
    stale_hubs, signers = cosigners[:2], cosigners[2:]
    intact_count = random.randint(1, 3)
    slow_signer, *silent_signers = signers[:intact_count]
    restored = [agent.node, home_hub, *signers[intact_count:]]
    backups = {process: await process.create_backup() for process in restored}
    await context.load.deliver_message(agent)

    with ExitStack() as until_verified, ExitStack() as without_quorum:
        with federation.partition_network(stale_hubs):
            await agent.rotate_keys()
            await asyncio.gather(*(process.stop() for process in restored))
            without_quorum.enter_context(federation.partition_network([slow_signer], reset=False))
            until_verified.enter_context(
                federation.partition_network(silent_signers, reset=random.random() < 0.5)
            )
        await asyncio.gather(*(process.restore_backup(backups[process]) for process in restored))
        started_at = get_time_ms()
        async with asyncio.TaskGroup() as lookups:
            for _ in range(CLIENT_COUNT):
                lookups.create_task(federation.wait_for_lookup(agent, "verified"))
            await asyncio.gather(*(process.start() for process in restored))
            await asyncio.sleep(0.5 + context.draw_outage_s())
            await federation.resolve_agent(agent)
            await agent.node.call_until_success(agent.path)
            home_hub.add_record("missing_quorum", started_at, node=agent.node.name)
            network = federation.environment.network
            until_verified.enter_context(
                network.delay_links(slow_signer.name, random.uniform(0.02, 0.2))
            )
            without_quorum.close()
            await _wait_for_attach_or_missing_log(agent, home_hub, silent_signers)
    await agent.wait_for_state("attached")


async def _wait_for_attach_or_missing_log(
    agent: Agent, home_hub: Process, absent_hubs: list[Process]
) -> None:
    """Wait until `agent` is attached, or only `absent_hubs` can have its group's session log."""
    absent_names = {hub.name for hub in absent_hubs}
    async for _ in repeat_until(f"{agent.name} is attached, or its session log is unreachable"):
        if (await agent.node.call_until_success(agent.path))["state"] == "attached":
            return
        findings = (await home_hub.call_until_success("/v1/status"))["findings"]
        message = next(finding["message"] for finding in findings if finding["check"] == "view")
        awaited_names = message.partition("wait for the session log of ")[2].split(", ")
        if absent_names.issuperset(awaited_names):
            return
