//! An ordered map from the archive's rotations to the prefixes of their digests.
//!
//! Every hub searches it for every rotation and every envelope, with cold caches. Dividing it by the
//! leading bits of the agent's prefix leaves two levels of a B-tree instead of six.

use std::collections::BTreeMap;

use super::archive::BulletinNumber;

const SHARD_BITS: u32 = 12;

/// An agent's prefix, a sequence number and the bulletin with the event.
pub(super) type IndexKey = (u64, u32, BulletinNumber);

pub(super) struct RotationIndex {
    shards: Vec<BTreeMap<IndexKey, u32>>,
}

impl Default for RotationIndex {
    fn default() -> Self {
        Self { shards: vec![BTreeMap::new(); 1 << SHARD_BITS] }
    }
}

impl FromIterator<(IndexKey, u32)> for RotationIndex {
    fn from_iter<I: IntoIterator<Item = (IndexKey, u32)>>(entries: I) -> Self {
        let mut shards = vec![Vec::new(); 1 << SHARD_BITS];
        for (key, digest_prefix) in entries {
            shards[compute_shard_index(key.0)].push((key, digest_prefix));
        }
        Self { shards: shards.into_iter().map(BTreeMap::from_iter).collect() }
    }
}

impl RotationIndex {
    pub fn insert(&mut self, key: IndexKey, digest_prefix: u32) {
        self.shards[compute_shard_index(key.0)].insert(key, digest_prefix);
    }

    pub fn remove(&mut self, key: IndexKey) {
        self.shards[compute_shard_index(key.0)].remove(&key);
    }

    /// Lists one agent's keys and digest prefixes in ascending order, from `sequence_number` on.
    pub fn list_from(
        &self,
        agent_prefix: u64,
        sequence_number: u32,
    ) -> impl Iterator<Item = (IndexKey, u32)> {
        (self.shards[compute_shard_index(agent_prefix)].range((agent_prefix, sequence_number, 0)..))
            .map(|(&key, &digest_prefix)| (key, digest_prefix))
            .take_while(move |(key, _)| key.0 == agent_prefix)
    }
}

fn compute_shard_index(agent_prefix: u64) -> usize {
    (agent_prefix >> (u64::BITS - SHARD_BITS)) as usize
}
