//! What one component of the node tells the others. Every component sees each event within the
//! step that emitted it, so their reactions commit together.

use zoweave_client::types::ApiError;
use zoweave_protocol::{AgentId, Evidence, HubId, OwnerTag};
use zoweave_runtime::LinkId;

use crate::keyring::writer::WriteOwner;
use crate::links::SlotId;

#[derive(Debug, Clone)]
pub enum Event {
    // From links.
    /// A serving hub accepted the node's invitation on a new first link.
    LinkUp {
        slot: SlotId,
        /// Set if the previous link led to another process.
        is_hub_restarted: bool,
    },
    /// A slot other than the first has got its own link.
    ExtraLinkUp {
        slot: SlotId,
    },
    /// The first link for the group of `home` closed, or its dial failed.
    GroupDisconnected {
        home: HubId,
        was_joined: bool,
    },
    /// A joined link closed. The identity component detaches its agents.
    LinkDown {
        link: LinkId,
        slot: SlotId,
    },
    LookupLinkChanged {
        link: Option<LinkId>,
    },

    // From identity.
    AgentAttached {
        agent: AgentId,
    },
    /// Precedes an attach that replaces another process's.
    AttachmentReplaced {
        agent: AgentId,
    },
    /// The session log needs all of the agent's claims.
    ClaimsRequired {
        agent: AgentId,
    },
    AgentDetached {
        agent: AgentId,
    },
    /// The agent's `confirmed_version` has advanced.
    VersionConfirmed {
        agent: AgentId,
    },
    /// The stored log of a local agent has begun or grown.
    AgentKeysAdded {
        agent: AgentId,
    },
    /// An agent has repeated `bound` lost rotations, as each new agent of its secret must.
    RotationBoundApplied {
        owner_tag: OwnerTag,
        bound: u64,
    },
    /// This step is the agent's recovery commit: its open tasks end, their unfinished messages
    /// fail, and its claimed inbox messages become dead letters.
    AgentRecovered {
        agent: AgentId,
        has_raised_alert: bool,
        /// Another process was attached with the replaced key.
        has_clone: bool,
    },
    /// The agent entered `needs_secret`, `conflict`, `duplicitous` or `retired`, and its tasks end.
    AgentBlocked {
        agent: AgentId,
    },
    /// The node no longer has this sub-agent, which had retired.
    AgentRemoved {
        agent: AgentId,
    },
    /// A login was refused, a quorum of cosigners stores the tip, or a departure is complete.
    AgentStatusChanged {
        agent: AgentId,
    },
    /// The agent's pending rotation was canceled.
    RotationFailed {
        agent: AgentId,
        error: ApiError,
    },
    /// The new group has not stored the log, so the move is not signed.
    MoveFailed {
        agent: AgentId,
        error: ApiError,
    },
    KeyringWritten {
        owner: WriteOwner,
        result: Result<(), ApiError>,
    },
    /// The agent presents another delegation chain, or none.
    ChainChanged {
        agent: AgentId,
    },
    NoticeRenewed {
        agent: AgentId,
    },
    /// A hub showed verified evidence against one of the node's own agents.
    OwnDuplicityFound {
        evidence: Evidence,
    },

    // From pins.
    /// A sender check or a resolution of `agent` that was pending can be repeated.
    LookupFinished {
        agent: AgentId,
    },
    /// A pinned peer has a later tip or a higher fence. Its earlier keys are revoked.
    PinAdvanced {
        agent: AgentId,
        fence: u32,
    },
    PeerDuplicitous {
        agent: AgentId,
    },
    /// The hub has brought the pins up to date on a new lookup link.
    PinsSynchronized,
    /// The node has applied a serving hub's access list for the first time since its start.
    AccessListMerged,
    /// The message at `position` was sent with a token whose revocation a restore had undone.
    SendRevoked {
        agent: AgentId,
        id: zoweave_protocol::MessageId,
        position: u64,
    },

    // From contacts.
    /// A rule for this recipient and sender was set or removed. `None` stands for all.
    AccessRuleChanged {
        agent: Option<AgentId>,
        sender: Option<AgentId>,
    },

    // From the machine.
    /// A graceful stop has begun.
    StopRequested,
}
