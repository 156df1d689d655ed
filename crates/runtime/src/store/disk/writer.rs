//! Hands batches to the log, and decides when a generation ends.

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;

use super::directory::{DataDirectory, FORMAT_VERSION};
use super::log::{Generation, LogFile};
use super::reader::SharedLayers;
use super::recovery::RecoveredLog;
use super::threads::{Checkpoint, CheckpointRequest, LogRequest, StoreThreads, WriterStatus};
use super::tree::Tree;
use super::tree_reader::TreeReader;
use crate::files;
use crate::store::{Batch, CommitNumber, StoreError, Write};

/// A generation ends when its rows take this much memory.
const MAX_MEMTABLE_BYTES: usize = 16 << 20;
/// A generation ends at this log size, which bounds the replay at the next start.
const MAX_GENERATION_BYTES: usize = 32 << 20;
/// A generation of this size also ends after [`CHECKPOINT_DELAY`], so idle stores stay small.
const MIN_GENERATION_BYTES: usize = 256 << 10;
const CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// Any generation with a write ends at this age, so that a few deletions also free their space.
const MAX_GENERATION_AGE: Duration = Duration::from_mins(1);
/// How much may wait for a sync before the writer asks for backpressure.
const MAX_UNSYNCED_BYTES: usize = 64 << 20;

/// Call its methods only between steps, with every batch of the store appended in order.
/// Dropping it completes the syncs that were started, and releases the directory lock.
pub struct Writer {
    threads: StoreThreads,
    status: watch::Receiver<WriterStatus>,
    layers: SharedLayers,
    buffered_batches: Vec<Batch>,
    appended_bytes: usize,
    generation: Generation,
    generation_bytes: usize,
    generation_started_at: Instant,
    /// How many of the two log files a large generation may have grown. Reuse shrinks them.
    large_file_count: u8,
    directory: DataDirectory,
    format_version: u32,
    _directory_lock: File,
}

impl Writer {
    pub(super) fn start(
        directory: DataDirectory,
        directory_lock: File,
        layers: SharedLayers,
    ) -> Result<Self, StoreError> {
        let format_version = directory.read_format_version()?;
        // A killed process can leave its last manifest renamed but not synced.
        files::sync_parent_directory(&directory.manifest_path())?;
        let tree = Tree::load(&directory)?;
        let RecoveredLog { generation, previous, current } =
            RecoveredLog::read(&directory, tree.generation)?;
        let frozen = previous.map(|contents| contents.replay().map(Arc::new)).transpose()?;
        layers.lock().active = current.replay()?;
        layers.lock().frozen = frozen.clone();

        directory.retain_segments(|number| tree.segments.contains_key(&number))?;
        let log = LogFile::resume(&directory.get_log_path(generation), &current)?;
        let threads = StoreThreads::start(directory.clone(), log, tree)?;
        if let Some(memtable) = frozen {
            let checkpoint = Checkpoint { generation: generation - 1, memtable };
            let _ = threads.checkpoint_requests.send(CheckpointRequest::Write(checkpoint));
        }
        let mut writer = Self {
            status: threads.subscribe(),
            threads,
            layers,
            buffered_batches: Vec::new(),
            appended_bytes: 0,
            generation,
            generation_bytes: current.end_position as usize,
            generation_started_at: Instant::now(),
            large_file_count: 0,
            directory,
            format_version,
            _directory_lock: directory_lock,
        };
        writer.adopt_latest_tree();
        Ok(writer)
    }

    pub fn format_version(&self) -> u32 {
        self.format_version
    }

    /// Durably marks the store as having [`FORMAT_VERSION`].
    pub(crate) fn raise_format_version(&mut self) -> Result<(), StoreError> {
        self.directory.write_format_version(FORMAT_VERSION)?;
        self.format_version = FORMAT_VERSION;
        Ok(())
    }

    /// Buffers `batch` until the next sync.
    pub fn append(&mut self, batch: Batch) {
        let byte_count: usize = batch.writes.iter().map(Write::compute_size).sum();
        self.appended_bytes += byte_count;
        self.generation_bytes += byte_count;
        self.buffered_batches.push(batch);
        self.advance_checkpoints();
    }

