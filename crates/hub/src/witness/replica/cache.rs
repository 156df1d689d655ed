//! Keeps the entries of recently changed buckets in memory.
//!
//! A rotation reads its entry about ten times at each member, and a read from the store costs about
//! as much as loading a whole bucket. The cache is written through, and is emptied after each pass
//! that rehashes the buckets, so an idle replica holds no entry. journal/replica-storage.md has the
//! measurements.

use zoweave_protocol::AgentId;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::group::Bucket;

use super::AgentEntry;

/// Covers the largest supported hub, in about 60 MiB. Beyond it, entries are read from the store.
const MAX_ENTRY_COUNT: usize = 131_072;

#[derive(Default)]
pub(super) struct EntryCache {
    /// All entries of each cached bucket, in ascending order.
    buckets: HashMap<Bucket, Vec<AgentEntry>>,
    entry_count: usize,
}

impl EntryCache {
    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    pub fn can_add_bucket(&self, bucket: Bucket) -> bool {
        self.entry_count < MAX_ENTRY_COUNT && !self.buckets.contains_key(&bucket)
    }

    pub fn add_bucket(&mut self, bucket: Bucket, mut entries: Vec<AgentEntry>) {
        entries.shrink_to_fit();
        self.entry_count += entries.len();
        self.buckets.insert(bucket, entries);
    }

    pub fn get_bucket(&self, bucket: Bucket) -> Option<&[AgentEntry]> {
        self.buckets.get(&bucket).map(Vec::as_slice)
    }

    /// Returns `None` if the agent's bucket is not cached, and `Some(None)` if it has no such agent.
    pub fn get_entry(&self, agent: AgentId) -> Option<Option<&AgentEntry>> {
        let entries = self.get_bucket(Bucket::from_agent(agent))?;
        Some(find_index(entries, agent).ok().map(|index| &entries[index]))
    }

    /// Does nothing unless the entry's bucket is cached.
    pub fn put_entry(&mut self, entry: &AgentEntry) {
        let agent = entry.key_state.agent;
        let Some(entries) = self.buckets.get_mut(&Bucket::from_agent(agent)) else { return };
        match find_index(entries, agent) {
            Ok(index) => entries[index].clone_from(entry),
            Err(index) => {
                entries.reserve_exact(1);
                entries.insert(index, entry.clone());
                self.entry_count += 1;
            }
        }
    }
}

fn find_index(entries: &[AgentEntry], agent: AgentId) -> Result<usize, usize> {
    entries.binary_search_by(|entry| entry.key_state.agent.cmp(&agent))
}
