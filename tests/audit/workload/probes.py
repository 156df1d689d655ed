"""Single calls whose answer docs/api.md or a runbook specifies."""

import json
from typing import Any

from audit.harness.federation import FEDERATION_FILE, Agent, Federation, create_agent
from audit.harness.waiting import repeat_until
from audit.history import JsonObject
from audit.settings import PROGRESS_TIMEOUT_S

MAX_PAYLOAD_SIZE = 16 * 1024 * 1024
MAX_TTL_MS = 7 * 86_400_000
UNKNOWN_ADDRESS = f"E{'A' * 43}@hub-1"


async def probe_api(federation: Federation) -> None:
    """Record each probe's expected and actual answer, with agents that carry no other load."""
    sender = await create_agent(federation.nodes[0], "probe-sender")
    recipient = await create_agent(federation.nodes[1], "probe-recipient")
    request = {"to": recipient.address, "payload": {"text": "probe"}}
    await _probe_limits(sender, request)
    await _probe_outcomes(sender, recipient, request)
    await _probe_tokens(sender, federation.get_agents(sender.node)[0], request)


async def probe_unknown_recipient(federation: Federation) -> None:
    """Send to an unknown agent. Its hub's group must not have been restored."""
    sender = await create_agent(federation.nodes[0], "probe-sender")
    outcome = await sender.node.call_until_success(
        f"{sender.path}/messages?wait_ms={PROGRESS_TIMEOUT_S * 1000}",
        {"to": UNKNOWN_ADDRESS, "payload": {"text": "probe"}},
    )
    reason = outcome.get("failure", {}).get("reason")
    _record_probe(sender, "unknown recipient", "unknown_recipient", reason)


async def probe_lookup_in_restored_group(federation: Federation) -> None:
    """Resolve an unknown agent, which the restored group of its hub may have forgotten."""
    environment = federation.environment
    await federation.hubs[1].call_until_success("/readyz")
    command = ("resolve", UNKNOWN_ADDRESS, "--json", "--federation", FEDERATION_FILE)
    async for _ in repeat_until("hub-1 stops answering `withheld` for an unknown agent"):
        output = await environment.run_command(*command, check=False)
        if output and (status := json.loads(output)["status"]) != "withheld":
            break
    environment.add_record(
        "probe", subject="unknown agent of a restored group", expected="unverifiable", actual=status
    )


def _record_probe(agent: Agent, subject: str, expected: Any, actual: Any) -> None:
    agent.node.add_record("probe", subject=subject, expected=expected, actual=actual)


async def _probe_limits(sender: Agent, request: JsonObject) -> None:
    cases: list[tuple[str, JsonObject, int]] = [
        ("unknown field", {"priority": 1}, 400),
        ("ttl_ms above the limit", {"ttl_ms": MAX_TTL_MS + 1}, 400),
        ("idempotency_key above the limit", {"idempotency_key": "k" * 257}, 400),
        ("payload above the limit", {"payload": {"text": "x" * (MAX_PAYLOAD_SIZE + 1)}}, 413),
    ]
    for subject, fields, expected in cases:
        status, _ = await sender.node.call_api(f"{sender.path}/messages", request | fields)
        _record_probe(sender, subject, expected, status)


async def _probe_outcomes(sender: Agent, recipient: Agent, request: JsonObject) -> None:
    wait_ms = PROGRESS_TIMEOUT_S * 1000
    call_recipient = recipient.node.call_until_success

    async def probe_failure(subject: str, expected: str, **fields: str) -> None:
        path = f"{sender.path}/messages?wait_ms={wait_ms}"
        outcome = await sender.node.call_until_success(path, request | fields)
        _record_probe(sender, subject, expected, outcome.get("failure", {}).get("reason"))

    sent = await sender.node.call_until_success(
        f"{sender.path}/messages", request | {"idempotency_key": "probe"}
    )
    inbox = await call_recipient(
        "/v1/inbox", {"consumer": "probe", "agents": [recipient.name], "wait_ms": wait_ms}
    )
    await call_recipient("/v1/inbox/reject", {"consumer": "probe", "messages": inbox["messages"]})
    await probe_failure("repeated idempotency key", "rejected", idempotency_key="probe")
    page = await call_recipient(f"/v1/inbox/dead-letters?agent={recipient.name}")
    dead_letter_ids = [dead_letter["message"]["id"] for dead_letter in page["items"]]
    _record_probe(recipient, "dead letters", [sent["id"]], dead_letter_ids)

    rule = {"agent": recipient.name, "sender": sender.address, "access": "block"}
    await call_recipient("/v1/access-rules", rule)
    await probe_failure("blocked sender", "blocked")
    await call_recipient(f"{recipient.path}/retirements?wait_ms={wait_ms}", {})
    await probe_failure("retired recipient", "retired")


async def _probe_tokens(agent: Agent, other_agent: Agent, request: JsonObject) -> None:
    node = agent.node
    command = ("node", "token", str(node.directory))
    output = await node.environment.run_command(*command, "--create=probe", "--agent", agent.name)

    async def probe_status(subject: str, expected: int, path: str, body: JsonObject | None) -> None:
        status, _ = await node.call_api(path, body, token=output.strip())
        _record_probe(agent, subject, expected, status)

    await probe_status("token reads its agent", 200, agent.path, None)
    await probe_status("token rotates", 403, f"{agent.path}/rotations", {})
    await probe_status("token creates an agent", 403, "/v1/agents", {"name": "forbidden"})
    await probe_status("token sends as another agent", 403, f"{other_agent.path}/messages", request)
    backup = await node.create_backup()
    await node.environment.run_command(*command, "--revoke=probe")
    await probe_status("revoked token", 401, agent.path, None)
    await node.stop()
    await node.restore_backup(backup)
    await node.start()
    await probe_status("revoked token after a restore", 401, agent.path, None)
