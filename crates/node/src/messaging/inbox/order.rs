//! Keeps each sender's messages in order: a message is ready only after its predecessor is claimed.
//!
//! Messages name each other by id and not by a counter, which a sender's restore would reuse. An id
//! can reappear later in a stream, when an idempotency key is repeated. So a row stands for a
//! predecessor only if it has not expired, and was last linked under the sender's current fence.
//!
//! A message gets its **ordinal** once all earlier messages of its stream have arrived. From then on
//! it can affect its task, although no consumer has claimed those messages.

use zoweave_protocol::MessageId;
use zoweave_protocol::content::Disposition;
use zoweave_runtime::scheduling::{Cost, Job};

use super::tables::{FINISHED, InboxKey, InboxMessage, Link, State, UNFINISHED};
use super::task_effects::apply_worker_update;
use super::validity::has_revoked_key;
use super::{Inbox, queue_receipt};
use crate::messaging::services::Services;

/// A sender's message has a second successor only after the first one failed at the sender. A
/// successor that is dropped from the list waits for its next copy.
const MAX_SUCCESSOR_COUNT: usize = 16;
/// Bounds the reads for one message. After them, the sender is asked to name another predecessor.
const MAX_SKIPPED_PREDECESSOR_COUNT: usize = 8;
/// Bounds the memory that senders can take with messages that never become ready, to about 10 MiB.
const MAX_UNKNOWN_PREDECESSOR_COUNT: usize = 65_536;

/// The nearest earlier message for which a message must wait.
struct Predecessor {
    id: MessageId,
    /// Its row. If it has none, the id to report to the sender.
    row: Result<InboxMessage, MessageId>,
}

