//! Distinguishes the tasks that share an id because an idempotency key was used again.
//!
//! Each has its own request, whose send id the task's updates carry.

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::SendId;
use zoweave_runtime::{Store, Table};

use super::{TASKS, TaskKey, Transcript};
use crate::table_ids;

/// A task of store format 1 or 2 has no row.
const REQUEST_SEND_IDS: Table<TaskKey, SendId> = Table::new(table_ids::TASK_REQUEST_SEND_IDS);

pub fn set_request_send_id(store: &mut Store, key: TaskKey, id: SendId) {
    if let Some(earlier) = store.get(&TASKS, &key).filter(|task| task.state.is_terminal()) {
        Transcript::load(store, key).record_replacement(store, &earlier);
    }
    store.put(&REQUEST_SEND_IDS, &key, &id);
}

pub fn get_request_send_id(store: &Store, key: TaskKey) -> Option<SendId> {
    store.get(&REQUEST_SEND_IDS, &key)
}

pub(super) fn delete_request_send_id(store: &mut Store, key: TaskKey) {
    store.delete(&REQUEST_SEND_IDS, &key);
}

/// Whether the stored task `key` is known to have another request than `request_send_id`.
pub fn has_other_request(store: &Store, key: TaskKey, request_send_id: Option<SendId>) -> bool {
    request_send_id
        .is_some_and(|id| get_request_send_id(store, key).is_some_and(|stored| stored != id))
}

/// Fails unless `request_send_id` is absent, or that of the stored task `key`.
pub(super) fn check_request(
    store: &Store,
    key: TaskKey,
    request_send_id: Option<SendId>,
) -> Result<(), ApiError> {
    let Some(send_id) = request_send_id.filter(|id| has_other_request(store, key, Some(*id)))
    else {
        return Ok(());
    };
    let id = key.1;
    Err(if Transcript::exists(store, (key, send_id)) {
        let message = format!(
            "the task of request_send_id {send_id} has ended, and a later task has the id {id}"
        );
        ApiError::new(ErrorCode::TaskEnded, message)
    } else {
        let message = format!("the node has no record of task {id} with request_send_id {send_id}");
        ApiError::new(ErrorCode::NotFound, message)
    })
}
