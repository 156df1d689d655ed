//! The store's two background threads.
//!
//! The log thread performs group commits: each sync covers all batches that queued up during the
//! previous one. The checkpoint thread moves a finished generation into the database.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::sync::watch;

use super::database::Database;
use super::directory::DataDirectory;
use super::log::{Generation, LogFile, compute_write_size};
use super::memtable::Memtable;
use crate::store::{Batch, CommitNumber, StoreError};

const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub enum LogRequest {
    Append(Vec<Batch>),
    /// Starts the next generation, and then the checkpoint of the current one.
    Rotate(Checkpoint),
}

pub struct Checkpoint {
    pub generation: Generation,
    pub memtable: Arc<Memtable>,
}

#[derive(Debug, Clone, Default)]
pub struct WriterStatus {
    pub durable_commit: CommitNumber,
    pub(super) durable_bytes: usize,
    pub(super) checkpointed_generation: Generation,
    /// Indexed by [`ThreadRole`].
    errors: [Option<StoreError>; 2],
}

impl WriterStatus {
    /// The threads retry after [`StoreError::DiskFull`]. Any other error is final.
    pub fn error(&self) -> Option<&StoreError> {
        self.errors.iter().flatten().max_by_key(|error| **error != StoreError::DiskFull)
    }
}

#[derive(Clone, Copy)]
enum ThreadRole {
    Log,
    Checkpoint,
}

/// Dropping it completes the queued requests, unless the disk is full.
pub struct StoreThreads {
    /// `None` only during drop.
    requests: Option<Sender<LogRequest>>,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Result<(), StoreError>>>,
}

struct Shared {
    status: watch::Sender<WriterStatus>,
    is_closing: AtomicBool,
}

impl StoreThreads {
    /// `unfinished` is a checkpoint that the previous process started.
    pub fn start(
        directory: DataDirectory,
        log: LogFile,
        database: Database,
        unfinished: Option<Checkpoint>,
    ) -> Result<Self, StoreError> {
        let checkpointed_generation = database.read_generation()?;
        let status =
            watch::Sender::new(WriterStatus { checkpointed_generation, ..Default::default() });
        let shared = Arc::new(Shared { status, is_closing: AtomicBool::new(false) });
        let (request_sender, requests) = mpsc::channel();
        let (checkpoint_sender, checkpoints) = mpsc::channel();

        let (log_shared, checkpoint_shared) = (shared.clone(), shared.clone());
        let log_thread =
            (std::thread::Builder::new().name("store-log".to_owned())).spawn(move || {
                write_log(&log_shared, &directory, log, &requests, &checkpoint_sender)
            })?;
        let checkpoints = unfinished.into_iter().chain(checkpoints);
        let checkpoint_thread =
            (std::thread::Builder::new().name("store-checkpoint".to_owned()))
                .spawn(move || write_checkpoints(&checkpoint_shared, database, checkpoints))?;
        Ok(Self {
            requests: Some(request_sender),
            shared,
            threads: vec![log_thread, checkpoint_thread],
        })
    }

    pub fn send_request(&self, request: LogRequest) {
        // The log thread ends early only after an error, which the status reports.
        let _ = self.requests.as_ref().map(|requests| requests.send(request));
    }

    pub fn subscribe(&self) -> watch::Receiver<WriterStatus> {
        self.shared.status.subscribe()
    }
}

impl Drop for StoreThreads {
    fn drop(&mut self) {
        self.shared.is_closing.store(true, Ordering::Relaxed);
        self.requests = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

impl Shared {
    /// Repeats `operation` while the disk is full, and publishes its errors.
    fn retry_while_full<T>(
        &self,
        role: ThreadRole,
        mut operation: impl FnMut() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        loop {
            let result = operation();
            let error = result.as_ref().err().cloned();
            self.status.send_if_modified(|status| {
                std::mem::replace(&mut status.errors[role as usize], error.clone()) != error
            });
            if error != Some(StoreError::DiskFull) || self.is_closing.load(Ordering::Relaxed) {
                return result;
            }
            std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
        }
    }
}

fn write_log(
    shared: &Shared,
    directory: &DataDirectory,
    mut log: LogFile,
    requests: &Receiver<LogRequest>,
    checkpoints: &Sender<Checkpoint>,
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
            shared.retry_while_full(ThreadRole::Log, || log.append(writes.clone()))?;
            let byte_count: usize = writes.map(compute_write_size).sum();
            shared.status.send_modify(|status| {
                status.durable_commit = last_batch.commit;
                status.durable_bytes += byte_count;
            });
        }
        if let Some(checkpoint) = rotation {
            let generation = checkpoint.generation + 1;
            let (path, expected_bytes) = (directory.get_log_path(generation), log.position());
            log = shared.retry_while_full(ThreadRole::Log, || {
                LogFile::reuse(&path, generation, expected_bytes)
            })?;
            let _ = checkpoints.send(checkpoint);
        }
    }
    Ok(())
}

fn write_checkpoints(
    shared: &Shared,
    mut database: Database,
    checkpoints: impl Iterator<Item = Checkpoint>,
) -> Result<(), StoreError> {
    for Checkpoint { generation, memtable } in checkpoints {
        shared.retry_while_full(ThreadRole::Checkpoint, || {
            database.commit(generation, memtable.iterate_writes())
        })?;
        shared.status.send_modify(|status| status.checkpointed_generation = generation);
        // `memtable` lives through this call, so this thread usually frees it, not the machine's.
        shared.retry_while_full(ThreadRole::Checkpoint, || database.truncate_wal())?;
    }
    Ok(())
}
