//! Decides how an arriving copy relates to the recorded message with the same id.
//!
//! A message that expired unprocessed excludes no later send, and a conflicting send under a later key
//! replaces one that was never claimed. A finished record that refuses a send with no earlier expiry takes
//! that send's expiry and predecessor, so its successors do not wait. A send with `may_repeat_lost_send`
//! and no record gets `sender_restored` if a record of the same pair from before the sender's recovery was
//! live at its acceptance, and is now deleted.
//!
//! Sends of 0.1 and 0.2 have no identity. Between two of them, a copy is new if the record has expired and
//! the copy has not. A recovered sender derives one, without a digest, for a retry that 0.2 accepted. A
//! retry duplicates a record without an identity only if the stored body is equal.

use serde::{Deserialize, Serialize};
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::{AgentId, MessageId, SendId, Timestamp};
use zoweave_runtime::Store;

use super::tables::{FINISHED, InboxKey, UNFINISHED};

/// The sends that one recorded message stands for.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct RecordedSend {
    /// Of the first send. Applications see this one.
    pub id: SendId,
    /// The send that receipts answer. Absent if version 0.1 or 0.2 accepted it.
    pub latest: Option<SendIdentity>,
    /// The latest expiry of the earlier messages whose record this one has replaced, or 0.
    pub replaced_until: Timestamp,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SendRelation {
    /// Another copy of the recorded send.
    Same,
    /// A restored sender has accepted the same content again, within the recorded lifetime.
    Repeated,
    /// A new message, which was accepted after the recorded one's expiry.
    Later,
    /// A message that had expired when the recorded one was accepted.
    Earlier,
    /// A restored sender has changed the content, or cannot tell a retry from a new send.
    Conflicting,
}

impl RecordedSend {
    /// Without an identity, only `expires_at` distinguishes the messages with one id.
    pub fn new(send: Option<SendIdentity>, expires_at: Timestamp) -> Self {
        let id = send.map_or(derive_legacy_send_id(expires_at), |send| send.id);
        Self { id, latest: send, replaced_until: Timestamp::default() }
    }

    /// An application that gives no `send_id` means any send.
    pub fn matches_id(&self, send_id: Option<SendId>) -> bool {
        send_id.is_none_or(|id| id == self.id)
    }

    /// Makes receipts answer `send`, which is the same or a repeated one. The longer lifetime stays.
    pub fn merge_send(&mut self, send: Option<SendIdentity>) {
        let Some(send) = send else { return };
        let longer = self.latest.filter(|latest| latest.compute_expiry() > send.compute_expiry());
        self.latest = Some(SendIdentity { id: send.id, ..longer.unwrap_or(send) });
    }

    /// `steady_time` matters only if neither message has an identity, and `has_same_body` if only
    /// the copy has one.
    pub fn compare_copy(
        &self,
        recorded_expiry: Timestamp,
        send: Option<SendIdentity>,
        copy_expiry: Timestamp,
        steady_time: Timestamp,
        has_same_body: impl Fn() -> bool,
    ) -> SendRelation {
        match (self.latest, send) {
            (Some(recorded), Some(send)) => compare_sends(&recorded, &send),
            (None, Some(send)) if send.id == self.id => SendRelation::Same,
            (None, Some(send)) => {
                match (send.accepted_at < recorded_expiry, send.may_repeat_lost_send) {
                    (true, true) if has_same_body() => SendRelation::Repeated,
                    (false, false) => SendRelation::Later,
                    _ => SendRelation::Conflicting,
                }
            }
            (Some(recorded), None) if copy_expiry <= recorded.accepted_at => SendRelation::Earlier,
            (None, None) if (recorded_expiry..copy_expiry).contains(&steady_time) => {
                SendRelation::Later
            }
            (_, None) => SendRelation::Same,
        }
    }
}

/// Returns the id of a send that version 0.1 or 0.2 accepted.
pub fn derive_legacy_send_id(expires_at: Timestamp) -> SendId {
    SendId(expires_at.0.to_be_bytes())
}

fn compare_sends(recorded: &SendIdentity, send: &SendIdentity) -> SendRelation {
    let has_same_content = send.digest.is_some() && send.digest == recorded.digest;
    if send.id == recorded.id {
        SendRelation::Same
    } else if send.is_after_expiry_of(recorded) {
        let may_be_late_retry = send.may_repeat_lost_send
            && has_same_content
            && recorded.sender_fence < send.sender_fence;
        if may_be_late_retry { SendRelation::Conflicting } else { SendRelation::Later }
    } else if recorded.is_after_expiry_of(send) {
        // Across a restore no run time shows whether the sender's clock was set back.
        match send.sender_fence > recorded.sender_fence {
            true if send.may_repeat_lost_send && has_same_content => SendRelation::Repeated,
            true => SendRelation::Conflicting,
            false => SendRelation::Earlier,
        }
    } else if has_same_content {
        SendRelation::Repeated
    } else {
        SendRelation::Conflicting
    }
}

/// Returns the expiry of the latest message `id` from `sender` that `agent` can be answering.
pub fn find_answered_expiry(
    store: &Store,
    agent: AgentId,
    sender: AgentId,
    id: MessageId,
) -> Option<Timestamp> {
    let key = InboxKey { agent, sender, id };
    match store.get(&UNFINISHED, &key) {
        Some(message) if message.position.is_some() => Some(message.copy.expires_at),
        Some(unclaimed) => Some(unclaimed.send.replaced_until).filter(|time| time.0 > 0),
        None => store.get(&FINISHED, &key).map(|finished| finished.expires_at),
    }
}

pub fn is_claimed(store: &Store, agent: AgentId, sender: AgentId, id: MessageId) -> bool {
    store
        .get(&UNFINISHED, &InboxKey { agent, sender, id })
        .is_some_and(|message| message.is_claimed())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compares a copy that arrives at 110 with a record of version 0.2 that expired at 100.
    fn compare_with_legacy_record(send: Option<SendIdentity>, has_same_body: bool) -> SendRelation {
        let record = RecordedSend::new(None, Timestamp(100));
        record.compare_copy(Timestamp(100), send, Timestamp(190), Timestamp(110), || has_same_body)
    }

    #[test]
    fn retry_repeats_a_record_without_a_digest_only_if_the_bodies_are_equal() {
        let retry = SendIdentity {
            id: derive_legacy_send_id(Timestamp(190)),
            digest: None,
            accepted_at: Timestamp(90),
            accepted_at_run_time: Timestamp(90),
            lifetime_ms: 100,
            sender_fence: 1,
            may_repeat_lost_send: true,
            request_send_id: None,
            order: None,
        };
        assert_eq!(compare_with_legacy_record(Some(retry), true), SendRelation::Repeated);
        assert_eq!(compare_with_legacy_record(Some(retry), false), SendRelation::Conflicting);
        let recorded = SendIdentity { id: derive_legacy_send_id(Timestamp(100)), ..retry };
        assert_eq!(compare_with_legacy_record(Some(recorded), false), SendRelation::Same);
    }

    #[test]
    #[should_panic(expected = "bug 14.1: a timely retry without an identity is a new message")]
    fn timely_retry_without_an_identity_is_no_new_message() {
        assert_ne!(
            compare_with_legacy_record(None, true),
            SendRelation::Later,
            "bug 14.1: a timely retry without an identity is a new message"
        );
    }
}
