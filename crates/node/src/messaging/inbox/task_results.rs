//! Keeps the finished messages of transcripts readable until their task is deleted.
//!
//! Results and open questions have their own quota, so that other updates never displace them. Beyond
//! a quota, the messages with the earliest deadline are evicted, and a read of them reports a gap.

use zoweave_client::types::{
    ApiError, ErrorCode, ReceivedMessage, TaskContext, TaskDetails, TaskRole,
};
use zoweave_protocol::{AgentId, Instant, MessageId, SendId, TaskId, TaskState};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::StoreError;

use super::backlog::{
    Backlog, build_read_updates_account, build_results_account, exceeds_retention_quota,
};
use super::dispatch::build_received_message;
use super::tables::{
    DEAD_LETTERS, InboxKey, InboxMessage, READ_UPDATE_EXPIRY, READ_UPDATES, ReadUpdateKey,
    ResultKey, TASK_RESULT_EXPIRY, TASK_RESULTS, TaskStream, delete_body, try_read_body,
};
use super::task_effects::belongs_to_other_task;
use crate::messaging::expiry::ExpiryIndex;
use crate::messaging::services::Services;
use crate::messaging::tasks::{self, LostUpdates, Task, TaskKey, Transcript, change_lost_updates};

const EVICTION_JOB: Job = Job("transcript eviction");
/// The read updates take at most the available disk space divided by this.
const UPDATE_DISK_DIVISOR: u64 = 8;
/// About what a read update's notice and rows add to its payload.
const UPDATE_OVERHEAD_BYTES: u64 = 1024;

pub(super) struct TaskResults {
    expiry: ExpiryIndex<ResultKey>,
    update_expiry: ExpiryIndex<ReadUpdateKey>,
}

impl TaskResults {
    pub fn load(store: &Store) -> Self {
        let min_key = InboxKey::first_of(AgentId::MIN);
        Self {
            expiry: ExpiryIndex::load(store, &TASK_RESULT_EXPIRY, (min_key, TaskId::MIN)),
            update_expiry: ExpiryIndex::load(store, &READ_UPDATE_EXPIRY, (min_key, SendId::MIN)),
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.expiry.next_timeout().into_iter().chain(self.update_expiry.next_timeout()).min()
    }

    /// Deletes the body of a finished message, unless its task's transcript names it.
    pub fn release_body(&mut self, services: &mut Services, key: InboxKey, message: InboxMessage) {
        let task = message.task_context.filter(|task| {
            services.tasks.get_last_message(services.store(), key.agent, *task) == Some(key.id)
        });
        let Some(task) = task else {
            return self.retain_update(services, key, message);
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
            && exceeds_retention_quota(&io.store, &build_results_account())
            && io.budget.try_charge(EVICTION_JOB, Cost::of_rows(16))
            && let Some(key) = self.expiry.pop_first(&mut io.store)
        {
            delete_result(&mut io.store, key);
        }
        for key in self.update_expiry.pop_due_by_run_time(io) {
            delete_update(&mut io.store, key);
        }
        // Applications have read these, so they yield to new messages when the disk fills.
        while !self.update_expiry.is_empty()
            && let account = build_read_updates_account()
            && (exceeds_retention_quota(&io.store, &account)
                || io.store.get_usage(&account).byte_count
                    > io.store.available_bytes() / UPDATE_DISK_DIVISOR)
            && io.budget.try_charge(EVICTION_JOB, Cost::of_rows(16))
            && let Some(key) = self.update_expiry.pop_first(&mut io.store)
        {
            delete_update(&mut io.store, key);
        }
    }

    fn retain_update(&mut self, services: &mut Services, key: InboxKey, message: InboxMessage) {
        let (io, key) = (&mut *services.context.io, (key, message.send.id));
        let is_entry = |task: &TaskContext| {
            task.role == TaskRole::Requester
                || message.failed_attempt_count > 0
                || message.is_cancellation()
        };
        let Some(task) =
            message.task_context.filter(|task| message.is_task_update() && is_entry(task))
        else {
            return delete_body(&mut io.store, &message);
        };
        // Only a faulty sender uses a send id twice.
        delete_update(&mut io.store, key);
        io.store.charge_account(&build_read_updates_account(), compute_stored_bytes(&message));
        io.store.put(&READ_UPDATES, &key, &message);
        let deadline = io.clock.compute_retention_deadline(task.deadline + tasks::RETENTION);
        self.update_expiry.insert(&mut io.store, deadline, key);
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
    let header = Transcript::load_for_role(services.store(), key, task.role).header;
    let index = match task.state.is_terminal() {
        true => header.entry_count.checked_sub(1),
        false => header.last_question.map(|(index, _)| index),
    };
    let message = message.map(|message| ReceivedMessage {
        index,
        attempt: message.worker_attempt.unwrap_or(message.attempt),
        ..message
    });
    let (result, question) =
        if task.state.is_terminal() { (message, None) } else { (None, message) };
    let unread_count =
        backlog.task_routes.count_unclaimed(stream) + backlog.held_updates.count_unread(stream);
    let claimed_count = backlog.task_routes.iter_claimed(stream).count();
    let has_owner = backlog.task_routes.is_owned(stream);
    Ok(Box::new(TaskDetails {
        has_omitted_file: false,
        info: task.describe_task(services.store(), key),
        result,
        question,
        unread_count,
        claimed_count,
        has_owner,
        entry_count: header.entry_count,
        read_index: header.read_index,
    }))
}

/// Returns the finished message `key` of a transcript.
pub(super) fn find_task_message(
    store: &Store,
    key: InboxKey,
    stream: TaskStream,
    send_id: SendId,
) -> Option<InboxMessage> {
    (store.get(&READ_UPDATES, &(key, send_id)))
        .or_else(|| Some(store.get(&DEAD_LETTERS, &(key, send_id))?.message))
        .or_else(|| Some(store.get(&TASK_RESULTS, &(key, stream.key().1))?.1))
        .filter(|message| message.send.id == send_id)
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

fn delete_update(store: &mut Store, key: ReadUpdateKey) {
    if let Some(message) = store.get(&READ_UPDATES, &key) {
        store.release_account(&build_read_updates_account(), compute_stored_bytes(&message));
        store.delete(&READ_UPDATES, &key);
        delete_body(store, &message);
    }
}

fn compute_stored_bytes(message: &InboxMessage) -> u64 {
    u64::from(message.copy.size_bytes) + UPDATE_OVERHEAD_BYTES
}
