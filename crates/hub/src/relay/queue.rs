//! Names the queue in which an envelope waits.
//!
//! Each destination has several queues that take turns, so that a flood from one sender or one hub
//! does not stand in front of the others' envelopes. A mailbox has a queue for each stream, because
//! the recipient's node gives credit to each stream separately.

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::relay::{QueueTag, StreamId};
use zoweave_protocol::{AgentId, EnvelopeKind, HubId};
use zoweave_runtime::store::Key;

/// A peer's message queues. Their senders are this hub's own, authenticated agents.
const BUCKETS_PER_PEER: u64 = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Destination {
    Mailbox(AgentId),
    Peer(HubId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct QueueId {
    pub destination: Destination,
    pub sender_hub_hash: u16,
    /// Odd for receipts, which need no credit.
    bucket: u64,
}

/// The queues that share one turn on a link. A hub can invent senders, but gains no turns by that.
pub(super) type TurnGroup = (u16, Destination, bool);

impl QueueId {
    pub fn new(destination: Destination, stream: StreamId, kind: EnvelopeKind) -> Self {
        let [sender_hash, sender_hub_hash, recipient_hub_hash] =
            [stream.sender.0, stream.sender_hub.0, stream.recipient_hub.0].map(hash_identifier);
        let stream_hash = match (kind, destination) {
            (EnvelopeKind::Receipt, _) => 0,
            (_, Destination::Mailbox(_)) => sender_hash ^ u64::from(stream.queue_tag),
            (_, Destination::Peer(_)) => sender_hash % BUCKETS_PER_PEER,
        };
        // An agent that has moved has mail in two groups, whose primaries change independently.
        let bucket =
            (stream_hash ^ recipient_hub_hash) << 1 | u64::from(kind == EnvelopeKind::Receipt);
        Self { destination, sender_hub_hash: sender_hub_hash as u16, bucket }
    }

    /// Returns the queue for the envelopes of `stream` that the next hub has refused. No other stream
    /// waits behind them there.
    pub fn for_refused_envelopes(stream: StreamId, kind: EnvelopeKind) -> Self {
        let queue = Self::new(Destination::Mailbox(stream.recipient), stream, kind);
        let bucket = queue.bucket ^ hash_identifier(stream.recipient.0) << 2;
        Self { destination: Destination::Peer(stream.recipient_hub), bucket, ..queue }
    }

    /// Returns a range with the mailbox queues of `stream` for every `queue_tag`.
    pub fn build_sender_range(stream: StreamId) -> std::ops::RangeInclusive<Self> {
        let queue =
            Self::new(Destination::Mailbox(stream.recipient), stream, EnvelopeKind::Message);
        let tag_mask = u64::from(QueueTag::MAX) << 1;
        Self { bucket: queue.bucket & !tag_mask, ..queue }..=Self {
            bucket: queue.bucket | tag_mask,
            ..queue
        }
    }

    pub fn turn_group(self) -> TurnGroup {
        (self.sender_hub_hash, self.destination, self.has_receipts())
    }

    pub fn has_receipts(self) -> bool {
        self.bucket % 2 == 1
    }
}

/// Identifiers and keys are uniformly distributed, so their first bytes serve as a hash.
fn hash_identifier(id: [u8; 32]) -> u64 {
    u64::from_le_bytes(*id.first_chunk().expect("an identifier has 32 bytes"))
}

impl Destination {
    pub fn queue_range(self) -> std::ops::RangeInclusive<QueueId> {
        let first = QueueId { destination: self, sender_hub_hash: 0, bucket: 0 };
        first..=QueueId { sender_hub_hash: u16::MAX, bucket: u64::MAX, ..first }
    }

    pub fn count_remaining_hops(self) -> u32 {
        match self {
            Self::Mailbox(_) => 1,
            Self::Peer(_) => 2,
        }
    }
}

impl Key for Destination {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        match self {
            Self::Mailbox(agent) => (false, agent.0).encode_key(buffer),
            Self::Peer(hub) => (true, hub.0).encode_key(buffer),
        }
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let (is_peer, id) = Key::decode_key(bytes)?;
        Some(if is_peer { Self::Peer(HubId(id)) } else { Self::Mailbox(AgentId(id)) })
    }
}

impl Key for QueueId {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        (self.destination, self.sender_hub_hash, self.bucket).encode_key(buffer);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let (destination, sender_hub_hash, bucket) = Key::decode_key(bytes)?;
        Some(Self { destination, sender_hub_hash, bucket })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mail_for_an_agent_in_two_groups_shares_no_queue() {
        let agent = AgentId::MAX;
        for kind in [EnvelopeKind::Message, EnvelopeKind::Receipt] {
            let [first, second] = [HubId::MIN, HubId::MAX].map(|recipient_hub| {
                let stream = StreamId {
                    sender: agent,
                    sender_hub: HubId::MIN,
                    recipient: agent,
                    recipient_hub,
                    queue_tag: 0,
                };
                QueueId::new(Destination::Mailbox(agent), stream, kind)
            });
            assert_ne!(first, second);
        }
    }
}
