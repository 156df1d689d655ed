//! Chooses which runs to merge, and which segments' values to move.
//!
//! Compaction is size-tiered: a run is merged with all newer ones once they outweigh it several
//! times. A key is thus rewritten a logarithmic number of times, and a large value usually never.
//! When space is scarce, a merge also starts for a smaller gain.

use std::sync::Arc;

use super::compaction::Compaction;
use super::run::Run;
use super::segment::SegmentNumber;
use super::tree::Tree;
use crate::monitoring::DiskSpace;

/// The newer runs must weigh this many times as much, so that each merge quadruples a run.
const WEIGHT_RATIO: u64 = 3;
/// Lighter runs count as equal, so that a nearly idle store has few tiers.
const MIN_RUN_WEIGHT: u64 = 1 << 20;
/// A merge rewrites blocks but not external values. If both weighed the same, the deletion of one
/// large payload would rewrite all keys.
const BLOCK_BYTE_WEIGHT: u64 = 8;
/// The factor for deleted bytes. Space is reclaimed once three eighths of a run are deleted, or one
/// eighth if space is scarce.
const DELETION_WEIGHT: u64 = 8;

struct SparseSegment {
    number: SegmentNumber,
    live_bytes: u64,
    length: u64,
}

/// Returns a merge of some of the newest `candidate_count` runs whose output fits in `space`.
pub fn select_compaction(
    tree: &Arc<Tree>,
    candidate_count: usize,
    space: DiskSpace,
    is_space_scarce: bool,
) -> Option<Compaction> {
    let (mut newer_weight, mut block_bytes) = (0, 0);
    let (mut deleted_block_bytes, mut deleted_bytes) = (0, 0);
    let (mut sparse_segments, mut selected) = (Vec::new(), None);
    for (run_count, (_, run)) in (1..).zip(&tree.runs[..candidate_count]) {
        block_bytes += run.block_bytes;
        deleted_block_bytes += run.deleted_block_bytes;
        deleted_bytes += run.deleted_block_bytes + run.deleted_external_bytes;
        // Only a merge of all runs is sure to contain the deleted rows.
        let is_complete = run_count == tree.runs.len();
        let output_bytes = block_bytes.saturating_sub(u64::from(is_complete) * deleted_block_bytes);
        sparse_segments.extend(list_sparse_segments(tree, run, space, is_space_scarce));
        let weight = compute_weight(run, space);
        if let Some(spare_bytes) = space.available_bytes.checked_sub(output_bytes) {
            // The other half is for the commits and checkpoints that run meanwhile.
            let moved = select_sparsest(&mut sparse_segments, spare_bytes / 2);
            let own =
                moved.iter().filter(|segment| run.external_bytes.contains_key(&segment.number));
            let gain = sum_garbage(moved) + u64::from(is_complete) * deleted_bytes;
            if newer_weight + sum_garbage(own) >= WEIGHT_RATIO * weight
                || (is_space_scarce && DELETION_WEIGHT * gain > output_bytes)
            {
                let copied_segments = moved.iter().map(|segment| segment.number).collect();
                selected = Some(Compaction { tree: tree.clone(), run_count, copied_segments });
            }
        }
        newer_weight += weight;
    }
    selected
}

/// The minimum is lower on a small disk, where a few light runs of garbage would take much of it.
fn compute_weight(run: &Run, space: DiskSpace) -> u64 {
    let live = BLOCK_BYTE_WEIGHT * run.block_bytes + run.external_bytes.values().sum::<u64>();
    let deleted = BLOCK_BYTE_WEIGHT * run.deleted_block_bytes + run.deleted_external_bytes;
    MIN_RUN_WEIGHT.min(space.compute_value_segment_bytes()).max(live + DELETION_WEIGHT * deleted)
}

/// Lists the segments that hold much garbage, and the small ones, which would become too many.
fn list_sparse_segments(
    tree: &Tree,
    run: &Run,
    space: DiskSpace,
    is_space_scarce: bool,
) -> impl Iterator<Item = SparseSegment> {
    let garbage_weight = if is_space_scarce { DELETION_WEIGHT } else { 2 };
    let min_length = space.compute_value_segment_bytes() / 4;
    run.external_bytes.iter().filter_map(move |(&number, &live_bytes)| {
        let length = tree.segments.get(&number)?.length;
        (length < min_length || garbage_weight * (length - live_bytes) > length)
            .then_some(SparseSegment { number, live_bytes, length })
    })
}

/// Returns the segments with the lowest shares of live values, up to `max_live_bytes` in total.
fn select_sparsest(segments: &mut [SparseSegment], max_live_bytes: u64) -> &[SparseSegment] {
    segments.sort_by_key(|segment| (segment.live_bytes << 10).checked_div(segment.length));
    let mut live_bytes = 0;
    let fitting = segments.iter().take_while(|segment| {
        live_bytes += segment.live_bytes;
        live_bytes <= max_live_bytes
    });
    &segments[..fitting.count()]
}

fn sum_garbage<'a>(segments: impl IntoIterator<Item = &'a SparseSegment>) -> u64 {
    segments.into_iter().map(|segment| segment.length - segment.live_bytes).sum()
}
