//! Claims ready messages for a consumer, after checking their sender's key, expiry and task again.

use std::task::Poll;
use std::time::Duration;

use zoweave_protocol::content::{Disposition, Rejection};
use zoweave_protocol::{FailureReason, Name};

use super::Dispatcher;
use super::consumers::Offer;
use crate::messaging::inbox::backlog::{Backlog, is_claim_budget_exhausted, try_charge_claim};
use crate::messaging::inbox::logged_claims::report_claim;
use crate::messaging::inbox::receipts::queue_receipt;
use crate::messaging::inbox::sender_checks::{SenderStatus, check_sender};
use crate::messaging::inbox::tables::{InboxKey, InboxMessage, State};
use crate::messaging::inbox::task_effects::{
    apply_claimed_message, is_canceled_transfer, prepare_request,
};
use crate::messaging::services::Services;
use crate::pins::SenderRejection;

impl Dispatcher {
    /// Claims up to the consumer's demand.
    pub(super) fn claim_messages(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        name: &Name,
    ) {
        if !services.pins.is_synchronized() {
            return;
        }
        self.claim_task_updates(backlog, services, name, false);
        self.claim_ready_messages(backlog, services, name, Duration::ZERO);
        self.claim_task_updates(backlog, services, name, true);
        backlog.consumers.unschedule(name);
    }

    /// A claim that the consumer may have seen cannot return to its queue. It occupies a slot while its
    /// offer waits for the released message `key`, so that one is claimed beyond the demand.
    pub(super) fn claim_blocking_message(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        key: InboxKey,
        name: &Name,
    ) -> Option<()> {
        let consumer = backlog.consumers.get(name)?;
        let message = backlog.get_unfinished(services.store(), key)?;
        let may_claim = message.state == State::Queued
            && consumer.poll?.max_in_flight > 0
            && consumer.subscription.as_ref()?.queue == message.copy.queue
            && services.is_active(key.agent);
        may_claim.then(|| self.claim_message(backlog, services, key, message, name))
    }

    /// Claims what the consumer will have asked for after `lookahead`.
    pub(super) fn claim_ready_messages(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        name: &Name,
        lookahead: Duration,
    ) {
        let Some(consumer) =
            backlog.consumers.get(name).filter(|_| services.pins.is_synchronized())
        else {
            return;
        };
        let mut postponed_agents = Vec::new();
        let queue =
            consumer.subscription.as_ref().and_then(|subscription| subscription.queue.clone());
        'agents: while !is_claim_budget_exhausted(services)
            && let Some(consumer) = backlog.consumers.get_mut(name)
            && let Some((agent, share)) = consumer.pop_candidate(lookahead)
        {
            if !services.is_attached(agent) {
                services.identity.prioritize_attach(agent);
                continue;
            }
            if share == 0 || backlog.streams.get_first_ready(agent, &queue).is_none() {
                continue;
            }
            for _ in 0..share {
                let has_demand = backlog
                    .consumers
                    .get(name)
                    .is_some_and(|consumer| consumer.compute_demand(lookahead) > 0);
                let key = backlog.streams.get_first_ready(agent, &queue);
                let Some(key) = key.filter(|_| has_demand && try_charge_claim(services)) else {
                    break;
                };
                let Some(message) = backlog.get_unfinished(services.store(), key) else { break };
                if !(lookahead.is_zero() || message.may_be_claimed_ahead()) {
                    postponed_agents.push(agent);
                    continue 'agents;
                }
                self.claim_message(backlog, services, key, message, name);
            }
            if backlog.streams.get_first_ready(agent, &queue).is_some()
                && let Some(consumer) = backlog.consumers.get_mut(name)
            {
                consumer.add_candidate(agent);
            }
        }
        if let Some(consumer) = backlog.consumers.get_mut(name) {
            postponed_agents.into_iter().for_each(|agent| _ = consumer.add_candidate(agent));
        }
    }

