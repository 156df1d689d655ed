//! The state of one agent's session.

use zoweave_protocol::wire::session::{KeyProof, LoginRefusal};
use zoweave_protocol::{Epoch, Instant, Notice, StateVersion, Tip};
use zoweave_runtime::LinkId;

use super::grants::GrantState;
use super::issued_versions::IssuedVersions;
use crate::identity::owner_proofs::OwnerProofState;
use crate::links::{Links, SlotId};

#[derive(Default)]
pub struct Session {
    pub(super) state: State,
    /// The latest epoch of this process.
    pub(super) attached_epoch: Option<Epoch>,
    /// Set from an epoch without a notice until the next attach: whether another process preceded one.
    pub(super) follows_other_process: Option<bool>,
    /// Of the latest login or resume.
    pub(super) login_number: u64,
    pub(super) priority: Priority,
    /// Whether only the loss of a link has followed `last_attachment`.
    pub(super) is_resumable: bool,
    /// Only the agent's own rotations have followed that epoch, and the link still awaits a verdict.
    pub(super) is_ended_by_rotation: bool,
    /// That epoch continues with the verdict on the agent's extra link.
    pub is_changing_link: bool,
    /// Absent while the node has no invitation for the agent's group.
    pub(super) slot: Option<SlotId>,
    pub(super) version: StateVersion,
    /// The version that this process took from its store or from an import.
    pub(super) loaded_version: StateVersion,
    /// The latest version whose confirmation was requested.
    pub(super) awaited_version: StateVersion,
    pub(super) confirmed_version: StateVersion,
    pub(super) issued_versions: IssuedVersions,
    /// Where the next login's events start, if the hub lacks more than the tip.
    pub(super) first_login_event: Option<u32>,
    pub(super) obstacle: Option<Obstacle>,
    /// Present from the verdict `NeedOwnerProof` until the next attach.
    pub owner_proof_state: Option<OwnerProofState>,
    /// Until the first attach of an agent that this process has created with a supplied secret.
    pub presigned_owner_proof: Option<Box<KeyProof>>,
    /// The last epoch, while the agent is detached. An acting primary may lack its notice.
    pub(super) last_attachment: Option<Box<Attachment>>,
    pub(super) rotation_grant: GrantState,
    /// Whether something has waited for the agent's next attach.
    pub has_waiting_work: bool,
}

#[derive(Default)]
pub(super) enum State {
    #[default]
    Detached,
    /// Detached, and the next login waits for the agent's timer.
    Delayed,
    /// Detached, and the next login or resume waits for work or for a grant.
    Deferred,
    LoggingIn(SentLogin),
    Attached(Attachment),
}

/// Whether an agent that is not attached needs a grant for its next login or resume.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Priority {
    #[default]
    Urgent,
    /// No work is known to wait for the agent.
    Idle,
    /// Idle, with a grant.
    Granted,
}

/// Why the latest verdict on the present link did not attach the agent.
#[derive(Debug, Clone, Copy)]
pub(super) enum Obstacle {
    Refused(LoginRefusal),
    /// The group stores the tip, but only the absent home hub can sign its notice.
    MissingNotice {
        link: LinkId,
        epoch: Epoch,
    },
}

#[derive(Debug, Clone, Copy)]
pub struct SentLogin {
    pub link: LinkId,
    pub number: u64,
    pub tip: Tip,
    /// Whether the previous verdict was `AwaitingNotice`.
    pub is_notice_retry: bool,
}

/// An epoch whose notice passed [`Attachment::verify`].
pub struct Attachment {
    pub link: LinkId,
    pub epoch: Epoch,
    pub notice: Notice,
    pub(super) notice_received_at: Instant,
}

impl Session {
    pub fn attachment(&self) -> Option<&Attachment> {
        if let State::Attached(attachment) = &self.state { Some(attachment) } else { None }
    }

    /// The highest version that the hub has confirmed to this process.
    pub fn confirmed_version(&self) -> StateVersion {
        self.confirmed_version
    }

    pub fn last_refusal(&self) -> Option<LoginRefusal> {
        if let Some(Obstacle::Refused(refusal)) = self.obstacle { Some(refusal) } else { None }
    }

    pub fn is_logging_in(&self) -> bool {
        matches!(self.state, State::LoggingIn(_))
    }

    pub fn is_awaiting_notice(&self) -> bool {
        matches!(self.obstacle, Some(Obstacle::MissingNotice { .. }))
    }

    pub fn get_last_notice(&self, tip: Tip) -> Option<&Notice> {
        Some(&self.last_attachment.as_ref()?.notice).filter(|notice| notice.tip == tip)
    }

    /// Whether the serving hub has found the agent's state current, so that a rotation is no recovery.
    pub fn is_cleared(&self) -> bool {
        self.attachment().is_some() || self.is_awaiting_notice()
    }

    /// Whether this process has had an epoch of the agent, with or without a notice.
    pub fn was_attached(&self) -> bool {
        self.attached_epoch.is_some() || self.follows_other_process.is_some()
    }

    pub fn is_detached_by_rotation(&self) -> bool {
        self.is_ended_by_rotation
    }

    /// Whether the agent has no link, and the latest attempt to reach its hub failed.
    pub fn is_hub_unreachable(&self, links: &Links) -> bool {
        self.slot.is_none_or(|slot| {
            links.get_joined_link(slot).is_none()
                && links.get_last_error(links.get_slot_hub(slot).home).is_some()
        })
    }

    /// A verdict or the loss of the link leaves the agent detached for more than a rotation or a link change.
    pub(super) fn interrupt_epoch(&mut self) {
        (self.is_ended_by_rotation, self.is_changing_link) = (false, false);
    }
}
