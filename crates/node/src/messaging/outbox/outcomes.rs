//! Answers applications that ask what became of a message. Each reply waits for the commit, so an
//! outcome that an application has seen is final.

use std::time::Duration;

use zoweave_client::types::{MessageKey, Outcome, OutcomesRequest, WaitCondition};
use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;
use zoweave_runtime::RequestId;

use super::Outbox;
use super::expiration::{EXPIRED, EXPIRY_GRACE_PERIOD, MessageRecord};
use super::tables::OutboxKey;
use crate::Context;
use crate::messaging::expiry::ExpiryTime;
use crate::messaging::services::Services;

pub(super) struct OutcomeWaiter {
    outcomes: Vec<Outcome>,
    /// For each pending message, its deadline and its indexes in `outcomes`.
    awaited: HashMap<OutboxKey, (ExpiryTime, Vec<usize>)>,
    /// The reply is due once at most this many messages are awaited.
    max_awaited_count: usize,
    timeout_at: Instant,
}

impl OutcomeWaiter {
    fn is_satisfied(&self) -> bool {
        self.awaited.len() <= self.max_awaited_count
    }
}

impl Outbox {
    pub(super) fn wait_for_outcomes(
        &mut self,
        services: &mut Services,
        request: RequestId,
        query: OutcomesRequest,
    ) {
        let mut outcomes = Vec::with_capacity(query.messages.len());
        let mut awaited = HashMap::<_, (_, Vec<_>)>::default();
        for (index, message_key) in query.messages.into_iter().enumerate() {
            let MessageKey { agent: ref name, id, send_id } = message_key;
            let key = services.identity.find_agent(name).map(|agent| (agent, id));
            let record = key.and_then(|key| self.resolve_send(services, key, send_id));
            if let (Some(key), Some(MessageRecord::Pending(message))) = (key, &record) {
                awaited.entry(key).or_insert((message.deadline(), Vec::new())).1.push(index);
            }
            outcomes.push(match record {
                Some(record) => record.to_outcome(message_key.agent, id),
                None => Outcome::sender_restored(message_key),
            });
        }
        let max_awaited_count = match query.until {
            WaitCondition::AllFinal => 0,
            WaitCondition::AnyFinal if outcomes.iter().any(Outcome::is_final) => awaited.len(),
            WaitCondition::AnyFinal => awaited.len().saturating_sub(1),
        };
        let timeout_at = services.now().monotonic + Duration::from_millis(query.wait_ms);
        let waiter = OutcomeWaiter { outcomes, awaited, max_awaited_count, timeout_at };
        self.answer_or_register(services, request, waiter);
    }

    pub(super) fn notify_waiters(
        &mut self,
        context: &mut Context,
        key: OutboxKey,
        outcome: &Outcome,
    ) {
        for request in self.waiters.list_requests(&key) {
            let Some(waiter) = self.waiters.get_mut(request) else { continue };
            for index in waiter.awaited.swap_remove(&key).unwrap_or_default().1 {
                waiter.outcomes[index] = outcome.clone();
            }
            if waiter.is_satisfied()
                && let Some(waiter) = self.waiters.remove(request)
            {
                context.io.reply(request, waiter.outcomes.into());
            }
        }
    }

    /// Reads no row, so its time does not depend on how many other messages have expired.
    pub(super) fn answer_due_waiters(&mut self, services: &mut Services) {
        let now = services.expiry_time();
        while let Some((request, mut waiter)) = self.waiters.pop_due(services.now().monotonic) {
            let awaited_count = waiter.awaited.len();
            let overdue =
                waiter.awaited.extract_if(.., |_, (deadline, _)| deadline.has_passed_at(now));
            for index in overdue.flat_map(|(_, (_, indexes))| indexes) {
                let key = waiter.outcomes[index].key();
                waiter.outcomes[index] = Outcome::from_result(key, Err(EXPIRED));
            }
            if waiter.awaited.len() < awaited_count {
                self.record_cutoff(services);
            }
            self.answer_or_register(services, request, waiter);
        }
    }

    fn answer_or_register(
        &mut self,
        services: &mut Services,
        request: RequestId,
        waiter: OutcomeWaiter,
    ) {
        let now = services.now().monotonic;
        if waiter.is_satisfied() || waiter.timeout_at <= now {
            return services.context.io.reply(request, waiter.outcomes.into());
        }
        let time = services.expiry_time();
        let delays = waiter.awaited.values().map(|(deadline, _)| deadline.duration_since(time));
        let delay = delays.min().unwrap_or_default();
        // The minimum limits how often a large request is searched.
        let check_at = waiter.timeout_at.min(now + delay.max(EXPIRY_GRACE_PERIOD));
        self.waiters.insert(request, waiter.awaited.keys().copied().collect(), check_at, waiter);
    }
}
