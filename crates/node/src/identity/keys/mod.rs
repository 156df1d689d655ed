//! The logs and private keys of the node's own agents. Only this module signs key events, and each
//! signature consumes a [`SigningPermit`].

mod controller;
mod departure;
mod permit;
mod recovery;
mod rotation;
mod secrets;
mod tables;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

pub use zoweave_client::types::RecoveryCause;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, Federation, HubId, KeyEvent, KeyState, Name, RotationSecret};

pub use self::controller::{Controller, Phase};
pub use self::permit::SigningPermit;
use self::rotation::build_registration;
pub use self::rotation::{RotationDraft, RotationRequest};
use self::secrets::Secrets;
pub(super) use self::tables::AGENTS;
use self::tables::{StoredAgent, StoredPhase};
pub use self::tables::{StoredKeys, delete_expired_keys, read_log, read_stored_keys};
use crate::{Context, Event};

pub struct Keys {
    controllers: HashMap<AgentId, Controller>,
    ids_by_name: BTreeMap<Name, AgentId>,
    pub secrets: Secrets,
    /// Whether the hubs have listed no agent that the store lacks.
    pub has_all_agents: bool,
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
        self.controllers.get(&id)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Controller> {
        self.controllers.values()
    }

    pub fn ids_by_name(&self) -> &BTreeMap<Name, AgentId> {
        &self.ids_by_name
    }

    pub(super) fn load(context: &Context) -> Self {
        let rows = context.io.store.scan(&tables::AGENTS, .., usize::MAX);
        let mut keys = Self {
            controllers: HashMap::with_capacity_and_hasher(rows.len(), Default::default()),
            ids_by_name: BTreeMap::new(),
            secrets: Secrets::load(context.config),
            has_all_agents: false,
        };
        for (id, (stored, phase)) in rows {
            let mut controller = Controller::new(stored, phase);
            // The previous process recorded this change, and stopped before it stored the event.
            let change = keys.secrets.get_recorded_change(id, controller.tip().sequence_number + 1);
            if change.is_some() {
                let request = RotationRequest { change, ..RotationRequest::default() };
                controller.request_rotation(request, context.io.now.monotonic);
            }
            keys.insert_controller(controller);
        }
        keys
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

    /// Returns the home hub of the group at which the agent logs in.
    ///
    /// A backup can name a hub that the agent has left and that was then removed. The hub that the
    /// agent moved to has the rest of the log. Without a journal, that is the hub that listed it.
    pub(super) fn select_login_group(&self, federation: &Federation, id: AgentId) -> HubId {
        let (controller, home) = (&self[id], self[id].witness_group());
        if controller.departure().is_some() || federation.get_hub(home).is_some() {
            return home;
        }
        let lacks_events =
            controller.recovery().is_some_and(|recovery| !recovery.has_complete_log());
        let default_hub = lacks_events.then(|| self.secrets.default_hub());
        self.secrets.find_lost_move(controller).or(default_hub).unwrap_or(home)
    }

    fn insert_controller(&mut self, controller: Controller) -> &Controller {
        self.ids_by_name.insert(controller.name().clone(), controller.id());
        self.controllers.entry(controller.id()).insert_entry(controller).into_mut()
    }
}

impl Index<AgentId> for Keys {
    type Output = Controller;

    fn index(&self, id: AgentId) -> &Controller {
        &self.controllers[&id]
    }
}

impl IndexMut<AgentId> for Keys {
    fn index_mut(&mut self, id: AgentId) -> &mut Controller {
        &mut self.controllers[&id]
    }
}
