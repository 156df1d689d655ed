"""`zoweave upgrade` on processes of release 0.3."""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import httpx
import pytest

from a2a_deployment import build_call, build_message, stop_process
from harness.checks import wait_until
from harness.cluster import BINARY
from harness.upgrade import (
    Traffic,
    format_time,
    get_release,
    install_release,
    run_upgrade_command,
    schedule_upgrade,
    set_switch_time,
    wait_for_release,
)
from plain_a2a_agent import PlainAgent


def start_federation(cluster, hub_count, node_count, has_proxies=False):
    cluster.select_release("0.3")
    hubs = cluster.start_hubs(hub_count, has_proxies)
    nodes = [cluster.start_node(f"node-{index}", hubs[index]) for index in range(node_count)]
    for node in nodes:
        node.create_agent("app")
    return hubs, nodes, cluster.binary


def upgrade_late(processes):
    for process in processes:
        process.stop()
        process.start()


@pytest.mark.parametrize("late_count", [0, 1, 2])
def test_others_do_not_wait_for_late_operators_who_lose_nothing(cluster, late_count):
    hubs, nodes, previous_binary = start_federation(cluster, 6, 6)
    count = 6 - late_count
    punctual, late = hubs[:count] + nodes[:count], hubs[count:] + nodes[count:]
    workers = {node: node.create_agent("worker")["address"] for node in nodes}
    install_release(punctual, previous_binary)
    tasks = {node: nodes[0].open_task("worker", workers[node], "task") for node in nodes[1:]}
    traffic = Traffic(dict.fromkeys(nodes, nodes))

    switch_time = time.time() + 5
    for index, process in enumerate(punctual):
        # As with clocks that are up to 4 s apart.
        set_switch_time(process, switch_time + index * 3 % 5)
    wait_for_release(punctual, "0.4")
    flows = [(source.name, target.name) for source in nodes[:count] for target in nodes[:count]]
    start_time = time.time()
    wait_until(lambda: traffic.has_arrivals(flows, start_time), "mail flows again", 90)

    upgrade_late(late)
    assert traffic.finish() == {}
    for node, task in tasks.items():
        assert node.receive_texts(agents=["worker"]) == ["task"]
        assert node.update_task("worker", task, "result", state="completed")[0] < 300
        assert nodes[0].get_task("worker", task, 30_000)["state"] == "completed"
    for node in nodes:
        assert node.list_alerts() == []
        assert node.get_agent("app")["fence"] == 0


def test_node_of_a_late_hub_fails_over_and_keeps_its_session_log(cluster):
    hubs, (node, peer), previous_binary = start_federation(cluster, 6, 2)
    # Only a backup whose supervised process has installed the log can take over.
    install_release([*hubs[1:], node, peer], previous_binary)
    cluster.binary = previous_binary
    upgrade_late(hubs[:1])
    cluster.run_command("hub", "status", hubs[0].directory, "--wait")
    cluster.binary = str(BINARY)
    address = node.wait_for_state("app", "attached")["address"]
    peer.send_message("app", address, "before")
    node.wait_for_inbox(1)
    backup = node.create_backup()
    assert node.receive_texts() == ["before"]

    switch_time = time.time() + 8
    for process in [*hubs[1:], node, peer]:
        set_switch_time(process, switch_time)
    wait_for_release([*hubs[1:], node, peer], "0.4")
    peer.send_message("app", address, "after")
    assert node.receive_texts(60_000) == ["after"]

    # Only the log that the backup inherited says that "before" has run.
    node.restore_backup(backup)
    node.start()
    upgrade_late(hubs[:1])
    assert node.wait_for_state("app", "attached", timeout=60)["fence"] > 0
    peer.send_message("app", address, "last")
    assert node.receive_texts(60_000) == ["last"]


