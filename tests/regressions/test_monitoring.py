"""What a hub or a node tells its operator."""

import time

from harness.checks import wait_until
from harness.process import kill_processes
from harness.volume import Volume


def list_alert_details(hubs, kind):
    return [
        alert["detail"]
        for hub in hubs
        if hub.child
        for alert in hub.list_alerts()
        if alert["kind"] == kind
    ]


def wait_for_acting_primary(cluster, node):
    name = wait_until(lambda: node.call_api("/v1/status").get("acting_primary"), "a failover", 60)
    return next(hub for hub in cluster.hubs if hub.name == name)


def test_stalled_rotation_blames_only_the_stopped_cosigners(cluster):
    hubs = cluster.start_hubs(6)
    view_hubs = cluster.get_view_hubs(hubs[0])
    node = cluster.start_node("node", hubs[0])
    node.create_agent("alice")
    kill_processes([hub for hub in hubs if hub not in view_hubs][:3])
    node.run_command("agent", "rotate", "alice", "--timeout", "6s", check=False)

    def has_expected_finding():
        findings = hubs[0].call_api("/v1/status")["findings"]
        return any("2 of 5 cosigners sign" in finding["message"] for finding in findings)

    assert wait_until(has_expected_finding, "two cosigners sign", 20, is_required=False)


def test_mailbox_keeps_its_size_and_age_through_a_failback(cluster):
    hubs = cluster.start_hubs(4)
    view_hubs = cluster.get_view_hubs(hubs[0])
    recipient = cluster.start_node("recipient", hubs[0])
    sender = cluster.start_node("sender", next(hub for hub in hubs if hub not in view_hubs))
    bob = recipient.create_agent("bob")
    sender.create_agent("alice")
    hubs[0].stop()
    primary = wait_for_acting_primary(cluster, recipient)
    recipient.stop()
    for index in range(4):
        sender.send_message("alice", bob["address"], str(index))

    def get_agent(hub):
        return hub.call_api(f"/v1/agents/{bob['id']}")

    wait_until(lambda: get_agent(primary)["mailbox"]["envelope_count"] == 4, "4 envelopes wait")
    session_state = get_agent(primary)["is_attached"]
    time.sleep(3)
    failback_time_ms = time.time() * 1000
    hubs[0].start().wait_until_ready()
    cluster.get_view_hubs(hubs[0])
    wait_until(
        lambda: not primary.call_api("/v1/status")["backlog"]["total"]["envelope_count"],
        "the mailbox is forwarded",
        60,
    )
    time.sleep(5)  # The sender resends meanwhile.
    mailbox = get_agent(hubs[0])["mailbox"]
    has_original_age = mailbox["oldest_stored_at"] < failback_time_ms
    assert (session_state, mailbox["envelope_count"], has_original_age) == (False, 4, True)
    sender.stop()
    recipient.start().wait_for_inbox(4)


def test_each_absent_hub_has_its_own_failover_alert(cluster):
    hubs = cluster.start_hubs(6, notice_ttl="60s")
    nodes = {hub: cluster.start_node(f"node-{hub.name}", hub) for hub in hubs}
    for node in nodes.values():
        node.create_agent("alice")

    def find_hubs_with_common_backup():
        backups = {hub: cluster.get_view_hubs(hub)[1] for hub in hubs}
        groups = [[hub for hub in hubs if backups[hub] is backup] for backup in hubs]
        return next((group[:2] for group in groups if len(group) > 1), None)

    restart_order = iter(hubs * 2)
    while not (absent_hubs := find_hubs_with_common_backup()):
        hub = next(restart_order)
        hub.stop()
        hub.start().wait_until_ready()
    for hub in absent_hubs:
        hub.kill()
        wait_for_acting_primary(cluster, nodes[hub])
        assert wait_until(
            lambda name=hub.name: name in str(list_alert_details(hubs, "failover")),
            "the alert",
            is_required=False,
        )


def test_acting_primary_raises_the_alert_for_a_restored_node(cluster):
    hubs = cluster.start_hubs(4)
    node = cluster.start_node("node", hubs[0])
    address = node.create_agent("alice")["address"]
    node.create_agent("bob")
    backup = node.create_backup()
    node.send_message("bob", address, "text")
    assert node.receive_texts(30_000) == ["text"]
    node.restore_backup(backup)
    hubs[0].kill()
    node.start().wait_for_state("alice", "awaiting_notice", timeout=60)
    details = wait_until(lambda: list_alert_details(hubs, "restored"), "the alert", 15, False)
    assert "a node of hub-0" in str(details)


def test_simultaneous_refusals_raise_one_alert_per_limit(cluster):
    hub = cluster.start_hubs(2)[0]
    hub.stop()
    hub.environment["ZOWEAVE_RATE_LIMITS"] = (
        "{ agents_per_second = 1, agent_burst = 4, rotations_per_second = 1, rotation_burst = 1 }"
    )
    hub.start().wait_until_ready()
    node = cluster.start_node("node", hub)
    names = [f"agent-{index}" for index in range(4)]
    node.run_command("agent", "create", *names)
    items = [{"name": f"excess-{index}"} for index in range(20)]
    node.call_api("/v1/batch/agents?wait_ms=0", {"items": items})
    node.run_command("agent", "rotate", *names, "--timeout", "1ms", check=False)
    wait_until(lambda: len(hub.call_api("/v1/status")["refusal_counts"]) == 2, "both refusals")
    node.kill()  # A later refusal would raise the second alert.
    assert len(list_alert_details([hub], "limit_reached")) == 2


def test_removed_hub_is_not_ready(cluster):
    hub = cluster.start_hubs(3)[0]
    cluster.publish_change("remove-hub", hub.name)
    wait_until(lambda: hub.call_api("/v1/status")["is_removed"], "the hub is removed")
    assert hub.send_request("/readyz")[0] == 503


def test_metrics_report_a_full_disk(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    Volume(node, 16).limit_free_space(0)

    def is_rotation_refused():
        body = {"emergency": True, "replace_secret": False}
        path = "/v1/agents/alice/rotations?wait_ms=1000"
        return any(
            node.send_request(path, body) and node.send_request("/v1/status")[0] != 200
            for _ in range(20)
        )

    wait_until(is_rotation_refused, "a write fails", 60)
    status, text = node.send_request("/metrics")
    assert status == 200
    assert "zoweave_disk_available_bytes " in text and "zoweave_ready 0" in text
