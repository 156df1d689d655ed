//! Writes new runs, from a memtable or from other runs, and chooses which runs to merge.
//!
//! Compaction is size-tiered: a run is merged with all newer ones once they outweigh it several
//! times. A key is thus rewritten a logarithmic number of times, and a large value usually never.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use zoweave_protocol::collections::HashSet;

use super::memtable::Memtable;
use super::merge::MergedCursor;
use super::run::{NewRun, Run, RunWriter, Value};
use super::segment::{SegmentNumber, SegmentWriter};
use super::tree::Tree;
use super::tree_reader::TreeReader;
use crate::store::{Direction, KeyRange, StoreError};

/// The newer runs must weigh this many times as much, so that each merge quadruples a run.
const WEIGHT_RATIO: u64 = 3;
/// Lighter runs count as equal, so that a nearly idle store has few tiers.
const MIN_RUN_WEIGHT: u64 = 1 << 20;
/// A merge rewrites blocks but not external values. If both weighed the same, the deletion of one
/// large payload would rewrite all keys.
const BLOCK_BYTE_WEIGHT: u64 = 8;
/// The factor for deleted bytes. Space is reclaimed once three eighths of a run are deleted.
const DELETION_WEIGHT: u64 = 8;
/// The values of a smaller segment are moved, which bounds the number of open files.
const MIN_SEGMENT_BYTES: u64 = 4 << 20;

/// Returns how many of the newest `candidate_count` runs should be merged, if any.
pub fn select_run_count(tree: &Tree, candidate_count: usize, free_bytes: u64) -> Option<usize> {
    let (mut newer_weight, mut copied_bytes, mut deleted_bytes) = (0, 0, 0);
    let mut selected_count = None;
    for (index, (_, run)) in tree.runs[..candidate_count].iter().enumerate() {
        let mut garbage_bytes = 0;
        for (number, live_bytes) in list_sparse_segments(tree, run) {
            garbage_bytes += tree.segments[&number].length - live_bytes;
            copied_bytes += live_bytes;
        }
        copied_bytes += run.block_bytes;
        deleted_bytes += run.deleted_block_bytes + run.deleted_external_bytes;
        let weight = compute_weight(run);
        if newer_weight + garbage_bytes >= WEIGHT_RATIO * weight
            && copied_bytes.saturating_sub(deleted_bytes) < free_bytes
        {
            selected_count = Some(index + 1);
        }
        newer_weight += weight;
    }
    selected_count
}

fn compute_weight(run: &Run) -> u64 {
    let live = BLOCK_BYTE_WEIGHT * run.block_bytes + run.external_bytes.values().sum::<u64>();
    let deleted = BLOCK_BYTE_WEIGHT * run.deleted_block_bytes + run.deleted_external_bytes;
    MIN_RUN_WEIGHT.max(live + DELETION_WEIGHT * deleted)
}

/// Writes a run to be placed above all runs of `tree`.
pub fn write_memtable(
    tree: Arc<Tree>,
    memtable: &Memtable,
    segment: SegmentWriter,
) -> Result<Option<NewRun>, StoreError> {
    let (reader, mut writer) = (TreeReader::new_sequential(tree), RunWriter::new(segment));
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
    copied_segments: HashSet<SegmentNumber>,
}

impl Compaction {
    pub fn new(tree: Arc<Tree>, run_count: usize) -> Self {
        let runs = tree.runs[..run_count].iter();
        let segments = runs.flat_map(|(_, run)| list_sparse_segments(&tree, run));
        Self { copied_segments: segments.map(|(number, _)| number).collect(), tree, run_count }
    }

    pub fn merge_runs(
        &self,
        segment: SegmentWriter,
        is_cancelled: &AtomicBool,
    ) -> Result<Option<NewRun>, StoreError> {
        let reader = TreeReader::new_sequential(self.tree.clone());
        let all_tables = KeyRange::all_tables();
        let cursors = reader.open_cursors(&all_tables, Direction::Ascending).take(self.run_count);
        let mut cursor = MergedCursor::new(cursors, Direction::Ascending)?;
        let mut writer = RunWriter::new(segment);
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

/// Lists the segments that are small or mostly garbage, with the size of their live values.
fn list_sparse_segments(tree: &Tree, run: &Run) -> impl Iterator<Item = (SegmentNumber, u64)> {
    run.external_bytes.iter().filter_map(|(&number, &live_bytes)| {
        let length = tree.segments.get(&number)?.length;
        (length < MIN_SEGMENT_BYTES || 2 * live_bytes < length).then_some((number, live_bytes))
    })
}
