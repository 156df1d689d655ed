"""A message that has failed as unprocessed stays unprocessed after its recipient's restore."""

import pytest

from harness.checks import assert_promise, wait_until
from test_client_commands import start_pair
from test_stored_payloads import PAYLOAD, find_segment


def damage_payload(node):
    path = wait_until(lambda: find_segment(node), "a segment has the payload", 60)
    node.stop()
    with path.open("r+b") as segment:
        segment.seek(segment.read().index(PAYLOAD.encode()) + 100)
        segment.write(b"damaged")
    node.start().wait_until_ready()


@pytest.mark.parametrize("reason", ["payload_damaged", "expired"])
def test_restore_makes_no_dead_letter_of_an_unprocessed_message(cluster, reason):
    node, peer, address = start_pair(cluster)
    message = node.send_message(
        "alice", address, PAYLOAD, ttl_ms=8000 if reason == "expired" else 3_600_000
    )
    # 2 MB of other mail cause a checkpoint.
    node.send_message("alice", address, "x" * 2_000_000, queue="other")
    peer.wait_for_inbox(2)
    backup = peer.create_backup()
    if reason == "payload_damaged":
        damage_payload(peer)
        assert peer.receive_texts(3000) == []
    failure = node.get_outcome(message, 30_000)["failure"]
    assert failure == {"reason": reason, "may_have_been_processed": False}

    peer.restore_backup(backup)
    peer.start().wait_for_state("bob", "attached")
    texts = peer.receive_texts(3000)
    if peer.call_api("/v1/inbox/dead-letters")["items"]:
        peer.run_command("message", "dead-letters", "retry", message["id"])
        texts += peer.receive_texts()
    assert_promise(not texts, f"a consumer got the message after failure={failure}")
