"""A message fails at its sender before any consumer has seen it, and another copy survives."""

import signal
import threading
import time
from itertools import combinations

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import send_signals
from test_failback_copies import count_envelopes
from test_failed_predecessors import kill_after_checkpoint, start_nodes
from test_stored_payloads import PAYLOAD

BACKLOG_COUNT = 4


@pytest.mark.parametrize("has_failover", [False, True])
def test_withdrawal_through_an_acting_primary_replaces_the_stored_copy(cluster, has_failover):
    hubs = cluster.start_hubs(6)
    # One hub can be the backup of all others, and is then in no such pair.
    sender_hub, mailbox_hub = next(
        (first, second)
        for first, second in combinations(hubs, 2)
        if second not in cluster.get_view_hubs(first) and first not in cluster.get_view_hubs(second)
    )
    sender = cluster.start_node("sender", sender_hub)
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
        sender_hub.stop()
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


@pytest.mark.parametrize("reason", ["canceled", "payload_damaged"])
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
