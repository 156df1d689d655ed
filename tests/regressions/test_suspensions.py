"""Suspensions and slow syncs, which model starvation, fail nothing beside a live consumer."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import assert_promise, wait_until
from harness.slow_disk import delay_syncs

LEASE_MS = 3000
# It exceeds LEASE_MS, so a consumer that was suspended without its node would count as dead.
SUSPENSION_SECONDS = 4


def test_suspensions_fail_no_message_or_task(cluster):
    hubs = cluster.start_hubs(4)
    sender, recipient = cluster.start_node("sender", hubs[0]), cluster.start_node("worker", hubs[1])
    sender.create_agent("alice")
    consumer = recipient.start_driver("bob")
    consumer.start_server(concurrency=32, lease_ms=LEASE_MS)
    task = sender.open_task("alice", consumer.address, "pause")
    messages = [sender.send_message("alice", consumer.address, "block")]
    wait_until(consumer.list_handled_texts, "the first handler", 60, is_required=False)
    node_processes, hub_processes = [sender.child, recipient.child], [hub.child for hub in hubs]
    groups = [node_processes, hub_processes, [*node_processes, *hub_processes, consumer.process]]

    for group in groups * 2:
        messages += [sender.send_message("alice", consumer.address, "block") for _ in range(3)]
        for process in group:
            process.send_signal(signal.SIGSTOP)
        time.sleep(SUSPENSION_SECONDS)
        # The consumer resumes before its node, so no delay between the signals expires its lease.
        for process in reversed(group):
            process.send_signal(signal.SIGCONT)
    consumer.run_command("resume")

    def list_states():
        outcomes = [sender.get_task("alice", task), *map(sender.get_outcome, messages)]
        return [(item["state"], (item.get("failure") or item).get("reason")) for item in outcomes]

    def is_final():
        return all(state in ("completed", "delivered", "failed") for state, _ in list_states())

    wait_until(is_final, "all outcomes", 120, is_required=False)
    states = list_states()
    assert_promise(set(states) == {("completed", None), ("delivered", None)}, states)


def test_syncs_that_outlast_the_lease_fail_no_message(cluster):
    """Like the lab's consumer, this one renews its lease only with its polls and settlements."""
    hubs = cluster.start_hubs(2)
    sender, recipient = cluster.start_node("sender", hubs[0]), cluster.start_node("worker", hubs[1])
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]
    messages = [sender.send_message("alice", address, str(index)) for index in range(20)]
    recipient.wait_for_inbox(len(messages))

    def claim_all_messages():
        claims = recipient.poll_inbox(lease_ms=LEASE_MS, max_in_flight=100)["messages"]
        return claims if len(claims) == len(messages) else None

    def acknowledge_messages():
        for claim in claims:
            while recipient.settle_messages([claim])["items"] == ["unconfirmed"]:
                pass

    claims = wait_until(claim_all_messages, "all messages are claimed")
    with ThreadPoolExecutor() as executor, delay_syncs(recipient, 8):
        consumer = executor.submit(acknowledge_messages)
        time.sleep(10)
    consumer.result()
    outcomes = [sender.get_outcome(message, 60_000) for message in messages]
    assert_promise(all(outcome["state"] == "delivered" for outcome in outcomes), outcomes)
