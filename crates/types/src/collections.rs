//! Hash collections whose iteration order does not depend on the hash seed, so that a simulation
//! replays exactly. Remove entries with `swap_remove`, which takes constant time.

use std::time::Duration;

pub use indexmap::map::Entry;

use crate::Instant;

pub type HashMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;
pub type HashSet<T> = indexmap::IndexSet<T, foldhash::fast::RandomState>;

/// A bounded map that evicts the entries that were not used recently.
///
/// It keeps two generations of at most `capacity / 2` entries. A hit moves the entry to the newer
/// generation, and a full newer generation replaces the older one.
pub struct Cache<K, V> {
    generation_capacity: usize,
    newer: HashMap<K, V>,
    older: HashMap<K, V>,
    next_eviction_at: Instant,
}

impl<K: std::hash::Hash + Eq, V> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        let generation_capacity = capacity.div_ceil(2);
        let (newer, older, next_eviction_at) = Default::default();
        Self { generation_capacity, newer, older, next_eviction_at }
    }

    pub fn get(&mut self, key: &K) -> Option<&V> {
        if let Some(index) = self.newer.get_index_of(key) {
            return Some(&self.newer[index]);
        }
        let (owned_key, value) = self.older.swap_remove_entry(key)?;
        self.insert(owned_key, value);
        self.newer.get(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.newer.len() >= self.generation_capacity {
            self.advance_generation();
        }
        self.newer.insert(key, value);
    }

    /// Called regularly, it evicts each entry after one to two times `interval` without use. Without
    /// it, a cache whose keys become obsolete grows until it is full.
    pub fn evict_unused(&mut self, now: Instant, interval: Duration) {
        if self.next_eviction_at <= now {
            self.next_eviction_at = now + interval;
            self.advance_generation();
        }
    }

    /// When [`Self::evict_unused`] next has an effect, unless the cache is empty.
    pub fn next_eviction_time(&self) -> Option<Instant> {
        (!self.newer.is_empty() || !self.older.is_empty()).then_some(self.next_eviction_at)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let older_value = self.older.swap_remove(key);
        self.newer.swap_remove(key).or(older_value)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&K) -> bool) {
        self.newer.retain(|key, _| is_kept(key));
        self.older.retain(|key, _| is_kept(key));
    }

    fn advance_generation(&mut self) {
        self.older = std::mem::take(&mut self.newer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_is_evicted_only_after_a_whole_interval_without_use() {
        let (mut cache, interval) = (Cache::new(100), Duration::from_secs(10));
        cache.insert("used", 1);
        cache.insert("unused", 2);
        for age in [Duration::ZERO, interval / 2] {
            cache.evict_unused(Instant(0) + age, interval);
        }
        assert_eq!(cache.get(&"used"), Some(&1));
        cache.evict_unused(Instant(0) + interval, interval);
        assert_eq!(cache.get(&"used"), Some(&1));
        assert_eq!(cache.get(&"unused"), None);
    }
}
