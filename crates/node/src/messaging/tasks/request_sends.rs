//! Distinguishes the tasks that share an id because an idempotency key was used again.
//!
//! Each has its own request, whose send id the task's updates carry.

use zoweave_protocol::SendId;
use zoweave_runtime::{Store, Table};

use super::TaskKey;
use crate::table_ids;

/// A task of store format 1 or 2 has no row.
const REQUEST_SEND_IDS: Table<TaskKey, SendId> = Table::new(table_ids::TASK_REQUEST_SEND_IDS);

pub fn set_request_send_id(store: &mut Store, key: TaskKey, id: SendId) {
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
