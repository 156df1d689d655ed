//! Fails messages at their expiry, and deletes their outcomes later.
//!
//! An outcome follows from the stored expiry, so it does not wait for the scan that rewrites the
//! rows, which takes long if many messages expire together. One [`ExpiryCutoff`] makes all such
//! outcomes final, whatever receipt arrives and whatever the clock reads afterwards.

use std::time::Duration;

use zoweave_client::types::{EventData, MessageKey, Outcome};
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::{Failure, FailureReason, MessageId, Name, SendId, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::Job;

use super::Outbox;
use super::accounts::build_outcome_account;
use super::backup_bounds::get_restore_time;
use super::logged_facts::delete_logged_fact;
use super::tables::{
    EXPIRY_CUTOFFS, ExpiryCutoff, FINISHED, FinishedMessage, OutboxKey, PENDING, PendingMessage,
};
use super::withdrawals::delete_withdrawal;
use crate::messaging::expiry::ExpiryTime;
use crate::messaging::services::Services;

/// How long after `expires_at` a receipt is still awaited. The promised bound is 2 s.
pub(super) const EXPIRY_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// An outcome stays readable until the message expires, and at least this long.
pub(super) const MIN_OUTCOME_RETENTION: Duration = Duration::from_mins(10);

pub(super) const EXPIRED: Failure =
    Failure { reason: FailureReason::Expired, may_have_been_processed: true };

pub(super) enum MessageRecord {
    Pending(Box<PendingMessage>),
    Finished(FinishedMessage),
}

impl MessageRecord {
    fn get_send(&self) -> Option<SendIdentity> {
        match self {
            Self::Pending(message) => message.send,
            Self::Finished(message) => message.send,
        }
    }

    pub(super) fn to_outcome(&self, agent: Name, id: MessageId) -> Outcome {
        let key = MessageKey { agent, id, send_id: self.get_send().map(|send| send.id) };
        match self {
            Self::Pending(_) => Outcome::pending(key),
            Self::Finished(message) => Outcome::from_result(key, message.result),
        }
    }
}

impl PendingMessage {
    pub(super) fn expiry(&self) -> ExpiryTime {
        ExpiryTime { wall: self.expires_at, run_time: self.run_time_expiry }
    }

    /// When the message fails if no receipt has arrived.
    pub(super) fn deadline(&self) -> ExpiryTime {
        self.expiry() + EXPIRY_GRACE_PERIOD
    }
}

impl Outbox {
    /// Returns a message's record. If the message is overdue, this makes its expiry final.
    pub(super) fn resolve_message(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
    ) -> Option<MessageRecord> {
        let Some(message) = services.store().get(&PENDING, &key) else {
            return services.store().get(&FINISHED, &key).map(MessageRecord::Finished);
        };
        let now = services.expiry_time();
        if message.deadline().has_passed_at(now) && !self.is_cut_off(&message) {
            self.record_cutoff(services);
        }
        Some(match self.is_cut_off(&message) {
            true => MessageRecord::Finished(message.to_finished(key, Err(EXPIRED), now)),
            false => MessageRecord::Pending(message.into()),
        })
    }

    /// As [`Self::resolve_message`], but returns no record of another send than the application means.
    ///
    /// Without a `send_id` it means the latest send. A restore may have erased that one, if the
    /// record's idempotency key was free by then.
    pub(super) fn resolve_send(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        send_id: Option<SendId>,
    ) -> Option<MessageRecord> {
        if self.endorsements.has_lost_bodies()
            && let Some(message) = services.store().get(&PENDING, &key)
            && self.endorsements.is_reported_lost(&message)
        {
            return None;
        }
        self.resolve_message(services, key).filter(|record| match (send_id, record) {
            (Some(send_id), _) => record.get_send().is_some_and(|send| send.id == send_id),
            (None, MessageRecord::Pending(_)) => true,
            (None, MessageRecord::Finished(message)) => {
                let has_key = message.send.is_none_or(|send| send.digest.is_some());
                !has_key
                    || get_restore_time(services).is_none_or(|time| !message.is_key_released(time))
            }
        })
    }

    /// Whether an application may have been told that `message` has expired.
    pub(super) fn is_cut_off(&self, message: &PendingMessage) -> bool {
        (self.cutoffs.iter()).any(|cutoff| {
            message.position < cutoff.end_position && message.deadline().has_passed_at(cutoff.time)
        })
    }

    /// Makes the expiry of all overdue messages final.
    pub(super) fn record_cutoff(&mut self, services: &mut Services) {
        let time = services.expiry_time();
        // Only a step back of a clock leaves an earlier cutoff that the new one does not cover.
        self.cutoffs
            .retain(|cutoff| cutoff.time.wall > time.wall || cutoff.time.run_time > time.run_time);
        self.cutoffs.push(ExpiryCutoff { time, end_position: self.next_position });
        services.store_mut().put(&EXPIRY_CUTOFFS, &(), &self.cutoffs);
    }

    pub(super) fn expire_messages(&mut self, services: &mut Services) {
        let time = services.steady_time();
        let mut keys = self.expiry.pop_due(services.context.io, Job("outbox expiry"), time);
        keys.extend(self.run_time_expiry.pop_due_by_run_time(services.context.io));
        for key in keys {
            self.expire_message(services, key);
        }
        self.retention_scan.flush(services, prune_outcome);
        if self.streams.is_empty() {
            self.expiry.clear_urgency();
            self.run_time_expiry.clear_urgency();
            if !std::mem::take(&mut self.cutoffs).is_empty() {
                services.store_mut().delete(&EXPIRY_CUTOFFS, &());
            }
        }
        self.report_scan_delay(services);
    }

    /// Only the scan publishes outcome events. While it is behind, a periodic `gap` makes readers
    /// query the messages that they await.
    fn report_scan_delay(&mut self, services: &mut Services) {
        let now = services.now().monotonic;
        let mut scan_times =
            self.expiry.next_timeout().into_iter().chain(self.run_time_expiry.next_timeout());
        if self.streams.is_empty() || scan_times.all(|time| now < time) {
            self.next_gap_at = None;
        } else if *self.next_gap_at.get_or_insert(now + EXPIRY_GRACE_PERIOD) <= now {
            self.next_gap_at = Some(now + EXPIRY_GRACE_PERIOD);
            services.context.publish(EventData::Gap);
        }
    }

    fn expire_message(&mut self, services: &mut Services, key: OutboxKey) {
        let now = services.expiry_time();
        let finished = services.store().get(&FINISHED, &key).or_else(|| {
            let message = services.store().get(&PENDING, &key);
            let message = message.filter(|message| message.deadline().has_passed_at(now))?;
            if now.wall < message.expires_at && services.is_active(key.0) {
                self.withdraw_copies(services, key, &message);
            }
            self.finish_message(services, key, &message, Err(EXPIRED));
            services.store().get(&FINISHED, &key)
        });
        let Some(finished) = finished else { return };
        if now.run_time < finished.retained_until {
            self.run_time_expiry.insert(services.store_mut(), finished.retained_until, key);
        } else {
            delete_outcome(services.store_mut(), key, &finished);
        }
    }
}

impl FinishedMessage {
    /// Downtime prolongs an outcome's retention, but not the time for which its idempotency key is used.
    pub(super) fn is_key_released(&self, steady_time: Timestamp) -> bool {
        self.expires_at.max(self.finished_at + MIN_OUTCOME_RETENTION) <= steady_time
    }
}

/// Whether the id in `key` names a send that was accepted at or after `expires_at`.
pub fn is_id_reused_after(store: &Store, key: OutboxKey, expires_at: Timestamp) -> bool {
    let send = match store.get(&PENDING, &key) {
        Some(message) => message.send,
        None => store.get(&FINISHED, &key).and_then(|finished| finished.send),
    };
    send.is_some_and(|send| send.accepted_at >= expires_at)
}

/// Deletes an outcome whose time has passed on both clocks, or returns the run time of its next check.
fn prune_outcome(
    services: &mut Services,
    key: OutboxKey,
    finished: FinishedMessage,
) -> Option<Timestamp> {
    let clock = &services.context.io.clock;
    let deadline = finished
        .retained_until
        .max(clock.convert_to_run_time(finished.expires_at + EXPIRY_GRACE_PERIOD));
    if deadline > clock.run_time() {
        return Some(deadline);
    }
    delete_outcome(services.store_mut(), key, &finished);
    None
}

pub(super) fn delete_outcome(store: &mut Store, key: OutboxKey, finished: &FinishedMessage) {
    delete_logged_fact(store, key, finished.expires_at);
    delete_withdrawal(store, key);
    store.delete(&FINISHED, &key);
    store.release_account(&build_outcome_account(), 0);
}
