//! Converts the inbox's rows of store formats 1 to 3, one format at a time.
//!
//! A store's run time starts at its wall time, so the old expiry indexes stay as they are.

use serde::{Deserialize, Serialize};
use zoweave_client::types::{TaskContext, TaskRole};
use zoweave_protocol::{
    Failure, FailureReason, HubId, MessageId, Name, TaskId, TaskState, Timestamp,
};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Store, Table};

use super::backlog::build_finished_account;
use super::dead_letters::RETENTION;
use super::pruning::{MIGRATED_BUCKET, add_to_bucket};
use super::send_comparison::RecordedSend;
use super::stored_record::HubNumber;
use super::tables::{
    AcceptedCopy, DEAD_LETTER_EXPIRY, DEAD_LETTERS, FINISHED, FinishedMessage, InboxKey,
    InboxMessage, Lease, Link, PRUNED_UNTIL, State, StoredDeadLetter, TASK_RESULT_EXPIRY,
    TASK_RESULTS, UNFINISHED,
};
pub use super::unused_queues::MARK_QUEUES_AS_USED;
use crate::messaging::tasks::migrations::link_task_result;
use crate::table_ids;

const OLD_UNFINISHED: Table<InboxKey, OldMessage> = Table::new(table_ids::INBOX_UNFINISHED);
const OLD_FINISHED: Table<InboxKey, OldRecord> = Table::new(table_ids::INBOX_FINISHED);
const OLD_DEAD_LETTERS: Table<InboxKey, (FailureReason, Timestamp, OldMessage)> =
    Table::new(table_ids::DEAD_LETTERS);
const FORMAT_2_UNFINISHED: Table<InboxKey, Format2Message> =
    Table::new(table_ids::INBOX_UNFINISHED);
const FORMAT_2_FINISHED: Table<InboxKey, Format2Record> = Table::new(table_ids::INBOX_FINISHED);
const FORMAT_3_FINISHED: Table<InboxKey, Format3Record> = Table::new(table_ids::INBOX_FINISHED);
/// The two times are `failed_at` and `retained_until`.
const FORMAT_2_DEAD_LETTERS: Table<
    InboxKey,
    (FailureReason, Timestamp, Timestamp, Format2Message),
> = Table::new(table_ids::DEAD_LETTERS);
const FORMAT_2_DEAD_LETTER_EXPIRY: Table<(Timestamp, InboxKey), ()> =
    Table::new(table_ids::DEAD_LETTER_EXPIRY);
const FORMAT_2_RESULTS: Table<InboxKey, Format2Message> = Table::new(table_ids::TASK_RESULTS);
const FORMAT_2_RESULT_EXPIRY: Table<(Timestamp, InboxKey), ()> =
    Table::new(table_ids::TASK_RESULT_EXPIRY);

pub const CONVERT_UNFINISHED: Migration = Migration {
    format_version: 2,
    name: "inbox_unfinished",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_UNFINISHED, |store, key, old| {
            store.put(&FORMAT_2_UNFINISHED, &key, &old.into());
        })
    },
};

pub const CONVERT_FINISHED: Migration = Migration {
    format_version: 2,
    name: "inbox_finished",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_FINISHED, |store, key, old| {
            let finished = Format2Record {
                result: old.result,
                expires_at: old.expires_at,
                retained_until: old.expires_at,
                recipient_sequence_number: old.recipient_sequence_number,
                is_extended: false,
                link: (old.awaited_predecessor, 0),
                // Format 1 did not record the hub.
                sender_hub: HubId::MIN,
            };
            store.charge_account(&build_finished_account(finished.sender_hub, key.sender), 0);
            store.put(&FORMAT_2_FINISHED, &key, &finished);
        })
    },
};

