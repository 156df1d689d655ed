//! A read-only view of one agent's keys and session.

use zoweave_client::types::AgentState;
use zoweave_protocol::{AgentId, HubId, Name, Notice, SigningKey, StateVersion, Tip};
use zoweave_runtime::LinkId;

use super::keys::{Controller, ResealingState};
use super::owner_proofs::OwnerProofState;
use super::sessions::Session;
use crate::links::Links;

#[derive(Clone, Copy)]
pub struct Agent<'a> {
    pub controller: &'a Controller,
    pub session: &'a Session,
    /// See [`Sessions::has_lost_link`](super::sessions::Sessions::has_lost_link).
    pub(super) has_lost_link: bool,
}

/// What an attached agent needs in order to send.
#[derive(Debug, Clone, Copy)]
pub struct Attached<'a> {
    /// Leads to the serving hub.
    pub link: LinkId,
    /// The home hub, which envelope headers name.
    pub hub: HubId,
    pub tip: Tip,
    pub fence: u32,
    pub notice: &'a Notice,
    pub signing_key: &'a SigningKey,
}

impl<'a> Agent<'a> {
    pub fn id(self) -> AgentId {
        self.controller.id()
    }

    pub fn name(self) -> &'a Name {
        self.controller.name()
    }

    pub fn tip(self) -> Tip {
        self.controller.tip()
    }

    /// The home hub.
    pub fn hub(self) -> HubId {
        self.controller.key_state().home_hub
    }

    pub fn fence(self) -> u32 {
        self.controller.fence()
    }

    pub fn confirmed_version(self) -> StateVersion {
        self.session.confirmed_version()
    }

    pub fn has_recovered_since_start(self) -> bool {
        self.controller.has_recovered_since_start()
    }

    pub fn is_attached(self) -> bool {
        self.session.attachment().is_some() && !self.has_lost_link
    }

    /// Whether the agent is replacing the copies that its rotation revoked, or is about to.
    pub fn is_resealing(self) -> bool {
        self.controller.resealing == ResealingState::Running
            && (self.is_attached() || self.session.is_detached_by_rotation())
    }

    pub fn get_attached(self) -> Option<Attached<'a>> {
        let attachment = self.session.attachment().filter(|_| !self.has_lost_link)?;
        Some(Attached {
            link: attachment.link,
            hub: self.hub(),
            tip: self.tip(),
            fence: self.fence(),
            notice: &attachment.notice,
            signing_key: self.controller.signing_key(),
        })
    }

    pub fn state(self) -> AgentState {
        match self.controller.detached_state() {
            _ if self.is_attached() => AgentState::Attached,
            AgentState::Attaching if self.session.is_changing_link => AgentState::Attached,
            AgentState::Attaching if self.session.is_awaiting_notice() => {
                AgentState::AwaitingNotice
            }
            state => state,
        }
    }

    /// Says what keeps the agent from attaching, if the node knows.
    pub fn explain_wait(self, links: &Links) -> Option<String> {
        let (controller, home) = (self.controller, self.controller.witness_group());
        if controller.departure().is_some_and(|departure| departure.needs_verdict)
            && controller.can_attach()
        {
            Some("the old hub has not released the agent; if it is gone for good, move with --without-old-hub".to_owned())
        } else if controller.departure().is_some() {
            Some("the group that the agent leaves has not yet stored its event".to_owned())
        } else if controller.lacks_secret && self.is_attached() {
            Some("an unfinished rotation needs the rotation secret; supply it with `zoweave agent recover`".to_owned())
        } else if self.session.is_awaiting_notice()
            || controller.needs_home_hub()
                && links.get_acting_primary(home).is_some()
                && !matches!(
                    self.session.owner_proof_state,
                    Some(OwnerProofState::MissingSecret | OwnerProofState::MissingRotationBound)
                )
        {
            Some("only the home hub can sign a notice for a new key, and it is away; wait for it, or move the agent".to_owned())
        } else if self.is_attached() && controller.resealing != ResealingState::Complete {
            Some("undelivered messages or receipts are yet to be sealed with the new key, which needs the node to keep running".to_owned())
        } else if self.is_attached() || !controller.can_attach() {
            None
        } else if self.session.owner_proof_state == Some(OwnerProofState::MissingSecret) {
            Some("the agent's group was restored, and needs a proof of the rotation secret; run `zoweave agent recover` with --secret-file".to_owned())
        } else if self.session.owner_proof_state == Some(OwnerProofState::MissingRotationBound) {
            Some("the node and the agent's group were both restored, so its key may be revoked; run `zoweave agent recover` with --lost-rotations".to_owned())
        } else if !links.has_invitation(home) {
            Some(format!(
                "the node has no invitation for hub {home}; supply one with `zoweave agent move`"
            ))
        } else if let Some(error) = links.get_last_error(home) {
            let detail = if controller.has_urgent_rotation() {
                "; the rotation needs answers from more of its cosigners"
            } else if controller.has_pending_move() {
                "; if it is gone for good, move with --without-old-hub"
            } else {
                ""
            };
            Some(format!("the home hub is unreachable: {error}{detail}"))
        } else {
            self.session.last_refusal().map(|refusal| refusal.to_string())
        }
    }
}
