//! The parts that the inbox's and the outbox's records share. They stay for a message's whole lifetime,
//! so their size decides that of a busy node's store.

use serde::{Deserialize, Serialize};
use zoweave_protocol::send_identity::{ContentDigest, SendExtension, SendIdentity};
use zoweave_protocol::{SendId, Timestamp};

/// A time as its difference from a nearby one. It takes one to four bytes instead of six.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TimeOffset(i64);

#[derive(Serialize, Deserialize)]
pub(super) struct StoredSend {
    id: [u8; 8],
    digest: Option<ContentDigest>,
    accepted_at: Timestamp,
    accepted_at_run_time: TimeOffset,
    lifetime_ms: u64,
    sender_fence: u32,
    may_repeat_lost_send: bool,
    extension: SendExtension,
}

impl TimeOffset {
    pub fn new(time: Timestamp, base: Timestamp) -> Self {
        Self(time.0.wrapping_sub(base.0).cast_signed())
    }

    pub fn add_to(self, base: Timestamp) -> Timestamp {
        Timestamp(base.0.wrapping_add_signed(self.0))
    }
}

/// Returns the bases for the times near the acceptance of `send`, and for those near its expiry.
pub(super) fn compute_time_bases(send: Option<SendIdentity>) -> (Timestamp, Timestamp) {
    let bases = send.map(|send| {
        (send.accepted_at, Timestamp(send.accepted_at.0.wrapping_add(send.lifetime_ms)))
    });
    bases.unwrap_or_default()
}

impl From<SendIdentity> for StoredSend {
    fn from(send: SendIdentity) -> Self {
        let SendIdentity {
            id,
            digest,
            accepted_at,
            accepted_at_run_time,
            lifetime_ms,
            sender_fence,
            may_repeat_lost_send,
            ..
        } = send;
        let (id, accepted_at_run_time) = (id.0, TimeOffset::new(accepted_at_run_time, accepted_at));
        Self {
            id,
            digest,
            accepted_at,
            accepted_at_run_time,
            lifetime_ms,
            sender_fence,
            may_repeat_lost_send,
            extension: SendExtension::new(&send),
        }
    }
}

impl From<StoredSend> for SendIdentity {
    fn from(stored: StoredSend) -> Self {
        let (request_send_id, order) = stored.extension.decode_fields(stored.accepted_at);
        Self {
            id: SendId(stored.id),
            digest: stored.digest,
            accepted_at: stored.accepted_at,
            accepted_at_run_time: stored.accepted_at_run_time.add_to(stored.accepted_at),
            lifetime_ms: stored.lifetime_ms,
            sender_fence: stored.sender_fence,
            may_repeat_lost_send: stored.may_repeat_lost_send,
            request_send_id,
            order,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;
    use zoweave_protocol::send_identity::SendOrder;
    use zoweave_protocol::{AgentId, Payload};

    use super::*;

    pub const DAY_MS: u64 = 86_400_000;

    /// A send with an idempotency key, from a store that has been down for a minute in total.
    pub fn build_typical_send() -> SendIdentity {
        let accepted_at = Timestamp(1_800_000_000_000);
        SendIdentity {
            id: SendId([7; 8]),
            digest: Some(ContentDigest::compute(AgentId::MIN, None, None, &Payload::default())),
            accepted_at,
            accepted_at_run_time: Timestamp(accepted_at.0 - 60_000),
            lifetime_ms: DAY_MS,
            sender_fence: 0,
            may_repeat_lost_send: false,
            request_send_id: None,
            order: Some(SendOrder { queue_hash: 0, timestamp: accepted_at.0 * 1000 + 3 }),
        }
    }

    pub fn generate_send() -> impl Strategy<Value = Option<SendIdentity>> {
        let build_send = |(
            [accepted_at, run_time, lifetime_ms],
            sender_fence,
            may_repeat_lost_send,
            request_id,
        ): ([u64; 3], _, _, Option<_>)| SendIdentity {
            accepted_at: Timestamp(accepted_at),
            accepted_at_run_time: Timestamp(run_time),
            lifetime_ms,
            sender_fence,
            may_repeat_lost_send,
            request_send_id: request_id.map(SendId),
            ..build_typical_send()
        };
        proptest::option::of(any::<([u64; 3], u32, bool, Option<[u8; 8]>)>().prop_map(build_send))
    }
}
