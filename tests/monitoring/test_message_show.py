"""`zoweave message show` follows a message through the states in which it can wait."""

import signal

import pytest

from deployment import Deployment, call_node, claim_message, send_text
from federation import Node, run_zoweave, wait_until


def wait_for_description(node: Node, message_id: str, expected: str) -> None:
    def has_description() -> bool:
        return expected in run_zoweave("message", "show", message_id, "--node", node.directory)

    wait_until(has_description)


# With two hubs, no failover ends a state before the test has seen it.
@pytest.mark.parametrize("deployment", [2], indirect=True)
def test_each_hop_is_named(deployment: Deployment) -> None:
    sender_hub, recipient_hub = deployment.hubs[:2]
    alice, _ = deployment.start_node(0, "alice")
    bob, bob_address = deployment.start_node(1, "bob")
    bob.process.send_signal(signal.SIGSTOP)
    recipient_hub.kill()
    message_id = send_text(alice, "alice", bob_address, "hello")
    wait_for_description(alice, message_id, "the recipient's key log and notice")
    recipient_hub.start()
    wait_for_description(alice, message_id, "the recipient's node, which has not answered")
    bob.process.send_signal(signal.SIGCONT)
    wait_for_description(alice, message_id, "a consumer at the recipient's node")
    settlement = claim_message(bob)
    sender_hub.kill()
    wait_for_description(alice, message_id, "the home hub is unreachable")
    sender_hub.start()
    wait_for_description(alice, message_id, "the recipient's consumer, which has claimed it")
    call_node(bob, "inbox/acknowledge", settlement)
    wait_for_description(alice, message_id, "delivered")

    sender_hub.process.send_signal(signal.SIGSTOP)
    message_id = send_text(alice, "alice", bob_address, "hello")
    wait_for_description(alice, message_id, "the home hub to acknowledge it")


def test_a_refusal_is_named(deployment: Deployment) -> None:
    deployment.hubs[0].restart_with("quotas = { sender_bytes = 1 }")
    alice, _ = deployment.start_node(0, "alice")
    bob, bob_address = deployment.start_node(0, "bob")
    bob.process.kill()
    message_id = send_text(alice, "alice", bob_address, "hello")
    wait_for_description(alice, message_id, "a resend, because the sender's queued envelopes")
