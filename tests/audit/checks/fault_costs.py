"""The table "What a fault costs" in docs/guarantees.md."""

from collections.abc import Iterator

from audit.checks.delivery import get_expected_result, get_result
from audit.checks.observations import Case, Observations, get_agent_ids, group_records
from audit.history import Record
from audit.settings import FINAL_TASK_STATES, LONG_TTL_MS


def check_availability(observations: Observations) -> Iterator[Case]:
    """While a hub or a path is down, a message from and to each agent is delivered."""
    outcomes = group_records(observations["outcome"], "number")
    for exchange in observations["exchange"]:
        for number in exchange["numbers"]:
            seen = [each for each in outcomes[number] if each.ended_at <= exchange.ended_at]
            yield seen[-1]["state"] == "delivered", [exchange, seen[-1]]


def check_keys_after_crashes(observations: Observations) -> Iterator[Case]:
    """Crashes with intact disks rotate no agent."""
    for crash in observations["mass_crash"]:
        yield crash["tips_before"] == crash["tips_after"], [crash]


def check_recovery_causes(observations: Observations) -> Iterator[Case]:
    """Without a clone or an emergency rotation, only a restore changes an agent's fence.

    Known issue 95.2 is the exception: a delegation's revocation while its agent is not attached.
    """
    delegators = {(each.process, each["agent"]) for each in observations["revocation"]}
    exempt_fences = {
        (recovery["id"], recovery["fence"])
        for recovery in observations["recovery"]
        if recovery["cause"] == "detached_rotation"
        and (recovery.process, recovery["agent"]) in delegators
    }
    for phase in observations["restore_phase"] + observations["lossless_phase"]:
        attached = (
            agent
            for agent in observations["agent"]
            if agent["state"] == "attached" and phase.contains(agent)
        )
        for samples in group_records(attached, lambda agent: (agent.store, agent["id"])).values():
            if len(samples) > 1:
                fences = {each["fence"] for each in samples} - {samples[0]["fence"]}
                is_unchanged = all((samples[0]["id"], each) in exempt_fences for each in fences)
                yield is_unchanged, [samples[0], samples[-1]]


def check_restore_message_losses(observations: Observations) -> Iterator[Case]:
    """A node's restore fails only messages that it had claimed, or had sent since its backup."""
    sends = group_records(observations["send"], "number")
    offers = group_records(observations["offer"], "number")
    nodes = _get_agent_nodes(observations)
    restores = group_records(observations["restore"], lambda restore: restore.process)
    # The last stop of a store precedes the restore that replaces it.
    stop_times = {stop.store: stop.ended_at for stop in observations["stop"]}

    def is_explained(send: Record, outcome: Record) -> bool:
        if get_result(outcome) == "sender_restored":
            return any(
                send.started_at < restore.ended_at < outcome.ended_at
                and restore["backup_started_at"] < sends[send["number"]][-1].ended_at
                for restore in restores[send.process]
            )
        if get_result(outcome) != "outcome_unknown":
            return get_result(outcome) == get_expected_result(send)
        # The unnamed queue always has a poll, so a stop can fall between a claim and its offer.
        possible_claims = offers[send["number"]] if "queue" in send.data else [send]
        return any(
            claim.started_at
            < stop_times[restore.process, restore.generation - 1]
            < outcome.ended_at
            for restore in restores[nodes[send["to"].partition("@")[0]]]
            for claim in possible_claims
        )

    for phase in observations["restore_phase"]:
        final_outcomes = group_records(
            (each for each in observations["outcome"] if each["state"] != "pending"),
            lambda outcome: (outcome["number"], get_result(outcome)),
        )
        for outcome, *_ in final_outcomes.values():
            send = sends[outcome["number"]][0]
            if phase.contains(outcome) and send.data.get("ttl_ms") == LONG_TTL_MS:
                yield is_explained(send, outcome), [send, outcome]


def check_restore_task_losses(observations: Observations) -> Iterator[Case]:
    """A node's restore ends no task between the agents of other nodes, and no later task."""
    nodes, agent_ids = _get_agent_nodes(observations), get_agent_ids(observations)
    sends = group_records(observations["send"], "number")
    ended_tasks = (task for task in observations["task"] if task["state"] in FINAL_TASK_STATES)
    final_samples = group_records(ended_tasks, lambda task: (task["agent"], task["id"]))
    restores = [
        (restore, fault)
        for fault in observations["fault_period"]
        for restore in observations["restore"]
        if fault.contains(restore)
    ]
    for phase in observations["restore_phase"]:
        for send in filter(phase.contains, observations["send"]):
            if not send["task"] or send.data.get("timeout_ms") != LONG_TTL_MS:
                continue
            task_nodes = nodes[agent_ids[send["agent"]]], nodes[send["task"]["peer"]]
            for task in final_samples[send["agent"], send["task"]["id"]][:1]:
                was_interrupted = any(
                    restore.process in task_nodes
                    and sends[send["number"]][0].started_at < fault.ended_at
                    and restore.ended_at < task.ended_at
                    for restore, fault in restores
                )
                if not was_interrupted:
                    yield task["state"] == "completed", [send, task]


def _get_agent_nodes(observations: Observations) -> dict[str, str]:
    """Return the name of the node that created each agent, by the agent's identifier."""
    return {agent["id"]: agent.process for agent in reversed(observations["agent"])}
