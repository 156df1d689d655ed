"""A node that starts with a slow clock reports an expiry within 2 s."""

import time

import pytest

from harness.checks import assert_promise
from test_client_commands import start_pair
from test_reused_task_keys import expect_bug


@pytest.mark.parametrize("offset_ms", [expect_bug("38.1", -60_000), 0])
def test_expiry_is_reported_after_a_start_with_a_slow_clock(cluster, offset_ms):
    node, peer, address = start_pair(cluster, clock_offset_file="clock-offset")
    peer.stop()
    message = node.send_message("alice", address, "text", ttl_ms=15_000)
    node.stop()
    time.sleep(17)
    node.set_clock_offset(offset_ms)
    node.start().wait_until_ready()
    started_at = time.monotonic()
    assert node.get_outcome(message, 90_000)["state"] == "failed"
    delay = time.monotonic() - started_at
    assert_promise(delay < 2, f"delay={delay:.1f} s")
