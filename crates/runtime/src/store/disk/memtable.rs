//! The rows that are in the log but not yet in a run.
//!
//! Most tables are only read by key while a process runs. Their rows are therefore hashed, and
//! sorted on the machine's thread only when a scan asks for that table.
//!
//! A table's keys and small values share one buffer, so a write allocates nothing, and a read finds
//! the value next to its key.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::merge::{Cursor, take_next};
use super::run::{Value, compute_key_prefix};
use crate::store::batch::{EncodedValue, MAX_SMALL_VALUE_BYTES, Write};
use crate::store::{Direction, KeyRange, StoreError};

/// An estimate of what a row takes in a partly full hash table and in the lists of its table.
const ROW_OVERHEAD_BYTES: usize = 64;
/// Lets a value grow in place when one of its integers becomes longer.
const VALUE_SLACK_BYTES: usize = 4;

/// The latest write to each key within one generation.
#[derive(Default)]
pub struct Memtable {
    /// Indexed by table number.
    tables: Vec<TableRows>,
    memory_bytes: usize,
}

#[derive(Default)]
struct TableRows {
    rows: HashTable<Row>,
    hash_state: RandomState,
    contents: Contents,
    /// In the order of their first writes.
    keys: Vec<Span>,
    /// The `keys` that existed at the last scan.
    sorted_keys: Mutex<BTreeSet<Box<[u8]>>>,
}

#[derive(Default)]
struct Contents {
    buffer: Vec<u8>,
    /// A replaced value is emptied, which frees it.
    large_values: Vec<Bytes>,
}

struct Row {
    /// Saves reading every key when the hash table grows.
    hash: u32,
    key: Span,
    value: Slot,
}

/// A range of [`Contents::buffer`].
#[derive(Clone, Copy)]
struct Span {
    start: u32,
    length: u32,
}

#[derive(Clone, Copy)]
enum Slot {
    /// Hides the row in older layers.
    Deleted,
    Small {
        start: u32,
        length: u16,
        capacity: u16,
    },
    Large {
        index: u32,
    },
}

/// One table's rows in key order.
pub struct SortedRows<'a> {
    table: &'a TableRows,
    keys: MutexGuard<'a, BTreeSet<Box<[u8]>>>,
}

impl Memtable {
    /// The inner `None` is a deletion.
    pub fn get(&self, key: &[u8]) -> Option<Option<EncodedValue<'_>>> {
        let table = self.tables.get(usize::from(key[0]))?;
        Some(table.contents.get_value(table.find_row(key)?.value))
    }

    /// Returns whether this memtable had a value for the key.
    pub fn insert(&mut self, Write { key, value }: Write) -> bool {
        let table_number = usize::from(key[0]);
        if table_number >= self.tables.len() {
            self.tables.resize_with(table_number + 1, TableRows::default);
        }
        let TableRows { rows, hash_state, contents, keys, .. } = &mut self.tables[table_number];
        let (hash, buffer_length) = (hash_key(hash_state, key), contents.buffer.len());
        let has_key = |row: &Row| row.hash == hash && contents.get_key(row.key) == key;
        let entry = rows.entry(widen_hash(hash), has_key, |row| widen_hash(row.hash));
        let mut entry = entry.or_insert_with(|| {
            let span = Span { start: contents.append_bytes(key), length: key.len() as u32 };
            keys.push(span);
            self.memory_bytes += ROW_OVERHEAD_BYTES;
            Row { hash, key: span, value: Slot::Deleted }
        });
        let slot = &mut entry.get_mut().value;
        let had_value = !matches!(slot, Slot::Deleted);
        self.memory_bytes -= contents.count_large_bytes(*slot);
        *slot = contents.replace_value(*slot, value);
        self.memory_bytes +=
            contents.count_large_bytes(*slot) + contents.buffer.len() - buffer_length;
        had_value
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn sort_table(&self, table_number: u8) -> Option<SortedRows<'_>> {
        let table = self.tables.get(usize::from(table_number))?;
        let mut keys = table.sorted_keys.lock().expect("no scan panics");
        let new_keys = &table.keys[keys.len()..];
        keys.extend(new_keys.iter().map(|span| table.contents.get_key(*span).into()));
        Some(SortedRows { table, keys })
    }

    /// Iterates over all tables in key order, and takes no lock that a scan could wait for.
    pub fn iterate_rows(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        self.tables.iter().flat_map(|table| {
            let get_key = |row: &Row| table.contents.get_key(row.key);
            let mut rows = Vec::from_iter(
                table.rows.iter().map(|row| (compute_key_prefix(get_key(row)), row)),
            );
            rows.sort_unstable_by(|(left_prefix, left), (right_prefix, right)| {
                left_prefix.cmp(right_prefix).then_with(|| get_key(left).cmp(get_key(right)))
            });
            rows.into_iter().map(|(_, row)| table.contents.convert_row(row))
        })
    }
}

