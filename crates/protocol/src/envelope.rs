//! The unit that hubs queue and forward. [`crate::sealing`] creates and opens it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AgentId, HubId, MessageId, Timestamp, Tip};

/// An upper bound of the encoded size of a header and two length prefixes.
const HEADER_BYTES: usize = 220;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub header: EnvelopeHeader,
    /// The sender's encoded notice, and any key events that the recipient is likely to lack.
    /// They verify by themselves, so the sender's signature does not cover them. Hubs do not parse them.
    pub credentials: Bytes,
    /// The content and the sender's signature, encrypted to the recipient.
    #[serde(deserialize_with = "crate::codec::deserialize_shared_bytes")]
    pub sealed: Bytes,
}

/// What hubs need for routing. The sender's signature covers all of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnvelopeHeader {
    pub kind: EnvelopeKind,
    pub sender: AgentId,
    pub sender_hub: HubId,
    /// The tip whose signing key signed the envelope.
    pub sender_tip: Tip,
    pub recipient: AgentId,
    pub recipient_hub: HubId,
    /// The sequence number of the recipient's event whose encryption key sealed this copy.
    pub encryption_sequence_number: u32,
    /// A receipt has the id of the message that it answers.
    pub message_id: MessageId,
    pub expires_at: Timestamp,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EnvelopeKind {
    Message,
    Receipt,
    /// Hubs relay these two like messages. See [`crate::file_transfer`].
    FileRequest,
    FileResponse,
    /// A copy of a message that names its body by a hash. Its own kind keeps it from replacing that body at a hub.
    Endorsement,
    /// Hubs relay it like a message. See [`crate::channel`].
    Channel,
}

impl EnvelopeKind {
    pub fn is_message_copy(self) -> bool {
        matches!(self, Self::Message | Self::Endorsement)
    }
}

/// Equal for all copies of one envelope. A hub queues one copy per key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EnvelopeKey {
    pub sender: AgentId,
    pub recipient: AgentId,
    pub message_id: MessageId,
    pub kind: EnvelopeKind,
}

impl Envelope {
    /// The size that limits, windows and quotas count. It is at least the encoded size.
    pub fn size_bytes(&self) -> usize {
        HEADER_BYTES + self.credentials.len() + self.sealed.len()
    }
}

impl EnvelopeHeader {
    pub fn key(&self) -> EnvelopeKey {
        let Self { sender, recipient, message_id, kind, .. } = *self;
        EnvelopeKey { sender, recipient, message_id, kind }
    }
}
