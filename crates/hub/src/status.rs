//! A hub's state, as its admin API reports it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::federation::CosignerState;
use zoweave_protocol::{Group, HubId, Instant, ProcessId, Timestamp};
use zoweave_runtime::alerts::AlertStatistics;
use zoweave_runtime::monitoring::{DriverStatistics, LatencyHistogram};

use crate::Context;
use crate::broadcast::BroadcastStatus;
use crate::health::Finding;
use crate::limits::Limit;
use crate::machine::Components;
use crate::relay::{BacklogUsage, RelayCounters};
use crate::views::ViewStatus;
use crate::witness::{GroupStatus, WitnessStatus};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HubStatus {
    pub name: String,
    pub id: HubId,
    pub version: String,
    #[serde(default)]
    pub capabilities: CapabilityStatus,
    pub process_id: ProcessId,
    pub time: Timestamp,
    pub federation_version: u32,
    /// Whether that version no longer lists the hub.
    pub is_removed: bool,
    /// Whether the hub leaves its groups to other members, at its operator's request.
    pub is_drained: bool,
    /// The hub's state in its own group.
    pub state: WitnessStatus,
    /// One finding per health check. The first is that of the check `process`.
    pub findings: Vec<Finding>,
    /// The hub's own group, then those that it cosigns for.
    pub groups: Vec<GroupStatus>,
    /// The views of the same groups.
    pub views: Vec<ViewStatus>,
    /// How many cosignatures a round of the hub's own group needs.
    pub cosigner_threshold: usize,
    /// How many more cosigners may fail before rounds stop. It is negative once they have stopped.
    pub spare_cosigner_count: i64,
    pub attached_agent_count: usize,
    pub node_link_count: usize,
    /// The tunnels that this hub forwards for others.
    pub forwarded_tunnel_count: usize,
    /// The cosigners, and the hubs that this process has dialed or received a hello from, by name.
    pub peers: Vec<PeerInfo>,
    pub broadcast: BroadcastStatus,
    pub relay: RelayCounters,
    pub backlog: BacklogUsage,
    /// What each limit has refused since the process started.
    pub refusal_counts: BTreeMap<Limit, u64>,
    pub alert_count: u64,
    pub alerts: AlertStatistics,
    pub is_disk_full: bool,
    #[serde(default)]
    pub is_disk_stalled: bool,
    pub timing: HubTiming,
    pub driver: DriverStatistics,
}

/// Each list has the numbers of protocol capabilities.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct CapabilityStatus {
    pub own: Vec<u32>,
    /// What all members have, for each group of this hub, by the name of its home hub.
    pub groups: BTreeMap<String, Vec<u32>>,
    /// What this hub and all its connected nodes have.
    pub nodes: Vec<u32>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerInfo {
    pub name: String,
    pub id: HubId,
    pub operator: String,
    pub address: String,
    pub is_cosigner: bool,
    /// How a cosigner answers this hub's rounds.
    pub cosigner_state: Option<CosignerState>,
    /// Whether this hub cosigns for the peer.
    pub is_cosigned: bool,
    /// Whether the link that this hub dials is open.
    pub is_connected: bool,
    /// The name of the hub through which that link goes, if it is a tunnel.
    pub transit_hub: Option<String>,
    /// Whether a dial has failed since the link was last open.
    pub is_unreachable: bool,
    /// The peer's clock minus this hub's, when a link last opened.
    pub clock_offset_ms: Option<i64>,
    /// The numbers of the capabilities that the peer last announced.
    #[serde(default)]
    pub capabilities: Vec<u32>,
    /// How long the peer last took to cosign a round or to acknowledge an envelope. Absent once it
    /// no longer answers.
    pub lag_ms: Option<f64>,
}

/// Totals since the process started.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct HubTiming {
    /// From an envelope's arrival to the next hop's answer, unless the envelope was stored.
    pub relay_latency: LatencyHistogram,
    /// From a proposal to the last cosignature that it needs.
    pub round_latency: LatencyHistogram,
    /// Proposals whose time a cosigner rejected.
    pub clock_rejection_count: u64,
}

/// What the components record for [`HubStatus`].
#[derive(Default)]
pub(crate) struct Measurements {
    pub timing: HubTiming,
    peer_lags: HashMap<HubId, Duration>,
}

impl Context<'_> {
    /// Notes that `peer` has just answered a request that was made at `requested_at`.
    pub(crate) fn record_peer_lag(&mut self, peer: HubId, requested_at: Instant) {
        let lag = self.io.now.monotonic.duration_since(requested_at);
        self.measurements.peer_lags.insert(peer, lag);
    }
}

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
    pub(crate) fn collect(context: &Context, components: &Components) -> Self {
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

    /// Whether the hub attaches agents, signs notices and delivers envelopes.
    pub fn is_ready(&self) -> bool {
        !self.is_removed
            && !self.is_disk_stalled
            && self.state == WitnessStatus::Current
            && self.broadcast.is_synchronized
    }

    /// Whether the hub also has all its roles back, so that another hub can be restarted.
    pub fn is_current_in_all_groups(&self) -> bool {
        self.is_ready()
            && self.groups.iter().all(|group| group.is_current)
            && self.has_settled_views()
    }

    /// Whether other members have started a view in each group whose nodes reach this hub.
    pub fn has_handed_over(&self) -> bool {
        let has_successor =
            |status: &ViewStatus| status.view.is_some_and(|view| view.primary != self.id);
        self.views.iter().all(|status| !status.has_nodes || has_successor(status))
    }

    pub fn describe_readiness(&self) -> String {
        let state = self.findings.first().map_or("", |finding| &finding.message);
        match self.is_ready() && !self.has_settled_views() {
            true => format!("{state}; a view change is not complete"),
            false => state.to_owned(),
        }
    }

    fn has_settled_views(&self) -> bool {
        (self.views.iter()).all(|view| {
            view.is_voting
                && view.is_trusted
                && !view.is_copying
                && (view.is_serving
                    || view.home != self.id
                    || self.is_drained
                    || view.slowness.is_some())
        })
    }
}

/// Describes those of `hubs` that are other members of the federation, ordered by name.
pub(crate) fn describe_peers(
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
