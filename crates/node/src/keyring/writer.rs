//! Writes to the keyring on a worker thread, one batch at a time, so that its sync delays no step.

use std::sync::Arc;

use zoweave_protocol::{AgentId, RotationSecret};
use zoweave_runtime::RequestId;
use zoweave_runtime::machine::WorkerTask;
use zoweave_runtime::store::CommitNumber;

use super::{JournalEntry, KeyringError, KeyringStorage};
use crate::Context;
use crate::replication::request_replicated_commit;

/// What continues once a write has finished.
#[derive(Debug, Clone, Copy)]
pub enum WriteOwner {
    Agent(AgentId),
    Request(RequestId),
    /// Nothing waits for the write.
    Background,
}

#[derive(Default)]
pub(crate) struct WriteBatch {
    pub owners: Vec<WriteOwner>,
    pub entries: Vec<JournalEntry>,
    pub secrets: Vec<RotationSecret>,
}

type FinishedBatch = (WriteBatch, Result<(), KeyringError>);

#[derive(Default)]
pub(crate) struct KeyringWriter {
    queued: WriteBatch,
    running: Option<WorkerTask<FinishedBatch>>,
    /// A written batch, and the commit with which the standbys have it too. An event that was signed
    /// earlier could differ from the one that a standby signs after a takeover.
    replicating: Option<(FinishedBatch, CommitNumber)>,
}

impl KeyringWriter {
    /// Returns the next batch, for `owner` to add to.
    pub fn join_batch(&mut self, owner: WriteOwner) -> &mut WriteBatch {
        self.queued.owners.push(owner);
        &mut self.queued
    }

    /// Starts the next batch if none is running. Returns the batch that has just finished.
    pub fn flush(
        &mut self,
        context: &mut Context,
        storage: &Arc<dyn KeyringStorage>,
    ) -> Option<FinishedBatch> {
        let mut finished = match &mut self.running {
            Some(task) => Some(task.take_result()?),
            None => None,
        };
        self.running = None;
        if let Some(batch) = finished.take_if(|_| context.config.replica.is_some()) {
            self.replicating = Some((batch, request_replicated_commit(context.io)));
        }
        match self.replicating {
            Some((_, commit)) if !context.io.is_durable(commit) => {
                context.io.request_step_after(commit);
                return None;
            }
            _ => finished = finished.or(self.replicating.take().map(|(batch, _)| batch)),
        }
        self.running = (!self.queued.owners.is_empty()).then(|| {
            let (batch, storage) = (std::mem::take(&mut self.queued), storage.clone());
            context.io.workers.start_blocking_call(move || {
                let result = batch.write_to(&*storage);
                (batch, result)
            })
        });
        finished
    }
}

impl WriteBatch {
    /// The journal comes last, so that after an error no event of `entries` is recorded.
    fn write_to(&self, storage: &dyn KeyringStorage) -> Result<(), KeyringError> {
        self.secrets.iter().try_for_each(|secret| storage.append_secret(secret))?;
        if self.entries.is_empty() { Ok(()) } else { storage.append_journal(&self.entries) }
    }
}
