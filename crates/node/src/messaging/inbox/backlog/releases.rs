//! Returns claimed and postponed messages to their streams, at once or after a delay.

use zoweave_protocol::{AgentId, Instant, Name};

use super::{Backlog, try_charge_claim};
use crate::messaging::inbox::sender_checks::RECHECK_INTERVAL;
use crate::messaging::inbox::tables::{InboxKey, InboxMessage, State};
use crate::messaging::services::Services;

impl Backlog {
    /// Gives a message an unclaimed `state`, and releases the later unseen claims of its stream.
    pub fn return_to_stream(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        state: State,
    ) {
        self.vacate_task(services, key, message);
        self.unreported_releases.report_release(services, key, message);
        self.set_state(services.store_mut(), key, message, state);
        while let Some(later_key) = self.streams.find_unseen_claim(key, message) {
            let later = self.get_unfinished(services.store(), later_key);
            let Some(mut later) = later.filter(InboxMessage::is_claimed) else { break };
            self.vacate_task(services, later_key, &later);
            self.unreported_releases.report_release(services, later_key, &mut later);
            self.set_state(services.store_mut(), later_key, &mut later, State::Queued);
        }
    }

    /// Returns to their queues the consumer's claims that no response has held, for `agent` or for all.
    pub fn release_unseen_claims(
        &mut self,
        services: &mut Services,
        name: &Name,
        agent: Option<AgentId>,
    ) {
        for key in self.consumers.list_unseen_claims(name, agent) {
            self.release_claim(services, key);
        }
    }

    /// Does nothing unless the message is claimed.
    pub fn release_claim(&mut self, services: &mut Services, key: InboxKey) {
        if let Some(mut message) = self.get_unfinished(services.store(), key)
            && message.is_claimed()
        {
            self.return_to_stream(services, key, &mut message, State::Queued);
        }
    }

    /// Keeps an unclaimed message in its stream until its sender can be checked.
    pub fn postpone_claim(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        let now = services.now().monotonic;
        self.pending_checks.add_message(now, key, message);
        self.delay_message(services, key, message, now + RECHECK_INTERVAL);
    }

    /// Keeps a message, and with it the rest of its stream, from being claimed until `deadline`.
    pub fn delay_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        deadline: Instant,
    ) {
        self.return_to_stream(services, key, message, State::Delayed);
        self.delays.set(key, deadline);
    }

    pub fn requeue_delayed_messages(&mut self, services: &mut Services) {
        let now = services.now().monotonic;
        while self.delays.next().is_some_and(|deadline| deadline <= now)
            && try_charge_claim(services)
            && let Some(key) = self.delays.pop_due(now)
            && let Some(mut message) = self.get_unfinished(services.store(), key)
        {
            self.return_to_stream(services, key, &mut message, State::Queued);
        }
    }

    pub fn resume_pending_checks(&mut self, now: Instant) {
        while let Some(keys) = self.pending_checks.pop_due(now) {
            for key in keys {
                if self.delays.contains(&key) {
                    self.delays.set(key, now);
                }
                self.gaps.add_candidate(key);
                self.consumers.schedule_claimants(key.agent);
            }
        }
    }
}
