"""A hub with a slow disk delays no mail, and an operator can drain a hub."""

import statistics
import time

from harness.checks import assert_promise, wait_until
from harness.slow_disk import delay_syncs

SYNC_SECONDS = 2


def start_group(cluster):
    home_hub = cluster.start_hubs(6)[0]
    sender, recipient = (cluster.start_node(name, home_hub) for name in ("sender", "recipient"))
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]

    def measure_delivery():
        start = time.monotonic()
        sender.send_message("alice", address, "hello")
        assert recipient.receive_texts(30_000) == ["hello"]
        return time.monotonic() - start

    measure_delivery()
    return home_hub, recipient, measure_delivery


def run_doctor(cluster, hub):
    return cluster.run_command("doctor", hub.directory, check=False).stdout


def get_acting_primary(node):
    return node.call_api("/v1/status").get("acting_primary")


def test_slow_disk_of_the_backup_delays_no_mail(cluster):
    home_hub, _, measure_delivery = start_group(cluster)
    _, backup = cluster.get_view_hubs(home_hub)
    with delay_syncs(backup, SYNC_SECONDS):
        median = statistics.median(measure_delivery() for _ in range(9))
        assert_promise(median < SYNC_SECONDS / 2, f"median={median}")

        def is_backup_named():
            measure_delivery()
            return f"slow: {backup.name}" in run_doctor(cluster, home_hub)

        wait_until(is_backup_named, "doctor names the backup")


def test_home_hub_with_a_slow_disk_is_replaced_until_it_is_healthy(cluster):
    home_hub, node, measure_delivery = start_group(cluster)
    with delay_syncs(home_hub, SYNC_SECONDS):
        wait_until(lambda: measure_delivery() and get_acting_primary(node), "a handover", 20)
        median = statistics.median(measure_delivery() for _ in range(9))
        assert_promise(median < SYNC_SECONDS / 2, f"median={median}")
        assert "its disk is slow" in run_doctor(cluster, home_hub)
        node.create_agent("carol")
        assert get_acting_primary(node)
    wait_until(lambda: not get_acting_primary(node), "the failback", 60)


def test_drained_hub_serves_no_node_until_it_is_undrained(cluster):
    home_hub, node, measure_delivery = start_group(cluster)
    assert "is drained" in cluster.run_command("hub", "drain", home_hub.directory).stdout
    assert "primary hub-0," not in cluster.run_command("hub", "status", home_hub.directory).stdout
    report = cluster.run_command("doctor", home_hub.directory, check=False).stdout
    assert "only the owner can access the secrets" in report

    home_hub.kill()
    home_hub.start().wait_until_ready()
    status = cluster.run_command("hub", "status", home_hub.directory, "--wait").stdout
    assert "drained, and serves no node" in status
    cluster.start_node("new", home_hub).create_agent("carol")
    node.run_command("agent", "rotate", "bob")
    measure_delivery()
    assert get_acting_primary(node)

    cluster.run_command("hub", "undrain", home_hub.directory)
    wait_until(lambda: not get_acting_primary(node), "the failback")
    measure_delivery()

    home_hub.stop()
    assert "will start drained" in cluster.run_command("hub", "drain", home_hub.directory).stdout
    home_hub.start().wait_until_ready()
    assert home_hub.call_api("/v1/status")["is_drained"]


def test_hub_of_a_pair_cannot_be_drained(cluster):
    hub = cluster.start_hubs(2)[0]
    result = cluster.run_command("hub", "drain", hub.directory, check=False)
    assert "fewer than three members" in result.stderr
    assert not hub.call_api("/v1/status")["is_drained"]
