//! Rewrites the replicas of store formats 1 and 2.

use std::sync::Arc;

use zoweave_protocol::record_proof::RecordProof;
use zoweave_protocol::wire::group::{GroupCounters, SignedCounters};
use zoweave_protocol::{AgentId, AgentRecord, HubId, KeyState, Signature};
use zoweave_runtime::Table;
use zoweave_runtime::store::Migration;

use super::counters::SIGNED_COUNTERS;
use super::{AgentEntry, ENTRIES, GROUPS, GroupNumber, GroupRow, build_account};
use crate::table_ids;

type FormatOneEntry = (KeyState, AgentRecord, bool, u64, Option<Arc<RecordProof>>, u32);
type FormatTwoCounters = (u64, u64, u32);
type FormatTwoGroup = (GroupNumber, FormatTwoCounters, u64);

const FORMAT_ONE_ENTRIES: Table<(GroupNumber, AgentId), FormatOneEntry> =
    Table::new(table_ids::AGENT_ENTRIES);
/// Each row ends with the group's estimated size.
const FORMAT_ONE_GROUPS: Table<HubId, (FormatTwoGroup, u64)> = Table::new(table_ids::GROUPS);
const FORMAT_TWO_GROUPS: Table<HubId, FormatTwoGroup> = Table::new(table_ids::GROUPS);
const FORMAT_TWO_SIGNED_COUNTERS: Table<HubId, Vec<(FormatTwoCounters, Signature)>> =
    Table::new(table_ids::SIGNED_COUNTERS);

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
            store.put(&FORMAT_TWO_GROUPS, &home, &row);
            store.charge_account(&build_account(home), stored_bytes);
        })
    },
};

pub const GROUP_COUNTER_MIGRATION: Migration = Migration {
    format_version: 3,
    name: "add_restore_numbers",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_TWO_GROUPS, |store, home, (number, counters, resident_count)| {
            let row = GroupRow { number, counters: convert_counters(counters), resident_count };
            store.put(&GROUPS, &home, &row);
        })
    },
};

pub const SIGNED_COUNTER_MIGRATION: Migration = Migration {
    format_version: 3,
    name: "add_signed_restore_numbers",
    run_batch: |batch| {
        batch.rewrite_rows(&FORMAT_TWO_SIGNED_COUNTERS, |store, home, old_row| {
            let row = old_row.into_iter().map(|(counters, signature)| SignedCounters {
                counters: convert_counters(counters),
                signature,
            });
            store.put(&SIGNED_COUNTERS, &home, &row.collect());
        })
    },
};

fn convert_counters(counters: FormatTwoCounters) -> GroupCounters {
    let (start_number, cold_start_number, settled_version) = counters;
    GroupCounters { start_number, cold_start_number, settled_version, restore_number: 0 }
}
