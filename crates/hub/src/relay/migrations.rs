//! Rewrites the relay's rows of store formats 1 to 3.

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::relay::QueueTag;
use zoweave_protocol::{AgentId, EnvelopeKey, HubId, InvitationId, ProcessId, Timestamp};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Store, Table};

use super::backlog::{self, EnvelopeSummary, Position};
use super::queue::{Destination, QueueId};
use super::quota;
use crate::table_ids;

type OldQueueKey = ((Destination, u16, u16), Position);

const OLD_QUEUES: Table<OldQueueKey, OldSummary> = Table::new(table_ids::OLD_RELAY_QUEUES);
const OLD_USAGE: Table<(u8, AgentId, HubId), (u64, u64)> = Table::new(table_ids::OLD_RELAY_USAGE);
const FORMAT_2_QUEUES: Table<(QueueId, Position), Format2Summary> =
    Table::new(table_ids::RELAY_QUEUES);

pub const MOVE_ENVELOPES_TO_STREAMS: Migration = Migration {
    format_version: 2,
    name: "move_envelopes_to_streams",
    run_batch: |batch| batch.rewrite_rows(&OLD_QUEUES, move_envelope),
};

pub const DELETE_RELAY_USAGE: Migration = Migration {
    format_version: 2,
    name: "delete_relay_usage",
    run_batch: |batch| {
        batch.rewrite_rows(&OLD_USAGE, |store, key, _| store.delete(&OLD_USAGE, &key))
    },
};

pub const ADD_COPY_TIMESTAMPS: Migration = Migration {
    format_version: 3,
    name: "add_copy_timestamps",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_2_QUEUES, |store, key, old| {
            store.put(&backlog::QUEUES, &key, &EnvelopeSummary::from(old))
        })
    },
};

pub const COUNT_INDIRECT_COPIES: Migration = Migration {
    format_version: 4,
    name: "count_indirect_copies",
    run_batch: |batch| {
        batch.rewrite_rows(&backlog::QUEUES, |store, _, summary| {
            if let Some(account) = quota::find_indirect_account(&summary) {
                store.charge_account(&account, summary.size_bytes);
            }
        })
    },
};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Format2Summary {
    key: EnvelopeKey,
    sender_hub: HubId,
    recipient_hub: HubId,
    expires_at: Timestamp,
    size_bytes: u64,
    invitation: Option<InvitationId>,
    source_hub: HubId,
    guest_group: Option<HubId>,
    queue_tag: QueueTag,
    stored_at: Option<Timestamp>,
}

impl From<Format2Summary> for EnvelopeSummary {
    fn from(old: Format2Summary) -> Self {
        Self {
            key: old.key,
            sender_hub: old.sender_hub,
            recipient_hub: old.recipient_hub,
            expires_at: old.expires_at,
            size_bytes: old.size_bytes,
            invitation: old.invitation,
            source_hub: old.source_hub,
            guest_group: old.guest_group,
            queue_tag: old.queue_tag,
            stored_at: old.stored_at,
            copy_stored_at: old.stored_at,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct OldSummary {
    key: EnvelopeKey,
    sender_hub: HubId,
    recipient_hub: HubId,
    expires_at: Timestamp,
    size_bytes: u64,
    invitation: Option<InvitationId>,
    clear_for: Option<ProcessId>,
}

fn move_envelope(
    store: &mut Store,
    old_key @ ((destination, ..), position): OldQueueKey,
    old: OldSummary,
) {
    let OldSummary { key, sender_hub, recipient_hub, expires_at, size_bytes, invitation, .. } = old;
    let row = Format2Summary {
        key,
        sender_hub,
        recipient_hub,
        expires_at,
        size_bytes,
        invitation,
        source_hub: sender_hub,
        guest_group: None,
        queue_tag: 0,
        stored_at: None,
    };
    store.delete(&OLD_QUEUES, &old_key);
    let summary = EnvelopeSummary::from(row);
    let new_key = (QueueId::new(destination, summary.stream(), key.kind), position);
    backlog::write_index_rows(store, new_key, &summary);
    // `ADD_COPY_TIMESTAMPS` runs later, and reads this row in format 2.
    store.put(&FORMAT_2_QUEUES, &new_key, &row);
    quota::charge_envelope(store, destination, &summary);
}