pub const CONVERT_DEAD_LETTERS: Migration = Migration {
    format_version: 2,
    name: "dead_letters",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_DEAD_LETTERS, |store, key, (reason, failed_at, old)| {
            let account = build_finished_account(old.copy.sender_hub, key.sender);
            store.charge_account(&account, old.copy.size_bytes.into());
            let dead_letter = (reason, failed_at, failed_at + RETENTION, old.into());
            store.put(&FORMAT_2_DEAD_LETTERS, &key, &dead_letter);
        })
    },
};

pub const ADD_UNFINISHED_IDENTITIES: Migration = Migration {
    format_version: 3,
    name: "inbox_unfinished_identities",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_2_UNFINISHED, |store, key, old| {
            link_applied_update(store, key, &old);
            store.put(&UNFINISHED, &key, &old.into());
        })
    },
};

pub const ADD_FINISHED_IDENTITIES: Migration = Migration {
    format_version: 3,
    name: "inbox_finished_identities",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_2_FINISHED, |store, key, old| {
            let finished = Format3Record {
                result: old.result,
                send: RecordedSend::new(None, old.expires_at),
                release_count: 0,
                expires_at: old.expires_at,
                retained_until: old.retained_until,
                recipient_sequence_number: old.recipient_sequence_number,
                is_extended: old.is_extended,
                was_claimed_in_order: false,
                link: convert_link(old.link),
                sender_hub: old.sender_hub,
                follows_task_end: false,
            };
            store.put(&FORMAT_3_FINISHED, &key, &finished);
        })
    },
};

pub const SHRINK_RECORDS: Migration = Migration {
    format_version: 4,
    name: "shrink_records",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_3_FINISHED, |store, key, old| {
            let finished = FinishedMessage {
                result: old.result,
                send: old.send,
                release_count: old.release_count,
                expires_at: old.expires_at,
                retained_until: old.retained_until,
                recipient_sequence_number: old.recipient_sequence_number,
                is_extended: old.is_extended,
                was_claimed_in_order: old.was_claimed_in_order,
                link: old.link,
                follows_task_end: old.follows_task_end,
                sender_hub: HubNumber::assign(store, old.sender_hub),
            };
            store.put(&FINISHED, &key, &finished);
        })
    },
};

pub const KEY_DEAD_LETTERS_BY_SEND: Migration = Migration {
    format_version: 3,
    name: "dead_letters_by_send",
    run_batch: |batch| {
        batch.rewrite_rows(
            &FORMAT_2_DEAD_LETTERS,
            |store, key, (reason, failed_at, retained_until, old)| {
                store.delete(&FORMAT_2_DEAD_LETTERS, &key);
                store.delete(&FORMAT_2_DEAD_LETTER_EXPIRY, &(retained_until, key));
                link_applied_update(store, key, &old);
                let message = InboxMessage::from(old);
                let key = (key, message.send.id);
                store.put(
                    &DEAD_LETTERS,
                    &key,
                    &StoredDeadLetter { reason, failed_at, retained_until, message },
                );
                store.put(&DEAD_LETTER_EXPIRY, &(retained_until, key), &());
            },
        )
    },
};

pub const KEY_RESULTS_BY_TASK: Migration = Migration {
    format_version: 3,
    name: "results_by_task",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_2_RESULT_EXPIRY, |store, (deadline, key), ()| {
            store.delete(&FORMAT_2_RESULT_EXPIRY, &(deadline, key));
            if let Some(old) = store.get(&FORMAT_2_RESULTS, &key)
                && let Some(task) = old.task_context
            {
                store.delete(&FORMAT_2_RESULTS, &key);
                store.put(&TASK_RESULTS, &(key, task.id), &(deadline, old.into()));
                store.put(&TASK_RESULT_EXPIRY, &(deadline, (key, task.id)), &());
            }
        })
    },
};

pub const COPY_PRUNED_UNTIL: Migration = Migration {
    format_version: 3,
    name: "pruned_until_by_bucket",
    run_batch: |batch| {
        batch.rewrite_rows(&PRUNED_UNTIL, |store, (), pruned_until| {
            add_to_bucket(store, MIGRATED_BUCKET, None, pruned_until);
        })
    },
};

