//! Validates and starts rotations and recoveries.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::time::Duration;

use zoweave_client::types::{AgentState, ApiError, ErrorCode};
use zoweave_protocol::{AgentId, Name, RotationSecret};
use zoweave_runtime::RequestId;

use super::requests::{Condition, build_state_error};
use super::{AgentCommands, Services};
use crate::identity::keys::{Phase, RotationRequest};
use crate::keyring::Change;

/// One rotation, move or retirement of several agents.
pub(super) struct RotationCommand {
    pub agents: Vec<Name>,
    pub all: bool,
    pub rotation: RotationRequest,
    pub wait: Duration,
}

impl AgentCommands {
    pub(super) fn start_rotations(
        &mut self,
        services: &mut Services,
        request: RequestId,
        command: RotationCommand,
    ) {
        let RotationCommand { agents, all, rotation, wait } = command;
        let names = services.select_names(agents, all);
        let conditions = names.iter().map(|name| services.start_rotation(name, rotation)).collect();
        self.requests.wait_for_agents(services, request, conditions, wait);
    }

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
        let keys = &mut services.identity.keys;
        match keys.secrets.get_supplied_secrets(request) {
            [_, .., newest] => {
                command.rotation.change = Some(Change::ReplaceSecret(newest.derive_owner_tag()));
                self.start_rotations(services, request, command);
            }
            [_] => {
                return Err(ApiError::invalid_request(
                    "replace_secret needs the new secret after the old one",
                ));
            }
            [] => {
                keys.select_newest_secret(request)?;
                if let Some(problem) = keys.diagnose_secrets(None)
                    && names.iter().all(|name| keys.find_secret(keys.ids_by_name()[name]).is_none())
                {
                    return Err(ApiError::new(ErrorCode::NeedsSecret, problem));
                }
                let secret = RotationSecret::from_bytes(services.context.io.generate_bytes());
                command.rotation.change = Some(Change::ReplaceSecret(secret.derive_owner_tag()));
                keys.secrets.append_secret(request, secret);
                self.unrecorded_commands.insert(request, command);
            }
        }
        Ok(())
    }
}

impl Services<'_, '_> {
    /// With `all`, returns the names of the agents that can still sign.
    fn select_names(&self, names: Vec<Name>, all: bool) -> Vec<Name> {
        if !all {
            return names;
        }
        let keys = &self.identity.keys;
        (keys.ids_by_name().iter())
            .filter(|(_, id)| !matches!(keys[**id].phase(), Phase::Retired | Phase::Duplicitous))
            .map(|(name, _)| name.clone())
            .collect()
    }

    fn start_rotation(
        &mut self,
        name: &Name,
        mut rotation: RotationRequest,
    ) -> Result<(AgentId, Condition), ApiError> {
        let id = self.identity.require_agent(name)?.id();
        if rotation.may_bypass_hub && matches!(rotation.change, Some(Change::Move(_))) {
            self.identity.limit_departure_wait(id, self.context.io.now.monotonic);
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
        if !replaces_secret
            && controller.pending_change().zip(rotation.change).is_some_and(is_other_kind)
        {
            let message =
                format!("agent {name:?} has an unfinished move, retirement or change of secret");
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
            _ => {
                let keys = &mut self.identity.keys;
                keys.find_secret(id).ok_or_else(|| keys.secrets.build_missing_error())?;
            }
        }
        self.identity.request_rotation(id, rotation, self.context.io.now.monotonic);
        let (change, is_emergency) = (rotation.change, rotation.is_emergency);
        Ok((id, Condition::Rotated { prior_sequence_number, change, is_emergency }))
    }

    pub(super) fn start_recovery(&mut self, name: &Name) -> Result<(AgentId, Condition), ApiError> {
        let agent = self.identity.require_agent(name)?;
        let id = agent.id();
        if !agent.is_attached() && self.identity.keys.secrets.is_empty() {
            return Err(self.identity.keys.secrets.build_missing_error());
        }
        self.identity.take_over_agent(self.context, id);
        Ok((id, Condition::Attached))
    }
}
