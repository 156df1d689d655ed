//! Fails expired messages, and deletes their deduplication records.
//!
//! A deleted record raises `pruned_until`, below which every copy is refused. So the index is in run
//! time, which no wall clock can advance, and a deletion needs both clocks.

use std::time::Duration;

use zoweave_protocol::Timestamp;
use zoweave_runtime::Store;

use super::Inbox;
use super::accounts::build_finished_account;
use super::tables::{FINISHED, FinishedMessage, InboxKey, PRUNED_UNTIL};
use crate::messaging::services::Services;

/// A claim outlives its message's expiry. Its row is checked again at this interval.
const EXPIRED_CLAIM_CHECK_INTERVAL: Duration = Duration::from_secs(10);

impl Inbox {
    pub(super) fn prune_expired(&mut self, services: &mut Services) {
        if self.accounts.total.message_count == 0 {
            self.expiry.clear_urgency();
        }
        let previous = self.pruned_until;
        for key in self.expiry.pop_due_by_run_time(services.context.io) {
            if let Some(next_check_at) = self.prune_message(services, key) {
                self.expiry.insert(services.store_mut(), next_check_at, key);
            }
        }
        if self.pruned_until > previous {
            services.store_mut().put(&PRUNED_UNTIL, &(), &self.pruned_until);
        }
    }

    /// Deletes the rows of an expired message, or returns the run time at which to try again.
    fn prune_message(&mut self, services: &mut Services, key: InboxKey) -> Option<Timestamp> {
        let clock = services.context.io.clock.clone();
        let message = self.get_unfinished(services.store(), key);
        if let Some(message) = message.filter(|message| message.dead_letter_reason.is_none()) {
            if message.copy.expires_at > clock.steady_time() {
                return Some(clock.convert_to_run_time(message.copy.expires_at));
            }
            if message.is_claimed() {
                return Some(clock.run_time() + EXPIRED_CLAIM_CHECK_INTERVAL);
            }
            let reason = self.find_failure_reason(services, key, &message)?;
            self.fail_message(services, key, message, reason);
        }
        let finished = services.store().get(&FINISHED, &key)?;
        let deadline = finished.retained_until.max(clock.convert_to_run_time(finished.expires_at));
        if deadline > clock.run_time() {
            return Some(deadline);
        }
        delete_record(services.store_mut(), key, &finished);
        self.pruned_until = self.pruned_until.max(finished.expires_at);
        None
    }
}

pub(super) fn delete_record(store: &mut Store, key: InboxKey, finished: &FinishedMessage) {
    store.release_account(&build_finished_account(finished.sender_hub, key.sender), 0);
    store.delete(&FINISHED, &key);
}
