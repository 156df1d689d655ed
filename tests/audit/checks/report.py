"""Runs each check on a history and on a falsified copy of it, and prints the results."""

import json
from collections import Counter, defaultdict

from audit.checks.delivery import check_backpressure
from audit.checks.mutations import FEATURE_MUTATIONS, MUTATIONS
from audit.checks.observations import Check, Observations, extract_observations, get_options
from audit.history import Record

MAX_PRINTED_VIOLATIONS = 2
MAX_PRINTED_LENGTH = 2000


def report_checks(histories: list[list[Record]]) -> bool:
    """Return whether every check held, had a case in some history, and detected its mutation.

    A run of only some scenarios or faults may leave checks without a case.
    """
    runs = [extract_observations(history) for history in histories]
    for run in runs:
        fault_counts = Counter(fault["name"] for fault in run["fault"])
        print("Faults:", ", ".join(f"{name} {count}" for name, count in fault_counts.items()))
        sent_count = len({send["number"] for send in run["send"]})
        print(f"Messages: {sent_count} sent, {len(run['handled'])} handled")
    print(f"Calls: {sum(record.kind == 'call' for history in histories for record in history)}")
    print(f"{'CHECK':30} {'CASES':>7}  RESULT")
    options = get_options(runs[0])
    checks = [
        each for each in MUTATIONS if options["has_overload"] or each is not check_backpressure
    ]
    checks += FEATURE_MUTATIONS if options["has_features"] else []
    results = [_report_check(check, runs, options["is_partial"]) for check in checks]
    return all(results)


def _report_check(check: Check, runs: list[Observations], is_partial: bool) -> bool:
    cases_by_run = [(run, run_cases) for run in runs if (run_cases := list(check(run)))]
    cases = [case for _, run_cases in cases_by_run for case in run_cases]
    if is_partial and not cases:
        return True
    violations = [records for has_held, records in cases if not has_held]
    if violations:
        result = f"VIOLATED in {len(violations)} cases"
    elif not cases:
        result = "NOT EXERCISED"
    elif not _detects_mutation(check, cases_by_run[-1][0], cases[-1][1]):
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
    (MUTATIONS | FEATURE_MUTATIONS)[check](mutated, case)
    return not all(has_held for has_held, _ in check(mutated))
