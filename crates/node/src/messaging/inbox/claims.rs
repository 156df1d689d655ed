//! Claims ready messages for a consumer, after checking their sender's key, expiry and task again.

use std::task::Poll;
use std::time::Duration;

use zoweave_protocol::content::{Disposition, Rejection};
use zoweave_protocol::{AgentId, FailureReason, Instant, MessageId, Name};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::consumers::Offer;
use super::sender_checks::{SenderStatus, check_sender};
use super::tables::{InboxKey, InboxMessage, State, UNFINISHED};
use super::{Inbox, queue_receipt};
use crate::messaging::services::Services;
use crate::pins::SenderRejection;

const CLAIM_JOB: Job = Job("claims");

impl Inbox {
    /// Claims up to the consumer's demand.
    pub(super) fn claim_messages(&mut self, services: &mut Services, name: &Name) {
        if !services.pins.is_synchronized() {
            return;
        }
        self.claim_task_updates(services, name, false);
        self.claim_ready_messages(services, name, Duration::ZERO);
        self.claim_task_updates(services, name, true);
        self.consumers.unschedule(name);
    }

    /// A claim that the consumer may have seen cannot return to its queue. It occupies a slot while its
    /// offer waits for the released message `key`, so that one is claimed beyond the demand.
    pub(super) fn claim_blocking_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        name: &Name,
    ) -> Option<()> {
        let consumer = self.consumers.get(name)?;
        let message = self.get_unfinished(services.store(), key)?;
        let may_claim = message.state == State::Queued
            && consumer.poll?.max_in_flight > 0
            && consumer.subscription.as_ref()?.queue == message.copy.queue
            && services.is_active(key.agent);
        may_claim.then(|| self.claim_message(services, key, message, name))
    }

    /// Claims what the consumer will have asked for after `lookahead`.
    pub(super) fn claim_ready_messages(
        &mut self,
        services: &mut Services,
        name: &Name,
        lookahead: Duration,
    ) {
        let Some(consumer) = self.consumers.get(name).filter(|_| services.pins.is_synchronized())
        else {
            return;
        };
        let mut postponed_agents = Vec::new();
        let queue =
            consumer.subscription.as_ref().and_then(|subscription| subscription.queue.clone());
        'agents: while !services.context.io.budget.is_exhausted(CLAIM_JOB)
            && let Some(consumer) = self.consumers.get_mut(name)
            && let Some((agent, share)) = consumer.pop_candidate(lookahead)
        {
            if !services.is_attached(agent) {
                services.identity.prioritize_attach(agent);
                continue;
            }
            if share == 0 || self.get_first_ready(agent, &queue).is_none() {
                continue;
            }
            for _ in 0..share {
                let has_demand = self
                    .consumers
                    .get(name)
                    .is_some_and(|consumer| consumer.compute_demand(lookahead) > 0);
                let key = self.get_first_ready(agent, &queue);
                let Some(key) = key.filter(|_| has_demand && try_charge_claim(services)) else {
                    break;
                };
                let Some(message) = self.get_unfinished(services.store(), key) else { break };
                if !(lookahead.is_zero() || message.may_be_claimed_ahead()) {
                    postponed_agents.push(agent);
                    continue 'agents;
                }
                self.claim_message(services, key, message, name);
            }
            if self.get_first_ready(agent, &queue).is_some()
                && let Some(consumer) = self.consumers.get_mut(name)
            {
                consumer.add_candidate(agent);
            }
        }
        if let Some(consumer) = self.consumers.get_mut(name) {
            postponed_agents.into_iter().for_each(|agent| _ = consumer.add_candidate(agent));
        }
    }

    /// Keeps a message, and with it the rest of its stream, from being claimed until `deadline`.
    pub(super) fn delay_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        deadline: Instant,
    ) {
        self.return_to_stream(services, key, message, State::Delayed);
        self.delays.set(key, deadline);
    }

    pub(super) fn requeue_delayed_messages(&mut self, services: &mut Services) {
        let now = services.now().monotonic;
        while self.delays.next().is_some_and(|deadline| deadline <= now)
            && try_charge_claim(services)
            && let Some(key) = self.delays.pop_due(now)
            && let Some(mut message) = self.get_unfinished(services.store(), key)
        {
            self.return_to_stream(services, key, &mut message, State::Queued);
        }
    }

    /// Returns to their queues the consumer's claims that no response has held, for `agent` or for all.
    pub(super) fn release_unseen_claims(
        &mut self,
        services: &mut Services,
        name: &Name,
        agent: Option<AgentId>,
    ) {
        let offers =
            self.consumers.get(name).into_iter().flat_map(|consumer| consumer.offers.values());
        let keys = offers.filter(|offer| offer.unseen_version.is_some()).map(|offer| offer.key);
        let keys: Vec<_> =
            keys.filter(|key| agent.is_none_or(|agent| agent == key.agent)).collect();
        for key in keys {
            if let Some(mut message) = self.get_unfinished(services.store(), key)
                && message.is_claimed()
            {
                self.return_to_stream(services, key, &mut message, State::Queued);
            }
        }
    }

    /// Also stops claiming ahead until the consumer's next settlement.
    pub(super) fn release_stalled_claims(&mut self, services: &mut Services, name: &Name) {
        self.release_unseen_claims(services, name, None);
        if let Some(consumer) = self.consumers.get_mut(name) {
            (consumer.handler_time, consumer.release_at) = (None, None);
        }
    }

    /// Claims a message if it passes the checks at the claim, and otherwise fails or postpones it.
    pub(super) fn claim_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        name: &Name,
    ) {
        if self.reserve_for_owner(services, key, &mut message, name) {
            return;
        }
        if let Some(reason) = self.find_failure_reason(services, key, &message) {
            return self.fail_message(services, key, message, reason);
        }
        let is_valid = match check_sender(services, key, &message) {
            SenderStatus::Valid { .. } => true,
            SenderStatus::Pending => return self.postpone_claim(services, key, &mut message),
            // No valid copy can follow, and the task's reader would wait for this update.
            SenderStatus::Rejected(SenderRejection::Retired | SenderRejection::Duplicitous)
                if message.is_task_update()
                    && message.task_context.is_some()
                    && message.dead_letter_reason.is_none() =>
            {
                return self.fail_message(services, key, message, FailureReason::TaskEnded);
            }
            SenderStatus::Blocked | SenderStatus::Rejected(_) => false,
        };
        let (tip, expires_at) = (message.copy.sender_tip, message.copy.expires_at);
        if !is_valid {
            if let Some(reason) = message.dead_letter_reason {
                return self.move_to_dead_letters(services, key, message, reason);
            }
            let (sender_sequence_number, rejection) =
                (tip.sequence_number, Rejection::SenderNotVerified);
            queue_receipt(
                services,
                key,
                expires_at,
                Disposition::Rejected { sender_sequence_number, rejection },
            );
            return self.set_state(services.store_mut(), key, &mut message, State::AwaitingCopy);
        }
        if message.dead_letter_reason.is_none() && expires_at <= services.now().wall {
            // Either the wall clock is wrong, or the node was suspended. The steady time decides later.
            let delay =
                expires_at.duration_since(services.steady_time()).min(Duration::from_secs(1));
            let deadline = services.now().monotonic + delay;
            return self.delay_message(services, key, &mut message, deadline);
        }
        if message.copy.task.is_none() && self.streams.has_earlier_reserved(key, &message) {
            return self.postpone_claim(services, key, &mut message);
        }
        let Poll::Ready(reply_queue) = self.prepare_request(services, key, &message) else {
            return self.postpone_claim(services, key, &mut message);
        };
        let new_request =
            message.copy.task.filter(|part| !part.is_update() && message.task_context.is_none());
        if let Err(reason) = self.apply_claimed_message(services, key, &mut message, reply_queue) {
            return self.fail_message(services, key, message, reason);
        }
        if let Some(part) = new_request {
            // An earlier task with this id can still have an owner.
            self.release_task(services, key.to_task_stream(part));
        }
        let lease = self.consumers.get(name).expect("the consumer is being served").lease;
        let state = State::Claimed { consumer: name.clone(), lease };
        let position = *message.position.get_or_insert_with(|| self.allocate_position());
        self.set_state(services.store_mut(), key, &mut message, state);
        self.streams.add_unseen_claim(key, &message);
        self.overdue_settlements.remove_message(key);
        self.acquire_task(services, key, &message, name, lease);
        let version = self.report_claim(services, key, &message);
        let now = services.now().monotonic;
        self.confirmation_timer.record_claim(key.agent, version, now);
        if let Some(consumer) = self.consumers.get_mut(name) {
            consumer.claims.entry(position).and_modify(|claim| claim.since = Some(now));
            consumer.offers.insert(position, Offer { key, unseen_version: Some(version) });
        }
    }
}

/// Returns the sender and the id of each claimed message in a node's store.
pub fn read_claims(store: &Store) -> Vec<(AgentId, MessageId)> {
    let messages = store.scan(&UNFINISHED, .., usize::MAX).into_iter();
    let claims = messages.filter(|(_, message)| message.is_claimed());
    claims.map(|(key, _)| (key.sender, key.id)).collect()
}

pub(super) fn is_claim_budget_exhausted(services: &Services) -> bool {
    services.context.io.budget.is_exhausted(CLAIM_JOB)
}

pub(super) fn try_charge_claim(services: &mut Services) -> bool {
    services.context.io.budget.try_charge(CLAIM_JOB, Cost::of_rows(2))
}
