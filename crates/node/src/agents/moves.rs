//! Starts moves. Nothing is signed until the new hub has accepted the node's invitation, because
//! the event is irreversible.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode, MoveAgentsRequest};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::{HubId, Invitation};
use zoweave_runtime::RequestId;

use super::rotations::RotationCommand;
use super::{AgentCommands, Services};
use crate::identity::keys::RotationRequest;
use crate::keyring::writer::WriteOwner;
use crate::keyring::{Change, JournalEntry};

/// A request that waits for the first link to its new hub.
pub(super) struct PendingMove {
    request: RequestId,
    moves: MoveAgentsRequest,
    invitation: Invitation,
    /// Whether the links use `invitation` because of this request.
    is_checking: bool,
    /// What they used before.
    previous_invitation: Option<Invitation>,
    wait: Duration,
}

impl PendingMove {
    /// Validates the request.
    pub fn start(
        Services { context, identity, .. }: &mut Services,
        request: RequestId,
        moves: MoveAgentsRequest,
        wait: Duration,
    ) -> Result<Self, ApiError> {
        let invitation = (moves.request.invitation.parse::<Invitation>())
            .map_err(|error| ApiError::invalid_request(error.to_string()))?;
        let hub = invitation.hub;
        if context.federation.get_hub(hub).is_none() {
            let message = format!("the invitation's hub {hub} is not in the federation");
            return Err(ApiError::invalid_request(message));
        }
        if identity.keys.secrets.is_empty() {
            return Err(identity.keys.secrets.build_missing_error());
        }
        Ok(Self { request, moves, invitation, is_checking: false, previous_invitation: None, wait })
    }

    /// Returns true once the hub has accepted the invitation, or an acting primary serves its group.
    fn poll_join(&mut self, Services { context, links, .. }: &mut Services) -> bool {
        let hub = self.invitation.hub;
        let is_selected = links.get_invitation(hub) == Some(&self.invitation);
        if links.get_first_link(hub).is_some()
            && (is_selected || links.get_acting_primary(hub).is_some())
        {
            return true;
        }
        if !self.is_checking && !links.is_joining(hub) {
            (self.is_checking, self.previous_invitation) =
                (true, links.get_invitation(hub).cloned());
            links.rejoin_group(context, self.invitation.clone());
        }
        false
    }

    /// The request ends without a move.
    fn restore_invitation(&mut self, services: &mut Services) {
        if let Some(invitation) = self.previous_invitation.take() {
            services.links.set_invitation(services.context, invitation);
        }
    }
}

impl AgentCommands {
    pub(super) fn start_pending_moves(&mut self, services: &mut Services) {
        // The requests for one hub check their invitations one at a time.
        let mut busy_hubs = HashSet::default();
        let is_joined = |pending: &mut PendingMove| {
            let hub = pending.invitation.hub;
            let is_joined = !busy_hubs.contains(&hub) && pending.poll_join(services);
            busy_hubs.extend((!is_joined).then_some(hub));
            is_joined
        };
        for mut pending in self.pending_moves.extract_if(.., is_joined).collect::<Vec<_>>() {
            let (request, hub) = (pending.request, pending.invitation.hub);
            if services.links.get_acting_primary(hub).is_some() {
                pending.restore_invitation(services);
                let message = "the new home hub is away, so no agent moved";
                services.reply(request, ApiError::new(ErrorCode::Unavailable, message));
                continue;
            }
            self.evacuations.cancel_evacuation(services.context, hub);
            let PendingMove { moves, invitation, wait, .. } = pending;
            let mut entries = services.identity.keys.secrets.build_invitation_entries(invitation);
            entries.extend(moves.all.then_some(JournalEntry::DefaultHub(hub)));
            services.identity.keys.secrets.record_entries(WriteOwner::Request(request), entries);
            let (change, may_bypass_hub) = (Some(Change::Move(hub)), moves.request.without_old_hub);
            let rotation = Some(RotationRequest { is_emergency: false, change, may_bypass_hub });
            let command = RotationCommand {
                agents: moves.agents,
                all: moves.all,
                rotation,
                lost_rotation_count: None,
                wait,
            };
            self.unrecorded_commands.insert(request, command);
        }
    }

    /// A dial to `hub` has failed.
    pub(super) fn fail_pending_moves(&mut self, services: &mut Services, hub: HubId) {
        let has_failed =
            |pending: &mut PendingMove| pending.is_checking && pending.invitation.hub == hub;
        for mut pending in self.pending_moves.extract_if(.., has_failed) {
            pending.restore_invitation(services);
            let reason = services.links.get_last_error(hub).unwrap_or_default();
            let message = format!("cannot join the new home hub, so no agent moved: {reason}");
            services.reply(pending.request, ApiError::new(ErrorCode::Unavailable, message));
        }
        self.start_pending_moves(services);
    }

    pub(super) fn cancel_pending_move(&mut self, services: &mut Services, request: RequestId) {
        for mut pending in self.pending_moves.extract_if(.., |pending| pending.request == request) {
            pending.restore_invitation(services);
        }
        self.start_pending_moves(services);
    }
}
