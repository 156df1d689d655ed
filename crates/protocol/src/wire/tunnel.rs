//! Links through a third hub, and the tickets with which nodes open them.
//!
//! docs/protocol/tunnels.md gives the rules.

use serde::{Deserialize, Serialize};

use crate::{HubId, Ticket};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum TunnelFrame {
    /// The only frame that a client sends to a transit hub. A hub has proved its key instead of a
    /// `ticket`.
    Open { target: HubId, ticket: Option<Ticket> },
    /// The transit hub's last frame. All further bytes of the TCP connection are those of a new link
    /// to the target.
    Opened,
    /// The transit hub cannot connect to the target either.
    Unreachable { is_refused: bool },
    /// Node to its home hub.
    RequestTickets,
    /// One for each other member of the home hub's group.
    Tickets(Vec<Ticket>),
}
