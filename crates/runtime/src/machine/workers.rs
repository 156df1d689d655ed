//! Work that would delay a step, and therefore runs beside the machine.
//!
//! A machine starts a task and keeps its handle. A step follows each completion, so the machine
//! looks for results in `flush` and needs no timer. Tasks complete in any order.

use std::sync::{Arc, Mutex, PoisonError};

use crate::scheduling::Cost;

/// The function of a started task, which the driver or the simulator must call.
pub type WorkItem = Box<dyn FnOnce() + Send>;

pub struct Workers {
    /// [`Workers::MAX_INLINE_COST`], except in simulations.
    pub max_inline_cost: Cost,
    started_items: Vec<WorkItem>,
}

/// The result of a task, once it has completed. Dropping it cancels a task that has not begun.
#[must_use]
pub struct WorkerTask<T>(Arc<Mutex<Option<T>>>);

impl Workers {
    /// Cheaper work takes less time than two thread switches and another step.
    pub const MAX_INLINE_COST: Cost = Cost::of_bytes(128 << 10);

    /// Runs `compute` on a worker, or before this call returns if its `cost` is low.
    pub fn start_computation<T: Send + 'static>(
        &mut self,
        cost: Cost,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> WorkerTask<T> {
        if cost <= self.max_inline_cost {
            return WorkerTask(Arc::new(Some(compute()).into()));
        }
        self.start_blocking_call(compute)
    }

    /// Runs `call` on a worker. It can begin before the writes of this step are durable.
    pub fn start_blocking_call<T: Send + 'static>(
        &mut self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> WorkerTask<T> {
        let task = WorkerTask(Arc::default());
        let slot = Arc::downgrade(&task.0);
        self.started_items.push(Box::new(move || {
            if let Some(slot) = slot.upgrade() {
                let result = call();
                *slot.lock().unwrap_or_else(PoisonError::into_inner) = Some(result);
            }
        }));
        task
    }

    /// Returns the tasks that were started since the previous call.
    pub fn take_started_items(&mut self) -> Vec<WorkItem> {
        std::mem::take(&mut self.started_items)
    }
}

impl Default for Workers {
    fn default() -> Self {
        Self { max_inline_cost: Self::MAX_INLINE_COST, started_items: Vec::new() }
    }
}

impl<T> WorkerTask<T> {
    /// Returns the result once.
    pub fn take_result(&mut self) -> Option<T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}
