"""An idempotency key is used again after its expiry, between two agents that have recovered."""

import time

import pytest

from harness.checks import assert_promise

TTL_MS = 10_000


@pytest.mark.parametrize("is_retry", [False, True])
def test_expired_imported_claim_fails_no_message_with_other_content(cluster, is_retry):
    hub = cluster.start_hubs(3)[0]
    sender, recipient = (cluster.start_node(name, hub) for name in ("sender", "recipient"))
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]
    backups = {sender: sender.create_backup()}
    sender.send_message("alice", address, "first", idempotency_key="report", ttl_ms=TTL_MS)
    assert recipient.receive_texts(TTL_MS) == ["first"]
    backups[recipient] = recipient.create_backup()
    sender.send_message("alice", address, "unrelated")
    assert recipient.receive_texts(30_000) == ["unrelated"]
    for node, backup in backups.items():
        node.restore_backup(backup)
        node.start().wait_until_ready()
    time.sleep(TTL_MS / 1000)

    message = sender.send_message(
        "alice", address, "second", idempotency_key="report", retry=is_retry
    )
    assert_promise(recipient.receive_texts(10_000) == ["second"], sender.get_outcome(message))
