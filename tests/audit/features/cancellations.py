"""Messages that their sender cancels before, during or after their transmission."""

from audit.features.base import Workload, wait_for_result
from audit.harness.federation import Agent
from audit.workload.sending import send_numbered_message


def add_jobs(workload: Workload) -> None:
    """The recipients' consumers belong to the workload of access lists."""
    senders, recipients = workload.list_agents("gate"), workload.list_agents("visitor", 2)
    for sender, recipient in zip(senders, recipients, strict=True):
        workload.generators.append(_cancel_messages(workload, sender, recipient))


async def _cancel_messages(workload: Workload, sender: Agent, recipient: Agent) -> None:
    """The checks of P4 judge the outcomes. No check requires that a cancellation wins."""
    while workload.is_running:
        sent = await send_numbered_message(sender, "messages", {}, to=recipient.address)
        await workload.sleep_up_to(workload.random.choice((0, 0.05, 1)))
        if "error" not in sent:
            path = f"{sender.path}/messages/{sent['id']}?send_id={sent['send_id']}"
            await sender.node.call_api(path, method="DELETE")
        await wait_for_result(sender, sent)
        await workload.sleep_up_to(0.5)