/// A task of format 1 has no `last_message`.
fn link_applied_update(store: &mut Store, key: InboxKey, message: &Format2Message) {
    if let Some(context) = message.task_context {
        link_task_result(store, key.agent, key.sender, key.id, context);
    }
}

/// The predecessor and the sender's sequence number.
type Format2Link = (Option<MessageId>, u32);

#[derive(Serialize, Deserialize)]
struct Format2Message {
    body_number: u64,
    copy: AcceptedCopy,
    state: State,
    position: Option<u64>,
    ordinal: Option<u64>,
    link: Format2Link,
    task_context: Option<TaskContext>,
    recipient_sequence_number: u32,
    is_extended: bool,
    failed_attempt_count: u32,
    dead_letter_reason: Option<FailureReason>,
}

#[derive(Serialize, Deserialize)]
struct Format2Record {
    result: Result<(), Failure>,
    expires_at: Timestamp,
    retained_until: Timestamp,
    recipient_sequence_number: u32,
    is_extended: bool,
    link: Format2Link,
    sender_hub: HubId,
}

#[derive(Serialize, Deserialize)]
struct Format3Record {
    result: Result<(), Failure>,
    send: RecordedSend,
    release_count: u8,
    expires_at: Timestamp,
    retained_until: Timestamp,
    recipient_sequence_number: u32,
    is_extended: bool,
    was_claimed_in_order: bool,
    link: Link,
    follows_task_end: bool,
    sender_hub: HubId,
}

#[derive(Deserialize)]
struct OldMessage {
    body_number: u64,
    copy: AcceptedCopy,
    state: OldState,
    position: Option<u64>,
    predecessor: Option<MessageId>,
    _successors: Vec<MessageId>,
    task_context: Option<(TaskId, TaskRole, Option<TaskState>, Timestamp)>,
    recipient_sequence_number: u32,
    is_redelivered: bool,
    dead_letter_reason: Option<FailureReason>,
}

#[derive(Deserialize)]
enum OldState {
    AwaitingPredecessor(MessageId),
    AwaitingUnknownPredecessor(MessageId),
    AwaitingCopy,
    Ready,
    Claimed { consumer: Name, duration_ms: u64, redeliver: bool },
}

#[derive(Deserialize)]
struct OldRecord {
    result: Result<(), Failure>,
    expires_at: Timestamp,
    recipient_sequence_number: u32,
    awaited_predecessor: Option<MessageId>,
}

fn convert_link((predecessor, sender_sequence_number): Format2Link) -> Link {
    Link {
        predecessor,
        sender_sequence_number,
        accepted_at: Timestamp::default(),
        expiry_chain: Default::default(),
    }
}

impl From<Format2Message> for InboxMessage {
    fn from(old: Format2Message) -> Self {
        Self {
            body_number: old.body_number,
            send: RecordedSend::new(None, old.copy.expires_at),
            release_count: 0,
            arrival_run_time: None,
            arrival_wall_time: None,
            copy: old.copy,
            state: old.state,
            position: old.position,
            ordinal: old.ordinal,
            link: convert_link(old.link),
            task_context: old.task_context,
            recipient_sequence_number: old.recipient_sequence_number,
            is_extended: old.is_extended,
            failed_attempt_count: old.failed_attempt_count,
            dead_letter_reason: old.dead_letter_reason,
        }
    }
}

