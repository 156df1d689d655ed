//! The local API's commands for the node's own agents: creation, rotation, moves, recovery and
//! status. It starts the work in [`Identity`], and answers each request when its agents are done.

mod creation;
mod delegations;
mod discovery;
mod evacuation;
mod hub_loss;
mod moves;
mod requests;
mod rotations;
mod selections;
mod status;
mod sub_agents;

use std::time::Duration;

use zoweave_client::types::{KeyLogExport, RotateAgentsRequest};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Instant, key_log};
use zoweave_runtime::RequestId;

use self::creation::Creations;
use self::discovery::Discovery;
use self::evacuation::Evacuations;
use self::moves::PendingMove;
use self::requests::Requests;
use self::rotations::RotationCommand;
use self::selections::Selection;
use self::status::StatusRequests;
use self::sub_agents::{SubAgentCreation, SubAgentCreations};
use crate::command::IdentityCommand;
use crate::identity::keys::RotationRequest;
use crate::identity::{Agent, Identity};
use crate::keyring::Change;
use crate::keyring::writer::WriteOwner;
use crate::links::Links;
use crate::{Context, Event, Reply, read_log};

/// With the wait for `Left`, a graceful stop stays within the driver's timeout.
const RESEALING_STOP_TIMEOUT: Duration = Duration::from_secs(7);

#[derive(Default)]
pub(crate) struct AgentCommands {
    /// Set while a graceful stop waits for rotated agents to seal their messages again.
    stop_deadline: Option<Instant>,
    pub discovery: Discovery,
    /// Whether the default hub has admitted this process. Until then it creates no agent.
    has_joined_hub: bool,
    /// The access list names the hubs at which a restored node can have further agents.
    has_access_list: bool,
    creations: Creations,
    sub_agent_creations: SubAgentCreations,
    pending_moves: Vec<PendingMove>,
    evacuations: Evacuations,
    /// The commands that wait for the keyring to store their new secret or invitation.
    unrecorded_commands: HashMap<RequestId, RotationCommand>,
    selections: HashMap<RequestId, Selection>,
    requests: Requests,
    status_requests: StatusRequests,
}

/// The components that this one calls.
pub(crate) struct Services<'a, 'b> {
    pub context: &'a mut Context<'b>,
    pub links: &'a mut Links,
    pub identity: &'a mut Identity,
}

impl AgentCommands {
    pub fn start(services: &mut Services) -> Self {
        let mut commands = Self::default();
        commands.discovery.discover_agents(services, None);
        commands
    }

    pub fn handle_command(
        &mut self,
        services: &mut Services,
        request: RequestId,
        command: IdentityCommand,
    ) {
        match command {
            IdentityCommand::GetStatus => self.status_requests.push(request),
            IdentityCommand::List(query) => {
                services.reply(request, services.list_agents(&query));
            }
            IdentityCommand::Get { agent } => {
                let agent = services.identity.require_agent(&agent);
                services.reply(request, agent.map(|agent| services.describe_agent(agent)));
            }
            IdentityCommand::ExportLog { agent } => {
                let export = services.identity.require_agent(&agent).map(Agent::id).map(|id| {
                    let events = read_log(&services.context.io.store, id, 0, usize::MAX);
                    KeyLogExport { id, cesr: key_log::export_cesr(&events) }
                });
                services.reply(request, export);
            }
            IdentityCommand::WithSecrets { secrets, command } => {
                if !secrets.is_empty() {
                    services.identity.resume_rotations();
                }
                services.identity.keys.secrets.supply_secrets(request, secrets);
                // A recovery of all agents may select none, so that no item would report the error.
                if let IdentityCommand::Recover { agents, .. }
                | IdentityCommand::RecoverLostRotations { agents, .. } = &*command
                    && agents.is_empty()
                    && let Err(error) = services.identity.keys.check_supplied_secrets(request)
                {
                    return services.reply(request, error);
                }
                self.discovery.discover_agents(services, Some(request));
                self.handle_command(services, request, *command);
            }
            IdentityCommand::Create { names, wait } => {
                self.request_creation(services, request, names, wait);
            }
            IdentityCommand::Delegate { agent, request: delegation } => {
                let result = services.issue_delegation(&agent, delegation);
                services.reply(request, result);
            }
            IdentityCommand::RevokeDelegation { agent, delegate, wait } => {
                if let Err(error) =
                    self.revoke_delegation(services, request, (agent, delegate), wait)
                {
                    services.reply(request, error);
                }
            }
            IdentityCommand::CreateSubAgents { parent, names, expires_at, quota, wait } => {
                let creation =
                    SubAgentCreation { parent, names, expires_at, quota, wait, created_count: 0 };
                self.request_sub_agents(services, request, creation);
            }
            IdentityCommand::GetChain { agent } => {
                services.reply(request, services.get_delegation(&agent));
            }
            IdentityCommand::SetChain { agent, chain } => {
                let result = services.set_delegation(&agent, chain.as_deref());
                services.reply(request, result);
            }
            IdentityCommand::Move { request: moves, wait } => {
                match PendingMove::start(services, request, moves, wait) {
                    Ok(pending_move) => self.pending_moves.push(pending_move),
                    Err(error) => services.reply(request, error),
                }
                self.start_pending_moves(services);
            }
            IdentityCommand::Rotate {
                request: RotateAgentsRequest { agents, all, request: options },
                wait,
            } => {
                let is_emergency = options.emergency;
                let rotation =
                    RotationRequest { is_emergency, change: None, may_bypass_hub: is_emergency };
                let command = RotationCommand {
                    agents,
                    all,
                    rotation: Some(rotation),
                    lost_rotation_count: None,
                    wait,
                };
                if options.replace_secret != Some(true) {
                    self.start_rotations(services, request, command);
                } else if let Err(error) = self.replace_secret(services, request, command) {
                    services.reply(request, error);
                }
            }
            IdentityCommand::Retire { agents, wait } => {
                let rotation =
                    RotationRequest { change: Some(Change::Retire), ..Default::default() };
                self.start_rotations(
                    services,
                    request,
                    RotationCommand {
                        agents,
                        all: false,
                        rotation: Some(rotation),
                        lost_rotation_count: None,
                        wait,
                    },
                );
            }
            IdentityCommand::RecoverLostRotations { agents, lost_rotation_count, wait } => {
                let lost_rotation_count = Some(lost_rotation_count);
                let command = RotationCommand {
                    agents,
                    all: false,
                    rotation: None,
                    lost_rotation_count,
                    wait,
                };
                self.start_rotations(services, request, command);
            }
            IdentityCommand::Recover { agents, wait } => {
                let command = RotationCommand {
                    agents,
                    all: false,
                    rotation: None,
                    lost_rotation_count: None,
                    wait,
                };
                self.start_rotations(services, request, command);
            }
        }
    }

