//! Envelope transfer. The same frames serve each hop: node to hub, hub to hub, and hub to node.
//!
//! The receiver answers every [`Transfer`] and [`Probe`] once, in any order. The sender keeps
//! at most [`WINDOW_BYTES`] unanswered per link and lane, plus one transfer.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::lane::PerLane;
use super::split_by_size;
use crate::{
    AgentId, Envelope, EnvelopeHeader, EnvelopeKey, EnvelopeKind, HubId, ProcessId, Timestamp,
};

/// Sustains 100 MB/s on a link with a round trip of 300 ms.
pub const WINDOW_BYTES: usize = 32 << 20;
/// How long a hub waits for the next hop before it stores an envelope and acknowledges it itself. It
/// is above the round trip between continents.
pub const CUT_THROUGH_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a node waits at least for a receipt before its first probe: several times the longest
/// round trip through two hubs.
pub const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A recipient that is absent for a day costs each of its streams a few hundred probes.
pub const MAX_PROBE_TIMEOUT: Duration = Duration::from_mins(5);
/// A hop or a consumer that takes a message within this time keeps up, however busy it is.
pub const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);
/// Lets the answer to a message accompany its receipt. After 200 ms the link would need a packet anyway.
pub const MESSAGE_ACK_DELAY_MS: u16 = 180;
/// Nothing waits for the answer to a receipt, so it can accompany a much later frame.
pub const RECEIPT_ACK_DELAY_MS: u16 = 10_000;
/// How long a task's request waits for [`RelayFrame::MailboxBarrier`] while no backlog arrives.
pub const MAILBOX_BARRIER_TIMEOUT: Duration = Duration::from_mins(1);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum RelayFrame {
    Transfer(Vec<Transfer>),
    Acknowledge(Vec<TransferAck>),
    /// Hub to node: another process serves the group of `hub`, and may lack its mail. The node resends its
    /// unfinished messages to that hub's agents.
    HubRestarted {
        hub: HubId,
    },
    /// Hub to node: the next hub refused an envelope that this hub had acknowledged.
    Bounced {
        key: EnvelopeKey,
        refusal: Refusal,
    },
    /// Node to hub: deliver this stream again, after [`Credit::Exhausted`] or [`Refusal::InboxFull`].
    GrantCredit(StreamId),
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
    Probe(Vec<Probe>),
    /// From a node. The hub returns it once the node has answered each message from this sender, to
    /// any queue, that was in the mailbox and has credit.
    MailboxBarrier(StreamId),
}

impl RelayFrame {
    /// Returns the bulk and then the background transfers, in frames of about the target batch size.
    /// The bulk lane's receipts get frames of their own, which a busy receiver handles first.
    pub fn batch_transfers(transfers: PerLane<Vec<Transfer>>) -> impl Iterator<Item = Self> {
        let [_, mut others, background] = transfers.0;
        let receipts = others.extract_if(.., |transfer| transfer.is_receipt()).collect();
        let [receipts, others, background] = [receipts, others, background]
            .map(|transfers| split_by_size(transfers, |transfer| transfer.envelope.size_bytes()));
        (receipts.chain(others).map(Self::Transfer)).chain(background.map(Self::BackgroundTransfer))
    }

    pub fn has_only_receipts(&self) -> bool {
        matches!(self, Self::Transfer(transfers) if transfers.iter().all(Transfer::is_receipt))
    }

    pub fn batch_probes(probes: Vec<Probe>) -> impl Iterator<Item = Self> {
        split_by_size(probes, |_| Probe::SIZE_BYTES).map(Self::Probe)
    }
}

/// Tells apart the streams between two agents: 0 for the unnamed queue, and otherwise a hash of the
/// queue's name with a secret of the sender's node.
pub type QueueTag = u32;

/// The messages from one agent to one queue of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub sender: AgentId,
    pub sender_hub: HubId,
    pub recipient: AgentId,
    pub recipient_hub: HubId,
    pub queue_tag: QueueTag,
}

impl StreamId {
    pub fn new(header: &EnvelopeHeader, queue_tag: QueueTag) -> Self {
        let EnvelopeHeader { sender, sender_hub, recipient, recipient_hub, .. } = *header;
        Self { sender, sender_hub, recipient, recipient_hub, queue_tag }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    /// Counts the sender's transfers and probes on the link.
    pub tag: u64,
    pub queue_tag: QueueTag,
    /// How long the receiver may hold [`TransferAnswer::ACCEPTED`], so that it can accompany another frame.
    pub ack_delay_ms: u16,
    /// Present once a former home hub of the recipient has forwarded the envelope.
    pub redirect: Option<Redirect>,
    /// Present if a hub forwards a stored envelope to another hub.
    pub age: Option<EnvelopeAge>,
    /// Hub to node: the recipient's mailbox holds no message from this sender, so the transfer also
    /// answers a [`RelayFrame::MailboxBarrier`].
    pub is_mailbox_empty: bool,
    pub envelope: Envelope,
}

/// Durations, so that the clocks of the two hubs need not agree.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnvelopeAge {
    /// The time since a hub first stored this copy. It orders copies that took different paths.
    pub copy_ms: u64,
    /// From a former primary: the time since the first copy was stored in a mailbox.
    pub mailbox_ms: Option<u64>,
}

