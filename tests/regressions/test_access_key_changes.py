"""Restores and changes of the access key lose no block, no revocation and no mail."""

import json
import shutil
import subprocess
import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import kill_processes, start_processes
from test_restored_nodes import restore_directory, snapshot_directory
from test_revoked_access import run_token_command, start_pair
from test_secret_files import REPLACE_SECRET, remove_secret

SECRET_OPTIONS = ("--secret-file", "node.secret")
KEEP_SECRET = ("agent", "rotate", "--all", "--emergency", "--keep-secret")
RECOVER = ("agent", "recover", "--all")


def mark_known_bug(bug_id, value):
    return pytest.param(value, marks=pytest.mark.known_bug(bug_id))


def set_rule(node, access, address):
    """Return whether the hubs have confirmed the rule, or None with a release before 0.4."""
    result = json.loads(node.run_command("contact", access, address, "--json").stdout)
    if "is_confirmed" not in result:
        time.sleep(1)
    return result.get("is_confirmed")


def copy_node(node, backup, has_secret):
    """Return a stopped copy of node with its own invitation."""
    copy = node.cluster.copy_process(node, "copy", backup)
    if not has_secret:
        (copy.directory / "secrets/rotation.secret").unlink(missing_ok=True)
    shutil.copy(node.cluster.hubs[0].create_invitation(), copy.directory / "secrets/invitation")
    return copy


def assert_sender_is_blocked(node, peer, address):
    node.wait_for_state("alice", "attached")
    time.sleep(3)  # All members return their lists.
    message = peer.send_message("bob", address, "blocked")
    texts = node.receive_texts(5000)
    assert_promise(texts == [], f"the handler got texts={texts} from a blocked sender")
    assert peer.get_outcome(message, 20_000)["failure"]["reason"] == "blocked"


@pytest.mark.parametrize("has_copy_blocked", [False, True])
def test_block_of_a_revoked_copy_fails_no_mail(cluster, has_copy_blocked):
    node, peer, alice, bob = start_pair(cluster)
    remove_secret(cluster, node)
    message = peer.send_message("bob", alice, "waiting")
    node.wait_for_inbox(1)
    backup = node.create_backup()
    copy = copy_node(node, backup, has_secret=False)
    node.run_command(*KEEP_SECRET, *SECRET_OPTIONS)
    copy.start().wait_for_state("alice", "needs_secret")
    if has_copy_blocked:
        set_rule(copy, "block", bob)
    copy.stop()

    node.restore_backup(backup)
    node.start().wait_for_state("alice", "needs_secret")
    node.run_command(*RECOVER, *SECRET_OPTIONS)
    node.wait_for_state("alice", "attached")

    texts = node.receive_texts(10_000)
    assert_promise(texts == ["waiting"], peer.get_outcome(message, 5000))


@pytest.mark.parametrize(
    "command",
    [RECOVER, KEEP_SECRET, REPLACE_SECRET],
)
def test_block_survives_a_restore_between_two_emergency_rotations(cluster, command):
    node, peer, alice, bob = start_pair(cluster)
    remove_secret(cluster, node)
    snapshot = snapshot_directory(node)
    set_rule(node, "block", bob)
    node.run_command(*KEEP_SECRET, *SECRET_OPTIONS)

    restore_directory(node, snapshot)
    node.start().wait_for_state("alice", "needs_secret")
    node.run_command(*command, *SECRET_OPTIONS)

    assert_sender_is_blocked(node, peer, alice)


@pytest.mark.parametrize("command", [KEEP_SECRET, REPLACE_SECRET])
def test_block_survives_a_rotation_before_the_first_link(cluster, command):
    node, peer, alice, bob = start_pair(cluster, has_proxies=True)
    snapshot = snapshot_directory(node)
    set_rule(node, "block", bob)

    restore_directory(node, snapshot)
    cluster.set_partition([node])
    node.start().run_command(*command, "--timeout", "2s", check=False)
    cluster.unblock_paths()

    assert_sender_is_blocked(node, peer, alice)


@pytest.mark.parametrize("has_earlier_rotation", [False, True])
def test_block_survives_a_restore_to_before_a_replaced_secret(cluster, has_earlier_rotation):
    node, peer, alice, bob = start_pair(cluster)
    remove_secret(cluster, node)
    if has_earlier_rotation:
        node.run_command(*KEEP_SECRET, *SECRET_OPTIONS)
    snapshot = snapshot_directory(node)
    node.run_command(*REPLACE_SECRET, *SECRET_OPTIONS)
    set_rule(node, "block", bob)

    restore_directory(node, snapshot)
    node.start().wait_for_state("alice", "needs_secret")
    node.run_command(*RECOVER, *SECRET_OPTIONS)

    assert_sender_is_blocked(node, peer, alice)


@pytest.mark.parametrize("has_second_restore", [False, True])
def test_forgotten_agent_gets_no_notice_for_a_revoked_key(cluster, has_second_restore):
    hubs = cluster.start_hubs(2)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    backups = {process: process.create_backup() for process in [*hubs, node]}
    snapshot = snapshot_directory(node)
    address = node.create_agent("carol")["address"]
    node.run_command("agent", "rotate", "carol", "--emergency", "--keep-secret")
    kill_processes(backups)
    for hub in hubs:
        hub.restore_backup(backups[hub])
    restore_directory(node, snapshot)
    start_processes(backups)
    wait_until(
        lambda: "--lost-rotations" in node.get_agent("alice").get("wait_reason", ""), "alice waits"
    )
    node.run_command(*RECOVER, "--lost-rotations", "4", "--timeout", "90s")
    if has_second_restore:
        node.restore_backup(backups[node])
        node.start().wait_for_state("alice", "attached")

    assert node.create_agent("carol")["address"] == address

    tip = cluster.resolve_address(address)["notice"]["tip"]
    assert_promise(tip["sequence_number"] > 0, f"the revoked key has a notice with tip={tip}")


