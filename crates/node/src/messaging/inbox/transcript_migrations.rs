//! Gives the tasks of store formats 1 to 3 their transcripts.
//!
//! Those formats deleted an update at its acknowledgement. So a requester's transcript starts with an
//! acknowledged entry that names no message, and a reader that asks for index 0 learns of a gap.

use zoweave_client::types::TaskRole;
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::{MessageId, SendId, TaskState};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Store, Table};

use super::tables::{InboxKey, TASK_RESULTS, TaskStream, UNFINISHED};
use crate::messaging::tasks::{
    TASKS, Task, TaskKey, Transcript, get_lost_updates, has_other_request,
};
use crate::table_ids;

/// An update's task, and a key that follows the order sent: new copies arrive from the first update
/// on, so those under a later key come first.
type UpdateKey = (TaskKey, u32, u64, u64);

/// It has rows only between the passes below.
const SORTED_UPDATES: Table<UpdateKey, ((MessageId, SendId), TaskPart, bool)> =
    Table::new(table_ids::MIGRATED_TASK_UPDATES);

pub const CREATE_TRANSCRIPTS: Migration = Migration {
    format_version: 4,
    name: "transcripts",
    run_batch: |batch| batch.rewrite_rows(&TASKS, create_transcript),
};

pub const SORT_UNREAD_UPDATES: Migration = Migration {
    format_version: 4,
    name: "order of unread updates",
    run_batch: |batch| {
        batch.rewrite_rows(&UNFINISHED, |store, key: InboxKey, message| {
            if let Some((context, part)) = message.task_context.zip(message.copy.task)
                && let task = (key.agent, context.id)
                && context.role == TaskRole::Requester
                && message.dead_letter_reason.is_none()
                && store.get(&TASKS, &task).is_some_and(|task| task.deadline <= context.deadline)
                && !has_other_request(store, task, part.get_request_send_id(message.send.latest))
            {
                let key_rank = u32::MAX - message.link.sender_sequence_number;
                let ordinal = message.ordinal.unwrap_or(u64::MAX);
                let update = ((key.id, message.send.id), part, message.copy.size_bytes > 0);
                store.put(
                    &SORTED_UPDATES,
                    &(task, key_rank, ordinal, message.body_number),
                    &update,
                );
            }
        })
    },
};

pub const APPEND_UNREAD_UPDATES: Migration = Migration {
    format_version: 4,
    name: "entries of unread updates",
    run_batch: |batch| {
        batch.rewrite_rows(&SORTED_UPDATES, |store, key, (ids, part, has_content)| {
            let mut transcript = Transcript::load(store, key.0);
            transcript.append_update(store, ids, part, has_content);
            transcript.save(store);
            store.delete(&SORTED_UPDATES, &key);
        })
    },
};

/// A result follows the unread updates, even if a consumer has settled it before them.
pub const APPEND_READ_RESULTS: Migration = Migration {
    format_version: 4,
    name: "entries of read results",
    run_batch: |batch| {
        batch.rewrite_rows(&TASKS, |store, key, task| {
            if task.state.is_terminal() {
                append_read_message(store, key, &task);
            }
        })
    },
};

fn create_transcript(store: &mut Store, key: TaskKey, task: Task) {
    let mut transcript = Transcript::load(store, key);
    transcript.schedule_migrated_pruning(store);
    if task.role == TaskRole::Requester {
        transcript.append_entry(store, transcript.build_entry(MessageId::MIN, SendId::MIN));
        transcript.acknowledge_entries(1);
    }
    transcript.save(store);
    if matches!(task.state, TaskState::InputRequired | TaskState::AuthRequired) {
        append_read_message(store, key, &task);
    }
    let (mut transcript, lost_updates) =
        (Transcript::load(store, key), get_lost_updates(store, key));
    if task.role == TaskRole::Requester {
        transcript.header.lost_count = lost_updates.expired_count + lost_updates.evicted_count;
        transcript.save(store);
    }
}

/// Appends the task's question or result, if the inbox keeps it as a finished message.
fn append_read_message(store: &mut Store, key: TaskKey, task: &Task) {
    let Some(id) = task.last_message else { return };
    let message_key = TaskStream::new(key, task.peer).to_message_key(id);
    if let Some((_, message)) = store.get(&TASK_RESULTS, &(message_key, key.1))
        && let Some(part) = message.copy.task
        && !store.contains(&UNFINISHED, &message_key)
    {
        let mut transcript = Transcript::load(store, key);
        let is_read = transcript.header.read_index == transcript.header.entry_count
            && transcript.header.lost_count == 0;
        transcript.append_update(store, (id, message.send.id), part, true);
        if is_read {
            transcript.acknowledge_entries(u64::MAX);
        }
        transcript.save(store);
    }
}
