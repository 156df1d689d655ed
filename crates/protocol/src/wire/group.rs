//! Rounds and catch-up between a home hub and its cosigners. docs/protocol/groups.md has the rules.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::acting::{ActingAttachment, ViewCertificate};
use crate::crypto::Verify;
use crate::key_log::{Evidence, KeyEvent};
use crate::notice::{EntrySet, MerkleTree, NoticeBatch, RoundHeader, RoundSignature};
use crate::record_proof::RecordProof;
use crate::{
    AgentId, AgentRecord, Attachment, Digest, Domain, Group, HubId, InvitationId, Signature,
    SigningKey, Timestamp, Tip,
};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct GroupFrame {
    /// Names the group.
    pub home: HubId,
    /// The version that last changed the group. A receiver with another one ignores the frame.
    pub federation_version: u32,
    /// Chosen by the requester, separately for each kind of request. Replies repeat it.
    pub request_id: u64,
    pub body: GroupBody,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum GroupBody {
    Request(GroupRequest),
    Reply(GroupReply),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum GroupRequest {
    /// From the home hub or the acting primary. Answered by `Cosigned`, possibly several times, by
    /// `ClockMismatch` or by `Refused`.
    Propose(Proposal),
    /// From a cosigner to another: "do you store these tips too?" Answered by `Confirmed`,
    /// possibly several times.
    Confirm(Vec<RoundEntry>),
    /// Answered by `Summary`. `root` is the requester's, and absent if it has unhashed changes.
    /// The requester needs a member that has promised at least `min_promised_number`.
    Compare { root: Option<Fingerprint>, min_promised_number: u64 },
    /// Answered by `Fetched`.
    Fetch(Fetch),
    /// Asks for each agent's events from a sequence number on. Answered by `Logs`.
    ReadLogs(Vec<(AgentId, u32)>),
    /// From the acting primary. A current cosigner answers with `TipsChecked`.
    CheckTips(Vec<RoundEntry>),
    /// From the home hub. The last page is answered by `RenewalCosigned`, possibly several times.
    Renew(RenewalPage),
    /// As `Confirm`, for the renewal with this root. Answered by `RenewalConfirmed`.
    ConfirmRenewal { root: Digest },
    /// From the home hub, without an answer. It has replaced every notice from before
    /// `superseded_before`.
    StoreNotices { batches: Vec<NoticeBatch>, superseded_before: Timestamp },
    /// From the acting primary. Answered by `StoredNotices`.
    ReadNotices { after: Option<NoticeCursor> },
    /// From a restored cosigner that has found `t` restored ones, itself included. The home hub
    /// answers with `GroupRestoreRecorded`.
    ReportGroupRestore,
}

/// Orders stored batches: the certificate's `issued_at` and root, and the first agent that it covers.
pub type NoticeCursor = (Timestamp, Digest, AgentId);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum GroupReply {
    /// A later reply replaces an earlier one.
    Cosigned {
        signature: RoundSignature,
        counters: Vec<SignedCounters>,
    },
    /// The proposal's `issued_at` differs from `cosigner_time` by over `max_clock_skew`.
    ClockMismatch {
        cosigner_time: Timestamp,
    },
    /// The sender durably stores the tips with these indexes. Replies add up.
    Confirmed(EntrySet),
    /// The sender holds a longer log, or evidence, for entries of a `Propose` or a `Confirm`.
    Corrections(Vec<AgentUpdate>),
    Summary(Summary),
    /// Follows a `Summary` with another state once the sender is [`MemberState::CaughtUp`], and a
    /// current one with too low a promise once that has risen.
    CaughtUp,
    /// If `next_agent` is present, the reply was full, and the fetch must continue there.
    Fetched {
        updates: Vec<AgentUpdate>,
        next_agent: Option<AgentId>,
    },
    Logs(Vec<AgentUpdate>),
    /// The proposal's view is below the sender's promise.
    Refused {
        promised_number: u64,
    },
    /// The sender holds a longer log, or evidence, for the entries with these indexes.
    TipsChecked {
        superseded: EntrySet,
    },
    /// `signature` is absent if the sender cannot sign any entry.
    RenewalCosigned {
        signature: Option<RoundSignature>,
        counters: Vec<SignedCounters>,
    },
    /// The sender durably stores the tips with these indexes, in every page.
    RenewalConfirmed(EntrySet),
    /// If `next` is present, the reply was full, and the read must continue after it.
    StoredNotices {
        batches: Vec<NoticeBatch>,
        next: Option<NoticeCursor>,
    },
    /// The home hub has raised `restore_number`, so the requester may sign again.
    GroupRestoreRecorded {
        counters: Vec<SignedCounters>,
    },
    /// Follows a `Summary` with [`DiskState::Unchecked`] once the sender knows its state.
    DiskChecked,
}

/// A batch whose tips the home hub has not signed. Cosigners sign the Merkle root of those.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    pub issued_at: Timestamp,
    pub counters: Vec<SignedCounters>,
    /// At most [`MAX_ROUND_ENTRY_COUNT`](crate::notice::MAX_ROUND_ENTRY_COUNT).
    pub updates: Arc<[AgentUpdate]>,
    /// Cosigners build the updates' record proofs from these, so the updates carry none.
    pub record_signatures: Vec<Signature>,
    pub authority: Authority,
    /// Present until a round has replicated it.
    pub policy: Option<Arc<SignedPolicy>>,
}

/// What entitles a member to propose.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Authority {
    /// The home hub. Outside a view of its own it writes no attachment, and no member refuses it.
    Home { view_number: Option<u64> },
    /// A cosigner that is becoming the primary. The round has no updates, and certifies its view.
    Candidate { view_number: u64 },
    /// A cosigner as the primary. Its records have only attachments.
    Acting(Arc<ViewCertificate>),
}

