"""Workers that stream output, stall, and retry, and requesters that read it from transcripts."""

import asyncio
import uuid

from audit.features.base import Workload
from audit.harness.federation import Agent
from audit.harness.waiting import repeat_until
from audit.history import JsonObject, get_time_ms
from audit.settings import LONG_TTL_MS, PAYLOAD_MARKER
from audit.workload.consumer import Consumer
from audit.workload.sending import send_with_retries

QUEUE = "stream"
WORKERS_PER_AGENT = 2
SHORT_LEASE_MS = 1000


def add_jobs(workload: Workload) -> None:
    requesters, workers = workload.list_agents("requester"), workload.list_agents("worker", 1)
    for requester, worker in zip(requesters, workers, strict=True):
        workload.generators.append(_request_streams(workload, requester, worker))
        workload.servers += [_serve_requests(workload, worker) for _ in range(WORKERS_PER_AGENT)]


async def _request_streams(workload: Workload, requester: Agent, worker: Agent) -> None:
    while workload.is_running:
        started_at, chunk_count = get_time_ms(), workload.random.randint(2, 40)
        request = {
            "to": worker.address,
            "payload": {"text": str(chunk_count)},
            "idempotency_key": uuid.uuid4().hex,
            "queue": QUEUE,
            "timeout_ms": LONG_TTL_MS,
            "use_transcript": True,
        }
        status, opened = await send_with_retries(requester.node, f"{requester.path}/tasks", request)
        pages = await _read_transcript(workload, requester, opened["task"]) if status == 200 else []
        requester.node.add_record(
            "transcript",
            started_at,
            nodes=[requester.node.name, worker.node.name],
            task=opened.get("task", opened),
            chunk_count=chunk_count,
            pages=pages,
        )
        await workload.sleep_up_to(0.5)


async def _read_transcript(workload: Workload, agent: Agent, task: JsonObject) -> list[JsonObject]:
    """Return the pages up to the task's end or loss. Some reads repeat an earlier one."""
    random, index = workload.random, 0
    pages: list[JsonObject] = []
    cursor = {"agent": agent.name, "task": task["id"], "request_send_id": task["request_send_id"]}
    path = f"{agent.path}/tasks/{task['id']}/transcript?request_send_id={task['request_send_id']}"
    while not any(page["end"] for page in pages if not page["is_repeated"]):
        is_repeated = bool(pages) and random.random() < 0.15
        read_index = random.choice(pages)["index"] if is_repeated else index
        page = await _read_page(agent, f"{path}&index={read_index}&wait_ms=1000")
        if page is None:
            break
        pages.append(_summarize_page(page) | {"index": read_index, "is_repeated": is_repeated})
        if not is_repeated:
            index = page["next_index"]
            if page.get("end") or random.random() < 0.3:
                acknowledgement = {"items": [cursor | {"index": index}]}
                await agent.node.call_until_success("/v1/transcripts/acknowledge", acknowledgement)
        await workload.sleep_up_to(0.2)
    return pages


async def _read_page(agent: Agent, path: str) -> JsonObject | None:
    """Return the first page with an entry, a gap or the end, or None if the task is lost."""
    async for _ in repeat_until(f"{path} has an entry at {agent.node.name}"):
        status, page = await agent.node.call_api(path)
        if status == 404:
            return None
        if status == 200 and any(map(page.get, ("entries", "lost_count", "is_restart", "end"))):
            break
    return dict(page)


def _summarize_page(page: JsonObject) -> JsonObject:
    """Reduce each entry of a handler to its index, its handler's id and its chunk's number."""
    chunks = [
        (entry["index"], entry["payload"].get("text", "").split()) for entry in page["entries"]
    ]
    return {
        "chunks": [[index, words[1], int(words[2])] for index, words in chunks if words],
        "is_restart": page.get("is_restart", False),
        "lost_count": page.get("lost_count", 0),
        "end": page.get("end"),
    }


async def _serve_requests(workload: Workload, agent: Agent) -> None:
    """Take each request with a new consumer, so that one can lose its lease while it writes."""
    while True:
        [behavior] = workload.random.choices(("finish", "stall", "retry"), (7, 2, 1))
        consumer = Consumer(
            agent,
            queue=QUEUE,
            lease_ms=SHORT_LEASE_MS if behavior == "stall" else 20_000,
            max_in_flight=1,
            redeliver=True,
            max_attempts=100,
            redeliver_delay_ms=10,
        )
        while not (requests := await consumer.poll_messages()):
            pass
        settlement = "acknowledge"
        if requests[0]["task"].get("state") == "submitted":
            agent.node.add_record("task_attempt", **requests[0]["task"])
            settlement = await _write_chunks(workload, agent, consumer, requests[0], behavior)
        await consumer.settle_messages(settlement, requests)


async def _write_chunks(
    workload: Workload, agent: Agent, consumer: Consumer, request: JsonObject, behavior: str
) -> str:
    """Write the chunks, of which the last is the result. Return the request's settlement."""
    handler_id, chunk_count = uuid.uuid4().hex, int(request["payload"]["text"])
    interrupted_chunk = workload.random.randrange(chunk_count)
    for number in range(chunk_count):
        if number == interrupted_chunk and behavior == "retry":
            return "retry?delay_ms=10"
        if number == interrupted_chunk and behavior == "stall":
            await asyncio.sleep(SHORT_LEASE_MS / 1000 * workload.random.uniform(0.9, 1.3))
        update = {
            "payload": {"text": f"{PAYLOAD_MARKER} {handler_id} {number}"},
            "idempotency_key": f"{handler_id}-{number}",
            "attempt": request["attempt"],
            "request_send_id": request["request_send_id"],
            "state": "completed" if number == chunk_count - 1 else None,
        }
        path = f"{agent.path}/tasks/{request['task']['id']}/updates"
        status, _ = await send_with_retries(agent.node, path, update)
        if status != 200:
            break
        await consumer.renew_lease()
    return "acknowledge"
