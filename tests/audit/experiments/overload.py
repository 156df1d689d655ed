"""A sender that outpaces its recipient until the node refuses sends with `backpressure`."""

import asyncio
import itertools
from dataclasses import dataclass, field

from audit.harness.federation import Agent, Federation
from audit.harness.process import Environment
from audit.harness.waiting import repeat_until
from audit.workload.consumer import settle_messages
from audit.workload.events import read_event_stream

# Exceeds the 65,536 events that a reader may fall behind.
MESSAGE_COUNT = 70_000
BATCH_SIZE = 1000
# Exceeds the 8,192 messages at which a node reports congestion.
BACKLOG_SIZE = 12_000


@dataclass
class _Stream:
    """The numbers of one pair's messages. The sender repeats only the even ones if refused."""

    sender: Agent
    recipient: Agent
    accepted: list[int] = field(default_factory=list)
    refused: list[int] = field(default_factory=list)
    handled: list[int] = field(default_factory=list)

    async def send_messages(self) -> None:
        new_numbers = itertools.count()
        numbers: list[int] = []
        while len(self.accepted) < MESSAGE_COUNT:
            accepted_count = len(self.accepted)
            async for _ in repeat_until("the overloaded node accepts a send"):
                if len(self.accepted) - len(self.handled) < 2 * BACKLOG_SIZE:
                    numbers += itertools.islice(new_numbers, BATCH_SIZE - len(numbers))
                    numbers = [each for each in await self._send_batch(numbers) if each % 2 == 0]
                if len(self.accepted) > accepted_count:
                    break

    async def consume_messages(self) -> None:
        node = self.recipient.node
        request = {"consumer": "overload", "max_in_flight": BATCH_SIZE // 2, "wait_ms": 1000}
        async for _ in repeat_until(f"{BACKLOG_SIZE} messages are accepted"):
            if len(self.accepted) >= BACKLOG_SIZE:
                break
        while True:
            inbox = await node.call_until_success("/v1/inbox", request)
            request["cursor"], messages = inbox["cursor"], inbox["messages"]
            self.handled += [int(message["payload"]["text"]) for message in messages]
            await settle_messages(node, "overload", "acknowledge", messages)
            await asyncio.sleep(0.1)

    async def _send_batch(self, numbers: list[int]) -> list[int]:
        """Return those of `numbers` that the node refused."""
        requests = [
            {"to": self.recipient.address, "payload": {"text": text}, "idempotency_key": text}
            for text in map(str, numbers)
        ]
        items = [{"agent": self.sender.name, "request": request} for request in requests]
        response = await self.sender.node.call_until_success("/v1/batch/messages", {"items": items})
        refused = []
        for number, item in zip(numbers, response["items"], strict=True):
            if "ok" in item:
                self.accepted.append(number)
            elif item["error"]["code"] == "backpressure":
                refused.append(number)
            else:
                raise RuntimeError(f"the send of message {number} failed: {item['error']}")
        self.refused += refused
        return refused


async def overload_recipient(parent: Environment) -> None:
    """Record what was accepted, refused and handled, and then resume a reader that missed it."""
    federation = Federation(parent.create_child("overload"))
    await federation.start_hubs(2)
    for hub in federation.hubs:
        await federation.add_node(hub, 1)
    await federation.wait_until_ready()
    sender, recipient = federation.agents
    batches = await read_event_stream(sender.node, None, 3)

    stream = _Stream(sender, recipient)
    async with asyncio.TaskGroup() as task_group:
        consumer = task_group.create_task(stream.consume_messages())
        await stream.send_messages()
        delivered = f'zoweave_node_outcomes_total{{state="delivered"}} {len(stream.accepted)}'
        try:
            await sender.node.wait_for_metric('zoweave_node_queued_messages{queue="outbox"} 0')
            await sender.node.wait_for_metric(delivered)
        finally:
            parent.add_record(
                "overload",
                refusal_count=len(stream.refused),
                accepted=stream.accepted,
                handled=stream.handled,
            )
        consumer.cancel()

    batches = await read_event_stream(sender.node, batches[-1]["id"], 3)
    types = [event["type"] for batch in batches for event in batch["events"]]
    parent.add_record("probe", subject="lagging event reader", expected=["gap"], actual=types[:1])
    await asyncio.gather(*(process.stop() for process in federation.processes))
