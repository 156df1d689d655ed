//! Gets back the agents that the node's store lacks.
//!
//! Once per process and secret, the node asks its default hub for the agents registered under that
//! secret. If the hub does not answer, `r` of its current cosigners do. Whatever concerns all agents
//! depends on the answer. Otherwise a restored node could omit an agent from a revocation, or give
//! its name to a second identity.
//!
//! The default hub changes when a move of all agents starts, and a restore can interrupt that move.
//! So a store from before the change also asks the former default hubs. A journal from before a move
//! lacks the new hub and its invitation, so the cosigners of such a hub are asked once a log names it.
//!
//! For a removed hub, the node also asks every hub that it has moved an agent to.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::lookup::RegistrationPage;
use zoweave_protocol::wire::session::RegisteredAgent;
use zoweave_protocol::wire::{EarlyFrame, LookupFrame, SessionFrame};
use zoweave_protocol::{AgentId, HubId, Instant, KeyState, Name, OwnerTag, key_log};
use zoweave_runtime::federation::find_last_group;
use zoweave_runtime::{LinkId, RequestId, Table, Timers};

use super::Services;
use crate::identity::keys::{Controller, NewAgent, RecoveryCause, can_join_group};
use crate::identity::sessions::LOGIN_RETRY_DELAY;
use crate::{Context, contacts, links, table_ids};

/// The store has all agents that were created at this many of the former default hubs.
const SEARCHED_HUB_COUNT: Table<(), usize> = Table::new(table_ids::SEARCHED_HUB_COUNT);

/// A reachable home hub has this long to list the agents before its cosigners are asked too.
const HOME_HUB_TIMEOUT: Duration = Duration::from_secs(2);
/// Follows a cosigner's refusal, and the loss of its link.
const COSIGNER_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A link to a cosigner that has carried no answer for this long is closed.
const COSIGNER_TIMEOUT: Duration = Duration::from_secs(10);

/// The home hub of a group, and the tag of a secret.
type ListKey = (HubId, OwnerTag);

#[derive(Default)]
pub(crate) struct Discovery {
    /// The node's secrets, whether or not they are available.
    owner_tags: HashSet<OwnerTag>,
    pending: HashMap<ListKey, PendingList>,
    completed: HashSet<ListKey>,
    /// Listed agents that the store lacks, until a secret decrypts their names.
    unnamed_agents: HashMap<ListKey, HashMap<AgentId, RegisteredAgent>>,
    /// Listed under a revoked secret, until the agents of the valid secrets have taken their names.
    deferred_agents: HashMap<ListKey, Vec<RegisteredAgent>>,
    /// How many of `Keys::foreign_hubs` were known when the groups were selected.
    foreign_hub_count: usize,
    cosigner_links: HashMap<HubId, LinkId>,
    /// The version under which the groups were selected.
    federation_version: u32,
    timers: Timers<Timer>,
}

#[derive(Default)]
struct PendingList {
    /// By member of the group.
    readers: HashMap<HubId, ListReader>,
}

/// The progress through one member's list.
#[derive(Default)]
struct ListReader {
    /// The link of the unanswered request.
    link: Option<LinkId>,
    after: Option<AgentId>,
    is_finished: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    CheckSecretFile,
    AskCosigners(HubId),
    RetryCosigner(HubId),
    CloseLink(LinkId),
}

impl Discovery {
    pub fn is_waiting_for(&self, hub: HubId) -> bool {
        self.pending.keys().any(|(awaited, _)| *awaited == hub)
    }

    /// Whether every group has answered.
    pub fn is_complete(&self) -> bool {
        self.pending.is_empty()
    }

    /// Names a group that has yet to answer.
    pub fn explain_wait(&self, context: &Context) -> Option<String> {
        let hub = context.federation.format_hub_name(self.pending.keys().next()?.0);
        Some(format!(
            "hub {hub} has not listed this node's agents; that needs answers from enough of its cosigners"
        ))
    }

