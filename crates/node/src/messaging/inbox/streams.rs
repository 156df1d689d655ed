//! Offers each stream's messages in the order of their ordinals.
//!
//! A message is in its stream's index from its ordinal to its first offer, and again once its claim
//! is released. Three rules keep the order, whatever ends or releases the messages between two others:
//!
//! 1. Only a stream's first unclaimed message is ready.
//! 2. An offer waits while an earlier message is a released claim, or a claim that may be unseen.
//! 3. A message that returns to its stream releases the later unseen claims.
//!
//! Each key of the sender has its own streams. A message whose key is revoked therefore blocks only
//! others that need a new copy too, and a message that its sender has lost blocks nothing.

use std::collections::BTreeMap;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::{AgentId, MessageId, Name};
use zoweave_runtime::Store;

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

/// All maps are by ordinal, and at least one has an entry.
#[derive(Default)]
struct Stream {
    unclaimed: BTreeMap<u64, MessageId>,
    /// The claims that this process made and has put in no response.
    unseen: BTreeMap<u64, MessageId>,
    /// The claims of an earlier process that this one has put in no response. They may be unseen.
    loaded: BTreeMap<u64, MessageId>,
    /// The updates that have left the stream for their owner. Only tasks' messages overtake them.
    reserved: BTreeMap<u64, MessageId>,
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

    pub fn add_loaded_claim(&mut self, key: InboxKey, message: &InboxMessage) {
        if let Some(ordinal) = message.ordinal.filter(|_| message.is_claimed()) {
            self.0.entry(StreamKey::new(key, message)).or_default().loaded.insert(ordinal, key.id);
        }
    }

    pub fn remove_unseen_claim(
        &mut self,
        key: InboxKey,
        message: &InboxMessage,
    ) -> Option<MessageId> {
        self.remove_entry(key, message, |stream, ordinal| {
            stream.unseen.remove(&ordinal).or(stream.loaded.remove(&ordinal))
        })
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

    pub fn has_earlier_reserved(&self, key: InboxKey, message: &InboxMessage) -> bool {
        let stream = self.0.get(&StreamKey::new(key, message));
        stream
            .and_then(|stream| stream.reserved.keys().next())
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
        let maps = [&stream.unseen, &stream.loaded, &stream.unclaimed];
        let [mut unseen, mut loaded, mut unclaimed] = maps.map(|messages| {
            messages.range(..message.ordinal.unwrap_or(u64::MAX)).map(|(_, id)| key.with_id(*id))
        });
        // A later copy can have moved a claim to another stream.
        let is_in_stream = |earlier: &_| {
            store.get(&UNFINISHED, earlier).is_some_and(|row| {
                row.is_claimed() && StreamKey::new(key, &row) == StreamKey::new(key, message)
            })
        };
        // Only a task's update is claimed before an earlier message, which it has then overtaken.
        let is_released =
            |key: &_| store.get(&UNFINISHED, key).is_some_and(|row| row.position.is_some());
        (unseen.next())
            .or_else(|| unclaimed.next().filter(is_released))
            .or_else(|| loaded.find(is_in_stream))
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
        let Stream { unclaimed, unseen, loaded, reserved, .. } = entry.get();
        if [unclaimed, unseen, loaded, reserved].into_iter().all(BTreeMap::is_empty) {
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
        self.unreported_releases.report_release(services, key, message);
        self.set_state(services.store_mut(), key, message, state);
        while let Some(later_key) = self.streams.find_unseen_claim(key, message) {
            let later = self.get_unfinished(services.store(), later_key);
            let Some(mut later) = later.filter(InboxMessage::is_claimed) else { break };
            self.vacate_task(services, later_key, &later);
            self.unreported_releases.report_release(services, later_key, &mut later);
            self.set_state(services.store_mut(), later_key, &mut later, State::Queued);
        }
    }

    pub(super) fn add_to_stream(&mut self, key: InboxKey, message: &InboxMessage) {
        let Some(ordinal) = message.ordinal.filter(|_| !message.is_claimed()) else { return };
        let stream = self.streams.0.entry(StreamKey::new(key, message)).or_default();
        if !message.blocks_successors() {
            stream.reserved.insert(ordinal, key.id);
            return;
        }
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
        if message.is_claimed() {
            return;
        }
        if !message.blocks_successors() {
            self.streams
                .remove_entry(key, message, |stream, ordinal| stream.reserved.remove(&ordinal));
            return self.handle_finished_lookup(key.sender);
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
