//! The plaintext of the envelopes with which a recipient's node fetches a file.
//!
//! Neither kind has a receipt, and any copy may be lost, repeated or reordered.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::FileDigest;
use crate::wire::relay::QueueTag;

/// Gives these envelopes a mailbox queue of their own.
pub const FILE_QUEUE_TAG: QueueTag = QueueTag::MAX;
/// The most parts of one file that a recipient has requested and not stored: 24 MiB.
pub const MAX_WINDOW_PARTS: u64 = 96;

/// Asks for the parts from `start_index` up to but excluding `end_index`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRequest {
    pub sha256: FileDigest,
    pub size_bytes: u64,
    pub start_index: u64,
    pub end_index: u64,
    /// Changes whenever a message with the file arrives, which outdates [`FileResponse::Missing`].
    pub generation: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileResponse {
    Part(FilePart),
    /// The sender has no pending message with this file for the requester.
    Missing(FileRequest),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePart {
    pub sha256: FileDigest,
    pub size_bytes: u64,
    pub index: u64,
    #[serde(deserialize_with = "crate::codec::deserialize_shared_bytes")]
    pub bytes: Bytes,
}
