"""Runs stages concurrently, and prints each one's output in one piece when it ends."""

import contextlib
import os
import signal
import sys
import tempfile
import time
from dataclasses import dataclass
from typing import IO

from test_runner.stages import Stage


@dataclass(frozen=True)
class Result:
    exit_code: int
    started_at_s: float
    elapsed_s: float
    # It includes only the descendants that were waited for.
    cpu_time_s: float
    last_line: str


@dataclass(frozen=True)
class RunningStage:
    stage: Stage
    output: IO[bytes]
    started_at_s: float


class Scheduler:
    def __init__(self, stages: list[Stage], core_count: int) -> None:
        self.waiting = list(stages)
        self.core_count = core_count
        self.running: dict[int, RunningStage] = {}
        self.results: dict[str, Result] = {}
        self.start_time = time.monotonic()

    def run_stages(self) -> dict[str, Result]:
        """A stage has no result if one of its dependencies did not pass."""
        try:
            self.start_ready_stages()
            while self.running:
                self.wait_for_stage()
                self.start_ready_stages()
        finally:
            self.interrupt_stages()
        return self.results

    def get_time_s(self) -> float:
        return time.monotonic() - self.start_time

    def start_ready_stages(self) -> None:
        passed = {name for name, result in self.results.items() if result.exit_code == 0}
        for stage in list(self.waiting):
            reserved_count = sum(item.stage.reserved_core_count for item in self.running.values())
            has_cores = reserved_count + stage.reserved_core_count <= self.core_count
            if passed.issuperset(stage.dependencies) and (has_cores or not self.running):
                self.waiting.remove(stage)
                self.start_stage(stage)

    def start_stage(self, stage: Stage) -> None:
        print(f"[{self.get_time_s():4.0f} s] {stage.name} starts", flush=True)
        output = tempfile.TemporaryFile()  # noqa: SIM115 (wait_for_stage closes it)
        arguments = ["nice", f"-n{stage.niceness}", "bash", "-c", stage.command]
        redirections = [(os.POSIX_SPAWN_DUP2, output.fileno(), target) for target in (1, 2)]
        process_id = os.posix_spawnp("nice", arguments, os.environ, file_actions=redirections)
        self.running[process_id] = RunningStage(stage, output, self.get_time_s())

    def wait_for_stage(self) -> None:
        process_id, status, usage = os.wait4(-1, 0)
        running = self.running.pop(process_id)
        with running.output as output:
            output.seek(0)
            text = output.read().decode(errors="replace").rstrip()
        result = self.results[running.stage.name] = Result(
            exit_code=os.waitstatus_to_exitcode(status),
            started_at_s=running.started_at_s,
            elapsed_s=self.get_time_s() - running.started_at_s,
            cpu_time_s=usage.ru_utime + usage.ru_stime,
            last_line=text.rpartition("\n")[2].strip(),
        )
        verdict = "passed" if result.exit_code == 0 else f"FAILED with code {result.exit_code}"
        print(f"\n===== {running.stage.name}: {running.stage.command}\n{text}")
        print(f"[{self.get_time_s():4.0f} s] {running.stage.name} {verdict}", flush=True)

    def interrupt_stages(self) -> None:
        """Also prints their output so far, which shows what hung."""
        for process_id in self.running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGTERM)
        while self.running:
            self.wait_for_stage()
        sys.stdout.flush()
