//! Where pending messages wait, and why.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{MessageInfo, Name};

/// The pending messages from one agent to one queue of one recipient.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StreamInfo {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recipient_hub: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Name>,
    pub message_count: u64,
    pub byte_count: u64,
    /// Names the sender and the recipient. The other messages wait behind it.
    pub oldest_message: MessageInfo,
}

/// What a pending message waits for. Beyond the sender's node, it is the answer to the latest probe.
/// A query sends a new probe, so a second query 3 s later is up to date.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WaitInfo {
    /// Where the message is.
    pub hop: Hop,
    /// The name of the awaited hub, or the recipient's identifier.
    pub peer: String,
    pub cause: WaitCause,
    /// For how long the hubs or the recipient have reported this cause.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub duration_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Hop {
    SenderNode,
    SenderHub,
    RecipientHub,
    RecipientNode,
    Consumer,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitCause {
    SenderNotAttached,
    PinsOutdated,
    KeyLookup,
    SenderLinkBusy,
    SenderHubSilent,
    /// A hub refused a copy.
    Refused,
    /// The recipient's node rejected a copy.
    Rejected,
    ReceiptRejected,
    /// The sender's hub has taken the message, and no probe has found an obstacle.
    InTransit,
    RecipientHubUnreachable,
    RecipientHubSilent,
    HubLinkBusy,
    RecipientHubRecovering,
    RecipientAbsent,
    RecipientSilent,
    RecipientLinkBusy,
    InboxFull,
    Queued,
    Claimed,
    /// The recipient's node has the message, and needs a current notice of its sender.
    SenderUnverified,
    /// The recipient's node has the message, and waits for its own hub.
    ClaimUnconfirmed,
}

zoweave_types::implement_display_from_serde!(Hop, WaitCause);

impl WaitCause {
    pub fn hop(self) -> Hop {
        self.properties().0
    }

    /// Completes the phrase "waiting for".
    pub fn description(self) -> &'static str {
        self.properties().1
    }

    fn properties(self) -> (Hop, &'static str) {
        use Hop::{Consumer, RecipientHub, RecipientNode, SenderHub, SenderNode};
        match self {
            Self::SenderNotAttached => (SenderNode, "the sender to attach to its home hub"),
            Self::PinsOutdated => (SenderNode, "the node to update its pins from its home hub"),
            Self::KeyLookup => {
                (SenderNode, "the recipient's key log and notice from the recipient's hub")
            }
            Self::SenderLinkBusy => (SenderNode, "its turn on the link to the home hub"),
            Self::SenderHubSilent => {
                (SenderNode, "the home hub to acknowledge it, which is overdue")
            }
            Self::Refused => (SenderNode, "a resend"),
            Self::Rejected => (SenderNode, "a resend"),
            Self::ReceiptRejected => {
                (SenderNode, "a new receipt, because the last one failed a key or notice check")
            }
            Self::InTransit => (SenderHub, "the recipient's node, which has not answered yet"),
            Self::RecipientHubUnreachable => (SenderHub, "a connection to the recipient's hub"),
            Self::RecipientHubSilent => (SenderHub, "the recipient's hub, which does not answer"),
            Self::HubLinkBusy => (SenderHub, "the link between the two hubs"),
            Self::RecipientHubRecovering => (RecipientHub, "the recipient's hub to recover"),
            Self::RecipientAbsent => {
                (RecipientHub, "the recipient's node, which has not answered and is not connected")
            }
            Self::RecipientSilent => {
                (RecipientHub, "the recipient's node, which has not answered its hub in time")
            }
            Self::RecipientLinkBusy => (RecipientHub, "the link to the recipient's node"),
            Self::InboxFull => (RecipientHub, "space in the recipient's inbox"),
            Self::SenderUnverified => (
                SenderHub,
                "a current notice of the sender, which the recipient's node has requested from the sender's hub",
            ),
            Self::ClaimUnconfirmed => {
                (RecipientHub, "the recipient's hub to confirm that a consumer may get it")
            }
            Self::Queued => (RecipientNode, "a consumer at the recipient's node"),
            Self::Claimed => {
                (Consumer, "the acknowledgement of the recipient's consumer, which has claimed it")
            }
        }
    }
}
