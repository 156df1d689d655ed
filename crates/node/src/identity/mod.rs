//! The node's own agents: their keys, their attachment to their home hub, rotation and recovery.
#![allow(dead_code)]

mod agent;
mod tables;

use std::collections::BTreeMap;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, DecryptionKey, KeyEvent, Name, StateVersion};
use zoweave_runtime::Store;

pub use self::agent::{Agent, Attached, RecoveryCause};
pub use self::tables::{StoredKeys, read_stored_keys};
use crate::Context;
use crate::links::Links;

pub struct Identity {
    agents: HashMap<AgentId, Agent>,
    ids_by_name: BTreeMap<Name, AgentId>,
    links: Links,
}

impl Identity {
    pub(crate) fn start(_context: &mut Context) -> Self {
        Self { agents: HashMap::default(), ids_by_name: BTreeMap::new(), links: Links::default() }
    }

    pub fn links(&self) -> &Links {
        &self.links
    }

    pub fn find_agent(&self, name: &str) -> Option<AgentId> {
        self.ids_by_name.get(name).copied()
    }

    pub fn get_agent(&self, agent: AgentId) -> Option<&Agent> {
        self.agents.get(&agent)
    }

    pub fn list_agents(&self) -> impl Iterator<Item = &Agent> {
        self.agents.values()
    }

    /// Returns `None` unless the agent may claim, acknowledge and transmit.
    pub fn get_attached(&self, agent: AgentId) -> Option<Attached<'_>> {
        self.agents.get(&agent)?.get_attached()
    }

    /// Returns the key that event `sequence_number` introduced, while envelopes for it can arrive.
    pub fn get_decryption_key(
        &self,
        store: &Store,
        agent: AgentId,
        sequence_number: u32,
    ) -> Option<DecryptionKey> {
        let stored = &self.agents.get(&agent)?.stored;
        if sequence_number == stored.key_state.tip.sequence_number {
            return Some(stored.keys.decryption_key.clone());
        }
        tables::read_old_key(store, agent, sequence_number)
    }

    /// Returns at most `limit` events of the agent's log, from the sequence number `first` on.
    pub fn read_log(
        &self,
        store: &Store,
        agent: AgentId,
        first: u32,
        limit: usize,
    ) -> Vec<KeyEvent> {
        tables::read_log(store, agent, first, limit)
    }

    /// Stores the next state version of an attached agent in this step's commit. The hub hears of
    /// it once that is durable, and [`Event::VersionConfirmed`](crate::Event) follows.
    pub fn advance_version(&mut self, _context: &mut Context, _agent: AgentId) -> StateVersion {
        todo!()
    }

    /// Dials the agent's link before those of agents without waiting work.
    pub fn prioritize_attach(&mut self, agent: AgentId) {
        if let Some(slot) = self.agents.get(&agent).and_then(|agent| agent.slot) {
            self.links.prioritize_dial(slot);
        }
    }
}