    /// Claims a message if it passes the checks at the claim, and otherwise fails or postpones it.
    pub(super) fn claim_message(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        name: &Name,
    ) {
        if backlog.move_to_transcript(services, key, &mut message)
            || backlog.reserve_for_owner(services, key, &mut message, name)
        {
            return;
        }
        if let Some(reason) = backlog.find_failure_reason(services, key, &message) {
            return backlog.fail_message(services, key, message, reason);
        }
        if is_canceled_transfer(backlog, services, key, &message) {
            return backlog.fail_message(services, key, message, FailureReason::TaskEnded);
        }
        if services.files.has_inbox_file(message.body_number)
            && backlog.consumers.get(name).is_some_and(|consumer| !consumer.accepts_files)
        {
            return match message.dead_letter_reason {
                Some(reason) => backlog.move_to_dead_letters(services, key, message, reason),
                None => backlog.fail_message(services, key, message, FailureReason::NoConsumer),
            };
        }
        if backlog.await_file(services, key, &mut message)
            || backlog.hold_postponed_message(services, key, &mut message)
        {
            return;
        }
        let is_valid = match check_sender(services, key, &message) {
            SenderStatus::Valid { .. } => true,
            SenderStatus::Pending => return backlog.postpone_claim(services, key, &mut message),
            // No valid copy can follow, and the task's reader would wait for this update.
            SenderStatus::Rejected(SenderRejection::Retired | SenderRejection::Duplicitous)
                if message.is_task_update()
                    && message.task_context.is_some()
                    && message.dead_letter_reason.is_none() =>
            {
                return backlog.fail_message(services, key, message, FailureReason::TaskEnded);
            }
            SenderStatus::Blocked | SenderStatus::Rejected(_) => false,
        };
        let (tip, expires_at) = (message.copy.sender_tip, message.copy.expires_at);
        if !is_valid {
            if let Some(reason) = message.dead_letter_reason {
                return backlog.move_to_dead_letters(services, key, message, reason);
            }
            let (sender_sequence_number, rejection) =
                (tip.sequence_number, Rejection::SenderNotVerified);
            queue_receipt(
                services,
                key,
                expires_at,
                Disposition::Rejected { sender_sequence_number, rejection },
            );
            return backlog.await_copy(services, key, &mut message);
        }
        if message.dead_letter_reason.is_none() && expires_at <= services.now().wall {
            // Either the wall clock is wrong, or the node was suspended. The steady time decides later.
            let delay =
                expires_at.duration_since(services.steady_time()).min(Duration::from_secs(1));
            let deadline = services.now().monotonic + delay;
            return backlog.delay_message(services, key, &mut message, deadline);
        }
        if message.copy.task.is_none() && backlog.streams.has_earlier_reserved(key, &message) {
            return backlog.postpone_claim(services, key, &mut message);
        }
        let Poll::Ready(reply_queue) = prepare_request(&mut self.barriers, services, key, &message)
        else {
            return backlog.postpone_claim(services, key, &mut message);
        };
        let new_request =
            message.copy.task.filter(|part| !part.is_update() && message.task_context.is_none());
        if let Err(reason) =
            apply_claimed_message(backlog, services, key, &mut message, reply_queue)
        {
            return backlog.fail_message(services, key, message, reason);
        }
        if let Some(part) = new_request {
            // An earlier task with this id can still have an owner.
            backlog.release_task(services, key.to_task_stream(part));
        }
        let consumer = backlog.consumers.get(name).expect("the consumer is being served");
        let (lease, uses_transcripts) = (consumer.lease, consumer.uses_transcripts);
        let position = backlog.add_claim(services.store_mut(), key, &mut message, name, lease);
        self.settlements.discard_overdue(key);
        backlog.acquire_task(services, key, &message, name, lease);
        let version = report_claim(backlog, services, key, &message);
        if let Some(part) = message.copy.task.filter(|part| !part.is_update()) {
            backlog.route_task(services, key.to_task_stream(part), uses_transcripts);
        }
        let now = services.now().monotonic;
        self.confirmation_timer.record_claim(key.agent, version, now);
        if let Some(consumer) = backlog.consumers.get_mut(name) {
            consumer.claims.entry(position).and_modify(|claim| claim.since = Some(now));
            consumer.offers.insert(position, Offer { key, unseen_version: Some(version) });
        }
    }
}

/// Also stops claiming ahead until the consumer's next settlement.
pub(super) fn release_stalled_claims(backlog: &mut Backlog, services: &mut Services, name: &Name) {
    backlog.release_unseen_claims(services, name, None);
    if let Some(consumer) = backlog.consumers.get_mut(name) {
        (consumer.handler_time, consumer.release_at) = (None, None);
    }
}
