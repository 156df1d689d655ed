//! Reads through the active memtable, the frozen memtable and the database, newest first.

use std::cell::RefCell;

use bytes::Bytes;

use super::block::Value;
use super::database::Database;
use super::empty_ranges::EmptyRanges;
use super::memtable::{Memtable, SharedMemtables};
use super::merge::{iterate_in_direction, merge_layers};
use crate::store::{Backend, Direction, KeyRange, Row, StoreError, Write};

/// Passing fewer deletions than this is cheaper than remembering them.
const MIN_REMEMBERED_DELETION_COUNT: usize = 16;

/// The reads of one step share a database snapshot. The frozen memtable is dropped only between
/// steps, so it covers whatever that snapshot lacks.
pub struct Reader {
    database: Database,
    memtables: SharedMemtables,
    empty_ranges: RefCell<EmptyRanges>,
}

impl Reader {
    pub fn new(database: Database, memtables: SharedMemtables) -> Self {
        Self { database, memtables, empty_ranges: RefCell::default() }
    }

    /// Also returns the number of deletions that precede the first row.
    fn scan_layers(
        &self,
        range: &KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<(Vec<Row>, usize), StoreError> {
        self.database.begin_snapshot()?;
        let (memtables, mut error) = (self.memtables.lock(), None);
        let active = iterate_memtable(&memtables.active, range, direction);
        let frozen = iterate_memtable(&memtables.frozen, range, direction);
        let stored = (self.database.iterate_entries(range, direction, &mut error))
            .map(|(key, value)| (key, Some(value)));

        let (mut rows, mut leading_deletion_count) = (Vec::new(), 0);
        for (key, value) in merge_layers(active, merge_layers(frozen, stored, direction), direction)
        {
            match value {
                Some(value) => rows.push((key, self.database.load_value(value)?)),
                None => leading_deletion_count += usize::from(rows.is_empty()),
            }
            if rows.len() == limit {
                break;
            }
        }
        error.map_or(Ok((rows, leading_deletion_count)), Err)
    }
}

impl Backend for Reader {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let memtables = self.memtables.lock();
        if let Some(value) =
            memtables.active.rows.get(key).or_else(|| memtables.frozen.rows.get(key))
        {
            return Ok(value.clone());
        }
        self.database.begin_snapshot()?;
        self.database.get(key)
    }

    fn scan(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Row>, StoreError> {
        let mut empty_ranges = self.empty_ranges.borrow_mut();
        let start = empty_ranges.find_end(&range.start).map_or(&range.start, |end| end).clone();
        if start >= range.end {
            return Ok(Vec::new());
        }
        let remainder = KeyRange { start, end: range.end };
        let (rows, leading_deletion_count) = self.scan_layers(&remainder, direction, limit)?;
        if direction == Direction::Ascending
            && leading_deletion_count >= MIN_REMEMBERED_DELETION_COUNT
        {
            let end = rows.first().map_or(remainder.end, |(key, _)| key.to_vec());
            empty_ranges.insert(KeyRange { start: range.start, end });
        }
        Ok(rows)
    }

    fn apply(&mut self, write: Write) {
        if write.value.is_some() {
            self.empty_ranges.get_mut().truncate_at(&write.key);
        }
        self.memtables.lock().active.insert(write);
    }

    fn finish_step(&mut self) -> Result<(), StoreError> {
        self.database.end_snapshot()
    }
}

fn iterate_memtable(
    memtable: &Memtable,
    range: &KeyRange,
    direction: Direction,
) -> impl Iterator<Item = (Bytes, Option<Value>)> {
    iterate_in_direction(memtable.rows.range::<[u8], _>(range.as_bounds()), direction)
        .map(|(key, value)| (key.clone(), value.clone().map(Value::Inline)))
}
