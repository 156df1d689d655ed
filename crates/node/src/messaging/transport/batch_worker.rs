//! Processes one batch at a time on a worker, with a sealer or an opener whose caches stay warm.

use zoweave_runtime::machine::{WorkerTask, Workers};
use zoweave_runtime::scheduling::Cost;

/// The state `S` moves to the worker with each batch, and returns with the result `R`. The machine
/// uses a second one meanwhile, so it never waits for a lock.
pub struct BatchWorker<S, R> {
    pub state: S,
    /// The second state while no task runs.
    spare_state: S,
    task: Option<WorkerTask<(S, R)>>,
    is_task_state_discarded: bool,
}

impl<S: Default, R> Default for BatchWorker<S, R> {
    fn default() -> Self {
        let (state, spare_state, task, is_task_state_discarded) = Default::default();
        Self { state, spare_state, task, is_task_state_discarded }
    }
}

impl<S: Default + Send + 'static, R: Send + 'static> BatchWorker<S, R> {
    pub fn is_running(&self) -> bool {
        self.task.is_some()
    }

    pub fn start_batch(
        &mut self,
        workers: &mut Workers,
        cost: Cost,
        process: impl FnOnce(&mut S) -> R + Send + 'static,
    ) {
        assert!(!self.is_running(), "the previous batch's result was not taken");
        let mut state = std::mem::replace(&mut self.state, std::mem::take(&mut self.spare_state));
        self.is_task_state_discarded = false;
        self.task = Some(workers.start_computation(cost, move || {
            let result = process(&mut state);
            (state, result)
        }));
    }

    pub fn take_result(&mut self) -> Option<R> {
        let (state, result) = self.task.as_mut()?.take_result()?;
        self.task = None;
        if !self.is_task_state_discarded {
            self.spare_state = std::mem::replace(&mut self.state, state);
        }
        Some(result)
    }

    /// Replaces both states with new ones. A running task's is dropped when the task ends.
    pub fn discard_states(&mut self) {
        (self.state, self.spare_state) = Default::default();
        self.is_task_state_discarded = true;
    }

    /// The states that no task holds.
    pub fn states(&self) -> [&S; 2] {
        [&self.state, &self.spare_state]
    }

    pub fn states_mut(&mut self) -> [&mut S; 2] {
        [&mut self.state, &mut self.spare_state]
    }
}

/// Returns the cost of sealing or opening one envelope of a batch.
pub fn estimate_envelope_cost(size_bytes: usize) -> Cost {
    Cost::of_rows(1) + Cost::of_bytes(size_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_batch(
        worker: &mut BatchWorker<Vec<u8>, ()>,
        run_meanwhile: fn(&mut BatchWorker<Vec<u8>, ()>),
    ) {
        let mut workers = Workers::default();
        worker.start_batch(&mut workers, Cost::of_bytes(1 << 20), |state| state.push(1));
        run_meanwhile(worker);
        assert_eq!(worker.take_result(), None);
        workers.take_started_items().into_iter().for_each(|run_item| run_item());
        assert_eq!(worker.take_result(), Some(()));
    }

    #[test]
    fn both_states_outlast_their_batches() {
        let mut worker = BatchWorker::default();
        (0..2).for_each(|_| run_batch(&mut worker, |worker| worker.state.push(2)));
        assert_eq!(worker.states(), [&[1, 1], &[2, 2]]);
    }

    #[test]
    fn discarded_state_does_not_return_from_the_worker() {
        let mut worker = BatchWorker::default();
        run_batch(&mut worker, |worker| worker.state.push(2));
        run_batch(&mut worker, BatchWorker::discard_states);
        assert!(worker.states().into_iter().all(Vec::is_empty));
    }
}
