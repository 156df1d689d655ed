//! Refuses the updates of a worker whose task was redelivered to another consumer.

use std::collections::BTreeMap;

use zoweave_client::types::{ApiError, ErrorCode, UpdateTaskRequest};
use zoweave_protocol::{Name, TaskState};
use zoweave_runtime::{Store, Table};

use super::TaskKey;
use crate::table_ids;

/// The first attempt and the consumer of each run of a redelivered task's handler. A consumer that is
/// offered its request again skips it, so its run continues unless another consumer's came between, or
/// it passes the later attempt.
/// The row outlasts the request's acknowledgement.
const ATTEMPTS: Table<TaskKey, BTreeMap<u32, Name>> = Table::new(table_ids::TASK_ATTEMPTS);
/// Has a row while a second consumer has not acknowledged the request. The value is whether a
/// failure without `attempt` was refused, which that consumer may have sent.
const UNATTRIBUTED_FAILURES: Table<TaskKey, bool> =
    Table::new(table_ids::TASK_UNATTRIBUTED_FAILURES);

/// The tasks whose handler was offered an answer.
const ANSWERED_TASKS: Table<TaskKey, ()> = Table::new(table_ids::ANSWERED_TASKS);

pub fn record_offered_answer(store: &mut Store, key: TaskKey) {
    if !has_offered_answer(store, key) {
        store.put(&ANSWERED_TASKS, &key, &());
    }
}

pub fn has_offered_answer(store: &Store, key: TaskKey) -> bool {
    store.contains(&ANSWERED_TASKS, &key)
}

pub fn record_attempt(store: &mut Store, key: TaskKey, attempt: u32, consumer: &Name) {
    let mut consumers = store.get(&ATTEMPTS, &key).unwrap_or_default();
    if consumers.values().next_back() != Some(consumer) {
        // A former worker may have reported an attempt that it was never offered.
        consumers.retain(|first_attempt, _| *first_attempt < attempt);
        consumers.insert(attempt, consumer.clone());
        store.put(&ATTEMPTS, &key, &consumers);
    }
    if consumers.values().any(|other| other != consumer) {
        store.put(&UNATTRIBUTED_FAILURES, &key, &false);
    }
}

/// Starts a run if `attempt` is later than the present run's. A process that has restarted under its
/// consumer's name differs from one that continues only by this value.
pub(super) fn record_reported_attempt(store: &mut Store, key: TaskKey, attempt: Option<u32>) {
    if let Some(attempt) = attempt.filter(|attempt| *attempt > 1)
        && let Some(mut consumers) = store.get(&ATTEMPTS, &key)
        && let Some((&first_attempt, consumer)) = consumers.last_key_value()
        && attempt > first_attempt
    {
        consumers.insert(attempt, consumer.clone());
        store.put(&ATTEMPTS, &key, &consumers);
    }
}

/// Returns the attempt with which the handler's present run has started.
pub(super) fn get_current_attempt(store: &Store, key: TaskKey) -> u32 {
    store.get(&ATTEMPTS, &key).and_then(|consumers| consumers.into_keys().next_back()).unwrap_or(1)
}

/// Returns how often the task has returned to `consumer` from another one.
pub fn count_restarts(store: &Store, key: TaskKey, consumer: &Name) -> u32 {
    let mut consumers =
        Vec::from_iter(store.get(&ATTEMPTS, &key).unwrap_or_default().into_values());
    consumers.dedup();
    consumers.iter().filter(|other| *other == consumer).skip(1).count() as u32
}

pub fn has_refused_failure(store: &Store, key: TaskKey) -> bool {
    store.get(&UNATTRIBUTED_FAILURES, &key) == Some(true)
}

pub fn record_request_end(store: &mut Store, key: TaskKey) {
    if store.contains(&UNATTRIBUTED_FAILURES, &key) {
        store.delete(&UNATTRIBUTED_FAILURES, &key);
    }
}

pub(super) fn delete_attempts(store: &mut Store, key: TaskKey) {
    if has_offered_answer(store, key) {
        store.delete(&ANSWERED_TASKS, &key);
    }
    if store.contains(&ATTEMPTS, &key) {
        store.delete(&ATTEMPTS, &key);
        record_request_end(store, key);
    }
}

pub(super) fn check_attempt(
    store: &Store,
    key: TaskKey,
    attempt: Option<u32>,
) -> Result<(), ApiError> {
    if let Some(attempt) = attempt
        && let Some(consumers) = store.get(&ATTEMPTS, &key)
        && consumers.keys().next_back().is_some_and(|first_attempt| attempt < *first_attempt)
    {
        let message =
            format!("task {} was redelivered to another consumer after attempt {attempt}", key.1);
        return Err(ApiError::new(ErrorCode::TaskEnded, message));
    }
    Ok(())
}

/// A failure without `attempt` may come from a former worker, so it must not end the task of the
/// present one. If that one sent it, its acknowledgement of the request fails the task.
pub(super) fn check_failure_origin(
    store: &mut Store,
    key: TaskKey,
    request: &UpdateTaskRequest,
) -> Result<(), ApiError> {
    let Some(was_refused) = store.get(&UNATTRIBUTED_FAILURES, &key) else { return Ok(()) };
    if request.attempt.is_some() {
        if was_refused {
            store.put(&UNATTRIBUTED_FAILURES, &key, &false);
        }
    } else if matches!(request.state, Some(TaskState::Failed | TaskState::Rejected)) {
        store.put(&UNATTRIBUTED_FAILURES, &key, &true);
        let message = format!(
            "task {} was redelivered to another consumer, so a failure needs attempt; \
             without it, the task fails when its present consumer settles the request",
            key.1
        );
        return Err(ApiError::new(ErrorCode::TaskEnded, message));
    }
    Ok(())
}
