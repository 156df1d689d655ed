//! View changes, and the replication of the session log, among the members of a group.
//!
//! docs/protocol/views.md and docs/protocol/session-log.md give the rules.

use serde::{Deserialize, Serialize};

use crate::session_log::{SessionEntry, SessionReport};
use crate::{AgentId, Domain, HubId, Signature, SigningKey, StateVersion, Verify};

/// The two members that store a group's session log. The primary serves the group's agents.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct View {
    /// Unique to its proposer. The derived order depends on it being the first field.
    pub number: u64,
    pub primary: HubId,
    pub backup: HubId,
    /// The version of the group whose majority accepted the view.
    pub group_version: u32,
}

impl View {
    /// Members admit the numbers up to this whatever their clocks read. The first limit is above any
    /// clock before the year 4000, and each change of the group raises it.
    pub const fn compute_max_number(group_version: u32) -> u64 {
        (1 << 50) + ((group_version as u64) << 31)
    }
}

/// What a member stores durably for one group. Each field merges by its maximum.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    pub promised_number: u64,
    pub accepted: Option<View>,
    /// The latest view that is known to have been accepted by a majority.
    pub installed: Option<View>,
    pub rollback_counter: Option<RollbackCounter>,
}

/// Proves that a hub's disk once held `value`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollbackCounter {
    pub value: u64,
    signature: Signature,
}

impl RollbackCounter {
    pub fn new(key: &SigningKey, value: u64) -> Self {
        Self { value, signature: key.sign(Domain::RollbackCounter, &value) }
    }

    #[must_use]
    pub fn verify(&self, hub: HubId) -> bool {
        hub.public_key().verify(Domain::RollbackCounter, &self.value, &self.signature)
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ViewFrame {
    pub home: HubId,
    pub group_version: u32,
    /// A reply repeats it.
    pub request_id: u64,
    pub body: ViewBody,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ViewBody {
    Request(ViewRequest),
    Reply(ViewReply),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ViewRequest {
    /// A heartbeat, answered by [`ViewReply::State`].
    ReadState,
    StoreCounter(RollbackCounter),
    /// Asks whether the member would vote for the sender. It changes nothing.
    PreVote,
    Promise {
        number: u64,
    },
    Accept(View),
    /// Shows that the process which answered the last request on this link is still running.
    RepeatVote,
    /// A majority has accepted the view.
    Announce(View),
    /// Promises `number`, and lets its proposer read the log.
    DescribeLog {
        number: u64,
    },
    /// Makes the member the backup. It copies the buckets that differ from the sender.
    InstallLog {
        view: View,
        installed: Option<View>,
        fingerprints: BucketFingerprints,
        missing_view: Option<View>,
    },
    ListEntries {
        number: u64,
        buckets: Vec<u8>,
    },
    ReadEntries {
        number: u64,
        agents: Vec<AgentId>,
    },
    /// `index` counts these requests within the view, from 0.
    StoreReports {
        number: u64,
        index: u64,
        reports: Vec<SessionReport>,
        missing_view: Option<View>,
    },
    /// The primary asks its backup to take over.
    Resign,
    /// Answered by [`ViewReply::State`], and again once the member is current.
    CatchUp,
    /// Promises `number`, and reads the next page of the log of view `former_number`.
    ReadFormerEntries {
        number: u64,
        former_number: u64,
        after: Option<AgentId>,
    },
    /// To the home hub: a node holds this counter, which the sender has lost.
    ReturnCounter(RollbackCounter),
    /// A majority of the group was restored.
    RecordLoss {
        min_trusted_number: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ViewReply {
    Granted,
    /// Grants a promise, or accepts a view.
    Voted {
        accepted: Option<View>,
        status: VoterStatus,
    },
    ReportsStored {
        frame_count: u64,
    },
    /// Also refuses any request other than [`ViewRequest::ReadState`].
    State(Box<VoterState>),
    LogDescription(LogDescription),
    /// All entries of the first `bucket_count` requested buckets.
    EntryList {
        bucket_count: u16,
        entries: Vec<(AgentId, SessionSummary)>,
    },
    /// The entries of the first requested agents.
    Entries(Vec<Option<SessionEntry>>),
    PreVoted(VoterStatus),
    /// In identifier order. An empty page is the last one.
    FormerEntries {
        entries: Vec<(AgentId, SessionEntry)>,
        missing_view: Option<View>,
    },
    /// The member may lack a report of the requested view.
    LogLost,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    /// How often the process has answered [`ViewRequest::CatchUp`] in this group.
    pub catch_up_count: u64,
    pub can_store_reports: bool,
    /// See [`VoterState::min_trusted_number`].
    pub min_trusted_number: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterState {
    pub votes: Votes,
    /// Whether the member has caught up on the group's votes since its start.
    pub is_current: bool,
    /// Whether the member is the primary or a proposer, and has not resigned.
    pub is_leading: bool,
    /// Whether the member has a restore mark, and has not caught up in the group since.
    pub is_restored: bool,
    /// The group may have lost the successor of any attachment from a view below this.
    pub min_trusted_number: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogDescription {
    /// The number of the view for which the log was installed.
    pub tag: u64,
    /// The log has the reports of view `tag`, but may lack what preceded them.
    pub is_copying: bool,
    /// Whether the answering process installed the log, so that no restore can have changed it.
    pub is_live: bool,
    pub fingerprints: BucketFingerprints,
    /// An agent without an entry may have one in the log of this view, which is yet to be read.
    pub missing_view: Option<View>,
}

/// For each non-empty bucket, its number and the XOR of its summaries' digests. A bucket has the
/// agents whose identifiers start with that byte.
pub type BucketFingerprints = Vec<(u8, [u8; 16])>;

/// Two complete entries of an agent with equal summaries cover the same confirmed claims.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSummary {
    pub version: StateVersion,
    pub mail_fence: u32,
}
