//! A disk model for simulations, in which the caller decides when batches become durable.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;

use super::{
    Backend, Batch, CommitNumber, Direction, EncodedValue, KeyRange, RestoreMark, Row, Store,
    StoreError, ValueSource, Write,
};

/// All rows at one commit. Cloning takes constant time; the next write copies the index.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Snapshot {
    rows: Arc<BTreeMap<Bytes, Bytes>>,
}

impl Snapshot {
    /// Returns a store that starts with these rows. Its writes do not change the snapshot.
    pub fn open_store(&self) -> Store {
        Store::new(self.clone())
    }

    /// Sets every [`RestoreMark`], as `hub restore` and `node restore` do.
    pub fn mark_restored(&mut self) {
        let mut store = Store::in_memory();
        RestoreMark::set_all(&mut store);
        self.apply_batch(&store.batch);
    }

    /// Returns the encoded rows. The first byte of a key is its table number.
    pub fn rows(&self) -> &BTreeMap<Bytes, Bytes> {
        &self.rows
    }

    fn apply_batch(&mut self, batch: &Batch) {
        let bytes = batch.encode();
        let mut remainder = &bytes[..];
        while let Some(write) = Write::decode(&mut remainder) {
            self.apply(write);
        }
    }
}

impl Store {
    /// Reads all rows into memory.
    pub fn take_snapshot(&self) -> Result<Snapshot, StoreError> {
        let mut rows = BTreeMap::new();
        for table_number in 0..u8::MAX {
            let range = KeyRange { start: vec![table_number], end: vec![table_number + 1] };
            rows.extend(self.backend.scan(range, Direction::Ascending, usize::MAX)?);
        }
        Ok(Snapshot { rows: Arc::new(rows) })
    }
}

impl Backend for Snapshot {
    fn get(&self, key: &[u8], read_value: &mut dyn FnMut(EncodedValue)) -> Result<(), StoreError> {
        self.rows.get(key).map(EncodedValue::Shared).map(read_value);
        Ok(())
    }

    fn get_deferred(&self, key: &[u8]) -> Result<Option<ValueSource>, StoreError> {
        Ok(self.rows.get(key).cloned().map(ValueSource::Memory))
    }

    fn scan(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        let rows = self.rows.range::<[u8], _>(range.as_bounds());
        let rows = rows.map(|(key, value)| (key.clone(), value.clone()));
        Ok(match direction {
            Direction::Ascending => rows.take(limit).collect(),
            Direction::Descending => rows.rev().take(limit).collect(),
        })
    }

    fn apply(&mut self, write: Write) {
        let rows = Arc::make_mut(&mut self.rows);
        match write.value {
            Some(value) => rows.insert(Bytes::copy_from_slice(write.key), value.to_bytes()),
            None => rows.remove(write.key),
        };
    }
}

/// Durable rows, followed by batches that were written but not synced.
#[derive(Debug, Clone, Default)]
pub struct MemoryDisk {
    durable: Snapshot,
    durable_commit: CommitNumber,
    unsynced: VecDeque<Batch>,
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Opens the durable rows for a new process. Unsynced batches are lost, as in a power failure.
    pub fn open_store(&mut self) -> Store {
        self.unsynced.clear();
        self.durable_commit = 0;
        self.durable.open_store()
    }

    pub fn write(&mut self, batch: Batch) {
        self.unsynced.push_back(batch);
    }

    /// Makes every batch durable, and returns the argument for `Runner::mark_durable`.
    pub fn sync(&mut self) -> CommitNumber {
        self.sync_prefix(self.unsynced.len())
    }

    /// Makes at most the oldest `batch_count` batches durable, and returns the last durable commit.
    pub fn sync_prefix(&mut self, batch_count: usize) -> CommitNumber {
        for batch in self.unsynced.drain(..batch_count.min(self.unsynced.len())) {
            self.durable.apply_batch(&batch);
            self.durable_commit = batch.commit;
        }
        self.durable_commit
    }

    pub fn unsynced_batch_count(&self) -> usize {
        self.unsynced.len()
    }

    /// Returns the durable rows, as a backup would.
    pub fn take_snapshot(&self) -> Snapshot {
        self.durable.clone()
    }

    /// Replaces the contents of a stopped process's disk. `Snapshot::default()` wipes it.
    pub fn restore(&mut self, snapshot: Snapshot) {
        *self = Self { durable: snapshot, ..Self::default() };
    }
}
