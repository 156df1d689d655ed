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
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) {
        self.newer.swap_remove(key);
        self.older.swap_remove(key);
    }
}
