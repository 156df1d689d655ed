//! The rows of each task's transcript: the peer's messages, in the order in which readers get them.
//!
//! An entry only names its message. The inbox holds that until it is acknowledged, so unread entries
//! count toward the inbox's limits, and their sender's outcome stays `pending`. Entries are only
//! appended, so an index always means the same message.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zoweave_client::types::{IndexRange, TaskEnd, TranscriptPage};
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::{FailureReason, MessageId, SendId, TaskState, Timestamp};
use zoweave_runtime::store::{Account, AccountKind, Key};
use zoweave_runtime::{Store, Table};

use super::inputs::{INPUTS, InputSelector, QUESTIONS};
use super::{RETENTION, TASKS, Task, TaskKey, Tasks, get_request_send_id};
use crate::{Context, table_ids};

/// A task, and the send id of its request. That is [`SendId::MIN`] for a task of version 0.1 or 0.2.
pub type TranscriptKey = (TaskKey, SendId);

const HEADERS: Table<TranscriptKey, Header> = Table::new(table_ids::TRANSCRIPTS);
const ENTRIES: Table<(TranscriptKey, u64), Entry> = Table::new(table_ids::TRANSCRIPT_ENTRIES);
/// In run time.
pub(super) const EXPIRY: Table<(Timestamp, TranscriptKey), ()> =
    Table::new(table_ids::TRANSCRIPT_EXPIRY);

/// The most rows of one table that one pruning of a transcript deletes.
const PRUNING_ROW_COUNT: usize = 64;
/// A transcript lasts as long as its task, whose deadline a clock correction can move.
const PRUNING_RETRY_DELAY: Duration = Duration::from_mins(1);

pub struct Transcript {
    pub key: TranscriptKey,
    pub header: Header,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    /// Readers of the transcript take the peer's messages, and no consumer is offered them.
    pub has_readers: bool,
    pub entry_count: u64,
    /// The entries below it were in a page.
    pub offered_index: u64,
    /// The entries below it are acknowledged.
    pub read_index: u64,
    /// The inbox has applied the acknowledgements below it.
    pub settled_index: u64,
    /// The sequence number of the peer's key in its last message.
    pub peer_sequence_number: u32,
    /// The worker's latest attempt.
    pub attempt: u32,
    /// The index and the id of the worker's last question.
    pub last_question: Option<(u64, MessageId)>,
    /// The updates that are known to be missing before the next entry.
    pub lost_count: u64,
    /// The worker's latest attempt has sent a payload that is no question.
    has_output: bool,
    /// The number of this side's next update, and that of the peer's.
    next_own_number: u64,
    next_peer_number: u64,
    pub(super) selector: InputSelector,
    /// The end of a requester's task whose row a later task with its id has replaced.
    replaced_end: Option<(TaskState, Option<FailureReason>)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entry {
    pub id: MessageId,
    pub send_id: SendId,
    /// The attempt of the worker that sent the message, or for which it was selected.
    pub attempt: u32,
    /// The updates that are missing before this one.
    pub lost_count: u64,
    /// It starts an attempt that follows output of an earlier one.
    pub is_restart: bool,
    /// An acknowledgement does not finish this input, since a later attempt needs it too.
    pub is_replayable: bool,
    /// The last question up to and including this entry.
    last_question: Option<(u64, MessageId)>,
}

impl Transcript {
    pub fn build_key(store: &Store, task: TaskKey) -> TranscriptKey {
        (task, get_request_send_id(store, task).unwrap_or(SendId::MIN))
    }

    /// Returns the transcript of the stored task `task`, which may be empty.
    pub fn load(store: &Store, task: TaskKey) -> Self {
        let key = Self::build_key(store, task);
        let header = store.get(&HEADERS, &key);
        Self { key, header: header.unwrap_or_else(|| Header { attempt: 1, ..Header::default() }) }
    }

    pub fn exists(store: &Store, key: TranscriptKey) -> bool {
        store.contains(&HEADERS, &key)
    }

    pub(super) fn record_replacement(mut self, store: &mut Store, task: &Task) {
        self.header.replaced_end = Some((task.state, task.reason));
        if Self::exists(store, self.key) {
            self.save(store);
        }
    }

    /// Returns the page at `index` if a later task has replaced that of `key`, whose messages have expired.
    pub(super) fn read_replaced_page(
        store: &Store,
        key: TranscriptKey,
        index: Option<u64>,
    ) -> Option<TranscriptPage> {
        let header = store.get(&HEADERS, &key)?;
        let (state, reason) = header.replaced_end?;
        let index = index.unwrap_or(header.read_index);
        Some(TranscriptPage {
            lost_count: header.entry_count.saturating_sub(index),
            next_index: header.entry_count.max(index),
            end: Some(TaskEnd { state, reason }),
            ..TranscriptPage::default()
        })
    }

    pub fn save(&self, store: &mut Store) {
        store.put(&HEADERS, &self.key, &self.header);
    }

    /// A migration has no clock, so the first pruning determines the time of the deletion.
    pub fn schedule_migrated_pruning(&self, store: &mut Store) {
        store.put(&EXPIRY, &(Timestamp::default(), self.key), &());
    }

    pub fn get_entry(&self, store: &Store, index: u64) -> Option<Entry> {
        store.get(&ENTRIES, &(self.key, index))
    }

