//! Keeps recently used entries in memory.
//!
//! A rotation reads its entry about ten times at each member, and a lookup up to eight times. The cache
//! is written through. It is emptied every few seconds, except at a primary that keeps using it, so an
//! idle replica holds no entry. journal/restore-path.md and journal/large-group.md have the measurements.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use zoweave_protocol::AgentId;
use zoweave_protocol::collections::HashMap;
use zoweave_runtime::scheduling::{Cost, Job, StepBudget};

use super::AgentEntry;

/// About 500 MiB. Beyond it, entries are read from the store.
const MAX_ENTRY_COUNT: usize = 1 << 20;
/// A primary keeps this many entries for each read of the last interval.
const ENTRIES_PER_READ: usize = 16;
const RELEASE_BATCH_LENGTH: usize = 256;

type Entries = HashMap<AgentId, Arc<AgentEntry>>;

#[derive(Default)]
pub(super) struct EntryCache {
    entries: RefCell<Entries>,
    read_count: Cell<usize>,
    /// Former values of `entries`, which are freed over several steps.
    discarded: Vec<<Entries as IntoIterator>::IntoIter>,
}

impl EntryCache {
    pub fn is_empty(&self) -> bool {
        self.entries.borrow().is_empty()
    }

    pub fn get_or_load_entry(
        &self,
        agent: AgentId,
        load_entry: impl FnOnce() -> Option<AgentEntry>,
    ) -> Option<Arc<AgentEntry>> {
        let cached = self.entries.borrow().get(&agent).cloned();
        let entry = cached.or_else(|| load_entry().map(|entry| self.put_entry(entry)))?;
        self.read_count.set(self.read_count.get() + 1);
        Some(entry)
    }

    pub fn put_entry(&self, entry: AgentEntry) -> Arc<AgentEntry> {
        let (agent, entry) = (entry.key_state.agent, Arc::new(entry));
        let mut entries = self.entries.borrow_mut();
        if entries.len() < MAX_ENTRY_COUNT || entries.contains_key(&agent) {
            entries.insert(agent, entry.clone());
        }
        entry
    }

    pub fn end_interval(&mut self, is_primary: bool) {
        let (read_count, entries) = (self.read_count.take(), self.entries.get_mut());
        if !is_primary || read_count.saturating_mul(ENTRIES_PER_READ) < entries.len() {
            self.discarded.push(std::mem::take(entries).into_iter());
        }
    }

    pub fn has_discarded_entries(&self) -> bool {
        !self.discarded.is_empty()
    }

    pub fn release_discarded_entries(&mut self, budget: &mut StepBudget, job: Job) {
        while let Some(entries) = self.discarded.last_mut().filter(|_| !budget.has_spent_share(job))
        {
            budget.charge(job, Cost::of_rows(RELEASE_BATCH_LENGTH / 8));
            if entries.nth(RELEASE_BATCH_LENGTH - 1).is_none() {
                self.discarded.pop();
            }
        }
    }
}
