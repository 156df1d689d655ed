"""Revoked tokens, revoked invitations and blocks stay in force."""

import json
import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.checks import assert_promise, wait_until

BLOCK_ALL = {"agent": None, "sender": None, "access": "block"}


def start_pair(cluster, **options):
    hubs = cluster.start_hubs(4, **options)
    node, peer = cluster.start_node("node", hubs[0]), cluster.start_node("peer", hubs[2])
    return node, peer, node.create_agent("alice")["address"], peer.create_agent("bob")["address"]


def run_token_command(node, *arguments, check=True):
    result = node.cluster.run_command("node", "token", node.directory, *arguments, check=check)
    return result.stdout.strip()


def restore_revoked_token_without_hubs(node, is_in_place):
    token = run_token_command(node, "--create", "leaked")
    node.stop()
    snapshot = node.create_snapshot()
    node.start().wait_until_ready()
    run_token_command(node, "--revoke", "leaked")
    node.stop()
    if is_in_place:
        node.restore_snapshot(snapshot, ["data", "secrets"])
    else:
        shutil.rmtree(node.directory)
        shutil.copytree(snapshot, node.directory)
    node.cluster.set_partition([node])
    node.start()
    return token


def list_invitations(hub):
    return hub.call_api("/v1/invitations")


def test_open_poll_of_a_revoked_token_loses_no_message(cluster):
    node, peer, alice, _ = start_pair(cluster)
    token = run_token_command(node, "--create", "old")
    body = {"consumer": "old", "wait_ms": 30_000, "lease_ms": 120_000}
    with ThreadPoolExecutor() as executor:
        poll = executor.submit(node.send_request, "/v1/inbox", body, token=token)
        time.sleep(0.5)
        run_token_command(node, "--revoke", "old")
        peer.send_message("bob", alice, "hello")
        assert poll.result()[0] in (401, 503)
    assert node.receive_texts(20_000) == ["hello"]


def test_body_that_arrives_after_the_revocation_sends_nothing(cluster):
    node, _, _, bob = start_pair(cluster)
    token = run_token_command(node, "--create", "old")
    body = json.dumps({"to": bob, "payload": {"text": "late"}})
    with socket.create_connection(("127.0.0.1", node.http_port), timeout=30) as connection:
        connection.sendall(
            "POST /v1/agents/alice/messages HTTP/1.1\r\nHost: localhost\r\n"
            f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        )
        time.sleep(0.5)
        run_token_command(node, "--revoke", "old")
        connection.sendall(body.encode())
        assert connection.recv(4096).startswith(b"HTTP/1.1 401")


def test_offline_send_of_a_revoked_token_fails_after_a_restart(cluster):
    node, peer, _, bob = start_pair(cluster, has_proxies=True)
    token = restore_revoked_token_without_hubs(node, is_in_place=True)
    body = {"to": bob, "payload": {"text": "revoked"}}
    _, message = node.send_request("/v1/agents/alice/messages", body, token=token)
    node.send_message("alice", bob, "valid")
    node.kill()
    cluster.unblock_paths()
    node.start()
    assert peer.receive_texts(30_000) == ["valid"]
    assert node.get_outcome(message, 30_000)["failure"]["reason"] == "canceled"


@pytest.mark.parametrize("is_in_place", [False, True])
def test_revoked_token_changes_no_rule_before_a_hub_contact(cluster, is_in_place):
    node, *_ = start_pair(cluster, has_proxies=True)
    token = restore_revoked_token_without_hubs(node, is_in_place)
    status, _ = node.send_request("/v1/access-rules", BLOCK_ALL, token=token)
    assert_promise(status in (401, 503), f"status={status}")


