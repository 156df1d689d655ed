//! Replaces an access key that an emergency rotation of release 0.2 left in place.
//!
//! That release's hubs returned only the entries of the reader's invitation, so a leaked key was harmless.

use zoweave_protocol::{Digest, RotationReason};
use zoweave_runtime::store::Migration;
use zoweave_runtime::{Store, Table};

use super::replication::KEY;
use crate::identity::keys::LOGS;
use crate::table_ids;

/// The id of the list of such a key.
const INHERITED_LIST: Table<(), Digest> = Table::new(table_ids::INHERITED_ACCESS_LIST);

pub(crate) const MARK_INHERITED_LIST: Migration = Migration {
    format_version: 3,
    name: "mark_inherited_access_list",
    run_batch: |batch| {
        batch.rewrite_rows(&LOGS, |store, _, event| {
            if event.claims_reason(RotationReason::Emergency)
                && let Some(key) = store.get(&KEY, &())
            {
                store.put(&INHERITED_LIST, &(), &key.derive_list_id());
            }
        })
    },
};

/// Whether the stored key may precede an emergency rotation of release 0.2.
pub(super) fn is_key_inherited(store: &Store) -> bool {
    let rows = store.get(&KEY, &()).zip(store.get(&INHERITED_LIST, &()));
    rows.is_some_and(|(key, list)| key.derive_list_id() == list)
}

pub(super) fn clear_inherited_mark(store: &mut Store) {
    store.delete(&INHERITED_LIST, &());
}
