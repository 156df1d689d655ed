//! Offers each stream's messages in the order of their ordinals.
//!
//! A message is in its stream's index from its ordinal to its first offer, and again once its claim
//! is released. Three rules keep the order, whatever ends or releases the messages between two others:
//!
//! 1. Only a stream's first unclaimed message is ready.
//! 2. An offer waits while an earlier message is an unseen or a released claim.
//! 3. A message that returns to its stream releases the later unseen claims.
//!
//! Each key of the sender has its own streams. A message whose key is revoked therefore blocks only
//! others that need a new copy too, and a message that its sender has lost blocks nothing.

use std::collections::BTreeMap;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::{AgentId, MessageId, Name};
use zoweave_runtime::Store;

use super::claim_markers::report_release;
use super::tables::{InboxKey, InboxMessage, State, UNFINISHED};
use super::{Inbox, ReadyMessage};
use crate::messaging::services::Services;

#[derive(Default)]
pub(super) struct Streams(HashMap<StreamKey, Stream>);

#[derive(PartialEq, Eq, Hash)]
struct StreamKey {
    agent: AgentId,
    sender: AgentId,
    queue: Option<Name>,
    /// `None` for retried dead letters.
    sender_sequence_number: Option<u32>,
}

/// Both maps are by ordinal, and at least one has an entry.
#[derive(Default)]
struct Stream {
    unclaimed: BTreeMap<u64, MessageId>,
    /// The claims that this process made and has put in no response.
    unseen: BTreeMap<u64, MessageId>,
    /// The key of the first unclaimed message in [`Inbox::ready`], if it is ready.
    turn: Option<u64>,
}

impl StreamKey {
    fn new(InboxKey { agent, sender, .. }: InboxKey, message: &InboxMessage) -> Self {
        let sender_sequence_number =
            message.dead_letter_reason.is_none().then_some(message.link.sender_sequence_number);
        Self { agent, sender, queue: message.copy.queue.clone(), sender_sequence_number }
    }
}

impl Streams {
    pub fn add_unseen_claim(&mut self, key: InboxKey, message: &InboxMessage) {
        if let Some(ordinal) = message.ordinal {
            self.0.entry(StreamKey::new(key, message)).or_default().unseen.insert(ordinal, key.id);
        }
    }

    pub fn remove_unseen_claim(
        &mut self,
        key: InboxKey,
        message: &InboxMessage,
    ) -> Option<MessageId> {
        self.remove_entry(key, message, |stream, ordinal| stream.unseen.remove(&ordinal))
    }

    pub fn is_unseen_claim(&self, key: InboxKey, message: &InboxMessage) -> bool {
        self.find_unseen_claim(key, message) == Some(key)
    }

    pub fn has_earlier_unclaimed(&self, key: InboxKey, message: &InboxMessage) -> bool {
        let stream = self.0.get(&StreamKey::new(key, message));
        stream
            .and_then(|stream| stream.unclaimed.keys().next())
            .is_some_and(|first| Some(*first) < message.ordinal)
    }

    /// Returns the earlier message for which the offer of a claim must wait.
    pub fn find_blocking_message(
        &self,
        store: &Store,
        key: InboxKey,
        message: &InboxMessage,
    ) -> Option<InboxKey> {
        let stream = self.0.get(&StreamKey::new(key, message))?;
        let [unseen, unclaimed] = [&stream.unseen, &stream.unclaimed].map(|messages| {
            let (_, id) = messages.range(..message.ordinal.unwrap_or(u64::MAX)).next()?;
            Some(key.with_id(*id))
        });
        // Only a task's update is claimed before an earlier message, which it has then overtaken.
        let is_released =
            |key: &_| store.get(&UNFINISHED, key).is_some_and(|row| row.position.is_some());
        unseen.or_else(|| unclaimed.filter(is_released))
    }

    /// Returns the stream's first unseen claim that does not precede `message`.
    fn find_unseen_claim(&self, key: InboxKey, message: &InboxMessage) -> Option<InboxKey> {
        let stream = self.0.get(&StreamKey::new(key, message))?;
        stream.unseen.range(message.ordinal?..).next().map(|(_, id)| key.with_id(*id))
    }

