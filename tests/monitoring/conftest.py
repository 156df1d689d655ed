"""A new federation and a new browser page for each test."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from deployment import OPERATORS, Deployment
from federation import TIMEOUT


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def deployment(stack: ExitStack, tmp_path: Path, request: pytest.FixtureRequest) -> Deployment:
    """Has four hubs, unless the test passes another count."""
    hub_count = getattr(request, "param", 4)
    return Deployment(stack, tmp_path, dict(list(OPERATORS.items())[:hub_count]))


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    expect.set_options(timeout=TIMEOUT * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails the test on an uncaught exception or a violation of the content security policy."""
    errors: list[Exception] = []
    messages: list[str] = []
    with browser.new_page() as page:
        page.set_default_timeout(TIMEOUT * 1000)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: messages.append(message.text))
        yield page
    assert errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
