//! What happens at a node, as a resumable stream.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    AgentId, AgentState, Alert, FailureReason, MessageId, Name, Outcome, RecoveryCause, SendId,
    TaskInfo, Timestamp, Tip,
};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// On the node's clock.
    pub time: Timestamp,
    #[serde(flatten)]
    pub data: EventData,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum EventData {
    /// A sent message became `delivered` or `failed`.
    Outcome(Outcome),
    /// A task was opened, changed its state or ended.
    Task(TaskInfo),
    /// An agent of this node rotated its keys.
    Rotation { agent: Name, id: AgentId, tip: Tip, emergency: bool },
    /// An agent of this node ended its tasks. In `needs_secret` it cannot yet raise `fence`.
    Recovery { agent: Name, id: AgentId, fence: u32, cause: RecoveryCause },
    /// An agent of this node entered or left `needs_secret`, `conflict`, `duplicitous` or `retired`.
    AgentState { agent: Name, id: AgentId, state: AgentState },
    /// The node learned of a peer's rotation, and rejects the peer's earlier keys from now on.
    PinAdvanced { peer: AgentId, tip: Tip, emergency: bool },
    /// An envelope failed a key or notice check. `sender` is only what the envelope claims.
    EnvelopeRejected { agent: Name, sender: AgentId, id: MessageId, reason: String },
    /// A received message became a [`DeadLetter`](super::DeadLetter).
    DeadLetter {
        agent: Name,
        sender: AgentId,
        id: MessageId,
        send_id: SendId,
        reason: FailureReason,
        unverified: bool,
    },
    /// Alerts are durable. They are repeated to a reader that has no cursor, and after a gap.
    Alert { alert: Alert },
    /// Events after the reader's cursor are lost, because the node restarted or the reader fell
    /// behind. The reader must query the state that it tracks. No filter excludes this event.
    Gap,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventType {
    Outcome,
    Task,
    Rotation,
    Recovery,
    AgentState,
    PinAdvanced,
    EnvelopeRejected,
    DeadLetter,
    Alert,
    Gap,
}

zoweave_types::implement_display_from_serde!(EventType);

impl EventData {
    pub fn event_type(&self) -> EventType {
        match self {
            Self::Outcome(_) => EventType::Outcome,
            Self::Task(_) => EventType::Task,
            Self::Rotation { .. } => EventType::Rotation,
            Self::Recovery { .. } => EventType::Recovery,
            Self::AgentState { .. } => EventType::AgentState,
            Self::PinAdvanced { .. } => EventType::PinAdvanced,
            Self::EnvelopeRejected { .. } => EventType::EnvelopeRejected,
            Self::DeadLetter { .. } => EventType::DeadLetter,
            Self::Alert { .. } => EventType::Alert,
            Self::Gap => EventType::Gap,
        }
    }

    /// Returns the name of the node's own agent that the event has in its `agent` field.
    pub fn agent(&self) -> Option<&Name> {
        match self {
            Self::Outcome(Outcome { agent, .. })
            | Self::Task(TaskInfo { agent, .. })
            | Self::Rotation { agent, .. }
            | Self::Recovery { agent, .. }
            | Self::AgentState { agent, .. }
            | Self::EnvelopeRejected { agent, .. }
            | Self::DeadLetter { agent, .. } => Some(agent),
            Self::PinAdvanced { .. } | Self::Alert { .. } | Self::Gap => None,
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EventsRequest {
    /// The `cursor` of the previous response. Without it the call returns at once, with the stored
    /// alerts and a cursor at the present.
    pub cursor: Option<String>,
    /// Only events of these types. By default, all.
    pub types: Vec<EventType>,
    /// Omits the events of the node's other agents.
    pub agent: Option<Name>,
    /// How long to wait if there is no event.
    pub wait_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EventsResponse {
    pub events: Vec<Event>,
    pub cursor: String,
}
