//! Ends claims: by a consumer's acknowledgement, release or rejection, or by its death.
//!
//! A consumer forgets a message once its call is answered with `confirmed` or `not_claimed`. Both
//! answers therefore wait for the hub to confirm a state version in which the claim has ended.
//! Otherwise an undetected restore could bring the claim back, and the handler would run again.

use std::time::Duration;

use zoweave_client::types::limits::MAX_REDELIVER_DELAY_MS;
use zoweave_client::types::{SettleRequest, SettleStatus, Settlement};
use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason, Instant, Name, StateVersion};
use zoweave_runtime::scheduling::Backoff;
use zoweave_runtime::{RequestId, Timers};

use super::tables::{FINISHED, InboxKey, State};
use super::{Inbox, queue_outcome};
use crate::Context;
use crate::identity::Agent;
use crate::messaging::services::Services;

/// How long a call waits for the hub. It covers a rotation or a quick restart of the hub.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Settlements {
    calls: HashMap<RequestId, Call>,
    parts: HashMap<AgentId, Vec<CallPart>>,
    timers: Timers<RequestId>,
}

struct Call {
    statuses: Vec<SettleStatus>,
    agents: Vec<AgentId>,
    unconfirmed_part_count: usize,
}

/// The messages of one call that belong to one agent.
struct CallPart {
    request: RequestId,
    consumer: Name,
    settlement: Settlement,
    /// Each message's index in the call, its key, and the status to report after the confirmation.
    items: Vec<(usize, InboxKey, SettleStatus)>,
    /// Absent until the agent is attached and the part is applied.
    version: Option<StateVersion>,
}

impl Settlements {
    pub fn answer_timed_out(&mut self, context: &mut Context) {
        while let Some(request) = self.timers.pop_due(context.io.now.monotonic) {
            let Some(call) = self.calls.swap_remove(&request) else { continue };
            for agent in call.agents {
                if let Entry::Occupied(mut parts) = self.parts.entry(agent) {
                    parts.get_mut().retain(|part| part.request != request);
                    if parts.get().is_empty() {
                        parts.swap_remove();
                    }
                }
            }
            context.io.reply(request, call.statuses.into());
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }

    fn finish_part(&mut self, context: &mut Context, part: CallPart) {
        let Entry::Occupied(mut entry) = self.calls.entry(part.request) else { return };
        let call = entry.get_mut();
        part.items.into_iter().for_each(|(index, _, status)| call.statuses[index] = status);
        call.unconfirmed_part_count -= 1;
        if call.unconfirmed_part_count > 0 {
            return;
        }
        self.timers.cancel(&part.request);
        let reply = entry.swap_remove().statuses.into();
        if mutation::is_removed(Rule::ConsumerKeepsIdUntilConfirmed) {
            return context.io.reply(part.request, reply);
        }
        context.io.reply_early(part.request, reply);
    }
}

impl Inbox {
    pub(super) fn start_settlement(
        &mut self,
        services: &mut Services,
        request: RequestId,
        settlement: Settlement,
        SettleRequest { consumer, messages }: SettleRequest,
    ) {
        let now = services.now().monotonic;
        if let Some(consumer) = self.consumers.get_mut(&consumer) {
            consumer.renew_lease(now);
        }
        let mut statuses = vec![SettleStatus::NotClaimed; messages.len()];
        let mut items_by_agent = HashMap::<_, Vec<_>>::default();
        for (index, key) in messages.into_iter().enumerate() {
            let agent = services.identity.find_agent(&key.agent);
            // The store may have lost the agent, and another restore may bring its claim back.
            if agent.is_none() && !services.identity.has_all_agents() {
                statuses[index] = SettleStatus::Unconfirmed;
            }
            // An agent in a terminal state has no claims, and can attach only through a recovery.
            if let Some(agent) =
                agent.filter(|agent| services.get_terminal_reason(*agent).is_none())
            {
                statuses[index] = SettleStatus::Unconfirmed;
                let key = InboxKey { agent, sender: key.sender, id: key.id };
                items_by_agent.entry(agent).or_default().push((index, key, statuses[index]));
            }
        }
        if !statuses.contains(&SettleStatus::Unconfirmed) {
            return services.context.io.reply(request, statuses.into());
        }
        let agents: Vec<_> = items_by_agent.keys().copied().collect();
        let call = Call { statuses, unconfirmed_part_count: agents.len(), agents };
        self.settlements.calls.insert(request, call);
        self.settlements.timers.set(request, now + CONFIRMATION_TIMEOUT);
        for (agent, items) in items_by_agent {
            let part =
                CallPart { request, consumer: consumer.clone(), settlement, items, version: None };
            self.settlements.parts.entry(agent).or_default().push(part);
            self.advance_settlements(services, agent);
        }
    }

