//! Requests from the admin API to the hub's state machine, and their replies.

use zoweave_protocol::{Alert, InvitationId};

use crate::status::HubStatus;

#[derive(Debug)]
pub enum Command {
    GetStatus,
    ListAlerts,
    RevokeInvitation(InvitationId),
}

#[derive(Debug)]
pub enum Reply {
    Status(Box<HubStatus>),
    Alerts(Vec<Alert>),
    /// `link_count` links used the invitation, and are closed.
    InvitationRevoked {
        link_count: usize,
    },
}
