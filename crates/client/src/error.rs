//! The ways in which a call can fail.

use std::time::Duration;

use crate::types::{ApiError, ErrorCode};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The node refused the request.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The request did not reach the node.
    #[error("cannot connect to the node at {url}: {cause}")]
    Connect { url: String, cause: String },
    /// The request may have reached the node.
    #[error("the connection to the node at {url} failed: {cause}")]
    Transport { url: String, cause: String },
    /// The request may have reached the node.
    #[error("no response within {timeout:?}")]
    Timeout { timeout: Duration },
    #[error("the response with status {status} is not from a compatible Zoweave node: {cause}")]
    InvalidResponse { status: u16, cause: String },
    #[error("{0}")]
    Configuration(String),
}

impl Error {
    /// Returns the node's error code, if the node refused the request.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns whether the same call can succeed later with no other action.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Connect { .. } | Self::Transport { .. } | Self::Timeout { .. })
            || self.code().is_some_and(ErrorCode::is_transient)
    }

    /// Returns whether the node may have applied the request. If so, a repeated send needs `retry`.
    pub fn may_have_been_applied(&self) -> bool {
        match self {
            Self::Api(error) => {
                matches!(
                    error.code,
                    ErrorCode::Unavailable | ErrorCode::Timeout | ErrorCode::Internal
                )
            }
            Self::Connect { .. } | Self::Configuration(_) => false,
            _ => true,
        }
    }
}
