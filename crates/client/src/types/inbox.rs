//! Receiving messages exactly once.
//!
//! A **consumer** is one process's memory of which handlers it has started. It draws a new id
//! whenever it loses that memory. The node offers a claimed message only under the claiming id.
//!
//! | Failure | Mechanism |
//! |---|---|
//! | A poll response is lost | The next poll's `cursor` is not the latest, so the node offers the consumer's claims again. |
//! | The node crashes | Claims are durable. No cursor is the latest after a start, and leases restart. |
//! | The node is restored | It offers nothing before its hub's verdict. Acknowledgements are answered only once the hub has confirmed them, so a restore past an answered one is detected. |
//! | The consumer dies | Its lease expires, and its claims become dead letters with `outcome_unknown`. |
//!
//! The consumer's duty: skip a message whose [`DeliveryKey`] it has stored. It may discard a key once
//! the acknowledgement is answered and each poll that was open at that moment has returned.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Address, AgentId, FailureReason, Headers, MessageId, Name, NoticeInfo, Payload, SendId,
    SendRequest, TaskContext, TaskState, Timestamp, Tip, is_default,
};

/// The queue of the A2A gateway's calls.
pub const A2A_QUEUE: &str = "a2a";

/// Long enough to type an acknowledgement by hand. Programs should choose a shorter lease.
pub const DEFAULT_LEASE_MS: u64 = 60_000;
pub const DEFAULT_MAX_ATTEMPTS: u32 = 5;
pub const DEFAULT_REDELIVER_DELAY_MS: u64 = 1000;

/// Claims messages and waits for them. A consumer has one open poll: a newer poll ends the older
/// one with no messages.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PollRequest {
    /// Unique to one run of one consumer process.
    pub consumer: Name,
    /// By default, every agent that the token covers, including those created later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agents: Option<Vec<Name>>,
    /// The queue to read. By default, the unnamed queue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue: Option<Name>,
    /// The `cursor` of the last response that the consumer received. Unless it is the latest that
    /// this node process issued to the consumer, all unsettled claims are offered again, in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// The node offers a message only while the consumer has fewer unsettled ones than this.
    /// With 0, the poll claims nothing new.
    #[serde(default = "get_default_max_in_flight")]
    pub max_in_flight: usize,
    /// The same limit for each receiving agent. With 1, an agent's messages are handled in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_in_flight_per_agent: Option<usize>,
    /// How long to wait if there is no message to claim. Even with 0, the poll waits a bounded
    /// time for the hub to confirm the claims that it made.
    #[serde(default)]
    pub wait_ms: u64,
    /// The consumer counts as dead after this long with no open poll and no other inbox call.
    /// Time during which the node is not running does not count.
    #[serde(default = "get_default_lease_ms")]
    pub lease_ms: u64,
    /// For idempotent handlers: if the consumer dies, its claims return to the queue instead of
    /// becoming dead letters.
    #[serde(default, skip_serializing_if = "is_default")]
    pub redeliver: bool,
    /// With `redeliver`, a message becomes a dead letter once this many consumers have died with it.
    #[serde(default = "get_default_max_attempts")]
    pub max_attempts: u32,
    /// The first redelivery is immediate. The second waits this long, and each later one twice as
    /// long as the previous, up to 5 minutes.
    #[serde(default = "get_default_redeliver_delay_ms")]
    pub redeliver_delay_ms: u64,
    /// Whether the consumer becomes the owner of each task whose request it claims. A reader that
    /// will not poll again sets this to false, so that the task's messages need not await its lease.
    #[serde(default = "get_default_own_tasks")]
    pub own_tasks: bool,
    /// The handler of each task whose request this poll claims reads its input from the task's
    /// transcript, so no consumer is offered that input.
    #[serde(default, skip_serializing_if = "is_default")]
    pub use_transcripts: bool,
    /// Whether the consumer can decode a payload that is a file. Otherwise such a message fails as
    /// `no_consumer` when this consumer would get it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub accept_files: bool,
    /// Releases all the consumer's claims and tasks, and returns no messages. The consumer must have
    /// settled each message that a handler has seen.
    #[serde(default, skip_serializing_if = "is_default")]
    pub close: bool,
}

