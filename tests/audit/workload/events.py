"""A reader of `GET /v1/events` that disconnects at random and resumes with `Last-Event-ID`."""

import asyncio
import json
from collections.abc import AsyncIterator
from contextlib import suppress
from random import Random

import aiohttp

from audit.harness.process import Process
from audit.history import JsonObject, get_time_ms


async def follow_event_stream(node: Process, random: Random) -> None:
    """Record each connection until cancelled. Discard some, and read their events again."""
    last_id = None
    while True:
        started_at = get_time_ms()
        batches = await read_event_stream(node, last_id, random.uniform(0.1, 2))
        is_discarded = last_id is not None and random.random() < 0.2
        if batches:
            node.add_record(
                "event_stream",
                started_at,
                last_id=last_id,
                is_discarded=is_discarded,
                first_id_at=batches[0]["received_at"],
                events=[event for batch in batches for event in batch["events"]],
            )
            last_id = last_id if is_discarded else batches[-1]["id"]
        await asyncio.sleep(random.uniform(0, 0.5))


async def read_event_stream(
    node: Process, last_id: str | None, duration_s: float
) -> list[JsonObject]:
    """Return each id that arrives within `duration_s`, with the events since the previous one."""
    batches: list[JsonObject] = []
    events: list[JsonObject] = []
    headers = {"Last-Event-ID": last_id} if last_id else {}
    with suppress(aiohttp.ClientError, TimeoutError):
        async with (
            asyncio.timeout(duration_s),
            node.send_request("/v1/events", headers=headers) as response,
        ):
            async for fields in _parse_blocks(response.content):
                if "data" in fields:
                    events.append(json.loads(fields["data"]))
                if "id" in fields:
                    batches.append(
                        {"id": fields["id"], "received_at": get_time_ms(), "events": events}
                    )
                    events = []
    return batches


async def _parse_blocks(stream: aiohttp.StreamReader) -> AsyncIterator[dict[str, str]]:
    """Yield the fields of each complete block of server-sent events."""
    fields: dict[str, str] = {}
    async for line in stream:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            name, _, value = line.decode().partition(":")
            fields[name] = value.strip()