def test_new_backup_of_a_late_hub_completes_its_copy_before_it_switches(cluster):
    hubs, (node, peer), previous_binary = start_federation(cluster, 6, 2, has_proxies=True)
    home, cosigners = hubs[0], hubs[1:]
    # Without proxies, a stopped backup refuses the late hub's dials, and is replaced at once.
    home.write_configuration(hubs)
    upgrade_late([home])
    home.wait_until_ready()
    install_release([*cosigners, node, peer], previous_binary)
    address = node.wait_for_state("app", "attached")["address"]
    peer.send_message("app", address, "before")
    assert node.receive_texts(60_000) == ["before"]
    for process in [node, peer]:
        set_switch_time(process, time.time())
    wait_for_release([node, peer], "0.4")

    # The backup's clock is ahead. Its successor requests the log on a link that it has dialed.
    _, backup = cluster.get_view_hubs(home)
    others = [hub for hub in cosigners if hub is not backup]
    cluster.network.blocked_pairs = {(hub.name, target.name) for hub in others for target in hubs}
    set_switch_time(backup, time.time())
    wait_until(lambda: cluster.get_view_hubs(home)[1] in others, "the backup is replaced", 60)
    for hub in others:
        set_switch_time(hub, time.time())
    pattern = "to copy a session log|for the upgrade"
    wait_until(
        lambda: all(re.search(pattern, hub.read_log()) for hub in others),
        "each hub's switch has begun",
        60,
    )
    cluster.unblock_paths()
    wait_for_release(cosigners, "0.4")
    peer.send_message("app", address, "after")
    assert node.receive_texts(60_000) == ["after"]


def test_hubs_that_restart_after_the_switch_still_wait_for_an_absent_one(cluster):
    hubs, (node,), previous_binary = start_federation(cluster, 6, 1)
    install_release([*hubs[:5], node], previous_binary)
    switch_time = time.time() + 8
    for process in [*hubs[:5], node]:
        set_switch_time(process, switch_time)
    wait_for_release([*hubs[:5], node], "0.4")
    node.wait_for_state("app", "attached", timeout=60)
    for process in [node, *hubs[:5]]:
        process.kill()
    for process in [*hubs[:5], node]:
        process.start()
    # Any of these starts could be a rollback in place.
    assert not node.wait_for_state("app", "attached", timeout=8, is_required=False)


def test_invalid_schedule_changes_nothing(cluster):
    _, (node,), previous_binary = start_federation(cluster, 2, 1)
    future = format_time(time.time() + 3600)
    for switch_time, binary, expected in [
        ("2099-01-31T09:00", previous_binary, "expected a date, a time and a zone"),
        ("2020-01-31T09:00+01:00", previous_binary, "2020-01-31T08:00:00Z is in the past"),
        (future, BINARY, "a store of format 3 needs zoweave 0.3.x"),
        (future, "missing", "--previous-binary missing cannot be used: No such file"),
        (future, "federation.json", "--previous-binary federation.json cannot be used"),
    ]:
        options = ("--at", switch_time, "--previous-binary", binary)
        result = run_upgrade_command(node, "schedule", *options, check=False)
        assert result.returncode != 0
        assert expected in result.stderr
        assert "no upgrade is scheduled" in run_upgrade_command(node, "status", check=False).stderr
    assert list(node.directory.glob("upgrade/*")) == []

    schedule_upgrade(node, time.time() + 3600, "--previous-binary", previous_binary)
    assert "restart the process" in run_upgrade_command(node, "status", check=False).stderr
    assert get_release(node) == "0.3"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a directory to another user")
@pytest.mark.parametrize("owned_path", [".", "upgrade"])
@pytest.mark.parametrize("command", ["status", "run"])
def test_root_runs_no_binary_that_the_service_could_write(cluster, owned_path, command):
    _, (node,), previous_binary = start_federation(cluster, 2, 1)
    schedule_upgrade(node, time.time() + 3600, "--previous-binary", previous_binary)
    node.stop()
    (node.directory / "upgrade/zoweave").write_text("#!/bin/sh\ntouch executed\n")
    os.chown(node.directory / owned_path, 12345, 12345)

    cluster.binary = str(BINARY)
    result = cluster.run_command("node", command, node.directory, check=False)
    assert not (cluster.directory / "executed").exists()
    assert "the user with id 12345 can replace it" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="the check applies only to root")
def test_root_runs_no_binary_in_its_directory_that_a_group_can_write(cluster):
    _, (node,), previous_binary = start_federation(cluster, 2, 1)
    schedule_upgrade(node, time.time() + 3600, "--previous-binary", previous_binary)
    node.stop()
    (node.directory / "upgrade/zoweave").write_text("#!/bin/sh\ntouch executed\n")
    node.directory.chmod(0o770)

    cluster.binary = str(BINARY)
    result = cluster.run_command("node", "status", node.directory, check=False)
    assert not (cluster.directory / "executed").exists()
    assert "users other than root can replace it" in result.stderr


