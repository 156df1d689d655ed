"""A call that the client keeps repeating is not silent. The Rust client has no logger."""

import time
from collections.abc import Callable

import pytest

from driver import Driver
from federation import TIMEOUT, Node


@pytest.mark.parametrize("start_driver", ["python_async", "typescript"], indirect=True)
def test_repeated_send_logs_its_cause(
    capfd: pytest.CaptureFixture[str], bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    bob = start_driver("bob", bob_node.environment)
    bob_node.kill()
    bob.start_sends(bob.address, ["late"])
    log, deadline = "", time.monotonic() + TIMEOUT
    while "retrying a call to the node: no response" not in log:
        assert time.monotonic() < deadline, log
        time.sleep(0.05)
        log += capfd.readouterr().err
    bob_node.start()
    bob.start_server()
    assert bob.take_result() == ["delivered"]
