//! Sending a message and learning its outcome.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Address, AgentId, Failure, FailureReason, Headers, MessageId, Name, Payload, SendId, TaskId,
    Timestamp, WaitInfo, is_default,
};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SendRequest {
    pub to: Address,
    pub payload: Payload,
    /// Strings for the recipient's application, such as `traceparent`.
    #[serde(default, skip_serializing_if = "Headers::is_empty")]
    pub headers: Headers,
    /// The message's lifetime. By default, the node's `message_ttl`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_ms: Option<u64>,
    /// Determines the message id. Until the message expires, a send with the same agent and key
    /// returns the first send's outcome and creates nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
    /// Must be true if an earlier call with this `idempotency_key` may have reached the node.
    /// A restored node cannot know that by itself.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retry: bool,
    /// The recipient's queue that receives the message. By default, its unnamed queue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Name>,
    /// Tells the recipient which `queue` to name in its reply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reply_queue: Option<Name>,
    /// The id of the recipient's message that this one answers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<MessageId>,
    /// That message's `expires_at`, which distinguishes it from a later one with the same id. By
    /// default, that of the latest such message that a consumer has claimed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reply_to_expires_at: Option<Timestamp>,
}

impl SendRequest {
    pub fn new(to: Address, payload: impl Into<Payload>) -> Self {
        Self {
            to,
            payload: payload.into(),
            headers: Headers::default(),
            ttl_ms: None,
            idempotency_key: None,
            retry: false,
            queue: None,
            reply_queue: None,
            reply_to: None,
            reply_to_expires_at: None,
        }
    }
}

/// Identifies a message that an agent of this node sent.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct MessageKey {
    pub agent: Name,
    pub id: MessageId,
    /// The `send_id` in the response to the send. If present, the key matches no other message with
    /// the same idempotency key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub send_id: Option<SendId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MessageState {
    /// Durable in the sender's outbox.
    Pending,
    /// The recipient's application acknowledged the message. Final.
    Delivered,
    /// Final.
    Failed,
}

zoweave_types::implement_display_from_serde!(MessageState);

/// The state of a sent message.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    /// The sender.
    pub agent: Name,
    pub id: MessageId,
    /// Distinguishes the messages with one idempotency key. Absent if version 0.1 or 0.2 accepted
    /// the message, or if the node has no record of it and the query had no `send_id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub send_id: Option<SendId>,
    pub state: MessageState,
    /// Present if `state` is `failed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<Failure>,
}

impl Outcome {
    pub fn pending(MessageKey { agent, id, send_id }: MessageKey) -> Self {
        Self { agent, id, send_id, state: MessageState::Pending, failure: None }
    }

    /// Returns `delivered` for `Ok`, and `failed` for `Err`.
    pub fn from_result(key: MessageKey, result: Result<(), Failure>) -> Self {
        let state = if result.is_ok() { MessageState::Delivered } else { MessageState::Failed };
        Self { state, failure: result.err(), ..Self::pending(key) }
    }

    /// The answer to a client that awaits a message of which the node has no record.
    pub fn sender_restored(key: MessageKey) -> Self {
        let failure =
            Failure { reason: FailureReason::SenderRestored, may_have_been_processed: true };
        Self::from_result(key, Err(failure))
    }

    pub fn is_final(&self) -> bool {
        self.state != MessageState::Pending
    }

    pub fn key(&self) -> MessageKey {
        MessageKey { agent: self.agent.clone(), id: self.id, send_id: self.send_id }
    }
}

/// Asks for the outcomes of messages that the node accepted earlier. The response has one outcome
/// per message. A message of which the node has no record is `failed: sender_restored`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OutcomesRequest {
    pub messages: Vec<MessageKey>,
    /// How long to wait for the condition `until`.
    #[serde(default)]
    pub wait_ms: u64,
    #[serde(default)]
    pub until: WaitCondition,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitCondition {
    #[default]
    AllFinal,
    AnyFinal,
}

/// Where a sent message is, and why it waits.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MessageInfo {
    #[serde(flatten)]
    pub outcome: Outcome,
    pub recipient: AgentId,
    pub expires_at: Timestamp,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<TaskId>,
    /// For a pending message, what must happen next, for people to read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<String>,
    /// The same, for programs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait: Option<WaitInfo>,
    /// For a pending message, the time since the node accepted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_ms: Option<u64>,
    /// For a finished message, where its time went.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub times: Option<MessageTimes>,
}

/// The three times on the recipient's clock are absent if its first receipt was lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MessageTimes {
    /// When this node accepted the send.
    pub accepted_at: Option<Timestamp>,
    /// When the recipient's node stored the message.
    pub arrived_at: Option<Timestamp>,
    /// When it last offered the message to a consumer. Absent after that node's restart.
    pub claimed_at: Option<Timestamp>,
    /// When the message got its outcome there.
    pub settled_at: Option<Timestamp>,
    /// When this node learned the outcome.
    pub finished_at: Timestamp,
}
