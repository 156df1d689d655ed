"""The web console in Chromium, against a real federation."""

import re
import shutil

from playwright.sync_api import Locator, Page, expect

from deployment import MARKUP, Deployment, open_console, restore_old_state, send_text
from federation import run_zoweave

VIEWS = ["Overview", "Groups", "Peers", "Mailboxes", "Agents", "Alerts", "Duplicity"]


def open_view(page: Page, title: str) -> None:
    page.locator("nav").get_by_role("link", name=title).click()
    expect(page.locator("h1")).to_have_text(title)


def find_statistic(page: Page, label: str) -> Locator:
    return page.locator(f"dt:text-is('{label}') + .value")


def test_data_needs_the_token(deployment: Deployment, page: Page) -> None:
    hub = deployment.hubs[0]
    for path in ("status", "peers", "mailboxes", "agents", "agents/x", "evidence", "evidence/x"):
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
        "agent", "create", *(f"agent-{index}" for index in range(59)), "--node", bob.directory
    )
    bob.process.kill()
    open_console(page, deployment.hubs[0])
    expect(find_statistic(page, "Agents")).to_have_text("60")
    for _ in range(7):
        send_text(alice, "alice", bob_address, "hello")
    expect(find_statistic(page, "Queued")).to_have_text("7")
    received_line = page.locator(".chart .accent .line").first
    expect(received_line).to_have_attribute("d", re.compile(r" \d\d?\.\d\d"))  # Zero is y = 100.

    open_view(page, "Mailboxes")
    expect(page.locator("td.numeric").first).to_have_text("7")
    page.locator("td a").click()
    expect(page.locator(".timeline h3")).to_contain_text("Inception")

    open_view(page, "Agents")
    expect(page.locator("tbody tr")).to_have_count(50)
    page.get_by_role("link", name="Next page").click()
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

    run_zoweave("hub", "restore", hub.directory, "--empty")
    hub.start()
    expect(health).to_have_text("Recovering")
    expect(page.locator(".steps .neutral").first).to_contain_text("Merge key state")
    cosigners[0].start()
    cosigners[1].start()
    expect(page.locator(".steps .success")).to_have_count(4)
    expect(find_statistic(page, "Recovered events")).to_have_text("1")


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
    open_view(page, "Duplicity")
    expect(page.locator(".branch h3")).to_have_text(["Branch A: event 1", "Branch B: event 1"])
    digests = page.locator(".branch dd:first-of-type mark").all_inner_texts()
    assert len(set(digests)) == 2
    with page.expect_download() as download:
        page.get_by_role("button", name="Download evidence").click()
    run_zoweave("evidence", "verify", download.value.path())
    assert all(digest in download.value.path().read_text() for digest in digests)
