//! Applies a command to each of its agents as soon as the node has that agent.
//!
//! The command is answered only once its revocations are in the journal, and discovery has either
//! completed or timed out.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::{AgentId, Instant, Name, RotationSecret};
use zoweave_runtime::RequestId;

use super::discovery::Discovery;
use super::requests::Condition;
use super::rotations::RotationCommand;
use super::{AgentCommands, Services};
use crate::identity::keys::RotationRequest;
use crate::keyring::writer::WriteOwner;
use crate::keyring::{Change, JournalEntry};

/// A command stops waiting for discovery once that has added no agent for this long.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// However short its own wait is, a command waits this long for the list of its new secret or hub.
const MIN_DISCOVERY_WAIT: Duration = Duration::from_secs(2);

type Item = Result<(AgentId, Condition), ApiError>;

pub(super) struct Selection {
    command: RotationCommand,
    items: BTreeMap<Name, Item>,
    /// How many agents the node had when `items` was last extended, and when that was.
    agent_count: usize,
    extended_at: Instant,
    started_at: Instant,
    has_recorded_revocation: bool,
    running_write_count: usize,
}

impl AgentCommands {
    pub(super) fn start_rotations(
        &mut self,
        services: &mut Services,
        request: RequestId,
        command: RotationCommand,
    ) {
        let now = services.context.io.now.monotonic;
        let mut selection = Selection {
            command,
            items: BTreeMap::new(),
            agent_count: 0,
            extended_at: now,
            started_at: now,
            has_recorded_revocation: false,
            running_write_count: 0,
        };
        selection.start_new_agents(services, request);
        self.selections.insert(request, selection);
    }

    pub(super) fn advance_selections(&mut self, services: &mut Services) {
        for (&request, selection) in &mut self.selections {
            if selection.agent_count != services.identity.keys.iter().len() {
                selection.start_new_agents(services, request);
            }
        }
        let now = services.context.io.now.monotonic;
        let is_finished = |_: &RequestId, selection: &mut Selection| {
            selection.get_timeout().is_some_and(|timeout| {
                timeout <= now || self.discovery.is_complete() || selection.has_all_names()
            })
        };
        for (request, selection) in self.selections.extract_if(.., is_finished) {
            let wait = (selection.started_at + selection.command.wait).duration_since(now);
            let items = selection.into_items(services, &self.discovery);
            self.requests.wait_for_agents(services, request, items, wait);
        }
    }

    pub(super) fn handle_revocation_written(
        &mut self,
        services: &mut Services,
        request: RequestId,
        result: &Result<(), ApiError>,
    ) {
        let Some(selection) = self.selections.get_mut(&request) else { return };
        selection.running_write_count -= 1;
        let Err(error) = result else { return };
        // An ordinary event needs no journal, and so continues.
        for &(id, _) in selection.items.values().flatten() {
            if services.identity.keys[id].pending_change().is_some() {
                services.identity.cancel_rotation(services.context, id, error.clone());
            }
        }
        self.selections.swap_remove(&request);
        let message =
            format!("the revocation is not recorded, so repeat the command: {}", error.message);
        services.reply(request, ApiError::new(error.code, message));
    }

    pub(super) fn fail_selected_agent(
        &mut self,
        services: &Services,
        id: AgentId,
        error: &ApiError,
        is_affected: fn(&RotationCommand) -> bool,
    ) {
        let agent = services.get_agent(id);
        for selection in
            self.selections.values_mut().filter(|selection| is_affected(&selection.command))
        {
            if let Some(item) = selection.items.get_mut(agent.name())
                && item.as_ref().is_ok_and(|(_, condition)| !condition.is_signed(agent))
            {
                *item = Err(error.clone());
            }
        }
    }
}

