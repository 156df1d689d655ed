"""The record of every call, handler run and fault, kept outside the data directories."""

import json
import re
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

from blake3 import blake3

JsonObject = dict[str, Any]

LONG_PADDING_PATTERN = re.compile(r'"padding": "([^"]{1000,})"')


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

    def contains(self, other: "Record") -> bool:
        """Return whether `other` started and ended during this record."""
        return self.started_at <= other.started_at and other.ended_at <= self.ended_at

    @property
    def store(self) -> tuple[str, int]:
        """Identify the data directory. Durable state never regresses within one."""
        return self.process, self.generation


def write_record(file: TextIO, record: Record) -> None:
    """Write `record` as one line, with the size and digest of each long padding instead of it."""
    file.write(LONG_PADDING_PATTERN.sub(_summarize_padding, json.dumps(vars(record))) + "\n")


def read_history(path: Path) -> list[Record]:
    with path.open() as file:
        return [Record(**json.loads(line)) for line in file]


def _summarize_padding(match: re.Match[str]) -> str:
    digest = blake3(match[1].encode()).hexdigest()
    return f'"padding_size": {len(match[1])}, "padding_digest": "{digest}"'
