"""A failed message gets no record at its recipient, and the two nodes never run together."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import send_signals
from test_failback_copies import count_envelopes
from test_stored_payloads import PAYLOAD, find_segment

# Longer than the first probe timeout of a stream.
RESEND_DELAY_S = 10


def start_nodes(cluster):
    """Return the sender's node, the recipient's stopped node and the recipient."""
    hubs = cluster.start_hubs(3)
    sender = cluster.start_node("sender", hubs[0])
    recipient = cluster.start_node("recipient", hubs[0])
    sender.create_agent("alice")
    bob = recipient.create_agent("bob")
    recipient.stop()
    return sender, recipient, bob


def kill_after_checkpoint(sender, is_damaged):
    """With is_damaged, also change the stored bytes of PAYLOAD."""

    def is_checkpoint_complete():
        path = find_segment(sender)
        return path and path.with_name("MANIFEST").stat().st_mtime >= path.stat().st_mtime

    # 2 MB of other mail cause a checkpoint.
    sender.send_message("alice", "alice", "x" * 2_000_000)
    wait_until(is_checkpoint_complete, "a checkpoint ends", 60)
    sender.kill()
    if is_damaged:
        for path in (sender.directory / "data").glob("segment-*"):
            path.write_bytes(path.read_bytes().replace(b"intact-", b"broken-"))


def check_offer_without_sender(sender, recipient, bob):
    hub = sender.cluster.hubs[0]
    wait_until(lambda: count_envelopes(hub, bob), "the mailbox has the successor")
    time.sleep(RESEND_DELAY_S)
    sender.stop()
    recipient.start().wait_for_inbox(1)
    texts = recipient.receive_texts(10_000)
    if "successor" not in texts:
        texts += recipient.receive_texts()
    queues = recipient.call_api("/v1/inbox/queues")
    if "successor" not in texts:
        sender.start()
        assert recipient.receive_texts(30_000) == ["successor"]
    assert_promise("successor" in texts, queues)


@pytest.mark.parametrize("is_canceled", [False, True])
def test_canceled_untransmitted_message_blocks_no_successor(cluster, is_canceled):
    sender, recipient, bob = start_nodes(cluster)
    # The first lookup of bob lasts until the hubs resume.
    send_signals(cluster.hubs, signal.SIGSTOP)
    message = sender.send_message("alice", bob["address"], "first")
    sender.send_message("alice", bob["address"], "successor")
    with ThreadPoolExecutor() as executor:
        if is_canceled:
            path = f"/v1/agents/alice/messages/{message['id']}"
            executor.submit(sender.call_api, path, method="DELETE")
        time.sleep(0.5)
        send_signals(cluster.hubs, signal.SIGCONT)
    if is_canceled:
        assert sender.get_outcome(message, 30_000)["failure"]["reason"] == "canceled"

    check_offer_without_sender(sender, recipient, bob)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_damaged_outbox_payload_blocks_no_successor(cluster, is_damaged):
    sender, recipient, bob = start_nodes(cluster)
    send_signals(cluster.hubs, signal.SIGSTOP)
    message = sender.send_message("alice", bob["address"], PAYLOAD)
    sender.send_message("alice", bob["address"], "successor")
    kill_after_checkpoint(sender, is_damaged)
    send_signals(cluster.hubs, signal.SIGCONT)
    sender.start().wait_until_ready()
    if is_damaged:
        assert sender.get_outcome(message, 30_000)["failure"]["reason"] == "payload_damaged"

    check_offer_without_sender(sender, recipient, bob)


def send_after_restore(cluster, text, **options):
    """A restored sender uses the key of a delivered message for text, and sends a successor."""
    sender, recipient, bob = start_nodes(cluster)
    backup = sender.create_backup()
    message = sender.send_message("alice", bob["address"], "first", idempotency_key="order-1")
    assert recipient.start().receive_texts(30_000) == ["first"]
    assert sender.get_outcome(message, 30_000)["state"] == "delivered"
    recipient.stop()
    sender.restore_backup(backup)
    sender.start().wait_until_ready()
    sender.send_message("alice", bob["address"], text, idempotency_key="order-1", **options)
    sender.send_message("alice", bob["address"], "successor", idempotency_key="order-2")
    return sender, recipient, bob


@pytest.mark.parametrize("text", ["first", "changed"])
def test_conflicting_send_of_a_restored_sender_blocks_no_successor(cluster, text):
    check_offer_without_sender(*send_after_restore(cluster, text))


@pytest.mark.known_bug("33.4")
def test_conflicting_send_with_an_earlier_expiry_blocks_no_successor(cluster):
    check_offer_without_sender(*send_after_restore(cluster, "changed", ttl_ms=3_600_000))
