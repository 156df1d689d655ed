//! Validates and starts rotations and recoveries.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::time::Duration;

use zoweave_client::types::{AgentState, ApiError, ErrorCode};
use zoweave_protocol::{AgentId, Name, RotationSecret};
use zoweave_runtime::RequestId;

use super::requests::{Condition, build_state_error};
use super::{AgentCommands, Services};
use crate::identity::MAX_LOST_ROTATION_COUNT;
use crate::identity::keys::RotationRequest;
use crate::keyring::Change;

/// One rotation, move, retirement or recovery of several agents.
pub(super) struct RotationCommand {
    pub agents: Vec<Name>,
    pub all: bool,
    /// Absent in a recovery.
    pub rotation: Option<RotationRequest>,
    /// How many rotations each restored agent repeats in a recovery.
    pub lost_rotation_count: Option<u32>,
    pub wait: Duration,
}

impl RotationCommand {
    pub fn is_move(&self) -> bool {
        self.rotation.is_some_and(|rotation| matches!(rotation.change, Some(Change::Move(_))))
    }
}

impl AgentCommands {
    /// A caller that supplies the secrets supplies the new one last, having stored it first.
    pub(super) fn replace_secret(
        &mut self,
        services: &mut Services,
        request: RequestId,
        mut command: RotationCommand,
    ) -> Result<(), ApiError> {
        let (names, selected) =
            (services.select_names(Vec::new(), true), BTreeSet::from_iter(&command.agents));
        if !command.all && !names.iter().all(|name| selected.contains(name)) {
            return Err(ApiError::invalid_request(
                "replace_secret needs all: the node's agents share one secret",
            ));
        }
        let (keys, rotation) =
            (&mut services.identity.keys, command.rotation.get_or_insert_default());
        keys.check_supplied_secrets(request)?;
        match keys.secrets.get_supplied_secrets(request) {
            [earlier @ .., newest] if !earlier.is_empty() => {
                let tag = newest.derive_owner_tag();
                if keys.secrets.revocations.is_secret_revoked(tag)
                    || earlier.iter().any(|secret| secret.derive_owner_tag() == tag)
                {
                    return Err(ApiError::invalid_request(
                        "replace_secret needs a new secret, but the last supplied one is an earlier one",
                    ));
                }
                rotation.change = Some(Change::ReplaceSecret(tag));
                self.start_rotations(services, request, command);
            }
            [_, ..] => {
                return Err(ApiError::invalid_request(
                    "replace_secret needs the new secret after the old one",
                ));
            }
            [] => {
                if keys.secrets.select_secrets(None).unwrap_or_default().is_empty() {
                    return Err(keys.secrets.build_missing_error());
                }
                if let Some(problem) = keys.diagnose_secrets(None)
                    && names.iter().all(|name| keys.find_secret(keys.ids_by_name()[name]).is_none())
                {
                    return Err(ApiError::new(ErrorCode::NeedsSecret, problem));
                }
                let secret = RotationSecret::from_bytes(services.context.io.generate_bytes());
                rotation.change = Some(Change::ReplaceSecret(secret.derive_owner_tag()));
                keys.secrets.append_secret(request, secret);
                self.unrecorded_commands.insert(request, command);
            }
        }
        Ok(())
    }
}

impl Services<'_, '_> {
    /// With `all`, returns the names of the agents that can still sign.
    pub(super) fn select_names(&self, names: Vec<Name>, all: bool) -> Vec<Name> {
        if !all {
            return names;
        }
        let keys = &self.identity.keys;
        (keys.ids_by_name().iter())
            .filter(|(_, id)| !keys.is_sub_agent(**id))
            .filter(|(_, id)| {
                !keys[**id].is_permanently_inactive() && !keys.secrets.has_recorded_retirement(**id)
            })
            .map(|(name, _)| name.clone())
            .collect()
    }

