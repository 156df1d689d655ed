//! An ordered map from the archive's rotations to the prefixes of their digests.
//!
//! Every hub holds an entry for every rotation of the federation. Sorted arrays under a small B-tree
//! take 22 bytes for each, where a `BTreeMap` of the entries takes about 40.

use std::collections::BTreeMap;

use super::archive::BulletinNumber;

const MAX_LEAF_LENGTH: usize = 128;

/// An agent's prefix, a sequence number and the bulletin with the event.
pub(super) type IndexKey = (u64, u32, BulletinNumber);

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Entry {
    key: IndexKey,
    digest_prefix: u32,
}

#[derive(Default)]
pub(super) struct RotationIndex {
    /// Each leaf has the entries from its key up to the next leaf's key. None is empty.
    leaves: BTreeMap<IndexKey, Vec<Entry>>,
}

impl FromIterator<(IndexKey, u32)> for RotationIndex {
    fn from_iter<I: IntoIterator<Item = (IndexKey, u32)>>(pairs: I) -> Self {
        let mut entries: Vec<_> =
            pairs.into_iter().map(|(key, digest_prefix)| Entry { key, digest_prefix }).collect();
        entries.sort_unstable_by_key(|entry| entry.key);
        entries.dedup_by_key(|entry| entry.key);
        let leaves = entries.chunks(MAX_LEAF_LENGTH).map(|leaf| (leaf[0].key, leaf.to_vec()));
        Self { leaves: leaves.collect() }
    }
}

impl RotationIndex {
    pub fn insert(&mut self, key: IndexKey, digest_prefix: u32) {
        let entry = Entry { key, digest_prefix };
        let Some((_, leaf)) = self.leaves.range_mut(..=key).next_back() else {
            self.leaves.insert(IndexKey::default(), vec![entry]);
            return;
        };
        if leaf.len() == leaf.capacity() {
            leaf.reserve_exact(MAX_LEAF_LENGTH / 8);
        }
        match search_leaf(leaf, key) {
            Ok(index) => leaf[index] = entry,
            Err(index) => leaf.insert(index, entry),
        }
        if leaf.len() > MAX_LEAF_LENGTH {
            let upper_half = leaf.split_off(MAX_LEAF_LENGTH / 2);
            leaf.shrink_to_fit();
            self.leaves.insert(upper_half[0].key, upper_half);
        }
    }

    pub fn remove(&mut self, key: IndexKey) {
        if let Some((&leaf_key, leaf)) = self.leaves.range_mut(..=key).next_back()
            && let Ok(index) = search_leaf(leaf, key)
        {
            leaf.remove(index);
            leaf.shrink_to(2 * leaf.len());
            if leaf.is_empty() {
                self.leaves.remove(&leaf_key);
            }
        }
    }

    /// Lists one agent's keys and digest prefixes in ascending order, from `sequence_number` on.
    pub fn list_from(
        &self,
        agent_prefix: u64,
        sequence_number: u32,
    ) -> impl Iterator<Item = (IndexKey, u32)> {
        let start = (agent_prefix, sequence_number, 0);
        let first_entries = (self.leaves.range(..start).next_back())
            .map(|(_, leaf)| &leaf[search_leaf(leaf, start).unwrap_or_else(|index| index)..]);
        let later_leaves = std::iter::once(start).flat_map(|start| self.leaves.range(start..));
        (first_entries.into_iter().flatten().chain(later_leaves.flat_map(|(_, leaf)| leaf)))
            .map(|entry| (entry.key, entry.digest_prefix))
            .take_while(move |(key, _)| key.0 == agent_prefix)
    }
}

fn search_leaf(leaf: &[Entry], key: IndexKey) -> Result<usize, usize> {
    leaf.binary_search_by_key(&key, |entry| entry.key)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn index_equals_a_map_while_its_leaves_split_and_empty() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(0);
        let (mut index, mut expected) = (RotationIndex::default(), BTreeMap::new());
        for (insert_probability, is_reloaded) in
            [(0.9, false), (0.0, false), (0.7, true), (0.2, true)]
        {
            for digest_prefix in 0..8000 {
                let key =
                    (rng.random_range(0..5), rng.random_range(0..100), rng.random_range(0..2));
                if rng.random_bool(insert_probability) {
                    index.insert(key, digest_prefix);
                    expected.insert(key, digest_prefix);
                } else {
                    index.remove(key);
                    expected.remove(&key);
                }
                let range = expected.range((key.0, key.1, 0)..(key.0 + 1, 0, 0));
                assert!(index.list_from(key.0, key.1).eq(range.map(|(key, value)| (*key, *value))));
            }
            if is_reloaded {
                index = expected.clone().into_iter().rev().collect();
            }
        }
    }
}
