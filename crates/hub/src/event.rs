//! What one component of the hub tells the others. Every component sees each event within the
//! step that emitted it, so their reactions commit together.

use zoweave_protocol::key_log::{Evidence, KeyEvent};
use zoweave_protocol::wire::group::GroupView;
use zoweave_protocol::{AgentId, Attachment, HubId, InvitationId, Notice, ProcessId, Tip};
use zoweave_runtime::machine::LinkId;

/// Increases for as long as a process stays a group's primary.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchIndex(pub(crate) u64);

/// How new events reached the witness.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogSource {
    /// Through `Witness::merge_logs`.
    Local,
    Round,
    /// Through catch-up or background reconciliation. The events may be arbitrarily old.
    CatchUp,
}

#[derive(Debug, Clone)]
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation per witnessed agent")]
pub enum Event {
    // From links.
    /// The link that this hub dialed to `hub` is open.
    PeerConnected { hub: HubId },
    /// The link to `hub` closed or could not be opened. Frames sent on it may be lost.
    PeerDisconnected { hub: HubId },
    /// An answer is overdue on the link that this hub dialed to `hub`.
    PeerStalled { hub: HubId },
    /// `hub` runs as `process_id`, according to its hello on `link`.
    PeerIdentified { hub: HubId, process_id: ProcessId, link: LinkId },
    /// The links that the hub dialed at its start are open in both directions, or have failed.
    WarmUpFinished,
    /// A link of any role closed.
    LinkClosed { link: LinkId },

    // From federation updates.
    /// `context.federation` has advanced by one version.
    FederationChanged,
    /// Another hub claims to have `version`, which is later than `context.federation`.
    FederationAnnounced { version: u32 },
    /// `hub` has applied a new version, and may have ignored requests that needed it.
    PeerAppliedFederation { hub: HubId },

    // From the witness.
    /// The hub has caught up on `agent` ahead of the others in the group of `home`.
    AgentCurrent { home: HubId, agent: AgentId },
    /// The hub has caught up on all its agents.
    WitnessCurrent,
    /// The hub has caught up on all agents of `home` after a change of the cosigners or the view.
    WitnessResumed { home: HubId },
    /// A higher `cold_start_number` has surfaced. Notices are withheld until agents log in again.
    LoginsRequired,
    /// `t` cosigners store `tip` and `attachment`, and `tip` is still the latest.
    AgentWitnessed {
        home: HubId,
        agent: AgentId,
        tip: Tip,
        attachment: Option<Attachment>,
        /// Absent if the agent is withheld, is retired or has moved away.
        notice: Option<Notice>,
    },
    /// The hub has new notices for these agents of `home`, outside a round of its own.
    NoticesRenewed { home: HubId, agents: Vec<AgentId> },
    /// The hub, as an acting primary, has loaded a group's stored notices.
    NoticesLoaded,
    /// Asked by the check with `check_number`, `r` current cosigners knew nothing beyond `tip`.
    TipChecked { agent: AgentId, tip: Tip, check_number: u64 },
    /// A cosigner has refused a round of this hub's view in the group of `home`.
    RoundRefused { home: HubId, promised_number: u64 },
    /// The witness has recorded a new view of the group of `home`.
    ViewRecorded { home: HubId, view: GroupView },
    /// A stored log got verified new events, or better attachments for known ones.
    LogExtended {
        agent: AgentId,
        /// The home hub that the log now names.
        home: HubId,
        events: Vec<KeyEvent>,
        source: LogSource,
    },
    /// The hub has stored its first evidence against an agent.
    DuplicityFound { evidence: Evidence },

    // From the context.
    /// An invitation of `home` has been revoked, or a restored hub has learned of that again.
    InvitationRevoked { home: HubId, id: InvitationId },
    /// `context.get_primary(home)` has changed.
    PrimaryChanged { home: HubId },

    // From the broadcast.
    /// The hub has merged its neighbors' rotations, so it may deliver envelopes.
    BroadcastSynchronized,
    /// The hub has stored a bulletin that it lacked.
    BulletinStored,

    // From views.
    /// The hub has compared its rollback counter with its group's.
    DiskChecked { is_restored: bool },
    /// The group of `home` has a new view, or this hub's view change or handover has advanced.
    ViewChanged { home: HubId },
    /// Another member has, or may have, served the group of `home` since this process did.
    PrimaryEnded { home: HubId },
    /// A majority stores `batch` and all earlier ones durably.
    BatchConfirmed { home: HubId, batch: BatchIndex },

    // From sessions.
    /// The attach reply for `agent` has been sent on `link`.
    AgentAttached { agent: AgentId, link: LinkId },

    // From the relay and from lookups.
    /// A message for `agent` waits in its mailbox or at its sender.
    MailWaiting { home: HubId, agent: AgentId },
    /// The node of `agent` has not answered a message or a probe in time.
    DeliveryTimedOut { agent: AgentId },
    /// An envelope or a query waits for a link to `hub`.
    PeerAwaited { hub: HubId },

    // From the machine.
    /// A graceful stop has begun.
    StopRequested,
}
