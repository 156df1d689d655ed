//! Rewrites the relay's rows of store format 1.

use serde::{Deserialize, Serialize};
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
    let summary = EnvelopeSummary {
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
    backlog::write_index_rows(
        store,
        (QueueId::new(destination, summary.stream(), key.kind), position),
        &summary,
    );
    quota::charge_envelope(store, destination, &summary);
}
