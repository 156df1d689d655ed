//! Serves consumers' polls. A message is offered once the hub has confirmed its claim.
//!
//! A node that is restored to before a confirmed claim imports that claim from the session log. A node
//! that is restored to after it offers the message only to the same consumer, which has a record of
//! it. Either way no handler runs twice.

use std::time::Duration;

use zoweave_client::types::limits::{MAX_BATCH_ITEMS, TARGET_RESPONSE_BYTES};
use zoweave_client::types::{ApiError, NoticeInfo, PollRequest, PollResponse, ReceivedMessage};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason, Name, StateVersion, TaskState};
use zoweave_runtime::RequestId;

use super::Inbox;
use super::claim_ahead::FreeSlots;
use super::claims::is_claim_budget_exhausted;
use super::consumers::{IDLE_TIMEOUT, OpenPoll, Subscription};
use super::tables::{InboxKey, InboxMessage, Lease, StoredBody, read_body};
use super::task_effects::is_obsolete;
use super::validity::has_revoked_key;
use crate::messaging::services::Services;

impl Inbox {
    pub(super) fn start_poll(
        &mut self,
        services: &mut Services,
        request: RequestId,
        poll: PollRequest,
    ) -> Result<(), ApiError> {
        let name = &poll.consumer;
        self.consumers.register_consumer(name, services.now().monotonic)?;
        let consumer = self.consumers.get(name);
        let has_latest_cursor = poll.cursor.is_some()
            && consumer.is_some_and(|consumer| consumer.cursor == poll.cursor);
        self.update_subscription(services, &poll)?;
        self.answer_poll(services, name, Vec::new());
        if poll.max_in_flight == 0 {
            self.release_unseen_claims(services, name, None);
        }

        let deadline = services.now().monotonic + Duration::from_millis(poll.wait_ms);
        let open_poll = OpenPoll { request, max_in_flight: poll.max_in_flight, deadline };
        let consumer = self.consumers.open_poll(name, open_poll);
        consumer.is_pipelined =
            consumer.last_settlement.is_some_and(|call| self.settlements.get(call).is_some());
        consumer.lease = Lease {
            duration_ms: poll.lease_ms,
            redeliver: poll.redeliver,
            max_attempts: poll.max_attempts,
            redeliver_delay_ms: poll.redeliver_delay_ms,
            owns_tasks: poll.own_tasks,
        };
        if !has_latest_cursor {
            consumer.repeat_offers();
        }
        Ok(())
    }

    pub fn cancel_command(&mut self, services: &mut Services, request: RequestId) {
        if let Some(name) = self.consumers.find_poll_consumer(request) {
            self.consumers.close_poll(&name, services.now().monotonic);
            self.release_unseen_claims(services, &name, None);
        }
    }

    pub(super) fn serve_consumers(&mut self, services: &mut Services) {
        let names = self.consumers.take_scheduled(services.now().monotonic);
        // No consumer claims ahead what another could take now.
        names.iter().for_each(|name| self.claim_messages(services, name));
        for name in &names {
            self.claim_ready_messages(services, name, self.confirmation_timer.smoothed());
            self.serve_consumer(services, name);
        }
    }

    fn update_subscription(
        &mut self,
        services: &mut Services,
        poll: &PollRequest,
    ) -> Result<(), ApiError> {
        let PollRequest { consumer: name, agents: agent_names, queue, .. } = poll;
        let max_in_flight_per_agent =
            poll.max_in_flight_per_agent.map(|limit| limit.min(MAX_BATCH_ITEMS));
        if let Some(current) =
            self.consumers.get(name).and_then(|consumer| consumer.subscription.as_ref())
            && (&current.agent_names, &current.queue) == (agent_names, queue)
            && current.max_in_flight_per_agent == max_in_flight_per_agent
        {
            return Ok(());
        }
        let (agents, candidates) = match agent_names {
            None => {
                (HashSet::from_iter([None]), self.accounts.recipients.keys().copied().collect())
            }
            Some(names) => {
                let agents = names.iter().map(|name| services.find_agent(name));
                let agents: HashSet<_> = agents.collect::<Result<_, _>>()?;
                let candidates = agents
                    .iter()
                    .copied()
                    .filter(|agent| self.accounts.recipients.has_messages(agent));
                (agents.iter().copied().map(Some).collect(), candidates.collect())
            }
        };
        self.release_unseen_claims(services, name, None);
        self.unused_queues.record_subscription(services.store_mut(), &agents, queue);
        let (agent_names, queue) = (agent_names.clone(), queue.clone());
        let subscription = Subscription { agent_names, agents, queue, max_in_flight_per_agent };
        self.consumers.subscribe(name, subscription, candidates);
        Ok(())
    }