/// Replaces a signed header's hubs for routing, admission and quotas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirect {
    /// The hub that forwards the envelope.
    pub sender_hub: HubId,
    pub recipient_hub: HubId,
}

impl Transfer {
    pub fn is_receipt(&self) -> bool {
        self.envelope.header.kind == EnvelopeKind::Receipt
    }

    /// Returns a transfer for the unnamed queue that asks for a prompt answer.
    pub fn new(tag: u64, envelope: Envelope) -> Self {
        Self {
            tag,
            queue_tag: 0,
            ack_delay_ms: 0,
            redirect: None,
            age: None,
            is_mailbox_empty: false,
            envelope,
        }
    }

    /// Returns the envelope's header, with the hubs of `redirect` if that is present.
    pub fn build_routing_header(&self) -> EnvelopeHeader {
        let header = self.envelope.header;
        self.redirect.map_or(header, |Redirect { sender_hub, recipient_hub }| EnvelopeHeader {
            sender_hub,
            recipient_hub,
            ..header
        })
    }

    pub fn ack_delay(&self) -> Duration {
        Duration::from_millis(self.ack_delay_ms.into())
    }
}

/// Follows the path of a message without its content. The first hop that can tell answers it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub tag: u64,
    pub queue_tag: QueueTag,
    pub purpose: ProbePurpose,
    /// The header that a copy of the message would have now.
    pub header: EnvelopeHeader,
}

impl Probe {
    /// What a probe takes of a window. It is at least the encoded size.
    pub const SIZE_BYTES: usize = 256;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProbePurpose {
    /// Finds the first unfinished message of a stream, which must not wait for a predecessor.
    LocateFirst,
    LocateLater,
    /// After a refusal: asks whether the path would take an envelope of this size.
    RequestCredit {
        size_bytes: u32,
    },
}

/// The answer to `tag_count` consecutive transfers or probes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferAck {
    pub first_tag: u64,
    pub tag_count: u64,
    pub answer: TransferAnswer,
}

impl TransferAck {
    pub fn tags(&self) -> Range<u64> {
        self.first_tag..self.first_tag.saturating_add(self.tag_count)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferAnswer {
    /// The receiver or a later hop has stored the message durably, or has finished with it.
    Accepted(Credit),
    Refused(Refusal),
    Located(Location),
}

impl TransferAnswer {
    pub const ACCEPTED: Self = Self::Accepted(Credit::Available);
}

/// How much more of the message's stream the receiver takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credit {
    /// As much as the link's window allows.
    Available,
    /// The same, but the stream arrives faster than a connected hop or consumer takes it.
    Scarce,
    /// From a node: only what is already in transit, until [`RelayFrame::GrantCredit`].
    Exhausted,
}

/// Where a probe found its message, or where its path ends. It is not authenticated end to end, so
/// it decides only whether the sender transmits again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Location {
    /// No hop has a usable copy.
    Missing,
    /// The sender's hub has no link to the recipient's hub.
    PeerUnreachable,
    /// That link is open, and its answers are overdue.
    PeerSilent,
    /// The message waits for that link, or is crossing it.
    PeerBusy,
    /// The recipient's hub has not caught up since its start.
    HubRecovering,
    RecipientAbsent,
    /// The recipient is attached, and the answers of its node are overdue.
    RecipientSilent,
    /// The message waits for the link to the recipient's node, or is crossing it.
    RecipientBusy,
    /// The message is in the mailbox, because its stream has no credit.
    InboxFull,
    /// The recipient's node has recorded the message.
    Queued,
    Claimed,
    /// The recipient's node has the outcome, and sends its receipt again.
    Finished,
    /// The recipient's node has the message, and needs a current notice of its sender.
    AwaitingNotice,
    /// The recipient's node has the message, and its hub has not attached the agent or confirmed the claim.
    AwaitingHub,
}

/// Why a hop did not take an envelope. A refusal is not authenticated end to end, so it is never a
/// message's outcome: the sender's outbox tries again until the message expires.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the sender is not attached on this link, or the link's hub belongs to neither group of the header"
    )]
    SenderNotAuthorized,
    #[error(
        "recipient_hub is not in the federation, or its group lacks the hub that received the envelope"
    )]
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
    /// From a node. The hub keeps the envelope, and the stream has no credit.
    #[error("the recipient's inbox is full")]
    InboxFull,
    /// From a node. The hub keeps the envelope and delivers it again after the agent's next attach.
    #[error("the recipient is not attached")]
    RecipientNotAttached,
    /// A hub that gets this answer keeps the envelope and tries again after a delay.
    #[error("the receiver's disk is full")]
    DiskFull,
    /// A hub that gets this answer keeps the envelope, and asks the group for its primary.
    #[error("another member serves the group of recipient_hub")]
    NotPrimary,
    /// From a node. The hub keeps the envelope and tries again after a delay.
    #[error("the recipient's node cannot verify the sender now")]
    SenderUnverified,
}

impl Refusal {
    /// Whether a hub that gets this answer keeps the envelope, instead of passing the answer back.
    pub fn is_retried_by_hub(self) -> bool {
        matches!(
            self,
            Self::InboxFull
                | Self::RecipientNotAttached
                | Self::DiskFull
                | Self::NotPrimary
                | Self::SenderUnverified
        )
    }
}
