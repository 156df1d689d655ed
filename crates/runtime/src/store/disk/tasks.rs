//! The store's file writes, as tasks that run beside the machine in any order.
//!
//! A log task performs group commits: each sync covers all batches that queued up during the
//! previous one. A checkpoint turns a finished generation into a run, and a compaction merges runs.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;

use super::compaction::{Compaction, write_memtable};
use super::directory::DataDirectory;
use super::log::{Generation, LogFile, Marker};
use super::memtable::Memtable;
use super::segment::{Pointer, Segment};
use super::tree::Tree;
use crate::store::{Batch, CommitNumber, StoreError};

const POISON_MESSAGE: &str = "no store task panics";

/// Runs a writer's tasks: on threads in a server, and in a seeded order in the simulator.
pub trait Executor: Send {
    fn submit_task(&mut self, task: StoreTask) -> std::io::Result<()>;

    /// Returns the time since any fixed instant.
    fn read_clock(&self) -> Duration;
}

pub struct StoreTask {
    shared: Arc<SharedState>,
    kind: TaskKind,
    is_blocked: bool,
}

pub(super) enum TaskKind {
    /// Handles at least the oldest queued request.
    Log,
    /// As `Log`, for a small commit of a machine that has no other work.
    IdleLog,
    Checkpoint(Generation, Arc<Memtable>),
    Compaction(Option<Compaction>),
    /// Drops a memtable or deletes segments, which takes too long for the machine's thread.
    Release(Option<Box<dyn Send>>),
}

pub(super) enum LogRequest {
    Append(Vec<Batch>),
    /// Starts the next generation.
    Rotate,
}

#[derive(Debug, Clone, Default)]
pub struct WriterStatus {
    pub durable_commit: CommitNumber,
    pub(super) durable_bytes: usize,
    /// The latest generation whose header is durable.
    pub(super) log_generation: Generation,
    log_marker: Marker,
    pub(super) can_shrink_log: bool,
    /// The tree that the manifest describes.
    pub(super) tree: Arc<Tree>,
    /// The newest input of each running compaction.
    pub(super) compacting_runs: Vec<Pointer>,
    /// Grows whenever a task may have deleted segments.
    pub(super) release_count: u64,
    final_error: Option<StoreError>,
    /// How many tasks wait for disk space.
    blocked_task_count: usize,
}

pub(super) struct SharedState {
    pub directory: Arc<DataDirectory>,
    pub status: watch::Sender<WriterStatus>,
    /// Cancels the compactions, and the tasks that wait for disk space.
    pub is_closing: AtomicBool,
    log: Mutex<LogQueue>,
    /// Orders the changes of the tree.
    manifest_lock: Mutex<()>,
}

struct LogQueue {
    file: LogFile,
    requests: Receiver<LogRequest>,
    /// Taken from `requests`, and kept while the disk is full.
    batches: Vec<Batch>,
    must_rotate: bool,
}

impl WriterStatus {
    /// A task is repeated after [`StoreError::DiskFull`]. Any other error is final.
    pub fn error(&self) -> Option<&StoreError> {
        let is_blocked = self.blocked_task_count > 0;
        self.final_error.as_ref().or(is_blocked.then_some(&StoreError::DiskFull))
    }
}

impl StoreTask {
    pub(super) fn new(shared: Arc<SharedState>, kind: TaskKind) -> Self {
        Self { shared, kind, is_blocked: false }
    }

    /// Returns whether commits wait for it.
    pub fn is_log_task(&self) -> bool {
        matches!(self.kind, TaskKind::Log | TaskKind::IdleLog)
    }

    pub(super) fn may_run_inline(&self) -> bool {
        matches!(self.kind, TaskKind::IdleLog)
    }

    pub(super) fn is_release(&self) -> bool {
        matches!(self.kind, TaskKind::Release(_))
    }

    /// Returns false if the disk is full. The executor must then repeat the call later.
    pub fn try_complete(&mut self) -> bool {
        let shared = &*self.shared;
        let result = match &mut self.kind {
            TaskKind::Log | TaskKind::IdleLog => shared.write_log(),
            TaskKind::Checkpoint(generation, rows) => shared.write_checkpoint(*generation, rows),
            TaskKind::Compaction(compaction) => {
                shared.run_compaction(compaction.take().expect("a compaction is not repeated"))
            }
            TaskKind::Release(resources) => {
                *resources = None;
                shared.status.send_modify(|status| status.release_count += 1);
                Ok(())
            }
        };
        let is_blocked = shared.record_failure(result) == Err(StoreError::DiskFull);
        match (std::mem::replace(&mut self.is_blocked, is_blocked), is_blocked) {
            (false, true) => shared.status.send_modify(|status| status.blocked_task_count += 1),
            (true, false) => shared.status.send_modify(|status| status.blocked_task_count -= 1),
            _ => {}
        }
        !is_blocked || shared.is_closing.load(Ordering::Relaxed)
    }
}

