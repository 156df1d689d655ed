//! The node's refusals.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zoweave_types::Payload;
use zoweave_types::limits::MAX_PAYLOAD_BYTES;

/// The body of every response whose status is not 2xx.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ApiError,
}

/// Why the node refused a request or one item of a batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message} ({code})")]
pub struct ApiError {
    pub code: ErrorCode,
    /// Names the parameter and its value. Programs should use `code`.
    pub message: String,
    /// The response's `Retry-After` header.
    #[serde(skip)]
    pub(crate) retry_after: Option<Duration>,
}

/// Except for `unavailable`, `timeout`, `outcome_unknown` and `internal`, the refused request changed nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    /// The bearer token is missing, unknown or revoked.
    Unauthorized,
    /// The token does not cover this agent or this call.
    Forbidden,
    NotFound,
    MethodNotAllowed,
    AlreadyExists,
    /// The idempotency key was already used for a different message.
    IdempotencyConflict,
    /// The state of the agent, task or message does not allow the call.
    InvalidState,
    /// The task has ended.
    TaskEnded,
    /// The call needs the rotation secret, which the node does not have.
    NeedsSecret,
    /// The node does not have the payload's file. Upload it, and repeat the call.
    NeedsUpload,
    /// The channel does not exist, or its owner does not admit the agent.
    NotMember,
    /// The channel's owner has shown two different orders.
    ChannelForked,
    /// Some of the channel's members may have read the post, so it is not added again.
    OutcomeUnknown,
    TooLarge,
    /// A queue is full. Repeat the call after a delay.
    Backpressure,
    /// The node is starting, stopping or waiting for its hub. Repeat the call after a delay.
    Unavailable,
    /// This replica of the node is not the active one. Repeat the call at another.
    NotActive,
    /// The wait ended first. The operation may still complete.
    Timeout,
    /// A defect of the node, or a code that this client does not know.
    #[serde(other)]
    Internal,
}

zoweave_types::implement_display_from_serde!(ErrorCode);

impl ErrorCode {
    pub fn to_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::AlreadyExists
            | Self::IdempotencyConflict
            | Self::InvalidState
            | Self::TaskEnded
            | Self::NeedsSecret
            | Self::NeedsUpload
            | Self::NotMember
            | Self::ChannelForked
            | Self::OutcomeUnknown => 409,
            Self::TooLarge => 413,
            Self::Backpressure => 429,
            Self::Internal => 500,
            Self::Unavailable | Self::NotActive => 503,
            Self::Timeout => 504,
        }
    }

    /// Returns whether the same call can succeed later with no other action.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Backpressure | Self::Unavailable | Self::NotActive | Self::Timeout)
    }
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), retry_after: None }
    }

    pub fn invalid_request(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    pub fn invalid_after() -> Self {
        Self::invalid_request("after is not the next value of a page of this list")
    }

    pub fn payload_too_large(payload: &Payload) -> Self {
        let byte_count = payload.bytes.len();
        Self::new(
            ErrorCode::TooLarge,
            format!("payload has {byte_count} bytes, and the limit is {MAX_PAYLOAD_BYTES}"),
        )
    }

    pub fn unknown_agent(name: &str) -> Self {
        Self::new(ErrorCode::NotFound, format!("this node has no agent named {name:?}"))
    }
}
