//! Gets back the agents that the node's store lacks.
//!
//! Once per process and secret, the node asks its default hub for the agents registered under that
//! secret. Creation waits for the answer. Otherwise a restored node could give an existing agent's
//! name to a second identity, if the first has since moved or changed its secret.
//!
//! The default hub changes when a move of all agents starts, and a restore can interrupt that move.
//! So a store from before the change also asks the former default hubs.

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{AgentSetDigest, RegisteredAgent};
use zoweave_protocol::{AgentId, HubId, KeyState, OwnerTag, RotationSecret, key_log};
use zoweave_runtime::LinkId;

use super::agent::{Agent, Mode};
use super::login::LOGIN_RETRY_DELAY;
use super::{Identity, RecoveryCause, Timer, tables};
use crate::Context;

#[derive(Default)]
pub(super) struct Discovery {
    /// The earlier default hubs, oldest first.
    former_hubs: Vec<HubId>,
    pending: HashMap<(HubId, OwnerTag), PendingList>,
    completed: HashSet<(HubId, OwnerTag)>,
}

struct PendingList {
    secret: RotationSecret,
    /// The link that carries the request.
    link: Option<LinkId>,
}

impl Discovery {
    pub fn is_waiting_for(&self, hub: HubId) -> bool {
        self.pending.keys().any(|(awaited, _)| *awaited == hub)
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        for list in self.pending.values_mut() {
            list.link.take_if(|known| *known == link);
        }
    }
}

impl Identity {
    pub(super) fn set_default_hub(&mut self, hub: HubId) {
        self.discovery.former_hubs.push(std::mem::replace(&mut self.default_hub, hub));
    }

    /// A former hub may have failed permanently, so nothing waits for one that is unreachable.
    pub(super) fn is_discovery_complete(&self) -> bool {
        let mut hubs = self.discovery.pending.keys().map(|(hub, _)| *hub);
        hubs.all(|hub| hub != self.default_hub && self.links.get_last_error(hub).is_some())
    }

    /// Whether the hubs have shown that the store lacks no agent.
    pub fn has_all_agents(&self) -> bool {
        self.discovery.pending.is_empty() && !self.discovery.completed.is_empty()
    }

    /// Asks for the agents of each available secret that this process has not yet asked about.
    /// While the process has seen no secret, it keeps checking for the secret file.
    pub(super) fn discover_agents(&mut self, context: &mut Context) {
        let Discovery { former_hubs, pending, completed } = &mut self.discovery;
        let searched_count = context.io.store.get(&tables::SEARCHED_HUB_COUNT, &()).unwrap_or(0);
        for secret in self.secrets.list_secrets() {
            let tag = secret.derive_owner_tag();
            for &hub in former_hubs.iter().skip(searched_count).chain([&self.default_hub]) {
                if !completed.contains(&(hub, tag)) {
                    let list = PendingList { secret: secret.clone(), link: None };
                    pending.entry((hub, tag)).or_insert(list);
                    self.links.connect_to_hub(hub);
                }
            }
        }
        if pending.is_empty() && completed.is_empty() {
            self.timers.set(Timer::Discovery, context.io.now.monotonic + LOGIN_RETRY_DELAY);
        }
        self.request_registrations(context);
    }

    pub(super) fn request_registrations(&mut self, context: &mut Context) {
        for (&(hub, owner_tag), list) in &mut self.discovery.pending {
            let Some(link) = self.links.get_first_link(hub) else { continue };
            if list.link.replace(link) != Some(link) {
                let agents = self.agents.values();
                let registered =
                    agents.filter(|agent| agent.stored.registration.owner_tag == owner_tag);
                let known_agents = registered.map(Agent::id).collect();
                let request =
                    SessionFrame::ListRegistrations { owner_tag, after: None, known_agents };
                context.io.send_early(link, request);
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
        let mut lists = self.discovery.pending.iter();
        let Some((&key, list)) =
            lists.find(|(key, list)| (key.1, list.link) == (owner_tag, Some(link)))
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
            let request = SessionFrame::ListRegistrations { owner_tag, after: next, known_agents };
            return context.io.send_early(link, request);
        }
        let Discovery { former_hubs, pending, completed } = &mut self.discovery;
        pending.swap_remove(&key);
        completed.insert(key);
        if pending.is_empty() && !former_hubs.is_empty() {
            context.io.store.put(&tables::SEARCHED_HUB_COUNT, &(), &former_hubs.len());
        }
    }
}
