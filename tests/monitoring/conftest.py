"""A new federation of four hubs for each test."""

from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from deployment import OPERATORS, Deployment


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def deployment(stack: ExitStack, tmp_path: Path) -> Deployment:
    return Deployment(stack, tmp_path, OPERATORS)
