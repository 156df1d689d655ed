//! Answers applications that ask what became of a message. Each reply waits for the commit, so an
//! outcome that an application has seen is final.

use std::time::Duration;

use zoweave_client::types::{MessageKey, Outcome, OutcomesRequest, WaitCondition};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{Instant, Name};
use zoweave_runtime::RequestId;

use super::Outbox;
use super::expiration::{EXPIRED, EXPIRY_GRACE_PERIOD, MessageRecord};
use super::tables::OutboxKey;
use crate::Context;
use crate::messaging::expiry::ExpiryTime;
use crate::messaging::services::Services;

/// From the start. An unknown message may have expired, and its outcome is then due within 2 s.
const MAX_IMPORT_WAIT: Duration = Duration::from_millis(1500);

pub(super) struct OutcomeWaiter {
    outcomes: Vec<Outcome>,
    /// For each pending message, its deadline and its indexes in `outcomes`.
    awaited: HashMap<OutboxKey, (ExpiryTime, Vec<usize>)>,
    /// The reply is due once at most this many messages are awaited.
    max_awaited_count: usize,
    timeout_at: Instant,
}

/// The queries for unknown messages, whose records a restored node may be about to import.
pub(super) struct HeldQueries {
    end: Instant,
    /// Each with its timeout, and the names of the agents that it waits for. It waits beyond that
    /// timeout, since no event would follow the answer `pending` for a message without a record.
    queries: HashMap<RequestId, (OutcomesRequest, Instant, HashSet<Name>)>,
}

impl HeldQueries {
    pub fn new(started_at: Instant) -> Self {
        Self { end: started_at + MAX_IMPORT_WAIT, queries: HashMap::default() }
    }

    pub fn remove_query(&mut self, request: RequestId) {
        self.queries.swap_remove(&request);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        (!self.queries.is_empty()).then_some(self.end)
    }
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
        let mut importing_agents = HashSet::default();
        for (index, message_key) in query.messages.iter().cloned().enumerate() {
            let MessageKey { agent: ref name, id, send_id } = message_key;
            let key = services.identity.find_agent(name).map(|agent| (agent, id));
            let record = key.and_then(|key| self.resolve_send(services, key, send_id));
            if let (Some(key), Some(MessageRecord::Pending(message))) = (key, &record) {
                awaited.entry(key).or_insert((message.deadline(), Vec::new())).1.push(index);
            }
            outcomes.push(match record {
                Some(record) => record.to_outcome(message_key.agent, id),
                None if self.may_import_messages(services, name) => {
                    key.inspect(|(agent, _)| services.identity.prioritize_attach(*agent));
                    importing_agents.insert(name.clone());
                    Outcome::pending(message_key)
                }
                None => {
                    if self.awaits_import(services, name) {
                        self.endorsements.record_reported_loss(services.store_mut(), name);
                    }
                    Outcome::sender_restored(message_key)
                }
            });
        }
        let timeout_at = services.now().monotonic + Duration::from_millis(query.wait_ms);
        if !importing_agents.is_empty() {
            self.held_queries.queries.insert(request, (query, timeout_at, importing_agents));
            return;
        }
        let max_awaited_count = match query.until {
            WaitCondition::AllFinal => 0,
            WaitCondition::AnyFinal if outcomes.iter().any(Outcome::is_final) => awaited.len(),
            WaitCondition::AnyFinal => awaited.len().saturating_sub(1),
        };
        let waiter = OutcomeWaiter { outcomes, awaited, max_awaited_count, timeout_at };
        self.answer_or_register(services, request, waiter);
    }

    pub(super) fn resume_held_queries(&mut self, services: &mut Services) {
        let now = services.now().monotonic;
        for (request, (query, timeout_at, agents)) in std::mem::take(&mut self.held_queries.queries)
        {
            if agents.iter().any(|name| self.may_import_messages(services, name)) {
                self.held_queries.queries.insert(request, (query, timeout_at, agents));
            } else {
                let wait_ms = timeout_at.duration_since(now).as_millis() as u64;
                self.wait_for_outcomes(services, request, OutcomesRequest { wait_ms, ..query });
            }
        }
    }

    fn may_import_messages(&self, services: &Services, name: &Name) -> bool {
        services.now().monotonic < self.held_queries.end && self.awaits_import(services, name)
    }

    /// Any start can be a restore, until the agent has attached.
    fn awaits_import(&self, services: &Services, name: &Name) -> bool {
        match services.identity.find_agent(name) {
            Some(agent) => !services.is_attached(agent) || self.endorsements.is_adopting(agent),
            None => !services.identity.has_all_agents(),
        }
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
