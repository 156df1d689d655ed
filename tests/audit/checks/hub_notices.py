"""P1: a hub never vouches for an older tip."""

from collections.abc import Iterator

from audit.checks.observations import (
    Case,
    Observations,
    get_clock_error,
    get_sequence_number,
    group_records,
    list_notices,
)
from audit.history import Record


def check_signed_tips(observations: Observations) -> Iterator[Case]:
    """No notice is issued for a tip shorter than one that was signed before `issued_at`."""
    signed_tips = group_records(_list_signed_tips(observations), "id")
    for notice in list_notices(observations):
        issued_at = notice["issued_at"] - get_clock_error(observations, notice["issued_at"])
        yield from _compare_tips(notice, issued_at, signed_tips[notice["id"]])


def check_served_tips(observations: Observations) -> Iterator[Case]:
    """No client gets a notice for a tip shorter than one that was signed before it asked.

    A lost hub that is cut off cannot know the tips that another hub has signed since.
    """
    signed_tips = group_records(_list_signed_tips(observations), "id")
    for answer in observations["identity"]:
        if answer["status"] == "verified":
            time = _find_isolation_start(observations, answer) or answer.started_at
            yield from _compare_tips(answer, time, signed_tips[answer["id"]])


def check_known_agents(observations: Observations) -> Iterator[Case]:
    """A home hub never answers `unknown` for one of its agents."""
    for answer in observations["identity"]:
        yield answer["status"] != "unknown", [answer]


def check_lookup_errors(observations: Observations) -> Iterator[Case]:
    """No hub gives an unauthenticated client an answer that fails verification."""
    for command in observations["command"]:
        if command["words"][0] == "resolve":
            yield "does not verify" not in command["stderr"], [command]


def check_isolated_hubs(observations: Observations) -> Iterator[Case]:
    """A restored hub without a read quorum is not ready, and ends up `unverifiable`."""
    for isolation in observations["isolation"]:
        answers = [
            answer
            for answer in observations["identity"]
            if answer.process == isolation.process and isolation.contains(answer)
        ]
        statuses = {answer["status"] for answer in answers} - {"withheld"}
        has_alert = any(
            alert.store == isolation.store and alert["kind"] == "unverifiable"
            for alert in observations["alert"]
        )
        is_ready = isolation["ready_status"] == 200
        yield statuses == {"unverifiable"} and has_alert and not is_ready, [isolation, *answers]


def check_early_lookups(observations: Observations) -> Iterator[Case]:
    """A restored hub that hears from only two current cosigners vouches for no agent."""
    for period in observations["missing_quorum"]:
        for answer in observations["identity"]:
            if answer.process == period.process and period.contains(answer):
                yield answer["status"] in ("withheld", "unverifiable"), [period, answer]


def check_early_attachments(observations: Observations) -> Iterator[Case]:
    """Such a hub attaches no agent either."""
    for period in observations["missing_quorum"]:
        for agent in observations["agent"]:
            if agent.process == period["node"] and period.contains(agent):
                yield agent["state"] != "attached", [period, agent]


def _find_isolation_start(observations: Observations, answer: Record) -> float | None:
    """Return when the hub was cut off, if it answers in a partition that evacuates it."""
    for evacuation in observations["evacuation"]:
        for partition in filter(evacuation.contains, observations["partition"]):
            if evacuation["lost_hub"] == answer.process and partition.contains(answer):
                return partition.started_at
    return None


def _list_signed_tips(observations: Observations) -> list[Record]:
    """Return, for each tip, the earliest record which shows that it had a notice."""
    records = [agent for agent in observations["agent"] if agent["witnessed"]]
    # The notices of the forked branch come from the disconnected copy of the federation.
    records = [record for record in records if not record.process.endswith("-fork")]
    groups = group_records(
        records + list_notices(observations), lambda record: record["tip"]["digest"]
    )
    return [min(group, key=lambda record: record.ended_at) for group in groups.values()]


def _compare_tips(record: Record, time: float, signed_tips: list[Record]) -> Iterator[Case]:
    tip = record.data.get("notice", record.data)["tip"]
    earlier_tips = [signed for signed in signed_tips if signed.ended_at < time]
    longest = max(earlier_tips, key=get_sequence_number, default=None)
    if longest and get_sequence_number(longest) > 0:
        is_longer = tip["sequence_number"] > get_sequence_number(longest)
        yield is_longer or tip == longest["tip"], [longest, record]
