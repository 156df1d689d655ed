"""A restore fails no claim whose consumer is still running, also far from the hub."""

import threading
import time

from harness.checks import HarnessError, assert_promise


def consume_messages(node, texts, stop_event):
    """Follow the consumer's rules, and append the text of each handler run to texts."""
    options, unsettled = {"max_in_flight": 1000}, {}
    while not stop_event.is_set():
        try:
            response = node.poll_inbox("consumer", 100, **options)
            options["cursor"] = response["cursor"]
            for message in response["messages"]:
                if message["id"] not in unsettled:
                    unsettled[message["id"]] = message
                    texts.append(message["payload"]["text"])
            messages = list(unsettled.values())
            statuses = node.settle_messages(messages)["items"]
            for message, status in zip(messages, statuses, strict=True):
                if status != "unconfirmed":
                    del unsettled[message["id"]]
        except (HarnessError, OSError):
            time.sleep(0.02)


def test_restore_with_a_round_trip_of_300_ms_fails_no_message(cluster):
    hub = cluster.start_hubs(2, has_proxies=True)[0]
    sender, recipient = cluster.start_node("sender", hub), cluster.start_node("recipient", hub)
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]
    backup = recipient.create_backup()
    cluster.network.delays[recipient.name, hub.name] = 0.15
    texts, messages, stop_event = [], [], threading.Event()
    consumer = threading.Thread(target=consume_messages, args=(recipient, texts, stop_event))
    consumer.start()
    try:
        while len(texts) < 100 and len(messages) < 5000:
            messages.append(sender.send_message("alice", address, str(len(messages))))
            time.sleep(0.01)
        recipient.kill()
        recipient.restore_backup(backup)
        recipient.start()
        states = [sender.get_outcome(message, 60_000)["state"] for message in messages]
    finally:
        stop_event.set()
        consumer.join()

    assert_promise(set(states) == {"delivered"}, f"{states.count('delivered')} of {len(states)}")
    assert texts == [str(index) for index in range(len(messages))]
