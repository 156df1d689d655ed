"""Starts a client's driver program and collects its records."""

import json
import subprocess
import sys
import threading
from collections import defaultdict
from typing import Any

from federation import BUILD_DIRECTORY, REPOSITORY, TIMEOUT

DRIVER_COMMANDS = {
    "rust": [f"{BUILD_DIRECTORY}/examples/conformance_driver"],
    "python_async": [sys.executable, f"{REPOSITORY}/clients/conformance/drivers/python_async.py"],
    "python_blocking": [
        sys.executable,
        f"{REPOSITORY}/clients/conformance/drivers/python_blocking.py",
    ],
    "typescript": ["node", f"{REPOSITORY}/clients/typescript/conformance/dist/driver.js"],
}
# The same drivers with a tracer provider. They print a record for each span.
TRACING_DRIVER_COMMANDS = {
    **{
        f"{name}_tracing": [
            sys.executable,
            f"{REPOSITORY}/clients/conformance/drivers/python_tracing.py",
            DRIVER_COMMANDS[name][1],
        ]
        for name in ("python_async", "python_blocking")
    },
    "typescript_tracing": ["node", f"{REPOSITORY}/clients/typescript/conformance/dist/tracing.js"],
}
PYTHON_PATH = {"PYTHONPATH": f"{REPOSITORY}/clients/python/src"}


class RecordingProcess:
    """A program that prints one [kind, value] record per line, starting with its address."""

    def __init__(self, command: list[str], environment: dict[str, str]) -> None:
        self.records: dict[str, list[Any]] = defaultdict(list)
        self._has_record = threading.Condition()
        self.process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=environment | PYTHON_PATH,
        )
        self._reader = threading.Thread(target=self._read_records, daemon=True)
        self._reader.start()
        self.address: str = self.wait_for_records("address", 1)[0]

    def wait_for_records(self, kind: str, count: int) -> list[Any]:
        with self._has_record:
            self._has_record.wait_for(
                lambda: len(self.records[kind]) >= count or self.records["exit"], TIMEOUT
            )
        assert len(self.records[kind]) >= count, f"expected {count} {kind} records: {self.records}"
        return self.records[kind]

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self._reader.join()

    def _read_records(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            self._add_record(*json.loads(line))
        self._add_record("exit", True)

    def _add_record(self, kind: str, value: object) -> None:
        with self._has_record:
            self.records[kind].append(value)
            self._has_record.notify_all()


class Driver(RecordingProcess):
    def __init__(self, language: str, agent: str, environment: dict[str, str]) -> None:
        super().__init__(
            [*(DRIVER_COMMANDS | TRACING_DRIVER_COMMANDS)[language], agent], environment
        )
        self._taken_result_count = 0

    def start_command(self, command: str, **fields: object) -> None:
        assert self.process.stdin
        self.process.stdin.write(json.dumps({"command": command} | fields).encode() + b"\n")
        self.process.stdin.flush()

    def take_result(self) -> Any:
        self._taken_result_count += 1
        return self.wait_for_records("result", self._taken_result_count)[
            self._taken_result_count - 1
        ]

    def run_command(self, command: str, **fields: object) -> Any:
        self.start_command(command, **fields)
        return self.take_result()

    def start_server(
        self,
        concurrency: int = 1,
        lease_ms: int = 60_000,
        redeliver: bool = False,
        max_attempts: int = 5,
        **options: object,
    ) -> None:
        assert (
            self.run_command(
                "serve",
                concurrency=concurrency,
                lease_ms=lease_ms,
                redeliver=redeliver,
                max_attempts=max_attempts,
                **options,
            )
            is None
        )

    def start_sends(
        self, to: str, texts: list[str], key: str | None = None, ttl_ms: int = 600_000
    ) -> None:
        self.start_command(
            "send", to=to, payloads=[{"text": text} for text in texts], key=key, ttl_ms=ttl_ms
        )

    def send_texts(self, to: str, texts: list[str], key: str | None = None) -> Any:
        self.start_sends(to, texts, key)
        return self.take_result()

    def start_task(self, to: str, text: str, **options: object) -> None:
        defaults = {
            "key": None,
            "task_id": None,
            "cancel": False,
            "awaits_resume": False,
            "pauses": False,
        }
        self.start_command("run_task", to=to, text=text, **defaults | options)

    def run_task(self, to: str, text: str, **options: object) -> Any:
        self.start_task(to, text, **options)
        return self.take_result()

    def list_started_texts(self) -> list[str]:
        return [record["text"] for record in self.records["started"]]

    def list_handled_texts(self) -> list[str]:
        return [payload["text"] for payload in self.records["handled"]]

    def start_closing(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()

    def close(self) -> None:
        """Closes the client. The records are complete afterwards."""
        self.start_closing()
        assert self.process.wait(TIMEOUT) == 0
        self._reader.join()
