"""The driver of zoweave.AsyncClient."""

import asyncio
import json
import sys
import time
from functools import partial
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
            (client if "concurrency_per_agent" in command else agent).serve(
                handle_message,
                on_task=partial(handle_task, agent),
                **records.build_serve_options(command),
            )
        case "resume":
            resumed.set()
        case "send":
            options = records.build_send_options(command)
            sends = (agent.send(command["to"], payload, **options) for payload in payloads)
            return list(
                map(records.describe_send, await asyncio.gather(*sends, return_exceptions=True))
            )
        case "create_channel":
            return (await agent.create_channel("room", members=[command["to"]])).address
        case "use_channel":
            channel = await agent.join_channel(command["channel"])
            for text in command["texts"]:
                records.print_record("posted", await channel.post(text))
            reader = channel.follow_posts(command["after"])
            posts = [await anext(reader) for _ in range(command["count"])]
            return [[post.index, post.author, post.payload] for post in posts]
        case "remove_member":
            channel = await agent.join_channel(command["channel"])
            await channel.change_members(remove=[command["to"]])
        case "send_file":
            options = records.build_send_options({"ttl_ms": 600_000} | command)
            await agent.send_file(command["to"], command["path"], **options)
            return "delivered"
        case "request_file":
            reply = await agent.request(command["to"], await agent.upload_file(command["path"]))
            await reply.save_to(command["output_path"])
        case "wait_for_outcome":
            await agent.wait_for_outcome(command["id"])
        case "wait_for_result":
            task = await agent.open_task(command["to"], command["text"])
            records.print_record("task", task.id)
            await resumed.wait()
            return (await task.wait_for_result()).payload
        case "request":
            options = records.build_send_options(command)
            replies = await asyncio.gather(
                *(agent.request(command["to"], payload, **options) for payload in payloads)
            )
            return [records.encode_payload(reply.payload) for reply in replies]
        case "run_task":
            if command["task_id"]:
                task = await agent.resume_task(command["task_id"])
            else:
                task = await agent.open_task(
                    command["to"], command["text"], **records.build_task_options(command)
                )
            records.print_record("task", task.id)
            updates = []
            async for update in task:
                updates.append([update.task_state, update.payload])
                records.record_update(update)
                if command["pauses"]:
                    await resumed.wait()
                if command["cancel"]:
                    await task.cancel()
                elif update.task_state == "input_required":
                    if command["awaits_resume"]:
                        await resumed.wait()
                    await task.send_update("input", headers={"step": "answer"})
                    if update.payload == "twice":
                        await task.send_update("addendum")
            return updates
        case "read_transcript":
            task = await agent.resume_task(command["task_id"], index=command.get("index"))
            task.allows_restarts = command.get("allows_restarts", False)
            while not task.is_finished:
                try:
                    records.record_entry(await anext(task))
                except zoweave.ZoweaveError as error:
                    records.record_read_error(error)
        case "submit":
            await asyncio.gather(
                *(
                    (agent.open_task if call["is_task"] else agent.submit)(
                        call["to"], call["text"], headers=call.get("headers", {})
                    )
                    for call in command["calls"]
                )
            )
        case "cancel_tasks":
            for index in range(command["count"]):
                await (await agent.open_task(command["to"], str(index))).cancel()
        case "cancel_messages":
            return [
                await agent.cancel_message(message["id"])
                for message in await agent.list_pending_messages()
            ]
        case "list_dead_letters":
            letters = await agent.list_dead_letters()
            return [[item.message.payload, item.reason, item.unverified] for item in letters]
        case "list_queues":
            return await agent.list_queues()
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
    if isinstance(message.payload, zoweave.File):
        await message.save_to(records.build_output_path(message))
        records.record_saved_file(message)
        return message.payload
    records.record_handler_run(message)
    if message.payload == "block":
        await resumed.wait()
    return message.payload


async def handle_task(
    agent: zoweave.AsyncAgent, request: zoweave.Message, task: zoweave.AsyncTask
) -> object:
    records.record_start(request)
    match request.payload:
        case str(text) if text.isdigit():
            return text
        case "oversized":
            return "x" * ((16 << 20) + 1)
        case "stream":
            await asyncio.gather(
                *(task.send_update(str(index), state="working") for index in range(50))
            )
            return "done"
        case "write":
            for index in range(500):
                await task.write(f"{index},")
                if index == 249:
                    await task.send_update("|")
                    await resumed.wait()
            return "done"
        case {"rate": rate, "count": count}:
            start = time.time()
            for index in range(count):
                await asyncio.sleep(start + index / rate - time.time())
                await task.write(f"{start + index / rate},")
            return "done"
        case "unicode":
            await task.write("a" + "😀" * (5 << 20))
            return "done"
        case "flood" | "overflow":
            for index in range(40 if request.payload == "flood" else 17):
                await task.write("x" * (1 << 20))
                records.print_record("written", index)
            await task.write("end")
            return "done"
        case "ask" | "listen":
            await task.send_update(
                "question", state="input_required" if request.payload == "ask" else "working"
            )
            answer = await anext(task)
            records.print_record("input_headers", answer.headers)
            return answer.payload
        case "interview" | "upload":
            answers = []
            for question in ("first", "second"):
                await task.send_update(question, state="input_required")
                answers.append((await anext(task)).payload)
            while request.payload == "upload" and answers[-1] != "end":
                answers.append((await anext(task)).payload)
            return ",".join(answers)
        case "collect":
            first = (await anext(task)).payload
            await task.send_update(first, state="working")
            await resumed.wait()
            return f"{first},{(await anext(task)).payload}"
        case "pause":
            await resumed.wait()
            return "done"
        case "delegate":
            subtask = await agent.open_task(request.sender_address, "1")
            await subtask.wait_for_result()
            await subtask.cancel()
            return "done"
        case "retry":
            await task.write(f"attempt {request.attempt}")
            records.retry_early_attempt(request)
            return "done"
        case "approve":
            answers = request.checkpoint or []
            if request.checkpoint is not None:
                answers.append((await anext(task)).payload)
            if len(answers) == 2:
                return ",".join(answers)
            await task.write("output")
            await task.suspend(("first", "second")[len(answers)], answers)
            return "ignored"
        case "parent":
            child = await agent.open_task(request.headers["to"], "block", parent=task.id)
            await task.suspend(child.id, "")
            return "ignored"
        case "block":
            try:
                await task.send_update("started", state="working")
                await asyncio.Event().wait()
            except asyncio.CancelledError:
                records.print_record("interrupted", True)
                raise
    raise RuntimeError("requested failure")


asyncio.run(main())
