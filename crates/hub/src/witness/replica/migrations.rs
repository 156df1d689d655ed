//! Rewrites the replicas of store format 1.

use std::sync::Arc;

use zoweave_protocol::record_proof::RecordProof;
use zoweave_protocol::{AgentId, AgentRecord, HubId, KeyState};
use zoweave_runtime::Table;
use zoweave_runtime::store::Migration;

use super::{AgentEntry, ENTRIES, GROUPS, GroupNumber, GroupRow, build_account};
use crate::table_ids;

type FormatOneEntry = (KeyState, AgentRecord, bool, u64, Option<Arc<RecordProof>>, u32);

const FORMAT_ONE_ENTRIES: Table<(GroupNumber, AgentId), FormatOneEntry> =
    Table::new(table_ids::AGENT_ENTRIES);
/// Each row ends with the group's estimated size.
const FORMAT_ONE_GROUPS: Table<HubId, (GroupRow, u64)> = Table::new(table_ids::GROUPS);

pub const ENTRY_MIGRATION: Migration = Migration {
    format_version: 2,
    name: "add_acting_attachments",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_ONE_ENTRIES, |store, key, old_entry| {
            let (key_state, record, is_duplicitous, login_marker, record_proof, receipt_count) =
                old_entry;
            let entry = AgentEntry {
                key_state,
                record,
                is_duplicitous,
                login_marker,
                record_proof,
                receipt_count,
                acting_attachment: None,
            };
            store.put(&ENTRIES, &key, &entry);
        })
    },
};

pub const GROUP_MIGRATION: Migration = Migration {
    format_version: 2,
    name: "charge_replicas",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_ONE_GROUPS, |store, home, (row, stored_bytes)| {
            store.put(&GROUPS, &home, &row);
            store.charge_account(&build_account(home), stored_bytes);
        })
    },
};
