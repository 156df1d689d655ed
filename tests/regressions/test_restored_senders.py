"""Mail that a hub or its recipient holds does not vanish when its sender is restored."""

import json
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.volume import Volume

MESSAGE_COUNT = 300


def list_dead_letters(node):
    output = node.run_command("message", "dead-letters", "export").stdout
    return [json.loads(line) for line in output.splitlines()]


def count_waiting_messages(node):
    return sum(queue["waiting_count"] for queue in node.call_api("/v1/inbox/queues")["items"])


def send_texts(sender, address, texts):
    """Return the messages once the recipient's hub or node holds them."""
    items = [
        {"agent": "alice", "request": {"to": address, "payload": {"text": text}}} for text in texts
    ]
    results = sender.call_api("/v1/batch/messages", {"items": items})["items"]

    def is_held():
        messages = sender.call_api("/v1/outbox/messages?limit=1000")["items"]
        return {message["wait"]["cause"] for message in messages} <= {"queued", "recipient_absent"}

    wait_until(is_held, "no message is in transit")
    return [result["ok"] for result in results]


def start_pair(cluster, holder):
    hubs = cluster.start_hubs(2)
    sender, recipient = (cluster.start_node(f"node-{index}", hubs[index]) for index in range(2))
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]
    if holder == "mailbox":
        recipient.stop()
    return sender, recipient, address


def disable_send_records(sender):
    """Restart sender without the key of its records, and return its rotation secret's path."""
    secrets_directory = sender.directory / "secrets"
    sender.stop()
    (secrets_directory / "send-records.keys").unlink()
    secret_path = (secrets_directory / "rotation.secret").rename(sender.directory / "offline")
    sender.start()
    sender.wait_for_state("alice", "attached")
    return secret_path


def restore_sender(sender, backup, secret_path=None):
    sender.kill()
    if secret_path:
        secret_path.rename(sender.directory / "secrets/rotation.secret")
    sender.restore_backup(backup)
    sender.start()
    wait_until(lambda: sender.get_agent("alice").get("fence"), "alice has recovered")
    sender.wait_for_state("alice", "attached")


@pytest.mark.parametrize("has_backup", [True, False])
@pytest.mark.parametrize("holder", ["mailbox", "inbox"])
def test_lost_mail_that_had_waited_is_delivered_in_order(cluster, holder, has_backup):
    sender, recipient, address = start_pair(cluster, holder)
    messages = send_texts(sender, address, ["saved"])
    backup = sender.create_backup() if has_backup else None
    texts = [f"order {number}" for number in range(1000)]
    messages += send_texts(sender, address, texts)
    time.sleep(1)

    restore_sender(sender, backup)
    messages.append(sender.send_message("alice", address, "later"))
    assert {sender.get_outcome(messages[index])["state"] for index in (0, 1, -2)} == {"pending"}
    if holder == "mailbox":
        recipient.start()
    received_texts = []

    def receive_later_message():
        received_texts.extend(recipient.receive_texts(wait_ms=1000))
        return "later" in received_texts

    wait_until(receive_later_message, "the later message", 60)

    assert received_texts == ["saved", *texts, "later"]
    assert {sender.get_outcome(message, 10_000)["state"] for message in messages} == {"delivered"}
    assert (list_dead_letters(recipient), count_waiting_messages(recipient)) == ([], 0)


@pytest.mark.parametrize("has_backup", [True, False])
@pytest.mark.parametrize("holder", ["mailbox", "inbox"])
def test_mail_without_records_becomes_unverified_dead_letters(cluster, holder, has_backup):
    sender, recipient, address = start_pair(cluster, holder)
    secret_path = disable_send_records(sender)
    send_texts(sender, address, ["saved"])
    backup = sender.create_backup() if has_backup else None
    texts = [f"order {number}" for number in range(MESSAGE_COUNT)]
    send_texts(sender, address, texts)
    lost_texts, delivered_texts = (texts, ["saved"]) if has_backup else ([*texts, "saved"], [])

    restore_sender(sender, backup, secret_path)
    if holder == "mailbox":
        recipient.start()
    cursor = recipient.call_api("/v1/events", {})["cursor"]
    wait_until(lambda: len(list_dead_letters(recipient)) >= len(lost_texts), "dead letters exist")

    letters = list_dead_letters(recipient)
    assert sorted(item["message"]["payload"]["text"] for item in letters) == sorted(lost_texts)
    assert {(item["reason"], item["unverified"]) for item in letters} == {("sender_restored", True)}
    request = {"cursor": cursor, "types": ["dead_letter"]}
    events = recipient.call_api("/v1/events", request)["events"]
    assert {event["id"] for event in events} == {item["message"]["id"] for item in letters}
    assert count_waiting_messages(recipient) == len(delivered_texts)
    rows = recipient.start_driver("bob").run_command("list_dead_letters")
    assert sorted(rows) == [[text, "sender_restored", True] for text in sorted(lost_texts)]

    retry = ("message", "dead-letters", "retry", "--skip-sender-check")
    refusal = recipient.run_command(*retry, letters[0]["message"]["id"], check=False)
    assert refusal.returncode != 0
    assert "unverified" in refusal.stderr
    assert "unverified" in recipient.run_command(*retry, "--all").stderr
    assert recipient.receive_texts(wait_ms=1000) == delivered_texts
    recipient.run_command("message", "dead-letters", "delete", "--all")
    assert list_dead_letters(recipient) == []


def test_deleting_unverified_dead_letters_admits_later_mail(cluster):
    sender, recipient, address = start_pair(cluster, "mailbox")
    secret_path = disable_send_records(sender)
    backup, message_count = sender.create_backup(), 40
    for _ in range(message_count):
        sender.send_message("alice", address, "x" * (1 << 20))
    time.sleep(5)
    restore_sender(sender, backup, secret_path)
    Volume(recipient, 100)
    sender.send_message("alice", address, "y" * (1 << 20))
    deleted_ids, texts = set(), []

    def delete_and_receive():
        for letter in list_dead_letters(recipient):
            key = {field: letter["message"][field] for field in ("agent", "sender", "id")}
            recipient.call_api("/v1/inbox/dead-letters/delete", {"items": [key]})
            deleted_ids.add(key["id"])
        texts.extend(text[0] for text in recipient.receive_texts(wait_ms=1000))
        return texts and len(deleted_ids) == message_count

    wait_until(delete_and_receive, "the later message", 120, False)
    assert_promise((texts, len(deleted_ids)) == (["y"], message_count), (texts, len(deleted_ids)))


def test_lost_mail_is_kept_after_an_emergency_rotation(cluster):
    sender, recipient, address = start_pair(cluster, "mailbox")
    backup = sender.create_backup()
    send_texts(sender, address, ["order"])
    restore_sender(sender, backup)
    sender.run_command("agent", "rotate", "alice", "--emergency", "--keep-secret")
    recipient.start()
    wait_until(lambda: list_dead_letters(recipient), "a dead letter exists", 30, False)
    assert_promise(list_dead_letters(recipient), "the message has no dead letter")
