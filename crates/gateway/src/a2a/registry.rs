//! The connector's memory of A2A tasks: which have an open carrier, and how they ended.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::oneshot;
use zoweave_client::Task;
use zoweave_client::types::Digest;
use zoweave_types::collections::Cache;

use super::failure::{Certainty, FailedTask, extract_task_failure};
use super::rpc::{Phase, TaskSnapshot};

/// Clients need not ask for their tasks' results, so this bounds the open carriers, far below the
/// node's limit of open tasks. A forgotten task continues, but a restore no longer fails it.
const TASK_CAPACITY: usize = 32_768;

pub(super) struct TaskRegistry(Mutex<Tasks>);

struct Tasks {
    /// The unfinished tasks to which this process has sent a message. Each has a marker.
    own: Cache<String, ()>,
    watched: Cache<String, OpenCarrier>,
    ended_by_agent: Cache<String, ()>,
    failed: Cache<String, FailedTask>,
    /// The id of the message that started each task.
    first_message_ids: Cache<String, String>,
}

struct OpenCarrier {
    carrier: Task,
    credentials: Digest,
    phase: Phase,
    /// Dropping it closes the carrier.
    _close_sender: oneshot::Sender<()>,
}

impl Default for TaskRegistry {
    fn default() -> Self {
        Self(Mutex::new(Tasks {
            own: Cache::new(TASK_CAPACITY),
            watched: Cache::new(TASK_CAPACITY),
            ended_by_agent: Cache::new(TASK_CAPACITY),
            failed: Cache::new(TASK_CAPACITY),
            first_message_ids: Cache::new(TASK_CAPACITY),
        }))
    }
}

impl TaskRegistry {
    /// Records that a message without a task id has yielded `task_id`, and forgets how an earlier task
    /// with that id ended. Returns false for a repeated `message_id`, which an agent may deduplicate.
    pub fn start_task(&self, task_id: &String, message_id: Option<&String>) -> bool {
        let mut tasks = self.lock_tasks();
        let earlier_id = tasks.first_message_ids.remove(task_id);
        if let Some(message_id) = message_id {
            tasks.first_message_ids.insert(task_id.clone(), message_id.clone());
            if earlier_id.as_ref() == Some(message_id) {
                return false;
            }
        }
        tasks.failed.remove(task_id);
        tasks.ended_by_agent.remove(task_id);
        true
    }

    /// Returns whether the task is unfinished, and so needs a marker.
    pub fn add_own_task(&self, task_id: &String) -> bool {
        let mut tasks = self.lock_tasks();
        let is_unfinished = !tasks.has_ended(task_id);
        if is_unfinished {
            tasks.own.insert(task_id.clone(), ());
        }
        is_unfinished
    }

    pub fn is_own_task(&self, task_id: &String) -> bool {
        self.lock_tasks().own.get(task_id).is_some()
    }

    /// Returns whether the task had a marker.
    pub fn remove_own_task(&self, task_id: &String) -> bool {
        self.lock_tasks().own.remove(task_id).is_some()
    }

    /// Returns false if only its marker can show that a restore has failed the task.
    pub fn is_tracked(&self, task_id: &String) -> bool {
        let mut tasks = self.lock_tasks();
        tasks.watched.get(task_id).is_some() || tasks.has_ended(task_id)
    }

    /// Replaces the task's carrier. The receiver completes once the new one is no longer needed.
    pub fn register_carrier(
        &self,
        task: &TaskSnapshot,
        carrier: Task,
        credentials: Digest,
    ) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut tasks = self.lock_tasks();
        tasks.watched.remove(&task.id);
        if !tasks.has_ended(&task.id) {
            tasks.watched.insert(
                task.id.clone(),
                OpenCarrier { carrier, credentials, phase: task.phase, _close_sender: sender },
            );
        }
        receiver
    }

    /// The node deletes an ended carrier's record, and a query would then indicate a restore.
    pub fn remove_carrier(&self, task_id: &String, carrier: &Task) {
        let mut tasks = self.lock_tasks();
        if tasks.watched.get(task_id).is_some_and(|open| open.carrier.id() == carrier.id()) {
            tasks.watched.remove(task_id);
            tasks.own.remove(task_id);
        }
    }

    /// Returns the phase in which the latest message left the task, if it had `credentials`.
    pub fn get_watched_phase(&self, task_id: &String, credentials: Digest) -> Option<Phase> {
        let mut tasks = self.lock_tasks();
        Some(tasks.watched.get(task_id).filter(|open| open.credentials == credentials)?.phase)
    }

    /// Records a state that the agent has shown to `credentials`, which decides an uncertain
    /// failure. Returns whether it is the first terminal one.
    pub async fn record_snapshot(&self, task: &TaskSnapshot, credentials: Digest) -> bool {
        if task.phase == Phase::Canceled {
            self.check_carrier(task).await;
        }
        let mut tasks = self.lock_tasks();
        if let Some(mut failed) = tasks.failed.remove(&task.id)
            && (failed.certainty == Certainty::Final || task.phase != Phase::Finished)
        {
            if failed.applies_to(credentials) {
                failed.certainty = Certainty::Final;
                failed.context_id = task.context_id.clone().or(failed.context_id);
                tasks.watched.remove(&task.id);
            }
            tasks.failed.insert(task.id.clone(), failed);
        }
        let is_first_end = task.is_terminal() && tasks.ended_by_agent.get(&task.id).is_none();
        if is_first_end {
            tasks.watched.remove(&task.id);
            tasks.ended_by_agent.insert(task.id.clone(), ());
        }
        is_first_end
    }

    /// Returns whether `task` is the first ending recorded for its id. Only that one counts.
    pub fn record_failure(&self, task: FailedTask) -> bool {
        let mut tasks = self.lock_tasks();
        if task.certainty != Certainty::Unauthenticated {
            tasks.watched.remove(&task.id);
        }
        let is_first = !tasks.has_ended(&task.id);
        if is_first || tasks.failed.get(&task.id).is_some_and(|old| old.certainty < task.certainty)
        {
            tasks.failed.insert(task.id.clone(), task);
        }
        is_first
    }

    pub fn get_failed_task(&self, task_id: &String, credentials: Digest) -> Option<FailedTask> {
        self.lock_tasks().failed.get(task_id).filter(|task| task.applies_to(credentials)).cloned()
    }

    /// The exposer cancels the task of a failed carrier, and that state can arrive before the
    /// carrier's own event.
    async fn check_carrier(&self, task: &TaskSnapshot) {
        let open_carrier = (self.lock_tasks().watched.get(&task.id))
            .map(|open_carrier| (open_carrier.carrier.clone(), open_carrier.credentials));
        if let Some((carrier, credentials)) = open_carrier
            && let Some(failure) = extract_task_failure(carrier.check_failure().await)
        {
            self.record_failure(FailedTask::from_idle_task(task.clone(), failure, credentials));
        }
    }

    fn lock_tasks(&self) -> MutexGuard<'_, Tasks> {
        self.0.lock().expect("the mutex is not poisoned")
    }
}

impl Tasks {
    fn has_ended(&mut self, task_id: &String) -> bool {
        let certainty = self.failed.get(task_id).map(|task| task.certainty);
        certainty > Some(Certainty::Unauthenticated) || self.ended_by_agent.get(task_id).is_some()
    }
}
