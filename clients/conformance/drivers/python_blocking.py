"""The driver of zoweave.Client."""

import json
import sys
import threading
import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any

import records

import zoweave

resumed = threading.Event()


def main() -> None:
    def report_command(command: dict[str, Any]) -> None:
        try:
            records.print_record("result", run_command(client, agent, command))
        except Exception as error:
            records.print_record("result", records.describe_error(error))

    with zoweave.Client() as client:
        agent = client.open_agent(sys.argv[1])
        records.print_record("address", agent.address)
        for line in sys.stdin:
            threading.Thread(target=report_command, args=[json.loads(line)], daemon=True).start()


def run_command(client: zoweave.Client, agent: zoweave.Agent, command: dict[str, Any]) -> object:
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
            sends = [agent.start_send(command["to"], payload, **options) for payload in payloads]
            return [records.describe_send(send.exception()) for send in sends]
        case "create_channel":
            return (agent.create_channel("room", members=[command["to"]])).address
        case "use_channel":
            channel = agent.join_channel(command["channel"])
            for text in command["texts"]:
                records.print_record("posted", channel.post(text))
            reader = channel.follow_posts(command["after"])
            posts = [next(reader) for _ in range(command["count"])]
            return [[post.index, post.author, post.payload] for post in posts]
        case "remove_member":
            channel = agent.join_channel(command["channel"])
            channel.change_members(remove=[command["to"]])
        case "send_file":
            options = records.build_send_options({"ttl_ms": 600_000} | command)
            agent.send_file(command["to"], command["path"], **options)
            return "delivered"
        case "request_file":
            reply = agent.request(command["to"], agent.upload_file(command["path"]))
            reply.save_to(command["output_path"])
        case "wait_for_outcome":
            agent.wait_for_outcome(command["id"])
        case "wait_for_result":
            task = agent.open_task(command["to"], command["text"])
            records.print_record("task", task.id)
            resumed.wait()
            return (task.wait_for_result()).payload
        case "request":
            options = records.build_send_options(command)
            with ThreadPoolExecutor(16) as pool:
                replies = pool.map(
                    lambda payload: agent.request(command["to"], payload, **options), payloads
                )
            return [records.encode_payload(reply.payload) for reply in replies]
        case "run_task":
            if command["task_id"]:
                task = agent.resume_task(command["task_id"])
            else:
                task = agent.open_task(
                    command["to"], command["text"], **records.build_task_options(command)
                )
            records.print_record("task", task.id)
            updates = []
            for update in task:
                updates.append([update.task_state, update.payload])
                records.record_update(update)
                if command["pauses"]:
                    resumed.wait()
                if command["cancel"]:
                    task.cancel()
                elif update.task_state == "input_required":
                    if command["awaits_resume"]:
                        resumed.wait()
                    task.send_update("input", headers={"step": "answer"})
                    if update.payload == "twice":
                        task.send_update("addendum")
            return updates
        case "read_transcript":
            task = agent.resume_task(command["task_id"], index=command.get("index"))
            task.allows_restarts = command.get("allows_restarts", False)
            while True:
                try:
                    for update in task:
                        records.record_entry(update)
                    break
                except zoweave.ZoweaveError as error:
                    records.record_read_error(error)
        case "submit":
            for call in command["calls"]:
                start_call = agent.open_task if call["is_task"] else agent.submit
                start_call(call["to"], call["text"], headers=call.get("headers", {}))
        case "cancel_tasks":
            for index in range(command["count"]):
                (agent.open_task(command["to"], str(index))).cancel()
        case "cancel_messages":
            return [
                agent.cancel_message(message["id"]) for message in agent.list_pending_messages()
            ]
        case "list_dead_letters":
            letters = agent.list_dead_letters()
            return [[item.message.payload, item.reason, item.unverified] for item in letters]
        case "list_queues":
            return agent.list_queues()
        case "follow_events":
            stream = client.follow_events(types=command["types"])
            records.print_record("result", None)
            for event in stream:
                records.print_record("event", event)
        case "measure":
            return measure_sends(agent, command)
    return None


def measure_sends(agent: zoweave.Agent, command: dict[str, Any]) -> list[float]:
    latencies: list[float] = []
    pending: deque[tuple[float, Future[str]]] = deque()
    total_count = command["lane_count"] * command["message_count"]
    while len(latencies) < total_count:
        while len(pending) < min(command["lane_count"], total_count - len(latencies)):
            pending.append(
                (time.perf_counter(), agent.start_send(command["to"], "x" * command["size"]))
            )
        start, send = pending.popleft()
        send.result()
        latencies.append(time.perf_counter() - start)
    return latencies


def handle_message(message: zoweave.Message) -> object:
    if isinstance(message.payload, zoweave.File):
        message.save_to(records.build_output_path(message))
        records.record_saved_file(message)
        return message.payload
    records.record_handler_run(message)
    if message.payload == "block":
        resumed.wait()
    return message.payload


def handle_task(agent: zoweave.Agent, request: zoweave.Message, task: zoweave.Task) -> object:
    records.record_start(request)
    match request.payload:
        case str(text) if text.isdigit():
            return text
        case "oversized":
            return "x" * ((16 << 20) + 1)
        case "stream":
            for index in range(50):
                task.send_update(str(index), state="working")
            return "done"
        case "write":
            for index in range(500):
                task.write(f"{index},")
                if index == 249:
                    task.send_update("|")
                    resumed.wait()
            return "done"
        case {"rate": rate, "count": count}:
            start = time.time()
            for index in range(count):
                time.sleep(max(start + index / rate - time.time(), 0))
                task.write(f"{start + index / rate},")
            return "done"
        case "unicode":
            task.write("a" + "😀" * (5 << 20))
            return "done"
        case "flood" | "overflow":
            for index in range(40 if request.payload == "flood" else 17):
                task.write("x" * (1 << 20))
                records.print_record("written", index)
            task.write("end")
            return "done"
        case "ask" | "listen":
            task.send_update(
                "question", state="input_required" if request.payload == "ask" else "working"
            )
            answer = next(iter(task))
            records.print_record("input_headers", answer.headers)
            return answer.payload
        case "interview" | "upload":
            answers = []
            for question in ("first", "second"):
                task.send_update(question, state="input_required")
                answers.append(next(iter(task)).payload)
            while request.payload == "upload" and answers[-1] != "end":
                answers.append(next(iter(task)).payload)
            return ",".join(answers)
        case "collect":
            first = next(iter(task)).payload
            task.send_update(first, state="working")
            resumed.wait()
            return f"{first},{next(iter(task)).payload}"
        case "pause":
            resumed.wait()
            return "done"
        case "delegate":
            subtask = agent.open_task(request.sender_address, "1")
            subtask.wait_for_result()
            subtask.cancel()
            return "done"
        case "retry":
            task.write(f"attempt {request.attempt}")
            records.retry_early_attempt(request)
            return "done"
        case "approve":
            answers = request.checkpoint or []
            if request.checkpoint is not None:
                answers.append(next(iter(task)).payload)
            if len(answers) == 2:
                return ",".join(answers)
            task.write("output")
            task.suspend(("first", "second")[len(answers)], answers)
            return "ignored"
        case "parent":
            child = agent.open_task(request.headers["to"], "block", parent=task.id)
            task.suspend(child.id, "")
            return "ignored"
        case "block":
            task.send_update("started", state="working")
            records.print_record("interrupted", task.interrupted.wait())
            return None
    raise RuntimeError("requested failure")


main()
