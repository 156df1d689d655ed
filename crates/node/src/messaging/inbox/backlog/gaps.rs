//! The messages that cannot have an ordinal yet, by the message that each one awaits.

use std::collections::BTreeSet;

use zoweave_protocol::collections::{Entry, HashMap};
use zoweave_protocol::{AgentId, MessageId};

use crate::messaging::inbox::tables::{InboxKey, InboxMessage};

/// The messages that have a gap before them.
#[derive(Default)]
pub struct Gaps {
    /// Each awaited id, with a message that waits for it, by agent and sender.
    successors: HashMap<(AgentId, AgentId), BTreeSet<(MessageId, MessageId)>>,
    /// The messages whose gap may have closed, by agent, each with its count of incomplete searches.
    candidates: HashMap<AgentId, Vec<(InboxKey, u32)>>,
}

impl Gaps {
    pub(super) fn add_message(&mut self, key: InboxKey, message: &InboxMessage) {
        if let Some(id) = message.link.predecessor {
            self.successors.entry((key.agent, key.sender)).or_default().insert((id, key.id));
        }
    }

    pub(super) fn remove_message(&mut self, key: InboxKey, message: &InboxMessage) {
        if let Some(id) = message.link.predecessor
            && let Entry::Occupied(mut entry) = self.successors.entry((key.agent, key.sender))
            && entry.get_mut().remove(&(id, key.id))
            && entry.get().is_empty()
        {
            entry.swap_remove();
        }
    }

    pub fn add_candidate(&mut self, key: InboxKey) {
        self.continue_search(key, 0);
    }

    /// Makes candidates of all messages of `agent` that await a predecessor.
    pub fn add_agent_candidates(&mut self, agent: AgentId) {
        for (&(_, sender), successors) in self.successors.iter().filter(|(pair, _)| pair.0 == agent)
        {
            let keys = successors.iter().map(|&(_, id)| (InboxKey { agent, sender, id }, 0));
            self.candidates.entry(agent).or_default().extend(keys);
        }
    }

    /// Makes a candidate of a message that has had `search_count` incomplete searches.
    pub(super) fn continue_search(&mut self, key: InboxKey, search_count: u32) {
        self.candidates.entry(key.agent).or_default().push((key, search_count));
    }

    pub(super) fn iter_candidate_agents(&self) -> impl Iterator<Item = AgentId> {
        self.candidates.keys().copied()
    }

    /// Removes the agent from [`Self::iter_candidate_agents`] if it has no candidate left.
    pub(super) fn retain_agent(&mut self, agent: AgentId) -> bool {
        let has_candidate = !self.candidates[&agent].is_empty();
        if !has_candidate {
            self.candidates.swap_remove(&agent);
        }
        has_candidate
    }

    pub(super) fn pop_candidate(&mut self, agent: AgentId) -> Option<(InboxKey, u32)> {
        self.candidates.get_mut(&agent)?.pop()
    }

    /// Makes candidates of the messages that wait for the message `key`.
    pub fn notify_successors(&mut self, key: InboxKey) {
        let range = (key.id, MessageId::MIN)..=(key.id, MessageId::MAX);
        let Some(successors) = self.successors.get(&(key.agent, key.sender)) else { return };
        for &(_, id) in successors.range(range) {
            self.candidates.entry(key.agent).or_default().push((key.with_id(id), 0));
        }
    }
}
