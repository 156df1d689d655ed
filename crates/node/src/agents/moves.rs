//! Starts moves. Nothing is signed until the new hub has accepted the node's invitation, because
//! the event is irreversible.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode, MoveAgentsRequest};
use zoweave_protocol::{HubId, Invitation};
use zoweave_runtime::RequestId;

use super::rotations::RotationCommand;
use super::{AgentCommands, Services};
use crate::identity::keys::RotationRequest;
use crate::keyring::writer::WriteOwner;
use crate::keyring::{Change, JournalEntry};

/// A request that waits for the first link to its new hub.
pub(super) struct PendingMove {
    pub request: RequestId,
    moves: MoveAgentsRequest,
    invitation: Invitation,
    wait: Duration,
}

impl PendingMove {
    /// Validates the request, and dials its hub.
    pub fn start(
        Services { context, links, identity }: &mut Services,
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
        links.set_invitation(context, invitation.clone());
        links.connect_to_group(hub);
        Ok(Self { request, moves, invitation, wait })
    }
}

impl AgentCommands {
    pub(super) fn start_pending_moves(&mut self, services: &mut Services) {
        let is_joined = |pending: &mut PendingMove| {
            services.links.get_first_link(pending.invitation.hub).is_some()
        };
        for pending in self.pending_moves.extract_if(.., is_joined).collect::<Vec<_>>() {
            let PendingMove { request, moves, invitation, wait } = pending;
            let hub = invitation.hub;
            if services.links.get_acting_primary(hub).is_some() {
                let message = "the new home hub is away, so no agent moved";
                services.reply(request, ApiError::new(ErrorCode::Unavailable, message));
                continue;
            }
            let mut entries = vec![JournalEntry::Invitation(invitation)];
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
        for pending in self.pending_moves.extract_if(.., |pending| pending.invitation.hub == hub) {
            let reason = services.links.get_last_error(hub).unwrap_or_default();
            let message = format!("cannot join the new home hub, so no agent moved: {reason}");
            services.reply(pending.request, ApiError::new(ErrorCode::Unavailable, message));
        }
    }
}
