"""The record of every call, handler run and fault, kept outside the data directories."""

import json
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

JsonObject = dict[str, Any]


def get_time_ms() -> float:
    """Return the wall clock, which the audit shares with every process that it starts."""
    return time.time() * 1000


@dataclass(frozen=True)
class Record:
    """Something that happened at `process` between `started_at` and `ended_at`.

    `generation` counts the restores of `process` before `started_at`.
    """

    kind: str
    process: str
    generation: int
    started_at: float
    ended_at: float
    data: JsonObject

    def __getitem__(self, key: str) -> Any:
        return self.data[key]

    @property
    def store(self) -> tuple[str, int]:
        """Identify the data directory. Durable state never regresses within one."""
        return self.process, self.generation


def write_record(file: TextIO, record: Record) -> None:
    file.write(json.dumps(vars(record)) + "\n")


def read_history(path: Path) -> list[Record]:
    with path.open() as file:
        return [Record(**json.loads(line)) for line in file]
