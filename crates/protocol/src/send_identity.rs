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
    fn digest_covers_the_payload_format_and_the_task_state() {
        let compute_digest = |state, payload| {
            ContentDigest::compute(AgentId::MIN, None, Some((TaskId::MIN, state)), &payload)
        };
        let digest = compute_digest(None, Payload::from_text("1"));
        assert_ne!(digest, compute_digest(None, Payload::from_json(&1).unwrap()));
        assert_ne!(digest, compute_digest(Some(TaskState::Completed), Payload::from_text("1")));
    }
}
