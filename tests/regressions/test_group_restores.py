"""Restores of a whole group, through the operator's commands."""

import shutil

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import create_snapshots, kill_processes, start_processes
from test_restored_nodes import restore_directory, snapshot_directory


def test_restored_owner_rotates_past_its_revoked_keys(cluster):
    hubs = cluster.start_hubs(2)
    owner = cluster.start_node("owner", hubs[0])
    address = owner.create_agent("alice")["address"]
    backups = {process: process.create_backup() for process in [*hubs, owner]}
    for _ in range(4):
        owner.run_command("agent", "rotate", "alice")
    kill_processes(backups)
    for process, backup in backups.items():
        process.restore_backup(backup)
    start_processes(backups)

    wait_until(
        lambda: "--lost-rotations" in owner.get_agent("alice").get("wait_reason", ""),
        "alice waits",
        90,
    )
    assert cluster.resolve_address(address)["status"] == "withheld"
    owner.run_command("agent", "recover", "--all", "--lost-rotations", "4", "--timeout", "90s")
    assert cluster.resolve_address(address)["notice"]["tip"]["sequence_number"] > 4


@pytest.mark.parametrize("has_later_secrets", [True, False])
def test_rotation_bound_survives_a_second_restore(cluster, has_later_secrets):
    hubs = cluster.start_hubs(2)
    owner = cluster.start_node("owner", hubs[0])
    owner.create_agent("alice")
    snapshot = snapshot_directory(owner)
    backups = {process: process.create_backup() for process in [*hubs, owner]}
    address = owner.create_agent("carol")["address"]
    owner.run_command("agent", "rotate", "carol")
    kill_processes(backups)
    for process, backup in backups.items():
        process.restore_backup(backup)
    start_processes(backups)
    wait_for_rotation_bound_request(owner)
    owner.run_command("agent", "recover", "--all", "--lost-rotations", "1", "--timeout", "90s")

    if has_later_secrets:
        owner.restore_backup(backups[owner])
    else:
        restore_directory(owner, snapshot)
    owner.start().wait_for_state("alice", "attached", timeout=90)
    assert owner.create_agent("carol")["address"] == address

    tip = cluster.resolve_address(address)["notice"]["tip"]
    assert_promise(tip["sequence_number"] > 1, f"the replaced key has a notice: {tip}")


def wait_for_rotation_bound_request(node):
    def is_waiting_or_attached():
        agent = node.get_agent("alice")
        return agent["state"] == "attached" or "--lost-rotations" in agent.get("wait_reason", "")

    wait_until(is_waiting_or_attached, "alice waits", 90)
    assert node.get_agent("alice")["state"] != "attached"


@pytest.mark.parametrize("is_requested_early", [False, True])
def test_pending_change_follows_the_lost_rotations(cluster, is_requested_early):
    hubs = cluster.start_hubs(2)
    owner, peer = cluster.start_node("owner", hubs[0]), cluster.start_node("peer", hubs[1])
    owner.create_agent("alice")
    address = peer.create_agent("bob")["address"]
    backups = {process: process.create_backup() for process in [*hubs, owner]}
    for _ in range(4):
        owner.run_command("agent", "rotate", "alice")
    owner.send_message("alice", address, "first")
    assert peer.receive_texts(30000) == ["first"]
    peer.stop()
    kill_processes(backups)
    for process, backup in backups.items():
        process.restore_backup(backup)
    start_processes([owner] if is_requested_early else backups)
    if not is_requested_early:
        wait_for_rotation_bound_request(owner)
    replacement = ["rotate", "--all", "--emergency", "--replace-secret", "--timeout", "2s"]
    owner.run_command("agent", *replacement, check=False)
    if is_requested_early:
        start_processes(hubs)
    wait_for_rotation_bound_request(owner)
    owner.run_command("agent", "recover", "--all", "--lost-rotations", "4", "--timeout", "90s")

    peer.start().wait_for_state("bob", "attached", timeout=90)
    owner.send_message("alice", address, "second")
    assert peer.receive_texts(30000) == ["second"]


