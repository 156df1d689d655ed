//! Copies a store while its process runs.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use super::compaction::write_memtable;
use super::directory::DataDirectory;
use super::encoding::{decode_bytes, encode_length};
use super::log::LogFile;
use super::memtable::Memtable;
use super::merge::MergedCursor;
use super::recovery::RecoveredLog;
use super::run::{NewRun, RunWriter, Value};
use super::segment::Segment;
use super::tree::Tree;
use super::tree_reader::TreeReader;
use crate::files;
use crate::store::{Direction, KeyRange, RestoreMark, Store, StoreError};

/// A running process can delete a segment or reuse a log file while they are being opened. That
/// looks like damage, so the attempt is repeated. Real damage fails every attempt.
const MAX_SNAPSHOT_ATTEMPTS: usize = 20;
/// A large copy would otherwise evict the running process's data from the page cache.
const MAX_CACHED_BYTES: u64 = 256 << 20;
/// The reading thread is at most this many batches of this size ahead, which covers a sync.
const MAX_QUEUED_BATCH_COUNT: usize = 16;
const BATCH_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopySource {
    /// A process may need its pages in the page cache.
    DataDirectory,
    /// It is read once. Dropping its pages lets the kernel reuse them for the rest of the copy.
    Backup,
}

/// Writes the store in `source`, as of one commit, to the empty directory `target`, and verifies
/// every row. It only reads `source`, and needs no cooperation from a process that has it open.
pub fn copy_store(source: &Path, target: &Path, kind: CopySource) -> Result<(), StoreError> {
    let (source, target) = (open_source(source), create_target(target));
    // Read before the rows: a migration tolerates an outdated version, but not a premature one.
    let format_version = source.read_format_version()?;
    let (tree, RecoveredLog { previous, current, .. }) = take_snapshot(&source)?;
    let merged_run = copy_runs(tree, &target, kind)?;
    let mut copy = Tree::default();
    copy.replace_runs(0..0, merged_run);
    for contents in previous.into_iter().chain([current]) {
        let run = write_memtable(Arc::new(copy.clone()), &contents.replay()?, &target)?;
        copy.replace_runs(0..0, run);
    }
    target.complete_creation(copy, format_version)
}

/// Replaces `target` with a snapshot of the closed store in `source`, on the same file system.
/// Segments are immutable and become hard links, so the time hardly depends on the store's size.
pub fn link_store(source: &Path, target: &Path) -> Result<(), StoreError> {
    let (_lock, staging) = (super::lock_store(source)?, target.with_added_extension("incomplete"));
    for path in [&staging, target] {
        if path.try_exists()? {
            fs::remove_dir_all(path)?;
        }
    }
    files::create_private_directory(&staging)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = staging.join(entry.file_name());
        if Segment::parse_name(&entry.file_name().to_string_lossy()).is_some() {
            fs::hard_link(entry.path(), &path).map_err(files::add_context("link", &path))?;
        } else if entry.file_type()?.is_file() {
            fs::copy(entry.path(), &path)?;
            fs::File::open(&path)?.sync_all()?;
        }
    }
    fs::File::open(&staging)?.sync_all()?;
    Ok(files::rename_durably(&staging, target)?)
}

/// Durably sets every [`RestoreMark`] of the store in `path`, and keeps its format version.
pub fn mark_store_restored(path: &Path) -> Result<(), StoreError> {
    let (_lock, directory) = (super::lock_store(path)?, open_source(path));
    let (_, log) = take_snapshot(&directory)?;
    let mut store = Store::in_memory();
    RestoreMark::set_all(&mut store);
    LogFile::resume(&directory, &log.current)?.append(std::slice::from_ref(&store.batch))
}

/// Reads everything that [`copy_store`] would, and writes nothing. Returns the format version.
pub fn verify_store(path: &Path) -> Result<u32, StoreError> {
    let directory = open_source(path);
    let format_version = directory.read_format_version()?;
    let (tree, RecoveredLog { previous, current, .. }) = take_snapshot(&directory)?;
    for contents in previous.into_iter().chain([current]) {
        contents.replay()?;
    }
    read_rows(tree, &[], CopySource::Backup, |_| Ok(()))?;
    Ok(format_version)
}

/// All its segments stay open, so that they stay readable when their process deletes them.
pub(super) fn open_source(path: &Path) -> Arc<DataDirectory> {
    crate::process::raise_descriptor_limit();
    Arc::new(DataDirectory::from_path(path, usize::MAX))
}

pub(super) fn create_target(path: &Path) -> Arc<DataDirectory> {
    Arc::new(DataDirectory {
        max_cached_bytes: MAX_CACHED_BYTES,
        ..DataDirectory::from_path(path, 0)
    })
}

pub(super) fn take_snapshot(
    directory: &Arc<DataDirectory>,
) -> Result<(Tree, RecoveredLog), StoreError> {
    let read_files = || {
        let tree = Tree::load(directory)?;
        RecoveredLog::read(directory, &tree).map(|log| (tree, log))
    };
    (1..MAX_SNAPSHOT_ATTEMPTS).fold(read_files(), |result, _| result.or_else(|_| read_files()))
}

/// Merges all runs into one that needs no other segment. One thread reads while another writes.
fn copy_runs(
    tree: Tree,
    target: &Arc<DataDirectory>,
    kind: CopySource,
) -> Result<Option<NewRun>, StoreError> {
    let (sender, batches) = sync_channel(MAX_QUEUED_BATCH_COUNT);
    let send_batch = move |batch| sender.send(batch).map_err(std::io::Error::other);
    let reader =
        std::thread::Builder::new().spawn(move || read_rows(tree, &[], kind, send_batch))?;
    let mut writer = RunWriter::new(target);
    for batch in batches {
        let fields = &mut batch.as_slice();
        while let Some((key, value)) = decode_bytes(fields).zip(decode_bytes(fields)) {
            writer.push_value(key, value)?;
        }
    }
    reader.join().expect("reading rows does not panic")?;
    writer.finish()
}

/// Sends the rows in key order, as keys and values with length prefixes. `memtables` are newer than
/// `tree`, and newest first.
pub(super) fn read_rows(
    tree: Tree,
    memtables: &[Memtable],
    kind: CopySource,
    mut send_batch: impl FnMut(Vec<u8>) -> std::io::Result<()>,
) -> Result<(), StoreError> {
    let (reader, range) = (TreeReader::new_sequential(Arc::new(tree)), KeyRange::all_tables());
    let tables = Vec::from_iter(
        memtables
            .iter()
            .flat_map(|rows| (0..=u8::MAX).filter_map(|number| rows.sort_table(number))),
    );
    let cursors = (tables.iter().map(|table| table.open_cursor(&range, Direction::Ascending)))
        .chain(reader.open_cursors(&range, Direction::Ascending));
    let mut cursor = MergedCursor::new(cursors, Direction::Ascending)?;
    let mut batch = Vec::new();
    while let Some((key, value)) = cursor.read_row()? {
        let Some(bytes) = reader.load_value(value)? else { continue };
        for field in [key, &bytes] {
            batch.extend(encode_length(field.len()));
            batch.extend_from_slice(field);
        }
        if batch.len() >= BATCH_BYTES {
            send_batch(std::mem::replace(&mut batch, Vec::with_capacity(2 * BATCH_BYTES)))?;
            if let (CopySource::Backup, Value::External(pointer)) = (kind, value) {
                reader.tree.segments[&pointer.segment].evict_before(pointer)?;
            }
        }
    }
    Ok(send_batch(batch)?)
}
