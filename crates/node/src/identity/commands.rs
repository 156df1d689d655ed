//! The local API's commands for the node's own agents.

use zoweave_client::types::*;
use zoweave_protocol::{RotationSecret, key_log};
use zoweave_runtime::RequestId;

use super::Identity;
use super::rotation::RotationRequest;
use super::waiters::{Goal, build_state_error};
use crate::command::IdentityCommand;
use crate::keyring::{Change, KeyringError};
use crate::{Context, Reply};

type Goals = BatchResults<(AgentId, Goal)>;

impl Identity {
    pub(crate) fn handle_command(
        &mut self,
        context: &mut Context,
        request: RequestId,
        command: IdentityCommand,
    ) {
        let (goals, wait) = match command {
            IdentityCommand::GetStatus => {
                let status = self.describe_node(context);
                return context.io.reply_early(request, status.into());
            }
            IdentityCommand::List(query) => {
                let page = self.list_agents(context, &query);
                return context.io.reply(request, page.into());
            }
            IdentityCommand::Get { agent } => {
                let info =
                    self.require_agent(&agent).map(|agent| self.describe_agent(context, agent));
                return context.io.reply(request, info.into());
            }
            IdentityCommand::ExportLog { agent } => {
                let export = self.require_agent(&agent).map(|agent| {
                    let events = self.read_log(&context.io.store, agent.id(), 0, usize::MAX);
                    KeyLogExport { id: agent.id(), cesr: key_log::export_cesr(&events) }
                });
                return context.io.reply(request, export.into());
            }
            IdentityCommand::WithSecrets { secrets, command } => {
                self.secrets.supply_secrets(request, secrets);
                self.discover_agents(context);
                return self.handle_command(context, request, *command);
            }
            IdentityCommand::Create { names, wait } => {
                return self.request_creation(context, request, names, wait);
            }
            IdentityCommand::Rotate { request: rotation, wait } => {
                (self.start_rotations(context, request, rotation), wait)
            }
            IdentityCommand::Move { request: moves, wait } => {
                return self.request_moves(context, request, moves, wait);
            }
            IdentityCommand::Retire { agents, wait } => {
                let rotation =
                    RotationRequest { change: Some(Change::Retire), ..Default::default() };
                let goals = agents.iter().map(|name| self.start_rotation(context, name, rotation));
                (Ok(goals.collect()), wait)
            }
            IdentityCommand::Recover { agents, wait } => {
                (Ok(agents.iter().map(|name| self.start_recovery(context, name)).collect()), wait)
            }
        };
        match goals {
            Ok(goals) => self.wait_for_agents(context, request, goals, wait),
            Err(error) => self.refuse_request(context, request, error),
        }
    }

    pub(super) fn refuse_request(
        &mut self,
        context: &mut Context,
        request: RequestId,
        error: ApiError,
    ) {
        self.secrets.discard_supplied_secrets(request);
        context.io.reply(request, Reply::Error(error));
    }

    pub(super) fn build_secret_error(&mut self) -> ApiError {
        let message = self.secrets.get_error().unwrap_or(
            "the node does not have the rotation secret; put it in secrets/rotation.secret or pass --secret-file",
        );
        ApiError::new(ErrorCode::NeedsSecret, message)
    }

    /// With `all`, returns the names of the agents that can still sign.
    pub(super) fn select_names(&self, names: Vec<Name>, all: bool) -> Vec<Name> {
        if !all {
            return names;
        }
        let can_sign = |id: &AgentId| {
            !matches!(self.agents[id].state(), AgentState::Retired | AgentState::Duplicitous)
        };
        self.ids_by_name
            .iter()
            .filter(|(_, id)| can_sign(id))
            .map(|(name, _)| name.clone())
            .collect()
    }

