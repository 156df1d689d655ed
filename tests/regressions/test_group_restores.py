"""Restores of a whole group, through the operator's commands."""

from harness.checks import wait_until
from harness.process import kill_processes, start_processes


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
