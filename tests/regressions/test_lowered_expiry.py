"""A restored message whose expiry a lost state had lowered is not processed again."""

import time

from harness.checks import assert_promise
from harness.process import start_processes

MAX_TTL_MS = 7 * 86_400_000
# It exceeds the time for which hubs refuse the original expiry.
# The recipient deletes its record meanwhile.
REFUSAL_SECONDS = 60


def test_message_that_release_0_2_accepted_runs_once(cluster):
    current_binary = cluster.binary
    cluster.select_release("0.2")
    hub = cluster.start_hubs(2, has_proxies=True, max_clock_skew="5s")[0]
    sender = cluster.start_node("sender", hub, clock_offset_file="clock-offset")
    recipient = cluster.start_node("recipient", hub)
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]
    sender.set_clock_offset(MAX_TTL_MS + REFUSAL_SECONDS * 1000 - 15_000)
    time.sleep(2)
    sender.send_message("alice", address, "once", ttl_ms=20_000)
    acceptance_time = time.monotonic() + REFUSAL_SECONDS
    backup = sender.create_backup()
    sender.set_clock_offset(0)
    texts = recipient.receive_texts(30_000)
    for process in reversed(cluster.processes):
        process.stop()
    cluster.binary = current_binary
    start_processes([*cluster.hubs, recipient])
    time.sleep(max(0, acceptance_time + 2 - time.monotonic()))

    sender.restore_backup(backup)
    sender.start()

    texts += recipient.receive_texts(15_000)
    assert_promise(len(texts) < 2, texts)
