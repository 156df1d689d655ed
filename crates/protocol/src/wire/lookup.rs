//! Key queries and submitted events, which need no account. docs/protocol/lookup.md specifies them.
//!
//! A hub sends one [`Answer`] per [`Query`] and one [`SubmissionResult`] per [`Submission`], in any
//! order and any grouping.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::key_log::MergeOutcome;
use crate::wire::group::GroupView;
use crate::wire::session::{AgentSetDigest, RegisteredAgent};
use crate::{AgentId, Credentials, Evidence, Federation, HubId, KeyEvent, Notice, OwnerTag, Tip};

/// The most queries in one frame. Such a frame fits the size limit of an unauthenticated link.
pub const MAX_QUERY_COUNT: usize = 256;

/// The most events in one answer, and in the submissions of one frame: about 60 KiB.
pub const MAX_PAGE_LENGTH: usize = 128;

/// How long a hub holds a [`QueryMode::AwaitNotice`] query before it answers without a notice.
pub const MAX_NOTICE_WAIT: Duration = Duration::from_secs(10);

/// How long an agent stays on its home hub's list of [`PopularAgent`]s.
pub const POPULAR_LIFETIME: Duration = Duration::from_mins(10);

/// The most [`PopularAgent`]s that follow one answer. They usually fit TCP's initial window.
pub const MAX_POPULAR_BATCH_LENGTH: usize = 8;

/// The most [`PopularAgent`]s of all hubs together, so that their cost is the same in any federation.
const MAX_POPULAR_AGENT_COUNT: usize = 8192;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum LookupFrame {
    Query(Vec<Query>),
    Answer(Vec<Answer>),
    SubmitEvents(Vec<Submission>),
    /// Sent once the submitted events are durable.
    SubmissionResults(Vec<SubmissionResult>),
    /// From a hub. A member of the group answers with `View`, now and after each change.
    WatchView {
        home: HubId,
    },
    View {
        home: HubId,
        view: GroupView,
    },
    /// Asks a cosigner of `home` for the agents that a rotation secret registered in that group.
    ListRegistrations {
        home: HubId,
        owner_tag: OwnerTag,
        after: Option<AgentId>,
        known_agents: AgentSetDigest,
    },
    Registrations {
        home: HubId,
        owner_tag: OwnerTag,
        /// Absent if the hub has not caught up in the group, or the link is over its rate limit.
        page: Option<RegistrationPage>,
    },
    /// Hub to node: the node's watch list names a later tip than the group of `home` stores. The
    /// node answers with `SubmitEvents`.
    RequestEvents {
        agent: AgentId,
        home: HubId,
        stored_tip: Tip,
    },
    /// From a home hub, after an `Answer`. The receiver may answer its nodes' queries with these.
    PopularAgents(Vec<PopularAgent>),
    /// From a home hub: it would no longer give the answers that it sent for these popular agents.
    WithdrawAgents(Vec<AgentId>),
}

/// An agent that several hubs have asked for.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct PopularAgent {
    /// The whole log, and its notice.
    pub credentials: Credentials,
    /// For how long the sender will withdraw the entry if it changes.
    pub lifetime_ms: u32,
}

/// Returns how many [`PopularAgent`]s one hub may list at a time.
pub fn compute_popular_share(federation: &Federation) -> usize {
    MAX_POPULAR_AGENT_COUNT / federation.hubs().len()
}

/// Registered agents, in identifier order.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RegistrationPage {
    pub agents: Vec<RegisteredAgent>,
    /// The `after` of the next request, unless this is the last page.
    pub next: Option<AgentId>,
}

/// Asks for an agent's log and notice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Chosen by the requester, and repeated in the answer.
    pub tag: u64,
    pub agent: AgentId,
    /// The agent's home hub, as far as the requester knows.
    pub home: HubId,
    /// The last event that the requester holds. The answer starts after it if the hub's log contains it.
    pub known_tip: Option<Tip>,
    pub mode: QueryMode,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryMode {
    /// The home hub's log and notice. A hub that withholds the notice says so at once.
    Notice,
    /// The same, but the hub holds the query until the notice exists, for up to [`MAX_NOTICE_WAIT`].
    AwaitNotice,
    /// The log alone, from `member` of the home hub's group.
    Log { member: HubId },
    /// Whether the broadcast of the event `known_tip` has reached `home`, which may be any hub.
    Broadcast,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub tag: u64,
    /// Consecutive events. They start after `known_tip` if the hub's log contains it, at the hub's
    /// tip if the hub's log is shorter, and at the inception otherwise.
    pub events: Vec<KeyEvent>,
    pub status: AnswerStatus,
}

/// The hub's claim about the agent. Only notices, evidence and events can be verified.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum AnswerStatus {
    /// The log is complete, and this is the notice for its tip.
    Noticed(Notice),
    /// The log continues after `events`.
    Truncated,
    /// The log is complete, and the query asked for no notice.
    LogOnly,
    /// The hub cannot vouch for the tip yet: it is recovering, or it lacks a cosigner quorum.
    Withheld,
    /// The notice has been withheld for longer than `recovery_timeout`.
    Unverifiable,
    Duplicitous(Evidence),
    /// The log ends with a retirement.
    Retired,
    /// The log names another home hub, which the requester should query.
    Referred,
    /// The hub is current and has no log for the agent.
    Unknown,
    /// The hub that the query names did not answer, or this hub does not forward for the requester.
    Unreachable,
    /// The requester is over its rate limit.
    RateLimited,
    /// Answers [`QueryMode::Broadcast`]. A hub that lacks the event answers `Unknown`.
    Received,
}

