//! Validates and starts rotations and recoveries.

use std::collections::BTreeSet;
use std::mem::discriminant;

use zoweave_client::types::{AgentState, ApiError, BatchResults, ErrorCode, RotateAgentsRequest};
use zoweave_protocol::{AgentId, Name, OwnerTag, RotationSecret};
use zoweave_runtime::RequestId;

use super::Services;
use super::requests::{Condition, build_state_error};
use crate::identity::keys::{Phase, RotationRequest};
use crate::keyring::Change;

impl Services<'_, '_> {
    /// With `all`, returns the names of the agents that can still sign.
    pub(super) fn select_names(&self, names: Vec<Name>, all: bool) -> Vec<Name> {
        if !all {
            return names;
        }
        let keys = &self.identity.keys;
        (keys.ids_by_name().iter())
            .filter(|(_, id)| !matches!(keys[**id].phase(), Phase::Retired | Phase::Duplicitous))
            .map(|(name, _)| name.clone())
            .collect()
    }

    pub(super) fn start_rotations(
        &mut self,
        request: RequestId,
        RotateAgentsRequest { agents, all, request: options }: RotateAgentsRequest,
    ) -> Result<BatchResults<(AgentId, Condition)>, ApiError> {
        let is_emergency = options.emergency;
        let mut rotation =
            RotationRequest { is_emergency, change: None, may_bypass_hub: is_emergency };
        let names = self.select_names(agents, all);
        if options.replace_secret == Some(true) {
            let selected = BTreeSet::from_iter(&names);
            if !self.select_names(Vec::new(), true).iter().all(|name| selected.contains(name)) {
                return Err(ApiError::invalid_request(
                    "replace_secret needs all: the node's agents share one secret",
                ));
            }
            rotation.change = Some(Change::ReplaceSecret(self.prepare_new_secret(request)?));
        }
        Ok(names.iter().map(|name| self.start_rotation(name, rotation)).collect())
    }

    pub(super) fn start_rotation(
        &mut self,
        name: &Name,
        mut rotation: RotationRequest,
    ) -> Result<(AgentId, Condition), ApiError> {
        let agent = self.identity.require_agent(name)?;
        let (id, controller) = (agent.id(), agent.controller);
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
        Ok((id, Condition::Rotated { prior_sequence_number, change: rotation.change }))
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

    /// A caller that supplies the secrets supplies the new one last, having stored it first.
    fn prepare_new_secret(&mut self, request: RequestId) -> Result<OwnerTag, ApiError> {
        let secrets = &mut self.identity.keys.secrets;
        match secrets.get_supplied_secrets(request) {
            [_, .., newest] => Ok(newest.derive_owner_tag()),
            [_] => Err(ApiError::invalid_request(
                "replace_secret needs the new secret after the old one",
            )),
            [] => {
                let secret = RotationSecret::from_bytes(self.context.io.generate_bytes());
                secrets.append_secret(&secret)?;
                Ok(secret.derive_owner_tag())
            }
        }
    }
}
