//! Keeps each sender's messages in order: a message is ready only after its predecessor is claimed.
//!
//! Messages name each other by id and not by a counter, which a sender's restore would reuse.

use zoweave_protocol::MessageId;
use zoweave_protocol::content::Disposition;
use zoweave_runtime::Store;

use super::tables::{FINISHED, InboxKey, InboxMessage, State, UNFINISHED};
use super::{Inbox, queue_receipt};
use crate::messaging::services::Services;

/// A sender's message has a second successor only after the first one failed at the sender. A
/// successor that is dropped from the list waits for its next copy.
const MAX_SUCCESSOR_COUNT: usize = 16;
/// Bounds the reads for one message. After them, the sender is asked to name another predecessor.
const MAX_FAILED_PREDECESSOR_COUNT: usize = 8;
/// Bounds the memory that senders can take with messages that never become ready, to about 10 MiB.
const MAX_UNKNOWN_PREDECESSOR_COUNT: usize = 65_536;

impl Inbox {
    /// Stores an unclaimed message as ready, or as waiting for `predecessor`.
    pub(super) fn enqueue_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        predecessor: Option<MessageId>,
    ) {
        let mut state = self.link_to_predecessor(services.store_mut(), key, predecessor);
        if let State::AwaitingUnknownPredecessor(predecessor) = state {
            let disposition = Disposition::UnknownPredecessor(predecessor);
            queue_receipt(services, key, message.copy.expires_at, disposition);
            if self.unknown_predecessors.len() >= MAX_UNKNOWN_PREDECESSOR_COUNT {
                state = State::AwaitingCopy;
            }
        }
        self.set_state(services.store_mut(), key, message, state);
    }

    /// Makes a ready message wait again if its predecessor's claim was released, and the predecessor
    /// now waits itself. Returns whether that is so.
    pub(super) fn wait_for_released_predecessor(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) -> bool {
        let is_blocked = (message.predecessor.filter(|id| *id != key.id))
            .and_then(|id| self.get_unfinished(services.store(), key.with_id(id)))
            .is_some_and(|predecessor| predecessor.blocks_successors());
        if is_blocked {
            self.enqueue_message(services, key, message, message.predecessor);
        }
        is_blocked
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

    /// Links the messages that arrived ahead of the newly recorded message `key` to it.
    pub(super) fn link_early_successors(&mut self, services: &mut Services, key: InboxKey) {
        let entries =
            self.unknown_predecessors.range((key, MessageId::MIN)..=(key, MessageId::MAX));
        let successors = entries.map(|(_, successor)| *successor).collect();
        self.unblock_successors(services, key, successors, Some(key.id));
    }

    /// Returns the state in which the message `key` waits, and adds it to the successors of the
    /// message that it waits for.
    fn link_to_predecessor(
        &self,
        store: &mut Store,
        key: InboxKey,
        mut predecessor: Option<MessageId>,
    ) -> State {
        for _ in 0..MAX_FAILED_PREDECESSOR_COUNT {
            let Some(id) = predecessor.filter(|id| *id != key.id) else { return State::Ready };
            let predecessor_key = key.with_id(id);
            if let Some(mut message) = self.get_unfinished(store, predecessor_key) {
                if !message.blocks_successors() {
                    return State::Ready;
                }
                if !message.successors.contains(&key.id) {
                    if message.successors.len() == MAX_SUCCESSOR_COUNT {
                        message.successors.remove(0);
                    }
                    message.successors.push(key.id);
                    store.put(&UNFINISHED, &predecessor_key, &message);
                }
                return State::AwaitingPredecessor(id);
            }
            let Some(finished) = store.get(&FINISHED, &predecessor_key) else { break };
            predecessor = finished.awaited_predecessor;
        }
        predecessor.map_or(State::Ready, State::AwaitingUnknownPredecessor)
    }
}