    fn serve_consumer(&mut self, services: &mut Services, name: &Name) {
        let now = services.now().monotonic;
        let Some(consumer) = self.consumers.get(name) else { return };
        let mut has_more_work = false;
        if consumer.poll.is_some() {
            has_more_work = is_claim_budget_exhausted(services);
            let (messages, has_rejections) = self.take_confirmed_offers(services, name);
            has_more_work |= has_rejections;
            let deadline = self.consumers.get(name).map(|consumer| consumer.compute_deadline(now));
            if !messages.is_empty() || (deadline <= Some(now) && !has_more_work) {
                self.answer_poll(services, name, messages);
                self.consumers.unschedule(name);
                has_more_work = false;
            }
        } else if consumer.is_idle(now) {
            self.release_unseen_claims(services, name, None);
            self.remove_if_dead(services, name);
        }
        if let Some(consumer) = self.consumers.get(name) {
            let deadline = if has_more_work { now } else { consumer.compute_deadline(now) };
            let release_at = consumer.release_at.filter(|_| consumer.poll.is_some());
            self.consumers.set_timer(name, release_at.map_or(deadline, |time| time.min(deadline)));
        }
    }

    /// The reply waits for no sync, since the hub confirms only versions that are durable.
    fn answer_poll(
        &mut self,
        services: &mut Services,
        name: &Name,
        messages: Vec<ReceivedMessage>,
    ) {
        let Some(request) = self.consumers.close_poll(name, services.now().monotonic) else {
            return;
        };
        let cursor = format!("{}-{}", services.context.process_id, request.0);
        if let Some(consumer) = self.consumers.get_mut(name) {
            consumer.cursor = Some(cursor.clone());
        }
        let reply = PollResponse { messages, cursor }.into();
        if mutation::is_removed(Rule::HubConfirmsClaim) {
            return services.context.io.reply(request, reply);
        }
        services.context.io.reply_early(request, reply);
    }

