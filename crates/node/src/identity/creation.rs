//! Creates agents, once [`super::discovery`] has shown which names are taken.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::{KeyEvent, KeyState, Name, RotationSecret, StateVersion, parallel};
use zoweave_runtime::RequestId;

use super::agent::{Agent, Mode, StoredAgent, build_registration};
use super::planner::MAX_BATCH_AGENT_COUNT;
use super::waiters::Goal;
use super::{Identity, Timer, tables};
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
        let reason = self.explain_hub_wait().unwrap_or_else(|| "repeat the call".to_owned());
        let message = format!("not all agents were created in time: {reason}");
        Some(ApiError::new(ErrorCode::Unavailable, message))
    }

    pub(super) fn can_create_agents(&self) -> bool {
        !self.creations.is_empty() && self.is_discovery_complete()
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

    pub(super) fn install_agent(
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
        context.emit(Event::AgentKeysAdded { agent: agent.id() });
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
