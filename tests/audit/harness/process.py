"""One hub or node process: its lifecycle, its HTTP API and its commands, all recorded."""

import asyncio
import json
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, ExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, ClassVar, Literal, TextIO

import aiohttp

from audit.harness.network import Network
from audit.harness.waiting import repeat_until
from audit.history import JsonObject, Record, get_time_ms, write_record
from audit.settings import NOTICE_TTL_MS

HISTORY_FILE = "history.jsonl"
CLOCK_OFFSET_FILE = "clock-offset"
DEFAULT_NOTICE_TTL_MS = 6 * 3_600_000

Body = JsonObject | bytes | None


@dataclass
class Environment:
    """What all processes of a run share."""

    binary: Path
    directory: Path
    history_file: TextIO
    session: aiohttp.ClientSession
    network: Network
    resources: ExitStack
    notice_ttl_ms: int = NOTICE_TTL_MS
    has_proxies: bool = True

    def create_child(self, name: str) -> "Environment":
        """Return an environment in the subdirectory `name`, with a history of its own.

        Its processes connect directly, and renew no notice during a run.
        """
        directory = self.directory / name
        directory.mkdir()
        return replace(
            self,
            directory=directory,
            history_file=self.resources.enter_context((directory / HISTORY_FILE).open("w")),
            notice_ttl_ms=DEFAULT_NOTICE_TTL_MS,
            has_proxies=False,
        )

    def add_record(self, kind: str, started_at: float | None = None, **data: Any) -> None:
        now = get_time_ms()
        write_record(self.history_file, Record(kind, "audit", 0, started_at or now, now, data))

    async def run_command(self, *arguments: str | Path, check: bool = True) -> str:
        """Run the binary and return its stdout. If `check`, raise unless it exits with 0."""
        started_at = get_time_ms()
        words = [str(argument) for argument in arguments]
        result = await asyncio.to_thread(
            subprocess.run,
            [str(self.binary), *words],
            cwd=self.directory,
            env={},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        self.add_record(
            "command", started_at, words=words, exit_code=result.returncode, stderr=result.stderr
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"zoweave {' '.join(words)} failed: {result.stderr}")
        return result.stdout


@dataclass(frozen=True)
class Backup:
    """A backup that lacks everything after `completed_at`. No `directory` means an empty store."""

    directory: Path | None
    started_at: float
    completed_at: float


EMPTY_BACKUP = Backup(None, 0, 0)


@dataclass(eq=False)
class Process:
    # Answers with 200 once the process runs.
    status_path: ClassVar[str] = "/v1/status"
    needs_store: ClassVar[bool] = True

    environment: Environment
    role: Literal["hub", "node"]
    name: str
    generation_start_times: list[float] = field(default_factory=list)
    backups: list[Backup] = field(default_factory=lambda: [EMPTY_BACKUP])

    def __post_init__(self) -> None:
        self.directory = self.environment.directory / self.name
        self.http_port = self.environment.network.reserve_port()
        self.link_port = self.environment.network.reserve_port()
        self._log_path = self.environment.directory / f"{self.name}.log"
        self._token = ""

    @property
    def command_directory(self) -> Path:
        """The directory that an operator's command for this process names."""
        return self.directory

    def add_record(self, kind: str, started_at: float | None = None, **data: Any) -> None:
        now = get_time_ms()
        started_at = started_at or now
        # A response of the killed process can be read after its restore has completed.
        generation = sum(time <= started_at for time in self.generation_start_times)
        record = Record(kind, self.name, generation, started_at, now, data)
        write_record(self.environment.history_file, record)

    def start_generation(self) -> None:
        self.generation_start_times.append(get_time_ms())

    async def start(self) -> None:
        if self.needs_store and not (self.directory / "data").exists():
            await self.environment.run_command(self.role, "restore", self.directory, "--empty")
        self._spawn_child()
        await self._wait_until_running()

    async def run_until_exit(self, timeout_s: float) -> tuple[int, str]:
        """Run, and kill the process after `timeout_s`. Return its exit code and its last output."""
        log_offset = self._log_path.stat().st_size
        started_at = get_time_ms()
        self._spawn_child()
        with suppress(subprocess.TimeoutExpired):
            await asyncio.to_thread(self._child.wait, timeout_s)
        self._child.kill()
        exit_code = await asyncio.to_thread(self._child.wait)
        self.add_record("running", started_at)
        return exit_code, self._log_path.read_bytes()[log_offset:].decode()[-1000:]

    async def stop(self, stop_signal: signal.Signals = signal.SIGKILL) -> None:
        started_at = get_time_ms()
        self._child.send_signal(stop_signal)
        async for _ in repeat_until(f"{self.name} has exited after {stop_signal.name}"):
            if self._child.poll() is not None:
                break
        self.add_record(
            "stop", started_at, signal=stop_signal.name, exit_code=self._child.returncode
        )

    async def pause(self, duration_s: float) -> None:
        async with self.keep_paused():
            await asyncio.sleep(duration_s)

    @asynccontextmanager
    async def keep_paused(self) -> AsyncIterator[None]:
        self.add_record("pause")
        self._child.send_signal(signal.SIGSTOP)
        yield
        self._child.send_signal(signal.SIGCONT)
        await self._wait_until_running()

    def set_clock_offset(self, offset_ms: int) -> None:
        temporary_path = self.directory / f"{CLOCK_OFFSET_FILE}.new"
        temporary_path.write_text(str(offset_ms))
        temporary_path.rename(self.directory / CLOCK_OFFSET_FILE)

    async def create_backup(self) -> Backup:
        started_at = get_time_ms()
        directory = self.directory / f"backup-{len(self.backups)}"
        await self.environment.run_command(self.role, "backup", self.directory, directory)
        self.backups.append(Backup(directory, started_at, get_time_ms()))
        return self.backups[-1]

    async def restore_backup(self, backup: Backup, directory: Path | None = None) -> None:
        """Replace the data of the stopped process, or of its replica in `directory`."""
        source = backup.directory or "--empty"
        await self.environment.run_command(
            self.role, "restore", directory or self.directory, source
        )
        self.record_restore(backup)

    def record_restore(self, backup: Backup) -> None:
        self.start_generation()
        self.add_record(
            "restore",
            role=self.role,
            source=str(backup.directory or "--empty"),
            backup_started_at=backup.started_at,
            backup_at=backup.completed_at,
        )

    async def take_snapshot(self) -> Backup:
        """Copy `data/` and `secrets/` while the process is paused, as a volume snapshot does."""
        started_at = get_time_ms()
        directory = self.directory / "snapshot"
        shutil.rmtree(directory, ignore_errors=True)
        async with self.keep_paused():
            await asyncio.sleep(0.05)
            for name in ("data", "secrets"):
                shutil.copytree(self.directory / name, directory / name)
        return Backup(directory, started_at, get_time_ms())

    def replace_files(self, snapshot: Backup, name: str) -> None:
        """Keep the subdirectory `name` itself, so that the rollback looks like a crash."""
        assert snapshot.directory
        directory = self.directory / name
        for path in directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        shutil.copytree(snapshot.directory / name, directory, dirs_exist_ok=True)

    def send_request(
        self, path: str, body: Body = None, *, headers: dict[str, str], method: str | None = None
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        """By default POST `body`, or GET without one. The caller records the result."""
        return self.environment.session.request(
            method or ("GET" if body is None else "POST"),
            f"http://127.0.0.1:{self.http_port}{path}",
            json=None if isinstance(body, bytes) else body,
            data=body if isinstance(body, bytes) else None,
            headers={"Authorization": f"Bearer {self._token}"} | headers,
        )

    async def call_api(
        self, path: str, body: Body = None, token: str | None = None, method: str | None = None
    ) -> tuple[int, Any]:
        """Send a request, and record it. Return the status, 0 for no response, and the JSON."""
        started_at = get_time_ms()
        status, response = 0, None
        try:
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            async with self.send_request(path, body, headers=headers, method=method) as reply:
                status, text = reply.status, await reply.text()
                response = json.loads(text) if reply.content_type == "application/json" else text
        except aiohttp.ClientError as error:
            status, response = 0, type(error).__name__
        finally:
            body = {"size_bytes": len(body)} if isinstance(body, bytes) else body
            # A cancelled call is recorded too, since it may have taken effect.
            self.add_record(
                "call", started_at, path=path, body=body, status=status, response=response
            )
        return status, response

    async def call_until_success(
        self, path: str, body: Body = None, method: str | None = None
    ) -> Any:
        async for _ in repeat_until(f"{path} succeeds at {self.name}"):
            status, response = await self.call_api(path, body, method=method)
            if status == 200:
                return response

    async def list_items(self, path: str) -> list[JsonObject]:
        """Return the items of all pages of the list at `path`."""
        page = await self.call_until_success(path)
        items = list(page["items"])
        while page.get("next"):
            page = await self.call_until_success(f"{path}?after={page['next']}")
            items += page["items"]
        return items

    async def read_metric(self, series: str) -> float:
        """Return the value of `zoweave_{series}`, or 0 if the process has no such series."""
        lines = (await self.call_until_success("/metrics")).splitlines()
        prefix = f"zoweave_{series} "
        return sum(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))

    async def wait_for_metric(self, line: str) -> None:
        async for _ in repeat_until(f"{self.name} reports `{line}`"):
            if line in (await self.call_until_success("/metrics")).splitlines():
                break

    async def read_alerts(self) -> None:
        """Record the stored alerts, before a later restore can discard them."""
        if self.role == "hub":
            await self.call_until_success("/v1/alerts")
        else:
            await self.call_until_success("/v1/events", {"types": ["alert"], "wait_ms": 0})
        self.add_record("alerts_read")

    def _spawn_child(self) -> None:
        token_file = "admin.token" if self.role == "hub" else "api.token"
        self._token = (self.directory / "secrets" / token_file).read_text().strip()
        with self._log_path.open("a") as log_file:
            self._child = subprocess.Popen(
                [self.environment.binary, self.role, "run", self.directory],
                env={"RUST_BACKTRACE": "1"},
                stdout=log_file,
                stderr=log_file,
            )
        self.environment.resources.enter_context(self._child)
        self.environment.resources.callback(self._child.kill)

    async def _wait_until_running(self) -> None:
        started_at = get_time_ms()
        async for _ in repeat_until(f"{self.name} answers {self.status_path}"):
            if (exit_code := self._child.poll()) is not None:
                raise RuntimeError(f"{self.name} has exited with code {exit_code}")
            status, _response = await self.call_api(self.status_path)
            if status == 200:
                break
        self.add_record("running", started_at)
