//! Creates agents, and gets back those that the node's store lacks.
//!
//! Once per process and secret, the node asks its hub for the agents registered under that secret.
//! Creation waits for the answer. Otherwise a restored node could give an existing agent's name to
//! a second identity, if the first has since moved or changed its secret.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{AgentSetDigest, RegisteredAgent};
use zoweave_protocol::{
    AgentId, KeyEvent, KeyState, Name, OwnerTag, RotationSecret, StateVersion, key_log, parallel,
};
use zoweave_runtime::{LinkId, RequestId};

use super::agent::{Agent, Mode, StoredAgent, build_registration};
use super::planner::MAX_BATCH_AGENT_COUNT;
use super::waiters::Goal;
use super::{Identity, RecoveryCause, Timer, tables};
use crate::{Context, Event};

/// A creation waits at least this long for the hub's list, however short its own wait is.
const MIN_DISCOVERY_WAIT: Duration = Duration::from_secs(10);

/// A request whose agents do not all exist yet.
pub(super) struct Creation {
    request: RequestId,
    names: Vec<Name>,
    created_count: usize,
    wait: Duration,
}

#[derive(Default)]
pub(super) struct Discovery {
    pending: HashMap<OwnerTag, PendingList>,
    completed: HashSet<OwnerTag>,
}

struct PendingList {
    secret: RotationSecret,
    /// The link that carries the request.
    link: Option<LinkId>,
}

impl Discovery {
    pub fn is_complete(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        for list in self.pending.values_mut() {
            list.link.take_if(|known| *known == link);
        }
    }
}

impl Identity {
    pub(super) fn request_creation(
        &mut self,
        context: &mut Context,
        request: RequestId,
        names: Vec<Name>,
        wait: Duration,
    ) {
        let creation = Creation { request, names, created_count: 0, wait };
        if creation.names.iter().all(|name| self.ids_by_name.contains_key(name)) {
            return self.finish_creation(context, creation);
        }
        self.discover_agents(context);
        self.creations.push_back(creation);
        self.timers
            .set(Timer::Request(request), context.io.now.monotonic + wait.max(MIN_DISCOVERY_WAIT));
    }

    /// Removes an unfinished creation, and returns the error for its request.
    pub(super) fn cancel_creation(&mut self, request: RequestId) -> Option<ApiError> {
        let index = self.creations.iter().position(|creation| creation.request == request)?;
        self.creations.remove(index);
        let reason = self.links.get_last_error(self.default_hub).unwrap_or("it is not current");
        let message =
            format!("creating an agent needs the home hub, which did not answer: {reason}");
        Some(ApiError::new(ErrorCode::Unavailable, message))
    }

    pub(super) fn can_create_agents(&self) -> bool {
        !self.creations.is_empty() && self.discovery.is_complete()
    }

    /// Creates the next batch of the oldest request.
    pub(super) fn create_agents(&mut self, context: &mut Context) {
        if !self.can_create_agents() {
            return;
        }
        let Some(mut creation) = self.creations.pop_front() else { return };
        let secret = self.secrets.list_secrets().last().cloned();
        let Some(secret) = secret.filter(|_| !context.io.is_disk_full) else {
            return self.finish_creation(context, creation);
        };
        let batch = creation.names[creation.created_count..].iter().take(MAX_BATCH_AGENT_COUNT);
        creation.created_count += batch.len();
        let names: Vec<_> = batch.filter(|name| !self.ids_by_name.contains_key(*name)).collect();
        let hub = self.default_hub;
        let inceptions = parallel::map(&names, |name| secret.build_inception(name, hub));
        for (name, inception) in names.into_iter().zip(inceptions) {
            self.install_agent(context, &secret, name.clone(), &inception, Mode::Active);
        }
        if creation.created_count < creation.names.len() {
            self.creations.push_front(creation);
        } else {
            self.finish_creation(context, creation);
        }
    }

