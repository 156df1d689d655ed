"""Revocations, moves and the death of a consumer."""

from audit.faults.context import Context
from audit.harness.process import Process
from audit.harness.waiting import repeat_until
from audit.workload.consumer import Consumer


async def revoke_queued_message(context: Context) -> None:
    """Revoke a key through the cosigners while a message under it waits in an inbox.

    No tunnel reaches the sender's home hub, so the message is not replaced before the poll.
    """
    federation, applications = context.federation, context.load.applications
    sender, recipient = context.choose_agent_pair()
    sent = await applications[sender.node].send_message(
        sender, "messages", {}, to=recipient.address, queue="revocation"
    )
    message_path = f"{sender.path}/messages/{sent['id']}"
    async for _ in repeat_until(f"message {sent['id']} waits for a consumer"):
        message = await sender.node.call_until_success(message_path)
        if message["state"] != "pending" or "consumer" in message["waiting_for"]:
            break
    with federation.partition_network([federation.home_hubs[sender.node]]):
        revoked_tip = (await sender.node.call_until_success(sender.path))["tip"]
        await sender.node.call_api(
            f"{sender.path}/rotations?wait_ms=0", {"emergency": True, "replace_secret": False}
        )
        async for _ in repeat_until(f"{recipient.node.name} sees the rotation of {sender.name}"):
            if any(
                event["type"] == "pin_advanced"
                and event["peer"] == sender.id
                and event["tip"]["sequence_number"] > revoked_tip["sequence_number"]
                for event in applications[recipient.node].events
            ):
                break
        consumer = Consumer(recipient, applications[recipient.node].handle_message, "revocation")
        await consumer.process_batch()
    async for _ in repeat_until(f"message {sent['id']} is sealed again"):
        if (await sender.node.call_until_success(message_path))["state"] != "pending":
            break
        await consumer.process_batch()


async def abandon_claim(context: Context) -> None:
    """Let a consumer handle a message and never settle it, while a second consumer polls."""
    applications = context.load.applications
    sender, recipient = context.choose_agent_pair()
    handler = applications[recipient.node].handle_message
    sent = await applications[sender.node].send_message(
        sender, "messages", {}, to=recipient.address, queue="abandoned"
    )
    first_consumer = Consumer(recipient, handler, "abandoned", lease_ms=1000)
    second_consumer = Consumer(recipient, handler, "abandoned")
    async for _ in repeat_until(f"the abandoned message {sent['id']} fails"):
        if applications[recipient.node].has_handled(sent["number"]):
            await second_consumer.process_batch()
        else:
            first_consumer.handle_messages(await first_consumer.poll_messages())
        message = await sender.node.call_until_success(f"{sender.path}/messages/{sent['id']}")
        if message["state"] != "pending":
            break
    reason = message.get("failure", {}).get("reason")
    sender.node.add_record("probe", subject="lease", expected="outcome_unknown", actual=reason)


async def replace_secret(context: Context) -> None:
    node = context.random.choice(context.federation.nodes)
    await node.environment.run_command(
        "agent", "rotate", "--all", "--emergency", "--replace-secret", "--node", node.directory
    )


async def move_agents(context: Context) -> None:
    """Move a node's agents to another hub. Their peers keep using the first addresses."""
    await _move_node(context, context.random.choice(context.federation.nodes))


async def move_from_dead_hub(context: Context) -> None:
    node = context.random.choice(context.federation.nodes)
    old_hub = context.federation.home_hubs[node]
    await old_hub.stop()
    await _move_node(context, node, "--without-old-hub")
    await old_hub.start()


async def _move_node(context: Context, node: Process, *options: str) -> None:
    federation = context.federation
    other_hubs = [hub for hub in federation.hubs if hub is not federation.home_hubs[node]]
    new_hub = context.random.choice(other_hubs)
    await node.environment.run_command(
        *("agent", "move", "--all", "--node", node.name, *options),
        *("--invitation-file", await federation.create_invitation(new_hub)),
    )
    federation.home_hubs[node] = new_hub