@pytest.mark.skipif(not shutil.which("strace"), reason="strace sends the signal")
@pytest.mark.parametrize("rename_number", [None, 2])
def test_node_starts_after_a_killed_reset(cluster, rename_number):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.stop()
    injection = ["-e", f"inject=rename:signal=KILL:when={rename_number}"] if rename_number else []
    command = [cluster.binary, "node", "token", node.directory, "--reset"]
    subprocess.run(["strace", "-f", *injection, *command], capture_output=True, check=False)

    node.spawn()

    is_started = wait_until(
        lambda: node.send_request("/v1/status")[0] == 200, "status=200", 10, is_required=False
    )
    assert_promise(is_started, node.read_log())


@pytest.mark.parametrize("has_copy_rotated", [False, True])
def test_holder_of_a_replaced_secret_lifts_no_block(cluster, has_copy_rotated):
    node, peer, alice, bob = start_pair(cluster, has_proxies=True)
    set_rule(node, "block", bob)
    snapshot = snapshot_directory(node)
    copy = copy_node(node, snapshot / "data", has_secret=True)
    node.run_command(*REPLACE_SECRET)
    secret_file = node.directory / "secrets/rotation.secret"
    current_secrets = secret_file.read_text()
    cluster.set_partition([copy])
    copy.start()
    if has_copy_rotated:
        copy.run_command(*KEEP_SECRET, "--timeout", "2s", check=False)
    cluster.unblock_paths()
    copy.wait_for_state("alice", "conflict")
    time.sleep(4)  # The copy reads its list before it changes the key.
    set_rule(copy, "allow", bob)
    copy.stop()

    restore_directory(node, snapshot)
    node.start().wait_for_state("alice", "conflict")
    secret_file.write_text(current_secrets)
    node.run_command(*RECOVER)

    assert_sender_is_blocked(node, peer, alice)


@pytest.mark.parametrize("rotation_count", [0, 2])
def test_former_lists_leave_space_for_a_later_block(cluster, rotation_count):
    hubs = cluster.start_hubs(2)
    node, peer = cluster.start_node("node", hubs[0]), cluster.start_node("peer", hubs[1])
    alice, bob = node.create_agent("alice")["address"], peer.create_agent("bob")["address"]
    node.stop()
    # One API call per rule writes the same entries, but takes minutes.
    with (node.directory / "secrets/access.journal").open("a") as journal:
        for index in range(88_000):
            change = {"rule": {"agent": f"agent-{index}", "sender": None, "access": "block"}}
            print(json.dumps({"revision": 1, "change": change}), file=journal)
    # A debug build needs minutes for these lists on a busy machine.
    node.start().wait_until_ready(300)
    for _ in range(rotation_count):
        node.run_command(*KEEP_SECRET, "--timeout=5m")
        time.sleep(3)  # The node writes its new list.
    node.stop()
    snapshot = node.create_snapshot()
    node.start().wait_until_ready(300)
    set_rule(node, "block", bob)
    time.sleep(3)

    restore_directory(node, snapshot)

    node.start().wait_until_ready(300)
    assert_sender_is_blocked(node, peer, alice)


@pytest.mark.parametrize("is_offline", [False, True])
def test_revoked_token_lifts_no_block_at_an_emptied_node(cluster, is_offline):
    node, peer, alice, bob = start_pair(cluster)
    if is_offline:
        remove_secret(cluster, node)
    token = run_token_command(node, "--create", "leaked")
    set_rule(node, "block", bob)
    snapshot = snapshot_directory(node)
    run_token_command(node, "--revoke", "leaked")

    restore_directory(node, snapshot)
    node.restore_backup(None)
    node.start()
    time.sleep(3)  # The node reaches its hubs.
    rule = {"agent": None, "sender": bob, "access": "allow"}
    node.send_request("/v1/access-rules", rule, token=token)
    node.run_command(*RECOVER, *SECRET_OPTIONS * is_offline)

    assert_sender_is_blocked(node, peer, alice)


def test_block_survives_a_second_rotation_whose_secret_is_gone_before_the_first_link(cluster):
    node, peer, alice, bob = start_pair(cluster, has_proxies=True)
    remove_secret(cluster, node)
    snapshot = snapshot_directory(node)
    node.run_command(*KEEP_SECRET, *SECRET_OPTIONS)
    set_rule(node, "block", bob)

    restore_directory(node, snapshot)
    cluster.set_partition([node])
    node.start().run_command(*KEEP_SECRET, *SECRET_OPTIONS, "--timeout", "2s", check=False)
    cluster.unblock_paths()
    node.wait_for_state("alice", "needs_secret")
    time.sleep(4)  # The node reads its list and changes the key.
    node.run_command(*RECOVER, *SECRET_OPTIONS)

    assert_sender_is_blocked(node, peer, alice)


def test_replaced_default_token_changes_no_rule_at_an_emptied_node(cluster):
    node, _, _, bob = start_pair(cluster)
    remove_secret(cluster, node)
    token = run_token_command(node)
    snapshot = snapshot_directory(node)
    run_token_command(node, "--reset")
    node.call_api("/v1/access-rules")

    restore_directory(node, snapshot)
    node.restore_backup(None)
    rule = {"agent": None, "sender": bob, "access": "allow"}
    status, _ = node.start().send_request("/v1/access-rules", rule, token=token)

    assert_promise(status in (401, 503), f"status={status}")
