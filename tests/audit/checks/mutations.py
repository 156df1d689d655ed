"""Lists every check, with a falsification of the observations that the check must detect."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from audit.checks import (
    acceptance,
    alerts,
    channels,
    delivery,
    duplicity,
    events,
    fault_costs,
    features,
    hub_notices,
    operations,
    recovery,
    replicas,
    tasks,
)
from audit.checks.observations import Check, Observations, get_sequence_number
from audit.history import Record

# Edits a copy of the observations, given the records of a case in which the check held.
Mutation = Callable[[Observations, list[Record]], None]

INCEPTION_TIP = {"sequence_number": 0, "digest": "E" + "A" * 43}


def edit_record(edit: Callable[[Record], Record]) -> Mutation:
    """Apply `edit` to the case's last record, and to the others of its kind from the same call."""

    def mutate(observations: Observations, case: list[Record]) -> None:
        target = case[-1]
        observations[target.kind] = [
            edit(record) if record.ended_at == target.ended_at else record
            for record in observations[target.kind]
        ]

    return mutate


def set_fields(**fields: Any) -> Mutation:
    return edit_record(lambda record: replace(record, data=record.data | fields))


def edit_notice(edit: Callable[[dict[str, Any]], dict[str, Any]]) -> Mutation:
    return edit_record(
        lambda record: replace(record, data=record.data | {"notice": edit(record["notice"])})
    )


def remove_records(kind: str) -> Mutation:
    return lambda observations, _: observations[kind].clear()


def corrupt_character(text: str, index: int) -> str:
    return text[:index] + ("B" if text[index] == "A" else "A") + text[index + 1 :]


def corrupt_last_signature(export: Record) -> Record:
    cesr = corrupt_character(export["cesr"], export["cesr"].rindex("}-AAB") + 20)
    return replace(export, data=export.data | {"cesr": cesr})


def negate_tip(pin: Record) -> Record:
    """Put `pin` below every earlier pin, also below an edited one from the same call."""
    return replace(pin, data=pin.data | {"tip": {"sequence_number": -1 - get_sequence_number(pin)}})


def add_handler_run(observations: Observations, case: list[Record]) -> None:
    observations["handled"].append(case[-1])


def add_term_holder(observations: Observations, case: list[Record]) -> None:
    observations["term"].append(replace(case[-1], data=case[-1].data | {"replica": "other"}))


def continue_task(observations: Observations, case: list[Record]) -> None:
    restore, exchange = case
    observations[exchange.kind].append(replace(exchange, generation=restore.generation))


def fail_tasks(observations: Observations, _: list[Record]) -> None:
    observations["task"] = [
        replace(task, data=task.data | {"state": "failed"}) for task in observations["task"]
    ]


def drop_outcome_event(observations: Observations, case: list[Record]) -> None:
    def edit(connection: Record) -> Record:
        kept = [event for event in connection["events"] if event.get("id") != case[-1]["id"]]
        return replace(connection, data=connection.data | {"events": kept})

    observations["event_stream"] = list(map(edit, observations["event_stream"]))


def swap_handled_messages(overload: Record) -> Record:
    first, second, *others = overload["handled"]
    return replace(overload, data=overload.data | {"handled": [second, first, *others]})


def omit_first_chunk(transcript: Record) -> Record:
    page = {"is_repeated": False, "is_restart": False, "lost_count": 0, "chunks": [[0, "a", 1]]}
    return replace(transcript, data=transcript.data | {"pages": [page, *transcript["pages"]]})


def change_reread_chunks(transcript: Record) -> Record:
    copies = [
        page | {"chunks": [[index, "other", number] for index, _, number in page["chunks"]]}
        for page in transcript["pages"]
    ]
    return replace(transcript, data=transcript.data | {"pages": transcript["pages"] + copies})


def handle_refused_messages(observations: Observations, case: list[Record]) -> None:
    """Add a handler run, with the whole chain, for each send in the periods of the case's kind."""
    for period in observations[case[-1].kind]:
        for send in period["sends"]:
            data = period.data | {"number": send["number"]}
            observations["handled"].append(replace(period, ended_at=0, data=data))


def repeat_record(observations: Observations, case: list[Record]) -> None:
    observations[case[-1].kind].append(case[-1])


def remove_every_second_read(observations: Observations, _: list[Record]) -> None:
    del observations["channel_read"][::2]


def fail_outcome(reason: str) -> Mutation:
    return set_fields(state="failed", failure={"reason": reason})


roll_back_notice = edit_notice(lambda notice: notice | {"tip": INCEPTION_TIP})

