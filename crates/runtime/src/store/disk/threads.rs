//! The store's background threads.
//!
//! The log thread performs group commits: each sync covers all batches that queued up during the
//! previous one. The checkpoint thread turns a finished generation into a run. Each compaction has
//! a thread of its own, so that a long one delays neither checkpoints nor the merges of newer runs.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{Builder, JoinHandle, Scope};
use std::time::Duration;

use tokio::sync::watch;

use super::compaction::{Compaction, select_run_count, write_memtable};
use super::directory::DataDirectory;
use super::log::{Generation, LogFile};
use super::memtable::Memtable;
use super::segment::{Pointer, Segment, SegmentWriter};
use super::tree::Tree;
use crate::store::{Batch, CommitNumber, StoreError, Write};

const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Checkpoints wait for the compactions at this many runs, which bounds the cost of a read.
const MAX_RUN_COUNT: usize = 48;
const POISON_MESSAGE: &str = "no store thread panics";

pub enum LogRequest {
    Append(Vec<Batch>),
    /// Starts the next generation, and then the checkpoint of the current one.
    Rotate(Checkpoint),
}

pub enum CheckpointRequest {
    Write(Checkpoint),
    /// Drops a memtable or closes deleted segments, which takes too long for the machine's thread.
    Drop(Box<dyn Send>),
}

pub struct Checkpoint {
    pub generation: Generation,
    pub memtable: Arc<Memtable>,
}

#[derive(Debug, Clone, Default)]
pub struct WriterStatus {
    pub durable_commit: CommitNumber,
    pub(super) durable_bytes: usize,
    /// The tree that the manifest describes.
    pub(super) tree: Arc<Tree>,
    final_error: Option<StoreError>,
    /// How many threads wait for disk space.
    blocked_thread_count: usize,
}

impl WriterStatus {
    /// The threads retry after [`StoreError::DiskFull`]. Any other error is final.
    pub fn error(&self) -> Option<&StoreError> {
        let is_blocked = self.blocked_thread_count > 0;
        self.final_error.as_ref().or(is_blocked.then_some(&StoreError::DiskFull))
    }
}

/// Dropping it cancels the compactions and completes the queued requests, unless the disk is full.
/// A thread ends early only after an error, which the status reports, so senders ignore a failure.
pub struct StoreThreads {
    pub log_requests: Sender<LogRequest>,
    pub checkpoint_requests: Sender<CheckpointRequest>,
    /// Declared last, since the threads end only after the senders are dropped.
    handles: ThreadHandles,
}

struct ThreadHandles {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    directory: DataDirectory,
    status: watch::Sender<WriterStatus>,
    is_closing: AtomicBool,
    next_segment_number: AtomicU64,
    /// The newest run of each compaction in progress. The lock also orders changes of the tree.
    compacting_runs: Mutex<Vec<Pointer>>,
    compaction_finished: Condvar,
}

impl StoreThreads {
    pub fn start(directory: DataDirectory, log: LogFile, tree: Tree) -> Result<Self, StoreError> {
        let next_segment_number = tree.segments.keys().next_back().map_or(0, |number| number + 1);
        let shared = Arc::new(Shared {
            directory,
            status: watch::Sender::new(WriterStatus { tree: Arc::new(tree), ..Default::default() }),
            is_closing: AtomicBool::new(false),
            next_segment_number: next_segment_number.into(),
            compacting_runs: Mutex::default(),
            compaction_finished: Condvar::new(),
        });
        let (log_requests, log_receiver) = mpsc::channel();
        let (checkpoint_requests, checkpoint_receiver) = mpsc::channel();
        let checkpoints = checkpoint_requests.clone();
        let threads = vec![
            shared.spawn_thread("store-log", move |shared| {
                shared.write_log(log, &log_receiver, &checkpoints)
            })?,
            shared.spawn_thread("store-checkpoint", move |shared| {
                std::thread::scope(|scope| shared.write_checkpoints(scope, checkpoint_receiver))
            })?,
        ];
        Ok(Self { log_requests, checkpoint_requests, handles: ThreadHandles { shared, threads } })
    }

    pub fn subscribe(&self) -> watch::Receiver<WriterStatus> {
        self.handles.shared.status.subscribe()
    }
}

