"""Publication, distribution and replacement of the federation file."""

import json
import shutil

import pytest

from harness.checks import wait_until
from harness.cluster import FEDERATION_FILE, KEY_OPTION
from harness.process import Process, kill_processes, start_processes


def read_version(directory):
    return json.loads((directory / FEDERATION_FILE).read_text())["version"]


def wait_for_version(hubs, version):
    wait_until(
        lambda: all(read_version(hub.directory) == version for hub in hubs),
        f"all hubs have version={version}",
    )


def test_partitioned_cosigner_does_not_permit_the_removal_of_a_hub_with_agents(cluster):
    home_hub = cluster.start_hubs(6, has_proxies=True)[0]
    view_hubs = cluster.get_view_hubs(home_hub)
    node = cluster.start_node("node", home_hub)
    cluster.set_partition([next(hub for hub in cluster.hubs if hub not in view_hubs)])
    node.create_agent("alice")
    cluster.sign_change("remove-hub", home_hub.name)
    result = cluster.run_command("federation", "publish", FEDERATION_FILE, check=False)
    assert "--abandon-agents" in result.stderr
    assert read_version(cluster.directory) == 1


@pytest.mark.parametrize("restore_kind", ["simultaneous", "new_hosts", "empty_new_hosts"])
def test_offline_node_gets_every_version_from_restored_hubs(cluster, restore_kind):
    hubs = cluster.start_hubs(3)
    node = cluster.start_node("node", hubs[0])
    node.stop()
    backups = {hub: hub.create_backup() for hub in hubs}
    for region in ["north", "east", "south"]:
        cluster.publish_change("set-location", hubs[0].name, "--region", region)
    wait_for_version(hubs, 4)
    for batch in [hubs] if restore_kind == "simultaneous" else [[hub] for hub in hubs]:
        kill_processes(batch)
        for hub in batch:
            hub.restore_backup(None if restore_kind == "empty_new_hosts" else backups[hub])
            if restore_kind != "simultaneous":
                shutil.rmtree(hub.directory / f"{FEDERATION_FILE}.history", ignore_errors=True)
        start_processes(batch)
        for hub in batch:
            hub.wait_until_ready()
    node.start()
    assert wait_until(lambda: read_version(node.directory) == 4, "version=4", is_required=False)


@pytest.mark.parametrize("change_count", [1, 2])
def test_installed_file_replaces_the_history_of_a_node_that_joined_later(cluster, change_count):
    hubs = cluster.start_hubs(2)
    for index in range(change_count):
        cluster.publish_change("set-location", hubs[0].name, "--region", f"region-{index}")
    node = cluster.start_node("node", hubs[0])
    node.stop()
    for name in [FEDERATION_FILE, KEY_OPTION[1]]:
        (cluster.directory / name).unlink()
    cluster.run_command("federation", "init", FEDERATION_FILE, *KEY_OPTION)
    cluster.sign_change("add-hub", *(hub.directory / "hub.json" for hub in hubs))
    shutil.copy(cluster.directory / FEDERATION_FILE, node.directory)
    assert node.start().call_api("/v1/status")["federation_version"] == 1

    result = cluster.run_command("federation", "fetch", FEDERATION_FILE, check=False)
    assert result.returncode == 1 and "none supplied a successor of version 1" in result.stderr


def test_doctor_reports_a_replaced_home_hub(cluster):
    home_hub = cluster.start_hubs(3)[0]
    node = cluster.start_node("node", home_hub)
    node.create_agent("alice")

    def run_doctor():
        return cluster.run_command("doctor", node.directory, check=False).stdout

    assert "was replaced" not in run_doctor()
    options = ("--name", home_hub.name, "--operator", home_hub.name)
    address = f"127.0.0.1:{cluster.allocate_port()}"
    cluster.run_command("hub", "init", "successor", *options, "--listen", address)
    cluster.publish_change("replace-hub", "successor/hub.json")

    wait_for_version([node], read_version(cluster.directory))
    assert "the home hub hub-0-replaced was replaced" in run_doctor()


def test_successor_takes_the_agents_of_a_hub_that_no_longer_runs(cluster):
    # The configured address of hub-0 would also apply to its successor.
    cluster.environment["ZOWEAVE_PEER_ADDRESSES"] = "{}"
    old_hub, peer_hub, *_ = cluster.start_hubs(4)
    node, peer = cluster.start_node("node", old_hub), cluster.start_node("peer", peer_hub)
    address = node.create_agent("alice")["address"]
    peer.create_agent("bob")
    successor = Process(cluster, "hub", "successor")
    cluster.run_command(
        "hub",
        "init",
        successor.directory,
        f"--name={old_hub.name}",
        f"--operator={old_hub.name}",
        f"--listen=127.0.0.1:{successor.link_port}",
        f"--admin-listen=127.0.0.1:{successor.http_port}",
    )
    invitation = successor.create_invitation()
    cluster.run_command("node", "fallback", "add", node.directory, "--invitation-file", invitation)

    old_hub.kill()
    cluster.publish_change("replace-hub", successor.directory / "hub.json")
    shutil.copy(cluster.directory / FEDERATION_FILE, successor.directory)
    successor.start().wait_until_ready()

    def has_moved():
        agent = node.get_agent("alice")
        return agent["witnessed"] and agent["tip"]["sequence_number"] >= 2

    wait_until(has_moved, "alice has moved", 120)
    cluster.publish_change("remove-hub", "hub-0-replaced", options=["--abandon-agents"])
    assert node.get_agent("alice")["address"] == address
    peer.send_message("bob", address, "hello")
    assert node.receive_texts(wait_ms=60_000) == ["hello"]
