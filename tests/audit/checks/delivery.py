"""P4: a delivered message was processed exactly once, and any other fails in time."""

from collections.abc import Iterator
from itertools import pairwise

from audit.checks.observations import (
    Case,
    Observations,
    get_agent_ids,
    group_records,
    list_ambiguous_retries,
    measure_running_time,
)
from audit.history import Record
from audit.settings import LARGE_PAYLOAD_SIZE, LONG_TTL_MS

# The documented 2 s, and 1 s for a node that a busy host has not scheduled.
FINALITY_BOUND_MS = 3000

# Separates a resend that a hub's restart causes from the next timer, 55 s after the restore.
RESEND_BOUND_MS = 30_000


def check_single_processing(observations: Observations) -> Iterator[Case]:
    """No message is handled twice, by any consumer of any copy of its recipient."""
    for runs in group_records(observations["handled"], "number").values():
        yield len(runs) == 1, runs


def check_delivered_outcomes(observations: Observations) -> Iterator[Case]:
    """`delivered` follows a handler that did not reject the message."""
    handled = group_records(observations["handled"], "number")
    delivered = [outcome for outcome in observations["outcome"] if outcome["state"] == "delivered"]
    for number, outcomes in group_records(delivered, "number").items():
        was_accepted = any(
            run.ended_at < outcomes[0].ended_at and not run["payload"]["json"].get("reject")
            for run in handled[number]
        )
        yield was_accepted, [outcomes[0], *handled[number]]


def check_unprocessed_outcomes(observations: Observations) -> Iterator[Case]:
    """No handler ever runs for a message that failed without `may_have_been_processed`."""
    handled = group_records(observations["handled"], "number")
    unprocessed = [
        outcome
        for outcome in observations["outcome"]
        if outcome["state"] == "failed" and not outcome["failure"]["may_have_been_processed"]
    ]
    for number, outcomes in group_records(unprocessed, "number").items():
        yield not handled[number], [*handled[number], outcomes[0]]


def check_message_contents(observations: Observations) -> Iterator[Case]:
    """A handled message was sent, by that sender, to that recipient, with that payload and id."""
    sends = group_records(observations["send"], "number")
    agent_ids = get_agent_ids(observations)
    for message in observations["handled"]:
        attempts, recipient_id = sends[message["number"]], agent_ids[message["agent"]]
        is_equal = all(
            send["payload"] == message["payload"]
            and send["id"] in (None, message["id"])
            and agent_ids[send["agent"]] == message["sender"]
            and send.data.get("to", recipient_id).startswith(recipient_id)
            and (not send["task"] or send["task"]["peer"] == recipient_id)
            for send in attempts
        )
        yield bool(attempts) and is_equal, [*attempts, message]


def check_message_order(observations: Observations) -> Iterator[Case]:
    """A message is handled after each earlier one of its stream that was in the same outbox."""
    sends = group_records(observations["send"], "number")
    outbox_entries = {
        (outcome.store, outcome["number"])
        for outcome in observations["outcome"]
        if outcome["state"] == "pending"
    }
    # docs/api.md: a busy owner gets its task's update beyond `max_in_flight`, ahead of other mail.
    overtaking_updates = {offer["number"] for offer in observations["busy_owner_offer"]}
    streams = group_records(
        (message for message in observations["handled"] if sends[message["number"]]),
        lambda run: (run["sender"], run["agent"], sends[run["number"]][0].data.get("queue")),
    )
    for messages in streams.values():
        for first, second in pairwise(messages):
            first_send, second_send = sends[first["number"]][0], sends[second["number"]][-1]
            # A clone inherits the claims in its backup, which the original may offer later.
            may_be_inherited_claim = any(
                (clone.process, clone["original"]) == (first.process, second.process)
                and second_send.started_at < clone.ended_at
                for clone in observations["clone"]
            )
            if first["number"] in overtaking_updates and not second.data.get("task"):
                continue
            if not may_be_inherited_claim and all(
                (attempt.store, second["number"]) in outbox_entries
                for attempt in sends[first["number"]]
            ):
                is_ordered = first_send.started_at <= second_send.ended_at
                yield is_ordered, [first, second, first_send, second_send]


