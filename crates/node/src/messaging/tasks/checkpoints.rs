//! The state that a worker stores with its open task, and that each later handler gets with the request.

use zoweave_client::types::limits::MAX_CHECKPOINT_BYTES;
use zoweave_client::types::{ApiError, ErrorCode, Payload, PayloadFormat, TaskRole};
use zoweave_runtime::store::{Account, AccountKind};
use zoweave_runtime::{Store, Table};

use super::{TaskKey, build_transcripts_account};
use crate::table_ids;

const CHECKPOINTS: Table<TaskKey, Payload> = Table::new(table_ids::TASK_CHECKPOINTS);

pub fn get_checkpoint(store: &Store, key: TaskKey) -> Option<Payload> {
    store.get(&CHECKPOINTS, &key)
}

pub(super) fn check_checkpoint(
    store: &Store,
    role: TaskRole,
    checkpoint: &Payload,
) -> Result<(), ApiError> {
    let size_bytes = checkpoint.bytes.len();
    if role != TaskRole::Worker {
        return Err(ApiError::invalid_request("only a worker can set checkpoint"));
    }
    if checkpoint.format == PayloadFormat::File {
        return Err(ApiError::invalid_request("checkpoint cannot be a file"));
    }
    if size_bytes > MAX_CHECKPOINT_BYTES {
        let message =
            format!("checkpoint has {size_bytes} bytes, and the limit is {MAX_CHECKPOINT_BYTES}");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    (store.check_admission(&build_account(), size_bytes as u64))
        .map_err(|error| ApiError::new(ErrorCode::Backpressure, error.to_string()))
}

pub(super) fn set_checkpoint(store: &mut Store, key: TaskKey, checkpoint: &Payload) {
    delete_checkpoint(store, key);
    store.charge_account(&build_account(), checkpoint.bytes.len() as u64);
    store.put(&CHECKPOINTS, &key, checkpoint);
}

pub(super) fn delete_checkpoint(store: &mut Store, key: TaskKey) {
    if let Some(checkpoint) = get_checkpoint(store, key) {
        store.release_account(&build_account(), checkpoint.bytes.len() as u64);
        store.delete(&CHECKPOINTS, &key);
    }
}

fn build_account() -> Account {
    build_transcripts_account().child(AccountKind("checkpoints"), &())
}
