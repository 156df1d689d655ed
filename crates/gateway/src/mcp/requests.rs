//! Determines the task that the model means by an id, which a later task can have too.

use std::sync::{Mutex, MutexGuard};

use zoweave_client::types::{
    ApiError, ErrorCode, ReceivedMessage, SendId, TaskId, TaskInfo, TaskRole, TaskState, Timestamp,
};
use zoweave_types::collections::Cache;

/// For a task beyond this count, an update applies to the node's present task with its id.
const REQUEST_CAPACITY: usize = 4096;

/// For each task id, the last request that the model has read or sent.
pub(super) struct KnownRequests(Mutex<Cache<TaskId, KnownRequest>>);

#[derive(Clone, Copy)]
struct KnownRequest {
    send_id: SendId,
    deadline: Timestamp,
    attempt: Option<u32>,
    /// The model has been told that the task has ended.
    has_ended: bool,
    /// The model may still be working on an earlier task with this id.
    is_ambiguous: bool,
}

impl Default for KnownRequests {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(REQUEST_CAPACITY)))
    }
}

impl KnownRequests {
    pub fn record_message(&self, message: &ReceivedMessage) {
        let Some(task) = message.task else { return };
        let (mut requests, send_id, deadline) =
            (self.lock_requests(), message.send_id, task.deadline);
        if task.state != Some(TaskState::Submitted) {
            if task.role == TaskRole::Requester
                && let Some(mut known) = requests.remove(&task.id)
                // Otherwise the model has read the task's end, and now a message of a later task.
                && (!known.has_ended || deadline <= known.deadline)
            {
                known.has_ended |=
                    deadline == known.deadline && task.state.is_some_and(TaskState::is_terminal);
                requests.insert(task.id, known);
            }
            return;
        }
        let is_ambiguous = requests.remove(&task.id).is_some_and(|earlier| {
            !earlier.has_ended && (earlier.send_id != send_id || earlier.is_ambiguous)
        });
        let attempt = Some(message.attempt);
        requests.insert(
            task.id,
            KnownRequest { send_id, deadline, attempt, has_ended: false, is_ambiguous },
        );
    }

    /// Records a task that the model has opened or updated.
    pub fn record_change(&self, task: &TaskInfo) {
        let Some(send_id) = task.request_send_id else { return };
        let mut requests = self.lock_requests();
        let known = requests.remove(&task.id).filter(|known| known.send_id == send_id);
        let request = KnownRequest {
            send_id,
            deadline: task.deadline,
            attempt: known.and_then(|known| known.attempt),
            has_ended: task.state.is_terminal(),
            is_ambiguous: known.is_some_and(|known| known.is_ambiguous),
        };
        requests.insert(task.id, request);
    }

    /// Fails if `task` precedes the one that the model knows by its id, which a restore has erased.
    pub fn check_task(&self, task: &TaskInfo) -> Result<(), ApiError> {
        if self.lock_requests().get(&task.id).is_some_and(|known| {
            task.request_send_id != Some(known.send_id) && task.deadline < known.deadline
        }) {
            let message = format!(
                "the node has no record of task {}, only of an earlier task with that id",
                task.id
            );
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        Ok(())
    }

    /// Returns the `request_send_id` and the `attempt` of an update.
    pub fn resolve_request(
        &self,
        id: TaskId,
        send_id: Option<SendId>,
    ) -> Result<(Option<SendId>, Option<u32>), ApiError> {
        match self.lock_requests().get(&id) {
            Some(known) if send_id.is_none() && known.is_ambiguous => {
                Err(ApiError::invalid_request(format!(
                    "you have read several requests with task_id {id}; \
                     pass the request_send_id of the one that this update is for"
                )))
            }
            Some(known) if send_id.is_none_or(|send_id| send_id == known.send_id) => {
                Ok((Some(known.send_id), known.attempt))
            }
            _ => Ok((send_id, None)),
        }
    }

    fn lock_requests(&self) -> MutexGuard<'_, Cache<TaskId, KnownRequest>> {
        self.0.lock().expect("the mutex is not poisoned")
    }
}
