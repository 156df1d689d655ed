//! The keys of sub-agents, whose log is always an inception and a retirement.
//!
//! The retirement is signed at the creation, and stands in for any rotation or recovery. It cannot
//! fork, so it needs neither the secret nor the journal. The keys derive from a secret of their own,
//! under whose owner tag no node looks for agents.

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{
    AgentId, HubId, KeyEvent, KeyState, Name, RotationReason, RotationSecret, Statement, Timestamp,
};
use zoweave_runtime::{Store, Table};

use super::presigning::PresignedRotation;
use super::rotation::SignedRotation;
use super::{Controller, Keys, tables};
use crate::keyring::Change;
use crate::{Context, table_ids};

const SUB_AGENTS: Table<AgentId, (Lifetime, SignedRotation)> = Table::new(table_ids::SUB_AGENTS);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Lifetime {
    pub parent: AgentId,
    pub expires_at: Timestamp,
    /// It retires before its expiry, once its outbox is empty.
    pub is_closing: bool,
}

/// The two events of a sub-agent.
pub struct SubAgentLog {
    pub inception: KeyEvent,
    retirement: SignedRotation,
}

impl SubAgentLog {
    /// `secret` is the result of [`RotationSecret::derive_sub_agent_secret`].
    pub fn sign(secret: &RotationSecret, name: &Name, home_hub: HubId) -> Self {
        let inception = secret.build_inception(name, home_hub);
        let state = KeyState::from_verified_event(&inception);
        let statement = Statement { fence: 0, reason: RotationReason::Routine };
        let retirement =
            SignedRotation::sign(name, (secret, secret), &state, Some(Change::Retire), statement)
                .expect("a secret controls the log that it has just begun");
        Self { inception, retirement }
    }
}

pub fn is_sub_agent(store: &Store, id: AgentId) -> bool {
    store.contains(&SUB_AGENTS, &id)
}

pub(super) fn load_rows(
    store: &Store,
) -> (HashMap<AgentId, Lifetime>, HashMap<AgentId, SignedRotation>) {
    let rows = store.scan(&SUB_AGENTS, .., usize::MAX).into_iter();
    rows.map(|(id, (lifetime, retirement))| ((id, lifetime), (id, retirement))).unzip()
}

impl Keys {
    pub fn is_sub_agent(&self, id: AgentId) -> bool {
        self.lifetimes.contains_key(&id)
    }

    pub fn lifetimes(&self) -> &HashMap<AgentId, Lifetime> {
        &self.lifetimes
    }

    /// Lists the sub-agents too, unlike [`Self::iter`].
    pub fn iter_all(&self) -> impl Iterator<Item = &Controller> {
        self.iter().chain(self.sub_agents.values())
    }

    /// Must precede the addition of the agent.
    pub fn register_sub_agent(&mut self, store: &mut Store, log: SubAgentLog, lifetime: Lifetime) {
        let id = log.inception.agent();
        self.retirements.insert(id, log.retirement);
        self.change_lifetime(store, id, lifetime);
    }

    pub fn change_lifetime(&mut self, store: &mut Store, id: AgentId, lifetime: Lifetime) {
        store.put(&SUB_AGENTS, &id, &(lifetime, self.retirements[&id].clone()));
        self.lifetimes.insert(id, lifetime);
    }

    /// Returns the next event of a sub-agent that has not retired.
    pub(super) fn get_retirement(&self, id: AgentId) -> Option<PresignedRotation> {
        let (signed, controller) = (self.retirements.get(&id)?.clone(), &self[id]);
        let prior_tip =
            Some(controller.latest_key_state().tip).filter(|tip| tip.sequence_number == 0)?;
        let (prior_signing_key, change) = (controller.signing_key().clone(), Some(Change::Retire));
        Some(PresignedRotation { prior_tip, prior_signing_key, change, signed })
    }

    pub(super) fn find_sub_agent_secret(&mut self, id: AgentId) -> Option<RotationSecret> {
        let owner_tag = self[id].registration().owner_tag;
        let mut secrets = self.secrets.list_secrets().map(RotationSecret::derive_sub_agent_secret);
        secrets.find(|secret| secret.derive_owner_tag() == owner_tag)
    }

    pub(in crate::identity) fn remove_sub_agents(
        &mut self,
        context: &mut Context,
        ids: &HashSet<AgentId>,
    ) {
        let store = &mut context.io.store;
        for &id in ids {
            let controller = self.sub_agents.swap_remove(&id).expect("each id is a sub-agent's");
            self.ids_by_name.remove(controller.name());
            self.lifetimes.swap_remove(&id);
            self.retirements.swap_remove(&id);
            self.delete_delegation_rows(store, id);
            tables::delete_agent(store, id, controller.tip().sequence_number);
            store.delete(&SUB_AGENTS, &id);
        }
    }
}
