//! Records an accepted copy: as a new message, as a duplicate, or as a failure.
//!
//! A message is new only if the inbox would remember having seen it. Pruning limits that memory by
//! `expires_at`, and a restore limits it by the fence.

use zoweave_protocol::content::{Disposition, MessageContent, Rejection, TaskPart};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{Failure, FailureReason, TaskState};

use super::tables::{
    AcceptedCopy, BODIES, FINISHED, FinishedMessage, InboxKey, InboxMessage, State, StoredBody,
    UNFINISHED,
};
use super::{Inbox, queue_outcome, queue_receipt, store_outcome};
use crate::contacts;
use crate::identity::Agent;
use crate::messaging::services::Services;
use crate::messaging::transport::AcceptedMessage;

impl Inbox {
    pub fn record_message(&mut self, services: &mut Services, accepted: AcceptedMessage) {
        let header = accepted.header;
        let key =
            InboxKey { agent: header.recipient, sender: header.sender, id: header.message_id };
        let disposition = if let Some(message) = self.get_unfinished(services.store(), key) {
            self.record_later_copy(services, key, message, accepted)
        } else if let Some(mut finished) = services.store().get(&FINISHED, &key) {
            // A restored sender gives a retried message a later expiry.
            if header.expires_at > finished.expires_at {
                finished.expires_at = header.expires_at;
                services.store_mut().put(&FINISHED, &key, &finished);
            }
            return queue_outcome(services, key, finished);
        } else if header.expires_at <= self.pruned_until {
            Some(build_uncertain_disposition(FailureReason::Expired))
        } else {
            self.record_first_copy(services, key, accepted)
        };
        if let Some(disposition) = disposition {
            queue_receipt(services, key, header.expires_at, disposition);
        }
    }

    fn record_first_copy(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        accepted: AcceptedMessage,
    ) -> Option<Disposition> {
        let fence = services.identity.get_agent(key.agent).map_or(0, Agent::fence);
        let recipient_sequence_number = accepted.content.recipient_sequence_number;
        let is_fenced = recipient_sequence_number < fence
            && may_follow_another_copy(services, &accepted)
            && !mutation::is_removed(Rule::FenceRejectsRedelivery);
        let reason = if is_fenced {
            Some(FailureReason::OutcomeUnknown)
        } else {
            find_failure_reason(services, key, &accepted)
        };
        if reason.is_none() && self.exceeds_limit(services, &accepted) {
            return Some(build_limit_rejection(&accepted));
        }

        let expires_at = accepted.header.expires_at;
        if let Some(reason) = reason {
            let result = Err(Failure { reason, may_have_been_processed: is_fenced });
            let awaited_predecessor = accepted.content.predecessor;
            let finished = FinishedMessage {
                result,
                expires_at,
                recipient_sequence_number,
                awaited_predecessor,
            };
            store_outcome(services, key, accepted.content.task, finished);
        } else {
            self.insert_message(services, key, accepted);
        }
        self.expiry.insert(services.store_mut(), expires_at, key);
        self.link_early_successors(services, key);
        None
    }

    fn insert_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        accepted: AcceptedMessage,
    ) {
        // A cancellation cannot wait for its claim, since the worker may be too busy to poll.
        let task_context = match accepted.content.task {
            Some(TaskPart::Update { task, state: state @ Some(TaskState::Canceled) })
                if services.tasks.is_open_as_worker((key.agent, task)) =>
            {
                services
                    .tasks
                    .accept_update(services.context, (key.agent, task), key.sender, state)
                    .ok()
            }
            _ => None,
        };
        let MessageContent { predecessor, recipient_sequence_number, .. } = accepted.content;
        let (copy, body) = split_accepted_message(services, accepted);
        let mut message = InboxMessage {
            body_number: self.next_body_number,
            copy,
            state: State::AwaitingCopy,
            position: None,
            predecessor,
            successors: Vec::new(),
            task_context,
            recipient_sequence_number,
            is_redelivered: false,
            dead_letter_reason: None,
        };
        self.next_body_number += 1;
        services.store_mut().put(&BODIES, &message.body_number, &body);
        services.context.counters.received_count += 1;
        self.accounts.charge_message(key, &message.copy);
        self.enqueue_message(services, key, &mut message, predecessor);
    }

    fn record_later_copy(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        accepted: AcceptedMessage,
    ) -> Option<Disposition> {
        if let Some(reason) = message.dead_letter_reason {
            return Some(build_uncertain_disposition(reason));
        }
        let has_had_effect = message.is_claimed() || message.task_context.is_some();
        if !has_had_effect && let Some(reason) = find_failure_reason(services, key, &accepted) {
            let failure = message.build_failure(reason);
            self.finish_message(services, key, message, Err(failure));
            return None;
        }
        if !message.is_claimed()
            && needs_more_space(&message, &accepted.content)
            && self.exceeds_limit(services, &accepted)
        {
            return Some(build_limit_rejection(&accepted));
        }

        let predecessor = accepted.content.predecessor;
        message.predecessor = predecessor;
        let (mut copy, body) = split_accepted_message(services, accepted);
        copy.expires_at = copy.expires_at.max(message.copy.expires_at);
        let is_changed =
            copy != AcceptedCopy { accepted_at: copy.accepted_at, ..message.copy.clone() };
        // The tip and the content are replaced together. Otherwise content that a thief signed
        // with a revoked key would be shown under the owner's new key.
        let is_replaced =
            is_changed && (!has_had_effect || has_same_content(services, &message, &copy, &body));
        if !message.is_claimed() {
            self.remove_from_indexes(key, &mut message);
        }
        if is_replaced {
            self.accounts.release_message(key, &message.copy);
            message.copy = copy;
            self.accounts.charge_message(key, &message.copy);
            services.store_mut().put(&BODIES, &message.body_number, &body);
            services.store_mut().put(&UNFINISHED, &key, &message);
        }
        if message.is_claimed() {
            return Some(Disposition::Claimed);
        }
        self.enqueue_message(services, key, &mut message, predecessor);
        matches!(message.state, State::Ready | State::AwaitingPredecessor(_))
            .then_some(Disposition::Queued)
    }
}

