"""What a rotation or a move leaves behind."""

import shutil
import time

from harness.checks import assert_promise
from test_revoked_access import list_invitations, start_pair


def test_receipt_survives_a_rotation_and_a_stop(cluster):
    node, peer, _, bob = start_pair(cluster)
    message = node.send_message("alice", bob, "hello")
    peer.wait_for_inbox(1)
    node.stop()
    assert peer.receive_texts(30_000) == ["hello"]
    time.sleep(1)
    peer.run_command("agent", "rotate", "bob")
    peer.stop()
    node.start().wait_until_ready()
    outcome = node.get_outcome(message, 5000)
    assert_promise(outcome["state"] == "delivered", outcome)


def test_no_agent_is_created_at_a_hub_that_refuses_the_node(cluster):
    node, *_ = start_pair(cluster)
    old_hub, invitation = cluster.hubs[0], cluster.hubs[1].create_invitation()
    node.run_command("agent", "move", "alice", "--invitation-file", invitation)
    node.stop()
    cluster.run_command("hub", "revoke", old_hub.directory, list_invitations(old_hub)[0]["id"])
    shutil.copyfile(invitation, node.directory / "secrets" / "invitation")
    node.start().wait_until_ready()
    assert node.send_request("/v1/agents?wait_ms=1000", {"name": "carol"})[0] == 503
    assert node.send_request("/v1/agents/carol")[0] == 404
    node.run_command("agent", "move", "--all", "--invitation-file", invitation)
    assert node.create_agent("carol")["address"].endswith("@hub-1")


def test_emergency_rotation_without_messages_reports_no_resealing(cluster):
    node, *_ = start_pair(cluster)
    result = node.run_command("agent", "rotate", "--all", "--emergency", "--replace-secret")
    assert "yet to be sealed" not in result.stdout + result.stderr
