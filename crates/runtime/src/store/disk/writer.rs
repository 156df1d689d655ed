//! Hands batches to the log, and decides when to start checkpoints and compactions.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use tokio::sync::watch;

use super::directory::{DataDirectory, FORMAT_VERSION};
use super::log::{Generation, LogFile, MAX_IDLE_LOG_BYTES};
use super::reader::{Reader, SharedLayers};
use super::recovery::RecoveredLog;
use super::selection::select_compaction;
use super::space::PendingWrites;
use super::tasks::{Executor, LogRequest, SharedState, StoreTask, TaskKind, WriterStatus};
use super::tree::Tree;
use super::tree_reader::TreeReader;
use crate::store::{Batch, CommitNumber, Reserve, Store, StoreError};

/// A generation ends when its rows take this much memory.
pub(super) const MAX_MEMTABLE_BYTES: usize = 16 << 20;
/// A generation ends at this log size, which bounds the replay at the next start.
const MAX_GENERATION_BYTES: usize = 32 << 20;
/// A generation of this size also ends after [`CHECKPOINT_DELAY`], so idle stores stay small.
/// However small, a checkpoint takes four syncs and as much CPU time as two lone messages.
const MIN_GENERATION_BYTES: usize = 1 << 20;
const CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// Any generation with a write ends at this age, so that a few deletions also free their space.
const MAX_GENERATION_AGE: Duration = Duration::from_mins(1);
/// A generation that ended within this time stays in memory until the next one ends or has this age.
const MAX_BUSY_GENERATION_AGE: Duration = Duration::from_secs(2);
/// How much may wait for a sync before the writer asks for backpressure.
const MAX_UNSYNCED_BYTES: usize = 64 << 20;
/// A larger commit shows that the machine is busy, even between two inputs.
const MAX_IDLE_SYNC_BYTES: usize = 32 << 10;
/// Checkpoints wait for the compactions at this many runs, which bounds the cost of a read.
const MAX_RUN_COUNT: usize = 48;

/// Call its methods only between steps, with every batch of the store appended in order.
/// Dropping it completes the syncs that were started, unless the disk is full.
pub struct Writer {
    shared: Arc<SharedState>,
    status: watch::Receiver<WriterStatus>,
    log_requests: Sender<LogRequest>,
    layers: SharedLayers,
    format_version: u32,
    buffered_batches: Vec<Batch>,
    appended_bytes: usize,
    generation: Generation,
    generation_bytes: usize,
    generation_started_at: Duration,
    was_previous_generation_busy: bool,
    /// The latest generation whose checkpoint was started.
    checkpoint_generation: Generation,
    /// The `release_count` at the last selection of a compaction.
    handled_release_count: Option<u64>,
    /// Whether the files and their next merge took half of the space, at the last measurement.
    is_space_scarce: bool,
    reserve: Reserve,
    executor: Box<dyn Executor>,
}

impl Writer {
    /// Recovers the store in `directory`, which no other writer may have open.
    pub fn open_store(
        directory: DataDirectory,
        executor: impl Executor + 'static,
    ) -> Result<(Store, Self), StoreError> {
        let (format_version, directory) = (directory.read_format_version()?, Arc::new(directory));
        // A killed process can leave its last manifest renamed but not synced.
        directory.files.sync_names()?;
        let tree = Arc::new(Tree::load(&directory)?);
        let RecoveredLog { generation, previous, current } = RecoveredLog::read(&directory, &tree)?;
        let layers = SharedLayers::default();
        layers.lock().runs = TreeReader::new(tree.clone());
        layers.lock().frozen = previous.map(|log| log.replay().map(Arc::new)).transpose()?;
        layers.lock().active = current.replay()?;

        tree.remove_unlisted_segments(&directory)?;
        let log = LogFile::resume(&directory, &current)?;
        let (log_requests, receiver) = mpsc::channel();
        let shared = Arc::new(SharedState::new(directory, tree.clone(), log, receiver));
        let mut writer = Self {
            status: shared.status.subscribe(),
            shared,
            log_requests,
            layers: layers.clone(),
            format_version,
            buffered_batches: Vec::new(),
            appended_bytes: 0,
            generation,
            generation_bytes: current.end_position as usize,
            generation_started_at: executor.read_clock(),
            was_previous_generation_busy: false,
            checkpoint_generation: tree.generation,
            handled_release_count: None,
            is_space_scarce: false,
            reserve: Reserve::EXHAUSTED,
            executor: Box::new(executor),
        };
        let mut store = Store::new(Reader::new(layers));
        store.set_available_bytes(writer.measure_available_bytes());
        store.set_reserve(writer.reserve());
        writer.start_due_tasks();
        Ok((store, writer))
    }

