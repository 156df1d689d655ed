//! Rewrites the outbox's rows of store formats 1 to 3.

use serde::{Deserialize, Serialize};
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::expiry_chain::ExpiryChain;
use zoweave_protocol::receipt_token::TokenDigest;
use zoweave_protocol::send_identity::SendIdentity;
use zoweave_protocol::{AgentId, Failure, HubId, MessageId, Name, TaskId, Timestamp};
use zoweave_runtime::Table;
use zoweave_runtime::store::Migration;

use super::accounts::build_outcome_account;
use super::expiration::MIN_OUTCOME_RETENTION;
use super::tables::{FINISHED, FinishedMessage, OutboxKey};
use crate::table_ids;

const OLD_PENDING: Table<OutboxKey, OldPendingMessage> = Table::new(table_ids::OUTBOX_PENDING);
/// The row of format 2 is the old one, followed by the fields from `created_at` on.
const EXTENDED_PENDING: Table<OutboxKey, ExtendedMessage> = Table::new(table_ids::OUTBOX_PENDING);
const OLD_FINISHED: Table<OutboxKey, OldOutcome> = Table::new(table_ids::OUTBOX_FINISHED);
/// The row of format 2 is the old one, followed by `retained_until`.
const EXTENDED_FINISHED: Table<OutboxKey, (OldOutcome, Timestamp)> =
    Table::new(table_ids::OUTBOX_FINISHED);
/// The row of format 3 adds the fields from `send` on.
const IDENTIFIED_PENDING: Table<
    OutboxKey,
    (ExtendedMessage, Option<SendIdentity>, bool, ExpiryChain, Timestamp),
> = Table::new(table_ids::OUTBOX_PENDING);
/// The row of format 3 adds `send`.
const IDENTIFIED_FINISHED: Table<OutboxKey, (OldOutcome, Timestamp, Option<SendIdentity>)> =
    Table::new(table_ids::OUTBOX_FINISHED);

type ExtendedMessage =
    (OldPendingMessage, Option<Timestamp>, bool, Timestamp, u32, Option<TokenDigest>);
type OldOutcome = (Result<(), Failure>, AgentId, Timestamp, Timestamp, u32, Option<TaskId>);

pub const EXTEND_PENDING_MESSAGES: Migration = Migration {
    format_version: 2,
    name: "extend_pending_messages",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_PENDING, |store, key, old| {
            // A store's run time starts at its wall time.
            let run_time_expiry = old.expires_at;
            store.put(&EXTENDED_PENDING, &key, &(old, None, false, run_time_expiry, 0, None));
        })
    },
};

pub const CONVERT_OUTCOMES: Migration = Migration {
    format_version: 2,
    name: "outcomes",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_FINISHED, |store, key, old| {
            let (_, _, expires_at, finished_at, ..) = old;
            let retained_until = expires_at.max(finished_at + MIN_OUTCOME_RETENTION);
            store.put(&EXTENDED_FINISHED, &key, &(old, retained_until));
            store.charge_account(&build_outcome_account(), 0)
        })
    },
};

pub const ADD_PENDING_IDENTITIES: Migration = Migration {
    format_version: 3,
    name: "pending_identities",
    run_batch: |batch| {
        batch.rewrite_rows(&EXTENDED_PENDING, |store, key, old| {
            store.put(
                &IDENTIFIED_PENDING,
                &key,
                &(old, None, false, ExpiryChain::default(), Timestamp(0)),
            );
        })
    },
};

pub const ADD_OUTCOME_IDENTITIES: Migration = Migration {
    format_version: 3,
    name: "outcome_identities",
    run_batch: |batch| {
        batch.rewrite_rows(&EXTENDED_FINISHED, |store, key, (old, retained_until)| {
            store.put(&IDENTIFIED_FINISHED, &key, &(old, retained_until, None));
        })
    },
};

pub const SHRINK_OUTCOMES: Migration = Migration {
    format_version: 4,
    name: "shrink_outcomes",
    run_batch: |batch| {
        batch.rewrite_rows(&IDENTIFIED_FINISHED, |store, key, (old, retained_until, send)| {
            let (result, recipient, expires_at, finished_at, fingerprint, task) = old;
            let finished = FinishedMessage {
                result,
                recipient,
                expires_at,
                finished_at,
                fingerprint,
                task,
                retained_until,
                send,
                times: None,
            };
            store.put(&FINISHED, &key, &finished);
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
