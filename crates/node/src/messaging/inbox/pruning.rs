//! Fails expired messages, and deletes their deduplication records.
//!
//! A deleted record raises `pruned_until`, below which every copy is refused. So the index is in run
//! time, which no wall clock can advance, and a deletion needs both clocks.

use std::time::Duration;

use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::{AgentId, Timestamp};
use zoweave_runtime::Store;

use super::backlog::{Backlog, build_finished_account};
use super::tables::{
    FINISHED, FinishedMessage, InboxKey, PRUNED_UNTIL, PRUNED_UNTIL_BY_BUCKET, PrunedBucket,
    SkippedMessages,
};
use crate::messaging::services::Services;

/// A claim outlives its message's expiry. Its row is checked again at this interval.
const EXPIRED_CLAIM_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Holds all the records that store formats 1 and 2 have pruned.
pub(super) const MIGRATED_BUCKET: u32 = u32::MAX;

pub(super) struct Pruner {
    pruned_until: Timestamp,
}

impl Pruner {
    pub fn load(store: &Store) -> Self {
        Self { pruned_until: store.get(&PRUNED_UNTIL, &()).unwrap_or_default() }
    }

    /// The latest expiry of any deleted record.
    pub fn pruned_until(&self) -> Timestamp {
        self.pruned_until
    }

    pub fn prune_expired(&mut self, backlog: &mut Backlog, services: &mut Services) {
        let previous = self.pruned_until;
        for key in backlog.expiry.pop_due(services, backlog.accounts.is_empty()) {
            if let Some(next_check_at) = self.prune_message(backlog, services, key) {
                backlog.expiry.repeat_check(services.store_mut(), next_check_at, key);
            }
        }
        backlog
            .expiry
            .retention_scan
            .flush(services, |services, key, record| self.prune_record(services, key, record));
        if self.pruned_until > previous {
            services.store_mut().put(&PRUNED_UNTIL, &(), &self.pruned_until);
        }
    }

    /// Deletes the rows of an expired message, or returns the run time at which to try again.
    fn prune_message(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        key: InboxKey,
    ) -> Option<Timestamp> {
        let clock = services.context.io.clock.clone();
        let message = backlog.get_unfinished(services.store(), key);
        if let Some(message) = message.filter(|message| message.dead_letter_reason.is_none()) {
            if message.copy.expires_at > clock.steady_time() {
                // A missing predecessor may have expired.
                if message.link.predecessor.is_some() {
                    backlog.gaps.add_candidate(key);
                }
                return Some(clock.convert_to_run_time(message.copy.expires_at));
            }
            if message.is_claimed() {
                return Some(clock.run_time() + EXPIRED_CLAIM_CHECK_INTERVAL);
            }
            let reason = backlog.find_failure_reason(services, key, &message)?;
            backlog.fail_message(services, key, message, reason);
        }
        let finished = services.store().get(&FINISHED, &key)?;
        self.prune_record(services, key, finished)
    }

    fn prune_record(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        finished: FinishedMessage,
    ) -> Option<Timestamp> {
        let clock = &services.context.io.clock;
        let expires_at = finished.expires_at.max(finished.send.replaced_until);
        // Until then, a sender whose clock is behind can still accept a timely retry.
        let last_retry_at = expires_at + services.context.config.settings.max_clock_skew;
        let deadline = finished.retained_until.max(clock.convert_to_run_time(last_retry_at));
        if deadline > clock.run_time() {
            return Some(deadline);
        }
        delete_record(services.store_mut(), key, &finished);
        self.pruned_until = self.pruned_until.max(expires_at);
        let origin = finished.send.latest.map(|send| (key.sender, send.sender_fence));
        add_to_bucket(services.store_mut(), compute_bucket(key), origin, expires_at);
        None
    }
}

/// Whether `send` may repeat a message that was live at its acceptance, and whose record is deleted.
pub(super) fn may_have_pruned_first_send(
    store: &Store,
    key: InboxKey,
    send: Option<SendIdentity>,
) -> bool {
    send.filter(|send| send.may_repeat_lost_send).is_some_and(|send| {
        let buckets = [compute_bucket(key), MIGRATED_BUCKET]
            .map(|index| store.get(&PRUNED_UNTIL_BY_BUCKET, &index));
        buckets.into_iter().flatten().any(|bucket| {
            // The sender has lost no send since its fence was set.
            let may_be_lost = bucket.last_origin != Some((key.sender, send.sender_fence));
            bucket.other_origins_until > send.accepted_at
                || (may_be_lost && bucket.last_origin_until > send.accepted_at)
        })
    })
}

pub(super) fn add_to_bucket(
    store: &mut Store,
    index: u32,
    origin: Option<(AgentId, u32)>,
    expires_at: Timestamp,
) {
    let mut bucket: PrunedBucket = store.get(&PRUNED_UNTIL_BY_BUCKET, &index).unwrap_or_default();
    if std::mem::replace(&mut bucket.last_origin, origin) != origin {
        bucket.other_origins_until =
            bucket.other_origins_until.max(std::mem::take(&mut bucket.last_origin_until));
    }
    bucket.last_origin_until = bucket.last_origin_until.max(expires_at);
    store.put(&PRUNED_UNTIL_BY_BUCKET, &index, &bucket);
}

/// The message `key`, which was accepted at `accepted_at`, skips those that expired by `expires_at`.
pub(super) fn record_skipped_messages(
    store: &mut Store,
    key: InboxKey,
    accepted_at: Timestamp,
    expires_at: Timestamp,
) {
    let mut bucket: PrunedBucket =
        store.get(&PRUNED_UNTIL_BY_BUCKET, &compute_bucket(key)).unwrap_or_default();
    let earlier = bucket.skipped.filter(|skipped| skipped.sender == key.sender);
    bucket.skipped = Some(SkippedMessages {
        sender: key.sender,
        accepted_until: earlier
            .map_or(accepted_at, |skipped| skipped.accepted_until.max(accepted_at)),
        expired_until: earlier.map_or(expires_at, |skipped| skipped.expired_until.max(expires_at)),
    });
    store.put(&PRUNED_UNTIL_BY_BUCKET, &compute_bucket(key), &bucket);
}

/// Whether a later message may have skipped the message `key` as expired.
pub(super) fn may_have_been_skipped(
    store: &Store,
    key: InboxKey,
    accepted_at: Timestamp,
    expires_at: Timestamp,
) -> bool {
    let bucket = store.get(&PRUNED_UNTIL_BY_BUCKET, &compute_bucket(key));
    bucket.and_then(|bucket| bucket.skipped).is_some_and(|skipped| {
        skipped.sender == key.sender
            && accepted_at <= skipped.accepted_until
            && expires_at <= skipped.expired_until
    })
}

/// Pairs of agents share 65,536 buckets, whose rows therefore need no deletion.
fn compute_bucket(InboxKey { agent, sender, .. }: InboxKey) -> u32 {
    u16::from_be_bytes([agent.0[0] ^ sender.0[2], agent.0[1] ^ sender.0[3]]).into()
}

pub(super) fn delete_record(store: &mut Store, key: InboxKey, finished: &FinishedMessage) {
    let Some(hub) = finished.sender_hub.read_hub(store) else { return };
    store.release_account(&build_finished_account(hub, key.sender), 0);
    store.delete(&FINISHED, &key);
}