def check_mixed_size_order(observations: Observations) -> Iterator[Case]:
    """The order also holds for a large and a small message that are in flight together."""
    for is_ordered, records in check_message_order(observations):
        first, second, _, second_send = records
        sizes = [each["payload"]["json"].get("padding_size", 0) for each in (first, second)]
        if min(sizes) < LARGE_PAYLOAD_SIZE <= max(sizes) and second_send.ended_at < first.ended_at:
            yield is_ordered, records


def check_backpressure(observations: Observations) -> Iterator[Case]:
    """Among refused sends, exactly the accepted messages are handled, once and in order."""
    for overload in observations["overload"]:
        is_equal = overload["handled"] == overload["accepted"]
        if overload["refusal_count"] or not is_equal:
            yield is_equal, [overload]


def check_prompt_resends(observations: Observations) -> Iterator[Case]:
    """Mail that a hub's restore lost is resent without waiting for the sender's timer."""
    for resend in observations["resend"]:
        is_prompt = resend.ended_at - resend.started_at < RESEND_BOUND_MS
        yield is_prompt and resend["received_ids"] == [resend["id"]], [resend]


def check_delegations(observations: Observations) -> Iterator[Case]:
    """A message shows its delegators until a link ends, and fails from then on, across restores."""
    for delegation in observations["delegation"]:
        yield delegation["actual"] == delegation["expected"], [delegation]


def check_outcome_finality(observations: Observations) -> Iterator[Case]:
    """`delivered` and `failed` do not change, also across a crash."""
    groups = group_records(observations["outcome"], lambda each: (each.store, each["number"]))
    for outcomes in groups.values():
        if final := next((each for each in outcomes if each["state"] != "pending"), None):
            for outcome in outcomes:
                if final.ended_at < outcome.started_at:
                    yield get_result(outcome) == get_result(final), [final, outcome]


def check_outcome_deadlines(observations: Observations) -> Iterator[Case]:
    """A message is final 2 s after its expiry, or 2 s after its node is next running."""
    sends = group_records(observations["send"], "number")
    for outcome in observations["outcome"]:
        send = sends[outcome["number"]][-1]
        expires_at = send.ended_at + send.data.get("ttl_ms", LONG_TTL_MS)
        if measure_running_time(observations, outcome, expires_at) > FINALITY_BOUND_MS:
            yield outcome["state"] != "pending", [send, outcome]


def check_outbox_durability(observations: Observations) -> Iterator[Case]:
    """A node that has accepted a message forgets it only through a restore."""
    outcomes = group_records(observations["outcome"], lambda each: (each.store, each["number"]))
    for send in observations["send"]:
        for outcome in outcomes[send.store, send["number"]]:
            has_crashed = any(
                stop.store == send.store and send.ended_at < stop.ended_at < outcome.started_at
                for stop in observations["stop"] + observations["replica_outage"]
            )
            is_lost = get_result(outcome) == "sender_restored"
            if send["id"] and send.ended_at < outcome.started_at and (has_crashed or is_lost):
                yield not is_lost, [send, outcome]


def check_message_survival(observations: Observations) -> Iterator[Case]:
    """Crashes, pauses, partitions, rotations and moves fail no message before its expiry."""
    outcomes = group_records(observations["outcome"], "number")
    exempt_numbers = {send["number"] for send in list_ambiguous_retries(observations)}
    sends = [send for send in observations["send"] if send["number"] not in exempt_numbers]
    for phase in observations["lossless_phase"]:
        for send in sends:
            is_durable = send["id"] and send.data.get("ttl_ms") == LONG_TTL_MS
            if is_durable and phase.started_at < send.started_at < phase.ended_at:
                seen = [each for each in outcomes[send["number"]] if each.ended_at < phase.ended_at]
                yield get_result(seen[-1]) == get_expected_result(send), [send, seen[-1]]


def get_expected_result(send: Record) -> str:
    return "rejected" if send["payload"]["json"]["reject"] else "delivered"


def get_result(outcome: Record) -> str:
    return str(outcome["failure"]["reason"] if outcome["state"] == "failed" else outcome["state"])