    /// Calls `remove` with the message's stream and ordinal, and deletes a stream that becomes empty.
    fn remove_entry<T>(
        &mut self,
        key: InboxKey,
        message: &InboxMessage,
        remove: impl FnOnce(&mut Stream, u64) -> Option<T>,
    ) -> Option<T> {
        let ordinal = message.ordinal?;
        let Entry::Occupied(mut entry) = self.0.entry(StreamKey::new(key, message)) else {
            return None;
        };
        let result = remove(entry.get_mut(), ordinal);
        if entry.get().unclaimed.is_empty() && entry.get().unseen.is_empty() {
            entry.swap_remove();
        }
        result
    }
}

impl Inbox {
    /// Gives a message an unclaimed `state`, and releases the later unseen claims of its stream.
    pub(super) fn return_to_stream(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        state: State,
    ) {
        self.vacate_task(services, key, message);
        report_release(services, key, message);
        self.set_state(services.store_mut(), key, message, state);
        while let Some(later_key) = self.streams.find_unseen_claim(key, message) {
            let later = self.get_unfinished(services.store(), later_key);
            let Some(mut later) = later.filter(InboxMessage::is_claimed) else { break };
            self.vacate_task(services, later_key, &later);
            report_release(services, later_key, &mut later);
            self.set_state(services.store_mut(), later_key, &mut later, State::Queued);
        }
    }

    pub(super) fn add_to_stream(&mut self, key: InboxKey, message: &InboxMessage) {
        let Some(ordinal) = message.ordinal.filter(|_| message.blocks_successors()) else { return };
        let stream = self.streams.0.entry(StreamKey::new(key, message)).or_default();
        stream.unclaimed.insert(ordinal, key.id);
        if stream.unclaimed.keys().next() == Some(&ordinal) {
            self.set_first_message(key, message, ordinal);
        }
    }

    pub(super) fn remove_from_stream(
        &mut self,
        store: &Store,
        key: InboxKey,
        message: &InboxMessage,
    ) {
        if !message.blocks_successors() {
            return;
        }
        if message.position.is_some() {
            self.consumers.schedule_claimants(key.agent);
        }
        let former_first = self.streams.remove_entry(key, message, |stream, ordinal| {
            stream.unclaimed.remove(&ordinal)?;
            let (next_ordinal, next_id) = stream.unclaimed.first_key_value().unzip();
            let was_first = next_ordinal.is_none_or(|next| *next > ordinal);
            was_first.then(|| (stream.turn.take(), next_id.copied()))
        });
        let (turn, next_id) = former_first.unwrap_or_default();
        if let Some(turn) = turn {
            self.ready.remove(&(key.agent, message.copy.queue.clone(), turn));
        }
        if let Some(next_key) = next_id.map(|id| key.with_id(id))
            && let Some(next) = store.get(&UNFINISHED, &next_key)
        {
            // It goes to the end of its queue, so that senders take turns.
            let turn = self.allocate_position();
            self.set_first_message(next_key, &next, turn);
        }
    }

    /// Replaces the stream's entry in the ready index, since `message` is now its first unclaimed one.
    fn set_first_message(&mut self, key: InboxKey, message: &InboxMessage, turn: u64) {
        let (InboxKey { agent, sender, id }, queue) = (key, &message.copy.queue);
        let turn = (message.state == State::Queued).then_some(turn);
        let stream = &mut self.streams.0[&StreamKey::new(key, message)];
        if let Some(previous_turn) = std::mem::replace(&mut stream.turn, turn) {
            self.ready.remove(&(agent, queue.clone(), previous_turn));
        }
        let Some(turn) = turn else { return };
        let ready = ReadyMessage { sender, id, accepted_at: message.copy.accepted_at };
        self.ready.insert((agent, queue.clone(), turn), ready);
        self.unused_queues.handle_ready_message(agent, message);
        self.consumers.notify_subscribers(agent, |subscribed| subscribed == queue);
    }
}
