"""A restored node regains its own agents, and keeps revocations and blocks in force."""

import shutil
import time
from types import SimpleNamespace

import pytest

from harness.checks import assert_promise, wait_until
from test_revoked_access import (
    BLOCK_ALL,
    restore_revoked_token_without_hubs,
    run_token_command,
    start_pair,
)


def snapshot_directory(node):
    node.stop()
    snapshot = node.create_snapshot()
    node.start().wait_until_ready()
    return snapshot


def restore_directory(node, snapshot, is_in_place=False):
    node.stop()
    if is_in_place:
        node.restore_snapshot(snapshot, ["data", "secrets"])
    else:
        shutil.rmtree(node.directory)
        shutil.copytree(snapshot, node.directory)


def move_agents(node, selector, hub):
    node.run_command("agent", "move", selector, "--invitation-file", hub.create_invitation())


def test_repeated_revocation_cancels_only_the_sends_after_the_first(cluster):
    node, peer, _, bob = start_pair(cluster, has_proxies=True)
    tokens = {"leaked": restore_revoked_token_without_hubs(node, is_in_place=False)}
    tokens["valid"] = run_token_command(node, "--create", "valid")
    for name, token in tokens.items():
        body = {"to": bob, "payload": {"text": name}}
        assert node.send_request("/v1/agents/alice/messages", body, token=token)[0] < 300
        run_token_command(node, "--revoke", name)
    cluster.unblock_paths()
    assert peer.receive_texts(30_000) == ["valid"]


def test_unverified_token_reads_no_task_and_cancels_no_message(cluster):
    node, _, _, bob = start_pair(cluster, has_proxies=True)
    task = node.open_task("alice", bob, "question")
    valid_token = run_token_command(node, "--create", "valid")
    token = restore_revoked_token_without_hubs(node, is_in_place=False)
    task_path = f"/v1/agents/alice/tasks/{task['id']}"
    message_path = f"/v1/agents/alice/messages/{node.send_message('alice', bob, 'valid')['id']}"
    assert node.send_request(task_path, token=token)[0] == 503
    assert node.send_request(message_path, method="DELETE", token=token)[0] == 503
    cluster.unblock_paths()
    wait_until(lambda: node.send_request(task_path, token=valid_token)[0] == 200, "status=200")
    assert node.send_request(task_path, token=token)[0] == 401


@pytest.mark.parametrize(("is_in_place", "delay"), [(False, 0.15), (True, 0.15), (True, 10)])
def test_block_from_a_failover_survives_a_restore(cluster, is_in_place, delay):
    node, peer, alice, _ = start_pair(cluster, has_proxies=True)
    home, _ = cluster.get_view_hubs(cluster.hubs[0])
    snapshot = snapshot_directory(node)
    home.stop()
    wait_until(lambda: node.call_api("/v1/status").get("acting_primary"), "a cosigner serves")
    node.wait_until_ready()
    node.call_api("/v1/access-rules", BLOCK_ALL)
    time.sleep(1)
    restore_directory(node, snapshot, is_in_place)
    home.start().wait_until_ready()
    cluster.get_view_hubs(home)
    message = peer.send_message("bob", alice, "blocked")
    time.sleep(2)
    for hub in cluster.hubs[1:]:
        cluster.network.delays[("node", hub.name)] = delay
    texts = node.start().receive_texts(max(4000, int(delay * 1500)))
    assert_promise(not texts, f"texts={texts}")
    outcome = peer.get_outcome(message, 30_000)
    assert_promise(outcome.get("failure", {}).get("reason") == "blocked", outcome)


def test_revoked_secret_displaces_no_agent(cluster):
    node, *_ = start_pair(cluster)
    backup = node.create_backup()
    copy = cluster.copy_process(node, "copy", backup)
    node.run_command("agent", "rotate", "--all", "--emergency", "--replace-secret")
    expected_address = node.create_agent("carol")["address"]
    copy.start().create_agent("carol")
    copy.stop()
    node.restore_backup(backup)
    assert node.start().wait_for_state("carol", "attached")["address"] == expected_address


@pytest.mark.parametrize("has_moved_back", [False, True])
def test_directory_from_before_a_move_creates_no_second_identity(cluster, has_moved_back):
    node, *_ = start_pair(cluster)
    snapshot = snapshot_directory(node)
    move_agents(node, "--all", cluster.hubs[1])
    expected_id = node.create_agent("carol")["id"]
    if has_moved_back:
        move_agents(node, "alice", cluster.hubs[0])
    restore_directory(node, snapshot)
    node.start()
    if not has_moved_back:
        wait_until(lambda: "id" in node.get_agent("carol"), "the node regains carol")
    node.send_request("/v1/agents?wait_ms=1000", {"name": "carol"})
    agent_id = node.get_agent("carol").get("id")
    assert_promise(agent_id == expected_id, f"id={agent_id}, expected {expected_id}")
    move_agents(node, "carol", cluster.hubs[1])
    node.wait_for_state("carol", "attached")
    node.wait_until_ready()


