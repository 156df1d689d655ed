//! Envelope transfer. The same frames serve each hop: node to hub, hub to hub, and hub to node.
//!
//! The receiver answers every [`Transfer`] with one [`TransferAck`], in any order. The sender keeps
//! at most [`WINDOW_BYTES`] unanswered per link and lane, plus one transfer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::lane::PerLane;
use super::split_by_size;
use crate::{AgentId, Envelope, EnvelopeKey, HubId, ProcessId, Timestamp};

/// Sustains 100 MB/s on a link with a round trip of 300 ms.
pub const WINDOW_BYTES: usize = 32 << 20;
/// How long a hub waits for the next hop before it stores an envelope and acknowledges it itself. It
/// is above the round trip between continents.
pub const CUT_THROUGH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a node waits for a receipt before its first resend: several times the longest round trip
/// through two hubs.
pub const MIN_RESEND_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum RelayFrame {
    /// An empty list is a probe, which the receiver answers at once with an `Acknowledge` frame.
    Transfer(Vec<Transfer>),
    Acknowledge(Vec<TransferAck>),
    /// Hub to node: `hub` has restarted and may have lost its queues. The node resends its
    /// unfinished messages to that hub's agents.
    HubRestarted {
        hub: HubId,
    },
    /// Hub to node: the next hub refused an envelope that this hub had acknowledged.
    Bounced {
        key: EnvelopeKey,
        refusal: Refusal,
    },
    /// Node to hub: deliver again to this agent, after the node answered [`Refusal::InboxFull`].
    ResumeDelivery {
        recipient: AgentId,
    },
    /// The same as `Transfer`, on the background lane.
    BackgroundTransfer(Vec<Transfer>),
    /// Hub to a cosigner of `hub`: name the sender to the first process of `hub` that is not
    /// `known_process`.
    WatchHub {
        hub: HubId,
        known_process: Option<ProcessId>,
    },
    /// Cosigner to home hub: these hubs have unfinished mail for it, and await its hello.
    Watchers(Vec<HubId>),
}

impl RelayFrame {
    /// Returns the bulk and then the background transfers, in frames of about the target batch size.
    pub fn batch_transfers(transfers: PerLane<Vec<Transfer>>) -> impl Iterator<Item = Self> {
        let [_, bulk, background] = (transfers.0)
            .map(|transfers| split_by_size(transfers, |transfer| transfer.envelope.size_bytes()));
        bulk.map(Self::Transfer).chain(background.map(Self::BackgroundTransfer))
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// Chosen by the sender, and unique among its unanswered transfers on the link.
    pub tag: u64,
    /// Clear only if no other copy of the envelope can have reached the receiver before.
    pub redelivered: bool,
    pub envelope: Envelope,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferAck {
    pub tag: u64,
    /// `Ok` once the receiver has stored the envelope durably, or has finished with it.
    pub result: Result<(), Refusal>,
    /// Envelopes for this recipient arrive faster than a connected hop or consumer takes them.
    pub is_congested: bool,
}

/// Why a hop did not take an envelope. A refusal is not authenticated end to end, so it is never a
/// message's outcome: the sender's outbox tries again until the message expires.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the sender is not attached on this link, or sender_hub is not the link's hub")]
    SenderNotAuthorized,
    #[error("recipient_hub is not in the federation, or is not the hub that received the envelope")]
    UnknownHub,
    #[error("recipient_hub does not host the recipient")]
    UnknownRecipient,
    #[error("the envelope exceeds the maximum envelope size")]
    TooLarge,
    #[error(
        "expires_at is in the past, or beyond the maximum message_ttl, at a hub whose clock reads {hub_time}"
    )]
    InvalidExpiry { hub_time: Timestamp },
    #[error("the recipient's mailbox is at its quota")]
    MailboxQuota,
    #[error("the sender's queued envelopes are at their quota")]
    SenderQuota,
    #[error("the envelopes queued from or for the peer hub are at their quota")]
    PeerQuota,
    /// From a node. The hub keeps the envelope, and delivers no further messages to the agent until
    /// [`RelayFrame::ResumeDelivery`] or the next attach. Receipts are still delivered.
    #[error("the recipient's inbox is full")]
    InboxFull,
    /// From a node. The hub keeps the envelope and delivers it again after the agent's next attach.
    #[error("the recipient is not attached")]
    RecipientNotAttached,
    /// A hub that gets this answer keeps the envelope and tries again after a delay.
    #[error("the receiver's disk is full")]
    DiskFull,
}