    fn start_rotations(
        &mut self,
        context: &mut Context,
        request: RequestId,
        RotateAgentsRequest { agents, all, request: options }: RotateAgentsRequest,
    ) -> Result<Goals, ApiError> {
        let mut rotation = RotationRequest {
            is_emergency: options.emergency,
            change: None,
            may_bypass_hub: options.emergency,
        };
        let names = self.select_names(agents, all);
        if options.replace_secret == Some(true) {
            let mut sorted_names = names.clone();
            sorted_names.sort();
            if self
                .select_names(Vec::new(), true)
                .iter()
                .any(|name| sorted_names.binary_search(name).is_err())
            {
                return Err(ApiError::invalid_request(
                    "replace_secret needs all: the node's agents share one secret",
                ));
            }
            rotation.change = Some(self.prepare_new_secret(context, request)?);
        }
        Ok(names.iter().map(|name| self.start_rotation(context, name, rotation)).collect())
    }

    /// A caller that supplies the secrets supplies the new one last, having stored it first.
    fn prepare_new_secret(
        &mut self,
        context: &mut Context,
        request: RequestId,
    ) -> Result<Change, ApiError> {
        let tag = match self.secrets.get_supplied_secrets(request) {
            [_, .., newest] => newest.derive_owner_tag(),
            [_] => {
                return Err(ApiError::invalid_request(
                    "replace_secret needs the new secret after the old one",
                ));
            }
            [] => {
                if !self.secrets.has_stored_secret() {
                    return Err(self.build_secret_error());
                }
                let secret = RotationSecret::from_bytes(context.io.generate_bytes());
                self.secrets.store_secret(&secret).map_err(build_keyring_error)?;
                secret.derive_owner_tag()
            }
        };
        Ok(Change::ReplaceSecret(tag))
    }

    pub(super) fn start_rotation(
        &mut self,
        context: &mut Context,
        name: &Name,
        mut rotation: RotationRequest,
    ) -> Result<(AgentId, Goal), ApiError> {
        let id = self.require_agent(name)?.id();
        let agent = &self.agents[&id];
        let replaces_secret = matches!(rotation.change, Some(Change::ReplaceSecret(_)));
        if rotation.change.take_if(|change| agent.has_made_change(*change)).is_some()
            && !rotation.is_emergency
        {
            self.due_agents.push_back(id);
            return Ok((id, Goal::Attached));
        }
        let pending_change = agent.rotation.as_ref().and_then(|pending| pending.change);
        let is_other_kind =
            |(pending, new)| std::mem::discriminant(&pending) != std::mem::discriminant(&new);
        if !replaces_secret && pending_change.zip(rotation.change).is_some_and(is_other_kind) {
            let message =
                format!("agent {name:?} has an unfinished move, retirement or change of secret");
            return Err(ApiError::new(ErrorCode::InvalidState, message));
        }
        let goal = Goal::Rotated {
            prior_sequence_number: agent.tip().sequence_number,
            change: rotation.change,
        };
        match agent.state() {
            // A new secret is the one remedy against a copy that has the old one.
            AgentState::Conflict | AgentState::NeedsSecret if replaces_secret => {
                self.take_over_agent(context, id)
            }
            AgentState::Conflict | AgentState::Duplicitous | AgentState::Retired => {
                return Err(build_state_error(agent));
            }
            AgentState::Recovering => {}
            _ if self.secrets.find_for_agent(agent).is_none() => {
                return Err(self.build_secret_error());
            }
            _ => {}
        }
        self.request_rotation(context, id, rotation);
        Ok((id, goal))
    }

    fn start_recovery(
        &mut self,
        context: &mut Context,
        name: &Name,
    ) -> Result<(AgentId, Goal), ApiError> {
        let agent = self.require_agent(name)?;
        let id = agent.id();
        if !agent.is_attached() && self.secrets.list_secrets().next().is_none() {
            return Err(self.build_secret_error());
        }
        self.take_over_agent(context, id);
        Ok((id, Goal::Attached))
    }
}

pub(super) fn build_keyring_error(error: KeyringError) -> ApiError {
    ApiError::new(ErrorCode::Internal, error.to_string())
}