    /// Also returns whether it ended a claim instead, which gives the consumer new demand.
    fn take_confirmed_offers(
        &mut self,
        services: &mut Services,
        name: &Name,
    ) -> (Vec<ReceivedMessage>, bool) {
        let (mut messages, mut rejected, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let Some(consumer) = self.consumers.get_mut(name) else { return (messages, false) };
        let (mut waiting_agents, mut agents_with_revoked_claims) = (HashSet::default(), Vec::new());
        let (now, mut free_slots) = (services.now().monotonic, FreeSlots::new(consumer));
        let max_slot_wait = IDLE_TIMEOUT + 2 * self.confirmation_timer.smoothed();
        let mut blocked_pairs = HashSet::default();
        consumer.release_at = None;
        consumer.offers.retain(|position, offer| {
            let key = offer.key;
            if byte_count >= TARGET_RESPONSE_BYTES || waiting_agents.contains(&key.agent) {
                return true;
            }
            // A handler may be waiting for an update while it occupies the slot.
            if blocked_pairs.contains(&(key.agent, key.sender)) && !is_task_update(services, key) {
                return true;
            }
            let claim = consumer.claims.get_mut(position).expect("each offer has a claim");
            if !free_slots.try_take(key.agent) && claim.may_be_ahead {
                let claimed_at = offer.unseen_version.and(claim.since);
                consumer.release_at =
                    consumer.release_at.or(claimed_at.map(|time| time + max_slot_wait));
                blocked_pairs.insert((key.agent, key.sender));
                return true;
            }
            let version = offer
                .unseen_version
                .or_else(|| self.reported_claim_versions.get(&key.agent).copied());
            if !is_confirmed(services, key.agent, version) {
                waiting_agents.insert(key.agent);
                return true;
            }
            let Some(message) = services.store().get(&super::UNFINISHED, &key) else {
                return false;
            };
            if offer.unseen_version.is_none() && has_released_predecessor(services, key, &message) {
                blocked_pairs.insert((key.agent, key.sender));
                return true;
            }
            if offer.unseen_version.is_some() && has_revoked_key(services, key, &message) {
                waiting_agents.insert(key.agent);
                agents_with_revoked_claims.push(key.agent);
                return true;
            }
            // A consumer that may have seen the message must still be able to acknowledge it.
            let has_task_ended = match offer.unseen_version {
                Some(_) => is_obsolete(services, key, &message),
                None => has_failed_task(services, key, &message),
            };
            if has_task_ended {
                rejected.push((*offer, FailureReason::TaskEnded));
            } else if let Some(body) = read_body(services.store(), &message)
                && let Some(message) = build_received_message(services, key, &message, body)
            {
                byte_count += message.payload.bytes.len() + message.headers.size_bytes();
                claim.since = Some(now);
                messages.push(message);
            } else {
                rejected.push((*offer, FailureReason::Rejected));
            }
            false
        });
        consumer.awaits_confirmation = !waiting_agents.is_empty();
        let is_stalled = consumer.release_at.take_if(|time| *time <= now).is_some();
        if is_stalled {
            consumer.handler_time = None;
            self.release_unseen_claims(services, name, None);
        }
        let has_rejections =
            is_stalled || !rejected.is_empty() || !agents_with_revoked_claims.is_empty();
        for agent in agents_with_revoked_claims {
            self.release_unseen_claims(services, name, Some(agent));
        }
        for (offer, reason) in rejected {
            if let Some(mut message) = self.get_unfinished(services.store(), offer.key) {
                message.failed_attempt_count += u32::from(offer.unseen_version.is_none());
                self.fail_message(services, offer.key, message, reason);
            }
        }
        (messages, has_rejections)
    }
}

fn has_released_predecessor(services: &Services, key: InboxKey, message: &InboxMessage) -> bool {
    (message.link.predecessor.filter(|_| message.dead_letter_reason.is_none()))
        .and_then(|id| services.store().get(&super::UNFINISHED, &key.with_id(id)))
        .is_some_and(|predecessor| {
            predecessor.blocks_successors()
                && predecessor.position.is_some_and(|position| Some(position) < message.position)
        })
}

fn is_task_update(services: &Services, key: InboxKey) -> bool {
    (services.store().get(&super::UNFINISHED, &key))
        .and_then(|message| message.task_context)
        .is_some_and(|task| task.state != Some(TaskState::Submitted))
}

fn has_failed_task(services: &Services, key: InboxKey, message: &InboxMessage) -> bool {
    message.task_context.is_some_and(|task| {
        services.tasks.get_failure_reason(services.store(), (key.agent, task.id)).is_some()
    })
}

fn is_confirmed(services: &Services, agent: AgentId, version: Option<StateVersion>) -> bool {
    services.identity.get_agent(agent).is_some_and(|agent| {
        agent.is_attached()
            && (version <= Some(agent.confirmed_version())
                || mutation::is_removed(Rule::HubConfirmsClaim))
    })
}

pub(super) fn build_received_message(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
    StoredBody { notice, body }: StoredBody,
) -> Option<ReceivedMessage> {
    let copy = &message.copy;
    Some(ReceivedMessage {
        agent: services.get_agent_name(key.agent)?,
        sender: key.sender,
        id: key.id,
        payload: body.payload,
        headers: body.headers,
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
        reply_to: body.reply_to,
        task: message.task_context,
        redelivered: message.failed_attempt_count > 0,
        attempt: message.failed_attempt_count.saturating_add(1),
    })
}
