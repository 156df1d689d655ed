"""Delegations that are issued and revoked in turn, while delegates and sub-agents keep sending."""

from audit.features.base import Workload, send_and_wait, wait_for_result
from audit.harness.federation import Agent
from audit.harness.waiting import repeat_until
from audit.history import JsonObject, get_time_ms
from audit.settings import COSIGNER_THRESHOLD
from audit.workload.consumer import Consumer
from audit.workload.sending import send_numbered_message

# It has a consumer only after a revocation.
UNREAD_QUEUE = "unread"


def add_jobs(workload: Workload) -> None:
    roles = ("organization", "delegate", "supplier")
    agents = [workload.list_agents(role, offset) for offset, role in enumerate(roles)]
    for organization, delegate, supplier in zip(*agents, strict=True):
        workload.generators.append(_toggle_delegation(workload, organization, delegate, supplier))
        workload.servers.append(Consumer(supplier).consume_messages(workload.random))


async def _toggle_delegation(
    workload: Workload, organization: Agent, delegate: Agent, supplier: Agent
) -> None:
    request = {"delegate": delegate.address}
    unread_consumer = Consumer(supplier, queue=UNREAD_QUEUE, wait_ms=200)
    while workload.is_running:
        issued_at = get_time_ms()
        issued = await organization.node.call_until_success(
            f"{organization.path}/delegations", request
        )
        await delegate.node.call_until_success(
            f"{delegate.path}/chain", {"chain": issued["chain"]}, "PUT"
        )
        sender, delegators = delegate, [organization.id]
        if workload.has_sub_agents and workload.random.random() < 0.3:
            sender, delegators = await _create_sub_agent(delegate), [delegate.id, organization.id]
        fields = {"delegators": delegators, "nodes": [delegate.node.name, supplier.node.name]}
        sends = await _send_messages(workload, sender, supplier)
        supplier.node.add_record("delegation_period", issued_at, sends=sends, **fields)

        waiting = await send_numbered_message(
            sender, "messages", {}, to=supplier.address, queue=UNREAD_QUEUE
        )
        await _revoke_delegation(organization, request, supplier)
        await unread_consumer.process_batch()
        sends = await _send_messages(workload, sender, supplier)
        sends.append(await _consume_until_final(sender, waiting, unread_consumer))
        supplier.node.add_record("revocation_period", issued_at, sends=sends, **fields)
        if sender is not delegate:
            await sender.node.call_api(f"/v1/sub-agents/{sender.name}", method="DELETE")


async def _create_sub_agent(parent: Agent) -> Agent:
    [info] = (await parent.node.call_until_success(f"{parent.path}/sub-agents", {}))["items"]
    return Agent(parent.node, info["name"], info["id"], info["address"])


async def _send_messages(workload: Workload, sender: Agent, recipient: Agent) -> list[JsonObject]:
    sends: list[JsonObject] = []
    while not sends or (workload.is_running and workload.random.random() < 0.9):
        sends.append(await send_and_wait(sender, recipient))
        await workload.sleep_up_to(0.4)
    return sends


async def _revoke_delegation(organization: Agent, request: JsonObject, supplier: Agent) -> None:
    """Return once the node of `supplier` has pinned the revocation."""
    async for _ in repeat_until(f"the revocation by {organization.name} is stored"):
        info = await organization.node.call_until_success(
            f"{organization.path}/revocations?wait_ms=60000", request
        )
        if info["witnessed"] or info["cosigner_count"] >= COSIGNER_THRESHOLD:
            break
    async for _ in repeat_until(f"{supplier.node.name} pins the revocation by {organization.name}"):
        pin = await supplier.node.call_until_success(f"/v1/identities/{organization.address}")
        key_state = pin.get("key_state")
        if key_state and key_state["tip"]["sequence_number"] >= info["tip"]["sequence_number"]:
            break


async def _consume_until_final(sender: Agent, sent: JsonObject, consumer: Consumer) -> JsonObject:
    async for _ in repeat_until(f"message {sent['number']} is final after its chain's end"):
        await consumer.process_batch()
        if "error" in sent:
            break
        status, outcome = await sender.node.call_api(f"{sender.path}/messages/{sent['id']}/outcome")
        if status == 404 or (status == 200 and outcome["state"] != "pending"):
            break
    return {"number": sent["number"], "result": await wait_for_result(sender, sent)}
