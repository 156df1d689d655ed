//! Creates agents, once [`super::discovery`] has shown which names are taken.

use std::time::Duration;

use zoweave_client::types::{Address, ApiError, ErrorCode};
use zoweave_protocol::{Name, parallel};
use zoweave_runtime::RequestId;
use zoweave_runtime::scheduling::{Cost, Job, Waiters};

use super::requests::Condition;
use super::{AgentCommands, Services};
use crate::identity::Identity;
use crate::identity::keys::NewAgent;
use crate::{Context, contacts};

const CREATION: Job = Job("agent creation");
/// A creation waits at least this long for the hub's list, however short its own wait is.
const MIN_DISCOVERY_WAIT: Duration = Duration::from_secs(1);
/// Applies instead if the node has that list, or if the request names no wait.
const MIN_CREATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) type Creations = Waiters<(), Creation>;

/// A request whose agents do not all exist yet.
pub(super) struct Creation {
    names: Vec<Name>,
    created_count: usize,
    wait: Duration,
}

impl AgentCommands {
    pub(super) fn request_creation(
        &mut self,
        services: &mut Services,
        request: RequestId,
        names: Vec<Name>,
        wait: Duration,
    ) {
        let creation = Creation { names, created_count: 0, wait };
        if creation.names.iter().all(|name| services.identity.find_agent(name).is_some()) {
            return self.finish_creation(services, request, creation, None);
        }
        self.discovery.discover_agents(services, Some(request));
        let default_hub = services.identity.keys.secrets.default_hub();
        let has_list = self.discovery.is_complete()
            && (self.has_joined_hub || services.links.get_first_link(default_hub).is_some());
        let min_wait =
            if has_list || wait.is_zero() { MIN_CREATION_TIMEOUT } else { MIN_DISCOVERY_WAIT };
        let deadline = services.context.io.now.monotonic + wait.max(min_wait);
        self.creations.insert(request, Vec::new(), deadline, creation);
    }

    /// Serves the oldest request first.
    pub(super) fn create_agents(&mut self, services: &mut Services) {
        while let Some((request, _)) = self.creations.pop_due(services.context.io.now.monotonic) {
            let reason = services.explain_hub_wait(&self.discovery);
            let reason = reason.as_deref().unwrap_or("repeat the call");
            let message = format!("not all agents were created in time: {reason}");
            services.reply(request, ApiError::new(ErrorCode::Unavailable, message));
        }
        while let Some(request) = self.creations.iter().map(|(request, _)| request).min()
            && self.discovery.is_complete()
 && self.has_joined_hub
            // The newest secret or the default hub is about to change.
 && self.unrecorded_commands.is_empty()
            && let Some(creation) = self.creations.get_mut(request)
        {
            let error = creation.create_batch(services, request).err();
            if error.is_none() && creation.created_count < creation.names.len() {
                return;
            }
            let creation = self.creations.remove(request).expect("the request was just listed");
            self.finish_creation(services, request, creation, error);
        }
    }

    /// `error` applies to the names that have no agent.
    fn finish_creation(
        &mut self,
        services: &mut Services,
        request: RequestId,
        creation: Creation,
        error: Option<ApiError>,
    ) {
        let find_agent = |name: &Name| match services.identity.require_agent(name) {
            Ok(agent) => Ok((agent.id(), Condition::Created)),
            Err(_) if is_alias(services.context, services.identity, name) => {
                let message =
                    format!("{name:?} is an alias; remove that contact, or use another name");
                Err(ApiError::new(ErrorCode::AlreadyExists, message))
            }
            Err(unknown_agent) => Err(error.clone().unwrap_or(unknown_agent)),
        };
        let conditions = creation.names.iter().map(find_agent).collect();
        self.requests.wait_for_agents(services, request, conditions, creation.wait);
    }
}

impl Creation {
    fn create_batch(
        &mut self,
        services: &mut Services,
        request: RequestId,
    ) -> Result<(), ApiError> {
        let Services { context, identity, .. } = services;
        if context.io.store.is_disk_full() {
            return Err(ApiError::new(ErrorCode::Backpressure, "the node's disk is full"));
        }
        if self.created_count == 0
            && let Some(problem) = identity.keys.diagnose_secrets(Some(request))
        {
            return Err(ApiError::new(ErrorCode::NeedsSecret, problem));
        }
        let secret = &identity.keys.select_newest_secret(request)?;
        let hub = identity.keys.secrets.default_hub();
        if context.federation.get_hub(hub).is_none() {
            let message = "the hub at which the node creates agents has left the federation; select another with `zoweave agent move --all`";
            return Err(ApiError::new(ErrorCode::InvalidState, message));
        }
        if identity.keys.unnamed_agent_count > 0 {
            let message = "the hubs list agents whose names this rotation secret cannot decrypt, so it is outdated";
            return Err(ApiError::new(ErrorCode::NeedsSecret, message));
        }
        let mut names: Vec<_> = (self.names[self.created_count..].iter())
            .take_while(|_| context.io.budget.try_charge(CREATION, Cost::of_signatures(1)))
            .inspect(|_| self.created_count += 1)
            .filter(|name| identity.find_agent(name).is_none())
            .collect();
        names.retain(|name| !is_alias(context, identity, name));
        let inceptions = parallel::map(&names, |name| secret.build_inception(name, hub));
        let ids = Vec::from_iter(inceptions.iter().map(|inception| inception.agent()));
        for (name, inception) in names.into_iter().cloned().zip(inceptions) {
            identity.add_agent(context, NewAgent { name, secret, inception, recovery_cause: None });
        }
        if !identity.keys.secrets.get_supplied_secrets(request).is_empty() {
            context.io.budget.charge(CREATION, Cost::of_signatures(ids.len()));
            identity.presign_owner_proofs(context, secret, &ids);
        }
        Ok(())
    }
}

/// Whether `name`, which no agent of the node has, is an address already.
fn is_alias(context: &Context, identity: &Identity, name: &Name) -> bool {
    contacts::resolve_address(context, identity, &Address::Name(name.clone())).is_ok()
}
