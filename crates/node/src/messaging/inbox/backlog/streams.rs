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
use zoweave_protocol::{AgentId, MessageId, Name, Timestamp};
use zoweave_runtime::Store;

use crate::messaging::inbox::tables::{InboxKey, InboxMessage, State, UNFINISHED};

#[derive(Default)]
pub struct Streams {
    streams: HashMap<StreamKey, Stream>,
    /// The first message of each stream that can be claimed, by agent, queue and turn.
    ready: BTreeMap<(AgentId, Option<Name>, u64), ReadyMessage>,
    /// The counter for positions, ordinals and turns.
    next_position: u64,
}

struct ReadyMessage {
    sender: AgentId,
    id: MessageId,
    accepted_at: Timestamp,
}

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
    /// The key of the first unclaimed message in [`Streams::ready`], if it is ready.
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
    pub fn get_first_ready(&self, agent: AgentId, queue: &Option<Name>) -> Option<InboxKey> {
        let &ReadyMessage { sender, id, .. } = self.iter_ready(agent, queue).next()?;
        Some(InboxKey { agent, sender, id })
    }

    /// Returns when the node accepted each ready message of a queue.
    pub fn iter_arrival_times(
        &self,
        agent: AgentId,
        queue: &Option<Name>,
    ) -> impl Iterator<Item = Timestamp> {
        self.iter_ready(agent, queue).map(|message| message.accepted_at)
    }

    /// Returns when the node accepted the oldest message that waits for a consumer.
    pub fn find_oldest_accepted_at(&self) -> Option<Timestamp> {
        self.ready.values().map(|message| message.accepted_at).min()
    }

    pub(super) fn allocate_position(&mut self) -> u64 {
        self.next_position += 1;
        self.next_position - 1
    }

    /// Notes a row of an earlier process.
    pub(super) fn add_loaded_message(&mut self, key: InboxKey, message: &InboxMessage) {
        let last_position = message.position.max(message.ordinal).unwrap_or(0);
        self.next_position = self.next_position.max(last_position + 1);
        if let Some(ordinal) = message.ordinal.filter(|_| message.is_claimed()) {
            self.streams
                .entry(StreamKey::new(key, message))
                .or_default()
                .loaded
                .insert(ordinal, key.id);
        }
    }

    /// Adds a message that has an ordinal and no claim. Returns whether it is now ready.
    pub(super) fn add_message(&mut self, key: InboxKey, message: &InboxMessage) -> bool {
        let Some(ordinal) = message.ordinal.filter(|_| message.is_in_stream()) else {
            return false;
        };
        let stream = self.streams.entry(StreamKey::new(key, message)).or_default();
        if !message.blocks_successors() {
            stream.reserved.insert(ordinal, key.id);
            return false;
        }
        stream.unclaimed.insert(ordinal, key.id);
        stream.unclaimed.keys().next() == Some(&ordinal)
            && self.set_first_message(key, message, ordinal)
    }

    pub(super) fn remove_reserved(&mut self, key: InboxKey, message: &InboxMessage) {
        self.remove_entry(key, message, |stream, ordinal| stream.reserved.remove(&ordinal));
    }

    /// Returns the message that is ready instead.
    pub(super) fn remove_unclaimed(
        &mut self,
        store: &Store,
        key: InboxKey,
        message: &InboxMessage,
    ) -> Option<InboxMessage> {
        let (turn, next_id) = self.remove_entry(key, message, |stream, ordinal| {
            stream.unclaimed.remove(&ordinal)?;
            let (next_ordinal, next_id) = stream.unclaimed.first_key_value().unzip();
            let was_first = next_ordinal.is_none_or(|next| *next > ordinal);
            was_first.then(|| (stream.turn.take(), next_id.copied()))
        })?;
        if let Some(turn) = turn {
            self.ready.remove(&(key.agent, message.copy.queue.clone(), turn));
        }
        let next_key = key.with_id(next_id?);
        let next = store.get(&UNFINISHED, &next_key)?;
        // It goes to the end of its queue, so that senders take turns.
        let turn = self.allocate_position();
        self.set_first_message(next_key, &next, turn).then_some(next)
    }

    pub(super) fn add_unseen_claim(&mut self, key: InboxKey, message: &InboxMessage) {
        if let Some(ordinal) = message.ordinal {
            self.streams
                .entry(StreamKey::new(key, message))
                .or_default()
                .unseen
                .insert(ordinal, key.id);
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
        let stream = self.streams.get(&StreamKey::new(key, message));
        stream
            .and_then(|stream| stream.unclaimed.keys().next())
            .is_some_and(|first| Some(*first) < message.ordinal)
    }

    pub fn has_earlier_reserved(&self, key: InboxKey, message: &InboxMessage) -> bool {
        let stream = self.streams.get(&StreamKey::new(key, message));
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
        let stream = self.streams.get(&StreamKey::new(key, message))?;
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
    pub(super) fn find_unseen_claim(
        &self,
        key: InboxKey,
        message: &InboxMessage,
    ) -> Option<InboxKey> {
        let stream = self.streams.get(&StreamKey::new(key, message))?;
        stream.unseen.range(message.ordinal?..).next().map(|(_, id)| key.with_id(*id))
    }

    fn iter_ready(
        &self,
        agent: AgentId,
        queue: &Option<Name>,
    ) -> impl Iterator<Item = &ReadyMessage> {
        let range = (agent, queue.clone(), 0)..=(agent, queue.clone(), u64::MAX);
        self.ready.range(range).map(|(_, message)| message)
    }

    /// Replaces the stream's entry in the ready index, since `message` is now its first unclaimed one.
    /// Returns whether it is ready.
    fn set_first_message(&mut self, key: InboxKey, message: &InboxMessage, turn: u64) -> bool {
        let (InboxKey { agent, sender, id }, queue) = (key, &message.copy.queue);
        let turn = (message.state == State::Queued).then_some(turn);
        let stream = &mut self.streams[&StreamKey::new(key, message)];
        if let Some(previous_turn) = std::mem::replace(&mut stream.turn, turn) {
            self.ready.remove(&(agent, queue.clone(), previous_turn));
        }
        let Some(turn) = turn else { return false };
        let ready = ReadyMessage { sender, id, accepted_at: message.copy.accepted_at };
        self.ready.insert((agent, queue.clone(), turn), ready);
        true
    }

    /// Calls `remove` with the message's stream and ordinal, and deletes a stream that becomes empty.
    fn remove_entry<T>(
        &mut self,
        key: InboxKey,
        message: &InboxMessage,
        remove: impl FnOnce(&mut Stream, u64) -> Option<T>,
    ) -> Option<T> {
        let ordinal = message.ordinal?;
        let Entry::Occupied(mut entry) = self.streams.entry(StreamKey::new(key, message)) else {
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