impl Drop for ThreadHandles {
    fn drop(&mut self) {
        self.shared.is_closing.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

impl Shared {
    fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        run: impl FnOnce(&Self) -> Result<(), StoreError> + Send + 'static,
    ) -> std::io::Result<JoinHandle<()>> {
        let shared = self.clone();
        Builder::new().name(name.to_owned()).spawn(move || shared.report_failure(run(&shared)))
    }

    fn write_log(
        &self,
        mut log: LogFile,
        requests: &Receiver<LogRequest>,
        checkpoints: &Sender<CheckpointRequest>,
    ) -> Result<(), StoreError> {
        for first_request in requests {
            let (mut batches, mut rotation) = (Vec::new(), None);
            for request in std::iter::once(first_request).chain(requests.try_iter()) {
                match request {
                    LogRequest::Append(mut more) => batches.append(&mut more),
                    LogRequest::Rotate(checkpoint) => {
                        rotation = Some(checkpoint);
                        break;
                    }
                }
            }
            if let Some(last_batch) = batches.last() {
                let writes = batches.iter().flat_map(|batch| &batch.writes);
                self.retry_while_full(|| log.append(writes.clone()))?;
                let byte_count: usize = writes.map(Write::compute_size).sum();
                self.status.send_modify(|status| {
                    status.durable_commit = last_batch.commit;
                    status.durable_bytes += byte_count;
                });
            }
            if let Some(checkpoint) = rotation {
                let generation = checkpoint.generation + 1;
                let path = self.directory.get_log_path(generation);
                log =
                    self.retry_while_full(|| LogFile::reuse(&path, generation, log.position()))?;
                let _ = checkpoints.send(CheckpointRequest::Write(checkpoint));
            }
        }
        log.update_header()
    }

    fn write_checkpoints<'a>(
        &'a self,
        scope: &'a Scope<'a, '_>,
        requests: Receiver<CheckpointRequest>,
    ) -> Result<(), StoreError> {
        for request in requests {
            match request {
                CheckpointRequest::Write(checkpoint) => self.write_checkpoint(&checkpoint)?,
                CheckpointRequest::Drop(garbage) => drop(garbage),
            }
            // The writer drops each replaced tree, so this also follows each compaction.
            if let Some(compaction) = self.select_compaction() {
                Builder::new().name("store-compaction".to_owned()).spawn_scoped(
                    scope,
                    move || {
                        self.report_failure(self.run_compaction(&compaction));
                    },
                )?;
            }
        }
        Ok(())
    }

    fn write_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), StoreError> {
        let run = self.retry_while_full(|| {
            write_memtable(self.get_tree(), &checkpoint.memtable, self.create_segment()?)
        })?;
        let must_wait = |compacting_runs: &mut Vec<Pointer>| {
            !compacting_runs.is_empty() && self.get_tree().runs.len() >= MAX_RUN_COUNT
        };
        let guard = self.compaction_finished.wait_while(self.lock_tree(), must_wait);
        self.update_tree(&guard.expect(POISON_MESSAGE), |tree| {
            tree.generation = checkpoint.generation;
            tree.replace_runs(0..0, run)
        })
    }

    fn select_compaction(&self) -> Option<Compaction> {
        let (mut compacting_runs, tree) = (self.lock_tree(), self.get_tree());
        let candidates = tree.runs.iter().take_while(|(run, _)| !compacting_runs.contains(run));
        let free_bytes = self.directory.measure_free_bytes();
        let run_count = select_run_count(&tree, candidates.count(), free_bytes)?;
        compacting_runs.push(tree.runs[0].0);
        Some(Compaction::new(tree, run_count))
    }

    fn run_compaction(&self, compaction: &Compaction) -> Result<(), StoreError> {
        let (newest_input, _) = compaction.tree.runs[0];
        let result = (self.create_segment())
            .and_then(|segment| compaction.merge_runs(segment, &self.is_closing));
        let mut compacting_runs = self.lock_tree();
        compacting_runs.retain(|run| *run != newest_input);
        self.compaction_finished.notify_all();
        match result {
            Ok(run) => self.update_tree(&compacting_runs, |tree| {
                let start = tree.runs.iter().position(|(run, _)| *run == newest_input);
                let start = start.expect("a run belongs to one compaction");
                tree.replace_runs(start..start + compaction.run_count, run)
            }),
            // The output is deleted, and the next checkpoint tries again.
            Err(StoreError::DiskFull) => Ok(()),
            Err(_) if self.is_closing.load(Ordering::Relaxed) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// `update` returns the segments that it frees. A crash leaves the old or the new manifest, with
    /// all its segments and possibly others, which the next start deletes.
    fn update_tree(
        &self,
        _guard: &MutexGuard<Vec<Pointer>>,
        update: impl FnOnce(&mut Tree) -> Vec<Arc<Segment>>,
    ) -> Result<(), StoreError> {
        // After a failed write of the manifest, its contents are unknown.
        self.status.borrow().final_error.clone().map_or(Ok(()), Err)?;
        let mut tree = Tree::clone(&self.get_tree());
        let unused_segments = update(&mut tree);
        self.retry_while_full(|| tree.write_manifest(&self.directory))?;
        unused_segments.iter().try_for_each(|segment| std::fs::remove_file(&segment.path))?;
        self.status.send_modify(|status| status.tree = Arc::new(tree));
        Ok(())
    }

    fn lock_tree(&self) -> MutexGuard<'_, Vec<Pointer>> {
        self.compacting_runs.lock().expect(POISON_MESSAGE)
    }

    fn get_tree(&self) -> Arc<Tree> {
        self.status.borrow().tree.clone()
    }

    fn create_segment(&self) -> Result<SegmentWriter, StoreError> {
        let number = self.next_segment_number.fetch_add(1, Ordering::Relaxed);
        SegmentWriter::create(&self.directory, number)
    }

    /// Repeats `operation` while the disk is full, and publishes its errors.
    fn retry_while_full<T>(
        &self,
        mut operation: impl FnMut() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut result = operation();
        if let Err(StoreError::DiskFull) = result {
            self.status.send_modify(|status| status.blocked_thread_count += 1);
            while let Err(StoreError::DiskFull) = result
                && !self.is_closing.load(Ordering::Relaxed)
            {
                std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
                result = operation();
            }
            self.status.send_modify(|status| status.blocked_thread_count -= 1);
        }
        result.inspect_err(|error| self.report_failure(Err(error.clone())))
    }

    fn report_failure(&self, result: Result<(), StoreError>) {
        if let Err(error) = result {
            self.status.send_modify(|status| _ = status.final_error.get_or_insert(error));
        }
    }
}
