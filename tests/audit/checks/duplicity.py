"""P5: a fork becomes evidence, and neither branch is accepted."""

from collections.abc import Iterator

from audit.checks.key_logs import parse_verified_events
from audit.checks.observations import (
    Case,
    Observations,
    get_agent_ids,
    get_forked_ids,
    group_records,
)


def check_evidence(observations: Observations) -> Iterator[Case]:
    """Exported evidence holds two verified events of the agent with the same predecessor."""
    for export in observations["evidence_export"]:
        events = parse_verified_events(export["cesr"]).values()
        predecessors = [event.get("p") for event in events if event["i"] == export["id"]]
        yield len(set(predecessors)) == len(predecessors) - 1, [export]


def check_duplicity_alerts(observations: Observations) -> Iterator[Case]:
    """Each process that holds evidence raises `duplicity`. The run waits for all hubs to."""
    for holdings in group_records(observations["evidence"], lambda each: each.process).values():
        evidence = holdings[-1]
        has_alert = any(
            alert.process == evidence.process
            and alert["kind"] == "duplicity"
            and alert["agent"] == evidence["id"]
            for alert in observations["alert"]
        )
        yield has_alert, [evidence]


def check_frozen_lookups(observations: Observations) -> Iterator[Case]:
    """A hub that has held evidence serves no notice for the agent, even after its restore."""
    for answer in observations["identity"]:
        for evidence in observations["evidence"]:
            is_same = (evidence.process, evidence["id"]) == (answer.process, answer["id"])
            if is_same and evidence.ended_at < answer.started_at:
                allowed = {"duplicitous"}
                if answer.generation > evidence.generation:
                    allowed |= {"withheld", "unverifiable"}
                yield answer["status"] in allowed, [evidence, answer]


def check_frozen_senders(observations: Observations) -> Iterator[Case]:
    """Nothing is handled that the second branch sent, or that the first sent after the evidence."""
    handled = group_records(observations["handled"], "number")
    agent_ids, forked_ids = get_agent_ids(observations), get_forked_ids(observations)
    for send in observations["send"]:
        has_evidence = any(
            evidence.process == send.process and evidence.ended_at < send.started_at
            for evidence in observations["evidence"]
        )
        is_frozen = has_evidence or send.process.endswith("-fork")
        if is_frozen and agent_ids[send["agent"]] in forked_ids:
            yield not handled[send["number"]], [*handled[send["number"]], send]
