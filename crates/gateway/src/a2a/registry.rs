//! The connector's memory of A2A tasks: which have an open carrier, and how they ended.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::oneshot;
use zoweave_client::Task;
use zoweave_client::types::Digest;
use zoweave_types::collections::Cache;

use super::failure::{FailedTask, extract_task_failure};
use super::rpc::TaskSnapshot;

/// Clients need not ask for their tasks' results, so this bounds the open carriers, far below the
/// node's limit of open tasks. A forgotten task continues, but a restore no longer fails it.
const TASK_CAPACITY: usize = 32_768;

pub(super) struct TaskRegistry(Mutex<Tasks>);

struct Tasks {
    unfinished: Cache<String, OpenCarrier>,
    ended_by_agent: Cache<String, ()>,
    failed: Cache<String, FailedTask>,
}

struct OpenCarrier {
    carrier: Task,
    credentials: Digest,
    /// Dropping it closes the carrier.
    _close_sender: oneshot::Sender<()>,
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
    pub fn register_carrier(
        &self,
        task_id: &String,
        carrier: Task,
        credentials: Digest,
    ) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut tasks = self.lock_tasks();
        tasks.unfinished.remove(task_id);
        if tasks.ended_by_agent.get(task_id).is_none() {
            tasks.unfinished.insert(
                task_id.clone(),
                OpenCarrier { carrier, credentials, _close_sender: sender },
            );
        }
        receiver
    }

    /// Records that the agent has ended `task`, unless its carrier failed first. The exposer
    /// cancels such a task, and that state can arrive before the carrier's own event.
    pub async fn record_end(&self, task: &TaskSnapshot) {
        let open_carrier = (self.lock_tasks().unfinished.get(&task.id))
            .map(|open_carrier| (open_carrier.carrier.clone(), open_carrier.credentials));
        if let Some((carrier, credentials)) = open_carrier
            && let Some(failure) = extract_task_failure(carrier.check_failure().await)
        {
            self.record_failure(FailedTask::new(task.clone(), failure, credentials));
        }
        let mut tasks = self.lock_tasks();
        tasks.unfinished.remove(&task.id);
        tasks.ended_by_agent.insert(task.id.clone(), ());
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
