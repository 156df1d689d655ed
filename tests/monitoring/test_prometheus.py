"""Each shipped rule and dashboard query, in a Prometheus that scrapes real processes."""

import json
import math
import re
import subprocess
from contextlib import suppress

import pytest

from deployment import (
    DASHBOARD,
    RULES,
    Deployment,
    call_node,
    claim_message,
    reserve_address,
    restore_old_state,
    send_text,
)
from federation import EXECUTABLE, run_zoweave, wait_until
from prometheus import Prometheus

# No test can reach these thresholds. All else in the rules is as shipped.
SCALED_THRESHOLDS = {
    "zoweave_disk_size_bytes < 0.1": "zoweave_disk_size_bytes < 1",
    "zoweave_hub_queued_envelopes > 100000": "zoweave_hub_queued_envelopes > 0",
    '{event="refused"}[5m]) > 1': '{event="refused"}[5m]) > 0',
    "time_left_seconds < 12600": "time_left_seconds < 86400",
    "oldest_age_seconds > 300": "oldest_age_seconds > 0",
    "oldest_age_seconds > 900": "oldest_age_seconds > 0",
}


def scale_thresholds(rules: str) -> str:
    for shipped, scaled in SCALED_THRESHOLDS.items():
        assert shipped in rules
        rules = rules.replace(shipped, scaled)
    return rules


def list_queries_without_value(prometheus: Prometheus) -> list[str]:
    text = DASHBOARD.replace("$__rate_interval", "10m").replace("$instance", ".*")
    panels = json.loads(text)["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    assert queries
    return [
        query
        for query in queries
        if not any(math.isfinite(float(item["value"][1])) for item in prometheus.run_query(query))
    ]


def test_real_faults_activate_every_rule_and_fill_every_panel(
    deployment: Deployment, monkeypatch: pytest.MonkeyPatch
) -> None:
    hubs, stack = deployment.hubs, deployment.stack
    hubs[0].restart_with("rate_limits = { agent_burst = 1, agents_per_second = 1 }")
    hubs[1].restart_with("quotas = { mailbox_bytes = 50000 }")
    hubs[2].restart_with("clock_offset_file = 'offset'")
    alice, _ = deployment.start_node(0, "alice")
    monkeypatch.setenv("ZOWEAVE_ALERT_WEBHOOK", f"http://{reserve_address(stack)}")
    bob, bob_address = deployment.start_node(1, "bob")
    prometheus = Prometheus(deployment, [*hubs, alice, bob], scale_thresholds(RULES))
    tested_rules = {"ZoweaveDiskLow", "ZoweaveNoticesExpiring"}
    wait_until(lambda: prometheus.list_active_rules() == tested_rules)

    def wait_for_rules(*names: str) -> None:
        expected = {f"Zoweave{name}" for name in names}
        tested_rules.update(expected)

        def has_seen_all() -> bool:
            expected.difference_update(prometheus.list_active_rules())
            return not expected

        with suppress(AssertionError):
            wait_until(has_seen_all)
        assert not expected, "these rules stayed inactive"

    send_text(alice, "alice", bob_address, "hello")
    call_node(bob, "inbox/reject", claim_message(bob))
    wait_for_rules("MessagesFailing", "DeadLetters")
    restore_old_state(bob, "bob")
    wait_for_rules("NodeRestored", "WebhookFailing")

    (bob.directory / "secrets/rotation.secret").unlink()
    bob.restore_data_from(bob.directory / "backup-0")
    for text in ("queued", "x" * 60_000):
        send_text(alice, "alice", bob_address, text)
    wait_for_rules("AgentsBlocked", "BacklogGrowing", "EnvelopesRefused", "MessagesDelayed")

    deployment.fork_key_log(alice, "alice")
    creation = subprocess.Popen([EXECUTABLE, "agent", "create", *"xyz", "--node", alice.directory])
    stack.callback(stack.enter_context(creation).kill)
    wait_for_rules("IdentityIncident", "LimitReached")

    hubs[3].kill()
    run_zoweave("hub", "restore", hubs[3].directory, "--empty")
    delay_syncs = ("strace", "-Dfqo/dev/null", "-efdatasync", "-einject=fdatasync:delay_exit=300ms")
    hubs[3].start(*delay_syncs)
    wait_until(hubs[3].is_current)
    (hubs[2].directory / "offset").write_text("600000")
    carol, _ = deployment.start_node(3, "carol")
    dave, dave_address = deployment.start_node(1, "dave")
    send_text(carol, "carol", dave_address, "first contact")
    claim_message(dave)
    wait_for_rules("HubRestored", "SlowDisk", "ClockRejected", "NoSpareCosigner", "QuorumLost")

    for process in (bob, dave, hubs[1]):
        process.kill()
    send_text(carol, "carol", dave_address, "for a dead hub")
    wait_for_rules("Down", "PeerDelayed")
    assert list_queries_without_value(prometheus) == []

    hubs[1].start()
    wait_until(hubs[1].is_current)
    hubs[0].kill()
    wait_for_rules("Failover")
    recipient = run_zoweave("backup", "keygen", deployment.directory / "backup.key").strip()
    # The hub has no credentials, so each backup fails.
    with (hubs[0].directory / "hub.toml").open("a") as config:
        config.write(
            f"[backup]\nurl = 's3://bucket'\nendpoint = 'http://{reserve_address(stack)}'\n"
            f"recipients = ['{recipient}']\ninterval = '1s'\n"
        )
    run_zoweave(
        *("node", "replica", "add", alice.directory, deployment.directory / "standby", "--name=b"),
        *(f"--{option}={reserve_address(stack)}" for option in ("address", "own-address")),
    )
    wait_for_rules("StandbyMissing")
    for hub in hubs:
        hub.kill()
    alice.kill()
    hubs[0].start()
    restart = subprocess.Popen([EXECUTABLE, "node", "run", alice.directory])
    stack.callback(stack.enter_context(restart).kill)
    wait_for_rules("NotReady", "NoPrimary", "ReplicaWaiting", "BackupOverdue")
    assert tested_rules == set(re.findall(r"alert: (\w+)", RULES))