impl Selection {
    /// Returns when the wait for discovery ends, or `None` while a write must finish first.
    pub fn get_timeout(&self) -> Option<Instant> {
        let deadline = self.started_at + self.command.wait.max(MIN_DISCOVERY_WAIT);
        (self.running_write_count == 0).then(|| deadline.min(self.extended_at + DISCOVERY_TIMEOUT))
    }

    /// A command without names concerns the agents that are yet to be discovered too.
    fn has_all_names(&self) -> bool {
        let names = &self.command.agents;
        !names.is_empty() && names.iter().all(|name| self.items.contains_key(name))
    }

    fn start_new_agents(&mut self, services: &mut Services, request: RequestId) {
        self.agent_count = services.identity.keys.iter().len();
        self.extended_at = services.context.io.now.monotonic;
        let mut started_agents = Vec::new();
        for name in services.select_names(self.command.agents.clone(), self.command.all) {
            if !self.items.contains_key(&name) && services.identity.find_agent(&name).is_some() {
                let item = match self.command.rotation {
                    Some(rotation) => services.start_rotation(&name, rotation),
                    None => services.start_recovery(&name, self.command.lost_rotation_count),
                };
                started_agents.extend(item.as_ref().ok().map(|&(id, _)| id));
                self.items.insert(name, item);
            }
        }
        let entries = self.build_revocations(services, request, &started_agents);
        if !entries.is_empty() {
            services.identity.keys.secrets.record_entries(WriteOwner::Request(request), entries);
            self.has_recorded_revocation = true;
            self.running_write_count += 1;
        }
    }

    /// Returns what the journal lacks now that the command applies to `started_agents`.
    fn build_revocations(
        &self,
        services: &mut Services,
        request: RequestId,
        started_agents: &[AgentId],
    ) -> Vec<JournalEntry> {
        let keys = &mut services.identity.keys;
        let RotationRequest { is_emergency, change, .. } =
            self.command.rotation.unwrap_or_default();
        // A request that is refused for all its agents changes nothing.
        let is_accepted = !started_agents.is_empty() || (self.command.all && self.items.is_empty());
        let is_first = is_accepted && !self.has_recorded_revocation;
        let access_revocation = (is_first && self.command.all).then(|| {
            keys.secrets.revocations.build_access_revocation(services.context.io.now.wall)
        });
        match change {
            Some(Change::ReplaceSecret(successor)) if is_first => {
                let secrets = keys.secrets.select_secrets(Some(request)).unwrap_or_default();
                let tags = secrets.iter().map(RotationSecret::derive_owner_tag);
                let owner_tags = tags.take_while(|&tag| tag != successor).collect();
                vec![JournalEntry::RevokedSecrets { owner_tags, successor, is_emergency }]
            }
            None if is_emergency => (is_first && self.command.all && !keys.has_all_agents)
                .then_some(JournalEntry::RevokedUndiscoveredKeys(true))
                .into_iter()
                .chain(started_agents.iter().map(|&id| keys.build_key_revocation(id)))
                .chain(access_revocation)
                .collect(),
            _ => Vec::new(),
        }
    }

    /// For a command without names, a last item reports that it may have omitted agents.
    fn into_items(self, services: &mut Services, discovery: &Discovery) -> Vec<Item> {
        let names = self.command.agents;
        if !names.is_empty() {
            let get_item = |name: &Name| {
                services.identity.require_agent(name).and_then(|_| self.items[name].clone())
            };
            return names.iter().map(get_item).collect();
        }
        let omission = (!services.identity.has_all_agents()).then(|| {
            let cause = match discovery.explain_wait(services.context) {
                Some(reason) => ApiError::new(ErrorCode::Timeout, reason),
                None => services.identity.keys.secrets.build_missing_error(),
            };
            let advice = if self.has_recorded_revocation {
                "it revokes their keys when it regains them"
            } else {
                "repeat the command for them"
            };
            ApiError::new(
                cause.code,
                format!("the node may lack agents ({}); {advice}", cause.message),
            )
        });
        self.items.into_values().chain(omission.map(Err)).collect()
    }
}
