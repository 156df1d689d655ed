"""A message fails at its sender before any consumer has seen it, and another copy survives."""

import signal
import threading
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import send_signals
from test_failback_copies import count_envelopes
from test_failed_predecessors import kill_after_checkpoint, start_nodes
from test_stored_payloads import PAYLOAD

BACKLOG_COUNT = 4


@pytest.mark.parametrize(
    "has_failover", [False, pytest.param(True, marks=pytest.mark.known_bug("33.3"))]
)
def test_withdrawal_through_an_acting_primary_replaces_the_stored_copy(cluster, has_failover):
    hubs = cluster.start_hubs(6)
    view_hubs = cluster.get_view_hubs(hubs[0])
    mailbox_hub = next(
        hub for hub in hubs if hub not in view_hubs and hubs[0] not in cluster.get_view_hubs(hub)
    )
    sender = cluster.start_node("sender", hubs[0])
    recipient = cluster.start_node("recipient", mailbox_hub)
    sender.create_agent("alice")
    bob = recipient.create_agent("bob")
    sender.send_message("alice", bob["address"], "first contact")
    assert recipient.receive_texts(30_000) == ["first contact"]
    recipient.stop()
    message = sender.send_message("alice", bob["address"], "canceled")
    for _ in range(BACKLOG_COUNT):
        sender.send_message("alice", bob["address"], "x" * 1_000_000)
    wait_until(lambda: count_envelopes(mailbox_hub, bob) > BACKLOG_COUNT, "all mail is stored")
    if has_failover:
        hubs[0].stop()
    sender.send_message("alice", "alice", "probe")
    assert sender.receive_texts(30_000) == ["probe"]
    sender.call_api(f"/v1/agents/alice/messages/{message['id']}", method="DELETE")
    time.sleep(3)

    # The poll is open before the recipient attaches, as that of a running worker is.
    mailbox_hub.child.send_signal(signal.SIGSTOP)
    recipient.start()
    threading.Timer(0.3, mailbox_hub.child.send_signal, [signal.SIGCONT]).start()
    texts = [text[:20] for text in recipient.receive_texts(30_000)]
    assert texts
    assert_promise("canceled" not in texts, texts)


@pytest.mark.parametrize(
    "reason", ["canceled", pytest.param("payload_damaged", marks=pytest.mark.known_bug("33.5"))]
)
def test_restore_of_the_sender_does_not_revive_its_failed_message(cluster, reason):
    sender, recipient, bob = start_nodes(cluster)
    send_signals(cluster.hubs, signal.SIGSTOP)
    message = sender.send_message("alice", bob["address"], PAYLOAD)
    backup = sender.create_backup()
    kill_after_checkpoint(sender, reason == "payload_damaged")
    sender.start()
    if reason == "canceled":
        sender.call_api(f"/v1/agents/alice/messages/{message['id']}", method="DELETE")
    send_signals(cluster.hubs, signal.SIGCONT)
    outcome = sender.get_outcome(message, 30_000)
    assert outcome["failure"]["reason"] == reason
    sender.send_message("alice", bob["address"], "successor")
    assert recipient.start().receive_texts(30_000) == ["successor"]

    sender.restore_backup(backup)
    sender.start().wait_until_ready()
    texts = recipient.receive_texts()
    later_outcome = sender.get_outcome(message, 10_000)
    assert_promise(not texts and later_outcome == outcome, later_outcome)