impl Inbox {
    /// Stores an unclaimed message as ready, or as waiting for `predecessor`.
    pub(super) fn enqueue_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        predecessor: Option<MessageId>,
    ) {
        self.remove_from_indexes(key, message);
        let state = match self.find_predecessor(services, key, Link { predecessor, ..message.link })
        {
            None => {
                self.assign_ordinal(services, key, message);
                State::Ready
            }
            Some(Predecessor { id, row: Ok(mut predecessor) }) => {
                if !predecessor.successors.contains(&key.id) {
                    if predecessor.successors.len() == MAX_SUCCESSOR_COUNT {
                        predecessor.successors.remove(0);
                    }
                    predecessor.successors.push(key.id);
                    services.store_mut().put(&UNFINISHED, &key.with_id(id), &predecessor);
                }
                if predecessor.ordinal.is_some() {
                    self.assign_ordinal(services, key, message);
                }
                State::AwaitingPredecessor(id)
            }
            Some(Predecessor { id, row: Err(reported_id) }) => {
                let disposition = Disposition::UnknownPredecessor(reported_id);
                queue_receipt(services, key, message.copy.expires_at, disposition);
                if self.unknown_predecessors.len() < MAX_UNKNOWN_PREDECESSOR_COUNT {
                    State::AwaitingUnknownPredecessor(id)
                } else {
                    State::AwaitingCopy
                }
            }
        };
        self.set_state(services.store_mut(), key, message, state);
    }

    /// Returns a message that has left its stream, by a claim or for its task's owner, to its position.
    pub(super) fn requeue_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        self.vacate_task(services, key, message);
        let predecessor = message.skipped_predecessor.take();
        self.enqueue_message(services, key, message, predecessor);
    }

    /// Makes a ready message wait again if its predecessor's claim was released, and the predecessor
    /// now waits itself. Returns whether that is so.
    pub(super) fn wait_for_released_predecessor(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) -> bool {
        let is_blocked = (message.link.predecessor.filter(|id| *id != key.id))
            .and_then(|id| self.get_unfinished(services.store(), key.with_id(id)))
            .is_some_and(|predecessor| predecessor.blocks_successors());
        if is_blocked {
            self.enqueue_message(services, key, message, message.link.predecessor);
        }
        is_blocked
    }

    /// Gives a message a `state` in which its successors no longer wait for it.
    pub(super) fn unlink_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        state: State,
    ) {
        message.skipped_predecessor = message.awaited_predecessor();
        let successors = std::mem::take(&mut message.successors);
        self.set_state(services.store_mut(), key, message, state);
        self.unblock_successors(services, key, successors, message.skipped_predecessor);
    }

    /// Makes the `successors` of the message `key` wait for `predecessor` instead.
    pub(super) fn unblock_successors(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        successors: Vec<MessageId>,
        predecessor: Option<MessageId>,
    ) {
        for successor_key in successors.into_iter().map(|id| key.with_id(id)) {
            if let Some(mut successor) = self.get_unfinished(services.store(), successor_key)
                && successor.state.awaited_predecessor() == Some(key.id)
            {
                self.enqueue_message(services, successor_key, &mut successor, predecessor);
            }
        }
    }

    /// Links the messages that arrived ahead of this copy of the message `key` to it.
    pub(super) fn link_early_successors(&mut self, services: &mut Services, key: InboxKey) {
        let entries =
            self.unknown_predecessors.range((key, MessageId::MIN)..=(key, MessageId::MAX));
        let successors = entries.map(|(_, successor)| *successor).collect();
        self.unblock_successors(services, key, successors, Some(key.id));
    }

    /// Returns the message for which the successors of a claimed or finished message must wait.
    pub(super) fn find_skipped_predecessor(
        &self,
        services: &Services,
        key: InboxKey,
        link: Link,
    ) -> Option<MessageId> {
        self.find_predecessor(services, key, link).map(|predecessor| predecessor.id)
    }

    pub(super) fn is_predecessor_missing(
        &self,
        services: &Services,
        key: InboxKey,
        link: Link,
    ) -> bool {
        self.find_predecessor(services, key, link)
            .is_some_and(|predecessor| predecessor.row.is_err())
    }

    /// Continues along each stream in which a gap has closed.
    pub(super) fn propagate_ordinals(&mut self, services: &mut Services) {
        let agents = self.ordinal_candidates.keys().copied();
        for agent in agents.filter(|agent| services.is_active(*agent)).collect::<Vec<_>>() {
            while let Some(&key) = self.ordinal_candidates[&agent].last() {
                if !services.context.io.budget.try_charge(Job("ordinals"), Cost::of_rows(3)) {
                    return;
                }
                self.ordinal_candidates[&agent].pop();
                if let Some(mut message) = self.get_unfinished(services.store(), key)
                    && message.may_get_ordinal()
                {
                    let predecessor = message.state.awaited_predecessor();
                    self.enqueue_message(services, key, &mut message, predecessor);
                }
            }
            self.ordinal_candidates.swap_remove(&agent);
        }
    }

    pub(super) fn add_ordinal_candidate(&mut self, key: InboxKey) {
        self.ordinal_candidates.entry(key.agent).or_default().push(key);
    }

    /// A task's update gets no ordinal while it may not take effect, so neither do later ones.
    fn assign_ordinal(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) {
        if message.ordinal.is_some() {
            return;
        }
        if message.copy.task.is_some_and(|part| part.is_update()) {
            if !services.is_active(key.agent) {
                return self.add_ordinal_candidate(key);
            }
            if has_revoked_key(services, key, message) {
                return;
            }
            if self.find_failure_reason(services, key, message).is_none() {
                apply_worker_update(services, key, message);
            }
        }
        message.ordinal = Some(self.allocate_position());
        message.successors.iter().for_each(|id| self.add_ordinal_candidate(key.with_id(*id)));
    }

    fn find_predecessor(
        &self,
        services: &Services,
        key: InboxKey,
        Link { mut predecessor, sender_fence }: Link,
    ) -> Option<Predecessor> {
        // The sender keeps naming a claimed message, so only a new copy of that can change its link.
        let mut claimed_id = None;
        for _ in 0..MAX_SKIPPED_PREDECESSOR_COUNT {
            let id = predecessor.filter(|id| *id != key.id)?;
            if let Some(message) = self.get_unfinished(services.store(), key.with_id(id))
                && message.dead_letter_reason.is_none()
            {
                if message.link.sender_fence < sender_fence {
                    break;
                }
                if message.blocks_successors() {
                    return Some(Predecessor { id, row: Ok(message) });
                }
                claimed_id.get_or_insert(id);
                predecessor = message.skipped_predecessor;
            } else if let Some(finished) = services.store().get(&FINISHED, &key.with_id(id))
                && finished.link.sender_fence >= sender_fence
                && finished.expires_at > services.steady_time()
            {
                predecessor = finished.link.predecessor;
            } else {
                break;
            }
        }
        predecessor.map(|id| Predecessor { id, row: Err(claimed_id.unwrap_or(id)) })
    }
}
