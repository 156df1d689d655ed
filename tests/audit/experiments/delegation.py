"""A revocation while the recipient is down, and restores of every party to before it."""

import asyncio
from random import Random

from audit.faults.restores import restore_process
from audit.harness.federation import Agent, Federation, create_agent
from audit.harness.process import Environment
from audit.harness.waiting import repeat_until

HUB_COUNT = 6


async def revoke_and_restore(parent: Environment, random: Random) -> None:
    """Record what a recipient is offered before and after the end of a delegation."""
    federation = Federation(parent.create_child("delegation"))
    await federation.start_hubs(HUB_COUNT)
    for home_hub in random.sample(federation.hubs, 3):
        await federation.add_node(home_hub, 1)
    await federation.wait_until_ready()
    organization, employee, recipient = federation.agents
    colleague = await create_agent(employee.node, "colleague")
    for delegate in (employee, colleague):
        await _issue_delegation(organization, delegate)
    await organization.rotate_keys()
    response = await employee.node.call_until_success(f"{employee.path}/sub-agents", {})
    [info] = response["items"]
    sub_agent = Agent(employee.node, info["name"], info["id"], info["address"])

    async def record_result(sender: Agent, message_id: str, expected: list[str] | str) -> None:
        actual = await _wait_for_result(sender, recipient, message_id)
        parent.add_record("delegation", sender=sender.id, expected=expected, actual=actual)

    await organization.node.stop()
    message_id = await _send_message(sub_agent, recipient)
    await record_result(sub_agent, message_id, [employee.id, organization.id])
    await organization.node.start()
    await organization.wait_for_state("attached")

    # The recipient's backup holds this message, which its node has verified.
    message_id = await _send_message(sub_agent, recipient)
    async for _ in repeat_until("the message is in the recipient's inbox"):
        queues = await recipient.node.list_items("/v1/inbox/queues")
        if any(queue["waiting_count"] for queue in queues):
            break
    cosigners = [hub for hub in federation.hubs if hub not in federation.home_hubs.values()]
    home_hubs = [federation.home_hubs[agent.node] for agent in (organization, recipient)]
    processes = [*home_hubs, random.choice(cosigners), organization.node, recipient.node]
    backups = [await process.create_backup() for process in processes]
    await recipient.node.stop()
    path = f"{organization.path}/revocations?wait_ms=120000"
    await organization.node.call_until_success(path, {"delegate": employee.address})
    await recipient.node.start()
    await record_result(sub_agent, message_id, "invalid_delegation")

    await asyncio.gather(*map(restore_process, processes, backups))
    await federation.wait_until_ready()
    for sender in (sub_agent, employee):
        await record_result(sender, await _send_message(sender, recipient), "invalid_delegation")
    await record_result(colleague, await _send_message(colleague, recipient), [organization.id])

    await recipient.node.stop()
    await organization.rotate_keys(emergency=True, replace_secret=False)
    await recipient.node.start()
    await record_result(colleague, await _send_message(colleague, recipient), "invalid_delegation")
    await asyncio.gather(*(process.stop() for process in federation.processes))


async def _issue_delegation(delegator: Agent, delegate: Agent) -> None:
    request = {"delegate": delegate.address}
    delegation = await delegator.node.call_until_success(f"{delegator.path}/delegations", request)
    environment = delegate.node.environment
    chain_path = environment.directory / f"{delegate.name}.chain"
    chain_path.write_text(delegation["chain"])
    await environment.run_command(
        "delegation", "import", delegate.name, chain_path, "--node", delegate.node.directory
    )


async def _send_message(sender: Agent, recipient: Agent) -> str:
    request = {"to": recipient.address, "payload": {"text": "delegation"}}
    return str((await sender.node.call_until_success(f"{sender.path}/messages", request))["id"])


async def _wait_for_result(sender: Agent, recipient: Agent, message_id: str) -> list[str] | str:
    """Return the delegators of the next offered message, or the reason for which this one fails."""
    async for _ in repeat_until(f"message {message_id} is offered or has failed"):
        request = {"consumer": "delegation", "wait_ms": 200}
        inbox = await recipient.node.call_until_success("/v1/inbox", request)
        for message in inbox["messages"]:
            claim = {key: message[key] for key in ("agent", "sender", "id")}
            acknowledgement = {"consumer": "delegation", "messages": [claim]}
            await recipient.node.call_until_success("/v1/inbox/acknowledge", acknowledgement)
            return list(message.get("delegators", []))
        outcome = await sender.node.call_until_success(f"{sender.path}/messages/{message_id}")
        if outcome["state"] == "failed":
            break
    return str(outcome["failure"]["reason"])
