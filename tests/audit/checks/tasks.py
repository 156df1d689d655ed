"""Tasks end once, in time, and with the worker's result."""

from collections.abc import Iterator

from audit.checks.delivery import FINALITY_BOUND_MS
from audit.checks.observations import (
    Case,
    Observations,
    group_records,
    list_ambiguous_retries,
    measure_running_time,
)
from audit.settings import FINAL_TASK_STATES, LONG_TTL_MS


def check_task_deadlines(observations: Observations) -> Iterator[Case]:
    """No side keeps a task open after its deadline."""
    for task in observations["task"]:
        overdue_ms = measure_running_time(observations, task, task["deadline"])
        if "is_query" in task.data and overdue_ms > FINALITY_BOUND_MS:
            yield task["state"] in FINAL_TASK_STATES, [task]


def check_task_finality(observations: Observations) -> Iterator[Case]:
    """The final state of a task does not change, also across a crash."""
    groups = group_records(
        observations["task"], lambda task: (task.store, task["agent"], task["id"])
    )
    for samples in groups.values():
        final = next((task for task in samples if task["state"] in FINAL_TASK_STATES), None)
        for task in samples:
            if final and "is_query" in task.data and final.ended_at < task.started_at:
                yield task["state"] == final["state"], [final, task]


def check_task_results(observations: Observations) -> Iterator[Case]:
    """A requester's task is `completed` only if its worker has handled a message of it."""
    worked_ids = {
        message["task"]["id"]
        for message in observations["handled"]
        if message.data.get("task") and message["task"]["role"] == "worker"
    }
    worked_ids |= {attempt["id"] for attempt in observations["task_attempt"]}
    for samples in group_records(observations["task"], "id").values():
        completed = [task for task in samples if task["state"] == "completed"]
        yield from ((task["id"] in worked_ids, [task]) for task in completed[-1:])


def check_task_survival(observations: Observations) -> Iterator[Case]:
    """Crashes, pauses, partitions, rotations and moves end no task."""
    retries = list_ambiguous_retries(observations)
    exempt_ids = {send["task"]["id"] for send in retries if send["task"]}
    for phase in observations["lossless_phase"]:
        tasks = [
            task
            for task in observations["task"]
            if task.ended_at < phase.ended_at and task["id"] not in exempt_ids
        ]
        for samples in group_records(tasks, lambda task: (task["agent"], task["id"])).values():
            if samples[0]["deadline"] - LONG_TTL_MS > phase.started_at:
                yield any(task["state"] == "completed" for task in samples), samples[-1:]
