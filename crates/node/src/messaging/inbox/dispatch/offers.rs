//! Selects the claims that a poll's response holds. A message is offered once the hub has confirmed
//! its claim, a slot is free, and the earlier messages of its stream have been offered.
//!
//! A node that is restored to before a confirmed claim imports that claim from the session log. A node
//! that is restored to after it offers the message only to the same consumer, which has a record of
//! it. Either way no handler runs twice.

use std::time::Duration;

use zoweave_client::types::limits::TARGET_RESPONSE_BYTES;
use zoweave_client::types::{NoticeInfo, ReceivedMessage, TaskRole};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{AgentId, FailureReason, Name, StateVersion, codec};

use super::Dispatcher;
use super::claim_ahead::FreeSlots;
use super::claims::release_stalled_claims;
use super::consumers::IDLE_TIMEOUT;
use crate::messaging::inbox::backlog::Backlog;
use crate::messaging::inbox::sender_checks::{
    SenderStatus, check_sender, has_expired_with_invalid_chain, list_verified_delegators,
};
use crate::messaging::inbox::tables::{
    InboxKey, InboxMessage, State, StoredBody, TaskStream, UNFINISHED, try_read_body,
};
use crate::messaging::inbox::task_effects::{belongs_to_other_task, is_obsolete};
use crate::messaging::outbox::is_id_reused_after;
use crate::messaging::services::Services;
use crate::messaging::tasks::{get_checkpoint, has_offered_answer, record_offered_answer};

/// The offers that a response omits, which the consumer's later ones must not overtake.
#[derive(Default)]
struct OmittedOffers {
    /// The lowest ordinal, by agent and sender.
    ordinals: HashMap<(AgentId, AgentId), u64>,
    tasks: HashSet<TaskStream>,
}

impl OmittedOffers {
    fn add_offer(&mut self, key: InboxKey, ordinal: u64, task: Option<TaskStream>) {
        let lowest = self.ordinals.entry((key.agent, key.sender)).or_insert(ordinal);
        *lowest = ordinal.min(*lowest);
        self.tasks.extend(task);
    }

    fn has_earlier_offer(&self, key: InboxKey, ordinal: u64) -> bool {
        self.ordinals.get(&(key.agent, key.sender)).is_some_and(|lowest| *lowest < ordinal)
    }
}

