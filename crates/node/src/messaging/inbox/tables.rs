//! The inbox's rows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zoweave_client::types::{
    DEFAULT_LEASE_MS, DEFAULT_MAX_ATTEMPTS, DEFAULT_REDELIVER_DELAY_MS, TaskContext, TaskRole,
};
use zoweave_protocol::content::{MessageBody, TaskPart};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::expiry_chain::ExpiryChain;
use zoweave_protocol::{
    AgentId, EnvelopeHeader, Failure, FailureReason, HubId, MessageId, Name, SendId, TaskId,
    TaskState, Timestamp, Tip,
};
use zoweave_runtime::store::{Key, MAX_SMALL_ITEM_BYTES, StoreError};
use zoweave_runtime::{Store, Table};

use super::send_comparison::RecordedSend;
use super::stored_copy::EncodedCopy;
use super::stored_record::{HubNumber, StoredRecord};
use crate::messaging::retention_scan::ScanState;
use crate::messaging::tasks::{TaskKey, count_restarts};
use crate::table_ids;

pub(super) const UNFINISHED: Table<InboxKey, InboxMessage> =
    Table::new(table_ids::INBOX_UNFINISHED);
/// The bodies of all rows that hold an [`InboxMessage`], by [`InboxMessage::body_number`].
pub(super) const BODIES: Table<u64, StoredBody> = Table::new(table_ids::INBOX_BODIES);
/// Replaces the notice of a large row of [`BODIES`], which a full disk cannot write again.
pub(super) const LATER_NOTICES: Table<u64, Bytes> = Table::new(table_ids::INBOX_LATER_NOTICES);
/// The deduplication records.
pub(super) const FINISHED: Table<InboxKey, FinishedMessage> = Table::new(table_ids::INBOX_FINISHED);
/// Like all expiry indexes of the inbox, it is in run time.
pub(super) const EXPIRY: Table<(Timestamp, InboxKey), ()> = Table::new(table_ids::INBOX_EXPIRY);
pub(super) const RETENTION_SCAN: Table<(), ScanState> = Table::new(table_ids::INBOX_RETENTION_SCAN);
/// The latest `expires_at` of any pruned deduplication record.
pub(super) const PRUNED_UNTIL: Table<(), Timestamp> = Table::new(table_ids::INBOX_PRUNED_UNTIL);
/// The same for each hash bucket of pairs of agents.
pub(super) const PRUNED_UNTIL_BY_BUCKET: Table<u32, PrunedBucket> =
    Table::new(table_ids::INBOX_PRUNED_UNTIL_BY_BUCKET);
pub(super) const DEAD_LETTERS: Table<DeadLetterKey, StoredDeadLetter> =
    Table::new(table_ids::DEAD_LETTERS_BY_SEND);
pub(super) const DEAD_LETTER_EXPIRY: Table<(Timestamp, DeadLetterKey), ()> =
    Table::new(table_ids::DEAD_LETTER_EXPIRY_BY_SEND);
/// The copies that arrived under a superseded key. Each is in the state [`State::Stranded`].
pub(super) const SUPERSEDED_COPIES: Table<SupersededKey, InboxMessage> =
    Table::new(table_ids::INBOX_SUPERSEDED_COPIES);
pub(super) const SUPERSEDED_EXPIRY: Table<(Timestamp, SupersededKey), ()> =
    Table::new(table_ids::INBOX_SUPERSEDED_EXPIRY);
/// The unfinished messages that got an unverified dead letter while they were claimed.
pub(super) const REPORTED_CLAIMS: Table<InboxKey, ()> =
    Table::new(table_ids::INBOX_REPORTED_CLAIMS);
/// The body numbers of the dead letters that were retried with `skip_sender_check`.
pub(super) const UNCHECKED_RETRIES: Table<u64, ()> = Table::new(table_ids::UNCHECKED_RETRIES);
/// An agent's messages below this body number are dead letters, which a sweep has yet to move.
pub(super) const ABANDONED_BELOW: Table<AgentId, u64> =
    Table::new(table_ids::INBOX_ABANDONED_BELOW);