    /// Asks for the agents of each of the node's secrets that this process has not yet asked about.
    /// `request` may have supplied further ones.
    pub fn discover_agents(&mut self, services: &mut Services, request: Option<RequestId>) {
        let Services { context, links, identity } = services;
        let keys = &mut identity.keys;
        if self.owner_tags.is_empty() {
            self.owner_tags.extend(keys.list_owner_tags());
        }
        for source in
            [None, request.filter(|&request| keys.check_supplied_secrets(request).is_ok())]
        {
            self.owner_tags.extend(keys.secrets.index_secrets(source));
        }
        self.federation_version = context.federation.version();
        let searched_count = context.io.store.get(&SEARCHED_HUB_COUNT, &()).unwrap_or(0);
        let hubs = keys.secrets.default_hubs();
        let mut hubs = hubs[searched_count.min(hubs.len() - 1)..].to_vec();
        // The agents of a removed hub may have moved to any other, and its cosigners may have lost them.
        let is_present = |hub: &HubId| context.federation.get_hub(*hub).is_some();
        if !hubs.iter().all(is_present) {
            let invitations = keys.secrets.invitations().iter();
            hubs.extend(invitations.map(|invitation| invitation.hub).filter(is_present));
        }
        self.foreign_hub_count = keys.foreign_hubs.len();
        let has_cosigners =
            |hub: &HubId| is_present(hub) && list_cosigners(context, *hub).1.is_some();
        hubs.extend(keys.foreign_hubs.iter().copied().filter(has_cosigners));
        for key @ (hub, _) in
            hubs.iter().flat_map(|&hub| self.owner_tags.iter().map(move |&tag| (hub, tag)))
        {
            if !self.completed.contains(&key) && !self.pending.contains_key(&key) {
                self.pending.insert(key, PendingList::default());
                self.timers.set_if_earlier(
                    Timer::AskCosigners(hub),
                    context.io.now.monotonic + HOME_HUB_TIMEOUT,
                );
                links.connect_to_group(hub);
            }
        }
        let mut lists = Vec::from_iter(std::mem::take(&mut self.unnamed_agents));
        lists.sort_by_key(|((_, tag), _)| keys.secrets.is_secret_replaced(*tag));
        for (key, agents) in lists {
            self.adopt_agents(services, key, agents.into_values().collect());
        }
        self.request_registrations(services);
    }

    /// Sends the requests that are due, and completes the lists that need no further answer.
    pub fn request_registrations(&mut self, services: &mut Services) {
        for key @ (home, _) in Vec::from_iter(self.pending.keys().copied()) {
            let (cosigners, read_quorum) = list_cosigners(services.context, home);
            let readers = &self.pending[&key].readers;
            let is_finished =
                |hub: &&HubId| readers.get(*hub).is_some_and(|reader| reader.is_finished);
            if is_finished(&&home)
                || read_quorum
                    .is_some_and(|count| cosigners.iter().filter(is_finished).count() >= count)
            {
                self.pending.swap_remove(&key);
                self.completed.insert(key);
                continue;
            }
            if let Some(link) = services.links.get_home_link(home) {
                self.request_page(services, key, home, link);
            }
            if services.links.get_last_error(home).is_some()
                || !services.links.has_invitation(home)
                || services.links.get_acting_primary(home).is_some()
                || !self.timers.contains(&Timer::AskCosigners(home))
            {
                for cosigner in cosigners {
                    self.request_cosigner_page(services, key, cosigner);
                }
            }
        }
        for key in Vec::from_iter(self.deferred_agents.keys().copied()) {
            if !self.must_defer_adoption(services, key)
                && let Some(agents) = self.deferred_agents.shift_remove(&key)
            {
                self.adopt_agents(services, key, agents);
            }
        }
        self.publish_progress(services);
    }

