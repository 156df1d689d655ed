//! The ways in which a call can fail.

use std::time::Duration;

use crate::to_milliseconds;
use crate::types::limits::MAX_RETRY_DELAY_MS;
use crate::types::{ApiError, ErrorCode, Failure, FailureReason, Payload, Settlement, TaskState};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The node refused the request.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The message failed, or a node ended the task.
    #[error("failed: {0}")]
    Failed(Failure),
    /// The peer's application ended the task in a state other than `completed`.
    #[error("the task ended as {state}{}", .reason.map(|reason| format!(": {reason}")).unwrap_or_default())]
    TaskNotCompleted { state: TaskState, reason: Option<FailureReason>, payload: Payload },
    /// The worker has started a further attempt, which may repeat the output that was read so far.
    #[error("the worker has restarted the task; discard its earlier output and read again")]
    TaskRestarted,
    /// A send may have been queued, and its last attempt or the wait for its outcome had this error.
    #[error("{0}; an earlier attempt may have reached the node")]
    Unconfirmed(Box<Error>),
    /// A background task of this client has stopped.
    #[error("the client is closed")]
    Closed,
    /// The request did not reach the node.
    #[error("cannot connect to the node at {url}: {cause}")]
    Connect { url: String, cause: String },
    /// The request may have reached the node.
    #[error("the connection to the node at {url} failed: {cause}")]
    Transport { url: String, cause: String },
    /// The request may have reached the node.
    #[error("no response within {timeout:?}")]
    Timeout { timeout: Duration },
    /// A proxy answered that it cannot reach the node now.
    #[error("a proxy answered for the node at {url} with status {status}")]
    Proxy { url: String, status: u16, retry_after: Option<Duration> },
    #[error("the response with status {status} is not from a compatible Zoweave node: {cause}")]
    InvalidResponse { status: u16, cause: String },
    #[error("{0}")]
    Configuration(String),
    /// A local file could not be read or written.
    #[error("{0}")]
    File(String),
}

/// A handler returns it as its error, to get its message or task again after a delay of at most seven days.
///
/// It counts toward `max_attempts`. The sender's later messages to that queue wait, except for a task.
#[derive(Debug, Clone, Copy, thiserror::Error)]
#[error("retry after {0:?}")]
pub struct RetryLater(pub Duration);

impl RetryLater {
    pub(crate) fn to_settlement(self) -> Settlement {
        Settlement::Retry { delay_ms: to_milliseconds(self.0).min(MAX_RETRY_DELAY_MS) }
    }
}

impl Error {
    /// Returns the node's error code, if the node refused the request.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            Self::Unconfirmed(error) => error.code(),
            _ => None,
        }
    }

    /// Returns whether the same call can succeed later with no other action.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Connect { .. }
                | Self::Transport { .. }
                | Self::Proxy { .. }
                | Self::Timeout { .. }
        ) || self.code().is_some_and(ErrorCode::is_transient)
    }

    /// Returns the delay that the response's `Retry-After` header asked for.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Api(ApiError { retry_after, .. }) | Self::Proxy { retry_after, .. } => {
                *retry_after
            }
            Self::Unconfirmed(error) => error.retry_after(),
            _ => None,
        }
    }

    /// Converts the error of a call after a submission, whose refusal does not undo that submission.
    pub(crate) fn mark_as_submitted(self) -> Self {
        if self.may_have_been_applied() || matches!(self, Self::Failed(_)) {
            return self;
        }
        Self::Unconfirmed(Box::new(self))
    }

    /// Returns whether the call may have had its effect. If so, a repeated send needs `retry`.
    pub fn may_have_been_applied(&self) -> bool {
        match self {
            Self::Api(error) => {
                matches!(
                    error.code,
                    ErrorCode::Unavailable
                        | ErrorCode::Timeout
                        | ErrorCode::OutcomeUnknown
                        | ErrorCode::Internal
                )
            }
            Self::Failed(failure) => failure.may_have_been_processed,
            Self::Proxy { status, .. } => *status >= 500,
            Self::Connect { .. } | Self::Configuration(_) | Self::File(_) => false,
            _ => true,
        }
    }
}
