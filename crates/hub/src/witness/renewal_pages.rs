//! What each signer of a renewal records about its pages.
//!
//! A renewal takes many steps, and no signature may cover a tip that has been superseded meanwhile. A
//! signature can exclude only an index, in all pages at once. The other agents with that index get
//! their notices from ordinary rounds.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::{EntrySet, MerkleTree, RenewalTree, RoundHeader};
use zoweave_protocol::{AgentId, Digest, Group, Timestamp};

use super::replica::LogChanges;

pub(super) struct RenewalPages {
    pub issued_at: Timestamp,
    page_roots: Vec<Digest>,
    /// The prefix and the index of each accepted agent, in ascending order.
    indexes: Vec<([u8; 7], u8)>,
    /// The indexes that some page has.
    pub used: EntrySet,
    /// The indexes with a tip that was not the latest when its page was added.
    pub rejected: EntrySet,
    /// The indexes with a log that has changed since.
    changed: EntrySet,
}

impl RenewalPages {
    pub fn new(issued_at: Timestamp) -> Self {
        let (page_roots, indexes, used, rejected, changed) = Default::default();
        Self { issued_at, page_roots, indexes, used, rejected, changed }
    }

    pub fn page_count(&self) -> usize {
        self.page_roots.len()
    }

    /// Rejects the entries that are not in `latest`, and those that are out of order.
    pub fn add_page(&mut self, page: &MerkleTree, latest: EntrySet) {
        self.page_roots.push(page.compute_page_root());
        for (&(agent, _), index) in page.entries().iter().zip(0..=u8::MAX) {
            self.used.insert(index);
            if latest.contains(index)
                && self.indexes.last().is_none_or(|(last, _)| *last < get_prefix(agent))
            {
                self.indexes.push((get_prefix(agent), index));
            } else {
                self.rejected.insert(index);
            }
        }
    }

    pub fn handle_log_changes(&mut self, changes: &LogChanges) {
        for &agent in
            changes.keys().filter(|_| !mutation::is_removed(Rule::RenewalExcludesChangedTips))
        {
            if let Ok(position) =
                self.indexes.binary_search_by_key(&get_prefix(agent), |(prefix, _)| *prefix)
            {
                self.changed.insert(self.indexes[position].1);
            }
        }
    }

    /// Returns the indexes whose tips are still the latest in every page.
    pub fn find_latest(&self) -> EntrySet {
        self.used.difference(self.rejected).difference(self.changed)
    }

    pub fn build_header(&self, group: &Group) -> (RoundHeader, RenewalTree) {
        let tree = RenewalTree::new(self.page_roots.clone());
        let (home, federation_version) = (group.home, group.version);
        (
            RoundHeader { home, federation_version, issued_at: self.issued_at, root: tree.root() },
            tree,
        )
    }
}

fn get_prefix(agent: AgentId) -> [u8; 7] {
    *agent.0.first_chunk().expect("an identifier has 32 bytes")
}
