//! The rows of stored files.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zoweave_protocol::file::{compute_part_offset, count_file_parts};
use zoweave_protocol::{AgentId, FailureReason, FileDigest, HubId, MessageId, Timestamp};
use zoweave_runtime::Table;
use zoweave_runtime::store::Key;

use crate::table_ids;

pub(super) const FILES: Table<FileKey, StoredFile> = Table::new(table_ids::FILES);
/// By [`StoredFile::id`] and index.
pub(super) const PARTS: Table<(u64, u64), StoredPart> = Table::new(table_ids::FILE_PARTS);
/// With whether the message has its outcome, and is no dead letter.
pub(super) const REFERENCES: Table<BodyKey, (Reference, bool)> =
    Table::new(table_ids::FILE_REFERENCES);
/// For each deleted file's id, how many of its first parts still have a row.
pub(super) const DELETED_FILES: Table<u64, u64> = Table::new(table_ids::DELETED_FILES);

/// Each origin has its own copy, so no peer can send, or test for, content that it does not have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileKey {
    pub agent: AgentId,
    pub sha256: FileDigest,
    pub size_bytes: u64,
    /// The sender, or `agent` for an upload.
    pub origin: AgentId,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct StoredFile {
    /// Random, since hubs see it in message ids.
    pub id: u64,
    /// The sender's hub, whose account is charged. Absent for an upload.
    pub hub: Option<HubId>,
    pub state: FileState,
    /// The parts below this index are stored.
    pub stored_part_count: u64,
    /// The run time until which the file is kept even if no message refers to it.
    pub retained_until: Timestamp,
    /// How many more received messages than complete downloads it has had.
    pub unread_count: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum FileState {
    /// The sender's other files use the space that it needs. No account is charged.
    AwaitingSpace,
    Partial {
        /// The state of SHA-256 after the stored parts.
        hash_state: Vec<u8>,
    },
    /// The digest is verified.
    Complete,
    /// Its messages fail for this reason. It has no parts, and no account is charged.
    Failed(FailureReason),
    /// Under this key, the sender had no message with the file. It has no parts, and no account is charged.
    Missing { sender_sequence_number: u32 },
}

impl FileState {
    /// Whether only a new message or upload can bring the content.
    pub fn is_discarded(&self) -> bool {
        matches!(self, Self::Failed(_) | Self::Missing { .. })
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredPart(
    #[serde(deserialize_with = "zoweave_protocol::codec::deserialize_shared_bytes")] pub Bytes,
);

/// The row of a message's body.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BodyKey {
    Outbox { position: u64 },
    Inbox { body_number: u64 },
}

/// A message whose payload is a file.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    pub file: FileKey,
    /// The other agent of the message.
    pub peer: AgentId,
    pub message_id: MessageId,
}

impl FileKey {
    pub fn count_parts(&self) -> u64 {
        count_file_parts(self.size_bytes)
    }

    pub fn compute_offset(&self, index: u64) -> u64 {
        compute_part_offset(self.size_bytes, index)
    }
}

impl Key for FileKey {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        (self.agent, self.sha256.0, self.size_bytes, self.origin).encode_key(buffer);
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        let (agent, sha256, size_bytes, origin) = Key::decode_key(bytes)?;
        Some(Self { agent, sha256: FileDigest(sha256), size_bytes, origin })
    }
}

impl Key for BodyKey {
    fn encode_key(&self, buffer: &mut Vec<u8>) {
        match *self {
            Self::Outbox { position } => (false, position).encode_key(buffer),
            Self::Inbox { body_number } => (true, body_number).encode_key(buffer),
        }
    }

    fn decode_key(bytes: &mut &[u8]) -> Option<Self> {
        Some(match Key::decode_key(bytes)? {
            (false, position) => Self::Outbox { position },
            (true, body_number) => Self::Inbox { body_number },
        })
    }
}
