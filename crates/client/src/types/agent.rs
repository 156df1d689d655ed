//! The node and its own agents.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Address, AgentId, Name, ProcessId, Tip};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub version: String,
    pub process_id: ProcessId,
    /// The home hub's name.
    pub hub: String,
    pub hub_connected: bool,
    /// The node is connected, and no agent is still `attaching` or `recovering`.
    pub ready: bool,
    pub has_rotation_secret: bool,
    pub federation_version: u64,
    pub agent_counts: BTreeMap<AgentState, u64>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AgentInfo {
    pub name: Name,
    pub id: AgentId,
    /// `IDENTIFIER@hub`, which peers send to.
    pub address: Address,
    pub state: AgentState,
    pub tip: Tip,
    /// The node holds a notice for `tip`.
    pub witnessed: bool,
    /// The sequence number to which the agent rotated in its latest recovery, or 0.
    pub fence: u32,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum AgentState {
    /// Waits for its hub, after its creation, a start, a lost link or a rotation. Sends are queued.
    Attaching,
    Attached,
    /// The hub found the node's state stale or unconfirmed, and the node is rotating past it.
    Recovering,
    /// Recovery cannot continue without the rotation secret.
    NeedsSecret,
    /// Another process has the agent. An operator must act.
    Conflict,
    /// The identifier has two conflicting logs, and is frozen.
    Duplicitous,
    Retired,
}

zoweave_protocol::implement_display_from_serde!(AgentState);

/// Creating an agent that exists returns it, so the call can be repeated.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateAgentRequest {
    pub name: Name,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RotateRequest {
    /// Rotates without waiting for the home hub, and sends the event to the cosigners too.
    pub emergency: bool,
    /// Whether the rotation secret may have leaked too. An emergency rotation must state it.
    /// If true, the rotation replaces the secret and must cover all of the node's agents.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replace_secret: Option<bool>,
}

impl RotateRequest {
    pub fn emergency(replace_secret: bool) -> Self {
        Self { emergency: true, replace_secret: Some(replace_secret) }
    }
}

/// Needs either `agents` or `all`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RotateAgentsRequest {
    pub agents: Vec<Name>,
    /// Rotates every agent of the node.
    pub all: bool,
    pub request: RotateRequest,
}
