"""An alert means what the table in docs/monitoring.md says."""

from collections.abc import Iterator
from itertools import product

from audit.checks.observations import Case, Observations, get_options, group_records
from audit.history import Record
from audit.settings import COSIGNER_THRESHOLD, HUB_COUNT, PROGRESS_TIMEOUT_S

ROUNDS_FAILING_DELAY_MS = 60_000
FAILOVER_DELAYS_PER_NOTICE_TTL = 24
HUB_LOSS_DELAYS_PER_NOTICE_TTL = 3


def check_alert_causes(observations: Observations) -> Iterator[Case]:
    """An injected fault explains each alert, except the kinds that a slow host can cause."""
    groups = group_records(
        observations["alert"],
        lambda alert: (alert.process, alert["kind"], alert.data.get("agent"), alert["raised_at"]),
    )
    for alert, *_ in groups.values():
        if alert["kind"] not in ("unverifiable", "no_spare_cosigner"):
            yield _is_explained(observations, alert), [alert]


def _is_explained(observations: Observations, alert: Record) -> bool:
    agent_id, raised_at = alert["agent"], alert["raised_at"]
    options = get_options(observations)
    causes = [fork for fork in observations["fork"] if fork["id"] == agent_id]
    if alert["kind"] == "clone":
        causes += [clone for clone in observations["clone"] if agent_id in clone["agents"]]
    fault_started_at = max(
        (fault.started_at for fault in observations["fault"] if fault.started_at < raised_at),
        default=raised_at,
    )
    match alert["kind"]:
        case "duplicity" | "clone":
            return any(cause.ended_at <= raised_at for cause in causes)
        case "unconfirmed" if not options["may_lose_entries"]:
            return False
        case "restored" if _repeats_lost_alert(observations, alert, fault_started_at):
            return True
        case "restored" | "unconfirmed":
            phases = observations["lossless_phase"]
            return not any(phase.started_at < raised_at < phase.ended_at for phase in phases)
        case "hub_restored":
            return _follows_restore(observations, alert)
        case "cold_start":
            stopped_hubs = {
                stop.process
                for stop in observations["stop"]
                if _is_hub(stop) and fault_started_at < stop.started_at < raised_at
            }
            restored_cosigners = {
                restore.process
                for restore in observations["restore"]
                if _is_hub(restore) and fault_started_at < restore.started_at < raised_at
            } - {alert.process}
            return len(restored_cosigners) >= COSIGNER_THRESHOLD or (
                alert.process in stopped_hubs and len(stopped_hubs) > HUB_COUNT // 2
            )
        case "rounds_failing":
            return bool(raised_at - fault_started_at >= ROUNDS_FAILING_DELAY_MS)
        case "failover":
            return _follows_hub_outage(observations, alert, FAILOVER_DELAYS_PER_NOTICE_TTL)
        case "move_required" | "evacuation":
            return _follows_hub_outage(observations, alert, HUB_LOSS_DELAYS_PER_NOTICE_TTL)
        case "takeover":
            return _has_own_term(observations, alert)
        case _:
            return False


def _is_hub(record: Record) -> bool:
    return record.process.startswith("hub-")


def _repeats_lost_alert(observations: Observations, alert: Record, fault_started_at: float) -> bool:
    """Return whether this fault has restored the hub to before a restore of the agent's node."""
    nodes = {agent.process for agent in observations["agent"] if agent["id"] == alert["agent"]}
    return _is_hub(alert) and any(
        hub_restore.process == alert.process
        and fault_started_at < hub_restore.ended_at < alert["raised_at"]
        and node_restore.process in nodes
        and hub_restore["backup_started_at"] < node_restore.ended_at < hub_restore.ended_at
        for hub_restore, node_restore in product(observations["restore"], repeat=2)
    )


def _has_own_term(observations: Observations, alert: Record) -> bool:
    """A slow host can cause a takeover at any time, but each starts a term, and none the first."""
    raise_times = {
        other["raised_at"]
        for other in observations["alert"]
        if (other.process, other["kind"]) == (alert.process, "takeover")
    }
    terms = [term["term"] for term in observations["term"] if term.process == alert.process]
    return len(raise_times) < max(terms, default=0)


def _follows_restore(observations: Observations, alert: Record) -> bool:
    """Return whether the hub lost data, and has not both caught up and restarted since."""

    def list_times(kind: str) -> list[float]:
        return [
            record.started_at
            for record in observations[kind]
            if record.process == alert.process and record.started_at < alert["raised_at"]
        ]

    loss_times = list_times("restore") + list_times("damaged_run")
    return bool(loss_times) and not any(
        max(loss_times) < ready_at < max(list_times("stop"))
        for ready_at in list_times("alerts_read")
    )


def _follows_hub_outage(observations: Observations, alert: Record, delays_per_ttl: int) -> bool:
    """Return whether another hub's outage began at least the alert's delay ago, and is recent."""
    delay_ms = get_options(observations)["notice_ttl_ms"] / delays_per_ttl
    outages = [*filter(_is_hub, observations["stop"] + observations["pause"])]
    return any(
        outage.process != alert.process
        and delay_ms <= alert["raised_at"] - outage.started_at <= PROGRESS_TIMEOUT_S * 1000
        for outage in outages + observations["partition"]
    )
