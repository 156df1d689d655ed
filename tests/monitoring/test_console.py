"""The web console in Chromium, against a real federation."""

import re
import shutil
import signal

import pytest
from playwright.sync_api import Locator, Page, expect

from deployment import (
    MARKUP,
    OPERATORS,
    Deployment,
    call_node,
    open_console,
    read_metrics,
    restore_old_state,
    send_text,
)
from federation import Node, reserve_port, run_zoweave, wait_until

VIEWS = ["Overview", "Groups", "Peers", "Mailboxes", "Agents", "Invitations", "Alerts", "Duplicity"]


def open_view(page: Page, title: str) -> None:
    page.locator("nav").get_by_role("link", name=title).click()
    expect(page.locator("h1")).to_have_text(title)


def find_statistic(page: Page, label: str) -> Locator:
    return page.locator(f"dt:text-is('{label}') + .value")


def test_data_needs_the_token(deployment: Deployment, page: Page) -> None:
    hub = deployment.hubs[0]
    paths = "status peers mailboxes agents agents/x invitations alert-groups evidence evidence/x"
    for path in paths.split():
        assert page.request.get(f"{hub.url}/v1/{path}").status == 401
    page.goto(hub.url)
    token_file = hub.directory / "secrets/admin.token"
    for token, expected in [("wrong", "rejected this token"), (token_file.read_text(), "Healthy")]:
        page.get_by_label("Admin token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("body")).to_contain_text(expected)
    token_file.write_text("replaced")
    expect(page.locator("h1")).to_have_text("Sign in to this hub")
    open_console(page, hub)
    expect(page).to_have_url(f"{hub.url}/#overview")
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("h1")).to_have_text("Sign in to this hub")
    assert page.evaluate("sessionStorage.length") == 0


def test_views_show_live_data(deployment: Deployment, page: Page) -> None:
    alice, _ = deployment.start_node(1, "alice")
    bob, bob_address = deployment.start_node(0, "bob")
    run_zoweave(
        "agent", "create", *(f"agent-{index}" for index in range(109)), "--node", bob.directory
    )
    bob.process.kill()
    open_console(page, deployment.hubs[0])
    expect(find_statistic(page, "Agents")).to_have_text("110")
    for _ in range(7):
        send_text(alice, "alice", bob_address, "hello")
    expect(find_statistic(page, "Queued")).to_have_text("7")
    received_line = page.locator(".chart .accent .line").first
    expect(received_line).to_have_attribute("d", re.compile(r" \d\d?\.\d\d"))  # Zero is y = 100.

    open_view(page, "Mailboxes")
    expect(page.locator("td.numeric").first).to_have_text("7")
    expect(page.locator("td.numeric").nth(1)).to_have_text(re.compile(r"\d s"))
    page.locator("td a").click()
    expect(page.locator(".timeline h3")).to_contain_text("Inception")

    open_view(page, "Agents")
    expect(page.locator("tbody tr")).to_have_count(50)
    page.get_by_role("link", name="Next page").press("Enter")
    expect(page.get_by_role("link", name="First page")).to_be_visible()
    expect(page.locator("tbody tr").first).to_be_in_viewport()
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr")).to_have_count(10)
    page.get_by_role("searchbox").fill(MARKUP)
    page.get_by_role("button", name="Look up").click()
    expect(page.locator(".empty-state")).to_contain_text(MARKUP)

    open_view(page, "Peers")
    expect(page.locator(".peer-map .peer.success")).to_have_count(3)
    expect(page.locator(".peer-map")).to_contain_text(re.compile(r"\d m?s"))
    page.get_by_role("searchbox").press_sequentially("RENO")
    expect(page.locator("td.name")).to_have_text(["reno"])
    expect(page.locator("tbody")).to_contain_text(MARKUP)
    expect(page.locator("main img")).to_have_count(0)

    page.set_viewport_size({"width": 360, "height": 740})
    for title in VIEWS:
        open_view(page, title)
        expect(page.locator(".content .banner")).to_have_count(0)
        assert page.evaluate("document.documentElement.scrollWidth") <= 360, title
        for table in page.locator(".table").all():
            assert table.evaluate("table => table.scrollWidth <= table.clientWidth"), title
    open_view(page, "Mailboxes")
    for heading in ["Oldest", "Size"]:
        cell = page.locator(f"td[data-heading='{heading}']")
        cell.evaluate("cell => scrollBy(0, cell.getBoundingClientRect().top)")
        expect(cell).to_be_in_viewport(ratio=0.9)


def test_hub_restore_shows_its_progress(deployment: Deployment, page: Page) -> None:
    hub, *cosigners = deployment.hubs
    deployment.start_node(0, "alice")[0].process.kill()
    open_console(page, hub)
    open_view(page, "Groups")
    health = page.locator(".page-header .badge")
    expect(find_statistic(page, "Spare failures")).to_have_text("1")
    for process, expected in [
        (cosigners[0], "Degraded"),
        (cosigners[1], "No quorum"),
        (hub, "Disconnected"),
    ]:
        process.kill()
        expect(health).to_have_text(expected)
    expect(page.locator("tr:has-text('Unreachable') .numeric")).to_have_text(["\N{EN DASH}"] * 2)

    run_zoweave("hub", "restore", hub.directory, "--empty")
    hub.start()
    expect(health).to_have_text("Recovering")
    expect(page.locator(".steps .neutral").first).to_contain_text("Merge key state")
    cosigners[0].start()
    cosigners[1].start()
    expect(page.locator(".steps .success")).to_have_count(4)
    expect(find_statistic(page, "Recovered events")).to_have_text("1")
    expect(page.locator("tr:has(td:text-is('Home')) td").nth(3)).to_have_text("oslo")
    open_view(page, "Overview")
    expect(page.locator(".alerts")).to_contain_text("Hub restored")


