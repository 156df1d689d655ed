"""A new federation for each test, and the mark for open bugs."""

from pathlib import Path

import pytest

from harness.checks import BrokenPromiseError
from harness.cluster import Cluster

BUG_DIRECTORY = Path(__file__).resolve().parents[2] / "journal" / "bugs"


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.close()
    for path in cluster.directory.glob("*.log"):
        assert b" panicked at " not in path.read_bytes(), f"a process panicked; see {path}"


def pytest_collection_modifyitems(items):
    for item in items:
        for mark in item.iter_markers("known_bug"):
            (bug_id,) = mark.args
            if not any(BUG_DIRECTORY.glob(f"{bug_id}-*.md")):
                raise pytest.UsageError(f"{item.name}: bug {bug_id} has no file in {BUG_DIRECTORY}")
            # Not strict, because a bug that depends on a race does not show in every run.
            expectation = pytest.mark.xfail(reason=f"bug {bug_id}", raises=BrokenPromiseError)
            item.add_marker(expectation)
