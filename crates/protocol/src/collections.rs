//! Hash collections whose iteration order does not depend on the hash seed, so that a simulation
//! replays exactly. Remove entries with `swap_remove`, which takes constant time.

pub use indexmap::map::Entry;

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
}

impl<K: std::hash::Hash + Eq, V> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        let generation_capacity = capacity.div_ceil(2);
        Self { generation_capacity, newer: HashMap::default(), older: HashMap::default() }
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

    /// Evicts the entries that were not used since the previous generation began.
    pub fn advance_generation(&mut self) {
        self.older = std::mem::take(&mut self.newer);
    }

    pub fn remove(&mut self, key: &K) {
        self.newer.swap_remove(key);
        self.older.swap_remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_generation_evicts_only_the_entries_that_the_previous_one_did_not_use() {
        let mut cache = Cache::new(100);
        cache.insert("used", 1);
        cache.insert("unused", 2);
        cache.advance_generation();
        assert_eq!(cache.get(&"used"), Some(&1));
        cache.advance_generation();
        assert_eq!(cache.get(&"used"), Some(&1));
        assert_eq!(cache.get(&"unused"), None);
    }
}
