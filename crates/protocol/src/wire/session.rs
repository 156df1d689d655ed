//! Logins, attach verdicts and state versions between a node and a member of its group.
//!
//! docs/protocol/sessions.md gives the rules.

use serde::{Deserialize, Serialize};

use super::Capabilities;
use crate::collections::HashMap;
use crate::crypto::Verify;
use crate::session_log::{SessionEntry, SessionReport};
use crate::{
    AgentId, Digest, Domain, Epoch, Evidence, HubId, Invitation, KeyEvent, Notice, OwnerTag,
    ProcessId, PublicKey, Registration, Signature, SigningKey, StateVersion, Ticket, Tip, View,
};

/// The most entries in one frame. At about 1 KiB per notice or event, a frame then stays near the
/// target batch size.
pub const MAX_BATCH_LENGTH: usize = 256;

/// The most key events in one login or verdict. A longer log takes several logins.
pub const MAX_EVENT_COUNT: usize = 64;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SessionFrame {
    /// A node's first frame on each link to a home hub.
    Join {
        invitation: Invitation,
        process: ProcessProof,
        capabilities: Capabilities,
    },
    /// Hub to node: the invitation is accepted.
    Joined,
    /// Node to hub. A login replaces the agent's unanswered login on the same link.
    Login(Vec<Login>),
    LoginReplies(Vec<LoginReply>),
    /// Node to hub: these versions are durable.
    Report {
        reports: Vec<SessionReport>,
        confirmation: Confirmation,
    },
    /// Hub to node: the primary and the backup store the reports up to these versions.
    ConfirmVersions(Vec<(AgentId, StateVersion)>),
    /// Node to hub, for attached agents.
    RefreshNotices(Vec<AgentId>),
    Notices(Vec<Notice>),
    /// Hub to node: the hub ended these epochs.
    Detached(Vec<(AgentId, Epoch)>),
    /// Hub to node: asks whether the process is running.
    Probe {
        number: u64,
    },
    /// Node to hub. It follows the logins of all rotations that the node has signed.
    ProbeReply {
        number: u64,
    },
    /// Hub to node: one process logged in as these agents while another was attached.
    ClonesDetected(Vec<(AgentId, Epoch, CloneKey)>),
    /// Hub to node: mail waits for these agents, which the process or its predecessor had attached.
    /// The node attaches them first.
    MailWaiting(Vec<AgentId>),
    /// Node to hub: detach every agent on this link.
    Leave,
    /// Hub to node: a majority stores the reports that preceded `Leave`.
    Left,
    /// Node to hub: lists the agents that a rotation secret registered, in identifier order.
    ListRegistrations {
        owner_tag: OwnerTag,
        after: Option<AgentId>,
        /// The agents that the node has under this tag. If the hub's are the same, it lists none.
        known_agents: AgentSetDigest,
    },
    Registrations {
        owner_tag: OwnerTag,
        agents: Vec<RegisteredAgent>,
        next: Option<AgentId>,
    },
    /// Node to hub: about this many logins wait.
    RequestLogins {
        purpose: LoginPurpose,
        login_count: u32,
    },
    /// Hub to node: the node may sign this many. The hub repeats it until the request is covered.
    GrantLogins {
        purpose: LoginPurpose,
        max_count: u32,
    },
    /// Hub to node, after the join and after each change: the latest installed view.
    View(View),
    /// Takes the place of `Join` at the other members of the group.
    JoinWithTicket {
        ticket: Ticket,
        process: ProcessProof,
        capabilities: Capabilities,
    },
    /// A node process has not answered a delivery. The primary sends this to the other members, they
    /// send it to the process, and that sends it to the primary, so that a broken link stalls.
    CheckLink {
        home: HubId,
        process_id: ProcessId,
    },
    /// Hub to node: the rollback counters that have changed. The node returns all after each join.
    Counters(Vec<(HubId, super::view::RollbackCounter)>),
    /// Node to hub: continue these epochs on this link. `LoginReplies` answers each entry.
    Resume(Vec<Resume>),
    /// Hub to node: the hub has dropped all sessions of this link, and may not answer its logins.
    DetachedAll,
    /// Hub to node: `agent` was attached by `predecessor`. With an owner proof, this process gets that one's `MailWaiting`.
    RequestSuccessorProof {
        predecessor: ProcessId,
        agent: AgentId,
    },
    /// Node to hub, if it has the rotation secret.
    SuccessorProof {
        predecessor: ProcessId,
        proof: Box<KeyProof>,
    },
}

/// The key that a node process draws at its start. It is never stored.
pub struct ProcessKey(SigningKey);

