//! Claims messages for polling consumers, and offers them once the hub has confirmed the claim.
//!
//! A node that is restored to before a confirmed claim presents a lower state version than its hub
//! has seen, and so recovers. A node that is restored to after it offers the message only to the
//! same consumer, which remembers it. Either way no handler runs twice.

use std::time::Duration;

use zoweave_client::types::limits::TARGET_RESPONSE_BYTES;
use zoweave_client::types::{
    ApiError, ErrorCode, NoticeInfo, PollRequest, PollResponse, ReceivedMessage, TaskRole,
};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::content::{Disposition, Rejection, TaskPart};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason, Name, StateVersion, TaskState};
use zoweave_runtime::RequestId;

use super::consumers::{Offer, OpenPoll, Subscription};
use super::tables::{BODIES, InboxKey, InboxMessage, Lease, State, StoredBody};
use super::{Inbox, queue_receipt};
use crate::messaging::services::Services;
use crate::messaging::tasks::Task;

/// One for each agent of a very large node.
const MAX_CONSUMER_COUNT: usize = 131_072;
/// Keeps a step short, and lets a consumer work on one batch while the next is committed.
const MAX_CLAIM_ATTEMPTS_PER_STEP: usize = 1024;

impl Inbox {
    pub(super) fn start_poll(
        &mut self,
        services: &mut Services,
        request: RequestId,
        poll: PollRequest,
    ) -> Result<(), ApiError> {
        let name = &poll.consumer;
        let consumer = self.consumers.get(name);
        if consumer.is_none() && self.consumers.len() >= MAX_CONSUMER_COUNT {
            let message =
                format!("the node has {MAX_CONSUMER_COUNT} consumers, which is the limit");
            return Err(ApiError::new(ErrorCode::Backpressure, message));
        }
        let has_latest_cursor = poll.cursor.is_some()
            && consumer.is_some_and(|consumer| consumer.cursor == poll.cursor);
        self.update_subscription(services, &poll)?;
        self.answer_poll(services, name, Vec::new());

        let deadline = services.now().monotonic + Duration::from_millis(poll.wait_ms);
        let open_poll = OpenPoll { request, max_in_flight: poll.max_in_flight, deadline };
        let consumer = self.consumers.open_poll(name, open_poll);
        consumer.lease = Lease { duration_ms: poll.lease_ms, redeliver: poll.redeliver };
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
        for name in self.consumers.take_scheduled(services.now().monotonic) {
            self.serve_consumer(services, &name);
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
            if let Some(mut message) = self.get_unfinished(services.store(), key) {
                self.set_state(services.store_mut(), key, &mut message, State::Ready);
            }
        }
    }

