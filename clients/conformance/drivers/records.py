"""The input and output formats that both Python drivers share."""

import base64
import json
import os
import threading
import time
from pathlib import Path
from typing import Any

import zoweave

_output_lock = threading.Lock()


def decode_payload(fields: dict[str, Any]) -> object:
    [(kind, value)] = fields.items()
    return base64.b64decode(value) if kind == "base64" else value


def encode_payload(payload: object) -> dict[str, object]:
    if isinstance(payload, bytes):
        return {"base64": base64.b64encode(payload).decode()}
    return {"text" if isinstance(payload, str) else "json": payload}


def build_send_options(command: dict[str, Any]) -> zoweave.SendOptions:
    options: zoweave.SendOptions = {"ttl": command.get("ttl_ms", 60_000) / 1000}
    if command.get("key"):
        options["idempotency_key"] = command["key"]
    return options


def build_task_options(command: dict[str, Any]) -> zoweave.TaskOptions:
    return {"idempotency_key": command["key"]} if command["key"] else {}


def build_serve_options(command: dict[str, Any]) -> zoweave.ServeOptions:
    options: zoweave.ServeOptions = {
        "concurrency": command["concurrency"],
        "lease": command["lease_ms"] / 1000,
        "redeliver": command["redeliver"],
        "max_attempts": command["max_attempts"],
    }
    if "concurrency_per_agent" in command:
        options["concurrency_per_agent"] = command["concurrency_per_agent"]
    return options


def describe_error(error: BaseException) -> dict[str, object]:
    if isinstance(error, zoweave.DeliveryError | zoweave.TaskError):
        return {"reason": error.reason, "may_have_been_processed": error.may_have_been_processed}
    if isinstance(error, zoweave.UnconfirmedError):
        return {"may_have_been_applied": error.may_have_been_applied}
    if isinstance(error, OSError) and error.filename:
        return {"error": str(error)}
    return {"code": error.code} if isinstance(error, zoweave.ApiError) else {"error": repr(error)}


def describe_send(result: object) -> object:
    return describe_error(result) if isinstance(result, BaseException) else "delivered"


def build_output_path(message: zoweave.Message) -> Path:
    return Path(os.environ["OUTPUT_DIRECTORY"], message.id)


def record_saved_file(message: zoweave.Message) -> None:
    print_record("saved", {"name": message.payload.name, "path": build_output_path(message)})


def record_start(message: zoweave.Message) -> None:
    if isinstance(message.payload, str) and not message.payload.startswith("x"):
        print_record(
            "started",
            {"text": message.payload, "headers": message.headers, "attempt": message.attempt},
        )


def record_update(update: zoweave.Message) -> None:
    if update.task and update.task["reason"]:
        print_record("reason", update.task["reason"])
    print_record("update", update.task_state)


def record_read_error(error: zoweave.ZoweaveError) -> None:
    """Raises error, unless the next read continues after it."""
    if isinstance(error, zoweave.TaskRestartedError):
        print_record("entry", "restart")
    elif isinstance(error, zoweave.ApiError) and error.code == "not_found":
        print_record("entry", "gap")
    else:
        raise error


def record_entry(update: zoweave.Message) -> None:
    text = update.payload
    print_record("entry", [update.index, update.attempt, text if len(text) < 10_000 else len(text)])


def record_handler_run(message: zoweave.Message) -> None:
    record_start(message)
    payload = message.payload
    if not (isinstance(payload, str) and payload.startswith("x")):
        print_record("handled", encode_payload(payload))
    if payload == "stall":
        time.sleep(5)
    if payload == "retry":
        retry_early_attempt(message)
    if payload == "fail":
        raise RuntimeError("requested failure")


def retry_early_attempt(message: zoweave.Message) -> None:
    if message.attempt < 3:
        raise zoweave.RetryLaterError(int(message.headers.get("delay-ms", 0)) / 1000)


def print_record(kind: str, value: object) -> None:
    with _output_lock:
        print(json.dumps([kind, value], default=str), flush=True)
