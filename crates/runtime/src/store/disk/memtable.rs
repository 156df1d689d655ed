//! The rows that are in the log but not yet in the database.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use crate::store::Write;

/// An estimate of the map node and allocator overhead of one row.
const ROW_OVERHEAD_BYTES: usize = 160;

/// The latest write to each key within one generation.
#[derive(Default)]
pub struct Memtable {
    /// `None` hides the row in older layers.
    pub rows: BTreeMap<Bytes, Option<Bytes>>,
    memory_bytes: usize,
}

impl Memtable {
    pub fn insert(&mut self, Write { key, value }: Write) {
        let row_size = ROW_OVERHEAD_BYTES + key.len();
        let compute_size = |value: &Option<Bytes>| row_size + value.as_ref().map_or(0, Bytes::len);
        self.memory_bytes += compute_size(&value);
        self.memory_bytes -= self.rows.insert(key, value).as_ref().map_or(0, compute_size);
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Iterates in key order.
    pub fn iterate_writes(&self) -> impl Iterator<Item = Write> {
        self.rows.iter().map(|(key, value)| Write { key: key.clone(), value: value.clone() })
    }
}

impl FromIterator<Write> for Memtable {
    fn from_iter<I: IntoIterator<Item = Write>>(writes: I) -> Self {
        let mut memtable = Self::default();
        writes.into_iter().for_each(|write| memtable.insert(write));
        memtable
    }
}

#[derive(Default)]
pub struct Memtables {
    pub active: Memtable,
    /// The previous generation while its checkpoint runs, and otherwise empty.
    pub frozen: Arc<Memtable>,
}

/// Shared by the reader and the writer. Both run on the machine's thread, so neither ever waits.
#[derive(Clone, Default)]
pub struct SharedMemtables(Arc<Mutex<Memtables>>);

impl SharedMemtables {
    pub fn lock(&self) -> MutexGuard<'_, Memtables> {
        self.0.lock().expect("no holder of the memtables panics")
    }
}
