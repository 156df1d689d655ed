"""A restore fails no message that its backup holds as released."""

import pytest

from harness.checks import assert_promise, wait_until

KNOWN_BUG = pytest.mark.known_bug("10.10")


@pytest.mark.parametrize(
    ("release_count", "is_detached"),
    [(1, False), pytest.param(9, False, marks=KNOWN_BUG), (1, True)],
)
def test_released_message_survives_a_restore(cluster, release_count, is_detached):
    hub = cluster.start_hubs(2, has_proxies=True)[0]
    sender, recipient = cluster.start_node("sender", hub), cluster.start_node("recipient", hub)
    sender_address = sender.create_agent("alice")["address"]
    message = sender.send_message("alice", recipient.create_agent("bob")["address"], "released")
    for index in range(release_count):
        consumer = f"consumer-{index}"
        [claim] = recipient.poll_inbox(consumer, 60_000, lease_ms=600_000)["messages"]
        if is_detached:
            recipient.stop()
            cluster.set_partition([recipient])
            recipient.start()
            # A detached agent applies no settlement, but its consumer can close.
            recipient.poll_inbox(consumer, 0, close=True)
        else:
            recipient.settle_messages([claim], consumer, "release")
    cluster.unblock_paths()
    recipient.wait_for_state("bob", "attached", timeout=90)
    backup = recipient.create_backup()
    recipient.send_message("bob", sender_address, "makes the backup stale")
    wait_until(sender.receive_messages, "the message after the backup", 90)

    recipient.restore_backup(backup)
    recipient.start()

    def is_final():
        recipient.receive_messages(200)
        return sender.get_outcome(message)["state"] != "pending"

    wait_until(is_final, "the message has an outcome", 120)
    outcome = sender.get_outcome(message)
    assert_promise(outcome["state"] == "delivered", outcome)
