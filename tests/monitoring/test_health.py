"""The console, `doctor` and the metrics agree with each other and with a real rotation."""

import shutil
import subprocess

import pytest
from playwright.sync_api import Page, expect

from deployment import OPERATORS, Deployment, Hub, call_node, open_console, read_metrics, run_doctor
from federation import EXECUTABLE, TIMEOUT, run_zoweave, wait_until


@pytest.mark.parametrize("deployment", [6], indirect=True)
@pytest.mark.parametrize("fault", ["recovering cosigner", "clock"])
def test_health_says_that_rounds_fail_while_a_rotation_waits(
    deployment: Deployment, page: Page, fault: str
) -> None:
    hub, *cosigners = deployment.hubs[:4]
    hub.restart_with("clock_offset_file = 'offset'")
    node, _ = deployment.start_node(0, "alice")
    open_console(page, hub)
    if fault == "clock":
        (hub.directory / "offset").write_text("-600000")
        expected_cause = "600 s behind"
    else:
        for cosigner in cosigners:
            cosigner.kill()
        cosigners[0].start()
        expected_cause = "is connected but does not sign"
    expect(page.locator(".notices .error", has_text=expected_cause).first).to_be_visible()
    for process in (hub, node):
        finding = run_doctor(process, "quorum")
        assert finding.startswith("error: rounds fail")
        assert expected_cause in finding
    assert read_metrics(hub)['zoweave_hub_health{check="quorum"}'] == 2
    assert read_metrics(hub)["zoweave_hub_spare_cosigners"] < 0

    rotation = subprocess.Popen([EXECUTABLE, "agent", "rotate", "alice", "--node", node.directory])
    deployment.stack.callback(deployment.stack.enter_context(rotation).kill)
    with pytest.raises(subprocess.TimeoutExpired):
        rotation.wait(1)
    if fault == "clock":
        (hub.directory / "offset").write_text("0")
    else:
        for cosigner in cosigners[1:]:
            cosigner.start()
    assert rotation.wait(TIMEOUT) == 0
    expect(page.locator(".page-header .badge")).to_have_text("Healthy")
    assert run_doctor(node, "quorum").startswith("ok: rounds complete")


def test_both_processes_of_a_copied_hub_raise_an_alert(deployment: Deployment) -> None:
    original = deployment.hubs[0]
    copy = Hub(deployment.stack, deployment.directory / "copy", "copy", "copy")
    for name in ("secrets/hub.key", "federation.json"):
        shutil.copy(original.directory / name, copy.directory / name)
    copy.start()
    for hub in (original, copy):
        wait_until(lambda: "hub_clone" in hub.read_log())  # noqa: B023
        assert "hub_clone" in run_zoweave("hub", "alerts", hub.directory)
        assert run_doctor(hub, "hub_key").startswith("error: ")
    assert "hub_clone" not in deployment.hubs[1].read_log()


def test_failover_is_reported_by_the_node_and_the_acting_primary(
    deployment: Deployment, page: Page
) -> None:
    home = deployment.hubs[0]
    node, _ = deployment.start_node(0, "alice")
    assert "primary oslo, backup " in run_zoweave("hub", "status", home.directory)
    home.kill()
    wait_until(lambda: run_doctor(node, "process").startswith("warning"))
    name = call_node(node, "status")["acting_primary"]
    assert f"oslo, served by {name}" in run_zoweave("node", "status", node.directory)
    assert read_metrics(node)["zoweave_node_failed_over"] == 1
    primary = deployment.hubs[list(OPERATORS).index(name)]
    assert read_metrics(primary)['zoweave_hub_primary{group="oslo"}'] == 1
    open_console(page, primary)
    expect(page.locator(".notices")).to_contain_text("serves the agents of oslo")

    home.start()
    assert "primary oslo" in run_zoweave("hub", "status", home.directory, "--wait")
    expect(page.locator(".page-header .badge")).to_have_text("Healthy")


def test_drain_is_reported_by_the_console_and_the_metrics(
    deployment: Deployment, page: Page
) -> None:
    home = deployment.hubs[0]
    deployment.start_node(0, "alice")
    run_zoweave("hub", "drain", home.directory)
    metrics = read_metrics(home)
    assert (metrics["zoweave_hub_drained"], metrics['zoweave_hub_primary{group="oslo"}']) == (1, 0)
    assert run_doctor(home, "drain").startswith("warning: the hub is drained")
    open_console(page, home)
    expect(page.locator(".page-header .badge")).to_have_text("Drained")

    run_zoweave("hub", "undrain", home.directory)
    expect(page.locator(".page-header .badge")).to_have_text("Healthy")