def test_schedule_survives_restarts_and_leaves_a_way_back(cluster):
    hubs, (node,), previous_binary = start_federation(cluster, 2, 1)
    address = node.get_agent("app")["address"]
    install_release([*hubs, node], previous_binary)
    node.send_message("app", address, "waiting")
    node.wait_for_inbox(1)
    # Commands for a directory that awaits its switch run in the previous release.
    assert "capabilities" not in cluster.run_command("node", "status", node.directory).stdout

    for signal_number, expected in [(signal.SIGTERM, 0), (signal.SIGINT, 0), (signal.SIGKILL, -9)]:
        supervisor, stop_count = node.child, node.read_log().count("node stopped")
        node.stop(signal_number)
        assert supervisor.returncode == expected
        wait_until(lambda count=stop_count: node.read_log().count("node stopped") > count, "stop")
        assert get_release(node.start()) == "0.3"

    run_upgrade_command(node, "schedule", "--at", "2099-01-31T10:00+01:00")
    assert "runs until 2099-01-31T09:00:00Z" in run_upgrade_command(node, "status").stdout
    set_switch_time(node, time.time() + 5)
    run_upgrade_command(node, "postpone")
    time.sleep(6)
    assert get_release(node) == "0.3"

    # The node is down at the time.
    node.stop()
    switch_time = time.time() + 5
    for process in [*hubs, node]:
        set_switch_time(process, switch_time)
    wait_for_release(hubs, "0.4")
    for _ in range(2):
        node.kill()
        assert get_release(node.start()) == "0.4"
    assert "this release's format" in run_upgrade_command(node, "status").stdout
    assert node.receive_texts(60_000) == ["waiting"]

    # All go back to the snapshots that the switch has left.
    cluster.binary = str(shutil.copy(node.directory / "upgrade/zoweave", cluster.directory))
    for process in [node, *hubs]:
        process.restore_backup(process.directory / "data/before-upgrade")
    for process in [*hubs, node]:
        assert get_release(process.start()) == "0.3"
    assert node.get_agent("app")["address"] == address
    node.wait_for_inbox(1)


def test_gateways_of_0_3_outlast_the_switch_and_are_restarted_one_by_one(cluster):
    hubs, nodes, previous_binary = start_federation(cluster, 2, 2)
    install_release(hubs + nodes, previous_binary)
    agent_port, port = cluster.allocate_port(), cluster.allocate_port()
    cluster.resources.callback(PlainAgent(agent_port).stop)
    arguments = [
        ["connect", "app", nodes[1].get_agent("app")["address"], f"--listen=127.0.0.1:{port}"],
        ["expose", "app", f"http://127.0.0.1:{agent_port}", "--allow-all"],
    ]

    def start_gateway(index):
        command = [BINARY, "a2a", *arguments[index], "--node", nodes[index].directory]
        gateway = subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE)
        cluster.resources.enter_context(gateway)
        cluster.resources.callback(gateway.kill)
        assert gateway.stdout.readline()
        return gateway

    def call_method(method, parameters):
        url, body = f"http://127.0.0.1:{port}", build_call(method, parameters)
        return httpx.post(url, json=body, timeout=60, trust_env=False).json()["result"]

    gateways = [start_gateway(index) for index in range(2)]
    for gateway, node in zip(gateways, nodes, strict=True):
        assert Path(f"/proc/{gateway.pid}/exe").samefile(node.directory / "upgrade/zoweave")
    call_method("SendMessage", build_message("INPUT_REQUIRED"))
    switch_time = time.time() + 5
    for process in hubs + nodes:
        set_switch_time(process, switch_time)
    wait_for_release(hubs + nodes, "0.4")

    for index in [None, 0, 1]:
        if index is not None:
            stop_process(gateways[index])
            start_gateway(index)
        state = call_method("GetTask", {"id": "task"})["status"]["state"]
        assert state == "TASK_STATE_INPUT_REQUIRED"
    task = call_method("SendMessage", build_message("COMPLETED", is_follow_up=True))["task"]
    assert task["status"]["state"] == "TASK_STATE_COMPLETED"
