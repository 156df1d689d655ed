//! A stream is the pending messages from one agent to one queue of one recipient, in order.
//!
//! The messages form a doubly linked list in the store. Memory holds only the list's ends and a
//! cursor, so a backlog costs no memory, and resending it is one assignment to the cursor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::expiry_chain::ExpiryChain;
use zoweave_protocol::{AgentId, HubId, Instant, MessageId, Name, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::Backoff;

use super::credit::StreamCredit;
use super::inspection::Diagnosis;
use super::send_records::StreamRecords;
use super::tables::{OutboxKey, PENDING, PendingMessage, Rank};
use crate::messaging::transport::{Path, TrafficClass};
use crate::messaging::usage::Usage;

/// How many messages one timeout probes for, after a probe has found a loss.
const MAX_PROBE_COUNT: u32 = 4096;
/// Bounds the memory of a stream. Beyond it, the whole stream is resent.
const MAX_SINGLE_RESEND_COUNT: u64 = 4096;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct StreamKey {
    pub agent: AgentId,
    pub recipient: AgentId,
    pub queue: Option<Name>,
}

/// A recipient, and one of its queues.
pub(super) type QueueKey = (AgentId, Option<Name>);

impl StreamKey {
    pub fn to_queue_key(&self) -> QueueKey {
        (self.recipient, self.queue.clone())
    }
}

#[derive(Debug, Default)]
pub(super) struct Stream {
    pub head: Option<MessageId>,
    pub tail: Option<MessageId>,
    pub usage: Usage,
    /// The next message to transmit. All later ones follow it.
    cursor: Option<MessageId>,
    /// The cursor has passed the messages up to this rank.
    passed_rank: Rank,
    /// Messages before the cursor to transmit again.
    single_resends: VecDeque<MessageId>,
    /// The next message to probe for, and how many more follow it before the tail's probe.
    probe_cursor: Option<(MessageId, u32)>,
    /// The endorsed messages to probe for, because their recipient lacks their bodies.
    body_probes: VecDeque<MessageId>,
    /// Present while the stream has a turn to come, with the path for which it waits if that is known.
    turn: Option<Option<Path>>,
    /// The stream transmits nothing until its timer fires.
    pub is_delayed: bool,
    pub credit: StreamCredit,
    /// The recipient's hub at the last transmission, or else the hint in its address.
    pub hub: Option<HubId>,
    /// The other hubs that the addresses of its messages have named.
    pub other_hub_hints: BTreeSet<HubId>,
    /// The oldest notice among the latest copies of the messages before the cursor, or older.
    pub notice_issued_at: Option<Timestamp>,
    /// The last outcome or timeout, or else the first transmission since the last rewind.
    pub awaited_since: Option<Instant>,
    /// Timeouts and delayed resends since the last receipt of an outcome.
    pub timeouts: Backoff,
    pub delays: Backoff,
    /// The timeouts among those whose probes found a loss.
    pub losses: Backoff,
    /// One of the last probes found a lost message or receipt, so others are probably lost too.
    pub is_loss_suspected: bool,
    /// With the time at which it was first seen.
    pub diagnosis: Option<(Diagnosis, Instant)>,
    /// The last of the consecutive messages that probes have found claimed, and its rank.
    last_claimed: Option<(MessageId, Rank)>,
    /// When an operator's query last caused probes.
    pub inspected_at: Instant,
    /// Saves operators' queries a read, until the head changes.
    pub head_created_at: Option<Timestamp>,
    pub records: StreamRecords,
    /// The chains of the messages after an inserted one may lack it.
    pub has_inserted_message: bool,
    /// Where the search for the next insertion starts.
    last_inserted: Option<MessageId>,
}

impl Stream {
    pub fn get_previous(&self, id: MessageId, message: &PendingMessage) -> Option<MessageId> {
        message.previous.filter(|_| self.head != Some(id))
    }

    pub fn get_next(&self, id: MessageId, message: &PendingMessage) -> Option<MessageId> {
        message.next.filter(|_| self.tail != Some(id))
    }

    pub fn has_work(&self) -> bool {
        self.has_due_message() || self.has_due_probe()
    }

    fn has_due_message(&self) -> bool {
        self.cursor.is_some() || !self.single_resends.is_empty()
    }

    pub fn has_passed(&self, message: &PendingMessage) -> bool {
        message.get_rank() <= self.passed_rank
    }

    pub fn has_due_probe(&self) -> bool {
        self.probe_cursor.is_some() || !self.body_probes.is_empty()
    }

    pub fn request_body_probe(&mut self, id: MessageId) {
        if (self.body_probes.len() as u64) < self.usage.message_count {
            self.body_probes.push_back(id);
        }
    }

    pub fn pop_body_probe(&mut self) -> Option<MessageId> {
        self.body_probes.pop_front()
    }

    /// Probes for the head, whose loss blocks all others, and for the tail, whose loss no later
    /// message reveals.
    pub fn start_probes(&mut self) {
        let further_count =
            if std::mem::take(&mut self.is_loss_suspected) { MAX_PROBE_COUNT } else { 0 };
        self.probe_cursor = self.head.map(|head| (head, further_count));
    }

    pub fn is_known_as_claimed(&self, message: &PendingMessage) -> bool {
        self.last_claimed.is_some_and(|(_, rank)| message.get_rank() <= rank)
    }

    /// Notes a probe's answer. After a claimed message it probes for the next one that may be claimed.
    pub fn record_claim_state(
        &mut self,
        store: &Store,
        (agent, id): OutboxKey,
        message: &PendingMessage,
        is_claimed: bool,
    ) {
        if !is_claimed {
            self.last_claimed.take_if(|(_, rank)| message.get_rank() <= *rank);
            return;
        }
        self.last_claimed.take_if(|(last, _)| !store.contains(&PENDING, &(agent, *last)));
        let previous = self.get_previous(id, message);
        // Claims follow the stream's order, except that a task's update can overtake.
        let is_in_order = !message.task.is_some_and(|part| part.is_update())
            || previous
                .is_none_or(|previous| self.last_claimed.is_some_and(|(id, _)| id == previous));
        if is_in_order && !self.is_known_as_claimed(message) {
            self.last_claimed = Some((id, message.get_rank()));
        } else if previous.is_some() {
            return;
        }
        let next = self
            .last_claimed
            .and_then(|(id, _)| self.get_next(id, &store.get(&PENDING, &(agent, id))?));
        self.probe_cursor = self.probe_cursor.or(next.map(|id| (id, 0)));
    }

    /// Returns the next transmitted message to probe for.
    pub fn pop_probe(
        &mut self,
        store: &Store,
        agent: AgentId,
    ) -> Option<(MessageId, PendingMessage)> {
        let (id, further_count) = self.probe_cursor.take()?;
        let message =
            store.get(&PENDING, &(agent, id)).filter(|message| self.has_passed(message))?;
        self.probe_cursor = self.get_next(id, &message).and_then(|next| match further_count {
            0 => Some((self.tail?, 0)),
            _ => Some((next, further_count - 1)),
        });
        Some((id, message))
    }

    /// Counts a message of the stream that is new or was loaded from the store.
    pub fn register_message(&mut self, message: &PendingMessage) {
        self.usage.add_message(message.size_bytes);
        self.hub = self.hub.or(message.hub_hint);
        self.other_hub_hints.extend(message.hub_hint.filter(|hint| Some(*hint) != self.hub));
    }

    /// Stores `message` as the stream's tail.
    pub fn append(&mut self, store: &mut Store, key: OutboxKey, mut message: PendingMessage) {
        let (agent, id) = key;
        message.previous = self.tail.replace(id);
        let mut chain = ExpiryChain::default();
        if let Some(previous_id) = message.previous {
            update_message(store, (agent, previous_id), |previous| {
                (previous.next, chain) = (Some(id), get_successor_chain(previous_id, previous));
            });
        }
        message.successor_chain = chain.prepend_message(id, message.expires_at);
        if self.head.is_none() {
            (self.head, self.head_created_at) = (Some(id), message.created_at);
        }
        self.cursor.get_or_insert(id);
        self.register_message(&message);
        store.put(&PENDING, &key, &message);
    }

    /// Stores `message` in the order of its rank, and returns its row. The stream then starts again.
    pub fn insert(
        &mut self,
        store: &mut Store,
        key @ (agent, id): OutboxKey,
        mut message: PendingMessage,
    ) -> PendingMessage {
        let read = |id: Option<MessageId>| {
            id.and_then(|id| Some((id, store.get(&PENDING, &(agent, id))?)))
        };
        let is_earlier = |other: &PendingMessage| other.get_rank() < message.get_rank();
        let mut previous = read(self.last_inserted.or(self.tail));
        while let Some((id, later)) = previous.take_if(|(_, other)| !is_earlier(other)) {
            previous = read(self.get_previous(id, &later));
        }
        let mut next = previous.as_ref().map_or(self.head, |(id, other)| self.get_next(*id, other));
        while let Some((id, earlier)) = read(next).filter(|(_, other)| is_earlier(other)) {
            next = self.get_next(id, &earlier);
            previous = Some((id, earlier));
        }

        let chain = previous.as_ref().map(|(id, other)| get_successor_chain(*id, other));
        message.successor_chain = chain.unwrap_or_default().prepend_message(id, message.expires_at);
        (message.previous, message.next) = (previous.map(|(id, _)| id), next);
        match message.previous {
            Some(previous) => {
                update_message(store, (agent, previous), |other| other.next = Some(id))
            }
            None => (self.head, self.head_created_at) = (Some(id), message.created_at),
        }
        match next {
            Some(next) => update_message(store, (agent, next), |other| other.previous = Some(id)),
            None => self.tail = Some(id),
        }
        (self.last_inserted, self.has_inserted_message) = (Some(id), true);
        self.register_message(&message);
        self.rewind();
        store.put(&PENDING, &key, &message);
        message
    }

    /// Removes the finished messages from the chain of `message`. They get no copy under a later key,
    /// so the recipient would wait for them. A pass of the cursor thereby rebuilds all later chains.
    pub fn rebuild_chain(&self, store: &mut Store, key: OutboxKey, message: &mut PendingMessage) {
        let ((agent, id), stored) = (key, message.successor_chain);
        let Some((_, expires_at)) = stored
            .get_first()
            .filter(|_| stored.has_several_elements() || self.has_inserted_message)
        else {
            return;
        };
        let previous_chain = self.get_previous(id, message).and_then(|previous_id| {
            Some(get_successor_chain(previous_id, &store.get(&PENDING, &(agent, previous_id))?))
        });
        message.successor_chain =
            previous_chain.unwrap_or_default().prepend_message(id, expires_at);
        if message.successor_chain != stored {
            store.put(&PENDING, &key, message);
        }
    }

    /// Deletes `message`, which must be the row as it is stored now.
    pub fn remove(&mut self, store: &mut Store, key: OutboxKey, message: &PendingMessage) {
        let (agent, id) = key;
        let (previous, next) = (self.get_previous(id, message), self.get_next(id, message));
        if let (Some(previous_id), Some(next_id)) = (previous, next) {
            update_message(store, (agent, previous_id), |message| message.next = next);
            update_message(store, (agent, next_id), |message| message.previous = previous);
        }
        if previous.is_none() {
            (self.head, self.head_created_at) = (next, None);
        }
        if next.is_none() {
            self.tail = previous;
        }
        if self.cursor == Some(id) {
            self.cursor = next;
        }
        if self.records.cursor == Some(id) {
            self.records.cursor = next;
        }
        self.last_inserted.take_if(|inserted| *inserted == id);
        self.usage.remove_message(message.size_bytes);
        store.delete(&PENDING, &key);
    }

    /// Returns the next message to transmit.
    pub fn peek_next(
        &mut self,
        store: &Store,
        agent: AgentId,
    ) -> Option<(MessageId, PendingMessage)> {
        while let Some(&id) = self.single_resends.front() {
            if let Some(message) = store.get(&PENDING, &(agent, id)) {
                return Some((id, message));
            }
            self.single_resends.pop_front();
        }
        let id = self.cursor?;
        Some((id, store.get(&PENDING, &(agent, id))?))
    }

    /// Moves past the message that [`Stream::peek_next`] has just returned.
    pub fn pass_message(&mut self, id: MessageId, message: &PendingMessage) {
        if self.single_resends.pop_front().is_none() {
            (self.cursor, self.passed_rank) = (self.get_next(id, message), message.get_rank());
        }
    }

    /// Resends every message.
    pub fn rewind(&mut self) {
        self.cursor = self.head;
        self.passed_rank = Rank::default();
        self.single_resends.clear();
        self.probe_cursor = None;
        self.notice_issued_at = None;
        self.awaited_since = None;
    }

    /// Stops waiting for a path, because the stream may have to take another.
    pub fn leave_path(&mut self) {
        self.turn.take_if(|path| path.is_some());
    }

    /// Resends `message` and all later ones.
    pub fn rewind_to(&mut self, id: MessageId, message: &PendingMessage) {
        if self.has_passed(message) {
            self.cursor = Some(id);
            self.passed_rank = (message.get_timestamp(), message.position - 1);
        }
    }

    /// Resends the message that names `message` as its predecessor.
    pub fn resend_successor(
        &mut self,
        store: &Store,
        (agent, id): OutboxKey,
        message: &PendingMessage,
    ) {
        if let Some(next) = self.get_next(id, message)
            && store.get(&PENDING, &(agent, next)).is_some_and(|next| self.has_passed(&next))
        {
            self.resend_message(next);
        }
    }

    /// Resends one message that the cursor has passed.
    pub fn resend_message(&mut self, id: MessageId) {
        if self.single_resends.len() as u64 >= self.usage.message_count.min(MAX_SINGLE_RESEND_COUNT)
        {
            self.rewind();
        } else {
            self.single_resends.push_back(id);
        }
    }
}

/// The expiries before a message of an earlier store format are unknown.
fn get_successor_chain(id: MessageId, message: &PendingMessage) -> ExpiryChain {
    match message.successor_chain.get_first() {
        Some(_) => message.successor_chain,
        None => ExpiryChain::default().prepend_message(id, Timestamp(u64::MAX)),
    }
}

fn update_message(store: &mut Store, key: OutboxKey, update: impl FnOnce(&mut PendingMessage)) {
    if let Some(mut message) = store.get(&PENDING, &key) {
        update(&mut message);
        store.put(&PENDING, &key, &message);
    }
}

/// The streams that have a pending message, and the order in which they transmit.
#[derive(Default)]
pub(super) struct Streams {
    by_key: BTreeMap<StreamKey, Box<Stream>>,
    /// Each key as its recipient, agent and queue.
    by_recipient: BTreeSet<(AgentId, AgentId, Option<Name>)>,
    /// By the path for which the stream waits, or `None` if that is not yet known. No list is empty.
    /// An entry is obsolete if the stream's `turn` differs.
    scheduled: HashMap<Option<Path>, VecDeque<StreamKey>>,
}

impl Streams {
    pub fn iter(&self) -> impl Iterator<Item = (&StreamKey, &Stream)> {
        self.by_key.iter().map(|(key, stream)| (key, stream.as_ref()))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&StreamKey, &mut Stream)> {
        self.by_key.iter_mut().map(|(key, stream)| (key, stream.as_mut()))
    }

    pub fn len(&self) -> usize {
        self.by_key.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    /// Counts the streams that wait for a path to `hub`, to transmit a message.
    pub fn count_waiting(&self, hub: HubId) -> usize {
        let is_match = |path: Path| path.recipient_hub == hub && path.class != TrafficClass::Probe;
        let lists = self.scheduled.iter().filter(|(path, _)| path.is_some_and(is_match));
        lists.map(|(_, keys)| keys.len()).sum()
    }

    pub fn get(&self, key: &StreamKey) -> Option<&Stream> {
        self.by_key.get(key).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, key: &StreamKey) -> Option<&mut Stream> {
        self.by_key.get_mut(key).map(Box::as_mut)
    }

    pub fn get_or_create(&mut self, key: &StreamKey) -> &mut Stream {
        self.by_key.entry(key.clone()).or_insert_with(|| {
            self.by_recipient.insert((key.recipient, key.agent, key.queue.clone()));
            Box::default()
        })
    }

    pub fn remove(&mut self, key: &StreamKey) {
        self.by_key.remove(key);
        self.by_recipient.remove(&(key.recipient, key.agent, key.queue.clone()));
    }

    /// Gives the stream a turn to transmit, if it has anything to transmit.
    pub fn schedule(&mut self, key: &StreamKey) {
        self.schedule_on_path(key, None);
    }

    pub fn schedule_on_path(&mut self, key: &StreamKey, path: Option<Path>) {
        let is_probe =
            |path: Option<Path>| path.is_some_and(|path| path.class == TrafficClass::Probe);
        if let Some(stream) = self.by_key.get_mut(key)
            && stream.has_work()
            && !stream.is_delayed
            // A message does not wait behind other streams' probes.
            && stream.turn.is_none_or(|awaited| is_probe(awaited) && stream.has_due_message())
        {
            stream.turn = Some(path);
            self.scheduled.entry(path).or_default().push_back(key.clone());
        }
    }

    pub fn iter_awaited_paths(&self) -> impl Iterator<Item = Option<Path>> {
        self.scheduled.keys().copied()
    }

    pub fn is_awaited(&self, path: Option<Path>) -> bool {
        self.scheduled.contains_key(&path)
    }

    /// Removes the first entry for `path`, and returns it unless it is obsolete.
    pub fn pop_scheduled(&mut self, path: Option<Path>) -> Option<StreamKey> {
        let keys = self.scheduled.get_mut(&path)?;
        let key = keys.pop_front()?;
        if keys.is_empty() {
            self.scheduled.swap_remove(&path);
        }
        self.by_key.get_mut(&key)?.turn.take_if(|awaited| *awaited == path).map(|_| key)
    }

    pub fn list_matching(&self, is_match: impl Fn(&Stream) -> bool) -> Vec<StreamKey> {
        let matches = self.by_key.iter().filter(|(_, stream)| is_match(stream));
        matches.map(|(key, _)| key.clone()).collect()
    }

    pub fn list_from_agent(&self, agent: AgentId) -> Vec<StreamKey> {
        let first = StreamKey { agent, recipient: AgentId::MIN, queue: None };
        let keys = self.by_key.range(first..).map(|(key, _)| key);
        keys.take_while(|key| key.agent == agent).cloned().collect()
    }

    pub fn count_pending(&self, (recipient, queue): &QueueKey) -> u64 {
        let keys = self.list_to_recipient(*recipient).into_iter().filter(|key| key.queue == *queue);
        keys.map(|key| self.by_key[&key].usage.message_count).sum()
    }

    pub fn list_to_recipient(&self, recipient: AgentId) -> Vec<StreamKey> {
        self.by_recipient
            .range((recipient, AgentId::MIN, None)..)
            .take_while(|(key_recipient, ..)| *key_recipient == recipient)
            .map(|(_, agent, queue)| StreamKey { agent: *agent, recipient, queue: queue.clone() })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    const AGENT: AgentId = AgentId::MIN;

    fn create_message(position: u64) -> PendingMessage {
        PendingMessage {
            change_marker_expiry: Timestamp(0),
            position,
            recipient: AgentId::MAX,
            hub_hint: None,
            queue: None,
            expires_at: Timestamp(0),
            size_bytes: 1,
            fingerprint: 0,
            previous: None,
            next: None,
            recipient_sequence_number: None,
            min_recipient_sequence_number: 0,
            is_retry: false,
            task: None,
            created_at: None,
            is_expiry_lowered: false,
            run_time_expiry: Timestamp(0),
            sender_fence: 0,
            token_digest: None,
            send: None,
            is_expiry_unverified: false,
            successor_chain: ExpiryChain::default(),
        }
    }

    proptest! {
        /// `None` appends a message, and `Some` removes one.
        #[test]
        fn predecessor_is_the_latest_earlier_pending_message(
            operations in prop::collection::vec(prop::option::weighted(0.4, any::<Index>()), 1..40),
        ) {
            let (store, mut stream) = (&mut Store::in_memory(), Stream::default());
            let mut expected = Vec::new();
            for (position, operation) in (1..).zip(operations) {
                if let Some(index) = operation.filter(|_| !expected.is_empty()) {
                    let key = (AGENT, expected.remove(index.index(expected.len())));
                    let message = store.get(&PENDING, &key).unwrap();
                    stream.remove(store, key, &message);
                } else {
                    let id = MessageId([position; 16]);
                    stream.append(store, (AGENT, id), create_message(position.into()));
                    expected.push(id);
                }

                stream.rewind();
                let mut actual = Vec::new();
                while let Some((id, message)) = stream.peek_next(store, AGENT) {
                    stream.pass_message(id, &message);
                    prop_assert_eq!(stream.get_previous(id, &message), actual.last().copied());
                    actual.push(id);
                }
                prop_assert_eq!(&actual, &expected);
            }
        }
    }
}