impl SharedState {
    pub fn new(
        directory: Arc<DataDirectory>,
        tree: Arc<Tree>,
        file: LogFile,
        requests: Receiver<LogRequest>,
    ) -> Self {
        let status = WriterStatus {
            log_generation: file.generation(),
            log_marker: file.marker(),
            can_shrink_log: file.can_shrink(),
            tree,
            ..Default::default()
        };
        Self {
            directory,
            status: watch::Sender::new(status),
            is_closing: AtomicBool::new(false),
            log: Mutex::new(LogQueue { file, requests, batches: Vec::new(), must_rotate: false }),
            manifest_lock: Mutex::default(),
        }
    }

    /// Publishes a final error.
    pub fn record_failure(&self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        if let Err(error) = &result
            && *error != StoreError::DiskFull
        {
            self.status.send_modify(|status| _ = status.final_error.get_or_insert(error.clone()));
        }
        result
    }

    /// After a failed write the contents of a file are unknown, so no other write may follow it.
    fn write_exclusively<T>(
        &self,
        lock: &Mutex<T>,
        write: impl FnOnce(&mut T) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut guard = lock.lock().expect(POISON_MESSAGE);
        self.status.borrow().final_error.clone().map_or(Ok(()), Err)?;
        self.record_failure(write(&mut guard))
    }

    fn write_log(&self) -> Result<(), StoreError> {
        self.write_exclusively(&self.log, |log| {
            self.write_next_requests(log)?;
            if self.is_closing.load(Ordering::Relaxed) { log.file.update_header() } else { Ok(()) }
        })
    }

    fn write_next_requests(&self, log: &mut LogQueue) -> Result<(), StoreError> {
        while !log.must_rotate
            && let Ok(request) = log.requests.try_recv()
        {
            match request {
                LogRequest::Append(mut batches) => log.batches.append(&mut batches),
                LogRequest::Rotate => log.must_rotate = true,
            }
        }
        if let Some(last_batch) = log.batches.last() {
            log.file.append(&log.batches)?;
            let byte_count: usize = log.batches.iter().map(Batch::compute_size).sum();
            self.status.send_modify(|status| {
                status.durable_commit = last_batch.commit;
                status.durable_bytes += byte_count;
            });
            log.batches.clear();
        } else if log.must_rotate {
            log.file = log.file.start_next_generation(&self.directory)?;
            log.must_rotate = false;
            self.status.send_modify(|status| {
                status.log_generation = log.file.generation();
                status.log_marker = log.file.marker();
                status.can_shrink_log = log.file.can_shrink();
            });
        }
        Ok(())
    }

    fn write_checkpoint(&self, generation: Generation, rows: &Memtable) -> Result<(), StoreError> {
        let run = write_memtable(self.get_tree(), rows, &self.directory)?;
        // The log stays at `generation + 1` until this checkpoint has committed.
        let log_marker = Some(self.status.borrow().log_marker);
        self.update_tree(|tree| {
            (tree.generation, tree.log_marker) = (generation, log_marker);
            tree.replace_runs(0..0, run)
        })
    }

    fn run_compaction(&self, compaction: Compaction) -> Result<(), StoreError> {
        let newest_input = compaction.newest_input();
        let result = compaction.merge_runs(&self.directory, &self.is_closing).and_then(|run| {
            self.update_tree(|tree| {
                let start = tree.runs.iter().position(|(run, _)| *run == newest_input);
                let start = start.expect("a run belongs to one compaction");
                tree.replace_runs(start..start + compaction.run_count, run)
            })
        });
        drop(compaction);
        self.status.send_modify(|status| {
            status.compacting_runs.retain(|run| *run != newest_input);
            status.release_count += u64::from(result.is_ok());
        });
        match result {
            // The output is deleted, and the next checkpoint leads to another attempt.
            Err(StoreError::DiskFull) => Ok(()),
            Err(_) if self.is_closing.load(Ordering::Relaxed) => Ok(()),
            result => result,
        }
    }

    /// `update` returns the segments that it frees. A crash leaves the old or the new manifest, with
    /// all its segments and possibly others, which the next start deletes.
    fn update_tree(
        &self,
        update: impl FnOnce(&mut Tree) -> Vec<Arc<Segment>>,
    ) -> Result<(), StoreError> {
        self.write_exclusively(&self.manifest_lock, |()| {
            let mut tree = Tree::clone(&self.get_tree());
            let unused_segments = update(&mut tree);
            tree.write_manifest(&self.directory)?;
            unused_segments.into_iter().for_each(|segment| segment.set_listed(false));
            self.status.send_modify(|status| status.tree = Arc::new(tree));
            Ok(())
        })
    }

    fn get_tree(&self) -> Arc<Tree> {
        self.status.borrow().tree.clone()
    }
}
