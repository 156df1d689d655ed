//! Keeps recently used entries in memory.
//!
//! A rotation reads its entry about ten times at each member. The cache is written through, and is
//! emptied after each pass that rehashes the buckets, so an idle replica holds no entry.
//! journal/restore-path.md has the measurements.

use zoweave_protocol::AgentId;
use zoweave_protocol::collections::HashMap;

use super::AgentEntry;

/// Covers the largest supported hub, in about 60 MiB. Beyond it, entries are read from the store.
const MAX_ENTRY_COUNT: usize = 131_072;

#[derive(Default)]
pub(super) struct EntryCache(HashMap<AgentId, Box<AgentEntry>>);

impl EntryCache {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_entry(&self, agent: AgentId) -> Option<&AgentEntry> {
        self.0.get(&agent).map(Box::as_ref)
    }

    pub fn put_entry(&mut self, entry: &AgentEntry) {
        let agent = entry.key_state.agent;
        if let Some(cached) = self.0.get_mut(&agent) {
            cached.as_mut().clone_from(entry);
        } else if self.0.len() < MAX_ENTRY_COUNT {
            self.0.insert(agent, Box::new(entry.clone()));
        }
    }
}