@pytest.mark.parametrize("is_in_place", [False, True])
def test_directory_from_before_a_move_revives_no_token(cluster, is_in_place):
    hubs = cluster.start_hubs(4, has_proxies=True)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    token = run_token_command(node, "--create", "leaked")
    snapshot = snapshot_directory(node)
    move_agents(node, "--all", hubs[1])
    node.wait_for_state("alice", "attached")
    # Only the new hub gets the revocation, as if the two groups were disjoint.
    cluster.set_partition([node, hubs[1]])
    run_token_command(node, "--revoke", "leaked")
    restore_directory(node, snapshot, is_in_place)
    hubs[1].stop()
    cluster.unblock_paths()
    node.start().wait_for_state("alice", "conflict")
    node.stop()
    node.start()
    time.sleep(1)
    status, _ = node.send_request("/v1/inbox/dead-letters", token=token)
    assert_promise(status in (401, 503), f"status={status}")
    body = {"to": "alice", "payload": {"text": "revoked"}}
    assert node.send_request("/v1/agents/alice/messages", body, token=token)[0] == 503
    assert hubs[1].name in node.call_api("/v1/status")["wait_reason"]

    node.stop()
    hubs[1].start()
    node.start().wait_until_ready()
    assert node.send_request("/v1/inbox/dead-letters", token=token)[0] == 401


def test_move_that_the_old_hub_lost_creates_no_second_identity(cluster):
    node, *_ = start_pair(cluster)
    hubs, snapshot = cluster.hubs, snapshot_directory(node)
    backup = hubs[0].create_backup()
    move_agents(node, "--all", hubs[1])
    expected_id = node.create_agent("carol")["id"]
    move_agents(node, "alice", hubs[0])
    restore_directory(node, snapshot)
    hubs[0].restore_backup(backup)
    hubs[0].start().wait_until_ready()
    # The node reaches no other copy of its access list.
    node.write_configuration([hubs[0], *[SimpleNamespace(link_port=cluster.allocate_port())] * 3])
    node.start().send_request("/v1/agents?wait_ms=20000", {"name": "carol"})
    agent_id = node.get_agent("carol").get("id")
    assert_promise(agent_id in (None, expected_id), f"id={agent_id}, expected {expected_id}")


@pytest.mark.known_bug("13.4")
def test_move_that_the_old_group_lost_creates_no_second_identity(cluster):
    hubs = cluster.start_hubs(8)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    snapshot = snapshot_directory(node)
    backups = [hub.create_backup() for hub in hubs]
    move_agents(node, "--all", hubs[-1])
    expected_id = node.create_agent("carol")["id"]
    restore_directory(node, snapshot, is_in_place=True)
    for hub in hubs:
        hub.stop()
    for hub, backup in zip(hubs[:-1], backups, strict=False):
        hub.restore_backup(backup)
        hub.start()
    node.start().send_request("/v1/agents?wait_ms=20000", {"name": "carol"})
    agent_id = node.get_agent("carol").get("id")
    assert_promise(agent_id in (None, expected_id), f"id={agent_id}, expected {expected_id}")


def test_restored_alias_shadows_no_regained_agent(cluster):
    node, _, _, bob = start_pair(cluster)
    node.call_api("/v1/contacts", {"alias": "billing", "address": bob})
    backup = node.create_backup()
    node.call_api("/v1/contacts/billing", method="DELETE")
    node.create_agent("billing")
    node.restore_backup(backup)
    node.start().wait_for_state("billing", "attached")
    node.wait_until_ready()
    node.send_message("alice", "billing", "local")
    assert node.receive_texts(20_000) == ["local"]


def test_send_to_an_undiscovered_name_is_unavailable(cluster):
    node, *_ = start_pair(cluster, has_proxies=True)
    backup = node.create_backup()
    node.create_agent("carol")
    node.restore_backup(backup)
    cluster.set_partition([node])
    path, body = "/v1/agents/alice/messages", {"to": "carol", "payload": {"text": "local"}}
    assert node.start().send_request(path, body)[0] == 503
    cluster.unblock_paths()
    node.wait_until_ready()
    assert node.send_request(path, body)[0] < 300
    assert node.send_request(path, {**body, "to": "nobody"})[0] == 404
