//! The connector's memory of A2A tasks: which have an open carrier, and how they ended.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::oneshot;
use zoweave_types::collections::Cache;

use super::failure::FailedTask;

/// Clients need not ask for their tasks' results, so this bounds the open carriers, far below the
/// node's limit of open tasks. A forgotten task continues, but a restore no longer fails it.
const TASK_CAPACITY: usize = 32_768;

pub(super) struct TaskRegistry(Mutex<Tasks>);

struct Tasks {
    /// Dropping a sender closes the task's carrier.
    unfinished: Cache<String, oneshot::Sender<()>>,
    ended_by_agent: Cache<String, ()>,
    failed: Cache<String, FailedTask>,
}

impl Default for TaskRegistry {
    fn default() -> Self {
        Self(Mutex::new(Tasks {
            unfinished: Cache::new(TASK_CAPACITY),
            ended_by_agent: Cache::new(TASK_CAPACITY),
            failed: Cache::new(TASK_CAPACITY),
        }))
    }
}

impl TaskRegistry {
    /// Replaces the task's carrier. The receiver completes once the new one is no longer needed.
    pub fn register_carrier(&self, task_id: &String) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut tasks = self.lock_tasks();
        tasks.unfinished.remove(task_id);
        if tasks.ended_by_agent.get(task_id).is_none() {
            tasks.unfinished.insert(task_id.clone(), sender);
        }
        receiver
    }

    pub fn record_end(&self, task_id: &String) {
        let mut tasks = self.lock_tasks();
        tasks.unfinished.remove(task_id);
        tasks.ended_by_agent.insert(task_id.clone(), ());
    }

    /// Returns whether `task` is the first ending recorded for its id. Only that one counts.
    pub fn record_failure(&self, task: FailedTask) -> bool {
        let mut tasks = self.lock_tasks();
        tasks.unfinished.remove(&task.id);
        let is_first =
            tasks.ended_by_agent.get(&task.id).is_none() && tasks.failed.get(&task.id).is_none();
        if is_first {
            tasks.failed.insert(task.id.clone(), task);
        }
        is_first
    }

    pub fn get_failed_task(&self, task_id: &String) -> Option<FailedTask> {
        self.lock_tasks().failed.get(task_id).cloned()
    }

    fn lock_tasks(&self) -> MutexGuard<'_, Tasks> {
        self.0.lock().expect("the mutex is not poisoned")
    }
}
