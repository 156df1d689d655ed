//! Names the queue in which an envelope waits.
//!
//! Each destination has several queues that take turns (stochastic fair queuing), so that a flood
//! from one sender or one hub does not stand in front of the others' envelopes.

use serde::{Deserialize, Serialize};
use zoweave_protocol::{AgentId, EnvelopeHeader, EnvelopeKind, HubId};
use zoweave_runtime::store::Key;

/// Message queues per destination. Receipts have one more, since a full inbox must not stop them.
const MESSAGE_BUCKET_COUNT: u8 = 64;
/// How many of a mailbox's queues the senders of one hub can occupy.
const BUCKETS_PER_SENDER_HUB: u8 = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Destination {
    Mailbox(AgentId),
    Peer(HubId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct QueueId {
    pub destination: Destination,
    bucket: u8,
}

impl QueueId {
    pub fn new(header: &EnvelopeHeader, own_hub: HubId) -> Self {
        // Identifiers and keys are uniformly distributed, so their first byte serves as a hash.
        let (sender_hash, hub_hash) = (header.sender.0[0], header.sender_hub.0[0]);
        let (destination, hash) = if header.recipient_hub == own_hub {
            (
                Destination::Mailbox(header.recipient),
                hub_hash.wrapping_add(sender_hash % BUCKETS_PER_SENDER_HUB),
            )
        } else {
            (Destination::Peer(header.recipient_hub), sender_hash)
        };
        let bucket = match header.kind {
            EnvelopeKind::Message => hash % MESSAGE_BUCKET_COUNT,
            EnvelopeKind::Receipt => MESSAGE_BUCKET_COUNT,
        };
        Self { destination, bucket }
    }
}

impl Destination {
    pub fn queue_range(self) -> std::ops::RangeInclusive<QueueId> {
        QueueId { destination: self, bucket: 0 }..=QueueId { destination: self, bucket: u8::MAX }
    }
}

impl Key for QueueId {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        match self.destination {
            Destination::Mailbox(agent) => (false, agent.0, self.bucket).encode_key(buffer),
            Destination::Peer(hub) => (true, hub.0, self.bucket).encode_key(buffer),
        }
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let (is_peer, id, bucket) = Key::decode_key(bytes)?;
        let destination =
            if is_peer { Destination::Peer(HubId(id)) } else { Destination::Mailbox(AgentId(id)) };
        Some(Self { destination, bucket })
    }
}