impl PollRequest {
    /// Has the API's defaults, but accepts files, since this crate decodes them.
    pub fn new(consumer: Name) -> Self {
        Self {
            consumer,
            agents: None,
            queue: None,
            cursor: None,
            max_in_flight: get_default_max_in_flight(),
            max_in_flight_per_agent: None,
            wait_ms: 0,
            lease_ms: DEFAULT_LEASE_MS,
            redeliver: false,
            max_attempts: DEFAULT_MAX_ATTEMPTS,
            redeliver_delay_ms: DEFAULT_REDELIVER_DELAY_MS,
            own_tasks: get_default_own_tasks(),
            use_transcripts: false,
            accept_files: true,
            close: false,
        }
    }
}

fn get_default_max_in_flight() -> usize {
    1
}

fn get_default_lease_ms() -> u64 {
    DEFAULT_LEASE_MS
}

fn get_default_max_attempts() -> u32 {
    DEFAULT_MAX_ATTEMPTS
}

fn get_default_redeliver_delay_ms() -> u64 {
    DEFAULT_REDELIVER_DELAY_MS
}

fn get_default_own_tasks() -> bool {
    true
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PollResponse {
    /// Messages from one sender to one queue are in the order sent.
    pub messages: Vec<ReceivedMessage>,
    /// Opaque. It never repeats across node processes.
    pub cursor: String,
}

/// A message, and what the node verified before it accepted it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReceivedMessage {
    /// The recipient.
    pub agent: Name,
    pub sender: AgentId,
    pub id: MessageId,
    /// Distinguishes the messages that share `id` because an idempotency key was used again.
    pub send_id: SendId,
    pub payload: Payload,
    #[serde(default, skip_serializing_if = "Headers::is_empty")]
    pub headers: Headers,
    /// The agents for which the sender acts, from its direct delegator to the root, as verified for
    /// this response. Empty in a dead letter, and in a task's result once its chain has ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub delegators: Vec<AgentId>,
    /// The name of the sender's home hub.
    pub sender_hub: String,
    /// The tip whose signing key signed the message.
    pub sender_tip: Tip,
    /// The notice for `sender_tip`.
    pub notice: NoticeInfo,
    /// When the node checked `sender_tip` and `notice`, on its own clock.
    pub accepted_at: Timestamp,
    pub expires_at: Timestamp,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reply_queue: Option<Name>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<MessageId>,
    /// Replaces `reply_to` if the answered message has expired and its id now names a later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_reply_to: Option<MessageId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<TaskContext>,
    /// For a task's message, the `send_id` of the task's request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_send_id: Option<SendId>,
    /// For a worker's update, the attempt that sent it. A later attempt may repeat earlier output.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worker_attempt: Option<u32>,
    /// The message's index in its task's transcript. Absent in a poll's response.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<u64>,
    /// A handler may have run for this message: a consumer with `redeliver` died with it, or an
    /// operator retried it from the dead letters.
    #[serde(default, skip_serializing_if = "is_default")]
    pub redelivered: bool,
    /// 1, plus the number of such earlier runs. In a transcript, the worker's attempt.
    pub attempt: u32,
    /// How often the message was retried or suspended, or its task has returned to this consumer from
    /// another one. It is part of the key: the consumer must stop any earlier handler, and start a new one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub restart_count: u32,
    /// For a task's redelivered request: an earlier attempt was offered an answer to its question.
    /// Input without `reply_to` may follow that answer, and so answers no question of this attempt.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_earlier_answer: bool,
    /// For a task's request, the last `checkpoint` that a worker has stored with an update.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<Payload>,
}

impl ReceivedMessage {
    pub fn key(&self) -> DeliveryKey {
        DeliveryKey {
            agent: self.agent.clone(),
            sender: self.sender,
            id: self.id,
            send_id: Some(self.send_id),
            restart_count: Some(self.restart_count),
        }
    }

    /// Returns the task state that the message sets, if any.
    pub fn task_state(&self) -> Option<TaskState> {
        self.task?.state
    }

    pub fn sender_address(&self) -> Address {
        Address::new(self.sender, &self.sender_hub)
    }

