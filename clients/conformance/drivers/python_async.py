"""The driver of zoweave.AsyncClient."""

import asyncio
import json
import sys
import time
from typing import Any

import records

import zoweave

resumed = asyncio.Event()


async def main() -> None:
    async def report_command(command: dict[str, Any]) -> None:
        try:
            records.print_record("result", await run_command(client, agent, command))
        except Exception as error:
            records.print_record("result", records.describe_error(error))

    async with zoweave.AsyncClient() as client:
        agent = await client.open_agent(sys.argv[1])
        records.print_record("address", agent.address)
        commands = []
        while line := await asyncio.to_thread(sys.stdin.readline):
            commands.append(asyncio.create_task(report_command(json.loads(line))))


async def run_command(
    client: zoweave.AsyncClient, agent: zoweave.AsyncAgent, command: dict[str, Any]
) -> object:
    payloads = map(records.decode_payload, command.get("payloads", []))
    match command["command"]:
        case "serve":
            agent.serve(handle_message, on_task=handle_task, **records.build_serve_options(command))
        case "resume":
            resumed.set()
        case "send":
            options = records.build_send_options(command)
            sends = (agent.send(command["to"], payload, **options) for payload in payloads)
            return list(
                map(records.describe_send, await asyncio.gather(*sends, return_exceptions=True))
            )
        case "request":
            replies = await asyncio.gather(
                *(agent.request(command["to"], payload) for payload in payloads)
            )
            return [records.encode_payload(reply.payload) for reply in replies]
        case "run_task":
            task = await agent.open_task(command["to"], command["text"])
            updates = []
            async for update in task:
                updates.append([update.task_state, update.payload])
                records.print_record("update", update.task_state)
                if command["cancel"]:
                    await task.cancel()
                elif update.task_state == "input_required":
                    await task.send_update("input")
            return updates
        case "follow_events":
            stream = await client.follow_events(types=command["types"])
            records.print_record("result", None)
            async for event in stream:
                records.print_record("event", event)
        case "measure":
            lanes = (measure_lane(agent, command) for _ in range(command["lane_count"]))
            return [latency for lane in await asyncio.gather(*lanes) for latency in lane]
    return None


async def measure_lane(agent: zoweave.AsyncAgent, command: dict[str, Any]) -> list[float]:
    latencies = []
    for _ in range(command["message_count"]):
        start = time.perf_counter()
        await agent.send(command["to"], "x" * command["size"])
        latencies.append(time.perf_counter() - start)
    return latencies


async def handle_message(message: zoweave.Message) -> object:
    records.record_handler_run(message.payload)
    if message.payload == "block":
        await resumed.wait()
    return message.payload


async def handle_task(request: zoweave.Message, task: zoweave.AsyncTask) -> object:
    match request.payload:
        case "stream":
            await asyncio.gather(
                *(task.send_update(str(index), state="working") for index in range(50))
            )
            return "done"
        case "ask":
            await task.send_update("question", state="input_required")
            return (await anext(task)).payload
        case "block":
            try:
                await task.send_update("started", state="working")
                await asyncio.Event().wait()
            except asyncio.CancelledError:
                records.print_record("interrupted", True)
                raise
    raise RuntimeError("requested failure")


asyncio.run(main())
