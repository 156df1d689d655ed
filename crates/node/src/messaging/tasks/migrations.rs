//! Converts the task rows of store format 1.

use serde::Deserialize;
use zoweave_client::types::TaskRole;
use zoweave_protocol::{AgentId, FailureReason, HubId, Name, TaskState, Timestamp};
use zoweave_runtime::Table;
use zoweave_runtime::store::Migration;

use super::{TASKS, Task, TaskKey};
use crate::table_ids;

const OLD_TASKS: Table<TaskKey, OldTask> = Table::new(table_ids::TASKS);

pub const CONVERT_TASKS: Migration = Migration {
    format_version: 2,
    name: "tasks",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_TASKS, |store, key, old| store.put(&TASKS, &key, &old.into()))
    },
};

#[derive(Deserialize)]
struct OldTask {
    agent_name: Name,
    role: TaskRole,
    peer: AgentId,
    peer_hub: Option<HubId>,
    peer_queue: Option<Name>,
    peer_sequence_number: Option<u32>,
    state: TaskState,
    reason: Option<FailureReason>,
    deadline: Timestamp,
}

impl From<OldTask> for Task {
    fn from(old: OldTask) -> Self {
        let worker_reason = (old.state == TaskState::Failed).then_some(FailureReason::HandlerError);
        Self {
            agent_name: old.agent_name,
            role: old.role,
            peer: old.peer,
            peer_hub: old.peer_hub,
            peer_queue: old.peer_queue,
            peer_sequence_number: old.peer_sequence_number,
            state: old.state,
            reason: old.reason.or(worker_reason),
            deadline: old.deadline,
            queue: None,
            last_message: None,
            run_time_deadline: None,
        }
    }
}
