"""Runs all features' workloads for one phase."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from random import Random

from audit.faults.context import Context
from audit.features import access, cancellations, channels, delegations, files, transcripts
from audit.features.base import Workload
from audit.harness.federation import Federation, create_agent

ROTATED_ROLES = (
    *("requester", "worker", "files", "gate", "visitor"),
    *("organization", "delegate", "supplier", "member", "guest"),
)
# faults/senders.py uses the agents with the role `mail`, and decides when they rotate.
ROLES = (*ROTATED_ROLES, "mail")


async def create_feature_agents(federation: Federation) -> None:
    for role in ROLES:
        federation.feature_agents[role] = [
            await create_agent(node, f"{role}-{index}")
            for index, node in enumerate(federation.nodes)
        ]
    await federation.wait_until_ready()


@asynccontextmanager
async def generate_feature_traffic(context: Context, has_sub_agents: bool) -> AsyncIterator[None]:
    """Generate load within the context. On exit, wait until each job has finished its step."""
    workload = Workload(context.federation, Random(context.random.random()), has_sub_agents)
    for feature in (transcripts, files, access, delegations, channels, cancellations):
        feature.add_jobs(workload)
    workload.generators.append(_rotate_agents(context, workload))
    async with asyncio.TaskGroup() as task_group:
        generators = [task_group.create_task(job) for job in workload.generators]
        servers = [task_group.create_task(job) for job in workload.servers]
        yield
        workload.is_running = False
        await asyncio.wait(generators)
        for server in servers:
            server.cancel()


async def _rotate_agents(context: Context, workload: Workload) -> None:
    while workload.is_running:
        agent = workload.random.choice(workload.list_agents(workload.random.choice(ROTATED_ROLES)))
        async with context.load.rotation_lock:
            await agent.node.call_api(f"{agent.path}/rotations?wait_ms=500", {})
        await workload.sleep_up_to(1)
