"""What the features' workloads share."""

import asyncio
from collections.abc import Coroutine
from dataclasses import dataclass, field
from random import Random
from typing import Any

from audit.harness.federation import Agent, Federation
from audit.harness.waiting import repeat_until
from audit.history import JsonObject
from audit.workload.sending import send_numbered_message

Job = Coroutine[Any, Any, None]


@dataclass
class Workload:
    """One phase's state. Each feature has its own agents, which the random messages avoid."""

    federation: Federation
    random: Random
    has_sub_agents: bool
    is_running: bool = True
    # Generators end by themselves once `is_running` is false. Servers run until they are cancelled.
    generators: list[Job] = field(default_factory=list)
    servers: list[Job] = field(default_factory=list)

    def list_agents(self, role: str, offset: int = 0) -> list[Agent]:
        """Return each node's agent with `role`, starting at the node with the index `offset`."""
        agents = self.federation.feature_agents[role]
        return agents[offset:] + agents[:offset]

    async def sleep_up_to(self, duration_s: float) -> None:
        await asyncio.sleep(self.random.uniform(0, duration_s))


async def wait_for_result(sender: Agent, sent: JsonObject) -> str:
    """Return `delivered`, the reason of the failure, or the code of the send's error."""
    if "error" in sent:
        return str(sent["error"]["code"])
    key = {"agent": sender.name, "id": sent["id"], "send_id": sent["send_id"]}
    async for _ in repeat_until(f"message {sent['id']} of {sender.name} is final"):
        status, response = await sender.node.call_api(
            "/v1/batch/outcomes", {"messages": [key], "wait_ms": 2000}
        )
        if status == 404:
            return "not_found"
        if status == 200 and (outcome := response["items"][0])["state"] != "pending":
            break
    return str(outcome["failure"]["reason"] if outcome["state"] == "failed" else outcome["state"])


async def send_and_wait(sender: Agent, recipient: Agent) -> JsonObject:
    """Return the message's `number` and its `result`."""
    sent = await send_numbered_message(sender, "messages", {}, to=recipient.address)
    return {"number": sent["number"], "result": await wait_for_result(sender, sent)}
