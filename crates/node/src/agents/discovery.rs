//! Gets back the agents that the node's store lacks.
//!
//! Once per process and secret, the node asks its default hub for the agents registered under that
//! secret. Creation waits for the answer. Otherwise a restored node could give an existing agent's
//! name to a second identity, if the first has since moved or changed its secret.
//!
//! The default hub changes when a move of all agents starts, and a restore can interrupt that move.
//! So a store from before the change also asks the former default hubs.

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::session::{AgentSetDigest, RegisteredAgent};
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, HubId, Instant, KeyState, OwnerTag, RotationSecret, key_log};
use zoweave_runtime::{LinkId, Table};

use super::Services;
use crate::identity::keys::{Controller, NewAgent, RecoveryCause};
use crate::identity::sessions::LOGIN_RETRY_DELAY;
use crate::table_ids;

/// The store has all agents that were created at this many of the former default hubs.
const SEARCHED_HUB_COUNT: Table<(), usize> = Table::new(table_ids::SEARCHED_HUB_COUNT);

#[derive(Default)]
pub(crate) struct Discovery {
    pending: HashMap<(HubId, OwnerTag), PendingList>,
    completed: HashSet<(HubId, OwnerTag)>,
    /// While the process has had no secret, when it next checks for the secret file.
    retry_time: Option<Instant>,
}

struct PendingList {
    secret: RotationSecret,
    /// The link of the latest request.
    link: Option<LinkId>,
}

impl Discovery {
    pub fn is_waiting_for(&self, hub: HubId) -> bool {
        self.pending.keys().any(|(awaited, _)| *awaited == hub)
    }

    /// A former hub may have failed permanently, so nothing waits for one that is unreachable.
    pub fn is_complete(&self, services: &Services) -> bool {
        self.pending.keys().all(|&(hub, _)| {
            hub != services.identity.keys.secrets.default_hub()
                && (services.links.get_last_error(hub).is_some()
                    || services.links.get_acting_primary(hub).is_some())
        })
    }

    /// Asks for the agents of each available secret that this process has not yet asked about.
    pub fn discover_agents(&mut self, services: &mut Services) {
        let Services { context, links, identity } = services;
        let searched_count = context.io.store.get(&SEARCHED_HUB_COUNT, &()).unwrap_or(0);
        let hubs = identity.keys.secrets.default_hubs();
        let hubs = hubs[searched_count.min(hubs.len() - 1)..].to_vec();
        for secret in identity.keys.secrets.list_secrets() {
            let tag = secret.derive_owner_tag();
            for &hub in hubs.iter().filter(|&&hub| !self.completed.contains(&(hub, tag))) {
                let list = PendingList { secret: secret.clone(), link: None };
                self.pending.entry((hub, tag)).or_insert(list);
                links.connect_to_group(hub);
            }
        }
        identity.keys.has_all_agents &= self.pending.is_empty();
        let lacks_secret = self.pending.is_empty() && self.completed.is_empty();
        self.retry_time = lacks_secret.then(|| context.io.now.monotonic + LOGIN_RETRY_DELAY);
        self.request_registrations(services);
    }

    pub fn request_registrations(&mut self, services: &mut Services) {
        for (&(hub, owner_tag), list) in &mut self.pending {
            let Some(link) = services.links.get_home_link(hub) else { continue };
            if list.link.replace(link) != Some(link) {
                let known_agents = (services.identity.keys.iter())
                    .filter(|controller| controller.registration().owner_tag == owner_tag)
                    .map(Controller::id)
                    .collect();
                let request =
                    SessionFrame::ListRegistrations { owner_tag, after: None, known_agents };
                services.context.io.send_early(link, EarlyFrame::new(request));
            }
        }
    }

    pub fn handle_registrations(
        &mut self,
        Services { context, identity, .. }: &mut Services,
        link: LinkId,
        owner_tag: OwnerTag,
        mut agents: Vec<RegisteredAgent>,
        next: Option<AgentId>,
    ) {
        let mut lists = self.pending.iter();
        let Some((&key, PendingList { secret, .. })) =
            lists.find(|(key, list)| (key.1, list.link) == (owner_tag, Some(link)))
        else {
            return;
        };
        agents.retain(|agent| identity.keys.get(agent.inception.agent()).is_none());
        key_log::start_verification(agents.iter().map(|agent| &agent.inception));
        for RegisteredAgent { inception, registration } in agents {
            // Only the secret can encrypt a name for an identifier, so the hub cannot invent agents.
            if let Some(name) = secret.decrypt_name(inception.agent(), &registration.encrypted_name)
                && let (Ok(name), Ok(_)) = (name.parse(), KeyState::from_inception(&inception))
            {
                let recovery_cause = Some(RecoveryCause::Stale);
                identity.add_agent(context, NewAgent { name, secret, inception, recovery_cause });
            }
        }
        if next.is_some() {
            let known_agents = AgentSetDigest::default();
            let request = SessionFrame::ListRegistrations { owner_tag, after: next, known_agents };
            return context.io.send_early(link, EarlyFrame::new(request));
        }
        self.pending.swap_remove(&key);
        self.completed.insert(key);
        identity.keys.has_all_agents = self.pending.is_empty();
        let former_hub_count = identity.keys.secrets.default_hubs().len() - 1;
        if self.pending.is_empty() && former_hub_count > 0 {
            context.io.store.put(&SEARCHED_HUB_COUNT, &(), &former_hub_count);
        }
    }

    pub fn flush(&mut self, services: &mut Services) {
        if self.retry_time.is_some_and(|time| time <= services.context.io.now.monotonic) {
            self.discover_agents(services);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.retry_time
    }
}
