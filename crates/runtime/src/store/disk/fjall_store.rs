//! The store's interface on fjall, for `store_benchmark`.
//!
//! A step's writes stay in a memtable until its commit. The commit runs on the caller's thread,
//! which saves two thread switches that a server would need.

use std::cell::RefCell;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};

use super::empty_ranges::EmptyRanges;
use super::memtable::Memtable;
use super::merge::{Cursor, MergedCursor, take_next};
use super::run::Value;
use crate::store::{Backend, Batch, Direction, KeyRange, Row, Store, StoreError, Write};

#[derive(Clone)]
pub struct FjallWriter {
    database: Database,
    keyspaces: Vec<Keyspace>,
    uncommitted: Arc<Mutex<Memtable>>,
}

struct FjallReader(FjallWriter, RefCell<EmptyRanges>);

struct FjallCursor {
    rows: fjall::Iter,
    direction: Direction,
    current: Row,
}

/// Table `n` is in keyspace `n % keyspace_count`.
pub fn open_fjall_store(
    path: &Path,
    keyspace_count: usize,
    separates_values: bool,
) -> Result<(Store, FjallWriter), StoreError> {
    let database = Database::builder(path).max_journaling_size(64 << 20).open()?;
    let open_keyspace = |index| {
        let separation = (separates_values && index == 1 % keyspace_count)
            .then(|| KvSeparationOptions::default().separation_threshold(768));
        let options = KeyspaceCreateOptions::default()
            .max_memtable_size(16 << 20)
            .filter_block_pinning_policy(fjall::config::PinningPolicy::all(true))
            .index_block_pinning_policy(fjall::config::PinningPolicy::all(true));
        database.keyspace(&format!("table-{index}"), || options.with_kv_separation(separation))
    };
    let keyspaces = (0..keyspace_count).map(open_keyspace).collect::<Result<_, _>>()?;
    let writer = FjallWriter { database, keyspaces, uncommitted: Arc::default() };
    Ok((Store::new(FjallReader(writer.clone(), RefCell::default())), writer))
}

impl FjallWriter {
    pub fn commit_batch(&self, batch: Batch) -> Result<(), StoreError> {
        let mut fjall_batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for Write { key, value } in batch.writes {
            match value {
                Some(value) => fjall_batch.insert(self.get_keyspace(&key), key, value),
                None => fjall_batch.remove(self.get_keyspace(&key), key),
            }
        }
        *self.uncommitted.lock().expect("no holder panics") = Memtable::default();
        Ok(fjall_batch.commit()?)
    }

    fn get_keyspace(&self, key: &[u8]) -> &Keyspace {
        &self.keyspaces[usize::from(key[0]) % self.keyspaces.len()]
    }
}

impl Backend for FjallReader {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        if let Some(value) = self.0.uncommitted.lock().expect("no holder panics").get(key) {
            return Ok(value.clone());
        }
        Ok(self.0.get_keyspace(key).get(key)?.map(Bytes::from))
    }

    fn scan(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        let mut empty_ranges = self.1.borrow_mut();
        let start = empty_ranges.find_end(&range.start).map_or(&range.start, |end| end).clone();
        if start >= range.end {
            return Ok(Vec::new());
        }
        let remainder = KeyRange { start, end: range.end };
        let uncommitted = self.0.uncommitted.lock().expect("no holder panics");
        let table = uncommitted.sort_table(range.start[0]);
        let rows = self.0.get_keyspace(&range.start).range::<&[u8], _>(remainder.as_bounds());
        let stored = Box::new(FjallCursor { rows, direction, current: Row::default() });
        let cursors = table.iter().map(|table| table.open_cursor(&remainder, direction));
        let mut cursor = MergedCursor::new(cursors.chain([stored as _]), direction)?;
        let mut rows = Vec::new();
        while rows.len() < limit
            && let Some((key, value)) = cursor.read_row()?
        {
            if let Value::Inline(value) = value {
                rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            }
        }
        // fjall does not report how many deletions it passed.
        if direction == Direction::Ascending {
            let end = rows.first().map_or(remainder.end.clone(), |(key, _)| key.to_vec());
            empty_ranges.insert(KeyRange { start: range.start, end });
        }
        Ok(rows)
    }

    fn apply(&mut self, write: Write) {
        if write.value.is_some() {
            self.1.get_mut().truncate_at(&write.key);
        }
        self.0.uncommitted.lock().expect("no holder panics").insert(write);
    }
}

impl Cursor for FjallCursor {
    fn advance(&mut self) -> Result<bool, StoreError> {
        let Some(row) = take_next(&mut self.rows, self.direction) else { return Ok(false) };
        let (key, value) = row.into_inner()?;
        self.current = (key.into(), value.into());
        Ok(true)
    }

    fn key(&self) -> &[u8] {
        &self.current.0
    }

    fn value(&self) -> Result<Value<'_>, StoreError> {
        Ok(Value::Inline(&self.current.1))
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        Self::Io { detail: error.to_string() }
    }
}
