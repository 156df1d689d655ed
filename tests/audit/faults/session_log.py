"""Restores of a node while at least one hub keeps its entries in the session log."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from audit.faults.context import Context
from audit.faults.failover import OUTAGE_MODES, disable_hub
from audit.faults.restores import restore_process
from audit.harness.process import Backup, Process
from audit.harness.waiting import repeat_until
from audit.settings import LONG_TTL_MS
from audit.workload.consumer import Consumer

UNREAD_QUEUE = "unread"


async def restore_node_alone(context: Context) -> None:
    async with _prepare_restore(context) as (node, backup):
        await restore_process(node, backup)


async def restore_node_with_hub(context: Context) -> None:
    async with _prepare_restore(context) as (node, backup):
        hub = context.federation.home_hubs[node]
        await asyncio.gather(
            restore_process(node, backup), restore_process(hub, context.random.choice(hub.backups))
        )


async def restore_node_during_failover(context: Context) -> None:
    """Restore a node before, while or after the backup hub takes over."""
    async with _prepare_restore(context) as (node, backup):
        hub = context.federation.home_hubs[node]
        async with disable_hub(context, hub, context.random.choice(OUTAGE_MODES)):
            await asyncio.sleep(context.draw_outage_s())
            await restore_process(node, backup)
            await asyncio.sleep(context.draw_outage_s())


async def restore_node_during_failback(context: Context) -> None:
    """Restore a node that has claimed messages at an acting primary, as its home hub returns."""
    async with _prepare_restore(context) as (node, backup):
        hub, mode = context.federation.home_hubs[node], context.random.choice(OUTAGE_MODES)
        async with context.load.suspend_rotations(), disable_hub(context, hub, mode):
            await context.load.exchange_messages()
            await node.stop()
            await node.restore_backup(backup)
        await asyncio.sleep(context.random.uniform(0, 0.3))
        await node.start()


@asynccontextmanager
async def _prepare_restore(context: Context) -> AsyncIterator[tuple[Process, Backup]]:
    """Yield a node and one of its backups, while unclaimed messages wait. Then consume them."""
    load = context.load
    sender, recipient = context.choose_agent_pair()
    node, application = recipient.node, load.applications[sender.node]
    messages = [await application.send_durable_message(sender, recipient, queue=UNREAD_QUEUE)]
    await asyncio.gather(node.create_backup(), context.federation.home_hubs[node].create_backup())
    messages.append(await application.send_durable_message(sender, recipient, queue=UNREAD_QUEUE))
    await asyncio.gather(*map(load.deliver_message, context.federation.get_agents(node)))
    # This task does not involve `node`, and must complete.
    workers = [each for each in context.federation.agents if each.node not in (node, sender.node)]
    worker = context.random.choice(workers)
    await application.send_message(
        sender, "tasks", {"remaining_steps": 5}, to=worker.address, timeout_ms=LONG_TTL_MS
    )
    yield node, context.random.choice((context.random.choice(node.backups), node.backups[-1]))
    await recipient.wait_for_state("attached")
    consumer = Consumer(recipient, load.applications[node].handle_message, UNREAD_QUEUE)
    for message in messages:
        async for _ in repeat_until(f"the unclaimed message {message['id']} is handled or fails"):
            is_pending = (sender.name, message["id"]) in application.pending_messages
            if not is_pending or load.applications[node].has_handled(message["number"]):
                break
            await consumer.process_batch()