    pub fn format_version(&self) -> u32 {
        self.format_version
    }

    /// Durably marks the store as having [`FORMAT_VERSION`].
    pub(crate) fn raise_format_version(&mut self) -> Result<(), StoreError> {
        self.shared.directory.write_format_version(FORMAT_VERSION)?;
        self.format_version = FORMAT_VERSION;
        Ok(())
    }

    /// Buffers `batch` until the next sync.
    pub fn append(&mut self, batch: Batch) {
        let byte_count = batch.compute_size();
        self.appended_bytes += byte_count;
        self.generation_bytes += byte_count;
        self.buffered_batches.push(batch);
        self.advance_checkpoints();
    }

    /// Starts making the buffered batches durable. The status reports the result.
    pub fn start_sync(&mut self) {
        self.submit_batches(TaskKind::Log);
    }

    /// As [`Self::start_sync`], for a caller that has no other work. Its thread may then run the sync.
    pub fn start_idle_sync(&mut self) {
        let unsynced_bytes = self.appended_bytes - self.status.borrow().durable_bytes;
        self.submit_batches(match unsynced_bytes {
            ..=MAX_IDLE_SYNC_BYTES => TaskKind::IdleLog,
            _ => TaskKind::Log,
        });
    }

    /// Makes every appended batch durable, and waits until the writer has capacity.
    pub async fn sync(&mut self) -> Result<(), StoreError> {
        self.start_sync();
        loop {
            self.status.borrow_and_update().error().cloned().map_or(Ok(()), Err)?;
            self.start_due_tasks();
            let is_durable = self.status.borrow().durable_bytes == self.appended_bytes;
            if is_durable && self.has_capacity() {
                return Ok(());
            }
            self.status.changed().await.expect("self.shared holds the sender");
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

    /// Returns the argument for [`Store::set_available_bytes`].
    pub fn measure_available_bytes(&mut self) -> u64 {
        let (layers, directory) = (self.layers.lock(), &self.shared.directory);
        // Read before the free space, so that a concurrent write counts twice rather than never.
        let pending_writes = PendingWrites {
            unsynced_log_bytes: (self.appended_bytes - self.status.borrow().durable_bytes) as u64,
            memtable_bytes: layers.iterate_memtables().map(|rows| rows.memory_bytes() as u64).sum(),
            block_bytes: layers.runs.tree.runs.iter().map(|(_, run)| run.block_bytes).sum(),
            unlisted_bytes: directory.unlisted_bytes.load(Ordering::Relaxed),
        };
        self.reserve = pending_writes.compute_reserve(directory.measure_space());
        let available_bytes = self.reserve.free_bytes.saturating_sub(self.reserve.size_bytes);
        let segment_bytes: u64 = layers.runs.tree.segments.values().map(|file| file.length).sum();
        let is_scarce = available_bytes
            <= segment_bytes + MAX_IDLE_LOG_BYTES + pending_writes.compute_segment_bytes();
        if !std::mem::replace(&mut self.is_space_scarce, is_scarce) && is_scarce {
            self.handled_release_count = None;
        }
        available_bytes
    }

    /// The argument for [`Store::set_reserve`], as of the last [`Self::measure_available_bytes`].
    pub fn reserve(&self) -> Reserve {
        self.reserve
    }

    /// Adopts the results of the tasks, and starts the next checkpoint if it is due.
    pub fn advance_checkpoints(&mut self) {
        self.start_due_tasks();
        let age = self.executor.read_clock() - self.generation_started_at;
        if age >= MAX_BUSY_GENERATION_AGE {
            self.release_checkpointed_rows();
        }
        let exceeds_min_size =
            self.generation_bytes >= MIN_GENERATION_BYTES || self.status.borrow().can_shrink_log;
        let max_age = if self.is_space_scarce { CHECKPOINT_DELAY } else { MAX_GENERATION_AGE };
        if self.exceeds_limits(1)
            || (age >= CHECKPOINT_DELAY && exceeds_min_size)
            || (age >= max_age && self.layers.lock().active.memory_bytes() > 0)
        {
            self.start_checkpoint();
        }
    }

    /// Ends the current generation now, unless the previous one's checkpoint still runs.
    pub fn start_checkpoint(&mut self) {
        if self.is_checkpoint_running() {
            return;
        }
        self.start_due_tasks();
        self.start_sync();
        self.release_checkpointed_rows();
        let memtable = std::mem::take(&mut self.layers.lock().active);
        self.layers.lock().frozen = Some(Arc::new(memtable));
        self.send_log_request(LogRequest::Rotate, TaskKind::Log);

        self.generation += 1;
        self.generation_bytes = 0;
        let started_at =
            std::mem::replace(&mut self.generation_started_at, self.executor.read_clock());
        self.was_previous_generation_busy =
            self.generation_started_at - started_at < MAX_BUSY_GENERATION_AGE;
    }

    pub fn is_checkpoint_running(&self) -> bool {
        self.status.borrow().tree.generation + 1 < self.generation
    }

    fn start_due_tasks(&mut self) {
        let WriterStatus { tree, log_generation, compacting_runs, release_count, .. } =
            self.status.borrow().clone();
        self.adopt_tree(&tree);
        // A release follows each change of the tree, and frees the space for the next compaction.
        if self.handled_release_count.replace(release_count) != Some(release_count) {
            self.start_due_compaction();
        }
        if self.checkpoint_generation + 1 < log_generation
            && (tree.runs.len() < MAX_RUN_COUNT || compacting_runs.is_empty())
        {
            self.checkpoint_generation += 1;
            let memtable = self.layers.lock().frozen.clone().expect("the log was rotated");
            self.submit_task(TaskKind::Checkpoint(self.checkpoint_generation, memtable));
        }
    }

    fn adopt_tree(&mut self, tree: &Arc<Tree>) {
        let mut layers = self.layers.lock();
        if !Arc::ptr_eq(tree, &layers.runs.tree) {
            let memtable = layers.frozen.take_if(|_| tree.generation + 1 == self.generation);
            if self.was_previous_generation_busy && memtable.is_some() {
                layers.checkpointed = memtable.clone();
            }
            let old_tree = layers.runs.replace_tree(tree.clone());
            drop(layers);
            self.submit_task(TaskKind::Release(Some(Box::new((memtable, old_tree)))));
        }
    }

    fn release_checkpointed_rows(&mut self) {
        let memtable = self.layers.lock().checkpointed.take();
        if let Some(memtable) = memtable {
            self.submit_task(TaskKind::Release(Some(Box::new(memtable))));
        }
    }

    fn start_due_compaction(&mut self) {
        let WriterStatus { tree, compacting_runs, .. } = self.status.borrow().clone();
        let candidates = tree.runs.iter().take_while(|(run, _)| !compacting_runs.contains(run));
        let mut space = self.shared.directory.measure_space();
        // Each running compaction may still take half of the space that was free at its start.
        space.available_bytes >>= compacting_runs.len();
        let selected = select_compaction(&tree, candidates.count(), space, self.is_space_scarce);
        if let Some(compaction) = selected {
            let newest_input = compaction.newest_input();
            self.shared.status.send_modify(|status| status.compacting_runs.push(newest_input));
            self.submit_task(TaskKind::Compaction(Some(compaction)));
        }
    }

    fn submit_batches(&mut self, kind: TaskKind) {
        if !self.buffered_batches.is_empty() {
            let batches = std::mem::take(&mut self.buffered_batches);
            self.send_log_request(LogRequest::Append(batches), kind);
        }
    }

    fn send_log_request(&mut self, request: LogRequest, kind: TaskKind) {
        self.log_requests.send(request).expect("self.shared holds the receiver");
        self.submit_task(kind);
    }

    /// The status reports a failure.
    fn submit_task(&mut self, kind: TaskKind) {
        let result = self.executor.submit_task(StoreTask::new(self.shared.clone(), kind));
        let _ = self.shared.record_failure(result.map_err(StoreError::from));
    }

    /// Returns whether the current generation has reached `factor` times one of its limits.
    fn exceeds_limits(&self, factor: usize) -> bool {
        self.generation_bytes >= factor * MAX_GENERATION_BYTES
            || self.layers.lock().active.memory_bytes() >= factor * MAX_MEMTABLE_BYTES
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.is_closing.store(true, Ordering::Relaxed);
        self.submit_task(TaskKind::Log);
    }
}
