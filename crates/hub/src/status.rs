//! A hub's state, as its admin API reports it.

use serde::{Deserialize, Serialize};
use zoweave_protocol::{HubId, ProcessId};

use crate::Context;
use crate::broadcast::{Broadcast, BroadcastStatus};
use crate::relay::{BacklogUsage, Relay, RelayCounters};
use crate::witness::{GroupStatus, Witness, WitnessStatus};

const LISTED_MAILBOX_COUNT: usize = 20;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HubStatus {
    pub name: String,
    pub id: HubId,
    pub version: String,
    pub process_id: ProcessId,
    pub federation_version: u32,
    /// The hub's state in its own group.
    pub state: WitnessStatus,
    /// The hub's own group, then those that it cosigns for.
    pub groups: Vec<GroupStatus>,
    /// The hubs that this process has dialed or heard from, by name.
    pub peers: Vec<PeerInfo>,
    pub broadcast: BroadcastStatus,
    pub relay: RelayCounters,
    pub backlog: BacklogUsage,
    pub alert_count: u64,
    pub is_disk_full: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerInfo {
    pub name: String,
    pub id: HubId,
    pub is_cosigner: bool,
    /// Whether the link that this hub dials is open.
    pub is_connected: bool,
    pub clock_offset_ms: Option<i64>,
}

impl HubStatus {
    pub(crate) fn collect(
        context: &Context,
        witness: &Witness,
        broadcast: &Broadcast,
        relay: &Relay,
    ) -> Self {
        let federation = &*context.federation;
        let get_name = |hub| {
            federation.get_hub(hub).map_or_else(|| hub.to_string(), |entry| entry.name.clone())
        };
        let group = federation.get_group(context.hub_id);
        let mut peers: Vec<_> = (context.links.list_peers())
            .map(|peer| PeerInfo {
                name: get_name(peer.hub),
                id: peer.hub,
                is_cosigner: group.is_some_and(|group| group.cosigners.contains(&peer.hub)),
                is_connected: peer.is_connected,
                clock_offset_ms: peer.clock_offset_ms,
            })
            .collect();
        peers.sort_by(|left, right| left.name.cmp(&right.name));
        Self {
            name: get_name(context.hub_id),
            id: context.hub_id,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            process_id: context.process_id,
            federation_version: federation.version(),
            state: witness.status(),
            groups: witness.list_groups(),
            peers,
            broadcast: broadcast.get_status(),
            relay: relay.counters,
            backlog: BacklogUsage::read(&context.io.store, LISTED_MAILBOX_COUNT),
            alert_count: context.alerts.next_number(),
            is_disk_full: context.io.is_disk_full,
        }
    }

    /// Whether the hub attaches agents, signs notices and delivers envelopes.
    pub fn is_ready(&self) -> bool {
        self.state == WitnessStatus::Current && self.broadcast.is_synchronized
    }

    /// Whether the hub also counts as a cosigner again, so that another hub can be restarted.
    pub fn is_current_in_all_groups(&self) -> bool {
        self.is_ready() && self.groups.iter().all(|group| group.is_current)
    }

    pub fn describe_readiness(&self) -> String {
        let state = match self.state {
            WitnessStatus::Recovering => "recovering",
            WitnessStatus::Unverifiable => "unverifiable",
            WitnessStatus::Current if !self.is_ready() => "fetching recent rotations",
            WitnessStatus::Current => "current",
        };
        let current_count = self.groups.iter().filter(|group| group.is_current).count();
        format!("{state}, caught up in {current_count} of {} groups", self.groups.len())
    }
}
