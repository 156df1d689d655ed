"""One federation for the run, and for each test new nodes on two hubs."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from driver import DRIVER_COMMANDS, Driver
from federation import Node, run_federation, run_node


@pytest.fixture(scope="session")
def federation_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with run_federation(tmp_path_factory.mktemp("federation") / "data") as directory:
        yield directory


@pytest.fixture
def alice_node(federation_directory: Path, tmp_path: Path) -> Iterator[Node]:
    with run_node(federation_directory, 0, tmp_path / "alice-node") as node:
        yield node


@pytest.fixture
def bob_node(federation_directory: Path, tmp_path: Path) -> Iterator[Node]:
    with run_node(federation_directory, 1, tmp_path / "bob-node") as node:
        yield node


@pytest.fixture(params=list(DRIVER_COMMANDS))
def start_driver(request: pytest.FixtureRequest) -> Iterator[Callable[..., Driver]]:
    def start_with_cleanup(agent: str, environment: dict[str, str]) -> Driver:
        driver = Driver(request.param, agent, environment)
        stack.callback(driver.kill)
        return driver

    with ExitStack() as stack:
        yield start_with_cleanup


@pytest.fixture
def alice(alice_node: Node, start_driver: Callable[..., Driver]) -> Driver:
    return start_driver("alice", alice_node.environment)


@pytest.fixture
def bob(bob_node: Node, start_driver: Callable[..., Driver]) -> Driver:
    return start_driver("bob", bob_node.environment)


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Starts the longest test first, so that its build overlaps the other tests."""
    items.sort(key=lambda item: item.name != "test_rust_package")
