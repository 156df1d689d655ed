//! Refuses the updates of a worker whose task was redelivered to another consumer.

use std::collections::BTreeMap;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::Name;
use zoweave_runtime::{Store, Table};

use super::TaskKey;
use crate::table_ids;

/// The consumer of each attempt at a redelivered task. It outlasts the request's acknowledgement.
const ATTEMPTS: Table<TaskKey, BTreeMap<u32, Name>> = Table::new(table_ids::TASK_ATTEMPTS);

pub fn record_attempt(store: &mut Store, key: TaskKey, attempt: u32, consumer: &Name) {
    let mut consumers = store.get(&ATTEMPTS, &key).unwrap_or_default();
    consumers.insert(attempt, consumer.clone());
    store.put(&ATTEMPTS, &key, &consumers);
}

pub(super) fn delete_attempts(store: &mut Store, key: TaskKey) {
    if store.contains(&ATTEMPTS, &key) {
        store.delete(&ATTEMPTS, &key);
    }
}

/// A consumer that is offered a request again skips it, so its earlier attempt continues.
pub(super) fn check_attempt(
    store: &Store,
    key: TaskKey,
    attempt: Option<u32>,
) -> Result<(), ApiError> {
    if let Some(attempt) = attempt
        && let Some(consumers) = store.get(&ATTEMPTS, &key)
        && consumers.get(&attempt) != consumers.values().next_back()
    {
        let message =
            format!("task {} was redelivered to another consumer after attempt {attempt}", key.1);
        return Err(ApiError::new(ErrorCode::TaskEnded, message));
    }
    Ok(())
}