/// `None` reserves a task's updates for the next consumer that claims its request.
pub(super) const TASK_OWNERS: Table<TaskStream, Option<TaskOwner>> =
    Table::new(table_ids::TASK_OWNERS);
/// The finished messages that were a task's result or question, each with the run time of its deletion.
pub(super) const TASK_RESULTS: Table<ResultKey, (Timestamp, InboxMessage)> =
    Table::new(table_ids::RESULTS_BY_TASK);
pub(super) const TASK_RESULT_EXPIRY: Table<(Timestamp, ResultKey), ()> =
    Table::new(table_ids::RESULT_EXPIRY_BY_TASK);

/// The unfinished messages that a handler has retried or suspended.
pub(super) const POSTPONEMENTS: Table<InboxKey, Postponement> =
    Table::new(table_ids::INBOX_POSTPONEMENTS);
/// Is set in [`InboxMessage::failed_attempt_count`] once a handler has suspended the message's task.
/// That handler has acted on the message, but its attempt continues.
pub(super) const SUSPENSION_FLAG: u32 = 1 << 31;

/// The other finished messages of transcripts.
pub(super) const READ_UPDATES: Table<ReadUpdateKey, InboxMessage> =
    Table::new(table_ids::READ_UPDATES);
pub(super) const READ_UPDATE_EXPIRY: Table<(Timestamp, ReadUpdateKey), ()> =
    Table::new(table_ids::READ_UPDATE_EXPIRY);

/// Dead letters and results outlast their message's expiry, after which its id can be used again.
pub(super) type DeadLetterKey = (InboxKey, SendId);
pub(super) type ResultKey = (InboxKey, TaskId);
/// With the hash of the encoded [`MessageBody`], so that a forged body cannot displace the genuine one.
pub(super) type SupersededKey = (InboxKey, [u8; 32]);
pub(super) type ReadUpdateKey = (InboxKey, SendId);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct InboxKey {
    /// The recipient.
    pub agent: AgentId,
    pub sender: AgentId,
    pub id: MessageId,
}

/// The messages that one sender addresses to one task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskStream {
    pub(super) agent: AgentId,
    sender: AgentId,
    task: TaskId,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct TaskOwner {
    pub consumer: Name,
    pub lease: Lease,
    /// The consumer holds the request's claim, or has asked for the task. Either way, it might never
    /// claim the messages that precede an update.
    pub may_overtake: bool,
}

/// A message's reference to an earlier one in its stream.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Link {
    /// In a row, the nearest message that was missing or followed a gap.
    pub predecessor: Option<MessageId>,
    /// Of the sender's tip in the copy that named the predecessor.
    pub sender_sequence_number: u32,
    /// When the sender accepted that copy's send, or 0. The predecessor had not expired by then.
    pub accepted_at: Timestamp,
    /// Starts with `predecessor`, unless it is empty.
    pub expiry_chain: ExpiryChain,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct InboxMessage {
    pub body_number: u64,
    pub send: RecordedSend,
    /// How many releases of its claims have been reported to the session log.
    pub release_count: u8,
    /// The run time at which its first copy arrived. Absent if version 0.1 or 0.2 accepted it.
    pub arrival_run_time: Option<Timestamp>,
    /// For a task's request, the later of this node's and its hub's wall time at that arrival.
    pub arrival_wall_time: Option<Timestamp>,
    pub copy: AcceptedCopy,
    pub state: State,
    /// Orders a consumer's claims. It is assigned at the first claim.
    pub position: Option<u64>,
    /// Increases along the stream. Absent until all earlier messages have arrived.
    pub ordinal: Option<u64>,
    pub link: Link,
    /// Present once the message has had its effect on its task.
    pub task_context: Option<TaskContext>,
    pub recipient_sequence_number: u32,
    /// The session log must have it before any outcome: a later copy has extended its expiry, or a
    /// transcript's reader has acknowledged it without a claim.
    pub is_extended: bool,
    /// How many consumers may have acted on the message without acknowledging it. See
    /// [`SUSPENSION_FLAG`] and [`Self::count_failed_attempts`].
    pub failed_attempt_count: u32,
    /// Present for a retried dead letter. Its receipt had this reason.
    pub dead_letter_reason: Option<FailureReason>,
}

