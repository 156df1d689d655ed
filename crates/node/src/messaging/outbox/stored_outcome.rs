//! The stored form of a finished message. journal/bounded-state.md has its size.

use serde::{Deserialize, Serialize};
use zoweave_protocol::content::RecipientTimes;
use zoweave_protocol::{AgentId, Failure, TaskId};

use super::tables::FinishedMessage;
use crate::messaging::stored_send::{StoredSend, TimeOffset, compute_time_bases};

#[derive(Serialize, Deserialize)]
pub(super) struct StoredOutcome {
    result: Result<(), Failure>,
    recipient: [u8; 32],
    send: Option<StoredSend>,
    expires_at: TimeOffset,
    finished_at: TimeOffset,
    retained_until: TimeOffset,
    fingerprint: u32,
    task: Option<TaskId>,
    /// The fields of [`RecipientTimes`].
    times: Option<(TimeOffset, Option<u32>, u32)>,
}

impl From<FinishedMessage> for StoredOutcome {
    fn from(message: FinishedMessage) -> Self {
        let FinishedMessage {
            result,
            recipient,
            expires_at,
            finished_at,
            fingerprint,
            task,
            retained_until,
            send,
            times,
        } = message;
        let (acceptance, expiry) = compute_time_bases(send);
        Self {
            result,
            recipient: recipient.0,
            send: send.map(Into::into),
            expires_at: TimeOffset::new(expires_at, expiry),
            finished_at: TimeOffset::new(finished_at, acceptance),
            retained_until: TimeOffset::new(retained_until, expires_at),
            fingerprint,
            task,
            times: times.map(|times| {
                (
                    TimeOffset::new(times.arrived_at, acceptance),
                    times.claim_delay_ms,
                    times.settlement_delay_ms,
                )
            }),
        }
    }
}

impl From<StoredOutcome> for FinishedMessage {
    fn from(stored: StoredOutcome) -> Self {
        let send = stored.send.map(Into::into);
        let (acceptance, expiry) = compute_time_bases(send);
        let expires_at = stored.expires_at.add_to(expiry);
        Self {
            result: stored.result,
            recipient: AgentId(stored.recipient),
            expires_at,
            finished_at: stored.finished_at.add_to(acceptance),
            fingerprint: stored.fingerprint,
            task: stored.task,
            retained_until: stored.retained_until.add_to(expires_at),
            send,
            times: stored.times.map(|(arrival, claim_delay_ms, settlement_delay_ms)| {
                RecipientTimes {
                    arrived_at: arrival.add_to(acceptance),
                    claim_delay_ms,
                    settlement_delay_ms,
                }
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use zoweave_protocol::{FailureReason, Timestamp, codec};

    use super::*;
    use crate::messaging::stored_send::tests::{build_typical_send, generate_send};

    #[test]
    fn typical_outcome_is_small() {
        let send = build_typical_send();
        let message = FinishedMessage {
            result: Ok(()),
            recipient: AgentId::MAX,
            expires_at: send.compute_expiry(),
            finished_at: Timestamp(send.accepted_at.0 + 100),
            fingerprint: 0,
            task: None,
            retained_until: Timestamp(send.accepted_at_run_time.0 + send.lifetime_ms),
            send: Some(send),
            times: Some(RecipientTimes {
                arrived_at: Timestamp(send.accepted_at.0 + 40),
                claim_delay_ms: Some(5),
                settlement_delay_ms: 20,
            }),
        };
        assert_eq!(codec::compute_encoded_size(&message), 91);
    }

    proptest! {
        #[test]
        fn any_outcome_decodes_unchanged(send in generate_send(), times: [u64; 3], recipient_times: Option<(u64, Option<u32>, u32)>, fingerprint: u32, task: Option<[u8; 16]>, is_delivered: bool) {
            let [expires_at, finished_at, retained_until] = times.map(Timestamp);
            let failure = Failure { reason: FailureReason::Expired, may_have_been_processed: true };
            let (result, task) = (if is_delivered { Ok(()) } else { Err(failure) }, task.map(TaskId));
            let times = recipient_times.map(|(arrival, claim_delay_ms, settlement_delay_ms)| RecipientTimes { arrived_at: Timestamp(arrival), claim_delay_ms, settlement_delay_ms });
            let message = FinishedMessage { result, recipient: AgentId::MAX, expires_at, finished_at, fingerprint, task, retained_until, send, times };
            prop_assert_eq!(codec::decode(&codec::encode(&message)), Ok(message));
        }
    }
}
