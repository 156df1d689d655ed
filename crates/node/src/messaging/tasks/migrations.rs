//! Converts the task rows of store formats 1 and 2.

use serde::{Deserialize, Serialize};
use zoweave_client::types::{TaskContext, TaskRole};
use zoweave_protocol::{AgentId, FailureReason, HubId, MessageId, Name, TaskState, Timestamp};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Store, Table};

use super::{TASKS, Task, TaskKey};
use crate::table_ids;

const OLD_TASKS: Table<TaskKey, OldTask> = Table::new(table_ids::TASKS);
const FORMAT_2_TASKS: Table<TaskKey, Format2Task> = Table::new(table_ids::TASKS);

pub const CONVERT_TASKS: Migration = Migration {
    format_version: 2,
    name: "tasks",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_TASKS, |store, key, old| {
            store.put(&FORMAT_2_TASKS, &key, &old.into())
        })
    },
};

pub const ADD_SUPERSEDED_QUESTIONS: Migration = Migration {
    format_version: 3,
    name: "superseded questions",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_2_TASKS, |store, key, old| store.put(&TASKS, &key, &old.into()))
    },
};

/// Makes the message `id` from `sender` the result of `agent`'s task, if it has ended that task.
pub fn link_task_result(
    store: &mut Store,
    agent: AgentId,
    sender: AgentId,
    id: MessageId,
    context: TaskContext,
) {
    if let Some(task) = store.get(&FORMAT_2_TASKS, &(agent, context.id))
        && (task.role, task.peer, task.deadline) == (TaskRole::Requester, sender, context.deadline)
        && task.state.is_terminal()
        && context.state == Some(task.state)
        && task.last_message.is_none()
    {
        store.put(
            &FORMAT_2_TASKS,
            &(agent, context.id),
            &Format2Task { last_message: Some(id), ..task },
        );
    }
}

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

#[derive(Serialize, Deserialize)]
struct Format2Task {
    agent_name: Name,
    role: TaskRole,
    peer: AgentId,
    peer_hub: Option<HubId>,
    peer_queue: Option<Name>,
    peer_sequence_number: Option<u32>,
    state: TaskState,
    reason: Option<FailureReason>,
    deadline: Timestamp,
    queue: Option<Name>,
    last_message: Option<MessageId>,
    run_time_deadline: Option<Timestamp>,
}

impl From<Format2Task> for Task {
    fn from(old: Format2Task) -> Self {
        Self {
            agent_name: old.agent_name,
            role: old.role,
            peer: old.peer,
            peer_hub: old.peer_hub,
            peer_queue: old.peer_queue,
            peer_sequence_number: old.peer_sequence_number,
            state: old.state,
            reason: old.reason,
            deadline: old.deadline,
            queue: old.queue,
            last_message: old.last_message,
            run_time_deadline: old.run_time_deadline,
            superseded_questions: Vec::new(),
        }
    }
}

impl From<OldTask> for Format2Task {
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

#[cfg(test)]
mod tests {
    use zoweave_protocol::TaskId;

    use super::*;

    #[test]
    fn only_the_update_that_ended_a_task_becomes_its_result() {
        let (store, key) = (&mut Store::in_memory(), (AgentId::MIN, TaskId::MAX));
        let (role, peer, deadline) = (TaskRole::Requester, AgentId::MAX, Timestamp(9));
        let task = OldTask {
            agent_name: "alice".parse().unwrap(),
            role,
            peer,
            peer_hub: None,
            peer_queue: None,
            peer_sequence_number: None,
            state: TaskState::Completed,
            reason: None,
            deadline,
        };
        store.put(&FORMAT_2_TASKS, &key, &task.into());
        for (state, expected) in
            [(TaskState::Working, None), (TaskState::Completed, Some(MessageId::MAX))]
        {
            let context =
                TaskContext { id: key.1, role, state: Some(state), reason: None, deadline };
            link_task_result(store, key.0, peer, MessageId::MAX, context);
            assert_eq!(store.get(&FORMAT_2_TASKS, &key).unwrap().last_message, expected);
        }
    }
}
