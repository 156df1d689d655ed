//! Requests from the admin API to the hub's state machine, and their replies.

use zoweave_protocol::{AgentId, Evidence, Federation, InvitationId};
use zoweave_runtime::alerts::NumberedAlert;

use crate::inspection::{AgentHistory, AgentSummary, Fork, InvitationUsage, Page};
use crate::relay::Usage;
use crate::status::{HubStatus, PeerInfo};

#[derive(Debug)]
pub enum Command {
    GetStatus,
    ListPeers,
    ListMailboxes { after: Option<AgentId> },
    ListAgents { after: Option<AgentId> },
    GetAgent { agent: AgentId, before: Option<u32> },
    CountInvitationUsage { after: Option<AgentId> },
    ListForks { after: Option<AgentId> },
    GetEvidence(AgentId),
    ListAlerts { before: u64, limit: usize },
    ReadUndeliveredAlerts { last_delivered: Option<u64> },
    WaitForFederation { known_version: u32 },
    RevokeInvitation(InvitationId),
    SetDrained(bool),
}

#[derive(Debug)]
pub enum Reply {
    Status(Box<HubStatus>),
    Peers(Vec<PeerInfo>),
    Mailboxes(Vec<(AgentId, Usage)>),
    Agents(Page<AgentSummary>),
    Agent(Option<Box<AgentHistory>>),
    InvitationUsage(Page<(InvitationId, InvitationUsage)>),
    Forks(Page<Fork>),
    Evidence(Option<Evidence>),
    Federation(Federation),
    Alerts(Vec<NumberedAlert>),
    /// `link_count` links used the invitation, and are closed.
    InvitationRevoked {
        link_count: usize,
    },
}

impl From<Federation> for Reply {
    fn from(federation: Federation) -> Self {
        Self::Federation(federation)
    }
}
