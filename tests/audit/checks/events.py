"""The event stream can be resumed, and loses no event without a `gap`."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from audit.checks.observations import Case, Observations, group_records
from audit.history import JsonObject, Record


def check_event_replays(observations: Observations) -> Iterator[Case]:
    """Two connections with one `Last-Event-ID` and no `gap` get the same events in one order."""
    groups = group_records(observations["event_stream"], "last_id")
    for last_id, connections in groups.items():
        for first, second in pairwise(connections):
            pairs = list(zip(_list_events(first), _list_events(second), strict=False))
            if last_id and pairs and not (_has_gap(first) or _has_gap(second)):
                yield all(original == replay for original, replay in pairs), [first, second]


def check_restart_gaps(observations: Observations) -> Iterator[Case]:
    """A reader that resumes after a restart gets `gap` before any event except an alert."""
    for connections in _group_by_reader(observations):
        for first, second in pairwise(connections):
            events = _list_events(second)
            if events and any(
                stop.process == first.process
                and first["first_id_at"] < stop.started_at
                and stop.ended_at < second.started_at
                for stop in observations["stop"]
            ):
                yield events[0]["type"] == "gap", [first, second]


def check_event_completeness(observations: Observations) -> Iterator[Case]:
    """Between two `gap` events, a reader gets the outcome of each message exactly once.

    A message is due if it was sent after the first `gap` was read, and was final before the send
    of another message whose outcome the reader got.
    """
    sends = group_records(observations["send"], "number")
    outcomes = group_records(observations["outcome"], lambda each: (each.store, each["number"]))
    for connections in _split_at_gaps(observations):
        first = connections[0]
        counts = Counter(
            (event["agent"], event["id"])
            for connection in connections
            for event in connection["events"]
            if event["type"] == "outcome"
        )
        candidates = [
            send
            for send, *repetitions in sends.values()
            if send.process == first.process
            and send.started_at > first["first_id_at"]
            and not repetitions
        ]
        reported = [send.started_at for send in candidates if counts[send["agent"], send["id"]]]
        complete_until = max(reported, default=0)
        for send in candidates:
            seen = outcomes[send.store, send["number"]]
            if any(each["state"] != "pending" and each.ended_at < complete_until for each in seen):
                yield counts[send["agent"], send["id"]] == 1, [first, send]


def _has_gap(connection: Record) -> bool:
    return any(event["type"] == "gap" for event in connection["events"])


def _list_events(connection: Record) -> list[JsonObject]:
    """Omit the alerts, which are stored and so have no fixed position among the other events."""
    return [event for event in connection["events"] if event["type"] != "alert"]


def _group_by_reader(observations: Observations) -> list[list[Record]]:
    kept = (each for each in observations["event_stream"] if not each["is_discarded"])
    return list(group_records(kept, lambda connection: connection.process).values())


def _split_at_gaps(observations: Observations) -> Iterator[list[Record]]:
    """Yield the runs of one reader's connections in which only the first has a `gap`."""
    for connections in _group_by_reader(observations):
        starts = [index for index, each in enumerate(connections) if index == 0 or _has_gap(each)]
        yield from (connections[start:end] for start, end in pairwise([*starts, len(connections)]))