/// The member that attaches a group's agents, and the number of the view in which it does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupView {
    pub number: u64,
    pub primary: HubId,
}

/// Part of the tips of all agents, in strictly ascending order of agent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalPage {
    pub issued_at: Timestamp,
    pub index: u16,
    pub entries: Arc<[(AgentId, Tip)]>,
    pub is_last: bool,
}

/// Which invitations of a hub its group refuses, and what it allows the others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationPolicy {
    /// The `start_number` of the process that signed.
    pub start_number: u64,
    /// In ascending order.
    pub revoked: Vec<InvitationId>,
    /// The encoding of the hub's limits per invitation.
    pub limits: Bytes,
}

/// A policy with the home hub's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedPolicy {
    pub policy: InvitationPolicy,
    signature: Signature,
}

/// The replicated state of the group as a whole. Each number merges by maximum.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupCounters {
    /// Raised at each start of the home hub. It keeps epochs from repeating.
    pub start_number: u64,
    /// Raised when the home hub cannot rule out that the whole group lost an event.
    pub cold_start_number: u64,
    /// The latest group version under which `t` cosigners are known to have caught up.
    pub settled_version: u32,
    /// The `cold_start_number` that followed the latest known restore of `t` cosigners, or 0. An agent
    /// with a lower `login_marker` needs a proof of its rotation secret.
    pub restore_number: u64,
}

/// Counters with the home hub's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCounters {
    pub counters: GroupCounters,
    pub signature: Signature,
}

/// One member's replicated state for one agent.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct AgentUpdate {
    pub agent: AgentId,
    pub tip: Tip,
    /// Consecutive events that the receiver probably lacks. They need not reach `tip`: the
    /// receiver asks for any others with [`GroupRequest::ReadLogs`].
    pub events: Vec<KeyEvent>,
    /// Merged, like `login_marker`, only by a receiver whose log contains `tip`.
    pub record: AgentRecord,
    /// The `cold_start_number` under which the agent last logged in.
    pub login_marker: u64,
    /// Outside a proposal, `record` and `login_marker` count only if this is valid.
    pub record_proof: Option<Arc<RecordProof>>,
    pub evidence: Option<Evidence>,
    /// Present while it is later than the attachment of `record`.
    pub acting_attachment: Option<Arc<ActingAttachment>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundEntry {
    pub index: u8,
    pub agent: AgentId,
    pub tip: Tip,
}

/// A BLAKE3 digest, truncated to 128 bits. Hiding an agent's change takes a second preimage.
pub type Fingerprint = [u8; 16];

/// The agents whose identifiers start with the same 12 bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(pub u16);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub state: MemberState,
    pub disk_state: DiskState,
    /// The sender refuses the rounds of lower views.
    pub promised_number: u64,
    /// The view as whose primary the sender has caught up, or 0.
    pub primary_view_number: u64,
    pub sent_at: Timestamp,
    /// Absent if the sender's root equals the requester's.
    pub policy: Option<Arc<SignedPolicy>>,
    /// Empty if the sender's root equals the requester's.
    pub counters: Vec<SignedCounters>,
    /// The sender's non-empty buckets, or none if its root equals the requester's.
    pub buckets: Vec<BucketSummary>,
}

/// Whether a member's replica is known to have been rolled back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskState {
    /// The store has no restore mark, and its rollback counter is not yet compared.
    Unchecked,
    /// The hub was restored, and has not caught up in this group since.
    Restored,
    Intact,
}

/// The last two states both count as current.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    /// The member has not caught up since its start, and signs nothing.
    Recovering,
    /// The member caught up before the group's last change, and is doing so again.
    Transitioning,
    CaughtUp,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketSummary {
    pub bucket: Bucket,
    /// An estimate, for sizing fetches.
    pub agent_count: u32,
    /// Absent if the bucket has changed since it was hashed.
    pub fingerprint: Option<Fingerprint>,
}

/// Asks for each agent of `buckets`, from `first_agent` on, whose state is not in `known`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// In strictly ascending order.
    pub buckets: Vec<Bucket>,
    pub first_agent: AgentId,
    /// The requester's agents in that range, in ascending order.
    pub known: Vec<AgentSummary>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentSummary {
    pub agent: AgentId,
    pub sequence_number: u32,
    pub fingerprint: Fingerprint,
}

