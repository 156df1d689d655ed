"""P2: a recipient accepts only a current key with a fresh notice."""

from collections.abc import Iterator
from itertools import pairwise

from audit.checks.key_logs import parse_verified_events
from audit.checks.notices import is_valid_notice
from audit.checks.observations import (
    Case,
    Observations,
    get_clock_error,
    get_options,
    get_sequence_number,
    group_records,
    list_notices,
)
from audit.history import Record
from audit.settings import MAX_CLOCK_SKEW_MS


def check_notice_signatures(observations: Observations) -> Iterator[Case]:
    """The home hub and a majority of its cosigners signed each notice."""
    hubs = [hub for version in observations["federation"] for hub in version["hubs"]]
    for notice in list_notices(observations):
        yield is_valid_notice(notice.data, notice["id"], hubs), [notice]


def check_notice_logs(observations: Observations) -> Iterator[Case]:
    """Each notice names an event of the agent's final log, and that event's home hub."""
    logs = {log["id"]: parse_verified_events(log["cesr"]) for log in observations["key_log"]}
    for notice in list_notices(observations):
        if notice["id"] in logs:
            event = logs[notice["id"]].get(notice["tip"]["digest"])
            actual = event and (event["i"], int(event["s"], 16), event["home_hub"])
            yield (
                actual == (notice["id"], get_sequence_number(notice), notice["home_hub"]),
                [notice],
            )


def check_notice_tips(observations: Observations) -> Iterator[Case]:
    """A message's notice names the tip in its envelope."""
    for message in observations["handled"]:
        yield message["notice"]["tip"] == message["sender_tip"], [message]


def check_notice_ages(observations: Observations) -> Iterator[Case]:
    """A message's notice is fresh at its acceptance, which is not before its first send."""
    notice_ttl_ms = get_options(observations)["notice_ttl_ms"]
    sends = group_records(observations["send"], "number")
    for message in observations["handled"]:
        for send in sends[message["number"]][:1]:
            age_ms = max(message["accepted_at"], send.started_at) - message["notice"]["issued_at"]
            yield -MAX_CLOCK_SKEW_MS <= age_ms <= notice_ttl_ms - MAX_CLOCK_SKEW_MS, [message]


def check_revocation_on_arrival(observations: Observations) -> Iterator[Case]:
    """A node accepts no key older than one from its `pin_advanced` or `rotation` events."""
    for message, pins in _list_messages_with_pins(observations):
        accepted_at = message["accepted_at"] - get_clock_error(observations, message["accepted_at"])
        earlier_pins = [pin for pin in pins if pin["time"] < accepted_at]
        yield from _compare_with_pins(message, earlier_pins)


def check_revocation_on_claim(observations: Observations) -> Iterator[Case]:
    """A poll that starts after a reported rotation gets no new message under the earlier key."""
    sends = group_records(observations["send"], "number")
    offers = group_records(observations["offer"], "number")
    stops = group_records(observations["stop"], lambda stop: stop.process)
    for message, pins in _list_messages_with_pins(observations):
        for send in sends[message["number"]][:1]:
            started_at = message["consumer_started_at"]
            # A crash can lose a response, so the first recorded offer may not be the first.
            if not any(
                send.started_at < stop.ended_at < message.ended_at
                for stop in stops[message.process]
            ):
                started_at = offers[message["number"]][0].started_at
            intervening_pins = [pin for pin in pins if send.ended_at < pin.ended_at < started_at]
            yield from _compare_with_pins(message, intervening_pins)


def check_pins(observations: Observations) -> Iterator[Case]:
    """Pins only grow, also across a crash."""
    groups = group_records(observations["pin_advanced"], lambda pin: (pin.store, pin["peer"]))
    for pins in groups.values():
        for earlier, later in pairwise(pins):
            yield get_sequence_number(earlier) <= get_sequence_number(later), [earlier, later]


def _list_messages_with_pins(observations: Observations) -> Iterator[tuple[Record, list[Record]]]:
    pins = group_records(observations["pin_advanced"], lambda pin: (pin.store, pin["peer"]))
    rotations = group_records(observations["rotation"], lambda event: (event.store, event["id"]))
    for message in observations["handled"]:
        key = message.store, message["sender"]
        yield message, pins[key] + rotations[key]


def _compare_with_pins(message: Record, pins: list[Record]) -> Iterator[Case]:
    if pin := max(pins, key=get_sequence_number, default=None):
        yield get_sequence_number(message, "sender_tip") >= get_sequence_number(pin), [pin, message]
