"""The metrics of real processes, and the timing of the alert rules."""

import re
import subprocess
from pathlib import Path

from deployment import (
    RULES,
    Deployment,
    call_node,
    claim_message,
    fetch_metrics,
    read_metrics,
    restore_old_state,
    send_text,
)
from federation import REPOSITORY, wait_until

PROMETHEUS_DIRECTORY = REPOSITORY / "deploy/prometheus"
MANUAL = (REPOSITORY / "docs/monitoring.md").read_text()


def run_promtool(*arguments: str | Path, text: str | None = None) -> None:
    subprocess.run(
        [REPOSITORY / ".venv/bin/promtool", *arguments], input=text, text=True, check=True
    )


def test_every_rule_passes_a_unit_test() -> None:
    test_file = PROMETHEUS_DIRECTORY / "alerts.test.yml"
    run_promtool("check", "config", PROMETHEUS_DIRECTORY / "prometheus.yml")
    run_promtool("test", "rules", test_file)
    tested_names = set(re.findall(r"alertname: (\w+)", test_file.read_text()))
    assert set(re.findall(r"alert: (\w+)", RULES)) == tested_names


def test_metrics_follow_events_and_are_documented(deployment: Deployment) -> None:
    hub = deployment.hubs[0]
    alice, _ = deployment.start_node(0, "alice")
    bob, bob_address = deployment.start_node(1, "bob")
    for text in ("accepted", "rejected", "unread"):
        send_text(alice, "alice", bob_address, text)
    call_node(bob, "inbox/acknowledge", claim_message(bob))
    call_node(bob, "inbox/reject", claim_message(bob))
    wait_until(lambda: read_metrics(alice)['zoweave_node_queued_messages{queue="outbox"}'] == 1)
    wait_until(lambda: read_metrics(bob)["zoweave_node_received_messages_total"] == 3)
    assert read_metrics(alice)['zoweave_node_outcomes_total{state="delivered"}'] == 1
    assert read_metrics(alice)['zoweave_node_failures_total{reason="rejected"}'] == 1
    assert read_metrics(bob)["zoweave_node_dead_letters_total"] == 1
    assert read_metrics(bob)['zoweave_node_queued_messages{queue="inbox"}'] == 1
    assert read_metrics(hub)['zoweave_hub_envelopes_total{event="received"}'] >= 5
    for name in ("hub_round", "commit", "step"):
        assert read_metrics(hub)[f"zoweave_{name}_duration_seconds_sum"] > 0

    restore_old_state(bob, "bob")
    assert read_metrics(bob)['zoweave_alerts_total{kind="restored"}'] == 1
    assert read_metrics(hub)["zoweave_hub_spare_cosigners"] == 1
    deployment.hubs[2].kill()
    deployment.hubs[3].kill()
    wait_until(lambda: read_metrics(hub)["zoweave_hub_spare_cosigners"] == -1)

    texts = [fetch_metrics(process) for process in (hub, alice, bob)]
    for text in texts:
        # promtool reads the older text format, whose comments name a counter with its suffix.
        older_format = re.sub(
            r"(# HELP \w+)(.*\n# TYPE \w+)( counter)", r"\1_total\2_total\3", text
        )
        run_promtool("check", "metrics", text=older_format)
    names = set(re.findall(r"^zoweave_\w+", "".join(texts), re.MULTILINE))
    families = {re.sub(r"^zoweave_|_(bucket|sum|count)$", "", name) for name in names}
    assert families <= set(re.findall(r"`(\w+)", MANUAL))
