//! Storage failures, classified by what the operator must do.

use std::io::ErrorKind;
use std::path::PathBuf;

use rusqlite::ErrorCode;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the store is corrupt: {detail}; see docs/runbooks/repair.md")]
    Corrupt { detail: String },
    #[error("the disk is full; writes resume when space is freed")]
    DiskFull,
    #[error("data directory {directory} is in use by another process")]
    Locked { directory: PathBuf },
    #[error(
        "the store has format version {found}, but this program supports up to {supported}; \
         upgrade zoweave (nothing was changed)"
    )]
    NewerFormat { found: u32, supported: u32 },
    #[error("{directory} holds no store")]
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

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        let extended_code = error.sqlite_error().map(|error| error.extended_code.get());
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::DiskFull,
            // SQLite reports a failure to grow its shared-memory file separately.
            _ if extended_code == Some(rusqlite::ffi::SQLITE_IOERR_SHMSIZE) => Self::DiskFull,
            Some(
                ErrorCode::SystemIoFailure
                | ErrorCode::CannotOpen
                | ErrorCode::PermissionDenied
                | ErrorCode::ReadOnly
                | ErrorCode::DatabaseBusy
                | ErrorCode::OutOfMemory,
            ) => Self::Io { detail: error.to_string() },
            // The statements are constant, so only a damaged file explains any other error.
            _ => Self::from_corruption(error),
        }
    }
}
