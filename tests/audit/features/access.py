"""Blocks and tokens that are revoked in turn, while their holders keep trying."""

import json
import uuid

from audit.features.base import Workload, send_and_wait
from audit.harness.federation import Agent
from audit.harness.waiting import repeat_until
from audit.history import JsonObject, get_time_ms
from audit.workload.consumer import Consumer
from audit.workload.sending import build_numbered_request

LIVE_TOKEN_COUNT = 4
PROBED_TOKEN_COUNT = 4


def add_jobs(workload: Workload) -> None:
    gates, senders = workload.list_agents("gate"), workload.list_agents("visitor", 1)
    for gate, sender in zip(gates, senders, strict=True):
        revoked_tokens: list[str] = []
        workload.generators += [
            _toggle_block(workload, gate, sender),
            _revoke_tokens(workload, gate, revoked_tokens),
            _use_revoked_tokens(workload, gate, sender, revoked_tokens),
        ]
        for agent in (gate, sender):
            workload.servers.append(Consumer(agent).consume_messages(workload.random))


async def _toggle_block(workload: Workload, gate: Agent, sender: Agent) -> None:
    """Send for some seconds under each confirmed rule."""
    while workload.is_running:
        for access in ("block", None):
            # A rule that the hubs have not confirmed gets the status 202.
            rule = {"agent": gate.name, "sender": sender.address, "access": access}
            await gate.node.call_until_success("/v1/access-rules", rule)
            started_at = get_time_ms()
            sends: list[JsonObject] = []
            while not sends or (workload.is_running and workload.random.random() < 0.9):
                sends.append(await send_and_wait(sender, gate))
                await workload.sleep_up_to(0.4)
            nodes = [gate.node.name, sender.node.name]
            gate.node.add_record("rule_period", started_at, access=access, sends=sends, nodes=nodes)


async def _revoke_tokens(workload: Workload, agent: Agent, revoked_tokens: list[str]) -> None:
    """Keep some tokens valid, so that a recent backup has the next one that is revoked."""

    async def run_token_command(*options: str) -> JsonObject:
        async with workload.federation.secrets_locks[agent.node]:
            output = await agent.node.environment.run_command(
                "node", "token", agent.node.command_directory, "--json", *options, check=False
            )
        return dict(json.loads(output or "{}"))

    live_tokens: list[tuple[str, str]] = []
    while workload.is_running:
        name = uuid.uuid4().hex
        if created := await run_token_command("--create", name, "--agent", agent.name):
            live_tokens.append((name, created["token"]))
        if len(live_tokens) > LIVE_TOKEN_COUNT:
            name, token = live_tokens.pop(0)
            async for _ in repeat_until(f"{agent.node.name} accepts or refuses the token {name}"):
                status, _response = await agent.node.call_api(f"{agent.path}/tasks", token=token)
                if status in (200, 401):
                    break
            # A restore of `secrets/` loses the later tokens.
            if status == 200 and (await run_token_command("--revoke", name)).get("is_confirmed"):
                revoked_tokens.append(token)
                agent.node.add_record("token_revocation", name=name)
            await workload.sleep_up_to(3)


async def _use_revoked_tokens(
    workload: Workload, agent: Agent, recipient: Agent, revoked_tokens: list[str]
) -> None:
    """Read, poll and send with the tokens whose revocation was confirmed last."""
    random, node = workload.random, agent.node
    while workload.is_running:
        status = 401
        if revoked_tokens:
            token, started_at = random.choice(revoked_tokens[-PROBED_TOKEN_COUNT:]), get_time_ms()
            number, send = build_numbered_request({}, to=recipient.address)
            poll = {"consumer": uuid.uuid4().hex, "lease_ms": 1000, "wait_ms": 200}
            calls: dict[str, tuple[str, JsonObject | None]] = {
                "read": (f"{agent.path}/tasks", None),
                "poll": ("/v1/inbox", poll),
                "send": (f"{agent.path}/messages", send),
            }
            action = random.choice(list(calls))
            status, response = await node.call_api(*calls[action], token=token)
            if status:
                node.add_record(
                    "revoked_token_call",
                    started_at,
                    action=action,
                    status=status,
                    response=response,
                    number=number,
                )
        # The first answers after a start matter most.
        await workload.sleep_up_to(0.4 if status == 401 else 0.02)