impl ProcessKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_seed(seed))
    }

    pub fn compute_process_id(&self) -> ProcessId {
        derive_process_id(self.0.public_key())
    }

    pub fn sign_binding(&self, link_binding: Digest) -> ProcessProof {
        let signature = self.0.sign(Domain::Process, &link_binding);
        ProcessProof { process_key: self.0.public_key(), signature }
    }
}

/// Shows which node process has dialed a link. It is valid on that link only.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessProof {
    process_key: PublicKey,
    signature: Signature,
}

impl ProcessProof {
    /// Returns the id of the process, if it has signed `link_binding`.
    pub fn verify(&self, link_binding: Digest) -> Option<ProcessId> {
        (self.process_key.verify(Domain::Process, &link_binding, &self.signature))
            .then(|| derive_process_id(self.process_key))
    }
}

fn derive_process_id(process_key: PublicKey) -> ProcessId {
    let digest = Digest::hash_bytes(&process_key.0);
    ProcessId(*digest.0.first_chunk().expect("a digest is longer than a process id"))
}

/// The logins that need a grant. The hub serves each kind from a queue of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoginPurpose {
    RoutineRotations,
    IdleAgents,
    IdleResumes,
}

/// When the node needs [`SessionFrame::ConfirmVersions`] for a report.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Confirmation {
    #[default]
    Never,
    /// The report may wait to share the syncs of a later one.
    Deferred,
    Immediate,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Login {
    /// Increases with each login of the process, and is repeated in the reply.
    pub number: u64,
    pub agent: AgentId,
    pub tip: Tip,
    pub intent: Intent,
    /// Consecutive events that the hub may lack.
    pub events: Vec<KeyEvent>,
    pub proof: KeyProof,
}

/// A login for the epoch `state.attached_epoch`. The link's [`ProcessProof`] replaces the key proof.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Resume {
    /// From the same sequence as [`Login::number`].
    pub number: u64,
    pub agent: AgentId,
    pub tip: Tip,
    pub state: NodeState,
}

impl Login {
    pub fn owner_proof(&self) -> Option<&KeyProof> {
        let (Intent::Attach { owner_proof, .. } | Intent::Enroll { owner_proof, .. }) =
            &self.intent
        else {
            return None;
        };
        owner_proof.as_deref()
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    Attach {
        state: NodeState,
        /// The agent's whole entry, if it is new or the hub has asked for it.
        entry: Option<Box<SessionEntry>>,
        registration: Registration,
        /// Where the events of a [`Verdict::Released`] start.
        first_receipt: u32,
        /// The node's last notice for the tip, after a [`Verdict::AwaitingNotice`].
        notice: Option<Box<Notice>>,
        /// By the rotation key that the tip commits to, after a [`Verdict::NeedOwnerProof`].
        owner_proof: Option<Box<KeyProof>>,
    },
    /// Asks, without attaching, whether the mailbox is in use and the node may sign the next event.
    Inquire,
    /// As `Inquire`, but for an operator's command, which does not yield to an attached process.
    TakeOver,
    /// Has the hub's group store the log of an agent that is about to move there. `Available` follows.
    PrepareMove,
    /// Has a home hub that is not the primary add the agent and sign its notice. `Available` follows.
    Enroll { registration: Registration, owner_proof: Option<Box<KeyProof>> },
}

/// An agent's progress at a node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    pub fence: u32,
    pub mail_fence: u32,
    pub version: StateVersion,
    /// The agent has neither imported an entry nor attached since its latest recovery.
    pub is_recovering: bool,
    /// The latest epoch of this process. It is never stored.
    pub attached_epoch: Option<Epoch>,
    /// The store shows an attach or a rotation, so the agent is not new even at the default `version`.
    pub has_attached: bool,
}

/// Shows that the sender holds `signing_key`. It is valid on one link only.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyProof {
    /// Lets a recovering hub verify the signature before it has the log.
    pub signing_key: PublicKey,
    signature: Signature,
}

impl KeyProof {
    pub fn new(key: &SigningKey, link_binding: Digest, agent: AgentId, tip: Tip) -> Self {
        let signature = key.sign(Domain::Login, &(link_binding, agent, tip));
        Self { signing_key: key.public_key(), signature }
    }

    /// Replaces the link's binding in the owner proof of a new agent, which may precede the link.
    pub fn derive_process_binding(process_id: ProcessId) -> Digest {
        Digest::hash_bytes(&crate::codec::encode(&("owner proof of a process", process_id)))
    }

    /// Replaces the link's binding in a successor's proof, so that it cannot serve in a login.
    pub fn derive_successor_binding(process_id: ProcessId) -> Digest {
        Digest::hash_bytes(&crate::codec::encode(&("successor proof of a process", process_id)))
    }

