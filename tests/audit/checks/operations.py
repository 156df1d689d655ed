"""Promises about secrecy, process exits and single API calls."""

import signal
from collections.abc import Iterator

from audit.checks.observations import Case, Observations


def check_payload_secrecy(observations: Observations) -> Iterator[Case]:
    """No log and no hub's store or backup holds a payload.

    Nodes store plaintext, so a match in their files shows that the scan can find one.
    """
    if any(file["has_payload"] for file in observations["file"]):
        for file in observations["file"]:
            if file["category"] != "node":
                yield not file["has_payload"], [file]


def check_secret_locations(observations: Observations) -> Iterator[Case]:
    """No log, store or backup holds a rotation secret, hub key, token or invitation."""
    for file in observations["file"]:
        yield not file["has_secret"], [file]


def check_exit_codes(observations: Observations) -> Iterator[Case]:
    """A process runs until it gets a signal, and exits with 0 after SIGTERM."""
    for stop in observations["stop"]:
        yield stop["exit_code"] == (0 if stop["signal"] == "SIGTERM" else -signal.SIGKILL), [stop]


def check_damaged_stores(observations: Observations) -> Iterator[Case]:
    """A process names a corrupt store and exits with 1. It may never read sparse damage."""
    for run in observations["damaged_run"]:
        is_reported = run["exit_code"] == 1 and "the store is corrupt" in run["output"]
        yield is_reported or (run["is_sparse"] and run["exit_code"] == -signal.SIGKILL), [run]


def check_probes(observations: Observations) -> Iterator[Case]:
    """Each probe of a limit, token, access rule or failure reason got the documented answer."""
    for probe in observations["probe"]:
        yield probe["actual"] == probe["expected"], [probe]
