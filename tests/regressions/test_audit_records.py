"""The audit assigns each record to the right store, and its check of takeover alerts can fail."""

import io
import json
from collections import defaultdict
from unittest.mock import MagicMock

import pytest

from audit.checks.alerts import check_alert_causes
from audit.checks.delivery import check_outcome_finality
from audit.harness import process as process_module
from audit.history import Record

RESTORE_TIME = 100
FAILURE = {"reason": "sender_restored", "may_have_been_processed": True}


@pytest.mark.parametrize(
    ("first_call", "second_call", "expected_generations"),
    [
        ((10, 20), (30, 40), [0, 0]),
        # The killed process has sent this response, and the audit reads it after the restore.
        ((90, 110), (120, 130), [0, 1]),
        ((RESTORE_TIME, 110), (120, 130), [1, 1]),
    ],
)
def test_outcome_may_change_only_across_a_restore(
    monkeypatch, first_call, second_call, expected_generations
):
    history_file = io.StringIO()
    node = process_module.Process(MagicMock(history_file=history_file), "node", "node")
    outcomes = [{"state": "delivered"}, {"state": "failed", "failure": FAILURE}]
    steps = [(RESTORE_TIME, None, None)] + [
        (ended_at, started_at, outcome)
        for (started_at, ended_at), outcome in zip((first_call, second_call), outcomes, strict=True)
    ]
    for now, started_at, outcome in sorted(steps, key=lambda step: step[0]):
        monkeypatch.setattr(process_module, "get_time_ms", lambda now=now: now)
        if outcome:
            node.add_record("outcome", started_at, number=1, **outcome)
        else:
            node.start_generation()

    records = [Record(**json.loads(line)) for line in history_file.getvalue().splitlines()]
    assert [record.generation for record in records] == expected_generations
    cases = check_outcome_finality(defaultdict(list, outcome=records))
    assert all(holds for holds, _ in cases) == (expected_generations == [0, 1])


@pytest.mark.parametrize(("last_term", "is_explained"), [(1, False), (2, False), (3, True)])
def test_each_takeover_alert_needs_a_term_of_its_own(last_term, is_explained):
    def build_record(record_kind, **data):
        return Record(record_kind, "node", 0, 0, 0, data)

    observations = defaultdict(
        list,
        options=[build_record("options")],
        term=[build_record("term", term=term) for term in (1, last_term)],
        alert=[build_record("alert", kind="takeover", agent=None, raised_at=t) for t in (5, 6)],
    )
    assert [holds for holds, _ in check_alert_causes(observations)] == [is_explained] * 2
