"""Runs each check on a history and on a falsified copy of it, and prints the results."""

import json
from collections import Counter, defaultdict

from audit.checks.delivery import check_backpressure
from audit.checks.mutations import MUTATIONS
from audit.checks.observations import Check, Observations, extract_observations
from audit.history import Record

MAX_PRINTED_VIOLATIONS = 2
MAX_PRINTED_LENGTH = 2000


def report_checks(history: list[Record]) -> bool:
    """Return whether every check held, had at least one case, and detected its mutation."""
    observations = extract_observations(history)
    fault_counts = Counter(fault["name"] for fault in observations["fault"])
    print("Faults:", ", ".join(f"{name} {count}" for name, count in fault_counts.items()))
    print(f"{'CHECK':30} {'CASES':>7}  RESULT")
    has_overload = observations["options"][0]["has_overload"]
    checks = [check for check in MUTATIONS if has_overload or check is not check_backpressure]
    results = [_report_check(check, observations) for check in checks]
    return all(results)


def _report_check(check: Check, observations: Observations) -> bool:
    cases = list(check(observations))
    violations = [records for has_held, records in cases if not has_held]
    if violations:
        result = f"VIOLATED in {len(violations)} cases"
    elif not cases:
        result = "NOT EXERCISED"
    elif not _detects_mutation(check, observations, cases[-1][1]):
        result = "MUTATION NOT DETECTED"
    else:
        result = "ok"
    print(f"{check.__name__:30} {len(cases):7}  {result}")
    for index, records in enumerate(violations[:MAX_PRINTED_VIOLATIONS]):
        for record in records:
            print(f"    case {index}: {json.dumps(vars(record))[:MAX_PRINTED_LENGTH]}")
    return result == "ok"


def _detects_mutation(check: Check, observations: Observations, case: list[Record]) -> bool:
    mutated = defaultdict(list, {kind: list(records) for kind, records in observations.items()})
    MUTATIONS[check](mutated, case)
    return not all(has_held for has_held, _ in check(mutated))
