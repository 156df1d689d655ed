//! Collects a hub's status from its components.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::federation::CosignerState;
use zoweave_protocol::{Group, HubId};

use super::Components;
use crate::Context;
use crate::status::{CapabilityStatus, HubStatus, PeerInfo};

impl CapabilityStatus {
    fn collect(context: &Context) -> Self {
        let groups = context.federation.groups().filter(|group| group.contains(context.hub_id));
        let describe_group = |group: &Group| {
            let numbers = context.compute_group_capabilities(group).list_numbers();
            (context.federation.format_hub_name(group.home), numbers)
        };
        Self {
            own: context.config.capabilities.list_numbers(),
            groups: groups.map(describe_group).collect(),
            nodes: context.compute_node_capabilities().list_numbers(),
        }
    }
}

impl HubStatus {
    pub(super) fn collect(context: &Context, components: &Components) -> Self {
        let Components { witness, broadcast, sessions, relay, .. } = components;
        let group = context.federation.get_group(context.hub_id);
        let known_hubs: BTreeSet<_> = (context.links.list_peers().map(|peer| peer.hub))
            .chain(group.into_iter().flat_map(Group::members))
            .collect();
        let rounds = witness.report_rounds(context);
        Self {
            name: context.federation.format_hub_name(context.hub_id),
            id: context.hub_id,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            capabilities: CapabilityStatus::collect(context),
            process_id: context.process_id,
            time: context.io.now.wall,
            federation_version: context.federation.version(),
            is_removed: group.is_none(),
            is_drained: components.views.is_drained(),
            state: witness.status(),
            findings: components.assess_health(context),
            groups: witness.list_groups(context),
            views: components.views.list_statuses(context),
            cosigner_threshold: rounds.threshold.into(),
            spare_cosigner_count: rounds.count_spare_cosigners(),
            attached_agent_count: sessions.count_attached_agents(),
            forwarded_tunnel_count: context.links.count_tunnels(),
            node_link_count: sessions.count_node_links(),
            peers: describe_peers(context, components, known_hubs.into_iter()),
            broadcast: broadcast.get_status(),
            relay: relay.counters,
            backlog: relay.read_backlog_usage(&context.io.store),
            refusal_counts: context.limits.refusal_counts.clone(),
            alert_count: context.alerts.next_number(),
            alerts: context.alerts.collect_statistics(&context.io.store),
            is_disk_full: context.io.store.is_disk_full(),
            is_disk_stalled: context.io.is_disk_stalled(),
            timing: context.measurements.timing,
            driver: context.io.statistics,
        }
    }
}

/// Describes those of `hubs` that are other members of the federation, ordered by name.
pub(super) fn describe_peers(
    context: &Context,
    components: &Components,
    hubs: impl Iterator<Item = HubId>,
) -> Vec<PeerInfo> {
    let links: HashMap<_, _> = context.links.list_peers().map(|link| (link.hub, link)).collect();
    let cosigners = BTreeMap::from_iter(components.witness.report_rounds(context).cosigners);
    let entries =
        hubs.filter(|hub| *hub != context.hub_id).filter_map(|hub| context.federation.get_hub(hub));
    let mut peers: Vec<_> = entries
        .map(|entry| {
            let (link, cosigner_state) = (links.get(&entry.id), cosigners.get(&entry.id).copied());
            let is_connected = link.is_some_and(|link| link.is_connected);
            let lag = (context.measurements.peer_lags.get(&entry.id))
                .filter(|_| is_connected && cosigner_state != Some(CosignerState::Unresponsive));
            PeerInfo {
                name: entry.name.clone(),
                id: entry.id,
                operator: entry.operator.clone(),
                address: entry.address.clone(),
                is_cosigner: cosigner_state.is_some(),
                cosigner_state,
                is_cosigned: context.is_member_of(entry.id),
                is_connected,
                transit_hub: link
                    .and_then(|link| Some(context.federation.format_hub_name(link.transit_hub?))),
                is_unreachable: components.health.is_unreachable(entry.id),
                clock_offset_ms: link.and_then(|link| link.clock_offset_ms),
                capabilities: context.links.get_hub_capabilities(entry.id).list_numbers(),
                lag_ms: lag.map(|lag| lag.as_micros() as f64 / 1e3),
            }
        })
        .collect();
    peers.sort_by(|left, right| left.name.cmp(&right.name));
    peers
}
