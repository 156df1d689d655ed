//! Storage failures, classified by what the operator must do.

use std::io::ErrorKind;
use std::path::PathBuf;

use zoweave_protocol::codec::DecodeError;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the store is corrupt: {detail}; see docs/runbooks/repair.md")]
    Corrupt { detail: String },
    #[error("the disk is full")]
    DiskFull,
    #[error("data directory {directory} is in use by another process")]
    Locked { directory: PathBuf },
    #[error(
        "the store has format version {found}, but this program supports up to {supported}; \
         upgrade zoweave (nothing was changed)"
    )]
    NewerFormat { found: u32, supported: u32 },
    #[error(
        "{directory} holds no store; if a volume belongs there, mount it, and otherwise see \
         docs/runbooks/repair.md#missing-store"
    )]
    NotFound { directory: PathBuf },
    #[error("storage I/O failed: {detail}; see docs/runbooks/repair.md")]
    Io { detail: String },
}

impl StoreError {
    pub(crate) fn from_corruption(detail: impl ToString) -> Self {
        Self::Corrupt { detail: detail.to_string() }
    }
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io { detail: error.to_string() },
        }
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::from_corruption(error)
    }
}
