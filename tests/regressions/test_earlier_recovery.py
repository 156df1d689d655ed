"""A recipient's earlier recovery without a session log entry fails no new message."""

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import kill_processes, start_processes


def restore_after_message(processes, node, agent):
    """Restore processes and restart node, after which agent must recover."""
    name, restarted_processes = agent["name"], list({*processes, node})
    backups = {process: process.create_backup() for process in processes}
    node.send_message(name, agent["address"], "lost in the restore")
    assert node.receive_messages(30_000)
    kill_processes(restarted_processes)
    for process, backup in backups.items():
        process.restore_backup(backup)
    start_processes(restarted_processes)
    wait_until(lambda: node.wait_for_state(name, "attached", timeout=90)["fence"], "a recovery")


def start_with_mail_fence(cluster):
    """Return the sender's node, the recipient's node and the recipient's address."""
    hubs = cluster.start_hubs(6, has_proxies=True)
    recipient = cluster.start_node("recipient", hubs[0])
    bob = recipient.create_agent("bob")
    # The node only crashes, so its recovery shows that the restored majority has lost the entry.
    restore_after_message(hubs[:4], recipient, bob)
    for hub in hubs:
        hub.wait_until_ready()
    sender = cluster.start_node("sender", hubs[-1])
    sender.create_agent("alice")
    return sender, recipient, bob["address"]


def test_crash_before_the_first_transmission_fails_no_message(cluster):
    sender, recipient, address = start_with_mail_fence(cluster)
    cluster.set_partition([sender])
    sender.send_message("alice", address, "new")
    sender.kill()
    cluster.unblock_paths()
    sender.start()

    assert recipient.receive_texts(60_000) == ["new"]


def test_crash_of_the_sender_and_its_hub_fails_no_retry(cluster):
    sender, recipient, address = start_with_mail_fence(cluster)
    kill_processes([sender, cluster.hubs[-1]])
    start_processes([sender, cluster.hubs[-1]])
    sender.wait_for_state("alice", "attached", timeout=90)

    sender.send_message("alice", address, "new", idempotency_key="key", retry=True)

    assert recipient.receive_texts(60_000) == ["new"]


@pytest.mark.known_bug("2.11")
def test_earlier_recovery_of_the_sender_fails_no_retry(cluster):
    sender, recipient, address = start_with_mail_fence(cluster)
    restore_after_message([sender], sender, sender.get_agent("alice"))

    message = sender.send_message("alice", address, "new", idempotency_key="key", retry=True)

    def is_final():
        recipient.receive_messages(200)
        return sender.get_outcome(message)["state"] != "pending"

    wait_until(is_final, "the message has an outcome", timeout=90)
    outcome = sender.get_outcome(message)
    assert_promise(outcome["state"] == "delivered", outcome)
