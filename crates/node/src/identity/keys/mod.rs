//! The logs and private keys of the node's own agents. Only this module signs key events, and each
//! stored event consumes a [`SigningPermit`].

mod controller;
mod delegations;
mod departure;
mod permit;
mod presigning;
mod recovery;
mod revocations;
mod rotation;
mod secrets;
mod sub_agents;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

pub use zoweave_client::types::RecoveryCause;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::{AgentId, HubId, KeyEvent, KeyState, Name, OwnerTag, RotationSecret};

pub use self::controller::{Controller, Phase, ResealingState};
pub use self::permit::SigningPermit;
pub use self::rotation::{RotationDraft, RotationRequest};
use self::rotation::{SignedRotation, build_registration};
pub(crate) use self::secrets::Secrets;
pub use self::sub_agents::is_sub_agent;
pub use self::sub_agents::{Lifetime, SubAgentLog};
pub(super) use self::tables::AGENTS;
pub(crate) use self::tables::LOGS;
use self::tables::{StoredAgent, StoredPhase};
pub use self::tables::{StoredKeys, delete_expired_keys, has_own_logs, read_log, read_stored_keys};
use crate::links::Links;
use crate::{Context, Event};

pub struct Keys {
    /// All agents but the sub-agents. None is ever removed, so each keeps its index.
    controllers: HashMap<AgentId, Controller>,
    sub_agents: HashMap<AgentId, Controller>,
    lifetimes: HashMap<AgentId, Lifetime>,
    retirements: HashMap<AgentId, SignedRotation>,
    ids_by_name: BTreeMap<Name, AgentId>,
    chains: HashMap<AgentId, DelegationChain>,
    /// How many agents have each secret, inactive ones included.
    owner_tag_counts: BTreeMap<OwnerTag, usize>,
    pub secrets: Secrets,
    /// Whether the hubs have listed no agent that the store lacks.
    pub has_all_agents: bool,
    /// Whether a group has yet to list the node's agents.
    pub is_discovering: bool,
    /// The hubs that [`Self::find_foreign_hub`] has returned for any agent in this process.
    pub foreign_hubs: BTreeSet<HubId>,
    /// How many listed agents the store lacks because no available secret decrypts their names.
    pub unnamed_agent_count: usize,
}

pub struct NewAgent<'a> {
    pub name: Name,
    pub secret: &'a RotationSecret,
    pub inception: KeyEvent,
    /// Set for an agent that a hub has listed, whose log may have further events.
    pub recovery_cause: Option<RecoveryCause>,
}

impl Keys {
    pub fn get(&self, id: AgentId) -> Option<&Controller> {
        self.controllers.get(&id).or_else(|| self.sub_agents.get(&id))
    }

    pub fn get_at(&self, index: usize) -> Option<&Controller> {
        Some(self.controllers.get_index(index)?.1)
    }

