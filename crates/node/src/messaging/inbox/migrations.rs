//! Converts the inbox's rows of store format 1, and charges the disk for them.
//!
//! A store's run time starts at its wall time, so the old expiry indexes stay as they are.

use serde::Deserialize;
use zoweave_client::types::{TaskContext, TaskRole};
use zoweave_protocol::{
    Failure, FailureReason, HubId, MessageId, Name, TaskId, TaskState, Timestamp,
};
use zoweave_runtime::Table;
use zoweave_runtime::store::Migration;

use super::accounts::build_finished_account;
use super::dead_letters::RETENTION;
use super::tables::{
    AcceptedCopy, DEAD_LETTERS, FINISHED, FinishedMessage, InboxKey, InboxMessage, Lease, Link,
    State, StoredDeadLetter, UNFINISHED,
};
use crate::table_ids;

const OLD_UNFINISHED: Table<InboxKey, OldMessage> = Table::new(table_ids::INBOX_UNFINISHED);
const OLD_FINISHED: Table<InboxKey, OldRecord> = Table::new(table_ids::INBOX_FINISHED);
const OLD_DEAD_LETTERS: Table<InboxKey, (FailureReason, Timestamp, OldMessage)> =
    Table::new(table_ids::DEAD_LETTERS);

pub const CONVERT_UNFINISHED: Migration = Migration {
    format_version: 2,
    name: "inbox_unfinished",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_UNFINISHED, |store, key, old| {
            store.put(&UNFINISHED, &key, &old.into());
        })
    },
};

pub const CONVERT_FINISHED: Migration = Migration {
    format_version: 2,
    name: "inbox_finished",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_FINISHED, |store, key, old| {
            let finished = FinishedMessage {
                result: old.result,
                expires_at: old.expires_at,
                retained_until: old.expires_at,
                recipient_sequence_number: old.recipient_sequence_number,
                is_extended: false,
                link: Link { predecessor: old.awaited_predecessor, sender_sequence_number: 0 },
                // Format 1 did not record the hub.
                sender_hub: HubId::MIN,
            };
            store.charge_account(&build_finished_account(finished.sender_hub, key.sender), 0);
            store.put(&FINISHED, &key, &finished);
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
            let (message, retained_until) = (old.into(), failed_at + RETENTION);
            let dead_letter = StoredDeadLetter { reason, failed_at, retained_until, message };
            store.put(&DEAD_LETTERS, &key, &dead_letter);
        })
    },
};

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

impl From<OldMessage> for InboxMessage {
    fn from(old: OldMessage) -> Self {
        // A message had a position once it was ready, so positions increase along a stream.
        let predecessor = match old.state {
            OldState::AwaitingPredecessor(id) | OldState::AwaitingUnknownPredecessor(id) => {
                Some(id)
            }
            _ => old.predecessor.filter(|_| old.position.is_none()),
        };
        let link =
            Link { predecessor, sender_sequence_number: old.copy.sender_tip.sequence_number };
        let state = match old.state {
            OldState::AwaitingCopy => State::AwaitingCopy,
            OldState::Claimed { consumer, duration_ms, redeliver } => State::Claimed {
                consumer,
                lease: Lease { duration_ms, redeliver, ..Lease::default() },
            },
            _ => State::Queued,
        };
        let reason = old.copy.task.and_then(|part| part.failure_reason());
        Self {
            body_number: old.body_number,
            copy: old.copy,
            state,
            position: old.position,
            ordinal: old.position.filter(|_| predecessor.is_none()),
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
