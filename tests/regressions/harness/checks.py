"""Separates the assertion that shows a bug from the failures of a test's set-up."""

import http.client
import time


class HarnessError(Exception):
    """The set-up failed, so the test says nothing about its bug."""


class BrokenPromiseError(AssertionError):
    """The only exception that a test with the `known_bug` mark may raise."""


def assert_promise(is_kept, evidence):
    if not is_kept:
        raise BrokenPromiseError(evidence)


def wait_until(predicate, description, timeout=30.0, is_required=True):
    """Return the first true result of predicate, or None after timeout unless is_required."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            if result := predicate():
                return result
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.1)
    if is_required:
        raise HarnessError(f"timeout={timeout} s expired before: {description}")
    return None
