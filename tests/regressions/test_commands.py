"""`init`, `backup verify` and other commands, and the files that they write."""

import json
import subprocess
import time

import pytest

from harness.checks import wait_until
from harness.cluster import FEDERATION_FILE
from harness.process import kill_processes

HUB_OPTIONS = ("--name", "hub", "--operator", "operator", "--address")


def test_ipv6_address_selects_an_ipv6_listener(cluster):
    cluster.run_command("hub", "init", "hub", *HUB_OPTIONS, "[::1]:7410")
    assert 'listen = "[::]:7410"' in (cluster.directory / "hub/hub.toml").read_text()


@pytest.mark.parametrize("system_call", ["write", "fsync", "fdatasync"])
def test_killed_init_can_be_repeated(cluster, system_call):
    for call_number in range(1, 100):
        directory = cluster.directory / f"hub-{call_number}"
        arguments = ["hub", "init", directory, *HUB_OPTIONS, "127.0.0.1:7410"]
        injection = f"inject={system_call}:signal=KILL:when={call_number}"
        command = ["strace", "-f", "-e", injection, cluster.binary, *arguments]
        if subprocess.run(command, capture_output=True, env=cluster.environment).returncode == 0:
            break
        if not (directory / "hub.toml").exists():
            cluster.run_command(*arguments)
        assert [path.stat().st_size for path in directory.glob("secrets/[ah]*")] == [65, 65]
        cluster.run_command("backup", "verify", directory / "data")
    assert 1 < call_number < 99


def test_init_refuses_an_empty_secret(cluster):
    invitation = cluster.start_hubs(2)[0].create_invitation()
    (cluster.directory / "node/secrets").mkdir(parents=True)
    (cluster.directory / "node/secrets/rotation.secret").touch()
    options = ("--federation", FEDERATION_FILE, "--invitation-file", invitation)
    assert "is empty" in cluster.run_command("node", "init", "node", *options, check=False).stderr


@pytest.mark.parametrize("field", ["owner", "created_at"])
def test_verify_detects_a_damaged_manifest(cluster, field):
    paths = [cluster.create_hub().create_backup() / "backup.json" for _ in range(2)]
    cluster.run_command("backup", "verify", paths[0].parent)
    manifest, other_manifest = (json.loads(path.read_text()) for path in paths)
    paths[0].write_text(json.dumps({**manifest, field: other_manifest[field]}))
    result = cluster.run_command("backup", "verify", paths[0].parent, check=False)
    assert result.returncode == 1 and "checksum" in result.stderr


def test_creation_ends_at_its_timeout_while_no_hub_answers(cluster):
    hubs = cluster.start_hubs(2)
    node = cluster.start_node("node", hubs[0])
    kill_processes([node, *hubs])
    node.start()
    start_time = time.monotonic()
    assert node.run_command("agent", "create", "alice", "--timeout", "1s", check=False).returncode
    assert time.monotonic() - start_time < 7


def test_files_outside_the_store_have_only_fields_that_earlier_releases_accept(cluster):
    hubs = cluster.start_hubs(2)
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    node.run_command("agent", "move", "alice", "--invitation-file", hubs[1].create_invitation())
    cluster.publish_change("set-address", hubs[1].name, f"localhost:{hubs[1].link_port}")
    path = node.directory / FEDERATION_FILE
    wait_until(lambda: json.loads(path.read_text())["version"] == 2, "the node has version=2")
    assert "locations" not in json.loads(path.read_text())
    lines = (node.directory / "secrets/rotation.journal").read_text().splitlines()
    assert {key for line in lines for key in json.loads(line)} == {"event", "invitation"}
