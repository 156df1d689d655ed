"""Limits of docs/guarantees.md that break a promise after a restore or without a hub."""

import time

import pytest

from harness.checks import assert_promise, wait_until
from harness.process import create_snapshots, kill_processes, start_processes
from test_access_key_changes import set_rule
from test_availability import start_pair
from test_earlier_recovery import start_with_mail_fence
from test_restored_nodes import restore_directory, snapshot_directory
from test_secret_files import REPLACE_SECRET

DAY_MS = 86_400_000


def consume_until_final(sender, recipient, message):
    """Return the final outcome of message."""

    def get_final_outcome():
        recipient.receive_messages(200)
        outcome = sender.get_outcome(message)
        return outcome if outcome["state"] != "pending" else None

    return wait_until(get_final_outcome, "the message has an outcome", 120)


def test_crash_of_a_node_and_its_view_hubs_fails_no_waiting_mail(cluster):
    sender, recipient, address = start_pair(cluster, 6)
    primary, backup_hub = cluster.get_view_hubs(cluster.hubs[0])
    message = sender.send_message("alice", address, "waiting")
    recipient.wait_for_inbox(1)
    backup = primary.create_backup()

    kill_processes([recipient, primary, backup_hub])
    primary.restore_backup(backup)
    start_processes([recipient, primary, backup_hub])

    outcome = consume_until_final(sender, recipient, message)
    assert_promise(outcome["state"] == "delivered", outcome)


@pytest.mark.known_bug("57.3")
def test_restore_of_four_cosigners_fails_no_mail_of_a_crashed_node(cluster):
    sender, recipient, address = start_pair(cluster, 6)
    primary, backup_hub = cluster.get_view_hubs(cluster.hubs[0])
    backups = {hub: hub.create_backup() for hub in cluster.hubs if hub not in (primary, backup_hub)}
    message = sender.send_message("alice", address, "waiting")
    recipient.wait_for_inbox(1)

    kill_processes([recipient, primary, *backups])
    for hub, backup in backups.items():
        hub.restore_backup(backup)
    start_processes([recipient, primary, *backups])

    outcome = consume_until_final(sender, recipient, message)
    assert_promise(outcome["state"] == "delivered", outcome)


@pytest.mark.known_bug("2.11")
def test_backup_from_before_the_first_transmission_fails_no_message(cluster):
    sender, recipient, address = start_with_mail_fence(cluster)
    sender.stop()
    cluster.set_partition([sender])
    message = sender.start().send_message("alice", address, "new")
    backup = sender.create_backup()
    recipient.stop()
    cluster.unblock_paths()
    sender.send_message("alice", sender.get_agent("alice")["address"], "lost in the restore")
    assert sender.receive_messages(60_000)

    sender.restore_backup(backup)
    assert sender.start().wait_for_state("alice", "attached", timeout=90)["fence"]
    recipient.start()

    outcome = consume_until_final(sender, recipient, message)
    assert_promise(outcome["state"] == "delivered", outcome)


@pytest.mark.known_bug("2.12")
def test_backup_from_before_a_clock_correction_fails_no_message(cluster):
    sender, recipient, address = start_pair(cluster, 2, clock_offset_file="clock-offset")
    sender.set_clock_offset(30 * DAY_MS)
    time.sleep(2)
    message = sender.send_message("alice", address, "waiting")
    backup = sender.create_backup()
    sender.set_clock_offset(0)
    recipient.wait_for_inbox(1)
    sender.send_message("alice", address, "lost in the restore")
    recipient.wait_for_inbox(2)

    sender.restore_backup(backup)
    sender.start().wait_for_state("alice", "attached", timeout=90)

    outcome = consume_until_final(sender, recipient, message)
    assert_promise(outcome["state"] == "delivered", outcome)


@pytest.mark.known_bug("39.2")
def test_message_of_another_backup_does_not_follow_a_later_one(cluster):
    sender, recipient, address = start_pair(cluster, 2, has_proxies=True)
    earlier_backup = sender.create_backup()
    cluster.set_partition([sender])
    message = sender.send_message("alice", address, "earlier")
    later_backup = sender.create_backup()
    sender.kill()
    sender.restore_backup(earlier_backup)
    cluster.unblock_paths()
    sender.start().wait_for_state("alice", "attached", timeout=90)
    sender.send_message("alice", address, "later")
    texts = []

    def receive_texts():
        texts.extend(recipient.receive_texts(200))
        return texts

    wait_until(lambda: "later" in receive_texts(), "the later message arrives", 120)

    sender.restore_backup(later_backup)
    sender.start()

    def is_finished():
        return "earlier" in receive_texts() or sender.get_outcome(message)["state"] == "failed"

    wait_until(is_finished, "the earlier message arrives or fails", 120)
    assert_promise(texts[-1] == "later", texts)


