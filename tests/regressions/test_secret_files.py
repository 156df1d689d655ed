"""Commands that must not lose a rotation secret, or mix the data of two nodes."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.checks import assert_promise, wait_until

REPLACE_SECRET = ("agent", "rotate", "--all", "--emergency", "--replace-secret")


def remove_secret(cluster, node):
    cluster.run_command("node", "export-secret", node.directory, f"{node.name}.secret", "--remove")


def test_export_includes_a_secret_that_was_added_during_its_prompt(cluster, tmp_path):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    prompt, secret_file = tmp_path / "prompt", tmp_path / "secret.age"
    os.mkfifo(prompt)
    command = [cluster.binary, "node", "export-secret", node.directory, secret_file]

    with (
        subprocess.Popen([*command, "--encrypt", "--remove", "--passphrase-file", prompt]),
        prompt.open("w") as prompt_file,
    ):
        node.run_command(*REPLACE_SECRET)
        prompt_file.write("passphrase")

    (tmp_path / "passphrase").write_text("passphrase")
    options = ("--secret-file", secret_file, "--passphrase-file", "passphrase")
    rotation = node.run_command("agent", "rotate", "alice", *options, check=False)
    assert rotation.returncode == 0, rotation.stderr
    assert not (node.directory / "secrets" / "rotation.secret").exists()


@pytest.mark.parametrize("case", ["snapshot", "offline", "offline_without_tags", "lost_data"])
def test_restore_accepts_only_the_nodes_own_backup(cluster, case):
    hub = cluster.start_hubs(2)[0]
    nodes, backups = [cluster.start_node(name, hub) for name in ("own", "other")], []
    for node in nodes:
        node.create_agent(node.name)
        node.stop()
        if case == "snapshot":
            backups.append(node.create_snapshot() / "data")
            continue
        remove_secret(cluster, node)
        if case == "offline_without_tags":
            (node.directory / "secrets" / "rotation.tags").unlink(missing_ok=True)
        backups.append(node.create_backup())
        if case == "lost_data":
            shutil.rmtree(node.directory / "data")

    restore = cluster.run_command("node", "restore", nodes[0].directory, backups[1], check=False)

    assert restore.returncode == 1
    assert "another rotation secret" in restore.stderr
    nodes[0].restore_backup(backups[0])
    nodes[0].start().wait_for_state("own", "attached")


@pytest.mark.parametrize("lost_path", ["data", "secrets/rotation.journal"])
def test_restore_accepts_a_backup_whose_secret_an_earlier_release_replaced(cluster, lost_path):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    remove_secret(cluster, node)
    backup = node.create_backup()
    node.run_command(*REPLACE_SECRET, "--secret-file", "node.secret")
    node.stop()
    # Releases before 0.3 wrote neither file.
    for name in ("rotation.tags", "revocation.journal"):
        (node.directory / "secrets" / name).unlink()
    (node.directory / lost_path).rename(cluster.directory / "lost")

    restore = cluster.run_command("node", "restore", node.directory, backup, check=False)

    assert restore.returncode == 0, restore.stderr


def test_emptied_node_accepts_only_its_own_secret(cluster):
    hub = cluster.start_hubs(2)[0]
    own, other = (cluster.start_node(name, hub) for name in ("own", "other"))
    for node in (own, other):
        node.create_agent(node.name)
        remove_secret(cluster, node)
    own.restore_backup(None)
    command = ("agent", "recover", "--all", "--secret-file")

    result = own.start().run_command(*command, "other.secret", check=False)
    assert result.returncode != 0
    assert "another node's" in result.stderr

    own.run_command(*command, "own.secret")
    own.wait_for_state("own", "attached")
    assert "id" not in own.get_agent("other")


def test_node_without_journals_prefers_the_agents_of_its_newest_secret(cluster):
    node = cluster.start_node("node", cluster.start_hubs(3)[0])
    node.create_agent("alice")
    copy = cluster.copy_process(node, "copy")
    node.run_command(*REPLACE_SECRET)
    expected_id = node.create_agent("carol")["id"]
    copy.start().create_agent("carol")
    copy.stop()
    node.restore_backup(None)
    for path in node.directory.glob("secrets/*.journal"):
        path.unlink()

    node.start()

    wait_until(lambda: "id" in node.get_agent("carol"), "the node regains carol")
    assert node.get_agent("carol")["id"] == expected_id


def test_restore_refuses_the_snapshot_of_another_hub_or_kind_of_process(cluster):
    hubs = cluster.start_hubs(2)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    for process in (node, *hubs):
        process.stop()
    for source in (node, hubs[0]):
        snapshot = source.create_snapshot() / "data"
        for target in (node, *hubs):
            command = (target.role, "restore", target.directory, snapshot)
            result = cluster.run_command(*command, check=False)
            assert (result.returncode == 0) == (target is source), (source.name, target.name)


def test_failed_reset_retains_the_default_token(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.stop()
    command = [cluster.binary, "node", "token", node.directory, "--reset"]
    script = 'trap "" XFSZ; ulimit -f 0; exec "$@"'

    assert subprocess.run(["sh", "-c", script, "sh", *command], capture_output=True).returncode == 1

    assert (node.directory / "secrets/api.token").exists()
    node.start().create_agent("alice")


@pytest.mark.known_bug("22.6")
def test_restore_refuses_another_hubs_snapshot_of_an_earlier_release(cluster, tmp_path):
    hub = cluster.start_hubs(2)[0]
    hub.stop()
    archive = Path(__file__).parents[2] / "crates/cli/tests/fixtures/store-format-2-backups.tar.gz"
    subprocess.run(["tar", "xof", archive, "-C", tmp_path], check=True)
    snapshot = tmp_path / "backups/hub-0"
    (snapshot / "backup.json").unlink()

    result = cluster.run_command("hub", "restore", hub.directory, snapshot, check=False)

    assert_promise(result.returncode == 1, "the restore accepted another hub's snapshot")
