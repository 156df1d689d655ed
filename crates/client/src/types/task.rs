//! Tasks: ordered exchanges of messages between a requester and a worker.
//!
//! Each change of a task is a message, which the peer reads from its transcript or its inbox.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Address, AgentId, FailureReason, Headers, IndexRange, MessageId, Name, Outcome, Payload,
    ReceivedMessage, SendId, TaskId, TaskState, Timestamp, is_default,
};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenTaskRequest {
    /// The worker.
    pub to: Address,
    pub payload: Payload,
    /// Strings for the recipient's application, such as `traceparent`.
    #[serde(default, skip_serializing_if = "Headers::is_empty")]
    pub headers: Headers,
    /// The time until the task's deadline. By default, the node's `message_ttl`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Determines the ids of the task and of its first message.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
    /// Must be true if an earlier call with this `idempotency_key` may have reached the node.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retry: bool,
    /// The worker's queue for all of the requester's messages. By default, the unnamed queue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Name>,
    /// The requester's queue for all of the worker's messages. By default, the unnamed queue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reply_queue: Option<Name>,
    /// The requester reads the worker's messages from the transcript, so no consumer is offered them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub use_transcript: bool,
    /// Another task of the same agent. The node cancels this task if that one ends in any state
    /// but `completed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<TaskId>,
}

impl OpenTaskRequest {
    pub fn new(to: Address, payload: impl Into<Payload>) -> Self {
        Self {
            to,
            payload: payload.into(),
            headers: Headers::default(),
            timeout_ms: None,
            idempotency_key: None,
            retry: false,
            queue: None,
            reply_queue: None,
            use_transcript: false,
            parent: None,
        }
    }
}

/// Sends the peer a message within a task.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UpdateTaskRequest {
    /// The task's new state; a terminal one finishes it. A worker may set any state except
    /// `submitted`, and a requester only `canceled`. By default the state does not change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<TaskState>,
    /// Only with the state `failed`: `handler_error`, which is the default, or `too_large`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<FailureReason>,
    /// For a worker, the `attempt` with which it received the request. The update fails as
    /// `task_ended` if the request has since been redelivered to another consumer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u32>,
    /// The `send_id` of the task's request. The update fails as `task_ended` if a later task
    /// has the same id, because its requester used an idempotency key again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_send_id: Option<SendId>,
    pub payload: Payload,
    #[serde(skip_serializing_if = "Headers::is_empty")]
    pub headers: Headers,
    /// The id of the worker's question that the update answers. By default, the last unanswered one
    /// that a consumer has received, or else the open one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<MessageId>,
    /// The update follows an answer and answers no question, so `reply_to` has no default.
    #[serde(skip_serializing_if = "is_default")]
    pub is_follow_up: bool,
    /// The entries of the transcript that the caller has read since its previous update. The default
    /// of a requester's `reply_to` is then the last question among them, if there is one. A worker's
    /// update acknowledges them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_range: Option<IndexRange>,
    /// A worker's state, of at most 1 MiB, which replaces the task's earlier one. It is not sent to
    /// the requester. Each later offer of the task's request has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<Payload>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idempotency_key: Option<String>,
    /// Must be true if an earlier call with this `idempotency_key` may have reached the node.
    #[serde(skip_serializing_if = "is_default")]
    pub retry: bool,
}

/// An item of a batch of task updates.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TaskUpdate {
    pub agent: Name,
    pub task: TaskId,
    pub request: UpdateTaskRequest,
}

/// A task after it was opened or updated, and its message to the peer.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskChange {
    pub task: TaskInfo,
    pub message: Outcome,
    /// The call repeated an earlier update, so the question in its `reply_to` still has no answer.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_question_unanswered: bool,
    /// Over 24 MiB of this node's messages are pending for the peer. A writer should then leave
    /// at most 64 KiB or one update of this task unread, so that the peer can read its tasks in any order.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_peer_behind: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TaskInfo {
    /// The agent on this node.
    pub agent: Name,
    pub id: TaskId,
    /// The role of `agent`.
    pub role: TaskRole,
    pub peer: AgentId,
    pub state: TaskState,
    /// The queue in which `agent` receives the task's messages. Absent for the unnamed queue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Name>,
    /// Present if `state` is `failed`. The worker gives `handler_error` and `too_large`. With any
    /// other reason a node ended the task, and offers none of its remaining messages.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<FailureReason>,
    pub deadline: Timestamp,
    /// Distinguishes the tasks that share `id`. Absent in events, and for a task of version 0.1 or 0.2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_send_id: Option<SendId>,
    /// How many of the peer's updates have expired unread, apart from the result. Absent in events.
    #[serde(default, skip_serializing_if = "is_default")]
    pub expired_count: u64,
    /// How many of the peer's updates were settled with `evict`, apart from the result. Absent in events.
    #[serde(default, skip_serializing_if = "is_default")]
    pub evicted_count: u64,
}

/// A task, and what a process needs to continue it without having read its earlier messages.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TaskDetails {
    #[serde(flatten)]
    pub info: TaskInfo,
    /// At the requester, the worker's message that ended the task.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result: Option<ReceivedMessage>,
    /// At the requester, the unanswered message that set `input_required` or `auth_required`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub question: Option<ReceivedMessage>,
    /// `result` or `question` is absent because it is a file, and the query lacks `accept_files`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_omitted_file: bool,
    /// How many of the peer's updates have arrived and are neither claimed nor acknowledged.
    pub unread_count: usize,
    /// How many of the peer's updates are claimed and not yet settled.
    pub claimed_count: usize,
    /// Whether a consumer owns this side of the task.
    pub has_owner: bool,
    /// The length of the transcript.
    #[serde(default)]
    pub entry_count: u64,
    /// The index of the transcript's first unacknowledged entry.
    #[serde(default)]
    pub read_index: u64,
}

/// Makes a consumer the owner of a task. It then gets the task's unclaimed messages in its polls,
/// whichever queue it reads, and those that other consumers with `redeliver` have claimed.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TaskOwnerRequest {
    /// Without one, the readers of the task's transcript get its messages.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consumer: Option<Name>,
    /// Selects among the tasks that share an id. By default, the node's present one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_send_id: Option<SendId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TaskRole {
    Requester,
    Worker,
}

impl TaskRole {
    pub fn peer_role(self) -> Self {
        match self {
            Self::Requester => Self::Worker,
            Self::Worker => Self::Requester,
        }
    }
}

zoweave_types::implement_display_from_serde!(TaskRole);

/// How a received message relates to its task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TaskContext {
    pub id: TaskId,
    /// The role of the receiving agent.
    pub role: TaskRole,
    /// The state that the message sets, if any. Only the message that opens a task has `submitted`.
    pub state: Option<TaskState>,
    /// The worker's reason, if the message sets the state `failed`.
    pub reason: Option<FailureReason>,
    pub deadline: Timestamp,
}
