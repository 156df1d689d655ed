//! How a message or a task ends. Nodes exchange these values, store them and show them to applications.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a message was not delivered. It is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{reason} (may_have_been_processed = {may_have_been_processed})")]
pub struct Failure {
    pub reason: FailureReason,
    /// If false, no handler ran or will run for the message, so sending it again is safe.
    pub may_have_been_processed: bool,
}

/// Why a node failed a message or ended a task.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum FailureReason {
    /// No receipt arrived before `expires_at`.
    Expired,
    /// The recipient's consumer died before it acknowledged, or the recipient's node was restored.
    OutcomeUnknown,
    /// The sender's node has no record of the message, because it was restored.
    SenderRestored,
    /// The recipient's allow or block list excludes the sender.
    Blocked,
    /// The recipient's application rejected the message, or its handler failed.
    Rejected,
    /// The recipient's hub does not know the identifier.
    UnknownRecipient,
    /// The sender or the recipient has two conflicting logs.
    Duplicitous,
    /// The sender or the recipient is retired.
    Retired,
    /// Another process has taken over this node's agent.
    Conflict,
    /// The message belongs to a task that has ended or that the recipient does not know.
    TaskEnded,
    /// This node recovered from a restore while the task was open, or while the message had an
    /// expiry that hubs refuse.
    Restored,
    /// The peer's node recovered from a restore while the task was open.
    PeerRestored,
    /// The task's deadline passed.
    DeadlineExceeded,
    /// The worker's application failed the task.
    HandlerError,
    /// The worker's application failed the task, because its result exceeds the payload limit. Or
    /// the recipient's node cannot store the message's file.
    TooLarge,
    /// Each of the recipient's consumers that got the message died, `max_attempts` times.
    TooManyAttempts,
    /// The sender's application canceled the message.
    Canceled,
    /// A node cannot read the payload from its disk, or a file's content has another digest.
    PayloadDamaged,
    /// An A2A call went to an agent that has served only plain tasks, or the reverse. Or a file went to a
    /// consumer that accepts none.
    NoConsumer,
    /// The message answers a question of an earlier attempt of its task. The task continues.
    Skipped,
    /// The sender's delegation chain has expired, is revoked or does not verify.
    InvalidDelegation,
}

impl FailureReason {
    /// Returns whether a worker's application, and not a node, gives this reason for a task.
    pub fn is_set_by_worker(self) -> bool {
        matches!(self, Self::HandlerError | Self::TooLarge)
    }
}

/// The task states of the A2A protocol.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum TaskState {
    Submitted,
    Working,
    InputRequired,
    AuthRequired,
    Completed,
    Failed,
    Canceled,
    Rejected,
}

impl TaskState {
    pub fn is_terminal(self) -> bool {
        matches!(self, Self::Completed | Self::Failed | Self::Canceled | Self::Rejected)
    }

    /// Whether the worker awaits an answer.
    pub fn is_question(self) -> bool {
        matches!(self, Self::InputRequired | Self::AuthRequired)
    }
}

/// Implements `Display` for enums of unit variants, with the variants' names in JSON.
#[macro_export]
macro_rules! implement_display_from_serde {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                serde::Serialize::serialize(self, formatter)
            }
        }
    )*};
}

implement_display_from_serde!(FailureReason, TaskState);