    pub(super) fn start_rotation(
        &mut self,
        name: &Name,
        mut rotation: RotationRequest,
    ) -> Result<(AgentId, Condition), ApiError> {
        let id = self.identity.require_agent(name)?.id();
        let is_sub_agent = self.identity.keys.is_sub_agent(id);
        if is_sub_agent && rotation.change != Some(Change::Retire) {
            return Err(build_sub_agent_error(name));
        }
        if self.identity.keys[id].can_attach()
            && self.identity.keys.secrets.has_recorded_retirement(id)
            && rotation.change != Some(Change::Retire)
        {
            let message = format!("agent {name:?} is retired according to the node's journal");
            return Err(ApiError::new(ErrorCode::InvalidState, message));
        }
        if matches!(rotation.change, Some(Change::Move(_))) {
            self.identity.cancel_move_preparation(id);
        }
        if rotation.may_bypass_hub && matches!(rotation.change, Some(Change::Move(_))) {
            self.identity.limit_departure_wait(id, self.context.io.now.monotonic);
        }
        let is_revocation = matches!(rotation.change, Some(Change::Revoke(_)));
        if let Some(Change::Revoke(revocation)) = rotation.change {
            self.identity.keys[id].forget_revocation(revocation);
        }
        let agent = self.get_agent(id);
        let controller = agent.controller;
        let replaces_secret = matches!(rotation.change, Some(Change::ReplaceSecret(_)));
        if rotation.change.take_if(|change| controller.has_made_change(*change)).is_some()
            && !rotation.is_emergency
        {
            // The request may have supplied the invitation that the agent lacked.
            self.identity.schedule_agent(id);
            return Ok((id, Condition::Attached));
        }
        let is_other_kind = |(pending, new)| discriminant(&pending) != discriminant(&new);
        let requested_change =
            controller.get_requested_rotation().and_then(|request| request.change);
        if !replaces_secret && requested_change.zip(rotation.change).is_some_and(is_other_kind) {
            let message = format!(
                "agent {name:?} has an unfinished move, retirement, revocation or change of secret"
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message));
        }
        let prior_sequence_number = agent.tip().sequence_number;
        match agent.state() {
            // A new secret is the one remedy against a copy that has the old one.
            AgentState::Conflict | AgentState::NeedsSecret if replaces_secret => {
                self.identity.take_over_agent(self.context, id)
            }
            AgentState::Conflict | AgentState::Duplicitous | AgentState::Retired => {
                return Err(build_state_error(agent));
            }
            AgentState::Recovering => {}
            _ if is_sub_agent => {}
            state => {
                let keys = &mut self.identity.keys;
                keys.find_secret(id).ok_or_else(|| keys.secrets.build_missing_error())?;
                if state == AgentState::NeedsSecret && rotation.is_emergency {
                    self.identity.take_over_agent(self.context, id);
                }
            }
        }
        self.identity.request_rotation(id, rotation, self.context.io.now.monotonic);
        let (change, is_emergency) = (rotation.change, rotation.is_emergency || is_revocation);
        Ok((id, Condition::Rotated { prior_sequence_number, change, is_emergency }))
    }

    pub(super) fn start_recovery(
        &mut self,
        name: &Name,
        lost_rotation_count: Option<u32>,
    ) -> Result<(AgentId, Condition), ApiError> {
        if let Some(count) = lost_rotation_count.filter(|count| *count > MAX_LOST_ROTATION_COUNT) {
            let message =
                format!("lost_rotations is {count}, above the limit of {MAX_LOST_ROTATION_COUNT}");
            return Err(ApiError::invalid_request(message));
        }
        let agent = self.identity.require_agent(name)?;
        let id = agent.id();
        if self.identity.keys.is_sub_agent(id) {
            return Err(build_sub_agent_error(name));
        }
        if (!agent.is_attached() || agent.controller.lacks_secret)
            && self.identity.keys.secrets.is_empty()
        {
            return Err(self.identity.keys.secrets.build_missing_error());
        }
        self.identity.take_over_agent(self.context, id);
        if let Some(count) = lost_rotation_count {
            self.identity.repeat_lost_rotations(&self.context.io.store, id, count);
        }
        Ok((id, Condition::Recovered))
    }
}

pub(super) fn build_sub_agent_error(name: &Name) -> ApiError {
    let message =
        format!("{name:?} is a sub-agent, which keeps its keys, hub and chain until it retires");
    ApiError::new(ErrorCode::InvalidState, message)
}
