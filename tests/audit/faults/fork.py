"""A forked key log.

No node signs a conflicting event while it can reach the agent's group. The second branch is
therefore signed in a disconnected copy of the federation, which has the same hub keys and no data.
"""

import asyncio

from audit.faults.context import Context
from audit.faults.restores import restore_process
from audit.harness.federation import Agent, configure_process, copy_secrets, create_agent
from audit.harness.process import Process
from audit.harness.waiting import repeat_until


async def create_branch(context: Context, agent: Agent) -> Agent:
    """Return a copy of `agent` on a stopped node, whose log has replaced the rotation secret."""
    hubs = [copy_secrets(hub, f"{hub.name}-copy") for hub in context.federation.hubs]
    node = copy_secrets(agent.node, f"{agent.node.name}-fork")
    for process in [*hubs, node]:
        await configure_process(process, hubs)
    await asyncio.gather(*(process.start() for process in [*hubs, node]))
    branch = await create_agent(node, agent.name)
    await node.environment.run_command(
        "agent", "rotate", "--all", "--emergency", "--replace-secret", "--node", node.directory
    )
    # With 20 more events, the branch is longer than the original log in a default run.
    for _ in range(context.random.choice((0, 20))):
        await branch.rotate_keys()
    await asyncio.gather(*(process.stop() for process in [*hubs, node]))
    # With the secret, the node would also take over the other agents of the original.
    (node.directory / "secrets" / "rotation.secret").unlink()
    # The replacement is event 2, so the original log needs an event 2 of its own.
    await agent.rotate_keys()
    await agent.rotate_keys()
    return branch


async def publish_branch(context: Context, agent: Agent, branch: Agent) -> None:
    """Connect `branch` to the federation, then restore the home hub to before the evidence."""
    federation = context.federation
    home_hub = federation.home_hubs[agent.node]
    federation.environment.add_record("fork", id=agent.id)
    await configure_process(branch.node, federation.hubs)
    await branch.node.start()
    application = context.load.start_application(branch.node, [branch])
    for peer in federation.agents:
        await application.send_message(branch, "messages", {}, to=peer.address)
    for process in [*federation.hubs, agent.node, branch.node]:
        await _wait_for_evidence(process)
    await federation.resolve_agent(agent)
    context.load.stop_application(branch.node)
    await branch.node.stop()

    await restore_process(home_hub, context.random.choice(home_hub.backups))
    await federation.wait_for_lookup(agent, "duplicitous")
    await _wait_for_evidence(home_hub)
    federation.agents.remove(agent)

    run_command = federation.environment.run_command
    evidence = await run_command("evidence", "export", agent.id, "--node", agent.node.directory)
    agent.node.add_record("evidence_export", id=agent.id, cesr=evidence)
    (federation.environment.directory / "fork.cesr").write_text(evidence)
    await run_command("evidence", "verify", "fork.cesr")


async def _wait_for_evidence(process: Process) -> None:
    async for _ in repeat_until(f"{process.name} holds evidence"):
        if await process.list_items("/v1/evidence"):
            break
    await process.read_alerts()
