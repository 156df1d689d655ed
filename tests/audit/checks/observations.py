"""Splits the recorded HTTP calls into one record per fact, and indexes them."""

import re
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import replace

from audit.history import JsonObject, Record
from audit.settings import MAX_CLOCK_OFFSET_MS

# Records by kind, in the order of `ended_at`.
Observations = defaultdict[str, list[Record]]

# Whether a promise held in one instance to which it applies, and the records that show it.
Case = tuple[bool, list[Record]]
Check = Callable[[Observations], Iterator[Case]]

SEND_PATH_PATTERN = re.compile(r"/v1/agents/([^/]+)/(messages|tasks|tasks/\w+/updates)")


def extract_observations(history: list[Record]) -> Observations:
    observations: Observations = defaultdict(list)
    for record in history:
        if record.kind == "call":
            for kind, data in _split_call(record):
                observations[kind].append(replace(record, kind=kind, data=data))
        elif record.kind == "handled":
            number = record["payload"]["json"]["number"]
            observations["handled"].append(replace(record, data=record.data | {"number": number}))
        else:
            observations[record.kind].append(record)
    numbers = {(send["agent"], send["id"]): send["number"] for send in observations["send"]}
    observations["outcome"] = [
        replace(outcome, data=outcome.data | {"number": numbers[key]})
        for outcome in observations["outcome"]
        if (key := (outcome["agent"], outcome["id"])) in numbers
    ]
    return observations


def group_records(
    records: Iterable[Record], key: str | Callable[[Record], Hashable]
) -> defaultdict[Hashable, list[Record]]:
    """Group `records` by the field named `key`, or by the result of the function `key`."""
    groups: defaultdict[Hashable, list[Record]] = defaultdict(list)
    for record in records:
        groups[record[key] if isinstance(key, str) else key(record)].append(record)
    return groups


def get_sequence_number(record: Record, field: str = "tip") -> int:
    return int(record[field]["sequence_number"])


def get_options(observations: Observations) -> Record:
    return observations["options"][0]


def get_agent_ids(observations: Observations) -> dict[str, str]:
    return {agent["name"]: agent["id"] for agent in observations["agent"]}


def get_forked_ids(observations: Observations) -> set[str]:
    return {fork["id"] for fork in observations["fork"]}


def list_ambiguous_retries(observations: Observations) -> list[Record]:
    """Return the repeated sends and task opens of recovered agents, which may fail.

    docs/guarantees.md states this limit. It applies to a plain message only if its recipient has
    recovered without its entry in the session log, and never to a task update.
    """
    routes = ("tasks", "messages") if get_options(observations)["may_lose_entries"] else ("tasks",)
    recovered = group_records((each for each in observations["agent"] if each["fence"]), "name")
    return [
        send
        for send in observations["send"]
        if send["retry"]
        and send["route"] in routes
        and any(agent.ended_at < send.ended_at for agent in recovered[send["agent"]][:1])
    ]


def list_notices(observations: Observations) -> list[Record]:
    """Return the first sighting of each notice, with its agent as `id`."""
    sightings = [(message, message["sender"]) for message in observations["handled"]]
    sightings += [(answer, answer["id"]) for answer in observations["identity"]]
    notices: dict[str, Record] = {}
    for record, agent_id in sorted(sightings, key=lambda sighting: sighting[0].ended_at):
        if (notice := record.data.get("notice")) and notice["encoded"] not in notices:
            notices[notice["encoded"]] = replace(record, data=notice | {"id": agent_id})
    return list(notices.values())


def is_near_restore(observations: Observations, record: Record) -> bool:
    """Return whether `record` overlaps the time from the restore of one of its `nodes` until the
    end of that fault."""
    return any(
        restore.process in record["nodes"]
        and restore.ended_at < record.ended_at
        and not any(
            fault.contains(restore) and fault.ended_at < record.started_at
            for fault in observations["fault_period"]
        )
        for restore in observations["restore"]
    )


def get_clock_error(observations: Observations, time: float) -> int:
    """Return by how much a process's clock may differ from the audit's at `time`."""
    is_skewed = any(
        skew.started_at - MAX_CLOCK_OFFSET_MS <= time <= skew.ended_at
        for skew in observations["clock_skew"]
    )
    return MAX_CLOCK_OFFSET_MS if is_skewed else 0


def measure_running_time(observations: Observations, query: Record, since: float) -> float:
    """Return for how long after `since` the process had run, without a fault, before `query`."""
    resumptions = [
        running.ended_at
        for running in observations["running"]
        if running.process == query.process and running.started_at <= query.ended_at
    ]
    # One clock sets a deadline, and a later or another one compares with it.
    since += 2 * get_clock_error(observations, since)
    return query.started_at - max([since, *resumptions])


def _split_call(call: Record) -> Iterator[tuple[str, JsonObject]]:
    path, response = call["path"].partition("?")[0], call["response"]
    if path.endswith("/rotations") and call["body"].get("emergency"):
        # docs/runbooks/recover-agents.md: an emergency rotation also ends `conflict`.
        yield "operator_recovery", {}
    if path.endswith("/revocations"):
        yield "revocation", {"agent": path.split("/")[3]}
    match = SEND_PATH_PATTERN.fullmatch(path)
    if match and call["body"] and "json" in call["body"]["payload"]:
        yield from _split_send(call, agent=match[1], route=match[2].rpartition("/")[2])
    elif call["status"] != 200:
        return
    elif path == "/v1/events":
        for event in response["events"]:
            yield event["type"], event.get("alert", event)
    elif path == "/v1/inbox":
        for message in response["messages"]:
            number = message["payload"].get("json", {}).get("number")
            yield "offer", {"number": number}
            is_update = message.get("task") and message["task"].get("state") != "submitted"
            if is_update and len(response["messages"]) > call["body"].get("max_in_flight", 1):
                yield "busy_owner_offer", {"number": number}
    elif path == "/v1/alerts":
        yield from (("alert", alert) for alert in response)
    elif path == "/v1/batch/outcomes":
        yield from (("outcome", item | {"is_query": True}) for item in response["items"])
    elif path == "/v1/tasks":
        yield from (("task", item | {"is_query": True}) for item in response["items"])
    elif path == "/v1/evidence":
        # A hub names the identifier `agent`, and a node `id`.
        yield from (("evidence", {"id": item.get("agent")} | item) for item in response["items"])
    elif path == "/v1/agents" or path.endswith("/sub-agents"):
        yield from (("agent", item) for item in response.get("items", [response]))
    elif re.fullmatch(r"/v1/agents/[^/]+(/rotations)?", path):
        yield "agent", response
    elif re.fullmatch(r"/v1/agents/[^/]+/tasks/\w+", path):
        yield "task", response | {"is_query": True}


def _split_send(call: Record, agent: str, route: str) -> Iterator[tuple[str, JsonObject]]:
    """Yield a `send` for the attempt. Its `id` is None unless the node accepted it."""
    number = call["body"]["payload"]["json"]["number"]
    send = call["body"] | {"agent": agent, "route": route, "number": number}
    if call["status"] == 200:
        outcome = call["response"].get("message", call["response"])
        yield "send", send | {"id": outcome["id"], "task": call["response"].get("task")}
        yield "outcome", outcome
    else:
        yield "send", send | {"id": None, "task": None}
