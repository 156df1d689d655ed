//! The rows that are in the log but not yet in a run.
//!
//! Most tables are only read by key while a process runs. Their rows are therefore hashed, and
//! sorted on the machine's thread only when a scan asks for that table.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use zoweave_protocol::collections::HashMap;

use super::merge::{Cursor, take_next};
use super::run::Value;
use crate::store::arena::MAX_ARENA_VALUE_BYTES;
use crate::store::{Direction, KeyRange, StoreError, Write};

/// An estimate of the size of one entry in a map that is partly full.
const ROW_OVERHEAD_BYTES: usize = 112;

/// `None` hides the row in older layers.
type Rows = HashMap<Bytes, Option<Bytes>>;

/// The latest write to each key within one generation.
#[derive(Default)]
pub struct Memtable {
    /// Indexed by table number.
    tables: Vec<TableRows>,
    memory_bytes: usize,
}

#[derive(Default)]
struct TableRows {
    rows: Rows,
    /// The index in `rows` of each key that existed at the last scan.
    sorted_keys: Mutex<BTreeMap<Bytes, usize>>,
}

/// One table's rows in key order.
pub struct SortedRows<'a> {
    rows: &'a Rows,
    keys: MutexGuard<'a, BTreeMap<Bytes, usize>>,
}

impl Memtable {
    pub fn get(&self, key: &[u8]) -> Option<&Option<Bytes>> {
        self.tables.get(usize::from(key[0]))?.rows.get(key)
    }

    pub fn insert(&mut self, Write { key, value }: Write) {
        let table_number = usize::from(key[0]);
        if table_number >= self.tables.len() {
            self.tables.resize_with(table_number + 1, TableRows::default);
        }
        self.memory_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        match self.tables[table_number].rows.insert(key, value) {
            None => self.memory_bytes += ROW_OVERHEAD_BYTES,
            Some(Some(old)) if old.len() > MAX_ARENA_VALUE_BYTES => self.memory_bytes -= old.len(),
            // Other rows usually keep the arena's chunk allocated.
            Some(_) => {}
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn sort_table(&self, table_number: u8) -> Option<SortedRows<'_>> {
        let TableRows { rows, sorted_keys } = self.tables.get(usize::from(table_number))?;
        let mut keys = sorted_keys.lock().expect("no scan panics");
        let new_keys = rows[keys.len()..].keys().cloned().zip(keys.len()..);
        keys.extend(new_keys);
        Some(SortedRows { rows, keys })
    }

    /// Iterates over all tables in key order, and takes no lock that a scan could wait for.
    pub fn iterate_rows(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        self.tables.iter().flat_map(|table| {
            let mut rows: Vec<_> = table.rows.iter().map(convert_row).collect();
            rows.sort_unstable_by_key(|(key, _)| *key);
            rows
        })
    }
}

impl SortedRows<'_> {
    pub fn open_cursor(&self, range: &KeyRange, direction: Direction) -> Box<dyn Cursor + '_> {
        let mut keys = self.keys.range::<[u8], _>(range.as_bounds());
        let rows = std::iter::from_fn(move || {
            self.rows.get_index(*take_next(&mut keys, direction)?.1).map(convert_row)
        });
        Box::new(MemtableCursor { rows, current: (&[], Value::Deleted) })
    }
}

struct MemtableCursor<'a, I> {
    rows: I,
    current: (&'a [u8], Value<'a>),
}

impl<'a, I: Iterator<Item = (&'a [u8], Value<'a>)>> Cursor for MemtableCursor<'a, I> {
    fn advance(&mut self) -> Result<bool, StoreError> {
        Ok(self.rows.next().map(|row| self.current = row).is_some())
    }

    fn key(&self) -> &[u8] {
        self.current.0
    }

    fn value(&self) -> Result<Value<'_>, StoreError> {
        Ok(self.current.1)
    }
}

fn convert_row<'a>((key, value): (&'a Bytes, &'a Option<Bytes>)) -> (&'a [u8], Value<'a>) {
    (key, value.as_deref().map_or(Value::Deleted, Value::Inline))
}
