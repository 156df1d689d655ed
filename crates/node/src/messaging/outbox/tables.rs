//! The outbox's rows.

use serde::{Deserialize, Serialize};
use zoweave_client::types::MessageTimes;
use zoweave_protocol::content::{MessageBody, RecipientTimes, TaskPart};
use zoweave_protocol::expiry_chain::ExpiryChain;
use zoweave_protocol::receipt_token::TokenDigest;
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::{
    AgentId, EnvelopeKey, EnvelopeKind, Failure, HubId, MessageId, Name, TaskId, Timestamp,
};
use zoweave_runtime::{Store, Table};

use super::expiration::MIN_OUTCOME_RETENTION;
use super::stored_outcome::StoredOutcome;
use super::stream::StreamKey;
use crate::messaging::expiry::ExpiryTime;
use crate::messaging::retention_scan::ScanState;
use crate::messaging::tasks::{TaskKey, has_other_request};
use crate::table_ids;

/// A message's sender and id.
pub type OutboxKey = (AgentId, MessageId);

/// A message's timestamp and position. It increases along a stream.
pub(super) type Rank = (u64, u64);

pub(super) const PENDING: Table<OutboxKey, PendingMessage> = Table::new(table_ids::OUTBOX_PENDING);
/// By [`PendingMessage::position`].
pub(super) const BODIES: Table<u64, MessageBody> = Table::new(table_ids::OUTBOX_BODIES);
pub(super) const FINISHED: Table<OutboxKey, FinishedMessage> =
    Table::new(table_ids::OUTBOX_FINISHED);
pub(super) const EXPIRY: Table<(Timestamp, OutboxKey), ()> = Table::new(table_ids::OUTBOX_EXPIRY);
/// Has an entry only where the one in [`EXPIRY`] is too late for a message or too early for its outcome.
pub(super) const RUN_TIME_EXPIRY: Table<(Timestamp, OutboxKey), ()> =
    Table::new(table_ids::OUTBOX_RUN_TIME_EXPIRY);
pub(super) const RETENTION_SCAN: Table<(), ScanState> =
    Table::new(table_ids::OUTBOX_RETENTION_SCAN);
pub(super) const EXPIRY_CUTOFFS: Table<(), Vec<ExpiryCutoff>> =
    Table::new(table_ids::OUTBOX_EXPIRY_CUTOFFS);
pub(super) const QUEUE_TAG_SECRET: Table<(), [u8; 32]> =
    Table::new(table_ids::OUTBOX_QUEUE_TAG_SECRET);
/// The run time until which an agent's retry may repeat a send that an undetected restore erased.
/// Only version 0.2 wrote these rows.
pub(super) const UNDETECTED_LOSSES: Table<AgentId, Timestamp> =
    Table::new(table_ids::OUTBOX_UNDETECTED_LOSSES);
/// The latest reading of a hub's wall clock, and the run time at which it arrived.
pub(super) const HUB_TIME: Table<(), ExpiryTime> = Table::new(table_ids::OUTBOX_HUB_TIME);
/// The run time at which each agent last recovered.
pub(super) const RECOVERIES: Table<AgentId, Timestamp> = Table::new(table_ids::OUTBOX_RECOVERIES);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct PendingMessage {
    /// Increases in the order in which the outbox stored its pending messages. It is at least 1.
    pub position: u64,
    pub recipient: AgentId,
    pub hub_hint: Option<HubId>,
    pub queue: Option<Name>,
    pub expires_at: Timestamp,
    pub size_bytes: u32,
    /// The checksum that stands for the content digest if `send` is absent, and otherwise 0.
    pub fingerprint: u32,
    /// The neighbors in the stream. Read them through [`super::stream::Stream`], since the
    /// `previous` of its head and the `next` of its tail are not kept up to date.
    pub previous: Option<MessageId>,
    pub next: Option<MessageId>,
    /// The recipient's pinned sequence number when the message was created, or 0. No copy from any
    /// process can have been sealed to an earlier key.
    pub min_recipient_sequence_number: u32,
    /// Set in the commit of the first transmission, with the sequence numbers in `task`.
    pub recipient_sequence_number: Option<u32>,
    /// The application said that an earlier call may have reached the node.
    pub is_retry: bool,
    pub task: Option<TaskPart>,
    /// Absent for a message of store format 1.
    pub created_at: Option<Timestamp>,
    /// A copy with a later `expires_at` may exist, because the clock was ahead at the creation.
    pub is_expiry_lowered: bool,
    /// The run time at which the lifetime has passed, whatever the wall clock read at the creation.
    pub run_time_expiry: Timestamp,
    /// The sender's fence at the creation.
    pub sender_fence: u32,
    /// Set in the commit of the first transmission, whose copy has the token.
    pub token_digest: Option<TokenDigest>,
    /// Absent for a message of store format 1 or 2.
    pub send: Option<SendIdentity>,
    /// Hubs may have refused `expires_at` at the creation, so any state of the node may lower it.
    pub is_expiry_unverified: bool,
    /// The chain that its successor carries. Empty for a message of store format 1 or 2.
    pub successor_chain: ExpiryChain,
    /// The expiry of the marker that a state logs before it lowers or fails a message with
    /// `is_expiry_unverified`, and 0 for other messages. Hubs accept it whatever the node's clock read.
    pub change_marker_expiry: Timestamp,
}

