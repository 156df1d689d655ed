//! The inbox's rows.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zoweave_client::types::TaskContext;
use zoweave_protocol::content::{MessageBody, TaskPart};
use zoweave_protocol::{AgentId, Failure, FailureReason, HubId, MessageId, Name, Timestamp, Tip};
use zoweave_runtime::Table;
use zoweave_runtime::store::Key;

use crate::table_ids;

pub(super) const UNFINISHED: Table<InboxKey, InboxMessage> =
    Table::new(table_ids::INBOX_UNFINISHED);
/// The bodies of unfinished messages and dead letters, by [`InboxMessage::body_number`].
pub(super) const BODIES: Table<u64, StoredBody> = Table::new(table_ids::INBOX_BODIES);
/// The deduplication records.
pub(super) const FINISHED: Table<InboxKey, FinishedMessage> = Table::new(table_ids::INBOX_FINISHED);
pub(super) const EXPIRY: Table<(Timestamp, InboxKey), ()> = Table::new(table_ids::INBOX_EXPIRY);
/// The latest `expires_at` of any pruned deduplication record.
pub(super) const PRUNED_UNTIL: Table<(), Timestamp> = Table::new(table_ids::INBOX_PRUNED_UNTIL);
pub(super) const DEAD_LETTERS: Table<InboxKey, StoredDeadLetter> =
    Table::new(table_ids::DEAD_LETTERS);
pub(super) const DEAD_LETTER_EXPIRY: Table<(Timestamp, InboxKey), ()> =
    Table::new(table_ids::DEAD_LETTER_EXPIRY);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct InboxKey {
    /// The recipient.
    pub agent: AgentId,
    pub sender: AgentId,
    pub id: MessageId,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct InboxMessage {
    pub body_number: u64,
    pub copy: AcceptedCopy,
    pub state: State,
    /// The position in its queue. It is assigned when the message first becomes ready, so it is
    /// above that of the predecessor, and senders take turns.
    pub position: Option<u64>,
    /// As the latest copy names it.
    pub predecessor: Option<MessageId>,
    /// The messages that are blocked on this one.
    pub successors: Vec<MessageId>,
    /// Present once the message has had its effect on its task.
    pub task_context: Option<TaskContext>,
    pub recipient_sequence_number: u32,
    /// A consumer may have acted on the message without acknowledging it.
    pub is_redelivered: bool,
    /// Present for a retried dead letter. Its sender was already told this reason.
    pub dead_letter_reason: Option<FailureReason>,
}

/// The fields that a later copy of the message replaces.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct AcceptedCopy {
    pub sender_hub: HubId,
    pub sender_tip: Tip,
    pub notice_issued_at: Timestamp,
    pub accepted_at: Timestamp,
    pub expires_at: Timestamp,
    pub queue: Option<Name>,
    pub task: Option<TaskPart>,
    pub size_bytes: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum State {
    /// Waits for a recorded message to be claimed or to finish.
    AwaitingPredecessor(MessageId),
    /// Waits for a message of which the inbox has no record.
    AwaitingUnknownPredecessor(MessageId),
    /// Waits for a copy under the sender's current key.
    AwaitingCopy,
    Ready,
    Claimed {
        consumer: Name,
        lease: Lease,
    },
}

/// What happens to a consumer's claims when it stops calling.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Lease {
    pub duration_ms: u64,
    pub redeliver: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct StoredBody {
    pub notice: Bytes,
    pub body: MessageBody,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct FinishedMessage {
    pub result: Result<(), Failure>,
    pub expires_at: Timestamp,
    pub recipient_sequence_number: u32,
    /// The message failed while it waited for this one, so its successors must wait for it too.
    pub awaited_predecessor: Option<MessageId>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct StoredDeadLetter {
    pub reason: FailureReason,
    pub failed_at: Timestamp,
    pub message: InboxMessage,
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
}

impl Key for InboxKey {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        (self.agent, self.sender, self.id).encode_key(buffer);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        Key::decode_key(bytes).map(|(agent, sender, id)| Self { agent, sender, id })
    }
}

impl InboxMessage {
    pub fn blocks_successors(&self) -> bool {
        !self.is_claimed() && self.dead_letter_reason.is_none()
    }

    pub fn is_claimed(&self) -> bool {
        matches!(self.state, State::Claimed { .. })
    }

    /// Returns the failure of a message that no consumer holds, as far as this state of the node knows.
    pub fn build_failure(&self, reason: FailureReason) -> Failure {
        Failure { reason, may_have_been_processed: self.is_redelivered }
    }
}

impl State {
    pub fn awaited_predecessor(&self) -> Option<MessageId> {
        match self {
            Self::AwaitingPredecessor(id) | Self::AwaitingUnknownPredecessor(id) => Some(*id),
            _ => None,
        }
    }
}