    /// Returns the last question in `range`.
    pub fn find_question(&self, store: &Store, range: IndexRange) -> Option<MessageId> {
        let last_index = range.end.min(self.header.entry_count).checked_sub(1)?;
        let (index, id) = self.get_entry(store, last_index)?.last_question?;
        (index >= range.start).then_some(id)
    }

    pub fn acknowledge_entries(&mut self, end_index: u64) {
        let header = &mut self.header;
        header.read_index = header.read_index.max(end_index.min(header.entry_count));
    }

    pub(super) fn next_own_number(&self) -> u64 {
        self.header.next_own_number
    }

    pub(super) fn record_own_update(&mut self) {
        self.header.next_own_number += 1;
    }

    /// Appends a worker's update at the requester. Its number reveals the updates that never arrived.
    pub fn append_update(
        &mut self,
        store: &mut Store,
        (id, send_id): (MessageId, SendId),
        part: TaskPart,
        has_content: bool,
    ) {
        let (header, mut is_restart) = (&mut self.header, false);
        if let TaskPart::NumberedUpdate { attempt, number, .. } = part {
            let missing_count = number.saturating_sub(header.next_peer_number);
            header.lost_count = header.lost_count.saturating_add(missing_count);
            header.next_peer_number = header.next_peer_number.max(number.saturating_add(1));
            if attempt > header.attempt {
                (header.attempt, is_restart) = (attempt, std::mem::take(&mut header.has_output));
            }
        }
        match part.state() {
            Some(state) if state.is_question() => {
                header.last_question = Some((header.entry_count, id));
            }
            None | Some(TaskState::Working) => header.has_output |= has_content,
            Some(_) => {}
        }
        let entry = Entry { is_restart, ..self.build_entry(id, send_id) };
        self.append_entry(store, entry);
    }

    pub fn build_entry(&self, id: MessageId, send_id: SendId) -> Entry {
        let Header { attempt, lost_count, last_question, .. } = self.header;
        let (is_restart, is_replayable) = (false, false);
        Entry { id, send_id, attempt, lost_count, is_restart, is_replayable, last_question }
    }

    pub fn append_entry(&mut self, store: &mut Store, entry: Entry) {
        insert_row(store, &ENTRIES, (self.key, self.header.entry_count), &entry);
        self.header.entry_count += 1;
        self.header.lost_count = 0;
    }
}

impl Tasks {
    /// Creates the transcript of a task whose request's send id is stored.
    pub fn create_transcript(&mut self, context: &mut Context, task: TaskKey, has_readers: bool) {
        let io = &mut context.io;
        let Some(deadline) = self.open.get(&task).map(|task| task.deadline) else { return };
        let mut transcript = Transcript::load(&io.store, task);
        transcript.header.has_readers = has_readers;
        transcript.save(&mut io.store);
        let retained_until = io.clock.compute_retention_deadline(deadline + RETENTION);
        self.transcript_expiry.insert(&mut io.store, retained_until, transcript.key);
        self.notify_readers(task);
    }

    pub(super) fn prune_transcripts(&mut self, context: &mut Context) {
        let io = &mut *context.io;
        for key @ (task, _) in self.transcript_expiry.pop_due_by_run_time(io) {
            let (store, now) = (&mut io.store, io.clock.run_time());
            if let Some(Task { deadline, .. }) = store.get(&TASKS, &task)
                && Transcript::build_key(store, task) == key
            {
                let retained_until = io.clock.compute_retention_deadline(deadline + RETENTION);
                let check_at = retained_until.max(now + PRUNING_RETRY_DELAY);
                self.transcript_expiry.insert(store, check_at, key);
                continue;
            }
            store.delete(&HEADERS, &key);
            let deleted_count = delete_rows(store, &ENTRIES, key)
                + delete_rows(store, &INPUTS, key)
                + delete_rows(store, &QUESTIONS, key);
            if deleted_count >= PRUNING_ROW_COUNT {
                self.transcript_expiry.insert_urgent(store, now, key);
            }
        }
    }
}

/// The account of all transcripts. It is below that of the inbox's finished messages, so a full share
/// stops the inbox from admitting the messages that would add to it.
pub fn build_transcripts_account() -> Account {
    Account::root().child(AccountKind("finished"), &()).child(AccountKind("tasks"), &())
}

fn build_rows_account() -> Account {
    build_transcripts_account().child(AccountKind("entries"), &())
}

/// Stores and charges a row that does not exist yet.
pub(super) fn insert_row<K: Key, V: Serialize>(
    store: &mut Store,
    table: &Table<(TranscriptKey, K), V>,
    key: (TranscriptKey, K),
    value: &V,
) {
    store.charge_account(&build_rows_account(), 0);
    store.put(table, &key, value);
}

fn delete_rows<K: Key, V: DeserializeOwned>(
    store: &mut Store,
    table: &Table<(TranscriptKey, K), V>,
    key: TranscriptKey,
) -> usize {
    let rows = store.scan_prefix(table, &key, PRUNING_ROW_COUNT);
    for (row_key, _) in &rows {
        store.release_account(&build_rows_account(), 0);
        store.delete(table, row_key);
    }
    rows.len()
}