    /// Asks for the agents of each available secret that this process has not yet asked about.
    pub(super) fn discover_agents(&mut self, context: &mut Context) {
        for secret in self.secrets.list_secrets() {
            let tag = secret.derive_owner_tag();
            if !self.discovery.completed.contains(&tag) {
                let list = PendingList { secret: secret.clone(), link: None };
                self.discovery.pending.entry(tag).or_insert(list);
            }
        }
        self.request_registrations(context);
    }

    pub(super) fn request_registrations(&mut self, context: &mut Context) {
        let Some(link) = self.links.get_first_link(self.default_hub) else { return };
        for (&owner_tag, list) in &mut self.discovery.pending {
            if list.link.replace(link) != Some(link) {
                let agents = self.agents.values();
                let registered =
                    agents.filter(|agent| agent.stored.registration.owner_tag == owner_tag);
                let known_agents = registered.map(Agent::id).collect();
                context.io.send_early(
                    link,
                    SessionFrame::ListRegistrations { owner_tag, after: None, known_agents },
                );
            }
        }
    }

    pub(super) fn handle_registrations(
        &mut self,
        context: &mut Context,
        link: LinkId,
        owner_tag: OwnerTag,
        mut agents: Vec<RegisteredAgent>,
        next: Option<AgentId>,
    ) {
        let Some(list) =
            self.discovery.pending.get(&owner_tag).filter(|list| list.link == Some(link))
        else {
            return;
        };
        let secret = list.secret.clone();
        agents.retain(|agent| !self.agents.contains_key(&agent.inception.agent()));
        key_log::start_verification(agents.iter().map(|agent| &agent.inception));
        for RegisteredAgent { inception, registration } in agents {
            // Only the secret can encrypt a name for an identifier, so the hub cannot invent agents.
            if let Some(name) = secret.decrypt_name(inception.agent(), &registration.encrypted_name)
                && let (Ok(name), Ok(_)) = (name.parse(), KeyState::from_inception(&inception))
            {
                self.install_agent(
                    context,
                    &secret,
                    name,
                    &inception,
                    Mode::MustRecover(RecoveryCause::Stale),
                );
            }
        }
        if next.is_some() {
            let known_agents = AgentSetDigest::default();
            context.io.send_early(
                link,
                SessionFrame::ListRegistrations { owner_tag, after: next, known_agents },
            );
        } else {
            self.discovery.pending.swap_remove(&owner_tag);
            self.discovery.completed.insert(owner_tag);
        }
    }

    fn install_agent(
        &mut self,
        context: &mut Context,
        secret: &RotationSecret,
        name: Name,
        inception: &KeyEvent,
        mode: Mode,
    ) {
        if let Some(existing) = self.find_agent(&name) {
            if existing != inception.agent() {
                tracing::warn!(%name, %existing, ignored = %inception.agent(), "two identifiers have one name");
            }
            return;
        }
        let stored = StoredAgent {
            key_state: KeyState::from_verified_event(inception),
            keys: secret.derive_keys(&name, 0),
            fence: 0,
            registration: build_registration(secret, &name, inception),
            is_acknowledged: false,
            departure: None,
            mode,
            name,
        };
        let agent = Agent::new(stored, StateVersion::default());
        tables::write_event(&mut context.io.store, inception);
        agent.save(&mut context.io.store);
        context.emit(Event::AgentKeysAdded);
        self.add_agent(context, agent);
    }

    fn finish_creation(&mut self, context: &mut Context, creation: Creation) {
        let error = if context.io.is_disk_full {
            ApiError::new(ErrorCode::Backpressure, "the node's disk is full")
        } else {
            self.build_secret_error()
        };
        let find_agent =
            |name: &Name| Ok((self.find_agent(name).ok_or_else(|| error.clone())?, Goal::Created));
        let items = creation.names.iter().map(find_agent).collect();
        self.wait_for_agents(context, creation.request, items, creation.wait);
    }
}