@pytest.mark.known_bug("39.3")
def test_accepted_untransmitted_message_is_delivered(cluster):
    sender, recipient, address = start_pair(cluster, 2, has_proxies=True)
    backup = sender.create_backup()
    cluster.set_partition([sender])
    message = sender.send_message("alice", address, "accepted")
    sender.kill()
    sender.restore_backup(backup)
    cluster.unblock_paths()

    sender.start().wait_for_state("alice", "attached", timeout=90)

    outcome = consume_until_final(sender, recipient, message)
    assert_promise(outcome["state"] == "delivered", f"{outcome} alerts={sender.list_alerts()}")


@pytest.mark.parametrize("is_cut_off_first", [False, True])
def test_confirmed_block_survives_a_restore_of_the_directory(cluster, is_cut_off_first):
    sender, recipient, address = start_pair(cluster, 2, has_proxies=True)
    snapshot = snapshot_directory(recipient)
    sender_address = sender.get_agent("alice")["address"]
    if is_cut_off_first:
        cluster.set_partition([recipient])
        rule = {"agent": None, "sender": sender_address, "access": "block"}
        assert recipient.send_request("/v1/access-rules", rule)[0] == 202
        assert "only local" in recipient.run_command("contact", "block", sender_address).stderr
        cluster.unblock_paths()
        wait_until(lambda: recipient.call_api("/v1/access-state")["is_confirmed"], "a confirmation")
    else:
        assert set_rule(recipient, "block", sender_address)
    recipient.kill()
    restore_directory(recipient, snapshot)
    recipient.start().wait_for_state("bob", "attached", timeout=90)

    message = sender.send_message("alice", address, "blocked")

    outcome = consume_until_final(sender, recipient, message)
    assert_promise(outcome.get("failure", {}).get("reason") == "blocked", outcome)


@pytest.mark.known_bug("7.11")
def test_failover_outlasts_the_notices(cluster):
    sender, recipient, address = start_pair(cluster, 4, notice_ttl="6s")
    cluster.hubs[0].kill()
    time.sleep(6)
    wait_until(lambda: recipient.call_api("/v1/status").get("acting_primary"), "a failover", 120)

    message = sender.send_message("alice", address, "second")

    assert_promise(recipient.poll_inbox(wait_ms=4000)["messages"], sender.get_outcome(message))


@pytest.mark.known_bug("7.11")
def test_restarted_cosigners_sign_while_one_of_five_hubs_is_down(cluster):
    home_hub, absent_hub, *cosigners = cluster.start_hubs(5)
    node = cluster.start_node("node", home_hub)
    absent_hub.kill()
    kill_processes(cosigners[:2])
    start_processes(cosigners[:2])

    result = node.run_command("agent", "create", "alice", "--timeout", "6s", check=False)

    assert_promise(result.returncode == 0, result.stderr)


@pytest.mark.known_bug("39.4")
def test_emptied_node_regains_a_frozen_agent(cluster):
    hub = cluster.start_hubs(2)[0]
    node = cluster.start_node("node", hub)
    address = node.create_agent("alice")["address"]
    snapshots = create_snapshots(cluster.processes)
    node.run_command(*REPLACE_SECRET)
    branch_snapshot = snapshot_directory(node)
    # A node signs a conflicting event only if no hub knows the first branch.
    kill_processes(cluster.processes)
    for process, snapshot in snapshots.items():
        restore_directory(process, snapshot, is_in_place=True)
    start_processes(cluster.processes)
    node.wait_for_state("alice", "attached", timeout=90)
    for _ in range(2):
        node.run_command("agent", "rotate", "alice")
    restore_directory(node, branch_snapshot)
    node.start()
    wait_until(lambda: cluster.resolve_address(address)["status"] == "duplicitous", "the fork")

    restore_directory(node, snapshots[node])
    node.restore_backup(None)
    hub.restore_backup(None)
    hub.start().wait_until_ready()
    node.start().wait_until_ready()

    assert cluster.resolve_address(address)["status"] == "duplicitous"
    agent = node.get_agent("alice")
    assert_promise(agent.get("address") == address, agent)
