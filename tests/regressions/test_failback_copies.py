"""Copies of one envelope that have equal headers and different contents, after a failback."""

import time

import pytest

from harness.checks import assert_promise, wait_until
from test_monitoring import wait_for_acting_primary

# A hub does not sync a receipt before it accepts it.
SYNC_DELAY_S = 2

pytestmark = pytest.mark.parametrize("trigger", ["absent_primary", "common_hub"])


def start_hub_pair(cluster, trigger):
    """Return the hub that has the mailbox, and the hub whose agent sends to that mailbox."""
    hubs = cluster.start_hubs(4)
    view_hubs = cluster.get_view_hubs(hubs[0])
    other_hub = next(hub for hub in hubs if hub not in view_hubs)
    return hubs[0], hubs[0] if trigger == "common_hub" else other_hub


def count_envelopes(hub, agent):
    return hub.call_api(f"/v1/agents/{agent['id']}")["mailbox"]["envelope_count"]


def kill_after_sync(hub):
    time.sleep(SYNC_DELAY_S)
    hub.kill()


def cause_failover(cluster, home_hub):
    """Kill home_hub, and return the acting primary."""
    observer = cluster.start_node("observer", home_hub)
    observer.create_agent("carol")
    kill_after_sync(home_hub)
    return wait_for_acting_primary(cluster, observer)


def complete_failback(cluster, home_hub, primary, trigger):
    if trigger == "absent_primary":
        kill_after_sync(primary)
    cluster.get_view_hubs(home_hub.start())
    primary.start().wait_until_ready()
    wait_until(
        lambda: not primary.call_api("/v1/status")["backlog"]["total"]["envelope_count"],
        "the mailbox is forwarded",
        60,
    )


def test_withdrawal_during_a_failover_survives_the_failback(cluster, trigger):
    home_hub, sender_hub = start_hub_pair(cluster, trigger)
    recipient = cluster.start_node("recipient", home_hub)
    sender = cluster.start_node("sender", sender_hub)
    alice, bob = sender.create_agent("alice"), recipient.create_agent("bob")
    recipient.stop()
    message = sender.send_message("alice", bob["address"], "canceled")
    wait_until(lambda: count_envelopes(home_hub, bob), "the home hub stores the message")

    primary = cause_failover(cluster, home_hub)
    sender.send_message("alice", alice["address"], "probe")
    assert sender.receive_texts(30_000) == ["probe"]
    sender.call_api(f"/v1/agents/alice/messages/{message['id']}", method="DELETE")
    sender.send_message("alice", bob["address"], "successor")
    wait_until(lambda: count_envelopes(primary, bob) == 2, "the primary stores both envelopes")

    complete_failback(cluster, home_hub, primary, trigger)
    recipient.start().wait_for_inbox(1)
    wait_until(lambda: not count_envelopes(home_hub, bob), "the recipient has every envelope")
    texts = recipient.receive_texts(30_000)
    assert_promise("canceled" not in texts, f"the consumer got texts={texts}")


def test_final_receipt_during_a_failover_survives_the_failback(cluster, trigger):
    home_hub, recipient_hub = start_hub_pair(cluster, trigger)
    sender = cluster.start_node("sender", home_hub)
    recipient = cluster.start_node("recipient", recipient_hub)
    alice, bob = sender.create_agent("alice"), recipient.create_agent("bob")
    backup = recipient.create_backup()
    sender.send_message("alice", bob["address"], "first")
    recipient.wait_for_inbox(1)
    recipient.restore_backup(backup)
    message = sender.send_message("alice", bob["address"], "second")
    wait_until(lambda: count_envelopes(recipient_hub, bob), "the mailbox has the second message")
    sender.stop()
    recipient.start()
    wait_until(lambda: count_envelopes(home_hub, alice), "the home hub has `UnknownPredecessor`")

    primary = cause_failover(cluster, home_hub)
    sender.start()
    recipient.wait_for_inbox(2)
    sender.stop()
    assert recipient.receive_texts(30_000) == ["first", "second"]
    wait_until(lambda: count_envelopes(primary, alice) == 2, "the primary has both final receipts")
    recipient.stop()

    complete_failback(cluster, home_hub, primary, trigger)
    outcome = sender.start().get_outcome(message, 10_000)
    assert_promise(outcome["state"] == "delivered", f"outcome={outcome}")
