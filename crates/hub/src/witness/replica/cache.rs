//! Keeps recently used entries in memory.
//!
//! A rotation reads its entry about ten times at each member. The cache is written through, and is
//! emptied after each pass that rehashes the buckets, so an idle replica holds no entry.
//! journal/restore-path.md has the measurements.

use zoweave_protocol::AgentId;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::group::{AgentSummary, Bucket};

use super::AgentEntry;

/// Covers the largest supported hub, in about 60 MiB. Beyond it, entries are read from the store.
const MAX_ENTRY_COUNT: usize = 131_072;

#[derive(Default)]
pub(super) struct EntryCache {
    entries: HashMap<AgentId, Box<AgentEntry>>,
    /// All agents of each bucket that a pull has listed, in ascending order. The pulls from five
    /// peers list a bucket up to five times.
    pub summaries: HashMap<Bucket, Vec<AgentSummary>>,
}

impl EntryCache {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.summaries.is_empty()
    }

    pub fn get_entry(&self, agent: AgentId) -> Option<&AgentEntry> {
        self.entries.get(&agent).map(Box::as_ref)
    }

    pub fn put_bucket(&mut self, bucket: Bucket, entries: &[AgentEntry]) {
        entries.iter().for_each(|entry| self.put_entry(entry));
        self.summaries.insert(bucket, entries.iter().map(AgentEntry::summarize).collect());
    }

    pub fn update_summary(&mut self, entry: &AgentEntry) {
        let agent = entry.key_state.agent;
        let Some(summaries) = self.summaries.get_mut(&Bucket::from_agent(agent)) else { return };
        match summaries.binary_search_by_key(&agent, |summary| summary.agent) {
            Ok(index) => summaries[index] = entry.summarize(),
            Err(index) => summaries.insert(index, entry.summarize()),
        }
    }

    pub fn put_entry(&mut self, entry: &AgentEntry) {
        let agent = entry.key_state.agent;
        if let Some(cached) = self.entries.get_mut(&agent) {
            cached.as_mut().clone_from(entry);
        } else if self.entries.len() < MAX_ENTRY_COUNT {
            self.entries.insert(agent, Box::new(entry.clone()));
        }
    }
}
