//! The node and its own agents.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Address, AgentId, Name, ProcessId, Timestamp, Tip};

/// Supplies the rotation secrets for one call, to a node that does not store them.
pub const ROTATION_SECRET_HEADER: &str = "zoweave-rotation-secret";

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub version: String,
    /// The numbers of the protocol capabilities that the node announces.
    #[serde(default)]
    pub capabilities: Vec<u32>,
    /// Those that its serving hub has announced, while it is connected.
    #[serde(default)]
    pub hub_capabilities: Vec<u32>,
    pub process_id: ProcessId,
    /// The home hub's name.
    pub hub: String,
    pub hub_connected: bool,
    /// The member of the home hub's group that serves the node while the home hub is away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acting_primary: Option<String>,
    /// The name of the hub through which the node is connected, while the direct path fails.
    pub transit_hub: Option<String>,
    /// The node is connected, and serves the mail of at least one agent unless it has none. After a
    /// start it first waits for the logins in progress.
    pub ready: bool,
    /// The node is connected, and no agent is still `attaching`, `recovering` or `awaiting_notice`.
    pub is_settled: bool,
    /// The node refuses new messages and agents until its disk has free space.
    pub is_disk_full: bool,
    pub has_rotation_secret: bool,
    /// Why the stored secret or its journal is unusable for some agents. No agent is created meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rotation_secret_error: Option<String>,
    /// When recipients stop accepting the oldest notice of an attached agent, unless its hub renews it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notices_expire_at: Option<Timestamp>,
    /// The node has its rotation secret and a fallback invitation, so it leaves a lost home hub by itself.
    #[serde(default)]
    pub can_evacuate: bool,
    pub federation_version: u64,
    pub agent_counts: BTreeMap<AgentState, u64>,
    /// Agents with a rotation, move or retirement that their group has yet to acknowledge.
    pub rotating_agent_count: usize,
    /// What keeps the node from being `ready` or settled, if it knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait_reason: Option<String>,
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
    /// How many cosigners have confirmed to this process that they store `tip`.
    pub cosigner_count: usize,
    /// The sequence number to which the agent rotated in its latest recovery, or 0.
    pub fence: u32,
    /// What keeps the agent from attaching, if the node knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait_reason: Option<String>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum AgentState {
    /// Waits for its hub, after its creation, a start, a lost link or a rotation. Sends are queued.
    Attaching,
    Attached,
    /// Its key changed while its home hub is away. Mail waits until that returns, or the agent moves.
    AwaitingNotice,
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

zoweave_types::implement_display_from_serde!(AgentState);

/// Creating an agent that exists returns it, so the call can be repeated. The name of a retired or
/// duplicitous agent is refused.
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

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    /// An invitation from the new home hub.
    pub invitation: String,
    /// Moves through the old hub's cosigners if that hub does not answer. This counts as a
    /// recovery, and so ends the agent's open tasks.
    #[serde(default)]
    pub without_old_hub: bool,
}

/// Omits the invitation, which is a credential.
impl std::fmt::Debug for MoveRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("MoveRequest")
            .field("without_old_hub", &self.without_old_hub)
            .finish_non_exhaustive()
    }
}

/// Needs either `agents` or `all`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveAgentsRequest {
    #[serde(default)]
    pub agents: Vec<Name>,
    /// Moves every agent of the node, and creates further agents at the new hub.
    #[serde(default)]
    pub all: bool,
    pub request: MoveRequest,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverAgentsRequest {
    pub items: Vec<Name>,
    /// After a restore of both the node and its group: an upper bound on the key events of any one
    /// agent since the backups. Each restored agent signs that many rotations, and one more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_rotations: Option<u32>,
}

/// Why an agent ended its tasks and raised its fence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryCause {
    /// The hub had seen a later key, fence or state version.
    Stale,
    /// The hub could not rule out a restore.
    Unconfirmed,
    /// Another process had the mailbox.
    Clone,
    /// The agent rotated or moved while it was detached.
    DetachedRotation,
}
