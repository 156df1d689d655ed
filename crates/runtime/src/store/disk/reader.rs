//! Reads through the active memtable, the frozen memtable and the runs, newest first.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use super::empty_ranges::EmptyRanges;
use super::memtable::Memtable;
use super::merge::MergedCursor;
use super::run::Value;
use super::tree_reader::TreeReader;
use super::writer::MAX_MEMTABLE_BYTES;
use crate::store::{
    Backend, Direction, EncodedValue, KeyRange, Row, StoreError, ValueSource, Write,
};

/// Passing fewer deletions than this is cheaper than remembering them.
const MIN_REMEMBERED_DELETION_COUNT: usize = 16;

#[derive(Default)]
pub struct Layers {
    pub active: Memtable,
    /// The previous generation, until `runs` holds it.
    pub frozen: Option<Arc<Memtable>>,
    /// The same afterwards, while the store is busy. The rows of unfinished work are read again soon.
    pub checkpointed: Option<Arc<Memtable>>,
    pub runs: TreeReader,
}

/// Shared by the reader and the writer. Both run on the machine's thread, so neither ever waits.
#[derive(Clone, Default)]
pub struct SharedLayers(Arc<Mutex<Layers>>);

pub struct Reader {
    layers: SharedLayers,
    empty_ranges: RefCell<EmptyRanges>,
}

impl SharedLayers {
    pub fn lock(&self) -> MutexGuard<'_, Layers> {
        self.0.lock().expect("no holder of the layers panics")
    }
}

impl Layers {
    pub fn iterate_memtables(&self) -> impl Iterator<Item = &Memtable> {
        std::iter::once(&self.active).chain(self.frozen.as_deref())
    }

    /// The inner `None` is a deletion.
    fn find_in_memtables(&self, key: &[u8]) -> Option<Option<EncodedValue<'_>>> {
        self.iterate_memtables().chain(self.checkpointed.as_deref()).find_map(|rows| rows.get(key))
    }

    /// Also returns the number of deletions that precede the first row.
    fn scan(
        &self,
        range: &KeyRange,
        direction: Direction,
        limit: usize,
        load_value: impl Fn(&TreeReader, Value) -> Result<Option<Bytes>, StoreError>,
    ) -> Result<(Vec<Row>, usize), StoreError> {
        let tables: Vec<_> = (self.iterate_memtables())
            .filter_map(|memtable| memtable.sort_table(range.start[0]))
            .collect();
        let cursors = (tables.iter().map(|table| table.open_cursor(range, direction)))
            .chain(self.runs.open_cursors(range, direction));
        let mut cursor = MergedCursor::new(cursors, direction)?;
        let (mut rows, mut leading_deletion_count) = (Vec::new(), 0);
        while rows.len() < limit
            && let Some((key, value)) = cursor.read_row()?
        {
            match load_value(&self.runs, value)? {
                Some(value) => rows.push((Bytes::copy_from_slice(key), value)),
                None => leading_deletion_count += usize::from(rows.is_empty()),
            }
        }
        Ok((rows, leading_deletion_count))
    }
}

impl Reader {
    pub fn new(layers: SharedLayers) -> Self {
        Self { layers, empty_ranges: RefCell::default() }
    }
}

impl Backend for Reader {
    fn awaits_checkpoint(&self) -> bool {
        let layers = self.layers.lock();
        layers.frozen.is_some() && layers.active.memory_bytes() >= MAX_MEMTABLE_BYTES
    }

    fn get(&self, key: &[u8], read_value: &mut dyn FnMut(EncodedValue)) -> Result<(), StoreError> {
        let layers = self.layers.lock();
        if let Some(value) = layers.find_in_memtables(key) {
            value.map(read_value);
            return Ok(());
        }
        let result = layers.runs.find_value(0, key, |value| {
            if let Value::Inline(bytes) = value {
                read_value(EncodedValue::Borrowed(bytes));
            } else if let Some(bytes) = layers.runs.load_value(value)? {
                read_value(EncodedValue::Shared(&bytes));
            }
            Ok(None::<()>)
        });
        result.map(drop)
    }

    fn get_deferred(&self, key: &[u8]) -> Result<Option<ValueSource>, StoreError> {
        let layers = self.layers.lock();
        if let Some(value) = layers.find_in_memtables(key) {
            return Ok(value.map(|value| ValueSource::Memory(value.to_bytes())));
        }
        layers.runs.find_value(0, key, |value| match value {
            Value::External(pointer) => {
                let segment = layers.runs.tree.get_segment(pointer)?.clone();
                let read = Box::new(move || segment.read(pointer));
                Ok(Some(ValueSource::File { byte_count: pointer.length as usize, read }))
            }
            _ => Ok(layers.runs.load_value(value)?.map(ValueSource::Memory)),
        })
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
        let (rows, leading_deletion_count) =
            self.layers.lock().scan(&remainder, direction, limit, TreeReader::load_value)?;
        if direction == Direction::Ascending
            && leading_deletion_count >= MIN_REMEMBERED_DELETION_COUNT
        {
            let end = rows.first().map_or(remainder.end, |(key, _)| key.to_vec());
            empty_ranges.insert(KeyRange { start: range.start, end });
        }
        Ok(rows)
    }

    fn scan_keys(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<Bytes>, StoreError> {
        let (rows, _) = self.layers.lock().scan(&range, direction, limit, |_, value| {
            Ok((!matches!(value, Value::Deleted)).then(Bytes::new))
        })?;
        Ok(rows.into_iter().map(|(key, _)| key).collect())
    }

    fn apply(&mut self, write: Write) {
        let had_value = self.layers.lock().active.insert(write);
        if write.value.is_some() && !had_value {
            self.empty_ranges.get_mut().truncate_at(write.key);
        }
    }
}
