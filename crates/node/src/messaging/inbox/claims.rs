//! Claims ready messages for a consumer, after checking their sender's key, order, expiry and task again.

use zoweave_client::types::TaskRole;
use zoweave_protocol::content::{Disposition, Rejection, TaskPart};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, FailureReason, MessageId, Name, TaskState};
use zoweave_runtime::Store;

use super::consumers::Offer;
use super::tables::{BODIES, InboxKey, InboxMessage, Lease, State, UNFINISHED};
use super::{Inbox, queue_receipt};
use crate::messaging::services::Services;
use crate::messaging::tasks::Task;

/// Keeps a step short, and lets a consumer work on one batch while the next is committed.
const MAX_CLAIM_ATTEMPTS_PER_STEP: usize = 1024;

impl Inbox {
    /// Claims up to the consumer's demand. Returns whether it stopped at the limit for one step.
    pub(super) fn claim_messages(&mut self, services: &mut Services, name: &Name) -> bool {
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
            return self.set_state(services.store_mut(), key, &mut message, State::AwaitingCopy);
        }
        if message.dead_letter_reason.is_none() {
            if self.wait_for_released_predecessor(services, key, &mut message) {
                return;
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
}

/// Returns the sender and the id of each claimed message in a node's store.
pub fn read_claims(store: &Store) -> Vec<(AgentId, MessageId)> {
    let messages = store.scan(&UNFINISHED, .., usize::MAX).into_iter();
    let claims = messages.filter(|(_, message)| message.is_claimed());
    claims.map(|(key, _)| (key.sender, key.id)).collect()
}

/// An operator's retry of a dead letter is exempt, since its sender will not seal it again.
pub(super) fn has_revoked_key(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
) -> bool {
    message.dead_letter_reason.is_none()
        && services.pins.check_tip(services.context, key.sender, message.copy.sender_tip).is_err()
        && !mutation::is_removed(Rule::ClaimRechecksKey)
}

pub(super) fn has_failed_task(services: &Services, key: InboxKey, message: &InboxMessage) -> bool {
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
        TaskPart::Update { .. } | TaskPart::Failure { .. } => {
            services.tasks.accept_update(services.context, task_key, key.sender, part.state())?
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
