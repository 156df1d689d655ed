//! A hub's state, as its admin API reports it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::federation::CosignerState;
use zoweave_protocol::{HubId, ProcessId, Timestamp};
use zoweave_runtime::alerts::AlertStatistics;
use zoweave_runtime::monitoring::DriverStatistics;

use crate::broadcast::BroadcastStatus;
use crate::health::Finding;
use crate::limits::Limit;
pub use crate::measurements::HubTiming;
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

impl HubStatus {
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
