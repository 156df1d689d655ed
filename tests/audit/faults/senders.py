"""Restores of a sender to before its messages, while a hub or an inbox holds them."""

import asyncio
from contextlib import AsyncExitStack

from audit.faults.context import Context
from audit.faults.failover import OUTAGE_MODES, disable_hub
from audit.faults.outages import restart_process
from audit.faults.restores import restore_process
from audit.features.base import wait_for_result
from audit.harness.federation import Agent
from audit.harness.process import EMPTY_BACKUP
from audit.harness.waiting import repeat_until
from audit.history import JsonObject, get_time_ms
from audit.workload.consumer import Consumer
from audit.workload.sending import send_numbered_message

# docs/guarantees.md: a record takes 0.8 s and a commit of the group. The rest is for a busy host.
RECORD_DELAY_S = 2
VARIANTS = ("alone", "twice", "rotation", "recipient_crash", "recipient_stop", "hub_outage")


async def restore_sender_with_waiting_mail(context: Context) -> None:
    """Some messages precede the backup, the lost ones follow it, and some follow the restore."""
    federation, random = context.federation, context.random
    sender, recipient = random.sample(federation.feature_agents["mail"], 2)
    node, variant, started_at = sender.node, random.choice(VARIANTS), get_time_ms()
    messages: list[JsonObject] = []

    async def send_messages(count: int) -> None:
        for _ in range(count):
            content = {"padding": "x" * random.choice((0, 100, 20_000))}
            sent = await send_numbered_message(sender, "messages", content, to=recipient.address)
            messages.append(sent)

    await send_messages(random.randrange(4))
    backup = await node.create_backup() if random.random() < 0.7 else EMPTY_BACKUP
    await node.call_until_success(f"/v1/identities/{recipient.address}")
    if variant == "recipient_stop":
        await recipient.node.stop()
    await send_messages(random.choice((1, 10, 150)))
    if variant == "rotation":
        await sender.rotate_keys()
    await _wait_until_held(sender, messages[-1])
    await asyncio.sleep(RECORD_DELAY_S)

    async with AsyncExitStack() as outages:
        if variant == "hub_outage":
            hub = federation.home_hubs[node]
            await outages.enter_async_context(
                disable_hub(context, hub, random.choice(OUTAGE_MODES))
            )
        await restore_process(node, backup)
        await asyncio.sleep(context.draw_outage_s())
    if variant == "twice":
        await restore_process(node, backup)
    await sender.wait_for_state("attached")
    await send_messages(random.randrange(4))
    if variant == "recipient_crash":
        await restart_process(recipient.node, 0)
    elif variant == "recipient_stop":
        await recipient.node.start()

    consumer = asyncio.create_task(Consumer(recipient).consume_messages(random))
    try:
        results = [await wait_for_result(sender, sent) for sent in messages]
    finally:
        consumer.cancel()
    numbers = [sent["number"] for sent in messages]
    node.add_record("waiting_mail", started_at, variant=variant, numbers=numbers, results=results)


async def _wait_until_held(sender: Agent, sent: JsonObject) -> None:
    async for _ in repeat_until(f"a hub or an inbox holds message {sent['number']}"):
        message = await sender.node.call_until_success(f"{sender.path}/messages/{sent['id']}")
        if message["wait"]["cause"] in ("queued", "recipient_absent"):
            return