    /// Applies the agent's waiting settlements if it is attached, and answers the confirmed ones.
    pub(super) fn advance_settlements(&mut self, services: &mut Services, agent: AgentId) {
        if !services.is_attached(agent) {
            return services.identity.prioritize_attach(agent);
        }
        let Some(mut parts) = self.settlements.parts.swap_remove(&agent) else { return };
        for part in parts.iter_mut().filter(|part| part.version.is_none()) {
            for (_, key, status) in &mut part.items {
                *status = self.settle_message(services, *key, &part.consumer, part.settlement);
            }
            part.version = Some(services.identity.request_confirmation(services.context, agent));
        }
        let confirmed_version = services.identity.get_agent(agent).map(Agent::confirmed_version);
        let is_confirmed = |part: &mut CallPart| {
            part.version <= confirmed_version
                || mutation::is_removed(Rule::ConsumerKeepsIdUntilConfirmed)
        };
        for part in parts.extract_if(.., is_confirmed) {
            self.settlements.finish_part(services.context, part);
        }
        if !parts.is_empty() {
            self.settlements.parts.insert(agent, parts);
        }
    }

    /// Removes an idle consumer that has neither claims nor tasks, or whose lease has expired.
    pub(super) fn remove_if_dead(&mut self, services: &mut Services, name: &Name) {
        let Some(consumer) = self.consumers.get_mut(name) else { return };
        let needs_lease = !(consumer.claims.is_empty() && consumer.tasks.is_empty());
        if needs_lease && !consumer.check_lease_expired(services.now().monotonic) {
            return;
        }
        for key in consumer.claims.values().map(|claim| claim.key).collect::<Vec<_>>() {
            self.end_expired_claim(services, key);
        }
        for stream in
            self.consumers.get(name).map(|consumer| consumer.tasks.clone()).unwrap_or_default()
        {
            self.release_task(services, stream);
        }
        self.consumers.remove(name);
    }

    fn end_expired_claim(&mut self, services: &mut Services, key: InboxKey) {
        let Some(mut message) = self.get_unfinished(services.store(), key) else { return };
        let State::Claimed { lease, .. } = message.state else { return };
        if !lease.redeliver {
            return self.move_to_dead_letters(
                services,
                key,
                message,
                FailureReason::OutcomeUnknown,
            );
        }
        if message.is_last_attempt(lease) {
            return self.move_to_dead_letters(
                services,
                key,
                message,
                FailureReason::TooManyAttempts,
            );
        }
        // Most consumers die for other reasons than the message, so the first redelivery is immediate.
        let [min_delay, max_delay] =
            [lease.redeliver_delay_ms, MAX_REDELIVER_DELAY_MS].map(Duration::from_millis);
        let backoff = message.failed_attempt_count.checked_sub(1).map(Backoff::from_failure_count);
        let delay = backoff.map(|backoff| backoff.compute_delay(min_delay..=max_delay));
        message.failed_attempt_count += 1;
        let deadline = services.now().monotonic + delay.unwrap_or_default();
        self.delay_message(services, key, &mut message, deadline);
    }

    fn settle_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        name: &Name,
        settlement: Settlement,
    ) -> SettleStatus {
        let Some(mut message) = self.get_unfinished(services.store(), key) else {
            return repeat_settlement(services, key, settlement);
        };
        if !matches!(&message.state, State::Claimed { consumer, .. } if consumer == name) {
            return SettleStatus::NotClaimed;
        }
        if let Some((consumer, position)) = self.consumers.get_mut(name).zip(message.position) {
            consumer.record_settlement(position, services.now().monotonic);
        }
        match settlement {
            Settlement::Acknowledge => self.finish_message(services, key, message, Ok(())),
            Settlement::Release => {
                // Later claims that the consumer has not seen must not overtake the message.
                self.release_unseen_claims(services, name, Some(key.agent));
                self.requeue_message(services, key, &mut message)
            }
            Settlement::Reject => {
                self.move_to_dead_letters(services, key, message, FailureReason::Rejected)
            }
        }
        SettleStatus::Confirmed
    }
}

/// A call is repeated after a crash of the node, which may have lost the receipt too.
fn repeat_settlement(
    services: &mut Services,
    key: InboxKey,
    settlement: Settlement,
) -> SettleStatus {
    let Some(finished) = services.store().get(&FINISHED, &key) else {
        return SettleStatus::NotClaimed;
    };
    queue_outcome(services, key, finished);
    match (settlement, finished.result.map_err(|failure| failure.reason)) {
        (Settlement::Acknowledge, Ok(())) | (Settlement::Reject, Err(FailureReason::Rejected)) => {
            SettleStatus::Confirmed
        }
        _ => SettleStatus::NotClaimed,
    }
}