impl Dispatcher {
    /// Also returns whether the consumer must be served again at once.
    pub(super) fn take_confirmed_offers(
        &mut self,
        backlog: &mut Backlog,
        services: &mut Services,
        name: &Name,
    ) -> (Vec<ReceivedMessage>, bool) {
        let (mut messages, mut rejected, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let Some(consumer) = backlog.consumers.get_mut(name) else { return (messages, false) };
        let (mut waiting_agents, mut agents_with_revoked_claims) = (HashSet::default(), Vec::new());
        let (now, mut free_slots) = (services.now().monotonic, FreeSlots::new(consumer));
        let max_slot_wait = IDLE_TIMEOUT + 2 * self.confirmation_timer.smoothed();
        let (mut omitted, mut blocking_keys) = (OmittedOffers::default(), HashSet::default());
        let (mut served_agents, mut omits_large_offer) = (Vec::new(), false);
        let (mut withheld_offers, mut failed_claims) = (Vec::new(), Vec::new());
        let (mut has_pending_check, mut pending_pairs) = (false, HashSet::default());
        consumer.release_at = None;
        let mut offers = std::mem::take(&mut consumer.offers);
        offers.retain(|position, offer| {
            let key = offer.key;
            if byte_count >= TARGET_RESPONSE_BYTES || waiting_agents.contains(&key.agent) {
                return true;
            }
            // A claim that the consumer may have seen is never released, and waits for the earlier one.
            if offer.unseen_version.is_none() && pending_pairs.contains(&(key.agent, key.sender)) {
                withheld_offers.push((*position, key.agent));
            }
            let (claim, has_slot) = (consumer.claims[position], free_slots.has_slot(key.agent));
            let claimed_at = offer.unseen_version.and(claim.since).filter(|_| !has_slot);
            let release_at = consumer.release_at.or(claimed_at.map(|time| time + max_slot_wait));
            if claim.may_be_ahead && !has_slot {
                consumer.release_at = release_at;
                omitted.add_offer(key, 0, None);
                return true;
            }
            let version = offer
                .unseen_version
                .or_else(|| self.reported_claim_versions.get(&key.agent).copied());
            if !is_confirmed(services, key.agent, version) {
                free_slots.take_slot(key.agent);
                waiting_agents.insert(key.agent);
                return true;
            }
            let Some(message) = services.store().get(&UNFINISHED, &key) else { return false };
            let task = message.copy.task.map(|part| key.to_task_stream(part));
            // A handler may be waiting for the update while it occupies the slot.
            // A closing consumer runs no handler, and would exit with the claims that are omitted.
            let may_overtake = consumer.is_closing()
                || task.filter(|_| message.is_task_update()).is_some_and(|task| {
                    backlog.task_routes.is_owned(task)
                        && !omitted.tasks.contains(&task)
                        && !consumer.has_demand_in(key.agent, &message.copy.queue)
                });
            let ordinal = message.ordinal.unwrap_or(u64::MAX);
            let blocking_key =
                backlog.streams.find_blocking_message(services.store(), key, &message);
            // A claim that is withheld or released below must not wait: the earlier one may stay
            // withheld, and this one would keep its slot and block the sender's next key.
            if !may_overtake
                && (blocking_key.is_some() || omitted.has_earlier_offer(key, ordinal))
                && !is_sender_refused(services, key, &message)
            {
                blocking_keys.extend(blocking_key.filter(|_| has_slot));
                consumer.release_at = release_at;
                omitted.add_offer(key, ordinal, task);
                return true;
            }
            let has_task_ended = match offer.unseen_version {
                Some(_) => is_obsolete(services, key, &message),
                None => has_failed_task(services, key, &message),
            };
            // A copy under a later key can have put a claim that is never released behind a gap.
            let awaits_predecessor = offer.unseen_version.is_none()
                && message.ordinal.is_none()
                && message.link.predecessor.is_some()
                && !message.is_cancellation()
                && !consumer.is_closing();
            let renewed_notice = match check_sender(services, key, &message) {
                SenderStatus::Valid { renewed_notice } if !awaits_predecessor => renewed_notice,
                _ if has_task_ended => None,
                SenderStatus::Pending => {
                    // Before that, no other sender could use the slot either.
                    if services.pins.is_synchronized() {
                        withheld_offers.push((*position, key.agent));
                        pending_pairs.insert((key.agent, key.sender));
                    }
                    backlog.pending_checks.add_message(now, key, &message);
                    has_pending_check = true;
                    omitted.add_offer(key, ordinal, task);
                    return true;
                }
                _ if offer.unseen_version.is_some() => {
                    waiting_agents.insert(key.agent);
                    agents_with_revoked_claims.push(key.agent);
                    return true;
                }
                // A consumer that has seen the message must still be able to acknowledge it.
                SenderStatus::Valid { .. } | SenderStatus::Blocked | SenderStatus::Rejected(_) => {
                    withheld_offers.push((*position, key.agent));
                    // A handler can outlast the expiry. The limit ends a claim whose response was lost.
                    if message.dead_letter_reason.is_some()
                        || message.copy.expires_at + MAX_MESSAGE_TTL <= services.steady_time()
                    {
                        failed_claims.push(key);
                    }
                    // No copy can make it valid again, and later messages may have another chain.
                    if has_expired_with_invalid_chain(services, key, &message) {
                        backlog.streams.remove_unseen_claim(key, &message);
                    }
                    return true;
                }
            };
            consumer.withheld_offers.swap_remove(position);
            // A response arrives whole, so the other pairs' messages get one of their own first.
            if message.copy.size_bytes as usize >= TARGET_RESPONSE_BYTES
                && !consumer.is_large_offer_due
            {
                omits_large_offer = true;
                free_slots.take_slot(key.agent);
                omitted.add_offer(key, ordinal, task);
                return true;
            }
            let body =
                if has_task_ended { Ok(None) } else { try_read_body(services.store(), &message) };
            let Ok(body) = body else {
                backlog.pending_checks.add_message(now, key, &message);
                has_pending_check = true;
                omitted.add_offer(key, ordinal, task);
                return true;
            };
            if let Some(body) = body
                && let Some(mut received) = build_received_message(services, key, &message, body)
            {
                received.delegators = list_verified_delegators(services, key, &message);
                if let Some(notice) = renewed_notice {
                    received.accepted_at = services.now().wall;
                    received.notice.issued_at = notice.issued_at();
                    received.notice.encoded = codec::encode(&notice).into();
                }
                if let Some(task) = received.task.filter(|task| task.role == TaskRole::Worker)
                    && received.reply_to.is_some()
                {
                    record_offered_answer(services.store_mut(), (key.agent, task.id));
                }
                byte_count += received.payload.bytes.len() + received.headers.size_bytes();
                byte_count += received.checkpoint.as_ref().map_or(0, |state| state.bytes.len());
                free_slots.take_slot(key.agent);
                consumer.claims.entry(*position).and_modify(|claim| claim.since = Some(now));
                backlog.streams.remove_unseen_claim(key, &message);
                served_agents.push(key.agent);
                if messages.is_empty() {
                    consumer.first_offers.clear();
                }
                consumer.first_offers.extend(offer.unseen_version.map(|_| *position));
                messages.push(received);
            } else {
                let reason = if has_task_ended {
                    FailureReason::TaskEnded
                } else {
                    FailureReason::PayloadDamaged
                };
                rejected.push((*offer, reason));
                omitted.add_offer(key, ordinal, task);
            }
            false
        });
        let mut has_freed_slot = false;
        for (position, agent) in withheld_offers {
            if let Some(offer) = offers.get(&position)
                && consumer.withheld_offers.insert(position, agent).is_none()
            {
                backlog.resealing_timers.restart_timer(offer.key.sender, now);
                consumer.add_candidate(agent);
                has_freed_slot = true;
            }
        }
        (consumer.offers, consumer.is_large_offer_due) = (offers, omits_large_offer);
        consumer.has_pending_offer = has_pending_check
            || !(waiting_agents.is_empty() && blocking_keys.is_empty())
            || (consumer.subscription.as_ref())
                .filter(|_| consumer.compute_demand(Duration::ZERO) > 0)
                .is_some_and(|subscription| {
                    backlog
                        .pending_checks
                        .has_message_for(&subscription.agents, &subscription.queue)
                });
        let is_stalled = consumer.release_at.is_some_and(|time| time <= now);
        if is_stalled {
            release_stalled_claims(backlog, services, name);
        }
        let mut has_changed_claims = is_stalled
            || has_freed_slot
            || !rejected.is_empty()
            || !agents_with_revoked_claims.is_empty();
        for agent in agents_with_revoked_claims {
            backlog.release_unseen_claims(services, name, Some(agent));
        }
        for (offer, reason) in rejected {
            if let Some(mut message) = backlog.get_unfinished(services.store(), offer.key) {
                message.failed_attempt_count += u32::from(offer.unseen_version.is_none());
                // A crash can undo the failure, so later offers must wait for a confirmation that follows it.
                backlog.return_to_stream(services, offer.key, &mut message, State::Queued);
                backlog.fail_message(services, offer.key, message, reason);
            }
        }
        for key in failed_claims {
            if let Some(message) = backlog.get_unfinished(services.store(), key) {
                let reason = message.dead_letter_reason.unwrap_or(FailureReason::OutcomeUnknown);
                backlog.move_to_dead_letters(services, key, message, reason);
            }
        }
        for key in blocking_keys {
            has_changed_claims |=
                self.claim_blocking_message(backlog, services, key, name).is_some();
        }
        served_agents.dedup();
        served_agents.into_iter().for_each(|agent| backlog.consumers.schedule_claimants(agent));
        (messages, has_changed_claims || omits_large_offer)
    }
}

pub fn withdraw_response(
    backlog: &mut Backlog,
    services: &mut Services,
    name: &Name,
    cursor: &str,
) {
    let consumer = backlog.consumers.get_mut(name);
    let Some(consumer) = consumer.filter(|consumer| consumer.cursor.as_deref() == Some(cursor))
    else {
        return;
    };
    let claims =
        consumer.first_offers.drain(..).filter_map(|position| consumer.claims.get(&position));
    for key in Vec::from_iter(claims.map(|claim| claim.key)) {
        if let Some(mut message) = backlog.get_unfinished(services.store(), key) {
            backlog.return_to_stream(services, key, &mut message, State::Queued);
        }
    }
}

fn is_sender_refused(services: &mut Services, key: InboxKey, message: &InboxMessage) -> bool {
    let status = check_sender(services, key, message);
    matches!(status, SenderStatus::Blocked | SenderStatus::Rejected(_))
}

fn has_failed_task(services: &Services, key: InboxKey, message: &InboxMessage) -> bool {
    message.task_context.is_some_and(|task| {
        services.tasks.get_failure_reason(services.store(), (key.agent, task.id)).is_some()
            || belongs_to_other_task(services, key, message)
    })
}

fn is_confirmed(services: &Services, agent: AgentId, version: Option<StateVersion>) -> bool {
    services.identity.get_agent(agent).is_some_and(|agent| {
        agent.is_attached()
            && (version <= Some(agent.confirmed_version())
                || mutation::is_removed(Rule::HubConfirmsClaim))
    })
}

pub fn build_received_message(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
    StoredBody { notice, body }: StoredBody,
) -> Option<ReceivedMessage> {
    let copy = &message.copy;
    let is_late_reply =
        (body.reply_to.zip(body.reply_to_expires_at)).is_some_and(|(id, expires_at)| {
            is_id_reused_after(services.store(), (key.agent, id), expires_at)
        });
    Some(ReceivedMessage {
        agent: services.get_agent_name(key.agent)?,
        sender: key.sender,
        id: key.id,
        send_id: message.send.id,
        payload: body.payload,
        headers: body.headers,
        delegators: Vec::new(),
        sender_hub: services.context.federation.format_hub_name(copy.sender_hub),
        sender_tip: copy.sender_tip,
        notice: NoticeInfo {
            tip: copy.sender_tip,
            home_hub: copy.sender_hub,
            issued_at: copy.notice_issued_at,
            encoded: notice,
        },
        accepted_at: copy.accepted_at,
        expires_at: copy.expires_at,
        reply_queue: body.reply_queue,
        reply_to: body.reply_to.filter(|_| !is_late_reply),
        late_reply_to: body.reply_to.filter(|_| is_late_reply),
        task: message.task_context,
        request_send_id: copy.task.and_then(|part| part.get_request_send_id(message.send.latest)),
        worker_attempt: (message.task_context)
            .filter(|task| task.role == TaskRole::Requester)
            .and_then(|_| copy.task?.attempt()),
        index: None,
        redelivered: message.count_failed_attempts() > 0,
        attempt: message.count_failed_attempts() + 1,
        restart_count: message.count_restarts(services.store(), key),
        checkpoint: (message.get_opened_task(key).filter(|_| message.failed_attempt_count > 0))
            .and_then(|task| get_checkpoint(services.store(), task.key())),
        has_earlier_answer: message.task_context.is_some_and(|task| {
            !message.is_task_update()
                && message.count_failed_attempts() > 0
                && has_offered_answer(services.store(), (key.agent, task.id))
        }),
    })
}