impl TableRows {
    fn find_row(&self, key: &[u8]) -> Option<&Row> {
        let hash = hash_key(&self.hash_state, key);
        let has_key = |row: &Row| row.hash == hash && self.contents.get_key(row.key) == key;
        self.rows.find(widen_hash(hash), has_key)
    }
}

impl Contents {
    fn get_key(&self, Span { start, length }: Span) -> &[u8] {
        &self.buffer[build_range(start, length as usize)]
    }

    fn get_value(&self, slot: Slot) -> Option<EncodedValue<'_>> {
        match slot {
            Slot::Deleted => None,
            Slot::Small { start, length, .. } => {
                Some(EncodedValue::Borrowed(&self.buffer[build_range(start, length.into())]))
            }
            Slot::Large { index } => Some(EncodedValue::Shared(&self.large_values[index as usize])),
        }
    }

    fn count_large_bytes(&self, slot: Slot) -> usize {
        match slot {
            Slot::Large { index } => self.large_values[index as usize].len(),
            _ => 0,
        }
    }

    fn convert_row(&self, row: &Row) -> (&[u8], Value<'_>) {
        let value = self.get_value(row.value).map(EncodedValue::as_slice);
        (self.get_key(row.key), value.map_or(Value::Deleted, Value::Inline))
    }

    fn replace_value(&mut self, slot: Slot, value: Option<EncodedValue>) -> Slot {
        if let Slot::Large { index } = slot {
            self.large_values[index as usize] = Bytes::new();
        }
        let Some(value) = value else { return Slot::Deleted };
        let bytes = value.as_slice();
        match slot {
            _ if bytes.len() > MAX_SMALL_VALUE_BYTES => {
                self.large_values.push(value.to_bytes());
                Slot::Large { index: self.large_values.len() as u32 - 1 }
            }
            Slot::Small { start, capacity, .. } if bytes.len() <= capacity.into() => {
                self.buffer[build_range(start, bytes.len())].copy_from_slice(bytes);
                Slot::Small { start, length: bytes.len() as u16, capacity }
            }
            _ => {
                let (start, length) = (self.append_bytes(bytes), bytes.len() as u16);
                self.append_bytes(&[0; VALUE_SLACK_BYTES]);
                Slot::Small { start, length, capacity: length + VALUE_SLACK_BYTES as u16 }
            }
        }
    }

    /// Returns their offset.
    fn append_bytes(&mut self, bytes: &[u8]) -> u32 {
        let start = self.buffer.len().try_into().expect("a memtable is below 4 GiB");
        self.buffer.extend_from_slice(bytes);
        start
    }
}

impl SortedRows<'_> {
    pub fn open_cursor(&self, range: &KeyRange, direction: Direction) -> Box<dyn Cursor + '_> {
        let mut keys = self.keys.range::<[u8], _>(range.as_bounds());
        let rows = std::iter::from_fn(move || {
            let row = self.table.find_row(take_next(&mut keys, direction)?);
            Some(self.table.contents.convert_row(row.expect("a memtable removes no row")))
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

fn hash_key(state: &RandomState, key: &[u8]) -> u32 {
    let mut hasher = state.build_hasher();
    hasher.write(key);
    hasher.finish() as u32
}

/// The hash table uses both the lowest and the highest bits.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn build_range(start: u32, length: usize) -> Range<usize> {
    start as usize..start as usize + length
}
