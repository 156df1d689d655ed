//! Writes new runs, from a memtable or from other runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use zoweave_protocol::collections::HashSet;

use super::directory::DataDirectory;
use super::memtable::Memtable;
use super::merge::MergedCursor;
use super::run::{NewRun, RunWriter, Value};
use super::segment::{Pointer, SegmentNumber};
use super::tree::Tree;
use super::tree_reader::TreeReader;
use crate::store::{Direction, KeyRange, StoreError};

/// Writes a run to be placed above all runs of `tree`.
pub fn write_memtable(
    tree: Arc<Tree>,
    memtable: &Memtable,
    directory: &Arc<DataDirectory>,
) -> Result<Option<NewRun>, StoreError> {
    let (reader, mut writer) = (TreeReader::new_sequential(tree), RunWriter::new(directory));
    for (key, value) in memtable.iterate_rows() {
        write_row(&reader, 0, &mut writer, key, value)?;
    }
    writer.finish()
}

/// A merge of the newest `run_count` runs of `tree` into one.
pub struct Compaction {
    pub tree: Arc<Tree>,
    pub run_count: usize,
    /// The segments whose values are copied into the new run's segment.
    pub copied_segments: HashSet<SegmentNumber>,
}

impl Compaction {
    pub fn newest_input(&self) -> Pointer {
        self.tree.runs[0].0
    }

    pub fn merge_runs(
        &self,
        directory: &Arc<DataDirectory>,
        is_cancelled: &AtomicBool,
    ) -> Result<Option<NewRun>, StoreError> {
        let reader = TreeReader::new_sequential(self.tree.clone());
        let all_tables = KeyRange::all_tables();
        let cursors = reader.open_cursors(&all_tables, Direction::Ascending).take(self.run_count);
        let mut cursor = MergedCursor::new(cursors, Direction::Ascending)?;
        let mut writer = RunWriter::new(directory);
        while let Some((key, value)) = cursor.read_row()? {
            if is_cancelled.load(Ordering::Relaxed) {
                return Err(std::io::Error::from(std::io::ErrorKind::Interrupted).into());
            }
            match value {
                Value::External(pointer) if self.copied_segments.contains(&pointer.segment) => {
                    match self.tree.read(pointer) {
                        Ok(bytes) => writer.push_value(key, &bytes)?,
                        Err(StoreError::Corrupt { .. }) => writer.push_damaged_value(key)?,
                        Err(error) => return Err(error),
                    }
                }
                _ => write_row(&reader, self.run_count, &mut writer, key, value)?,
            }
        }
        writer.finish()
    }
}

/// Omits a deletion unless it hides a value in the runs from `first_older_index` on.
fn write_row(
    reader: &TreeReader,
    first_older_index: usize,
    writer: &mut RunWriter,
    key: &[u8],
    value: Value,
) -> Result<(), StoreError> {
    let read_length = |value: Value| {
        Ok(match value {
            Value::Deleted => None,
            Value::Inline(bytes) => Some(bytes.len() as u64),
            Value::External(pointer) => Some(pointer.length),
        })
    };
    match value {
        Value::Inline(bytes) => writer.push_value(key, bytes),
        Value::External(pointer) => writer.push_pointer(key, pointer),
        Value::Deleted => (reader.find_value(first_older_index, key, read_length)?)
            .map_or(Ok(()), |value_length| writer.push_deletion(key, value_length)),
    }
}