    #[must_use]
    pub fn verify(&self, link_binding: Digest, agent: AgentId, tip: Tip) -> bool {
        self.signing_key.verify(Domain::Login, &(link_binding, agent, tip), &self.signature)
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LoginReply {
    pub number: u64,
    pub agent: AgentId,
    pub verdict: Verdict,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// The group stores the log and the epoch's record.
    Attached {
        epoch: Epoch,
        notice: Notice,
        /// Whether the previous epoch was another process's.
        follows_other_process: bool,
        /// The version of the agent's entry. Without one, the next report must be complete.
        logged_version: Option<StateVersion>,
    },
    /// Replaces `Attached` if the tip moves the agent to another hub or retires it.
    Released {
        /// A page of the log with the hub's KERI receipts, which the agent takes to its new hub.
        events: Vec<KeyEvent>,
    },
    /// Answers an inquiry: the group stores the tip, and the hub knows no later event.
    Available,
    /// Another running process is attached with the same key.
    InUse,
    /// The hub has a longer log.
    StaleLog {
        /// The first events after the login's tip.
        events: Vec<KeyEvent>,
        hub_tip: Tip,
        /// Whether another process has attached with a key later than the login's.
        is_superseded: bool,
    },
    /// The node's fence or state version is lower than one that the hub has seen.
    StaleState,
    /// The group has lost the agent's entry, so a restore cannot be ruled out.
    Unconfirmed,
    Duplicitous(Box<Evidence>),
    /// The node repeats the login with its events from this sequence number on.
    NeedEvents {
        first_sequence_number: u32,
    },
    /// The agent's state at the hub changed during the attach. The node logs in again.
    Retry,
    Refused(LoginRefusal),
    /// The recovered node stores its entry, or that there is none, and logs in again.
    ImportEntry(Option<Box<SessionEntry>>),
    /// The node repeats the login with its entry.
    NeedEntry,
    /// The group stores the tip and this process's epoch, but only the absent home hub can sign a
    /// notice.
    AwaitingNotice {
        epoch: Epoch,
        follows_other_process: bool,
    },
    /// The group was restored, so the tip's signing key may be revoked. The node repeats the login
    /// with an `owner_proof`.
    NeedOwnerProof,
    /// Answers a [`Resume`]: the epoch continues, under the notice that the node has.
    Resumed {
        logged_version: StateVersion,
    },
    /// Answers a [`Resume`] whose epoch cannot continue. A login gets the reason.
    NeedLogin,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LoginRefusal {
    #[error("the login is not signed for this link with the signing key of its tip")]
    InvalidProof,
    #[error("the login's key events do not verify")]
    InvalidEvents,
    #[error("the agent's log does not name this hub as its home hub")]
    WrongHub,
    #[error("the node's invitation is at the hub's rate limit for creating agents")]
    CreationRateLimit,
    #[error("the node's invitation is at the hub's rate limit for rotations")]
    RotationRateLimit,
    #[error("the hub's disk is full")]
    DiskFull,
}

/// The key with which a second process logged in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloneKey {
    /// The attached node answers with an emergency rotation.
    Current,
    Revoked,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RegisteredAgent {
    pub inception: KeyEvent,
    pub registration: Registration,
}

/// The XOR of a set of identifiers. They are digests, so different sets differ except by design
/// of their owner, who would only mislead itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgentSetDigest([u8; 32]);

impl AgentSetDigest {
    /// Adds `agent` to the set, or removes it if the set has it.
    #[must_use]
    pub fn toggle_agent(self, agent: AgentId) -> Self {
        Self(std::array::from_fn(|index| self.0[index] ^ agent.0[index]))
    }
}

impl FromIterator<AgentId> for AgentSetDigest {
    fn from_iter<I: IntoIterator<Item = AgentId>>(agents: I) -> Self {
        agents.into_iter().fold(Self::default(), Self::toggle_agent)
    }
}

/// Groups frame entries by link, into batches of at most [`MAX_BATCH_LENGTH`].
pub struct LinkBatches<L, T>(HashMap<L, Vec<Vec<T>>>);

impl<L, T> Default for LinkBatches<L, T> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<L: Copy + Eq + std::hash::Hash, T> LinkBatches<L, T> {
    pub fn push(&mut self, link: L, entry: T) {
        let batches = self.0.entry(link).or_default();
        match batches.last_mut() {
            Some(batch) if batch.len() < MAX_BATCH_LENGTH => batch.push(entry),
            _ => batches.push(vec![entry]),
        }
    }

    /// Removes and returns the batches. Those of one link are in the order of their entries.
    pub fn drain(&mut self) -> impl Iterator<Item = (L, Vec<T>)> + use<L, T> {
        let links = std::mem::take(&mut self.0).into_iter();
        links.flat_map(|(link, batches)| batches.into_iter().map(move |batch| (link, batch)))
    }
}
