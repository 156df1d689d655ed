//! The frames between the replicas of one node. docs/protocol/replicas.md has the rules.
//!
//! Each replica dials every other one. It sends its status, and as the active replica its stream of
//! records, on the link that it dialed. The other two frames answer on that link.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::register::{MemberId, RegisterLocation};
use crate::{Ticket, codec};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ReplicaFrame {
    /// Sent when a link opens, and after each change.
    Status(PeerStatus),
    /// Requests a stream that starts with a copy of the store. A link carries one stream at most.
    Join {
        member_id: MemberId,
    },
    RecordPart(RecordPart),
    /// The first `offset` bytes of the stream have arrived, and their complete records are synced.
    Acknowledge {
        offset: u64,
    },
    /// Sent like `Status`. A replica with an empty store needs them while the home hub is away.
    Tickets(Vec<Ticket>),
    /// Sent like `Status`. A replica that was away needs it once the register's former group is gone.
    Location(RegisterLocation),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub store_format_version: u32,
    /// Of the latest register that the sender knows. Both are 0 before it has read one.
    pub term: u64,
    pub revision: u64,
    pub role: PeerRole,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerRole {
    /// It has followed no stream since its start.
    Waiting {
        /// Absent unless its store is a whole copy.
        last_commit: Option<CommitPosition>,
        /// Whether that store belongs to a member of the set, and was not restored.
        is_member: bool,
    },
    Joining,
    Standby,
    Active {
        /// Whether no revision of the register can list the receiver, so that it may discard its store.
        may_join: bool,
        is_disk_stalled: bool,
    },
}

/// Orders the commits of all terms.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommitPosition {
    pub term: u64,
    pub number: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RecordPart {
    /// Present in a record's last part.
    pub kind: Option<RecordKind>,
    #[serde(deserialize_with = "codec::deserialize_shared_bytes")]
    pub bytes: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordKind {
    Heartbeat,
    /// A commit, or rows of the copy.
    Writes,
    /// Changes of the secrets directory.
    Secrets,
    /// The receiver now has all rows and secrets.
    CopyEnd,
}

impl RecordPart {
    /// Returns by how much the part advances the stream's offset. An empty one counts too.
    pub fn compute_stream_size(&self) -> u64 {
        self.bytes.len() as u64 + 1
    }
}

/// Omits the bytes, which can hold secrets.
impl std::fmt::Debug for RecordPart {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "RecordPart(kind={:?}, length={})", self.kind, self.bytes.len())
    }
}