    /// Starts making the buffered batches durable. The status reports the result.
    pub fn start_sync(&mut self) {
        if !self.buffered_batches.is_empty() {
            let batches = std::mem::take(&mut self.buffered_batches);
            let _ = self.threads.log_requests.send(LogRequest::Append(batches));
        }
    }

    /// Makes every appended batch durable, and waits until the writer has capacity.
    pub async fn sync(&mut self) -> Result<(), StoreError> {
        self.start_sync();
        loop {
            let status = self.status.borrow_and_update().clone();
            status.error().cloned().map_or(Ok(()), Err)?;
            if status.durable_bytes == self.appended_bytes && self.has_capacity() {
                return Ok(());
            }
            self.status.changed().await.expect("self.threads holds the sender");
        }
    }

    /// Returns whether `commit` needs another [`Writer::start_sync`] to become durable.
    pub fn is_buffered(&self, commit: CommitNumber) -> bool {
        self.buffered_batches.first().is_some_and(|batch| batch.commit <= commit)
    }

    /// While it is false, the caller must take no new work, or memory would grow without bound.
    pub fn has_capacity(&self) -> bool {
        let unsynced_bytes = self.appended_bytes - self.status.borrow().durable_bytes;
        unsynced_bytes < MAX_UNSYNCED_BYTES
            && !(self.is_checkpoint_running() && self.exceeds_limits(2))
    }

    pub fn subscribe(&self) -> watch::Receiver<WriterStatus> {
        self.status.clone()
    }

    /// Adopts the results of the background threads, and starts the next checkpoint if it is due.
    pub fn advance_checkpoints(&mut self) {
        self.adopt_latest_tree();
        let age = self.generation_started_at.elapsed();
        let is_worthwhile =
            self.generation_bytes >= MIN_GENERATION_BYTES || self.large_file_count > 0;
        if self.exceeds_limits(1)
            || (age >= CHECKPOINT_DELAY && is_worthwhile)
            || (age >= MAX_GENERATION_AGE && self.layers.lock().active.memory_bytes() > 0)
        {
            self.start_checkpoint();
        }
    }

    /// Ends the current generation now, unless the previous one's checkpoint still runs.
    pub fn start_checkpoint(&mut self) {
        if self.is_checkpoint_running() {
            return;
        }
        self.adopt_latest_tree();
        self.start_sync();
        let mut layers = self.layers.lock();
        let memtable = Arc::new(std::mem::take(&mut layers.active));
        layers.frozen = Some(memtable.clone());
        let checkpoint = Checkpoint { generation: self.generation, memtable };
        let _ = self.threads.log_requests.send(LogRequest::Rotate(checkpoint));

        let is_large = self.generation_bytes > 4 * MIN_GENERATION_BYTES;
        self.large_file_count = if is_large { 2 } else { self.large_file_count.saturating_sub(1) };
        self.generation += 1;
        self.generation_bytes = 0;
        self.generation_started_at = Instant::now();
    }

    pub fn is_checkpoint_running(&self) -> bool {
        self.status.borrow().tree.generation + 1 < self.generation
    }

    fn adopt_latest_tree(&mut self) {
        let (tree, mut layers) = (self.status.borrow().tree.clone(), self.layers.lock());
        if !Arc::ptr_eq(&tree, &layers.runs.tree) {
            let memtable = layers.frozen.take_if(|_| tree.generation + 1 == self.generation);
            let runs = std::mem::replace(&mut layers.runs, TreeReader::new(tree));
            let request = CheckpointRequest::Drop(Box::new((memtable, runs)));
            let _ = self.threads.checkpoint_requests.send(request);
        }
    }

    /// Returns whether the current generation has reached `factor` times one of its limits.
    fn exceeds_limits(&self, factor: usize) -> bool {
        self.generation_bytes >= factor * MAX_GENERATION_BYTES
            || self.layers.lock().active.memory_bytes() >= factor * MAX_MEMTABLE_BYTES
    }
}
