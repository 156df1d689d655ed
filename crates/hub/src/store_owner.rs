//! Names the hub in its store, so that `restore` can identify a snapshot, which has no manifest.

use zoweave_protocol::HubId;
use zoweave_runtime::{Store, Table};

use crate::table_ids;

/// Also read from nodes' stores, so no table of a node may have this id.
const STORE_OWNER: Table<(), HubId> = Table::new(table_ids::STORE_OWNER);

/// Returns `None` for a node's store, and for one that only releases before 0.3 have used.
pub fn read_store_owner(store: &Store) -> Option<HubId> {
    store.get(&STORE_OWNER, &())
}

pub(crate) fn record_store_owner(store: &mut Store, hub: HubId) {
    if read_store_owner(store) != Some(hub) {
        store.put(&STORE_OWNER, &(), &hub);
    }
}
