"""Faults on the path of one pair of agents, while it carries large and small messages."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from audit.faults.context import Context
from audit.faults.outages import restart_process
from audit.faults.restores import restore_process
from audit.harness.federation import Agent
from audit.settings import LARGE_PAYLOAD_SIZE, LONG_TTL_MS


async def interrupt_mixed_stream(context: Context) -> None:
    """Reset the links of each process on the path or kill it, and restore one of the hubs."""
    federation, random = context.federation, context.random
    sender, recipient = context.choose_agent_pair()
    nodes = [sender.node, recipient.node]
    hubs = [federation.home_hubs[node] for node in nodes]
    for process in nodes + hubs:
        async with _send_mixed_stream(context, sender, recipient):
            if random.random() < 0.7:
                await restart_process(process, 0)
            else:
                with federation.partition_network([process]):
                    await asyncio.sleep(context.draw_outage_s())
    hub = random.choice(hubs)
    async with _send_mixed_stream(context, sender, recipient):
        await hub.create_backup()
        await restore_process(hub, random.choice(hub.backups[-2:]))


async def restore_under_mixed_stream(context: Context) -> None:
    """Restore each end to a backup that was taken while the stream was in flight."""
    sender, recipient = context.choose_agent_pair()
    for node in context.random.sample([sender.node, recipient.node], 2):
        async with _send_mixed_stream(context, sender, recipient):
            backup = await node.create_backup()
            await asyncio.sleep(context.random.uniform(0, 0.3))
            await restore_process(node, backup)


@asynccontextmanager
async def _send_mixed_stream(
    context: Context, sender: Agent, recipient: Agent
) -> AsyncIterator[None]:
    """Send one burst before the body and one during it, with latency on one hop of the path."""
    federation, random = context.federation, context.random
    application = context.load.applications[sender.node]

    def draw_paddings() -> list[str]:
        # The second size is on either side of the envelope size that selects the background lane.
        sizes = [
            int(LARGE_PAYLOAD_SIZE * 2 ** random.uniform(4, 6.5)),
            LARGE_PAYLOAD_SIZE - random.randrange(3000),
            random.randint(LARGE_PAYLOAD_SIZE, 8 * LARGE_PAYLOAD_SIZE),
        ]
        random.shuffle(sizes)
        return [random.randbytes(size // 2).hex() for large in sizes for size in (large, 2, 100)]

    async def send_burst(paddings: list[str]) -> None:
        for padding in paddings:
            content = {"reject": False, "padding": padding}
            await application.send_message(
                sender, "messages", content, to=recipient.address, ttl_ms=LONG_TTL_MS
            )

    slow_process = random.choice([sender.node, federation.home_hubs[sender.node], recipient.node])
    with federation.environment.network.delay_links(slow_process.name, random.uniform(0, 0.02)):
        await send_burst(draw_paddings())
        burst = application.start_job(send_burst(draw_paddings()))
        yield
        await burst
    await federation.wait_until_ready()
