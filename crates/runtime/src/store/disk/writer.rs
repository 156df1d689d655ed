//! Group commit: one thread writes all batches that queued up during the previous sync.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::mpsc::{self, TryRecvError};
use std::thread::JoinHandle;
use std::time::Duration;

use tokio::sync::watch;

use super::database::Database;
use crate::store::{Batch, CommitNumber, StoreError, Write};

const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Default)]
pub struct WriterStatus {
    pub durable_commit: CommitNumber,
    /// The writer retries after [`StoreError::DiskFull`]. Any other error is final.
    pub error: Option<StoreError>,
    durable_bytes: usize,
}

/// Dropping it writes the submitted batches and releases the directory lock.
pub struct Writer {
    buffered_batches: Vec<Batch>,
    total_bytes: usize,
    status: watch::Receiver<WriterStatus>,
    /// `None` only during drop.
    thread: Option<(mpsc::Sender<Vec<Batch>>, JoinHandle<()>)>,
    _directory_lock: File,
}

impl Writer {
    pub(super) fn start(database: Database, directory_lock: File) -> Result<Self, StoreError> {
        let (batch_sender, batch_receiver) = mpsc::channel();
        let (status_sender, status) = watch::channel(WriterStatus::default());
        let thread = std::thread::Builder::new()
            .name("store-writer".to_owned())
            .spawn(move || write_batches(database, &batch_receiver, &status_sender))?;
        Ok(Self {
            buffered_batches: Vec::new(),
            total_bytes: 0,
            status,
            thread: Some((batch_sender, thread)),
            _directory_lock: directory_lock,
        })
    }

    /// Buffers `batch` until the next [`Writer::start_sync`].
    pub fn append(&mut self, batch: Batch) {
        self.total_bytes += compute_batch_size(&batch);
        self.buffered_batches.push(batch);
    }

    /// Starts making the buffered batches durable. The status reports the result.
    pub fn start_sync(&mut self) {
        if let Some((sender, _)) = &self.thread
            && !self.buffered_batches.is_empty()
        {
            // The thread ends early only after an error, which the status reports.
            let _ = sender.send(std::mem::take(&mut self.buffered_batches));
        }
    }

    /// Makes every appended batch durable.
    pub async fn sync(&mut self) -> Result<(), StoreError> {
        self.start_sync();
        let is_done = |status: &WriterStatus| {
            status.durable_bytes == self.total_bytes || status.error.is_some()
        };
        match self.status.wait_for(is_done).await {
            Ok(status) => status.error.clone().map_or(Ok(()), Err),
            Err(_) => Err(StoreError::Io { detail: "the writer thread panicked".to_owned() }),
        }
    }

    /// Returns whether `commit` needs another [`Writer::start_sync`] to become durable.
    pub fn is_buffered(&self, commit: CommitNumber) -> bool {
        self.buffered_batches.first().is_some_and(|batch| batch.commit <= commit)
    }

    /// Returns the size of the batches that are appended but not durable.
    pub fn backlog_bytes(&self) -> usize {
        self.total_bytes - self.status.borrow().durable_bytes
    }

    pub fn subscribe(&self) -> watch::Receiver<WriterStatus> {
        self.status.clone()
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

fn write_batches(
    mut database: Database,
    receiver: &mpsc::Receiver<Vec<Batch>>,
    status: &watch::Sender<WriterStatus>,
) {
    while let Ok(mut batches) = receiver.recv() {
        batches.extend(receiver.try_iter().flatten());
        while let Err(error) = commit_batches(&mut database, &batches) {
            status.send_modify(|status| status.error = Some(error.clone()));
            if error != StoreError::DiskFull {
                return;
            }
            std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
            match receiver.try_recv() {
                Ok(more) => batches.extend(more.into_iter().chain(receiver.try_iter().flatten())),
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return,
            }
        }
        status.send_modify(|status| {
            status.error = None;
            for batch in &batches {
                status.durable_commit = batch.commit;
                status.durable_bytes += compute_batch_size(batch);
            }
        });
    }
}

fn commit_batches(database: &mut Database, batches: &[Batch]) -> Result<(), StoreError> {
    let mut latest_writes = BTreeMap::new();
    for write in batches.iter().flat_map(|batch| &batch.writes) {
        latest_writes.insert(&write.key, write);
    }
    database.commit(latest_writes.into_values().cloned())
}

fn compute_batch_size(batch: &Batch) -> usize {
    let compute_size =
        |write: &Write| write.key.len() + write.value.as_ref().map_or(0, |value| value.len());
    batch.writes.iter().map(compute_size).sum()
}
