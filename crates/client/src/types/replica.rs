//! The replicas of a node.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Name;

/// The replicas of a node, as one of them sees them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicationStatus {
    /// Of the responding replica. It is absent if the node has no replicas.
    pub name: Option<Name>,
    pub role: ReplicaRole,
    /// It rises each time a replica becomes active.
    pub term: u64,
    /// Why the responding replica neither serves nor follows, or cannot change the set.
    pub wait_reason: Option<String>,
    /// They include the responding one.
    pub replicas: Vec<ReplicaInfo>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaInfo {
    pub name: Name,
    /// Where the other replicas dial it.
    pub address: String,
    /// It is absent while that replica has no link to the responding one.
    pub role: Option<ReplicaRole>,
    /// Whether the hub lists it as having every commit, so that it may take over.
    pub is_synchronized: bool,
    /// Why the responding replica has no link to it.
    pub link_error: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// It runs the agents.
    Active,
    /// It has a whole copy of the store, and applies the active replica's commits.
    Standby,
    /// It is copying the store.
    Joining,
    /// It has yet to join or to become active.
    Waiting,
}

zoweave_types::implement_display_from_serde!(ReplicaRole);

impl ReplicationStatus {
    /// Whether every replica is active or can take over.
    pub fn is_complete(&self) -> bool {
        self.replicas.iter().all(ReplicaInfo::can_take_over)
    }
}

impl ReplicaInfo {
    /// Whether it is reachable and has every commit. That includes the active replica.
    pub fn can_take_over(&self) -> bool {
        self.is_synchronized
            && matches!(self.role, Some(ReplicaRole::Active | ReplicaRole::Standby))
    }
}
