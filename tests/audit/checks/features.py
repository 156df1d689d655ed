"""Promises about transcripts, files, access lists, delegations and a restored sender's mail."""

from collections import defaultdict
from collections.abc import Iterator

from audit.checks.observations import Case, Observations, group_records, is_near_restore
from audit.history import JsonObject, Record

RESTORE_FAILURES = frozenset({"sender_restored", "outcome_unknown"})


def check_transcript_continuity(observations: Observations) -> Iterator[Case]:
    """Chunks are consecutive and of one handler, unless a page reports a gap or a restart.

    A completed transcript ends with the last chunk.
    """
    for transcript in observations["transcript"]:
        if pages := _list_first_reads(transcript):
            yield _is_continuous(pages, transcript["chunk_count"]), [transcript]


def check_transcript_rereads(observations: Observations) -> Iterator[Case]:
    """Every read shows the same chunk at one index."""
    for transcript in observations["transcript"]:
        chunks = defaultdict(set)
        for page in transcript["pages"]:
            for index, *chunk in page["chunks"]:
                chunks[index].add(tuple(chunk))
        if any(page["is_repeated"] and page["chunks"] for page in transcript["pages"]):
            yield all(len(versions) == 1 for versions in chunks.values()), [transcript]


def check_transcript_survival(observations: Observations) -> Iterator[Case]:
    """Without a restore of either node, a streamed task completes and loses no chunk."""
    for transcript in observations["transcript"]:
        if not is_near_restore(observations, transcript):
            pages = _list_first_reads(transcript)
            is_completed = bool(pages) and (pages[-1]["end"] or {}).get("state") == "completed"
            yield is_completed and not any(page["lost_count"] for page in pages), [transcript]


def check_file_contents(observations: Observations) -> Iterator[Case]:
    """A file is offered once, and with the content that was sent. Only a restore removes that."""
    sends = group_records(observations["file_send"], "name")
    for name, receipts in group_records(observations["file_receipt"], "name").items():
        for send in sends[name]:
            digest = receipts[0]["sha256"]
            is_removed = digest is None and is_near_restore(observations, receipts[0])
            yield len(receipts) == 1 and (digest == send["sha256"] or is_removed), [send, *receipts]


def check_file_outcomes(observations: Observations) -> Iterator[Case]:
    """`delivered` follows a file's download, and only a restore of either node fails one."""
    receipts = group_records(observations["file_receipt"], "name")
    for send in observations["file_send"]:
        if send["result"] == "delivered":
            yield any(each["sha256"] for each in receipts[send["name"]]), [send]
        else:
            yield send["result"] in RESTORE_FAILURES and is_near_restore(observations, send), [send]


def check_blocks(observations: Observations) -> Iterator[Case]:
    """A confirmed block holds across restores, and so does its confirmed removal."""
    handled = group_records(observations["handled"], "number")
    for period in observations["rule_period"]:
        is_blocked = period["access"] == "block"
        results = {"blocked" if is_blocked else "delivered"}
        results |= RESTORE_FAILURES if is_near_restore(observations, period) else set()
        for send in period["sends"]:
            runs = [run for run in handled[send["number"]] if run.ended_at < period.ended_at]
            yield send["result"] in results and not (is_blocked and runs), [*runs, period]


def check_revoked_tokens(observations: Observations) -> Iterator[Case]:
    """After a confirmed revocation a token reads nothing, and none of its sends is processed."""
    handled = group_records(observations["handled"], "number")
    for call in observations["revoked_token_call"]:
        has_no_effect = (
            call["status"] != 200
            or (call["action"] == "send" and not handled[call["number"]])
            or (call["action"] == "poll" and not call["response"]["messages"])
        )
        yield has_no_effect, [call]


def check_valid_chains(observations: Observations) -> Iterator[Case]:
    """A valid chain's messages are delivered with its delegators, unless an end was restored."""
    handled = group_records(observations["handled"], "number")
    for period in observations["delegation_period"]:
        if not is_near_restore(observations, period):
            for send in period["sends"]:
                shown = [run.data.get("delegators") for run in handled[send["number"]]]
                yield send["result"] == "delivered" and shown == [period["delegators"]], [period]


def check_revoked_chains(observations: Observations) -> Iterator[Case]:
    """A node that has pinned a revocation shows that delegator with no message, across restores.

    The message fails as `invalid_delegation`. Only a restore can return its sender to no chain.
    """
    handled = group_records(observations["handled"], "number")
    for period in observations["revocation_period"]:
        is_restored = is_near_restore(observations, period)
        for send in period["sends"]:
            runs = [run for run in handled[send["number"]] if run.ended_at < period.ended_at]
            is_shown = any(
                period["delegators"][-1] in run.data.get("delegators", []) for run in runs
            )
            has_failed = send["result"] == "invalid_delegation"
            yield not is_shown and (has_failed or is_restored), [*runs, period]


def check_endorsed_mail(observations: Observations) -> Iterator[Case]:
    """A restored sender's waiting mail is processed once and in order, and reported `delivered`."""
    for mail in observations["waiting_mail"]:
        numbers = set(mail["numbers"])
        order = [run["number"] for run in observations["handled"] if run["number"] in numbers]
        yield order == mail["numbers"] and set(mail["results"]) == {"delivered"}, [mail]


def check_evacuations(observations: Observations) -> Iterator[Case]:
    """All agents of a node leave a lost hub for one other, stay there, and raise `evacuation`."""
    for evacuation in observations["evacuation"]:
        has_alert = any(
            (alert.process, alert["kind"]) == (evacuation.process, "evacuation")
            and evacuation.started_at < alert["raised_at"] < evacuation.ended_at
            for alert in observations["alert"]
        )
        has_moved = (
            len(evacuation["hubs"]) == 1 and evacuation["lost_hub"] not in evacuation["hubs"]
        )
        yield has_alert and has_moved, [evacuation]


def _list_first_reads(transcript: Record) -> list[JsonObject]:
    return [page for page in transcript["pages"] if not page["is_repeated"]]


def _is_continuous(pages: list[JsonObject], chunk_count: int) -> bool:
    handler_id, next_number, has_gap = None, 0, False
    former_handler_ids: set[str | None] = set()
    for page in pages:
        if page["is_restart"]:
            former_handler_ids.add(handler_id)
            handler_id, next_number = None, 0
        has_gap = has_gap or page["lost_count"] > 0
        for _, chunk_handler_id, number in page["chunks"]:
            if chunk_handler_id in former_handler_ids or handler_id not in (None, chunk_handler_id):
                return False
            if number < next_number or (number > next_number and not has_gap):
                return False
            handler_id, next_number, has_gap = chunk_handler_id, number + 1, False
    is_completed = (pages[-1]["end"] or {}).get("state") == "completed"
    return not is_completed or has_gap or next_number == chunk_count