def test_agent_that_its_group_forgot_runs_no_handler_twice(cluster):
    hubs = cluster.start_hubs(2)
    recipient = cluster.start_node("recipient", hubs[0])
    sender = cluster.start_node("sender", hubs[1])
    sender.create_agent("alice")
    backups = {hub: hub.create_backup() for hub in hubs}
    address = recipient.create_agent("bob")["address"]
    sender.send_message("alice", address, "payment")
    recipient.wait_for_inbox(1)
    snapshot = create_snapshots([recipient])[recipient]
    assert recipient.receive_texts(30000) == ["payment"]
    kill_processes([recipient, *hubs])
    for hub, backup in backups.items():
        hub.restore_backup(backup)
    recipient.restore_snapshot(snapshot)
    start_processes([recipient, *hubs])

    recipient.wait_for_state("bob", "attached", timeout=90)
    assert recipient.get_agent("bob")["fence"] > 0
    recipient.send_message("bob", "bob", "later")
    assert recipient.receive_texts(30000) == ["later"]


def test_init_with_existing_keys_is_a_group_restore(cluster):
    hubs = cluster.start_hubs(2)
    owner = cluster.start_node("owner", hubs[0])
    address = owner.create_agent("alice")["address"]
    backup = owner.create_backup()
    for _ in range(3):
        owner.run_command("agent", "rotate", "alice")
    kill_processes([owner, *hubs])
    for hub in hubs:
        old_directory = hub.directory.rename(hub.directory.with_suffix(".old"))
        shutil.copytree(old_directory / "secrets", hub.directory / "secrets")
        options = ["--name", hub.name, "--operator", hub.name]
        options += ["--listen", f"127.0.0.1:{hub.link_port}"]
        cluster.run_command("hub", "init", hub.directory, *options)
        for name in ["hub.toml", "federation.json"]:
            shutil.copy(old_directory / name, hub.directory)
    owner.restore_backup(backup)
    start_processes([owner, *hubs])

    wait_for_rotation_bound_request(owner)
    owner.run_command("agent", "recover", "--all", "--lost-rotations", "3", "--timeout", "90s")
    assert cluster.resolve_address(address)["notice"]["tip"]["sequence_number"] > 3


def test_restored_hub_cosigns_while_another_of_five_is_down(cluster):
    hubs = cluster.start_hubs(5)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    hubs[4].kill()
    backup = hubs[3].create_backup()
    hubs[3].stop()
    hubs[3].restore_backup(backup)
    hubs[3].start()
    node.stop()
    node.start().wait_for_state("alice", "attached", timeout=60)
    node.run_command("agent", "rotate", "alice", "--emergency", "--keep-secret", "--timeout", "60s")


def test_agent_created_with_an_offline_secret_in_a_failover_attaches(cluster):
    hubs = cluster.start_hubs(3)
    backups = {hub: hub.create_backup() for hub in hubs}
    kill_processes(hubs)
    for hub, backup in backups.items():
        hub.restore_backup(backup)
    start_processes(hubs)
    for hub in hubs:
        hub.wait_until_ready()
    node, secret = cluster.start_node("node", hubs[0]), cluster.directory / "offline.secret"
    node.create_agent("alice")
    node.stop()
    (node.directory / "secrets/rotation.secret").rename(secret)
    node.start().wait_for_state("alice", "attached", timeout=90)
    hubs[0].stop()
    creation = ["create", "carol", "--secret-file", secret, "--timeout", "5s"]
    node.run_command("agent", *creation, check=False)
    hubs[0].start().wait_until_ready()
    is_attached = node.wait_for_state("carol", "attached", timeout=10, is_required=False)
    assert_promise(is_attached, node.get_agent("carol"))
