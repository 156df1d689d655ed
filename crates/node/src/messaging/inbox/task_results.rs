//! Keeps each task's result or open question readable after its message is finished, for a requester
//! that restarts. Beyond their quota, those with the earliest deadline are evicted.

use zoweave_client::types::{ApiError, ErrorCode, ReceivedMessage, TaskContext, TaskDetails};
use zoweave_protocol::{AgentId, Instant, MessageId, TaskId, TaskState};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::StoreError;

use super::backlog::{Backlog, build_results_account, exceeds_results_quota};
use super::dispatch::build_received_message;
use super::tables::{
    DEAD_LETTERS, InboxKey, InboxMessage, ResultKey, TASK_RESULT_EXPIRY, TASK_RESULTS, TaskStream,
    delete_body, try_read_body,
};
use super::task_effects::belongs_to_other_task;
use crate::messaging::expiry::ExpiryIndex;
use crate::messaging::services::Services;
use crate::messaging::tasks::{self, LostUpdates, Task, TaskKey, change_lost_updates};

pub(super) struct TaskResults {
    expiry: ExpiryIndex<ResultKey>,
}

impl TaskResults {
    pub fn load(store: &Store) -> Self {
        let min_key = (InboxKey::first_of(AgentId::MIN), TaskId::MIN);
        Self { expiry: ExpiryIndex::load(store, &TASK_RESULT_EXPIRY, min_key) }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.expiry.next_timeout()
    }

    /// Deletes the body of a finished message, unless its task refers to it.
    pub fn release_body(&mut self, services: &mut Services, key: InboxKey, message: InboxMessage) {
        let task = message.task_context.filter(|task| {
            services.tasks.get_last_message(services.store(), key.agent, *task) == Some(key.id)
        });
        let Some(task) = task else {
            return delete_body(services.store_mut(), &message);
        };
        let io = &mut services.context.io;
        let deadline = io.clock.compute_retention_deadline(task.deadline + tasks::RETENTION);
        let key = (key, task.id);
        delete_result(&mut io.store, key);
        io.store.charge_account(&build_results_account(), message.copy.size_bytes.into());
        io.store.put(&TASK_RESULTS, &key, &(deadline, message));
        self.expiry.insert(&mut io.store, deadline, key);
    }

    pub fn prune_expired(&mut self, services: &mut Services) {
        let io = &mut *services.context.io;
        for key in self.expiry.pop_due_by_run_time(io) {
            delete_result(&mut io.store, key);
        }
        while !self.expiry.is_empty()
            && exceeds_results_quota(&io.store)
            && io.budget.try_charge(Job("result eviction"), Cost::of_rows(16))
            && let Some(key) = self.expiry.pop_first(&mut io.store)
        {
            delete_result(&mut io.store, key);
        }
    }
}

pub(super) fn describe_task(
    backlog: &Backlog,
    services: &Services,
    key: TaskKey,
    task: &Task,
) -> Result<Box<TaskDetails>, ApiError> {
    let stream = TaskStream::new(key, task.peer);
    let message =
        task.last_message.and_then(|id| read_task_message(backlog, services, stream, task, id));
    let message = message.transpose().map_err(|error| {
        let message = format!("cannot read the last message of task {}: {error}", key.1);
        ApiError::new(ErrorCode::Unavailable, message)
    })?;
    let (result, question) =
        if task.state.is_terminal() { (message, None) } else { (None, message) };
    let unread_count = backlog.task_routes.count_unclaimed(stream);
    let claimed_count = backlog.task_routes.iter_claimed(stream).count();
    let has_owner = backlog.task_routes.is_owned(stream);
    Ok(Box::new(TaskDetails {
        info: task.describe_task(services.store(), key),
        result,
        question,
        unread_count,
        claimed_count,
        has_owner,
    }))
}

fn read_task_message(
    backlog: &Backlog,
    services: &Services,
    stream: TaskStream,
    task: &Task,
    id: MessageId,
) -> Option<Result<ReceivedMessage, StoreError>> {
    let (store, key) = (services.store(), stream.to_message_key(id));
    let (_, task_id) = stream.key();
    // Both the message's id and the task's can have been used before.
    let belongs_to_task = |message: &InboxMessage| {
        (message.task_context)
            .is_some_and(|context| context.id == task_id && context.deadline >= task.deadline)
    };
    let message = (backlog.get_unfinished(store, key).filter(belongs_to_task))
        .or_else(|| Some(store.get(&TASK_RESULTS, &(key, task_id))?.1).filter(belongs_to_task))
        .or_else(|| {
            let rows = store.scan_prefix(&DEAD_LETTERS, &key, usize::MAX).into_iter();
            rows.map(|(_, dead_letter)| dead_letter.message).find(belongs_to_task)
        })?;
    let body = try_read_body(store, &message).transpose()?;
    body.map(|body| build_received_message(services, key, &message, body)).transpose()
}

/// Applies `change` to the counts of the task of `message`, if that is an update which the task does
/// not keep as its result.
pub(super) fn record_lost_update(
    services: &mut Services,
    key: InboxKey,
    message: &InboxMessage,
    change: fn(&mut LostUpdates),
) {
    let is_result = |task: &TaskContext| task.state.is_some_and(TaskState::is_terminal);
    if let Some(task) = message.task_context.filter(|task| !is_result(task))
        && message.is_task_update()
        && !belongs_to_other_task(services, key, message)
    {
        change_lost_updates(services.store_mut(), (key.agent, task.id), change);
    }
}

fn delete_result(store: &mut Store, key: ResultKey) {
    if let Some((deadline, message)) = store.get(&TASK_RESULTS, &key) {
        store.release_account(&build_results_account(), message.copy.size_bytes.into());
        store.delete(&TASK_RESULTS, &key);
        store.delete(&TASK_RESULT_EXPIRY, &(deadline, key));
        delete_body(store, &message);
    }
}
