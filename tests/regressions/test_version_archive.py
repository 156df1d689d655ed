"""The copies of earlier federation versions that a hub keeps outside its store."""

import shutil

from harness.checks import assert_promise, wait_until
from harness.cluster import FEDERATION_FILE
from harness.process import kill_processes, start_processes
from test_federation_changes import read_version, wait_for_version


def test_versions_from_before_the_archive_survive_a_restore_of_all_hubs(cluster):
    hubs = cluster.start_hubs(3)
    node = cluster.start_node("node", hubs[0])
    node.stop()
    backups = {hub: hub.create_backup() for hub in hubs}
    for region in ["north", "east"]:
        cluster.publish_change("set-location", hubs[0].name, "--region", region)
    wait_for_version(hubs, 3)
    for hub in hubs:
        hub.stop()
        # Release 0.2 wrote no archive, so this is a hub's state before its upgrade.
        shutil.rmtree(hub.directory / f"{FEDERATION_FILE}.history", ignore_errors=True)
        hub.start().wait_until_ready()

    kill_processes(hubs)
    for hub in hubs:
        hub.restore_backup(backups[hub])
    start_processes([*hubs, node])
    wait_until(lambda: read_version(node.directory) == 3, "version=3", 15, is_required=False)
    version = read_version(node.directory)
    assert_promise(version == 3, f"the node has version={version}, and the hubs have version=3")


def test_hub_archives_a_version_that_it_regains_from_a_peer(cluster):
    hubs = cluster.start_hubs(3)
    backup = hubs[0].create_backup()
    for region in ["north", "east"]:
        cluster.publish_change("set-location", hubs[0].name, "--region", region)
    wait_for_version(hubs, 3)
    hubs[0].restore_backup(backup)
    archive_directory = hubs[0].directory / f"{FEDERATION_FILE}.history"
    shutil.rmtree(archive_directory)
    hubs[0].start()
    wait_until((archive_directory / "2.json").exists, "version=2 is archived")
