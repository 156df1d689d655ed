//! Names the queue in which an envelope waits.
//!
//! Each destination has several queues that take turns (stochastic fair queuing), so that a flood
//! from one sender or one hub does not stand in front of the others' envelopes.

use serde::{Deserialize, Serialize};
use zoweave_protocol::{AgentId, EnvelopeHeader, EnvelopeKind, HubId};
use zoweave_runtime::store::Key;

/// A mailbox's message queues for each sending hub. That hub can invent senders, so this also
/// bounds how many turns it gets.
const BUCKETS_PER_SENDER_HUB: u16 = 16;
/// A peer's message queues. Their senders are this hub's own, authenticated agents.
const BUCKETS_PER_PEER: u16 = 1024;
/// Receipts have a separate queue, since a full inbox must not stop them.
const RECEIPT_BUCKET: u16 = u16::MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Destination {
    Mailbox(AgentId),
    Peer(HubId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct QueueId {
    pub destination: Destination,
    sender_hub_hash: u16,
    bucket: u16,
}

impl QueueId {
    pub fn new(header: &EnvelopeHeader, own_hub: HubId) -> Self {
        // Identifiers and keys are uniformly distributed, so their first bytes serve as a hash.
        let [sender_hash, sender_hub_hash] =
            [header.sender.0, header.sender_hub.0].map(|id| u16::from_le_bytes([id[0], id[1]]));
        let (destination, bucket_count) = if header.recipient_hub == own_hub {
            (Destination::Mailbox(header.recipient), BUCKETS_PER_SENDER_HUB)
        } else {
            (Destination::Peer(header.recipient_hub), BUCKETS_PER_PEER)
        };
        let bucket = match header.kind {
            EnvelopeKind::Message => sender_hash % bucket_count,
            EnvelopeKind::Receipt => RECEIPT_BUCKET,
        };
        Self { destination, sender_hub_hash, bucket }
    }
}

impl Destination {
    pub fn queue_range(self) -> std::ops::RangeInclusive<QueueId> {
        let build_bound =
            |value| QueueId { destination: self, sender_hub_hash: value, bucket: value };
        build_bound(0)..=build_bound(u16::MAX)
    }
}

impl Key for QueueId {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        let hashes = (self.sender_hub_hash, self.bucket);
        match self.destination {
            Destination::Mailbox(agent) => (false, agent.0, hashes).encode_key(buffer),
            Destination::Peer(hub) => (true, hub.0, hashes).encode_key(buffer),
        }
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let (is_peer, id, (sender_hub_hash, bucket)) = Key::decode_key(bytes)?;
        let destination =
            if is_peer { Destination::Peer(HubId(id)) } else { Destination::Mailbox(AgentId(id)) };
        Some(Self { destination, sender_hub_hash, bucket })
    }
}
