//! A feed carries a group's session log from one member, the source, to another.
//!
//! The receiver opens it on a link that it dialed, and it ends with that link. So its frames are
//! ordered, and it connects exactly two processes. docs/protocol/quorum-log.md gives the rules.

use serde::{Deserialize, Serialize};

use super::view::View;
use crate::session_log::{SessionEntry, SessionReport};
use crate::{AgentId, Digest, InvitationId, StateVersion};

/// Keeps a page of a copy small.
pub const MAX_RECORD_BYTES: usize = 64 << 10;

/// The last batch that a log includes. The derived order depends on `tag` being the first field.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The number of the view in which the batch was written.
    pub tag: u64,
    /// A view continues the indexes of the log with which it starts.
    pub index: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    pub position: Position,
    /// A copy has changed entries without advancing `position`, which therefore does not identify them.
    pub is_dirty: bool,
}

/// The first batch of a view is empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub tag: u64,
    pub reports: Vec<SessionReport>,
    pub records: Vec<(Digest, LogRecord)>,
}

/// A value that the primary replaces whole. Its key derives from its kind and its name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    /// Of the batch that wrote it.
    pub version: Position,
    /// The home hub's invitation to which it is charged.
    pub owner: InvitationId,
    /// In a batch, an empty value deletes the record.
    pub value: Vec<u8>,
}

/// A log has an entry for each agent and for each record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EntryKey {
    Session(AgentId),
    Record(Digest),
}

impl EntryKey {
    pub fn bucket(self) -> u8 {
        let (Self::Session(AgentId(bytes)) | Self::Record(Digest(bytes))) = self;
        bytes[0]
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntrySummary {
    Session(SessionSummary),
    Record(Position),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry {
    Session(SessionEntry),
    Record(LogRecord),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum FeedRequest {
    /// The sender has promised `number`, and its log has `state`.
    Open {
        number: u64,
        state: LogState,
    },
    /// The sender has received the batches up to `index`. If it `is_installed`, it stores them durably.
    Acknowledge {
        index: u64,
        is_installed: bool,
    },
    ListEntries {
        buckets: Vec<u8>,
    },
    ReadEntries {
        keys: Vec<EntryKey>,
    },
    Close,
}

/// A list or an entry reflects exactly the batches that precede it in the feed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum FeedReply {
    Start(Box<FeedStart>),
    Batches {
        first_index: u64,
        batches: Vec<Batch>,
        /// Every member stores the batches up to this index.
        common_index: u64,
    },
    /// All entries of the first `bucket_count` requested buckets.
    EntryList {
        bucket_count: u16,
        entries: Vec<(EntryKey, EntrySummary)>,
    },
    /// The entries of the first requested keys.
    Entries(Vec<Option<LogEntry>>),
    /// The source refuses or ends the feed.
    Closed,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FeedStart {
    /// The view that the receiver installs. Absent if the receiver is the proposer.
    pub view: Option<View>,
    /// The source's, when it sent this.
    pub state: LogState,
    pub comparison: Comparison,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Comparison {
    /// The batches continue from the receiver's position. At the source's, the XOR of the receiver's
    /// fingerprints must be this.
    Root([u8; 16]),
    /// The batches continue from the source's position. The receiver copies the buckets that differ.
    Buckets(BucketFingerprints),
}

/// For each non-empty bucket, its number and the XOR of its summaries' digests. A bucket has the
/// entries whose agent or record key starts with that byte.
pub type BucketFingerprints = Vec<(u8, [u8; 16])>;

/// Each report has a new version, so two entries of an agent with equal summaries cover the same claims.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSummary {
    pub version: StateVersion,
    pub mail_fence: u32,
}