impl From<OldMessage> for Format2Message {
    fn from(old: OldMessage) -> Self {
        // A message had a position once it was ready, so positions increase along a stream.
        let predecessor = match old.state {
            OldState::AwaitingPredecessor(id) | OldState::AwaitingUnknownPredecessor(id) => {
                Some(id)
            }
            _ => old.predecessor.filter(|_| old.position.is_none()),
        };
        let link = (predecessor, old.copy.sender_tip.sequence_number);
        let state = match old.state {
            OldState::AwaitingCopy => State::AwaitingCopy,
            OldState::Claimed { consumer, duration_ms, redeliver } => State::Claimed {
                consumer,
                lease: Lease { duration_ms, redeliver, ..Lease::default() },
            },
            _ => State::Queued,
        };
        // A worker's update now takes effect when it gets its ordinal, and no longer at its claim.
        let awaits_effect =
            old.copy.task.is_some_and(|part| part.is_update()) && old.task_context.is_none();
        let reason = old.copy.task.and_then(|part| part.failure_reason());
        Self {
            body_number: old.body_number,
            copy: old.copy,
            state,
            position: old.position,
            ordinal: old.position.filter(|_| predecessor.is_none() && !awaits_effect),
            link,
            task_context: (old.task_context).map(|(id, role, state, deadline)| TaskContext {
                id,
                role,
                state,
                reason,
                deadline,
            }),
            recipient_sequence_number: old.recipient_sequence_number,
            is_extended: false,
            failed_attempt_count: old.is_redelivered.into(),
            dead_letter_reason: old.dead_letter_reason,
        }
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::content::TaskPart;
    use zoweave_protocol::{AgentId, Digest, Tip};

    use super::*;

    fn build_unclaimed_result() -> Format2Message {
        let copy = AcceptedCopy {
            sender_hub: HubId::MIN,
            sender_tip: Tip { sequence_number: 0, digest: Digest::MIN },
            notice_issued_at: Timestamp(1),
            accepted_at: Timestamp(2),
            expires_at: Timestamp(3),
            queue: None,
            chain: None,
            task: Some(TaskPart::Update { task: TaskId::MAX, state: Some(TaskState::Completed) }),
            size_bytes: 0,
        };
        Format2Message::from(OldMessage {
            body_number: 7,
            copy,
            state: OldState::Ready,
            position: Some(5),
            predecessor: None,
            _successors: Vec::new(),
            task_context: None,
            recipient_sequence_number: 0,
            is_redelivered: false,
            dead_letter_reason: None,
        })
    }

    /// A start gives exactly such messages an ordinal, which applies an update to its task.
    #[test]
    fn unclaimed_result_of_format_1_awaits_its_ordinal() {
        assert!(InboxMessage::from(build_unclaimed_result()).follows_gap());
    }

    #[test]
    fn dead_letters_and_results_of_format_2_keep_their_bodies_and_deadlines() {
        let (store, key) = (&mut Store::in_memory(), InboxKey::first_of(AgentId::MIN));
        let (id, role, deadline) = (TaskId::MAX, TaskRole::Requester, Timestamp(9));
        let task_context = Some(TaskContext { id, role, state: None, reason: None, deadline });
        let dead_letter =
            (FailureReason::Rejected, Timestamp(4), deadline, build_unclaimed_result());
        store.put(&FORMAT_2_DEAD_LETTERS, &key, &dead_letter);
        store.put(
            &FORMAT_2_RESULTS,
            &key,
            &Format2Message { task_context, ..build_unclaimed_result() },
        );
        store.put(&FORMAT_2_RESULT_EXPIRY, &(deadline, key), &());

        KEY_DEAD_LETTERS_BY_SEND.run_to_completion(store);
        KEY_RESULTS_BY_TASK.run_to_completion(store);

        let (dead_letter_key, dead_letter) = store.scan_prefix(&DEAD_LETTERS, &key, 1).remove(0);
        assert_eq!(dead_letter.message.body_number, 7);
        assert!(store.contains(&DEAD_LETTER_EXPIRY, &(deadline, dead_letter_key)));
        assert_eq!(store.get(&TASK_RESULTS, &(key, id)).unwrap().1.body_number, 7);
        assert!(store.contains(&TASK_RESULT_EXPIRY, &(deadline, (key, id))));
    }
}