/// Shows events to a hub. A hub outside the agent's group passes them on to the group.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// Chosen by the sender, and repeated in the result.
    pub tag: u64,
    pub agent: AgentId,
    /// The home hub of the group that is to store the events. For a move, either of the two.
    pub home: HubId,
    /// Consecutive events.
    pub events: Vec<KeyEvent>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SubmissionResult {
    pub tag: u64,
    pub outcome: SubmissionOutcome,
    /// The tip that the answering hub now stores durably.
    pub tip: Option<Tip>,
    /// Whether the answering hub is a current member of the group of `home`.
    pub is_current: bool,
    /// The first page of the hub's events after the last submitted one.
    pub later_events: Vec<KeyEvent>,
    /// A group restore has followed the agent's last login, so the group may lack events after `tip`.
    pub needs_owner_proof: bool,
    /// The highest `settled_version` that the home hub has signed. It may have missed any later version.
    pub home_settled_version: u32,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SubmissionOutcome {
    /// The hub's log contains every submitted event.
    Stored,
    /// The hub needs the events from `first_missing` on.
    Gap {
        first_missing: u32,
    },
    /// An event does not verify. It and the events after it changed nothing.
    Invalid {
        reason: String,
    },
    Duplicitous(Evidence),
    /// The hub has no log for the agent. Only a login creates one.
    Unknown,
    /// No member of the group answered.
    Unreachable,
    /// The sender is over its rate limit.
    RateLimited,
    /// `home` has left the federation, so nothing was stored. `tip` and `later_events` describe the
    /// log that the answering hub kept from that group, if any.
    GroupRemoved,
}

impl Query {
    /// Returns a query that `home` answers without holding it, after the link's earlier `AwaitNotice` queries.
    pub fn build_probe(tag: u64, home: HubId) -> Self {
        // No agent has this identifier.
        Self { tag, agent: AgentId::MIN, home, known_tip: None, mode: QueryMode::Notice }
    }

    pub fn is_probe(&self) -> bool {
        *self == Self::build_probe(self.tag, self.home)
    }

    pub fn needs_notice(&self) -> bool {
        matches!(self.mode, QueryMode::Notice | QueryMode::AwaitNotice)
    }

    /// Returns the hub that is to answer.
    pub fn target(&self) -> HubId {
        match self.mode {
            QueryMode::Notice | QueryMode::AwaitNotice | QueryMode::Broadcast => self.home,
            QueryMode::Log { member } => member,
        }
    }
}

/// What a requester does after it has merged an answer's events into its own log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Continuation {
    /// The requester has seen the hub's whole log, and can act on the status.
    Complete,
    /// Query again with the cursor's `known_tip`.
    QueryAgain,
    /// The hub's answer is invalid, or makes no progress.
    Invalid,
}

/// The progress of one requester through one hub's log. It ensures that paging ends whatever the hub
/// answers: each page advances, and the requester starts over at most once.
#[derive(Debug, Clone, Copy, Default)]
pub struct PageCursor {
    pub known_tip: Option<Tip>,
    has_restarted: bool,
}

impl PageCursor {
    pub fn new(known_tip: Option<Tip>) -> Self {
        Self { known_tip, has_restarted: known_tip.is_none() }
    }

    /// Advances past `answer`, whose events merged with `outcome`.
    pub fn advance(&mut self, answer: &Answer, outcome: &MergeOutcome) -> Continuation {
        let sequence_number = |tip: Option<Tip>| tip.map(|tip| tip.sequence_number);
        let last_tip = answer.events.last().map(KeyEvent::tip);
        match outcome {
            MergeOutcome::Fork(_) => return Continuation::Complete,
            // The hub's log may fork from the requester's anywhere, so compare from the inception.
            MergeOutcome::Gap { .. } if !self.has_restarted => *self = Self::new(None),
            MergeOutcome::Gap { .. } | MergeOutcome::Invalid(_) => return Continuation::Invalid,
            _ if answer.status != AnswerStatus::Truncated => return Continuation::Complete,
            _ if sequence_number(last_tip) <= sequence_number(self.known_tip) => {
                return Continuation::Invalid;
            }
            MergeOutcome::Extended | MergeOutcome::Known => self.known_tip = last_tip,
        }
        Continuation::QueryAgain
    }
}

impl Answer {
    /// An answer without events.
    pub fn from_status(tag: u64, status: AnswerStatus) -> Self {
        Self { tag, events: Vec::new(), status }
    }
}

impl SubmissionResult {
    /// The result of a hub that does not itself store the log.
    pub fn from_outcome(tag: u64, outcome: SubmissionOutcome) -> Self {
        Self {
            tag,
            outcome,
            tip: None,
            is_current: false,
            later_events: Vec::new(),
            needs_owner_proof: false,
            home_settled_version: 0,
        }
    }
}
