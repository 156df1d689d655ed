//! Stores in which groups this hub has not caught up since a known restore.

use zoweave_protocol::HubId;
use zoweave_protocol::wire::group::DiskState;
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use crate::table_ids;

const RESTORE_MARK: RestoreMark = RestoreMark::new("witness");
/// By home hub. A group has no row until the hub has caught up in it after the latest restore, so
/// this also covers the groups that a restored federation file does not list.
const CAUGHT_UP_GROUPS: Table<HubId, ()> = Table::new(table_ids::CAUGHT_UP_GROUPS);
/// The row exists once the store has been restored.
const WAS_RESTORED: Table<(), ()> = Table::new(table_ids::WITNESS_WAS_RESTORED);

pub(super) fn apply_restore_mark(store: &mut Store) {
    if RESTORE_MARK.is_set(store) {
        RESTORE_MARK.clear(store);
        record_restore(store);
    }
}

pub(super) fn record_restore(store: &mut Store) {
    store.put(&WAS_RESTORED, &(), &());
    for (home, ()) in store.scan(&CAUGHT_UP_GROUPS, .., usize::MAX) {
        store.delete(&CAUGHT_UP_GROUPS, &home);
    }
}

pub(super) fn record_catch_up(store: &mut Store, home: HubId) {
    if store.contains(&WAS_RESTORED, &()) {
        store.put(&CAUGHT_UP_GROUPS, &home, &());
    }
}

/// `is_disk_checked` says that this process has compared its rollback counter.
pub(super) fn read_disk_state(store: &Store, home: HubId, is_disk_checked: bool) -> DiskState {
    if store.contains(&WAS_RESTORED, &()) && !store.contains(&CAUGHT_UP_GROUPS, &home) {
        DiskState::Restored
    } else if is_disk_checked {
        DiskState::Intact
    } else {
        DiskState::Unchecked
    }
}
