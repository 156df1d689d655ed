"""P3: a restored or cloned node is detected, and its tasks end."""

from collections.abc import Iterator

from audit.checks.observations import Case, Observations, get_sequence_number, group_records
from audit.history import Record
from audit.settings import FINAL_TASK_STATES


def check_restore_fences(observations: Observations) -> Iterator[Case]:
    """An agent that acted after its backup attaches only with a fence above its earlier tips."""
    for restore, attached in _list_stale_agents(observations):
        earlier_tips = [
            agent
            for agent in observations["agent"]
            if agent["id"] == attached["id"]
            and agent["witnessed"]
            and _precedes_restore(agent, restore)
        ]
        longest = max(earlier_tips, key=get_sequence_number)
        yield attached["fence"] > get_sequence_number(longest), [longest, restore, attached]


def check_restore_reports(observations: Observations) -> Iterator[Case]:
    """An agent that acted after its backup raises a `restored` or `unconfirmed` alert."""
    for restore, attached in _list_stale_agents(observations):
        is_reported = any(
            alert.store == restore.store
            and alert.data.get("agent") == attached["id"]
            and alert["kind"] in ("restored", "unconfirmed")
            and alert["raised_at"] >= restore.ended_at
            for alert in observations["alert"]
        )
        if any(read.store == restore.store for read in observations["alerts_read"]):
            yield is_reported, [restore, attached]


def check_interrupted_tasks(observations: Observations) -> Iterator[Case]:
    """A restored agent neither handles, updates nor keeps open a task that it had in flight."""
    exchanges = [
        record
        for record in observations["handled"] + observations["send"]
        if record.data.get("task") and not record.data.get("retry")
    ]
    exchanges_by_agent = group_records(exchanges, "agent")
    states = group_records(observations["task"], lambda task: (task["agent"], task["id"]))
    for restore, attached in _list_stale_agents(observations):
        name = attached["name"]
        tasks = group_records(exchanges_by_agent[name], lambda record: record["task"]["id"])
        for task_id, records in tasks.items():
            earlier = [record for record in records if _precedes_restore(record, restore)]
            later = [record for record in records if record.store == restore.store]
            later += [
                task
                for task in states[name, task_id]
                if task.store == restore.store
                and task.started_at > attached.ended_at
                and task["state"] not in FINAL_TASK_STATES
            ]
            had_ended = any(
                _precedes_restore(task, restore) and task["state"] in FINAL_TASK_STATES
                for task in states[name, task_id]
            )
            if earlier and (later or not had_ended):
                yield not later, [restore, *later, earlier[-1]]


def check_clone_alerts(observations: Observations) -> Iterator[Case]:
    """When two copies of an agent run at once, the hub and both nodes raise `clone`."""
    for clone in observations["concurrent_clone"]:
        has_alert = any(
            alert.process == clone.process
            and alert["kind"] == "clone"
            and alert["agent"] == clone["agent"]
            and clone.started_at <= alert["raised_at"] <= clone.ended_at
            for alert in observations["alert"]
        )
        yield has_alert, [clone]


def check_conflict_persistence(observations: Observations) -> Iterator[Case]:
    """An agent stays in `conflict`, also across a restart, until an operator acts."""
    groups = group_records(observations["agent"], lambda agent: (agent.store, agent["id"]))
    for samples in groups.values():
        conflict = None
        for sample in samples:
            if conflict and conflict.ended_at < sample.started_at:
                has_operator_acted = any(
                    action.process == sample.process
                    and action.started_at < sample.ended_at
                    and action.ended_at > conflict.started_at
                    for action in observations["operator_recovery"]
                )
                if not has_operator_acted:
                    yield sample["state"] in ("conflict", "duplicitous"), [conflict, sample]
            conflict = sample if sample["state"] == "conflict" else None


def _precedes_restore(record: Record, restore: Record) -> bool:
    return record.process == restore.process and record.generation < restore.generation


def _list_stale_agents(observations: Observations) -> Iterator[tuple[Record, Record]]:
    """Yield each restore with the next attach of each agent that acted after its backup."""
    attachments = group_records(
        (agent for agent in observations["agent"] if agent["state"] == "attached"),
        lambda agent: (agent.store, agent["name"]),
    )
    for restore in observations["restore"]:
        names = {
            *_list_agents_with_lost_messages(observations, restore),
            *_list_agents_with_lost_rotations(observations, restore),
        }
        for name in sorted(names):
            yield from ((restore, attached) for attached in attachments[restore.store, name][:1])


def _list_agents_with_lost_messages(observations: Observations, restore: Record) -> Iterator[str]:
    """Yield the name of each agent whose backup lacks a claim, or a send that was handled."""
    sends = group_records(observations["send"], "number")
    for message in observations["handled"]:
        for send in sends[message["number"]][:1]:
            if send.started_at <= restore["backup_at"]:
                continue
            if _precedes_restore(message, restore):
                yield message["agent"]
            if _precedes_restore(send, restore) and message.started_at < restore.started_at:
                yield send["agent"]


def _list_agents_with_lost_rotations(observations: Observations, restore: Record) -> Iterator[str]:
    """Yield the name of each agent whose backup lacks a witnessed key event."""
    later_samples = (
        agent
        for agent in observations["agent"]
        if _precedes_restore(agent, restore) and agent.started_at > restore["backup_at"]
    )
    for first, *samples in group_records(later_samples, "id").values():
        if any(
            sample["witnessed"] and get_sequence_number(sample) > get_sequence_number(first)
            for sample in samples
        ):
            yield first["name"]
