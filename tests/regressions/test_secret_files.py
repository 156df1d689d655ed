"""Commands that must not lose a rotation secret, or mix the data of two nodes."""

import os
import shutil
import subprocess

import pytest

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