/// Hubs keep a clear copy ahead of all others only along one path. After a move, later copies take
/// another path, while the clear one can wait at the former hub until the recipient returns.
fn may_follow_another_copy(services: &Services, accepted: &AcceptedMessage) -> bool {
    let (agent, sealed_for) =
        (accepted.header.recipient, accepted.header.encryption_sequence_number);
    accepted.redelivered || services.identity.has_moved_since(services.store(), agent, sealed_for)
}

/// Returns why the message must never be offered, if that is so.
fn find_failure_reason(
    services: &mut Services,
    key: InboxKey,
    accepted: &AcceptedMessage,
) -> Option<FailureReason> {
    let agent = services.identity.get_agent(key.agent)?;
    if accepted.header.expires_at <= services.now().wall {
        return Some(FailureReason::Expired);
    }
    if !contacts::is_allowed(services.context, agent.name(), key.sender) {
        return Some(FailureReason::Blocked);
    }
    match accepted.content.task? {
        TaskPart::Request { worker_sequence_number, .. }
            if worker_sequence_number < agent.fence() =>
        {
            Some(FailureReason::PeerRestored)
        }
        TaskPart::Request { requester_sequence_number, .. } => {
            let pinned_fence = services.pins.get_peer(services.context, key.sender)?.fence;
            let fence = pinned_fence.max(accepted.content.sender_fence);
            (requester_sequence_number < fence).then_some(FailureReason::TaskEnded)
        }
        // The task may be unknown only because its request is not yet claimed. The claim decides.
        TaskPart::Update { task, .. } | TaskPart::Failure { task, .. } => services
            .tasks
            .has_ended(services.store(), (key.agent, task))
            .then_some(FailureReason::TaskEnded),
    }
}

fn split_accepted_message(
    services: &Services,
    accepted: AcceptedMessage,
) -> (AcceptedCopy, StoredBody) {
    let AcceptedMessage { header, sender, content, .. } = accepted;
    let copy = AcceptedCopy {
        sender_hub: sender.home,
        sender_tip: header.sender_tip,
        notice_issued_at: sender.notice_issued_at,
        accepted_at: services.now().wall,
        expires_at: header.expires_at,
        queue: content.queue,
        task: content.task,
        size_bytes: content.body.size_bytes(),
    };
    (copy, StoredBody { notice: sender.notice, body: content.body })
}

fn has_same_content(
    services: &Services,
    message: &InboxMessage,
    copy: &AcceptedCopy,
    body: &StoredBody,
) -> bool {
    (&message.copy.queue, message.copy.task) == (&copy.queue, copy.task)
        && services
            .store()
            .get(&BODIES, &message.body_number)
            .is_some_and(|stored| stored.body == body.body)
}

/// Whether `content` is larger than the admitted copy, or may wait for a consumer where that did not.
fn needs_more_space(message: &InboxMessage, content: &MessageContent) -> bool {
    content.body.size_bytes() > message.copy.size_bytes
        || content.queue != message.copy.queue
        || (content.predecessor.is_some() && message.predecessor.is_none())
}

fn build_limit_rejection(accepted: &AcceptedMessage) -> Disposition {
    let sender_sequence_number = accepted.header.sender_tip.sequence_number;
    Disposition::Rejected { sender_sequence_number, rejection: Rejection::InboxLimit }
}

fn build_uncertain_disposition(reason: FailureReason) -> Disposition {
    Disposition::Finished(Err(Failure { reason, may_have_been_processed: true }))
}
