//! Copies a store while its process runs.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use super::compaction::{Compaction, write_memtable};
use super::directory::DataDirectory;
use super::recovery::RecoveredLog;
use super::segment::SegmentWriter;
use super::tree::Tree;
use crate::store::StoreError;

/// A running process can delete a segment or reuse a log file while they are being opened. That
/// looks like damage, so the attempt is repeated. Real damage fails every attempt.
const MAX_SNAPSHOT_ATTEMPTS: usize = 20;
/// A large copy would otherwise evict the running process's data from the page cache.
const MAX_CACHED_BYTES: u64 = 256 << 20;

/// Writes the store in `source`, as of one commit, to the empty directory `target`, and verifies
/// every checksum. It only reads `source`, and needs no cooperation from a process that has it open.
pub fn copy_store(source: &Path, target: &Path) -> Result<(), StoreError> {
    let (source, target) = (DataDirectory(source.into()), DataDirectory(target.into()));
    if source.read_format_version()?.is_none() {
        return Err(StoreError::NotFound { directory: source.0 });
    }
    let mut snapshot = take_snapshot(&source);
    for _ in 1..MAX_SNAPSHOT_ATTEMPTS {
        snapshot = snapshot.or_else(|_| take_snapshot(&source));
    }
    let (tree, RecoveredLog { previous, current, .. }) = snapshot?;
    let mut segment = SegmentWriter::create(&target, 0)?;
    segment.max_cached_bytes = MAX_CACHED_BYTES;
    let merged_run =
        Compaction::new_full_copy(Arc::new(tree)).merge_runs(segment, &AtomicBool::new(false))?;
    let mut copy = Tree::default();
    copy.replace_runs(0..0, merged_run);
    for (number, contents) in (1..).zip(previous.into_iter().chain([current])) {
        let segment = SegmentWriter::create(&target, number)?;
        let run = write_memtable(Arc::new(copy.clone()), &contents.replay()?, segment)?;
        copy.replace_runs(0..0, run);
    }
    copy.write_manifest(&target)?;
    target.complete_creation()
}

fn take_snapshot(directory: &DataDirectory) -> Result<(Tree, RecoveredLog), StoreError> {
    let tree = Tree::load(directory)?;
    let log = RecoveredLog::read(directory, tree.generation)?;
    Ok((tree, log))
}
