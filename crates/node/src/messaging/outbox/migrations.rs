//! Rewrites the outbox's rows of store format 1.

use serde::{Deserialize, Serialize};
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::{AgentId, HubId, MessageId, Name, Timestamp};
use zoweave_runtime::Table;
use zoweave_runtime::store::Migration;

use super::accounts::build_outcome_account;
use super::tables::{FINISHED, OutboxKey};
use crate::table_ids;

const OLD_PENDING: Table<OutboxKey, OldPendingMessage> = Table::new(table_ids::OUTBOX_PENDING);
/// The current row is the old one, followed by `created_at` and `is_expiry_lowered`.
const EXTENDED_PENDING: Table<OutboxKey, (OldPendingMessage, Option<Timestamp>, bool)> =
    Table::new(table_ids::OUTBOX_PENDING);

pub const EXTEND_PENDING_MESSAGES: Migration = Migration {
    format_version: 2,
    name: "extend_pending_messages",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_PENDING, |store, key, old| {
            store.put(&EXTENDED_PENDING, &key, &(old, None, false));
        })
    },
};

pub const CHARGE_OUTCOMES: Migration = Migration {
    format_version: 2,
    name: "charge_outcomes",
    run_batch: |batch| {
        batch.rewrite_rows(&FINISHED, |store, _, _| {
            store.charge_account(&build_outcome_account(), 0)
        })
    },
};

#[derive(Serialize, Deserialize)]
struct OldPendingMessage {
    position: u64,
    recipient: AgentId,
    hub_hint: Option<HubId>,
    queue: Option<Name>,
    expires_at: Timestamp,
    size_bytes: u32,
    fingerprint: u32,
    previous: Option<MessageId>,
    next: Option<MessageId>,
    min_recipient_sequence_number: u32,
    recipient_sequence_number: Option<u32>,
    is_retry: bool,
    task: Option<TaskPart>,
}