    /// The work that `request` started continues.
    pub fn cancel_command(&mut self, services: &mut Services, request: RequestId) {
        services.identity.keys.release_supplied_secrets(request);
        self.selections.swap_remove(&request);
        self.cancel_pending_move(services, request);
        self.creations.remove(request);
        self.sub_agent_creations.remove(request);
        self.requests.cancel(request);
    }

    /// Whether an unanswered command may name the agent.
    pub fn is_awaited(&self, id: AgentId) -> bool {
        self.requests.is_awaited(id) || !self.selections.is_empty()
    }

    pub fn handle_event(&mut self, services: &mut Services, event: &Event) {
        self.evacuations.handle_event(services, event);
        match *event {
            Event::StopRequested => self.begin_stop(services),
            Event::AccessListMerged => self.has_access_list = true,
            Event::LinkUp { .. } => {
                self.start_pending_moves(services);
                self.discovery.request_registrations(services);
            }
            Event::GroupDisconnected { home, was_joined } => {
                if home == services.identity.keys.secrets.default_hub()
                    || self.discovery.is_waiting_for(home)
                {
                    services.links.connect_to_group(home);
                }
                if self.discovery.is_waiting_for(home) {
                    self.discovery.request_registrations(services);
                }
                if !was_joined {
                    self.fail_pending_moves(services, home);
                }
            }
            Event::AgentAttached { agent }
            | Event::AgentDetached { agent }
            | Event::AgentBlocked { agent }
            | Event::AgentStatusChanged { agent } => {
                self.requests.check_conditions(services, agent, None)
            }
            Event::KeyringWritten { owner: WriteOwner::Request(request), ref result } => {
                let Some(command) = self.unrecorded_commands.swap_remove(&request) else {
                    return self.handle_revocation_written(services, request, result);
                };
                self.discovery.discover_agents(services, None);
                match result {
                    Ok(()) => self.start_rotations(services, request, command),
                    Err(error) => services.reply(request, error.clone()),
                }
            }
            Event::MoveFailed { agent, ref error } => {
                self.fail_selected_agent(services, agent, error, RotationCommand::is_move);
                self.requests.fail_moves(services, agent, error)
            }
            Event::RotationFailed { agent, ref error } => {
                self.fail_selected_agent(services, agent, error, |_| true);
                self.requests.check_conditions(services, agent, Some(error))
            }
            _ => {}
        }
    }

    fn begin_stop(&mut self, services: &mut Services) {
        self.stop_deadline
            .get_or_insert(services.context.io.now.monotonic + RESEALING_STOP_TIMEOUT);
        self.continue_stop(services);
    }

    fn continue_stop(&mut self, Services { context, links, identity }: &mut Services) {
        let is_due = |deadline: &mut Instant| {
            *deadline <= context.io.now.monotonic
                || !identity.list_agents().any(Agent::is_resealing)
        };
        if self.stop_deadline.take_if(is_due).is_some() {
            identity.begin_stop(context, links);
        }
    }

    pub fn flush(&mut self, services: &mut Services) {
        self.continue_stop(services);
        self.evacuations.flush(services, &mut self.discovery);
        self.discovery.flush(services);
        let default_hub = services.identity.keys.secrets.default_hub();
        // A creation at a removed hub fails with its own error.
        self.has_joined_hub |= (services.links.get_first_link(default_hub).is_some()
            && self.has_access_list)
            || services.context.federation.get_hub(default_hub).is_none();
        self.create_agents(services);
        self.create_sub_agents(services);
        self.advance_selections(services);
        self.requests.flush(services);
        self.status_requests.flush(services, &self.discovery);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.creations.next_deadline(),
            self.sub_agent_creations.next_deadline(),
            self.requests.next_timeout(),
            self.stop_deadline,
            Some(self.evacuations.next_timeout()),
            self.selections.values().filter_map(Selection::get_timeout).min(),
            self.discovery.next_timeout(),
            self.status_requests.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }
}

impl Services<'_, '_> {
    /// Also erases the secrets that `request` supplied.
    fn reply(&mut self, request: RequestId, reply: impl Into<Reply>) {
        self.identity.keys.release_supplied_secrets(request);
        self.context.io.reply(request, reply.into());
    }
}
