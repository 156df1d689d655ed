"""An expired idempotency key is used again after a restore has erased its record."""

import time

import pytest

from harness.checks import assert_promise

TTL_MS = 10_000


def start_nodes(cluster):
    """Return the nodes of alice and bob, and the address of bob."""
    hub = cluster.start_hubs(3)[0]
    sender, recipient = (cluster.start_node(name, hub) for name in ("sender", "recipient"))
    sender.create_agent("alice")
    return sender, recipient, recipient.create_agent("bob")["address"]


@pytest.mark.parametrize(
    "is_retry", [False, pytest.param(True, marks=pytest.mark.known_bug("33.6"))]
)
def test_expired_import_without_a_record_fails_no_message_with_other_content(cluster, is_retry):
    sender, recipient, address = start_nodes(cluster)
    backups = {node: node.create_backup() for node in (sender, recipient)}
    sender.send_message("alice", address, "first", idempotency_key="report", ttl_ms=TTL_MS)
    assert recipient.receive_texts(TTL_MS) == ["first"]
    for node, backup in backups.items():
        node.restore_backup(backup)
        node.start().wait_until_ready()
    time.sleep(TTL_MS / 1000)

    message = sender.send_message(
        "alice", address, "second", idempotency_key="report", retry=is_retry
    )
    assert_promise(recipient.receive_texts(10_000) == ["second"], sender.get_outcome(message))