/// The fields that a later copy of the message replaces.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedCopy", into = "EncodedCopy")]
pub(super) struct AcceptedCopy {
    pub sender_hub: HubId,
    pub sender_tip: Tip,
    pub notice_issued_at: Timestamp,
    pub accepted_at: Timestamp,
    pub expires_at: Timestamp,
    pub queue: Option<Name>,
    /// Unverified. Each sender check verifies it.
    pub chain: Option<DelegationChain>,
    pub task: Option<TaskPart>,
    pub size_bytes: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum State {
    /// Waits for the earlier messages of its stream, or for a consumer.
    Queued,
    /// Waits for a copy under the sender's current key.
    AwaitingCopy,
    Claimed {
        consumer: Name,
        lease: Lease,
    },
    /// An update that waits for the consumer that owns its task.
    AwaitingOwner {
        has_left_stream: bool,
    },
    /// Waits for a timer, or for the next start.
    Delayed,
    /// As `AwaitingCopy`, but no copy is expected, so its queue does not count it. A dead letter with
    /// this state is unverified.
    Stranded {
        /// It has had an unverified dead letter, which its owner may have deleted.
        is_reported: bool,
    },
    /// An update that readers take from its task's transcript. It has left its stream.
    InTranscript(Progress),
    /// Has left its stream until its file is complete.
    AwaitingFile,
    /// A task's request that waits for its [`Postponement`]. It has left its stream.
    Suspended {
        has_timer: bool,
    },
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Postponement {
    /// How often the message was postponed. It distinguishes a repeated settlement from a new one.
    pub count: u32,
    /// In steady time. Absent while the message waits for its task's input.
    pub resume_at: Option<Timestamp>,
}

/// Each variant gets its outcome at least as early as those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Progress {
    Unread,
    /// An attempt has read this input, and a later attempt would get it too.
    Read,
    /// An attempt has skipped this answer, which a later attempt may still take.
    Skipped,
    /// The task has not accepted the update.
    Refused,
}

/// What happens to a consumer's claims when it stops calling.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Lease {
    pub duration_ms: u64,
    pub redeliver: bool,
    pub max_attempts: u32,
    pub redeliver_delay_ms: u64,
    pub owns_tasks: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct StoredBody {
    pub notice: Bytes,
    pub body: MessageBody,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "StoredRecord", into = "StoredRecord")]
pub(super) struct FinishedMessage {
    pub result: Result<(), Failure>,
    pub send: RecordedSend,
    pub release_count: u8,
    pub expires_at: Timestamp,
    /// In run time.
    pub retained_until: Timestamp,
    pub recipient_sequence_number: u32,
    /// As [`InboxMessage::is_extended`].
    pub is_extended: bool,
    /// A consumer held the message at its outcome, and it had overtaken no earlier one.
    pub was_claimed_in_order: bool,
    /// Names the message for which its successors must wait.
    pub link: Link,
    /// The message has failed after this side's application ended its task.
    pub follows_task_end: bool,
    /// The hub whose account is charged.
    pub sender_hub: HubNumber,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct StoredDeadLetter {
    pub reason: FailureReason,
    pub failed_at: Timestamp,
    /// In run time.
    pub retained_until: Timestamp,
    pub message: InboxMessage,
}

/// The latest expiries of a bucket's pruned records.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct PrunedBucket {
    /// The sender and its fence in the last pruned record.
    pub last_origin: Option<(AgentId, u32)>,
    pub last_origin_until: Timestamp,
    pub other_origins_until: Timestamp,
    /// Of the last pair that continued a stream after missing messages had expired.
    pub skipped: Option<SkippedMessages>,
}

