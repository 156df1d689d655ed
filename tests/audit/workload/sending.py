"""Sends that follow the rules for `idempotency_key` and `retry` in docs/api.md."""

import itertools
from typing import Any

from audit.harness.federation import Agent
from audit.harness.process import Process
from audit.harness.waiting import repeat_until
from audit.history import JsonObject
from audit.settings import PAYLOAD_MARKER

RETRIED_STATUSES = frozenset({0, 429, 500, 503, 504})

# Numbers the messages of all applications, in the order of their first send attempts.
message_numbers = itertools.count()


async def send_with_retries(node: Process, path: str, body: JsonObject) -> tuple[int, JsonObject]:
    """POST `body` until the answer is definite. Return its status and its JSON."""
    body = {"retry": False} | body
    async for _ in repeat_until(f"{node.name} answers {path} for key {body['idempotency_key']}"):
        status, response = await node.call_api(path, body)
        if status not in RETRIED_STATUSES:
            break
        body["retry"] = body["retry"] or status != 429
    return status, response


def build_numbered_request(content: JsonObject, **fields: Any) -> tuple[int, JsonObject]:
    """Return a new number, and a request whose payload and idempotency key have it."""
    number = next(message_numbers)
    payload = {"json": {"marker": PAYLOAD_MARKER, "number": number, **content}}
    return number, {"payload": payload, "idempotency_key": str(number), "retry": False, **fields}


async def send_numbered_message(
    agent: Agent, route: str, content: JsonObject, **fields: Any
) -> JsonObject:
    """POST to `route` below `agent`. Return the response, with the message's `number`."""
    number, body = build_numbered_request(content, **fields)
    _, response = await send_with_retries(agent.node, f"{agent.path}/{route}", body)
    return {"number": number, **response}