/// The pending messages below `end_position` whose deadline has passed at `time` have expired.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct ExpiryCutoff {
    pub time: ExpiryTime,
    pub end_position: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredOutcome", into = "StoredOutcome")]
pub(super) struct FinishedMessage {
    pub result: Result<(), Failure>,
    pub recipient: AgentId,
    pub expires_at: Timestamp,
    pub finished_at: Timestamp,
    pub fingerprint: u32,
    pub task: Option<TaskId>,
    /// In run time.
    pub retained_until: Timestamp,
    pub send: Option<SendIdentity>,
    pub times: Option<RecipientTimes>,
}

impl FinishedMessage {
    pub fn describe_times(&self) -> MessageTimes {
        let add_delay = |delay_ms: u32| {
            Some(Timestamp(self.times?.arrived_at.0.saturating_add(delay_ms.into())))
        };
        MessageTimes {
            accepted_at: self.send.map(|send| send.accepted_at),
            arrived_at: add_delay(0),
            claimed_at: self.times.and_then(|times| add_delay(times.claim_delay_ms?)),
            settled_at: self.times.and_then(|times| add_delay(times.settlement_delay_ms)),
            finished_at: self.finished_at,
        }
    }
}

impl PendingMessage {
    pub fn to_finished(
        &self,
        key: OutboxKey,
        result: Result<(), Failure>,
        ExpiryTime { wall: finished_at, run_time }: ExpiryTime,
    ) -> FinishedMessage {
        let Self { recipient, expires_at, fingerprint, send, .. } = *self;
        let task = self.compute_task_key(key).map(|(_, task)| task);
        let retained_until = self.run_time_expiry.max(run_time + MIN_OUTCOME_RETENTION);
        FinishedMessage {
            result,
            recipient,
            expires_at,
            finished_at,
            fingerprint,
            task,
            retained_until,
            send,
            times: None,
        }
    }

    /// Returns 0 for a message of store formats 1 to 3, which precedes all later ones.
    pub fn get_timestamp(&self) -> u64 {
        self.send.and_then(|send| send.order).map_or(0, |order| order.timestamp)
    }

    pub fn get_rank(&self) -> Rank {
        (self.get_timestamp(), self.position)
    }

    pub fn build_stream_key(&self, agent: AgentId) -> StreamKey {
        StreamKey { agent, recipient: self.recipient, queue: self.queue.clone() }
    }

    pub fn build_envelope_key(&self, (sender, message_id): OutboxKey) -> EnvelopeKey {
        EnvelopeKey { sender, recipient: self.recipient, message_id, kind: EnvelopeKind::Message }
    }

    /// Returns the key of the message's task, unless a later task has that key.
    pub fn find_current_task(&self, store: &Store, key: OutboxKey) -> Option<TaskKey> {
        let request_send_id = self.task?.get_request_send_id(self.send);
        self.compute_task_key(key).filter(|task| !has_other_request(store, *task, request_send_id))
    }

    pub fn compute_task_key(&self, (agent, id): OutboxKey) -> Option<TaskKey> {
        self.task.map(|part| (agent, part.compute_task_id(agent, id)))
    }
}

#[cfg(test)]
impl PendingMessage {
    /// Returns a message as the migrations leave one of store format 1.
    pub fn build_migrated(expires_at: Timestamp) -> Self {
        Self {
            position: 1,
            recipient: AgentId::MIN,
            hub_hint: None,
            queue: None,
            expires_at,
            size_bytes: 0,
            fingerprint: 0,
            previous: None,
            next: None,
            min_recipient_sequence_number: 0,
            recipient_sequence_number: None,
            is_retry: false,
            task: None,
            created_at: None,
            is_expiry_lowered: false,
            run_time_expiry: expires_at,
            sender_fence: 0,
            token_digest: None,
            send: None,
            is_expiry_unverified: false,
            successor_chain: ExpiryChain::default(),
            change_marker_expiry: Timestamp(0),
        }
    }
}
