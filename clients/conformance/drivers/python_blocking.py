"""The driver of zoweave.Client."""

import json
import sys
import threading
import time
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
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
            threading.Thread(target=report_command, args=[json.loads(line)]).start()


def run_command(client: zoweave.Client, agent: zoweave.Agent, command: dict[str, Any]) -> object:
    payloads = map(records.decode_payload, command.get("payloads", []))
    match command["command"]:
        case "serve":
            agent.serve(handle_message, on_task=handle_task, **records.build_serve_options(command))
        case "resume":
            resumed.set()
        case "send":
            options = records.build_send_options(command)
            sends = [agent.start_send(command["to"], payload, **options) for payload in payloads]
            return [records.describe_send(send.exception()) for send in sends]
        case "request":
            with ThreadPoolExecutor(16) as pool:
                replies = pool.map(lambda payload: agent.request(command["to"], payload), payloads)
            return [records.encode_payload(reply.payload) for reply in replies]
        case "run_task":
            task = agent.open_task(command["to"], command["text"])
            updates = []
            for update in task:
                updates.append([update.task_state, update.payload])
                records.print_record("update", update.task_state)
                if command["cancel"]:
                    task.cancel()
                elif update.task_state == "input_required":
                    task.send_update("input")
            return updates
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
    records.record_handler_run(message.payload)
    if message.payload == "block":
        resumed.wait()
    return message.payload


def handle_task(request: zoweave.Message, task: zoweave.Task) -> object:
    match request.payload:
        case "stream":
            for index in range(50):
                task.send_update(str(index), state="working")
            return "done"
        case "ask":
            task.send_update("question", state="input_required")
            return next(iter(task)).payload
        case "block":
            task.send_update("started", state="working")
            records.print_record("interrupted", task.interrupted.wait())
            return None
    raise RuntimeError("requested failure")


main()