    fn update_subscription(
        &mut self,
        services: &mut Services,
        poll: &PollRequest,
    ) -> Result<(), ApiError> {
        let PollRequest { consumer: name, agents: agent_names, queue, .. } = poll;
        let max_in_flight_per_agent = poll.max_in_flight_per_agent;
        if let Some(current) =
            self.consumers.get(name).and_then(|consumer| consumer.subscription.as_ref())
            && (&current.agent_names, &current.queue) == (agent_names, queue)
            && current.max_in_flight_per_agent == max_in_flight_per_agent
        {
            return Ok(());
        }
        let (agents, candidates) = match agent_names {
            None => (HashSet::from_iter([None]), self.usage.keys().copied().collect()),
            Some(names) => {
                let agents = names.iter().map(|name| services.find_agent(name));
                let agents: HashSet<_> = agents.collect::<Result<_, _>>()?;
                let candidates =
                    agents.iter().copied().filter(|agent| self.usage.contains_key(agent));
                (agents.iter().copied().map(Some).collect(), candidates.collect())
            }
        };
        self.release_unseen_claims(services, name, None);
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
            has_more_work = self.claim_messages(services, name);
            let (messages, has_rejections) = self.take_confirmed_offers(services, name);
            has_more_work |= has_rejections;
            let deadline = self.consumers.get(name).map(|consumer| consumer.compute_deadline(now));
            if !messages.is_empty() || (deadline <= Some(now) && !has_more_work) {
                self.answer_poll(services, name, messages);
                has_more_work = false;
            }
        } else if consumer.is_idle(now) {
            self.release_unseen_claims(services, name, None);
            self.remove_if_dead(services, name);
        }
        if let Some(consumer) = self.consumers.get(name) {
            let deadline = if has_more_work { now } else { consumer.compute_deadline(now) };
            self.consumers.set_timer(name, deadline);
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

    /// Claims up to the consumer's demand. Returns whether it stopped at the limit for one step.
    fn claim_messages(&mut self, services: &mut Services, name: &Name) -> bool {
        let consumer = self.consumers.get(name).filter(|_| services.pins.is_synchronized());
        let Some(consumer) = consumer else { return false };
        let lease = consumer.lease;
        let queue =
            consumer.subscription.as_ref().and_then(|subscription| subscription.queue.clone());
        let mut remaining_attempts = MAX_CLAIM_ATTEMPTS_PER_STEP;
        while remaining_attempts > 0
            && let Some(consumer) = self.consumers.get_mut(name)
            && let Some((agent, share)) = consumer.pop_candidate()
        {
            if !services.is_attached(agent) {
                services.identity.prioritize_attach(agent);
                continue;
            }
            if share == 0 || self.get_first_ready(agent, &queue).is_none() {
                continue;
            }
            self.release_claims_of_absent_consumers(services, agent, &queue);
            for _ in 0..share.min(remaining_attempts) {
                let Some(key) = self.get_first_ready(agent, &queue) else { break };
                remaining_attempts -= 1;
                self.claim_message(services, key, name, lease);
            }
            if self.get_first_ready(agent, &queue).is_some()
                && let Some(consumer) = self.consumers.get_mut(name)
            {
                consumer.add_candidate(agent);
            }
        }
        remaining_attempts == 0
    }

    /// A consumer between two polls may never return. Its unseen claims go back to the queue, so
    /// that the consumer which replaces it does not get later messages first.
    fn release_claims_of_absent_consumers(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        queue: &Option<Name>,
    ) {
        for name in self.consumers.list_absent_subscribers(agent, queue) {
            self.release_unseen_claims(services, &name, Some(agent));
        }
    }

    /// Removes a ready message from its queue, and claims it if it passes the checks at the claim.
    fn claim_message(&mut self, services: &mut Services, key: InboxKey, name: &Name, lease: Lease) {
        let Some(mut message) = self.get_unfinished(services.store(), key) else { return };
        if message.dead_letter_reason.is_none() {
            let (tip, expires_at) = (message.copy.sender_tip, message.copy.expires_at);
            if has_revoked_key(services, key, &message) {
                let (sender_sequence_number, rejection) =
                    (tip.sequence_number, Rejection::SenderNotVerified);
                queue_receipt(
                    services,
                    key,
                    expires_at,
                    Disposition::Rejected { sender_sequence_number, rejection },
                );
                return self.set_state(
                    services.store_mut(),
                    key,
                    &mut message,
                    State::AwaitingCopy,
                );
            }
            let result = if expires_at <= services.now().wall {
                Err(FailureReason::Expired)
            } else {
                apply_to_task(services, key, &mut message)
            };
            if let Err(reason) = result {
                let failure = message.build_failure(reason);
                return self.finish_message(services, key, message, Err(failure));
            }
        }
        let successors = std::mem::take(&mut message.successors);
        self.set_state(
            services.store_mut(),
            key,
            &mut message,
            State::Claimed { consumer: name.clone(), lease },
        );
        self.unblock_successors(services, key, successors, None);
        let version = services.identity.request_confirmation(services.context, key.agent);
        if let (Some(consumer), Some(position)) = (self.consumers.get_mut(name), message.position) {
            consumer.offers.insert(position, Offer { key, unseen_version: Some(version) });
        }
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
        consumer.offers.retain(|_, offer| {
            let key = offer.key;
            if byte_count >= TARGET_RESPONSE_BYTES || waiting_agents.contains(&key.agent) {
                return true;
            }
            let version =
                offer.unseen_version.or_else(|| *self.loaded_claim_versions.get(&key.agent)?);
            if !is_confirmed(services, key.agent, version) {
                waiting_agents.insert(key.agent);
                return true;
            }
            let Some(message) = services.store().get(&super::UNFINISHED, &key) else {
                return false;
            };
            if offer.unseen_version.is_some() && has_revoked_key(services, key, &message) {
                waiting_agents.insert(key.agent);
                agents_with_revoked_claims.push(key.agent);
                return true;
            }
            if has_failed_task(services, key, &message) {
                rejected.push((*offer, message));
            } else if let Some(message) = build_received_message(services, key, &message) {
                byte_count += message.payload.bytes.len();
                messages.push(message);
            }
            false
        });
        let has_rejections = !rejected.is_empty() || !agents_with_revoked_claims.is_empty();
        for agent in agents_with_revoked_claims {
            self.release_unseen_claims(services, name, Some(agent));
        }
        for (offer, mut message) in rejected {
            message.is_redelivered |= offer.unseen_version.is_none();
            let failure = message.build_failure(FailureReason::TaskEnded);
            self.finish_message(services, offer.key, message, Err(failure));
        }
        (messages, has_rejections)
    }
}

fn is_confirmed(services: &Services, agent: AgentId, version: Option<StateVersion>) -> bool {
    services.identity.get_agent(agent).is_some_and(|agent| {
        agent.is_attached()
            && (version <= Some(agent.confirmed_version())
                || mutation::is_removed(Rule::HubConfirmsClaim))
    })
}

/// An operator's retry of a dead letter is exempt, since its sender will not seal it again.
fn has_revoked_key(services: &mut Services, key: InboxKey, message: &InboxMessage) -> bool {
    message.dead_letter_reason.is_none()
        && services.pins.check_tip(services.context, key.sender, message.copy.sender_tip).is_err()
}

fn has_failed_task(services: &Services, key: InboxKey, message: &InboxMessage) -> bool {
    message.task_context.is_some_and(|task| {
        services.tasks.get_failure_reason(services.store(), (key.agent, task.id)).is_some()
    })
}

/// Task messages take effect at their first claim, so a result ends its task only after the
/// updates before it were claimed.
fn apply_to_task(
    services: &mut Services,
    key: InboxKey,
    message: &mut InboxMessage,
) -> Result<(), FailureReason> {
    if has_failed_task(services, key, message) {
        return Err(FailureReason::TaskEnded);
    }
    let Some(part) = message.copy.task.filter(|_| message.task_context.is_none()) else {
        return Ok(());
    };
    let task_key = (key.agent, part.compute_task_id(key.sender, key.id));
    let task_context = match part {
        TaskPart::Update { state, .. } => {
            services.tasks.accept_update(services.context, task_key, key.sender, state)?
        }
        TaskPart::Request { deadline, requester_sequence_number, .. } => {
            let body = services.store().get(&BODIES, &message.body_number);
            let task = Task {
                agent_name: services
                    .get_agent_name(key.agent)
                    .ok_or(FailureReason::UnknownRecipient)?,
                role: TaskRole::Worker,
                peer: key.sender,
                peer_hub: Some(message.copy.sender_hub),
                peer_queue: body.and_then(|stored| stored.body.reply_queue),
                peer_sequence_number: Some(requester_sequence_number),
                state: TaskState::Submitted,
                reason: None,
                deadline,
            };
            services.tasks.accept_request(services.context, task_key, task)?
        }
    };
    message.task_context = Some(task_context);
    Ok(())
}

pub(super) fn build_received_message(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
) -> Option<ReceivedMessage> {
    let StoredBody { notice, body } = services.store().get(&BODIES, &message.body_number)?;
    let copy = &message.copy;
    Some(ReceivedMessage {
        agent: services.get_agent_name(key.agent)?,
        sender: key.sender,
        id: key.id,
        payload: body.payload,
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
        redelivered: message.is_redelivered,
    })
}
