//! An ordered key-value store with typed tables and read-your-writes.
//!
//! Calls are infallible. A failed read returns nothing and poisons the store; the runner then
//! discards that step's writes and outputs, so no decision based on the failure takes effect.

mod batch;
mod deferred;
pub mod disk;
mod error;
mod key;
mod ledger;
pub mod memory;
mod migration;
mod replication;
mod restore_mark;
mod table;
pub(crate) mod table_ids;

use std::cell::{OnceCell, RefCell, RefMut};
use std::ops::{Bound, RangeBounds};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zoweave_protocol::codec;

pub use self::batch::Batch;
use self::batch::{EncodedValue, Write};
pub use self::deferred::DeferredValue;
use self::deferred::ValueSource;
pub use self::error::StoreError;
pub use self::key::{Key, KeyPrefix};
use self::ledger::Ledger;
pub use self::ledger::{
    Account, AccountKind, AdmissionError, MAX_SMALL_ITEM_BYTES, Reserve, ReservePurpose, Usage,
};
pub use self::memory::{MemoryDisk, Snapshot};
pub use self::migration::{Migration, MigrationBatch, Progress, migrate_store};
pub use self::replication::{CopyCursor, MalformedWrites};
pub use self::restore_mark::RestoreMark;
pub(crate) use self::restore_mark::mark_copied_store;
pub use self::table::Table;
pub use self::table_ids::{REPLICA_MEMBERSHIP, REPLICA_POSITION, TableId};

/// Counts the batches since a store was opened, from 1.
pub type CommitNumber = u64;

/// Encoded keys from `start` up to but excluding `end`.
#[derive(Debug, Clone)]
pub(crate) struct KeyRange {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

impl KeyRange {
    pub fn all_tables() -> Self {
        Self { start: vec![0], end: vec![u8::MAX] }
    }

    pub fn as_bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Bound::Included(&self.start), Bound::Excluded(&self.end))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Ascending,
    Descending,
}

/// An encoded key and its encoded value.
pub(crate) type Row = (Bytes, Bytes);

/// The rows as the machine sees them, including writes that are not yet durable.
pub(crate) trait Backend: Send {
    /// Calls `read_value` if the row exists.
    fn get(&self, key: &[u8], read_value: &mut dyn FnMut(EncodedValue)) -> Result<(), StoreError>;

    fn get_deferred(&self, key: &[u8]) -> Result<Option<ValueSource>, StoreError>;

    /// Returns the first `limit > 0` rows of a non-empty `range` of one table, in `direction`.
    fn scan(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Row>, StoreError>;

    /// As `scan`, without reading a value.
    fn scan_keys(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Bytes>, StoreError> {
        Ok(self.scan(range, direction, limit)?.into_iter().map(|(key, _)| key).collect())
    }

    /// Makes `write` visible to reads.
    fn apply(&mut self, write: Write);

    fn awaits_checkpoint(&self) -> bool {
        false
    }
}

pub struct Store {
    backend: Box<dyn Backend>,
    /// Saves each read an allocation.
    key_buffer: RefCell<Vec<u8>>,
    ledger: Ledger,
    batch: Batch,
    last_commit: CommitNumber,
    error: OnceCell<StoreError>,
}

impl Store {
    pub(crate) fn new(backend: impl Backend + 'static) -> Self {
        Self {
            backend: Box::new(backend),
            key_buffer: RefCell::default(),
            ledger: Ledger::new(),
            batch: Batch::default(),
            last_commit: 0,
            error: OnceCell::new(),
        }
    }

    /// Returns an empty store without a disk, for tests.
    pub fn in_memory() -> Self {
        Self::new(Snapshot::default())
    }

    pub fn get<K: Key, V: DeserializeOwned>(&self, table: &Table<K, V>, key: &K) -> Option<V> {
        let mut result = None;
        self.read_row(table, key, &mut |value| result = Some(value.decode().ok()));
        self.check_decoded(table, result?)
    }

    pub fn contains<K: Key, V>(&self, table: &Table<K, V>, key: &K) -> bool {
        let mut has_row = false;
        self.read_row(table, key, &mut |_| has_row = true);
        has_row
    }

    pub fn put<K: Key, V: Serialize>(&mut self, table: &Table<K, V>, key: &K, value: &V) {
        self.write(table, key, Some(value));
    }

    pub fn delete<K: Key, V>(&mut self, table: &Table<K, V>, key: &K) {
        self.write(table, key, None::<&()>);
    }

    /// Returns the first `limit` rows of `range` in ascending key order.
    pub fn scan<K: Key, V: DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        range: impl RangeBounds<K>,
        limit: usize,
    ) -> Vec<(K, V)> {
        self.scan_rows(table, table.encode_range(range), Direction::Ascending, limit)
    }

    /// Returns the last `limit` rows of `range` in descending key order.
    pub fn scan_reverse<K: Key, V: DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        range: impl RangeBounds<K>,
        limit: usize,
    ) -> Vec<(K, V)> {
        self.scan_rows(table, table.encode_range(range), Direction::Descending, limit)
    }