/// Bounds the messages that a stream has skipped, which must not be offered if the clock is set back.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct SkippedMessages {
    pub sender: AgentId,
    pub accepted_until: Timestamp,
    pub expired_until: Timestamp,
}

impl InboxKey {
    pub const fn first_of(agent: AgentId) -> Self {
        Self { agent, sender: AgentId::MIN, id: MessageId::MIN }
    }

    pub const fn last_of(agent: AgentId) -> Self {
        Self { agent, sender: AgentId::MAX, id: MessageId::MAX }
    }

    /// Returns the key of another message between the same agents.
    pub fn with_id(self, id: MessageId) -> Self {
        Self { id, ..self }
    }

    pub fn to_task_stream(self, part: TaskPart) -> TaskStream {
        TaskStream::new((self.agent, part.compute_task_id(self.sender, self.id)), self.sender)
    }
}

impl TaskStream {
    pub fn new((agent, task): TaskKey, sender: AgentId) -> Self {
        Self { agent, sender, task }
    }

    pub(super) fn key(self) -> TaskKey {
        (self.agent, self.task)
    }

    /// Returns whether the message `id` still waits for a consumer.
    pub fn is_unclaimed(self, store: &Store, id: MessageId) -> bool {
        store
            .get(&UNFINISHED, &self.to_message_key(id))
            .is_some_and(|message| !message.is_claimed())
    }

    pub(super) fn to_message_key(self, id: MessageId) -> InboxKey {
        InboxKey { agent: self.agent, sender: self.sender, id }
    }
}

impl Key for TaskStream {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        (self.agent, self.sender, self.task).encode_key(buffer);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        Key::decode_key(bytes).map(|(agent, sender, task)| Self { agent, sender, task })
    }
}

impl Default for Lease {
    fn default() -> Self {
        Self {
            duration_ms: DEFAULT_LEASE_MS,
            redeliver: false,
            max_attempts: DEFAULT_MAX_ATTEMPTS,
            redeliver_delay_ms: DEFAULT_REDELIVER_DELAY_MS,
            owns_tasks: true,
        }
    }
}

impl Key for InboxKey {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        (self.agent, self.sender, self.id).encode_key(buffer);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        Key::decode_key(bytes).map(|(agent, sender, id)| Self { agent, sender, id })
    }
}

impl From<&EnvelopeHeader> for InboxKey {
    fn from(header: &EnvelopeHeader) -> Self {
        Self { agent: header.recipient, sender: header.sender, id: header.message_id }
    }
}

impl InboxMessage {
    pub fn new(body_number: u64, send: RecordedSend, copy: AcceptedCopy, link: Link) -> Self {
        Self {
            body_number,
            send,
            release_count: 0,
            arrival_run_time: None,
            arrival_wall_time: None,
            copy,
            state: State::Queued,
            position: None,
            ordinal: None,
            link,
            task_context: None,
            recipient_sequence_number: 0,
            is_extended: false,
            failed_attempt_count: 0,
            dead_letter_reason: None,
        }
    }

    /// Returns the `restart_count` with which the message is offered to the consumer of its claim.
    pub fn count_restarts(&self, store: &Store, key: InboxKey) -> u32 {
        let return_count = match (&self.state, self.task_context) {
            (State::Claimed { consumer, .. }, Some(task)) if task.role == TaskRole::Worker => {
                count_restarts(store, (key.agent, task.id), consumer)
            }
            _ => 0,
        };
        return_count.saturating_add(self.get_postponement(store, key).map_or(0, |row| row.count))
    }

    pub fn count_failed_attempts(&self) -> u32 {
        self.failed_attempt_count & !SUSPENSION_FLAG
    }

    pub fn get_postponement(&self, store: &Store, key: InboxKey) -> Option<Postponement> {
        (self.failed_attempt_count > 0).then(|| store.get(&POSTPONEMENTS, &key))?
    }

