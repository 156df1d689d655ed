//! Hands batches to the log, and decides when a generation ends.

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;

use super::database::Database;
use super::directory::DataDirectory;
use super::log::{Generation, LogFile, compute_write_size};
use super::memtable::{Memtables, SharedMemtables};
use super::recovery::RecoveredLog;
use super::threads::{Checkpoint, LogRequest, StoreThreads, WriterStatus};
use crate::store::{Batch, CommitNumber, StoreError};

/// A generation ends when its rows take this much memory.
const MAX_MEMTABLE_BYTES: usize = 16 << 20;
/// A generation ends at this log size, which bounds the replay at the next start.
const MAX_GENERATION_BYTES: usize = 64 << 20;
/// A generation of this size also ends after [`CHECKPOINT_DELAY`], so idle stores stay small.
const MIN_GENERATION_BYTES: usize = 256 << 10;
const CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// How much may wait for a sync before the writer asks for backpressure.
const MAX_UNSYNCED_BYTES: usize = 64 << 20;

/// Call its methods only between steps, with every batch of the store appended in order.
/// Dropping it completes the syncs that were started, and releases the directory lock.
pub struct Writer {
    threads: StoreThreads,
    status: watch::Receiver<WriterStatus>,
    memtables: SharedMemtables,
    buffered_batches: Vec<Batch>,
    appended_bytes: usize,
    generation: Generation,
    generation_bytes: usize,
    generation_started_at: Instant,
    /// How many of the two log files a large generation may have grown. Reuse shrinks them.
    large_file_count: u8,
    _directory_lock: File,
}

impl Writer {
    pub(super) fn start(
        directory: DataDirectory,
        directory_lock: File,
        memtables: SharedMemtables,
    ) -> Result<Self, StoreError> {
        let database = Database::open(&directory.database_path())?;
        // A killed process can leave its last checkpoint committed but not synced.
        database.truncate_wal()?;
        let RecoveredLog { generation, previous, current } =
            RecoveredLog::read(&directory, database.read_generation()?)?;
        let log = LogFile::resume(&directory.get_log_path(generation), &current)?;
        let unfinished = previous.map(|contents| Checkpoint {
            generation: generation - 1,
            memtable: Arc::new(contents.writes.into_iter().collect()),
        });
        *memtables.lock() = Memtables {
            active: current.writes.into_iter().collect(),
            frozen: unfinished
                .as_ref()
                .map(|checkpoint| checkpoint.memtable.clone())
                .unwrap_or_default(),
        };
        let threads = StoreThreads::start(directory, log, database, unfinished)?;
        Ok(Self {
            status: threads.subscribe(),
            threads,
            memtables,
            buffered_batches: Vec::new(),
            appended_bytes: 0,
            generation,
            generation_bytes: current.end_position as usize,
            generation_started_at: Instant::now(),
            large_file_count: 0,
            _directory_lock: directory_lock,
        })
    }

    /// Buffers `batch` until the next sync.
    pub fn append(&mut self, batch: Batch) {
        let byte_count: usize = batch.writes.iter().map(compute_write_size).sum();
        self.appended_bytes += byte_count;
        self.generation_bytes += byte_count;
        self.buffered_batches.push(batch);
        self.advance_checkpoints();
    }

    /// Starts making the buffered batches durable. The status reports the result.
    pub fn start_sync(&mut self) {
        if !self.buffered_batches.is_empty() {
            self.threads
                .send_request(LogRequest::Append(std::mem::take(&mut self.buffered_batches)));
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

    /// Frees the memory of a completed checkpoint, and starts the next one if it is due.
    pub fn advance_checkpoints(&mut self) {
        if self.is_checkpoint_running() {
            return;
        }
        if !self.memtables.lock().frozen.rows.is_empty() {
            self.memtables.lock().frozen = Arc::default();
        }
        let is_worthwhile =
            self.generation_bytes >= MIN_GENERATION_BYTES || self.large_file_count > 0;
        if self.exceeds_limits(1)
            || (is_worthwhile && self.generation_started_at.elapsed() >= CHECKPOINT_DELAY)
        {
            self.start_checkpoint();
        }
    }

    /// Ends the current generation now, unless the previous one's checkpoint still runs.
    pub fn start_checkpoint(&mut self) {
        if self.is_checkpoint_running() {
            return;
        }
        self.start_sync();
        let mut memtables = self.memtables.lock();
        memtables.frozen = Arc::new(std::mem::take(&mut memtables.active));
        let checkpoint =
            Checkpoint { generation: self.generation, memtable: memtables.frozen.clone() };
        self.threads.send_request(LogRequest::Rotate(checkpoint));

        let is_large = self.generation_bytes > 4 * MIN_GENERATION_BYTES;
        self.large_file_count = if is_large { 2 } else { self.large_file_count.saturating_sub(1) };
        self.generation += 1;
        self.generation_bytes = 0;
        self.generation_started_at = Instant::now();
    }

    fn is_checkpoint_running(&self) -> bool {
        self.status.borrow().checkpointed_generation + 1 < self.generation
    }

    /// Returns whether the current generation has reached `factor` times one of its limits.
    fn exceeds_limits(&self, factor: usize) -> bool {
        self.generation_bytes >= factor * MAX_GENERATION_BYTES
            || self.memtables.lock().active.memory_bytes() >= factor * MAX_MEMTABLE_BYTES
    }
}
