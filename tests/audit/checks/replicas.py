"""Promises about a node's replicas. All other checks treat them as one process."""

from collections.abc import Iterator
from itertools import pairwise

from audit.checks.observations import Case, Observations, group_records


def check_term_holders(observations: Observations) -> Iterator[Case]:
    """Only one replica serves calls in each term."""
    terms = group_records(observations["term"], lambda each: (each.process, each["term"]))
    for holders in terms.values():
        yield len(holders) == 1, holders


def check_takeover_alerts(observations: Observations) -> Iterator[Case]:
    """A replica that serves in place of another has raised `takeover`."""
    alerts = [alert for alert in observations["alert"] if alert["kind"] == "takeover"]
    for terms in group_records(observations["term"], lambda each: each.process).values():
        for previous, term in pairwise(terms):
            if previous["replica"] != term["replica"] and previous["term"] < term["term"]:
                has_alert = any(
                    alert.process == term.process
                    and previous.started_at < alert["raised_at"] <= term.ended_at
                    for alert in alerts
                )
                yield has_alert, [term]


def check_replica_rules(observations: Observations) -> Iterator[Case]:
    """A fault of a replica loses no access rule."""
    for rules in observations["replica_rules"]:
        yield bool(rules["expected"]) and rules["actual"] == rules["expected"], [rules]
