//! Runs a machine's worker tasks on a bounded number of threads, in the order of their starts.

use std::collections::VecDeque;
use std::future::pending;

use tokio::task::{JoinError, JoinSet};

use crate::machine::WorkItem;

pub(super) struct WorkerPool {
    max_running_count: usize,
    running_items: JoinSet<()>,
    queued_items: VecDeque<WorkItem>,
    /// Whether a task has completed since the start of the previous step.
    has_completion: bool,
}

impl WorkerPool {
    pub fn new() -> Self {
        // One more than the cores, so that a task that waits for the disk leaves none idle.
        let max_running_count = std::thread::available_parallelism().map_or(1, usize::from) + 1;
        let (running_items, queued_items, has_completion) = Default::default();
        Self { max_running_count, running_items, queued_items, has_completion }
    }

    pub fn submit_items(&mut self, items: Vec<WorkItem>) {
        self.queued_items.extend(items);
        self.start_queued_items();
    }

    pub fn has_completion(&self) -> bool {
        self.has_completion
    }

    /// Returns whether a task has completed since the previous call.
    pub fn take_completions(&mut self) -> bool {
        while let Some(result) = self.running_items.try_join_next() {
            self.record_completion(result);
        }
        std::mem::take(&mut self.has_completion)
    }

    /// It is cancel safe.
    pub async fn wait_for_completion(&mut self) {
        match self.running_items.join_next().await {
            Some(result) => self.record_completion(result),
            None => pending().await,
        }
    }

    fn record_completion(&mut self, result: Result<(), JoinError>) {
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        self.has_completion = true;
        self.start_queued_items();
    }

    fn start_queued_items(&mut self) {
        while self.running_items.len() < self.max_running_count
            && let Some(item) = self.queued_items.pop_front()
        {
            self.running_items.spawn_blocking(item);
        }
    }
}