@pytest.mark.parametrize(
    "is_partitioned", [False, pytest.param(True, marks=pytest.mark.known_bug("3.6"))]
)
def test_replaced_default_token_changes_no_rule_after_a_rollback(cluster, is_partitioned):
    node, *_ = start_pair(cluster, has_proxies=True)
    token = run_token_command(node)
    node.stop()
    snapshot = node.create_snapshot()
    node.start().wait_until_ready()
    run_token_command(node, "--reset")
    node.call_api("/v1/access-rules")
    node.stop()
    node.restore_snapshot(snapshot, ["data", "secrets"])
    if is_partitioned:
        cluster.set_partition([node])
    for hub in cluster.hubs:
        cluster.network.delays[("node", hub.name)] = 0.1
    status, _ = node.start().send_request("/v1/access-rules", BLOCK_ALL, token=token)
    assert_promise(status == 401, f"status={status}")


def test_valid_token_works_at_once_after_a_restart(cluster):
    node, *_ = start_pair(cluster, has_proxies=True)
    token = run_token_command(node, "--create", "valid")
    node.stop()
    for hub in cluster.hubs:
        cluster.network.delays[("node", hub.name)] = 0.05
    assert node.start().send_request("/v1/access-rules", BLOCK_ALL, token=token)[0] == 200


def test_rules_return_with_a_new_invitation(cluster):
    node, peer, alice, _ = start_pair(cluster)
    node.stop()
    snapshot = node.create_snapshot()
    node.start().wait_until_ready()
    node.call_api("/v1/access-rules", BLOCK_ALL)
    node.stop()
    node.restore_snapshot(snapshot, ["data", "secrets"])
    shutil.copyfile(cluster.hubs[0].create_invitation(), node.directory / "secrets" / "invitation")
    node.start().wait_until_ready()
    outcome = peer.get_outcome(peer.send_message("bob", alice, "hello"), 20_000)
    assert outcome["failure"]["reason"] == "blocked"


def test_failed_appends_to_the_journal_are_repeated(cluster):
    node, *_ = start_pair(cluster)
    run_token_command(node, "--create", "leaked")
    journal = node.directory / "secrets" / "access.journal"
    journal.mkdir()
    run_token_command(node, "--revoke", "leaked", check=False)
    assert node.send_request("/v1/access-rules", BLOCK_ALL)[0] == 500
    journal.rmdir()
    wait_until(
        lambda: all(word in journal.read_text() for word in ("revoked_token", "block")),
        "the journal has both changes",
    )


def test_only_a_truncated_line_of_the_journal_is_skipped(cluster):
    node, *_ = start_pair(cluster)
    node.call_api("/v1/access-rules", BLOCK_ALL)
    node.stop()
    journal = node.directory / "secrets" / "access.journal"
    text = journal.read_text()
    journal.write_text("".join(text[:length] for length in range(len(text) + 1)))
    node.start().stop()
    journal.write_text(text.replace("block", "blocj"))
    node.spawn()
    assert node.child.wait(30) != 0
    assert "damaged line" in node.read_log()


def test_cosigners_refuse_an_invitation_that_is_revoked_while_its_hub_is_down(cluster):
    node, *_ = start_pair(cluster)
    hub = cluster.hubs[0]
    invitation_id = list_invitations(hub)[0]["id"]
    cluster.get_view_hubs(hub)
    hub.stop()

    def is_served_by_cosigner():
        status = node.call_api("/v1/status")
        return status["hub_connected"] and status.get("acting_primary")

    wait_until(is_served_by_cosigner, "a cosigner serves the node")
    cluster.run_command("hub", "revoke", hub.directory, invitation_id)
    wait_until(
        lambda: "revoked" in node.get_agent("alice").get("wait_reason", ""),
        "the cosigner refuses the node",
    )


def test_list_has_no_foreign_invitation_and_each_revocation_after_a_restore(cluster):
    start_pair(cluster)
    hub, backup_hub = cluster.get_view_hubs(cluster.hubs[0])
    hub.stop()
    assert all(record["issued_at"] for record in list_invitations(backup_hub))

    snapshot = hub.create_snapshot()
    hub.start().wait_until_ready()
    cluster.run_command("hub", "revoke", hub.directory, list_invitations(hub)[0]["id"])
    hub.stop()
    hub.restore_snapshot(snapshot, ["data", "secrets"])
    hub.start().wait_until_ready()
    wait_until(lambda: list_invitations(hub)[0]["revoked_at"], "the list has the revocation")