impl Proposal {
    /// Returns a proposal that replicates only key logs.
    pub fn new(issued_at: Timestamp, updates: Arc<[AgentUpdate]>) -> Self {
        let (counters, record_signatures, policy) = Default::default();
        let authority = Authority::Home { view_number: None };
        Self { issued_at, counters, updates, record_signatures, authority, policy }
    }

    /// Returns what the members of `group` sign for this proposal of `proposer`, and its tree of tips.
    pub fn build_header(&self, group: &Group, proposer: HubId) -> (RoundHeader, MerkleTree) {
        let tree =
            MerkleTree::new(self.updates.iter().map(|update| (update.agent, update.tip)).collect());
        let (home, federation_version) = (group.home, group.version);
        let header = match self.authority {
            Authority::Candidate { view_number } => {
                GroupView { number: view_number, primary: proposer }
                    .build_header(home, federation_version)
            }
            _ => RoundHeader {
                home,
                federation_version,
                issued_at: self.issued_at,
                root: tree.root(),
            },
        };
        (header, tree)
    }
}

impl Authority {
    pub fn view_number(&self) -> Option<u64> {
        match self {
            Self::Home { view_number } => *view_number,
            Self::Candidate { view_number } => Some(*view_number),
            Self::Acting(certificate) => Some(certificate.view.number),
        }
    }
}

impl SignedPolicy {
    pub fn sign(policy: InvitationPolicy, home_key: &SigningKey) -> Self {
        Self { signature: home_key.sign(Domain::InvitationPolicy, &policy), policy }
    }

    #[must_use]
    pub fn verify(&self, home: HubId) -> bool {
        home.public_key().verify(Domain::InvitationPolicy, &self.policy, &self.signature)
    }

    /// Members keep the highest. Within one process of the home hub, `revoked` only grows.
    pub fn rank(&self) -> (u64, usize, Signature) {
        (self.policy.start_number, self.policy.revoked.len(), self.signature)
    }
}

impl SignedCounters {
    /// A member has one each for its highest `start_number`, `cold_start_number` and `restore_number`.
    pub const MAX_COUNT: usize = 3;

    pub fn sign(counters: GroupCounters, home_key: &SigningKey) -> Self {
        Self {
            counters,
            signature: home_key.sign(Domain::Counters, &SignedNumbers::from(counters)),
        }
    }

    #[must_use]
    pub fn verify(&self, home: HubId) -> bool {
        let numbers = SignedNumbers::from(self.counters);
        home.public_key().verify(Domain::Counters, &numbers, &self.signature)
    }
}

/// Omits a `restore_number` of 0, so that the signatures in store formats 1 and 2 stay valid.
#[derive(Serialize)]
#[serde(untagged)]
enum SignedNumbers {
    WithoutRestoreNumber(u64, u64, u32),
    All(GroupCounters),
}

impl From<GroupCounters> for SignedNumbers {
    fn from(counters: GroupCounters) -> Self {
        match counters {
            GroupCounters {
                start_number,
                cold_start_number,
                settled_version,
                restore_number: 0,
            } => Self::WithoutRestoreNumber(start_number, cold_start_number, settled_version),
            _ => Self::All(counters),
        }
    }
}

impl AgentUpdate {
    /// Returns an update that only names a tip.
    pub fn new(agent: AgentId, tip: Tip) -> Self {
        let record = AgentRecord::default();
        Self {
            agent,
            tip,
            events: Vec::new(),
            record,
            login_marker: 0,
            record_proof: None,
            evidence: None,
            acting_attachment: None,
        }
    }

    /// The agent's latest epoch.
    pub fn attachment(&self) -> Option<Attachment> {
        self.acting_attachment.as_ref().map(|acting| acting.attachment).or(self.record.attachment)
    }
}

impl GroupFrame {
    /// Whether the frame is part of a transfer that grows with the group, and that nobody waits for.
    pub fn is_background(&self) -> bool {
        matches!(
            self.body,
            GroupBody::Request(GroupRequest::Renew(_) | GroupRequest::StoreNotices { .. })
                | GroupBody::Reply(GroupReply::StoredNotices { .. })
        )
    }
}

impl MemberState {
    /// Whether the member has lost nothing that it signed.
    pub fn is_current(self) -> bool {
        self != Self::Recovering
    }
}

impl Bucket {
    /// A hub with 100,000 agents has about 25 in each bucket.
    pub const COUNT: usize = 1 << 12;

    pub fn from_agent(agent: AgentId) -> Self {
        Self(u16::from_be_bytes([agent.0[0], agent.0[1]]) >> 4)
    }

    /// The lowest and the highest identifier in the bucket.
    pub fn bounds(self) -> (AgentId, AgentId) {
        let (mut lowest, mut highest) = (AgentId::MIN, AgentId::MAX);
        lowest.0[..2].copy_from_slice(&(self.0 << 4).to_be_bytes());
        highest.0[..2].copy_from_slice(&(self.0 << 4 | 0xf).to_be_bytes());
        (lowest, highest)
    }
}

impl From<GroupRequest> for GroupBody {
    fn from(request: GroupRequest) -> Self {
        Self::Request(request)
    }
}

impl From<GroupReply> for GroupBody {
    fn from(reply: GroupReply) -> Self {
        Self::Reply(reply)
    }
}
