//! A hub's Prometheus metrics. docs/monitoring.md lists them.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::federation::CosignerState;
use zoweave_runtime::config::CommonConfig;
use zoweave_runtime::monitoring::Metrics;

use crate::limits::Limit;
use crate::status::HubStatus;

pub(super) fn build_metrics(config: &CommonConfig, status: &HubStatus) -> Metrics {
    let mut metrics = Metrics::new(config, &status.driver, &status.alerts);
    metrics.add_gauge("ready", "1 if /readyz succeeds", status.is_ready());
    metrics.add_gauge("federation_version", "The version in force", status.federation_version);
    let severities =
        status.findings.iter().map(|finding| (&finding.check, finding.severity as u64));
    metrics.add_gauges(
        "hub_health",
        "0 for ok, 1 for a warning, 2 for an error",
        "check",
        severities,
    );
    metrics.add_gauge("hub_drained", "1 if the operator has drained the hub", status.is_drained);
    let tunnel_count = status.peers.iter().filter(|peer| peer.transit_hub.is_some()).count();
    metrics.add_gauge("tunneled_hubs", "Hubs reached by a tunnel", tunnel_count);
    metrics.add_gauge("hub_forwarded_tunnels", "Tunnels of others", status.forwarded_tunnel_count);
    let connected_count = status.peers.iter().filter(|peer| peer.is_connected).count();
    metrics.add_gauge("hub_connected_peers", "Open links to other hubs", connected_count);
    metrics.add_gauge("hub_node_links", "Open links from nodes", status.node_link_count);
    metrics.add_gauge("hub_attached_agents", "Agents with a session", status.attached_agent_count);
    let count_refusals = |limit| status.refusal_counts.get(&limit).copied().unwrap_or(0);
    let counts = Limit::ALL.map(|limit| (limit.as_str(), count_refusals(limit)));
    metrics.add_counters("hub_limit_refusals", "What each limit has refused", "limit", counts);
    add_witness_metrics(&mut metrics, status);
    add_relay_metrics(&mut metrics, status);
    add_peer_metrics(&mut metrics, status);
    metrics
}

fn add_witness_metrics(metrics: &mut Metrics, status: &HubStatus) {
    let HubStatus { groups, timing, broadcast, .. } = status;
    metrics.add_gauge("hub_agents", "Agents whose home is this hub", groups[0].agent_count);
    metrics.add_gauge(
        "hub_spare_cosigners",
        "Signing cosigners beyond those that a round needs; negative while rounds fail",
        status.spare_cosigner_count,
    );
    let recovering_count = groups.iter().filter(|group| !group.is_current).count();
    metrics.add_gauge("hub_recovering_groups", "Groups not yet caught up in", recovering_count);
    let recovered_count = groups.iter().map(|group| group.recovered_event_count).sum();
    metrics.add_counter("hub_recovered_events", "Key events from catch-up", recovered_count);
    metrics.add_counter("hub_broadcast_rotations", "Rotations stored", broadcast.new_event_count);
    metrics.add_counter(
        "hub_clock_rejections",
        "Proposals whose time a cosigner rejected",
        timing.clock_rejection_count,
    );
    metrics.add_histogram("hub_round", "Time to collect cosignatures", timing.round_latency);
}

fn add_relay_metrics(metrics: &mut Metrics, status: &HubStatus) {
    let (relay, queued) = (status.relay, status.backlog.total);
    let counts = [
        ("received", relay.received_count),
        ("forwarded", relay.forwarded_count),
        ("stored", relay.stored_count),
        ("refused", relay.refused_count),
        ("expired", relay.expired_count),
    ];
    metrics.add_counters("hub_envelopes", "Envelopes, by what happened to them", "event", counts);
    metrics.add_counter("hub_received_bytes", "Size of received envelopes", relay.received_bytes);
    metrics.add_gauge("hub_queued_envelopes", "Envelopes on disk", queued.envelope_count);
    metrics.add_gauge("hub_queued_bytes", "Size of the envelopes on disk", queued.byte_count);
    metrics.add_histogram(
        "hub_relay",
        "Time until the next hop acknowledges an envelope forwarded from memory",
        status.timing.relay_latency,
    );
}

fn add_peer_metrics(metrics: &mut Metrics, status: &HubStatus) {
    let HubStatus { backlog, peers, views, time, .. } = status;
    let names = HashMap::from_iter(
        peers.iter().map(|peer| (peer.id, &peer.name)).chain([(status.id, &status.name)]),
    );
    let get_name = |hub| names.get(&hub).map_or_else(|| format!("{hub}"), |name| name.to_string());
    let signers = peers.iter().filter_map(|peer| {
        Some((&peer.name, u64::from(peer.cosigner_state? == CosignerState::Signing)))
    });
    metrics.add_gauges("hub_cosigner_signing", "1 if the cosigner signs", "peer", signers);
    let primaries = views.iter().map(|view| (get_name(view.home), u64::from(view.is_serving)));
    metrics.add_gauges("hub_primary", "1 if this hub serves the group", "group", primaries);
    let backups = views.iter().map(|group| {
        (get_name(group.home), u64::from(group.view.is_some_and(|view| view.backup == status.id)))
    });
    metrics.add_gauges("hub_backup", "1 if this hub is the group's backup", "group", backups);

    let queues = backlog.queued_for_peers.iter().map(|(hub, usage)| (get_name(*hub), usage));
    let counts = queues.clone().map(|(name, usage)| (name, usage.envelope_count));
    metrics.add_gauges("hub_peer_queued_envelopes", "Envelopes stored for a hub", "peer", counts);
    let times = queues.map(|(name, usage)| (name, usage.oldest_stored_at));
    let oldest_for_peers = times.clone().filter_map(|(_, time)| time).min();
    metrics.add_ages("hub_peer_oldest", "Longest wait for a hub", "peer", *time, times);
    let times = [("mailbox", backlog.oldest_in_mailbox_stored_at), ("peer", oldest_for_peers)];
    metrics.add_ages("hub_oldest", "Longest wait of a stored envelope", "queue", *time, times);
}
