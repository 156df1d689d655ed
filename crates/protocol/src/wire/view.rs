//! View changes among the members of a group. docs/protocol/views.md gives the rules.

use serde::{Deserialize, Serialize};

use super::feed::{FeedReply, FeedRequest, LogState};
use crate::{Domain, HubId, Signature, SigningKey, Verify};

/// Names the member that serves a group's agents, and writes its session log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct View {
    /// Unique to its proposer. The derived order depends on it being the first field.
    pub number: u64,
    pub primary: HubId,
    /// The member that proposes first if the primary fails, and to which nodes keep a standby link.
    pub backup: HubId,
    /// The version of the group whose majority installs the view.
    pub group_version: u32,
}

impl View {
    /// A view number is a multiple of this, plus its proposer's index in the group.
    pub const NUMBER_STEP: u64 = 16;

    /// The home hub has the index 0 in every version of its group.
    pub const fn is_home_number(number: u64) -> bool {
        number.is_multiple_of(Self::NUMBER_STEP)
    }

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
    /// The latest view whose log any member is known to have installed.
    pub accepted: Option<View>,
    /// The latest view that is known to have started, because a majority has installed its log.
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
    /// A reply repeats it. All frames of a feed have the same one.
    pub request_id: u64,
    pub body: ViewBody,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ViewBody {
    Request(ViewRequest),
    Reply(ViewReply),
    FeedRequest(FeedRequest),
    FeedReply(FeedReply),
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
    /// As `Promise`, but also granted by a member that has promised `number` already.
    ReadPosition {
        number: u64,
    },
    /// Shows that the process which answered the last request on this link is still running.
    RepeatVote,
    /// The view has started.
    Announce(View),
    /// The primary asks to be replaced.
    Resign,
    /// Answered by [`ViewReply::State`], and again once the member is current.
    CatchUp,
    /// To the home hub: a node holds this counter, which the sender has lost.
    ReturnCounter(RollbackCounter),
    /// A majority of the group was restored.
    RecordLoss {
        min_trusted_number: u64,
    },
    /// Answered by [`ViewReply::Echo`].
    Ping {
        padding: Vec<u8>,
    },
    /// Asks how fast the member would be as the primary.
    Measure(Survey),
    /// The leader is so loaded that a shorter silence proves no failure. Answered by [`ViewReply::Echo`].
    ExtendTimeout {
        timeout_ms: u32,
    },
    /// A majority stores this counter, so its loss shows that a majority was restored.
    ConfirmCounter(RollbackCounter),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The sender's own delay, if its last survey found it slow.
    pub slow_delay_ms: Option<u32>,
    /// The sender's longest pause since that survey.
    pub longest_pause_ms: u32,
    /// What each ping must carry, so that a lack of bandwidth delays it like the sender's batches.
    pub padding_bytes: u16,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ViewReply {
    Granted,
    /// Grants a promise.
    Voted {
        accepted: Option<View>,
        status: VoterStatus,
        /// Absent while the member has yet to find out whether it was restored.
        log: Option<LogState>,
    },
    /// Also refuses any request other than [`ViewRequest::ReadState`].
    State(Box<VoterState>),
    PreVoted(VoterStatus),
    Echo,
    Measured {
        delay_ms: u32,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    /// How often the process has answered [`ViewRequest::CatchUp`] in this group.
    pub catch_up_count: u64,
    pub can_be_primary: bool,
    pub trust: Trust,
    /// See [`VoterState::min_trusted_number`].
    pub min_trusted_number: u64,
}

/// What a member knows about the completeness of its log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// Its disk is known to have been restored, and it has installed no view since.
    Restored,
    /// The process has installed no view, so its disk may have been rolled back.
    Untrusted,
    /// Its log is from a release before 0.4, and has every confirmed report of the view with its tag.
    Inherited,
    /// It has every batch that it has ever acknowledged.
    Trusted,
    /// The process has also written every batch with the tag of its position.
    Writer,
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