    /// Takes the answer of a home hub or of a cosigner, which has no `page` if it is a refusal.
    pub fn handle_registrations(
        &mut self,
        services: &mut Services,
        link: LinkId,
        key: ListKey,
        page: Option<RegistrationPage>,
    ) {
        let now = services.context.io.now.monotonic;
        let mut readers = self.pending.get_mut(&key).into_iter().flat_map(|list| &mut list.readers);
        let Some((&member, reader)) = readers.find(|(_, reader)| reader.link == Some(link)) else {
            return;
        };
        reader.link = None;
        if member != key.0 {
            self.timers.set(Timer::CloseLink(link), now + COSIGNER_TIMEOUT);
        }
        let Some(RegistrationPage { agents, next }) = page else {
            return self
                .timers
                .set_if_earlier(Timer::RetryCosigner(member), now + COSIGNER_RETRY_DELAY);
        };
        (reader.after, reader.is_finished) = (next, next.is_none());
        self.adopt_agents(services, key, agents);
        self.request_registrations(services);
    }

    pub fn handle_link_closed(&mut self, context: &Context, link: LinkId) {
        for (hub, _) in self.cosigner_links.extract_if(.., |_, open_link| *open_link == link) {
            self.timers.cancel(&Timer::CloseLink(link));
            self.timers
                .set(Timer::RetryCosigner(hub), context.io.now.monotonic + COSIGNER_RETRY_DELAY);
        }
    }

