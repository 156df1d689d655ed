//! A node's Prometheus metrics. docs/monitoring.md lists them.

use axum::http::StatusCode;
use zoweave_client::types::{NodeStatus, ReplicaRole, ReplicationStatus};
use zoweave_protocol::Timestamp;
use zoweave_runtime::config::CommonConfig;
use zoweave_runtime::monitoring::Metrics;
use zoweave_runtime::{Handle, RequestError};

use crate::command::{IdentityCommand, MonitoringCommand, ReplicaCommand};
use crate::statistics::NodeStatistics;
use crate::{Command, Reply};

pub(super) async fn collect_metrics(
    node: Handle<Command, Reply>,
    config: CommonConfig,
) -> Result<Metrics, (StatusCode, String)> {
    let replies = tokio::try_join!(
        node.request(IdentityCommand::GetStatus.into()),
        node.request(MonitoringCommand::GetStatistics.into()),
        node.request(ReplicaCommand::GetStatus.into()),
    );
    match replies {
        Ok((
            Reply::Status(status),
            Reply::Statistics(statistics),
            Reply::Replication(replication),
        )) => {
            let mut metrics = Metrics::new(&config, &statistics.driver, &statistics.alerts);
            add_status_metrics(&mut metrics, status, statistics.time);
            add_age_metrics(&mut metrics, &statistics);
            add_message_metrics(&mut metrics, *statistics);
            add_replica_metrics(&mut metrics, &replication);
            Ok(metrics)
        }
        Ok((.., Reply::Replication(replication))) if replication.role != ReplicaRole::Active => {
            let mut metrics = Metrics::measure_process(&config);
            add_replica_metrics(&mut metrics, &replication);
            Ok(metrics)
        }
        Ok(_) => Err((StatusCode::SERVICE_UNAVAILABLE, "the node is stopping".to_owned())),
        Err(RequestError::DiskFull) => Ok(Metrics::for_full_disk(&config)),
        Err(error) => Err((StatusCode::SERVICE_UNAVAILABLE, error.to_string())),
    }
}

fn add_status_metrics(metrics: &mut Metrics, status: NodeStatus, now: Timestamp) {
    metrics.add_gauge("ready", "1 if /readyz succeeds", status.ready);
    metrics.add_gauge("federation_version", "The version in force", status.federation_version);
    metrics.add_gauge("node_hub_connected", "1 if the hub link is open", status.hub_connected);
    let is_failed_over = status.acting_primary.is_some();
    metrics.add_gauge("node_failed_over", "1 if another hub serves the node", is_failed_over);
    metrics.add_gauge("tunneled_hubs", "Hubs reached by a tunnel", status.transit_hub.is_some());
    if let Some(time) = status.notices_expire_at {
        let help = "Time until the first agent's notice expires";
        metrics.add_gauge(
            "node_notice_time_left_seconds",
            help,
            time.duration_since(now).as_secs(),
        );
    }
    metrics.add_gauge(
        "node_can_evacuate",
        "1 if it can leave a lost home hub",
        status.can_evacuate,
    );
    metrics.add_gauges("node_agents", "Agents, by state", "state", status.agent_counts);
    metrics.add_gauge(
        "node_rotating_agents",
        "Agents with a key event that is not yet witnessed",
        status.rotating_agent_count,
    );
}

fn add_replica_metrics(metrics: &mut Metrics, status: &ReplicationStatus) {
    if status.replicas.is_empty() {
        return;
    }
    let is_active = status.role == ReplicaRole::Active;
    metrics.add_gauge("node_replica_active", "1 if this replica runs the agents", is_active);
    let is_waiting = !is_active && status.wait_reason.is_some();
    metrics.add_gauge("node_replica_waiting", "1 if it neither serves nor follows", is_waiting);
    metrics.add_gauge("node_replica_term", "The latest term that it knows", status.term);
    let replicas =
        status.replicas.iter().map(|replica| (&replica.name, replica.is_synchronized.into()));
    metrics.add_gauges(
        "node_replica_synchronized",
        "1 if a replica may take over",
        "replica",
        replicas,
    );
}

fn add_message_metrics(metrics: &mut Metrics, statistics: NodeStatistics) {
    let NodeStatistics { counters, queues, .. } = statistics;
    let failed_count = counters.failed_counts.values().sum();
    let outcomes = [("delivered", counters.delivered_count), ("failed", failed_count)];
    metrics.add_counters("node_outcomes", "Outcomes of sent messages", "state", outcomes);
    metrics.add_histogram(
        "node_delivery",
        "Time from a send to delivered",
        counters.delivery_latency,
    );
    metrics.add_counters("node_failures", "Failed messages", "reason", counters.failed_counts);
    for (name, help, value) in [
        ("node_received_messages", "Messages that entered the inbox", counters.received_count),
        ("node_dead_letters", "Messages that became dead letters", counters.dead_letter_count),
        (
            "node_rejected_envelopes",
            "Failed key or notice checks",
            counters.rejected_envelope_count,
        ),
        ("node_rotations", "Key rotations of this node's agents", counters.rotation_count),
    ] {
        metrics.add_counter(name, help, value);
    }
    let counts = [("outbox", queues.outbox_message_count), ("inbox", queues.inbox_message_count)];
    metrics.add_gauges("node_queued_messages", "Unfinished messages", "queue", counts);
    let sizes = [("outbox", queues.outbox_bytes), ("inbox", queues.inbox_bytes)];
    metrics.add_gauges("node_queued_bytes", "Size of the unfinished messages", "queue", sizes);
}

fn add_age_metrics(metrics: &mut Metrics, statistics: &NodeStatistics) {
    let (now, backlogs) = (statistics.time, statistics.outbox_by_hub.iter());
    let counts = backlogs.clone().map(|(hub, backlog)| (hub, backlog.message_count));
    metrics.add_gauges("node_peer_queued_messages", "Pending messages to a hub", "peer", counts);
    let times = backlogs.map(|(hub, backlog)| (hub, backlog.oldest_created_at));
    let oldest_sent = times.clone().filter_map(|(_, time)| time).min();
    metrics.add_ages("node_peer_oldest", "Oldest pending message to a hub", "peer", now, times);
    let times = [("outbox", oldest_sent), ("inbox", statistics.queues.inbox_oldest_accepted_at)];
    metrics.add_ages("node_oldest", "Oldest waiting message", "queue", now, times);
}