    /// Returns the first `limit` rows whose tuple key starts with `prefix`.
    pub fn scan_prefix<K: Key, V: DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        prefix: &impl KeyPrefix<K>,
        limit: usize,
    ) -> Vec<(K, V)> {
        self.scan_rows(table, table.encode_prefix_range(prefix), Direction::Ascending, limit)
    }

    /// Returns whether the recent writes fill their memory. Bulk writes should then wait, or the
    /// store stops the whole machine until its checkpoint ends. No input reports a change.
    pub fn awaits_checkpoint(&self) -> bool {
        self.backend.awaits_checkpoint()
    }

    /// Returns the read error that poisoned the store.
    pub fn error(&self) -> Option<&StoreError> {
        self.error.get()
    }

    pub fn last_commit(&self) -> CommitNumber {
        self.last_commit
    }

    pub fn has_writes(&self) -> bool {
        self.batch.write_count() > 0
    }

    /// Returns the writes since the previous call. The runner calls it at the end of each step.
    pub fn take_batch(&mut self) -> Option<Batch> {
        self.write_changed_accounts();
        if !self.has_writes() {
            return None;
        }
        self.last_commit += 1;
        self.batch.commit = self.last_commit;
        Some(self.batch.take())
    }

    fn read_row<K: Key, V>(
        &self,
        table: &Table<K, V>,
        key: &K,
        read_value: &mut dyn FnMut(EncodedValue),
    ) {
        self.check_read(self.backend.get(&self.encode_key(table, key), read_value));
    }

    fn encode_key<K: Key, V>(&self, table: &Table<K, V>, key: &K) -> RefMut<'_, Vec<u8>> {
        let mut buffer = self.key_buffer.borrow_mut();
        buffer.clear();
        table.append_key(key, &mut buffer);
        buffer
    }

    fn write<K: Key, V>(&mut self, table: &Table<K, V>, key: &K, value: Option<&impl Serialize>) {
        let write = self.batch.append_write(|buffer| table.append_key(key, buffer), value);
        self.ledger.charge_write(write);
        self.backend.apply(write);
    }

    fn scan_rows<K: Key, V: DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Vec<(K, V)> {
        if limit == 0 || range.start >= range.end {
            return Vec::new();
        }
        let rows = self.check_read(self.backend.scan(range, direction, limit)).unwrap_or_default();
        let rows = rows.into_iter().map(|row| self.decode_row(table, row));
        rows.collect::<Option<_>>().unwrap_or_default()
    }

    fn decode_row<K: Key, V: DeserializeOwned>(
        &self,
        table: &Table<K, V>,
        (key, value): Row,
    ) -> Option<(K, V)> {
        self.check_decoded(table, K::decode_key(&mut &key[1..]).zip(codec::decode(&value).ok()))
    }

    fn check_decoded<K, V, T>(&self, table: &Table<K, V>, decoded: Option<T>) -> Option<T> {
        self.check_read(decoded.ok_or_else(|| {
            StoreError::from_corruption(format!("a row of table {} does not decode", table.id))
        }))
    }

    fn check_read<T>(&self, result: Result<T, StoreError>) -> Option<T> {
        result.map_err(|error| self.error.get_or_init(|| error)).ok()
    }
}