    /// Lists the agents that the node's own secrets control, and so no sub-agent.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Controller> {
        self.controllers.values()
    }

    pub fn ids_by_name(&self) -> &BTreeMap<Name, AgentId> {
        &self.ids_by_name
    }

    /// Lists the tags of the secrets that an agent uses which can still become active. It usually
    /// examines one agent.
    pub fn list_active_owner_tags(&self) -> impl Iterator<Item = OwnerTag> {
        let is_active = |&(&tag, &count): &(&OwnerTag, &usize)| {
            let owned = self.iter().filter(|controller| controller.registration().owner_tag == tag);
            owned.take(count).any(|controller| !controller.is_permanently_inactive())
        };
        self.owner_tag_counts.iter().filter(is_active).map(|(&tag, _)| tag)
    }

    pub(super) fn load(context: &Context) -> Self {
        let rows = context.io.store.scan(&tables::AGENTS, .., usize::MAX);
        let (lifetimes, retirements) = sub_agents::load_rows(&context.io.store);
        let mut keys = Self {
            sub_agents: HashMap::default(),
            lifetimes,
            retirements,
            controllers: HashMap::with_capacity_and_hasher(rows.len(), Default::default()),
            ids_by_name: BTreeMap::new(),
            chains: delegations::load_chains(&context.io.store),
            owner_tag_counts: BTreeMap::new(),
            secrets: Secrets::load(context.config),
            has_all_agents: false,
            is_discovering: true,
            foreign_hubs: BTreeSet::new(),
            unnamed_agent_count: 0,
        };
        for (_, (stored, phase)) in rows {
            keys.insert_controller(Controller::new(stored, phase));
        }
        for (id, _) in context.io.store.scan(&tables::FOREIGN_MOVES, .., usize::MAX) {
            keys.foreign_hubs.extend(keys.find_foreign_hub(context, id));
        }
        keys.record_exported_tags();
        keys
    }

    /// Returns the hub to which the agent has moved, if both its stored log and the journal lack that move.
    pub fn find_foreign_hub(&self, context: &Context, id: AgentId) -> Option<HubId> {
        let (sequence_number, hub) = context.io.store.get(&tables::FOREIGN_MOVES, &id)?;
        (sequence_number > self.get(id)?.tip().sequence_number).then_some(hub)
    }

    fn record_foreign_move(&mut self, context: &mut Context, id: AgentId) {
        let KeyState { tip, home_hub, .. } = *self[id].latest_key_state();
        context.io.store.put(&tables::FOREIGN_MOVES, &id, &(tip.sequence_number, home_hub));
        self.foreign_hubs.insert(home_hub);
    }

    /// Returns `None` if the name is taken.
    pub(super) fn add_agent(
        &mut self,
        context: &mut Context,
        agent: NewAgent,
    ) -> Option<&Controller> {
        let NewAgent { name, secret, inception, recovery_cause } = agent;
        if let Some(&existing) = self.ids_by_name.get(&name) {
            if existing != inception.agent() {
                tracing::warn!(%name, %existing, ignored = %inception.agent(), "two identifiers have one name");
            }
            return None;
        }
        let stored = StoredAgent {
            key_state: KeyState::from_verified_event(&inception),
            keys: secret.derive_keys(&name, 0),
            fence: 0,
            registration: build_registration(secret, &name, &inception),
            is_acknowledged: false,
            departure: None,
            name,
        };
        let phase = recovery_cause.map_or(StoredPhase::Active, StoredPhase::MustRecover);
        let controller = Controller::new(stored, phase);
        tables::write_event(&mut context.io.store, &inception);
        controller.save(&mut context.io.store);
        context.emit(Event::AgentKeysAdded { agent: controller.id() });
        Some(self.insert_controller(controller))
    }

    /// Notes that the group of `hub` has the agent's log up to event `sequence_number`.
    pub fn record_listing(
        &self,
        context: &mut Context,
        id: AgentId,
        (sequence_number, hub): (u32, HubId),
    ) {
        let (state, store) = (self[id].latest_key_state(), &mut context.io.store);
        if hub != state.home_hub
            && sequence_number > state.tip.sequence_number
            && store.get(&tables::LISTING_HUBS, &id) < Some((sequence_number, hub))
        {
            store.put(&tables::LISTING_HUBS, &id, &(sequence_number, hub));
        }
    }

    /// Returns the hub of the federation whose group has listed an event that the agent's log lacks.
    fn find_listing_hub(&self, context: &Context, id: AgentId) -> Option<HubId> {
        let (sequence_number, hub) = context.io.store.get(&tables::LISTING_HUBS, &id)?;
        context.federation.get_hub(hub)?;
        (sequence_number > self[id].latest_key_state().tip.sequence_number).then_some(hub)
    }

    /// Whether another group than that of the agent's latest known event may hold later events.
    pub(super) fn may_have_moved(&self, context: &Context, id: AgentId) -> bool {
        self.is_discovering || self.find_listing_hub(context, id).is_some()
    }

    /// Returns the home hub of the group at which the agent logs in.
    ///
    /// The log can name a hub that the agent has left, and that the node can no longer join. The hub
    /// that the agent moved to has the rest of the log. Without a journal, that is the hub that listed it.
    pub(super) fn select_login_group(
        &self,
        context: &Context,
        links: &Links,
        id: AgentId,
    ) -> HubId {
        let (controller, home) = (&self[id], self[id].witness_group());
        if controller.departure().is_some() || can_join_group(context, links, home) {
            return home;
        }
        let listing_hub = self.find_listing_hub(context, id);
        listing_hub.or(self.secrets.find_lost_move(controller)).unwrap_or(home)
    }

    fn insert_controller(&mut self, controller: Controller) -> &Controller {
        *self.owner_tag_counts.entry(controller.registration().owner_tag).or_default() += 1;
        self.ids_by_name.insert(controller.name().clone(), controller.id());
        let is_sub_agent = self.is_sub_agent(controller.id());
        let controllers = if is_sub_agent { &mut self.sub_agents } else { &mut self.controllers };
        controllers.entry(controller.id()).insert_entry(controller).into_mut()
    }
}

/// Whether `home` is in the federation, and the node has an invitation from it.
pub fn can_join_group(context: &Context, links: &Links, home: HubId) -> bool {
    context.federation.get_hub(home).is_some() && links.has_invitation(home)
}

impl Index<AgentId> for Keys {
    type Output = Controller;

    fn index(&self, id: AgentId) -> &Controller {
        self.get(id).expect("the node has the agent")
    }
}

impl IndexMut<AgentId> for Keys {
    fn index_mut(&mut self, id: AgentId) -> &mut Controller {
        let controller = self.controllers.get_mut(&id).or_else(|| self.sub_agents.get_mut(&id));
        controller.expect("the node has the agent")
    }
}