    /// Returns the task of a request that has opened it.
    pub fn get_opened_task(&self, key: InboxKey) -> Option<TaskStream> {
        let part = self.copy.task.filter(|part| !part.is_update() && self.task_context.is_some());
        part.map(|part| key.to_task_stream(part))
    }

    pub fn is_suspended(&self) -> bool {
        matches!(self.state, State::Suspended { .. })
    }

    pub fn blocks_successors(&self) -> bool {
        self.is_in_stream() && self.state != (State::AwaitingOwner { has_left_stream: true })
    }

    /// Whether the message's successors cannot have an ordinal yet.
    pub fn follows_gap(&self) -> bool {
        self.ordinal.is_none() || self.link.predecessor.is_some()
    }

    pub fn is_task_update(&self) -> bool {
        self.copy.task.is_some_and(|part| part.is_update())
    }

    /// The claim of a task's message changes the task, and that of a redelivered one can be exclusive.
    pub fn may_be_claimed_ahead(&self) -> bool {
        self.copy.task.is_none() && self.failed_attempt_count == 0
    }

    pub fn is_cancellation(&self) -> bool {
        self.copy.task.is_some_and(|part| part.state() == Some(TaskState::Canceled))
    }

    /// Returns whether another consumer's death under `lease` makes the message a dead letter.
    pub fn is_last_attempt(&self, lease: Lease) -> bool {
        self.count_failed_attempts() >= lease.max_attempts.saturating_sub(1)
    }

    pub fn is_stranded(&self) -> bool {
        matches!(self.state, State::Stranded { .. })
    }

    /// Whether an unverified dead letter may share the message's body.
    pub fn is_reported(&self) -> bool {
        self.state == State::Stranded { is_reported: true }
    }

    pub fn is_in_transcript(&self) -> bool {
        matches!(self.state, State::InTranscript(_))
    }

    /// Whether the message is in its stream's index once it has an ordinal.
    pub fn is_in_stream(&self) -> bool {
        !self.is_claimed()
            && !self.is_in_transcript()
            && self.state != State::AwaitingFile
            && !self.is_suspended()
    }

    pub fn is_claimed(&self) -> bool {
        matches!(self.state, State::Claimed { .. })
    }

    /// Returns the failure of a message that no consumer holds, as far as this state of the node knows.
    pub fn build_failure(&self, reason: FailureReason) -> Failure {
        // A requester can read an update from its transcript, without any consumer.
        let is_entry = self.task_context.is_some_and(|task| task.role == TaskRole::Requester);
        Failure { reason, may_have_been_processed: self.failed_attempt_count > 0 || is_entry }
    }
}

/// Returns `None` for an unreadable body, so no outcome may depend on it.
pub(super) fn read_body(store: &Store, message: &InboxMessage) -> Option<StoredBody> {
    try_read_body(store, message).ok()?
}

/// Returns `None` for a damaged body, and an error if a later read may succeed.
pub(super) fn try_read_body(
    store: &Store,
    message: &InboxMessage,
) -> Result<Option<StoredBody>, StoreError> {
    match store.get_deferred(&BODIES, &message.body_number).map(|value| value.load()).transpose() {
        Err(StoreError::Corrupt { .. }) => Ok(None),
        Ok(Some(StoredBody { notice, body })) if has_large_body(message) => {
            let notice = store.get(&LATER_NOTICES, &message.body_number).unwrap_or(notice);
            Ok(Some(StoredBody { notice, body }))
        }
        result => result,
    }
}

pub fn has_body(store: &Store, body_number: u64) -> bool {
    store.get_deferred(&BODIES, &body_number).is_some()
}

pub(super) fn delete_body(store: &mut Store, message: &InboxMessage) {
    store.delete(&BODIES, &message.body_number);
    if has_large_body(message) {
        store.delete(&LATER_NOTICES, &message.body_number);
    }
}

/// Only then can the message have a row in [`LATER_NOTICES`].
pub(super) fn has_large_body(message: &InboxMessage) -> bool {
    u64::from(message.copy.size_bytes) > MAX_SMALL_ITEM_BYTES
}