MUTATIONS: dict[Check, Mutation] = {
    hub_notices.check_signed_tips: roll_back_notice,
    hub_notices.check_served_tips: roll_back_notice,
    hub_notices.check_known_agents: set_fields(status="unknown"),
    hub_notices.check_lookup_errors: set_fields(stderr="the hub's answer does not verify"),
    hub_notices.check_isolated_hubs: set_fields(status="verified"),
    hub_notices.check_early_lookups: set_fields(status="verified"),
    hub_notices.check_early_attachments: set_fields(state="attached"),
    acceptance.check_notice_signatures: edit_notice(
        lambda notice: notice | {"encoded": corrupt_character(notice["encoded"], -20)}
    ),
    acceptance.check_notice_logs: roll_back_notice,
    acceptance.check_notice_tips: roll_back_notice,
    acceptance.check_notice_ages: edit_notice(lambda notice: notice | {"issued_at": 0}),
    acceptance.check_revocation_on_arrival: set_fields(sender_tip={"sequence_number": -1}),
    acceptance.check_revocation_on_claim: set_fields(sender_tip={"sequence_number": -1}),
    acceptance.check_pins: edit_record(negate_tip),
    recovery.check_restore_fences: set_fields(fence=0),
    recovery.check_restore_reports: remove_records("alert"),
    recovery.check_interrupted_tasks: continue_task,
    recovery.check_clone_alerts: remove_records("alert"),
    recovery.check_conflict_persistence: set_fields(state="attached"),
    tasks.check_task_deadlines: set_fields(state="working"),
    tasks.check_task_finality: set_fields(state="working"),
    tasks.check_task_results: remove_records("handled"),
    tasks.check_task_survival: fail_tasks,
    delivery.check_single_processing: add_handler_run,
    delivery.check_delivered_outcomes: remove_records("handled"),
    delivery.check_unprocessed_outcomes: add_handler_run,
    delivery.check_message_contents: set_fields(payload={"text": "forged"}),
    delivery.check_message_order: edit_record(lambda send: replace(send, ended_at=0)),
    delivery.check_mixed_size_order: edit_record(lambda send: replace(send, ended_at=0)),
    delivery.check_backpressure: edit_record(swap_handled_messages),
    delivery.check_prompt_resends: edit_record(
        lambda resend: replace(resend, ended_at=resend.started_at + 55_000)
    ),
    delivery.check_delegations: set_fields(actual=[]),
    delivery.check_outcome_finality: set_fields(state="pending"),
    channels.check_channel_order: set_fields(posts=[]),
    channels.check_channel_removals: set_fields(result="posted"),
    delivery.check_outcome_deadlines: set_fields(state="pending"),
    delivery.check_outbox_durability: fail_outcome("sender_restored"),
    delivery.check_message_survival: fail_outcome("outcome_unknown"),
    duplicity.check_evidence: edit_record(corrupt_last_signature),
    duplicity.check_duplicity_alerts: remove_records("alert"),
    duplicity.check_frozen_lookups: set_fields(status="verified"),
    duplicity.check_frozen_senders: add_handler_run,
    events.check_event_replays: set_fields(events=[{"type": "outcome"}]),
    events.check_restart_gaps: set_fields(events=[{"type": "outcome"}]),
    events.check_event_completeness: drop_outcome_event,
    fault_costs.check_availability: set_fields(state="pending"),
    fault_costs.check_keys_after_crashes: set_fields(tips_after=[]),
    fault_costs.check_recovery_causes: set_fields(fence=-1),
    fault_costs.check_restore_message_losses: fail_outcome("expired"),
    fault_costs.check_restore_task_losses: fail_tasks,
    replicas.check_term_holders: add_term_holder,
    replicas.check_takeover_alerts: remove_records("alert"),
    replicas.check_replica_rules: set_fields(actual=[]),
    alerts.check_alert_causes: set_fields(kind="duplicity", agent="unforked"),
    operations.check_payload_secrecy: set_fields(has_payload=True),
    operations.check_secret_locations: set_fields(has_secret=True),
    operations.check_exit_codes: set_fields(exit_code=101),
    operations.check_damaged_stores: set_fields(exit_code=101),
    operations.check_probes: set_fields(actual=None),
}

# The checks that have cases only in a scenario with the features' workloads.
FEATURE_MUTATIONS: dict[Check, Mutation] = {
    features.check_transcript_continuity: edit_record(omit_first_chunk),
    features.check_transcript_rereads: edit_record(change_reread_chunks),
    features.check_transcript_survival: set_fields(pages=[]),
    features.check_file_contents: set_fields(sha256="0" * 64),
    features.check_file_outcomes: remove_records("file_receipt"),
    features.check_blocks: handle_refused_messages,
    features.check_revoked_tokens: set_fields(action="read", status=200),
    features.check_valid_chains: set_fields(delegators=[]),
    features.check_revoked_chains: handle_refused_messages,
    features.check_endorsed_mail: remove_records("handled"),
    features.check_evacuations: remove_records("alert"),
    channels.check_post_indexes: set_fields(text="forged"),
    channels.check_single_reads: repeat_record,
    channels.check_post_gaps: remove_every_second_read,
    channels.check_removed_members: set_fields(is_guest=True, index=1),
}