    pub fn flush(&mut self, services: &mut Services) {
        if self.federation_version != services.context.federation.version()
            || self.foreign_hub_count != services.identity.keys.foreign_hubs.len()
        {
            self.discover_agents(services, None);
        }
        while let Some(timer) = self.timers.pop_due(services.context.io.now.monotonic) {
            match timer {
                Timer::CheckSecretFile => self.discover_agents(services, None),
                Timer::AskCosigners(_) | Timer::RetryCosigner(_) => {
                    self.request_registrations(services)
                }
                Timer::CloseLink(link) => services.context.io.close(link),
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }

    fn request_cosigner_page(&mut self, services: &mut Services, key: ListKey, cosigner: HubId) {
        if self.timers.contains(&Timer::RetryCosigner(cosigner))
            || self.pending[&key].readers.get(&cosigner).is_some_and(|reader| reader.is_finished)
        {
            return;
        }
        let open_link = self.cosigner_links.get(&cosigner).copied();
        if let Some(link) = open_link.or_else(|| links::dial_hub(services.context, cosigner)) {
            self.cosigner_links.insert(cosigner, link);
            let deadline = services.context.io.now.monotonic + COSIGNER_TIMEOUT;
            self.timers.set_if_earlier(Timer::CloseLink(link), deadline);
            self.request_page(services, key, cosigner, link);
        }
    }

    /// Asks `member` for its next page, unless that request is unanswered on `link`.
    fn request_page(&mut self, services: &mut Services, key: ListKey, member: HubId, link: LinkId) {
        let (Services { context, links, identity }, (home, owner_tag)) = (services, key);
        let reader = self.pending[&key].readers.entry(member).or_default();
        if reader.link.replace(link) == Some(link) {
            return;
        }
        let after = reader.after;
        // An agent that cannot log in needs the list to learn whether it has moved to this group.
        let known_agents = (identity.keys.iter().take_while(|_| after.is_none()))
            .filter(|controller| controller.registration().owner_tag == owner_tag)
            .filter(|controller| can_join_group(context, links, controller.witness_group()))
            .map(Controller::id)
            .collect();
        let request = if member == home {
            EarlyFrame::new(SessionFrame::ListRegistrations { owner_tag, after, known_agents })
        } else {
            EarlyFrame::new(LookupFrame::ListRegistrations { home, owner_tag, after, known_agents })
        };
        context.io.send_early(link, request);
    }

    /// The holder of a revoked secret can register any name, including one that the owner has used.
    fn must_defer_adoption(&self, services: &Services, (hub, owner_tag): ListKey) -> bool {
        let secrets = &services.identity.keys.secrets;
        secrets.is_secret_replaced(owner_tag)
            && self.pending.keys().any(|(other_hub, other_tag)| {
                [hub, secrets.default_hub()].contains(other_hub)
                    && !secrets.is_secret_replaced(*other_tag)
            })
    }

    fn adopt_agents(
        &mut self,
        services: &mut Services,
        key: ListKey,
        agents: Vec<RegisteredAgent>,
    ) {
        let is_deferred = self.must_defer_adoption(services, key);
        let (Services { context, identity, .. }, (hub, owner_tag)) = (services, key);
        let secret = agents.first().and_then(|_| identity.keys.secrets.find_by_tag(owner_tag));
        let inceptions = agents.iter().map(|agent| &agent.inception);
        key_log::start_verification(
            inceptions
                .filter(|event| secret.is_some() && identity.keys.get(event.agent()).is_none()),
        );
        for agent in agents {
            let (id, sequence_number) =
                (agent.inception.agent(), agent.registration.sequence_number);
            match (identity.keys.get(id), &secret) {
                (Some(_), _) => {}
                (None, _) if is_deferred => {
                    self.deferred_agents.entry(key).or_default().push(agent)
                }
                (None, None) => drop(self.unnamed_agents.entry(key).or_default().insert(id, agent)),
                (None, Some(secret)) => {
                    let RegisteredAgent { inception, registration } = agent;
                    // Only the secret can encrypt a name for an identifier, so no hub can invent agents.
                    if let Some(name) = secret.decrypt_name(id, &registration.encrypted_name)
                        && let (Ok(name), Ok(_)) =
                            (name.parse::<Name>(), KeyState::from_inception(&inception))
                    {
                        if identity.find_agent(&name).is_none()
                            && !identity.keys.secrets.is_secret_replaced(owner_tag)
                        {
                            contacts::remove_restored_alias(context, name.clone());
                        }
                        let recovery_cause = Some(RecoveryCause::Stale);
                        identity.add_agent(
                            context,
                            NewAgent { name, secret, inception, recovery_cause },
                        );
                    }
                }
            }
            if identity.keys.get(id).is_some() {
                identity.keys.record_listing(context, id, (sequence_number, hub));
            }
        }
    }

    /// Tells the identity component whether the node has all its agents.
    fn publish_progress(&mut self, Services { context, identity, .. }: &mut Services) {
        let keys = &mut identity.keys;
        let unnamed_ids = self.unnamed_agents.values().flat_map(|agents| agents.keys());
        keys.unnamed_agent_count = unnamed_ids.collect::<HashSet<_>>().len();
        let lacks_secret = self.owner_tags.is_empty() || keys.unnamed_agent_count > 0;
        if lacks_secret {
            self.timers.set_if_earlier(
                Timer::CheckSecretFile,
                context.io.now.monotonic + LOGIN_RETRY_DELAY,
            );
        }
        let has_all_agents = self.is_complete() && !lacks_secret;
        if !std::mem::replace(&mut keys.has_all_agents, has_all_agents) && has_all_agents {
            keys.limit_revocation_to_known_agents();
            contacts::mark_aliases_checked(&mut context.io.store);
            let former_hub_count = keys.secrets.default_hubs().len() - 1;
            if former_hub_count > 0 {
                context.io.store.put(&SEARCHED_HUB_COUNT, &(), &former_hub_count);
            }
        }
        if std::mem::replace(&mut keys.is_discovering, !self.is_complete()) && self.is_complete() {
            for (_, link) in self.cosigner_links.drain(..) {
                self.timers.cancel(&Timer::CloseLink(link));
                context.io.close(link);
            }
            identity.schedule_unattached_agents();
        }
    }
}

/// Returns the cosigners of `home`, and how many of their lists together contain every agent. For a
/// removed hub, those are the former cosigners that remain. A hub without cosigners has no such number.
fn list_cosigners(context: &Context, home: HubId) -> (Vec<HubId>, Option<usize>) {
    if let Some(group) = context.federation.get_group(home) {
        return (group.cosigners.clone(), group.cosigners.first().map(|_| group.read_quorum()));
    }
    let Some(group) = find_last_group(&context.io.store, home) else {
        return (Vec::new(), Some(0));
    };
    let (read_quorum, mut cosigners) = (group.read_quorum(), group.cosigners);
    cosigners.retain(|&hub| context.federation.get_hub(hub).is_some());
    let required_count = read_quorum.min(cosigners.len());
    (cosigners, Some(required_count))
}
