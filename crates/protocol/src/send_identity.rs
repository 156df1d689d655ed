//! What a node states about each send that it accepts.
//!
//! A message id is only the hash of an idempotency key. The key can be used again after its expiry,
//! and a restored node can accept it twice. The recipient distinguishes these cases by the sender's
//! own readings, so its clock and the delay in transit have no influence.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AgentId, Name, Payload, SendId, TaskId, TaskState, Timestamp, codec};

/// Covers the fields that a repeated call must not change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest([u8; 16]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedIdentity", into = "EncodedIdentity")]
pub struct SendIdentity {
    /// Random.
    pub id: SendId,
    /// Absent without an idempotency key.
    pub digest: Option<ContentDigest>,
    /// On the sender's wall clock.
    pub accepted_at: Timestamp,
    /// The same moment in the run time of the sender's store, which no clock correction changes.
    pub accepted_at_run_time: Timestamp,
    pub lifetime_ms: u64,
    /// The sender's fence at the first transmission. Sends with equal fences come from one store.
    pub sender_fence: u32,
    /// The call had `retry`, and a restore may have erased an earlier call. The first transmission sets it.
    pub may_repeat_lost_send: bool,
    /// For a task's update, the `id` of the request's send, since a later task can have the same task id.
    pub request_send_id: Option<SendId>,
    /// Absent if version 0.3 accepted the send.
    pub order: Option<SendOrder>,
}

/// A send's position in its stream. No rotation, restore or clone changes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SendOrder {
    /// The CRC-32 of the queue's name, and 0 for the unnamed queue.
    pub queue_hash: u32,
    /// The sender's wall clock in microseconds, raised above that of each pending message of its node.
    pub timestamp: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "SendIdentity")]
struct EncodedIdentity {
    id: SendId,
    digest: Option<ContentDigest>,
    accepted_at: Timestamp,
    accepted_at_run_time: Timestamp,
    lifetime_ms: u64,
    sender_fence: u32,
    may_repeat_lost_send: bool,
    extension: SendExtension,
}

/// The encoding of a send's last two fields. Envelopes and rows of version 0.3 have an optional
/// `request_send_id` here, which decodes as one of the first two variants.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum SendExtension {
    Empty,
    RequestSendId(SendId),
    WithOrder {
        request_send_id: Option<SendId>,
        queue_hash: u32,
        /// From `accepted_at` to the timestamp, modulo 2^64.
        offset_us: u64,
    },
}

impl SendExtension {
    pub fn new(send: &SendIdentity) -> Self {
        let request_send_id = send.request_send_id;
        let Some(SendOrder { queue_hash, timestamp }) = send.order else {
            return request_send_id.map_or(Self::Empty, Self::RequestSendId);
        };
        let offset_us = timestamp.wrapping_sub(send.accepted_at.0.wrapping_mul(1000));
        Self::WithOrder { request_send_id, queue_hash, offset_us }
    }

    /// Returns the `request_send_id` and the `order` of the send with `accepted_at`.
    pub fn decode_fields(self, accepted_at: Timestamp) -> (Option<SendId>, Option<SendOrder>) {
        match self {
            Self::Empty => (None, None),
            Self::RequestSendId(id) => (Some(id), None),
            Self::WithOrder { request_send_id, queue_hash, offset_us } => {
                let timestamp = accepted_at.0.wrapping_mul(1000).wrapping_add(offset_us);
                (request_send_id, Some(SendOrder { queue_hash, timestamp }))
            }
        }
    }
}

impl From<SendIdentity> for EncodedIdentity {
    fn from(send: SendIdentity) -> Self {
        Self {
            id: send.id,
            digest: send.digest,
            accepted_at: send.accepted_at,
            accepted_at_run_time: send.accepted_at_run_time,
            lifetime_ms: send.lifetime_ms,
            sender_fence: send.sender_fence,
            may_repeat_lost_send: send.may_repeat_lost_send,
            extension: SendExtension::new(&send),
        }
    }
}

impl From<EncodedIdentity> for SendIdentity {
    fn from(encoded: EncodedIdentity) -> Self {
        let (request_send_id, order) = encoded.extension.decode_fields(encoded.accepted_at);
        Self {
            id: encoded.id,
            digest: encoded.digest,
            accepted_at: encoded.accepted_at,
            accepted_at_run_time: encoded.accepted_at_run_time,
            lifetime_ms: encoded.lifetime_ms,
            sender_fence: encoded.sender_fence,
            may_repeat_lost_send: encoded.may_repeat_lost_send,
            request_send_id,
            order,
        }
    }
}

impl ContentDigest {
    pub fn compute(
        recipient: AgentId,
        queue: Option<&Name>,
        task: Option<(TaskId, Option<TaskState>)>,
        Payload { format, content_type, bytes }: &Payload,
    ) -> Self {
        let mut digest = [0; 16];
        let mut hasher = blake3::Hasher::new_derive_key("zoweave 3 content digest");
        hasher.update(&codec::encode(&(recipient, queue, task, format, content_type)));
        hasher.update(bytes).finalize_xof().fill(&mut digest);
        Self(digest)
    }
}

impl SendIdentity {
    pub fn compute_expiry(&self) -> Timestamp {
        self.accepted_at + Duration::from_millis(self.lifetime_ms)
    }

    /// Whether this send was accepted after the lifetime of `other`. If the clocks contradict each
    /// other, the wall clock was set back, so the run time decides.
    pub fn is_after_expiry_of(&self, other: &Self) -> bool {
        self.is_after_run_time_expiry_of(other)
            || (self.accepted_at >= other.compute_expiry()
                && !other.is_after_run_time_expiry_of(self))
    }

    fn is_after_run_time_expiry_of(&self, other: &Self) -> bool {
        let expiry = other.accepted_at_run_time + Duration::from_millis(other.lifetime_ms);
        self.sender_fence == other.sender_fence && self.accepted_at_run_time >= expiry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identity_of_version_0_3_decodes_without_an_order() {
        for request_send_id in [None, Some(SendId::MAX)] {
            let times = (Timestamp(5), Timestamp(6), 7_u64);
            let stored = (SendId::MIN, None::<ContentDigest>, times, 8_u32, true, request_send_id);
            let send: SendIdentity = codec::decode(&codec::encode(&stored)).unwrap();
            assert_eq!((send.request_send_id, send.order), (request_send_id, None));

            for timestamp in [0, 5001, u64::MAX] {
                let send =
                    SendIdentity { order: Some(SendOrder { queue_hash: 9, timestamp }), ..send };
                assert_eq!(codec::decode(&codec::encode(&send)), Ok(send));
            }
        }
    }

    #[test]
    fn digest_covers_the_payload_format_and_the_task_state() {
        let compute_digest = |state, payload| {
            ContentDigest::compute(AgentId::MIN, None, Some((TaskId::MIN, state)), &payload)
        };
        let digest = compute_digest(None, Payload::from_text("1"));
        assert_ne!(digest, compute_digest(None, Payload::from_json(&1).unwrap()));
        assert_ne!(digest, compute_digest(Some(TaskState::Completed), Payload::from_text("1")));
    }
}