def test_node_restore_and_fork_are_shown(deployment: Deployment, page: Page) -> None:
    node, address = deployment.start_node(0, "alice")
    restore_old_state(node, "alice")
    open_console(page, deployment.hubs[0])
    open_view(page, "Agents")
    page.get_by_role("searchbox").fill(address)
    page.get_by_role("button", name="Look up").click()
    expect(page.locator(".timeline h3")).to_contain_text(
        ["after a restore", "Routine", "Inception"]
    )

    deployment.fork_key_log(node, "alice")
    open_view(page, "Alerts")
    expect(page.locator("ul.alerts")).to_contain_text("two valid conflicting events")
    expect(page.locator(".alerts .badge")).to_have_text(["Duplicity", "Node restored"])
    open_view(page, "Duplicity")
    expect(page.locator(".branch h3")).to_have_text(["Branch A: event 1", "Branch B: event 1"])
    digests = page.locator(".branch dd:first-of-type mark").all_inner_texts()
    assert len(set(digests)) == 2
    with page.expect_download() as download:
        page.get_by_role("button", name="Download evidence").click()
    run_zoweave("evidence", "verify", download.value.path())
    assert all(digest in download.value.path().read_text() for digest in digests)


def test_a_clone_is_one_entry_with_its_invitation(deployment: Deployment, page: Page) -> None:
    hub = deployment.hubs[0]
    node, _ = deployment.start_node(0, "alice")
    deployment.fork_key_log(node, "alice")
    run_zoweave("agent", "create", "worker", "--count=60", "--node", node.directory)
    clone_directory = shutil.copytree(
        node.directory, deployment.directory / "clone", ignore=shutil.ignore_patterns("data")
    )
    node.copy_data_to(clone_directory / "data")
    port = deployment.stack.enter_context(reserve_port())
    (clone_directory / "node.toml").write_text(f"listen = '127.0.0.1:{port}'")
    deployment.stack.callback(Node(clone_directory, port).kill)
    [record] = (hub.directory / "secrets/invitations").iterdir()

    open_console(page, hub)
    open_view(page, "Alerts")
    expect(page.locator(".alerts .badge")).to_have_text(["Cloned agent", "Duplicity"])
    expected_text = re.compile(f"{record.stem}.*Action: Stop the second process")
    expect(page.locator(".alerts li").first).to_contain_text(expected_text)
    wait_until(lambda: read_metrics(hub)['zoweave_alerts_total{kind="clone"}'] >= 60)
    page.get_by_role("link", name=re.compile(r"\d+ alerts")).click()
    expect(page.locator(".alerts .badge")).to_have_text(["Cloned agent"] * 50)
    page.get_by_role("link", name="Next page").click()
    expect(page.get_by_role("link", name="First page")).to_be_visible()
    text = run_zoweave("hub", "alerts", hub.directory)
    assert re.findall(r" (clone|duplicity) ", text) == ["duplicity"] + ["clone"] * 10
    assert f"from invitation {record.stem}" in text

    record.unlink()
    open_view(page, "Invitations")
    expect(page.locator("tbody tr")).to_contain_text("Not issued here")
    row = run_zoweave("hub", "invitations", hub.directory).splitlines()[1]
    assert row.split() == [record.stem, "-", "-", "2", "60"]


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGSTOP])
def test_an_address_never_shows_another_agent(
    deployment: Deployment, page: Page, stop_signal: signal.Signals
) -> None:
    hub = deployment.hubs[0]
    open_console(page, hub)
    for index, (name, expected_session) in enumerate([("alice", "Attached"), ("bob", "at lima")]):
        identifier = deployment.start_node(index, name)[1].split("@")[0]
        page.goto(f"{hub.url}/#agent?id={identifier}")
        expect(page.locator(".content")).to_contain_text(identifier)
        expect(page.locator(".statistics .card").first).to_contain_text(expected_session)
    hub.process.send_signal(stop_signal)
    if stop_signal == signal.SIGKILL:
        expect(page.locator(".page-header .badge")).to_have_text("Disconnected")
    page.go_back()
    expect(page.locator(".content .empty-state")).to_contain_text("No data yet")


def test_acting_primary_says_that_it_serves_an_agent(deployment: Deployment, page: Page) -> None:
    node, address = deployment.start_node(0, "alice")
    deployment.hubs[0].kill()
    wait_until(lambda: call_node(node, "status").get("acting_primary"))
    acting_primary = list(OPERATORS).index(call_node(node, "status")["acting_primary"])
    open_console(page, deployment.hubs[acting_primary])
    open_view(page, "Agents")
    page.get_by_role("searchbox").fill(address)
    page.get_by_role("button", name="Look up").click()
    expect(find_statistic(page, "Status")).to_have_text("Served here")
    expect(page.locator(".content .banner")).to_contain_text("More mail may wait at oslo")