    /// Returns the request with which `self.agent` answers this message.
    pub fn build_reply(&self, payload: impl Into<Payload>) -> SendRequest {
        SendRequest {
            queue: self.reply_queue.clone(),
            reply_to: Some(self.id),
            reply_to_expires_at: Some(self.expires_at),
            ..SendRequest::new(self.sender_address(), payload)
        }
    }
}

/// Identifies a received message. Other fields are ignored, so a whole message is a valid key.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct DeliveryKey {
    pub agent: Name,
    pub sender: AgentId,
    pub id: MessageId,
    /// If present, the key matches only the message with this `send_id`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub send_id: Option<SendId>,
    /// If present, the key matches no claim with a higher `restart_count`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart_count: Option<u32>,
}

/// How a consumer ends a claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Settlement {
    /// The message was processed. The sender's outcome is `delivered`.
    Acknowledge,
    /// The consumer has not acted on the message. It returns to its position in the queue.
    Release,
    /// The handler failed. The message becomes a dead letter, and the sender's outcome is
    /// `failed: rejected` with `may_have_been_processed`.
    Reject,
    /// As `acknowledge`, for a task's update that a process which continues the task would still need.
    /// The task counts it in `evicted_count`, and its request is no longer redelivered.
    Evict,
    /// The task's input answers a question of an earlier attempt. The sender's outcome is
    /// `failed: skipped`, and the task continues. For any other message it equals `reject`.
    Skip,
    /// The task's request leaves its queue until the task has input, and then any consumer gets it
    /// again, as the same attempt. For any other message it equals `reject`.
    Suspend,
    /// The attempt has failed, and the next follows after the delay. It counts toward `max_attempts`.
    /// Later messages of the stream wait, unless this is a task's request. It has a route of its own.
    #[serde(skip)]
    Retry { delay_ms: u64 },
}

impl Settlement {
    pub fn format_path(self) -> String {
        match self {
            Self::Retry { delay_ms } => format!("/v1/inbox/retry?delay_ms={delay_ms}"),
            _ => format!("/v1/inbox/{self}"),
        }
    }
}

impl std::fmt::Display for Settlement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Retry { .. } => formatter.write_str("retry"),
            _ => self.serialize(formatter),
        }
    }
}

/// Ends claims. The call can be repeated. The response has one status per message.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettleRequest {
    pub consumer: Name,
    pub messages: Vec<DeliveryKey>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SettleStatus {
    /// The settlement is durable, and the hub has confirmed it.
    Confirmed,
    /// The agent is not attached, or the hub did not confirm within a few seconds. The consumer
    /// must keep the key and repeat the call.
    Unconfirmed,
    /// The consumer holds no such claim: its lease expired, the node recovered, or the message is
    /// unknown. The message is not offered again, except on request for redelivery.
    NotClaimed,
}

zoweave_types::implement_display_from_serde!(SettleStatus);

/// The unfinished messages of one queue.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QueueInfo {
    pub agent: Name,
    /// Null for the unnamed queue.
    pub queue: Option<Name>,
    pub waiting_count: u64,
    pub claimed_count: u64,
    /// The payloads and headers of both.
    pub byte_count: u64,
    /// How long the oldest message that a consumer could claim has been at this node, or 0.
    pub oldest_age_ms: u64,
    pub consumer_count: usize,
}

/// The options of a retry of dead letters.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RetryQuery {
    /// Also retries a message whose sender is blocked or duplicitous, or has revoked its key in an emergency.
    pub skip_sender_check: bool,
}

/// A received message that no consumer acknowledged. Its sender's outcome has `reason`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeadLetter {
    pub reason: FailureReason,
    pub failed_at: Timestamp,
    /// The node could not read the payload from its disk, so `message` has an empty one. Or the payload
    /// is a file, and the node lacks its content or the query lacks `accept_files`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub payload_damaged: bool,
    /// The sender was restored, which revoked the key that signed the message, and has not sent it again.
    /// A thief of that key could have written it, so it cannot be retried. If the sender still sends it,
    /// the dead letter is withdrawn, and a consumer gets the message.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unverified: bool,
    pub message: ReceivedMessage,
}
