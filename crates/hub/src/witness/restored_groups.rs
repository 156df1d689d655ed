//! Stores in which groups this hub has not caught up since a known restore.

use zoweave_protocol::wire::group::DiskState;
use zoweave_protocol::{Group, HubId, Timestamp};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use crate::{Context, table_ids};

const RESTORE_MARK: RestoreMark = RestoreMark::new("witness");
/// By home hub. A group has no row until the hub has caught up in it after the latest restore, so
/// this also covers the groups that a restored federation file does not list.
const CAUGHT_UP_GROUPS: Table<HubId, ()> = Table::new(table_ids::CAUGHT_UP_GROUPS);
/// The row exists once the store has been restored.
const WAS_RESTORED: Table<(), ()> = Table::new(table_ids::WITNESS_WAS_RESTORED);
/// When the hub first caught up in its own group after the latest restore.
const RESTORE_END: Table<(), Timestamp> = Table::new(table_ids::WITNESS_RESTORE_END);
/// By home hub, the groups that have listed this hub. A hub that is added again reads their old replicas.
const POSSIBLY_SIGNED_GROUPS: Table<HubId, ()> = Table::new(table_ids::POSSIBLY_SIGNED_GROUPS);

pub(super) fn apply_restore_mark(store: &mut Store) {
    if RESTORE_MARK.is_set(store) {
        RESTORE_MARK.clear(store);
        record_restore(store);
    }
}

pub(super) fn record_restore(store: &mut Store) {
    store.put(&WAS_RESTORED, &(), &());
    store.delete(&RESTORE_END, &());
    for (home, ()) in store.scan(&CAUGHT_UP_GROUPS, .., usize::MAX) {
        store.delete(&CAUGHT_UP_GROUPS, &home);
    }
}

pub(super) fn record_catch_up(context: &mut Context, home: HubId) {
    let time = context.estimate_peer_time().unwrap_or_default().max(context.io.now.wall);
    let store = &mut context.io.store;
    if store.contains(&WAS_RESTORED, &()) {
        store.put(&CAUGHT_UP_GROUPS, &home, &());
        if home == context.hub_id && !store.contains(&RESTORE_END, &()) {
            store.put(&RESTORE_END, &(), &time);
        }
    }
}

/// Call this when the hub starts to cosign for `group`. It has lost nothing there if a version that
/// was issued after its restore has added it.
pub(super) fn record_membership(context: &mut Context, group: &Group) {
    let (file, store) = (context.federation.file(), &mut context.io.store);
    let max_clock_skew = context.config.settings.max_clock_skew;
    let entry = context.federation.get_hub(group.home).expect("the group is in the federation");
    let is_new_member = group.version == file.version
        && entry.former_groups.iter().all(|former| !former.cosigners.contains(&context.hub_id))
        && store.get(&RESTORE_END, &()).is_some_and(|end| end + max_clock_skew < file.issued_at);
    if store.contains(&POSSIBLY_SIGNED_GROUPS, &group.home) {
        return;
    }
    if is_new_member {
        store.put(&CAUGHT_UP_GROUPS, &group.home, &());
    }
    store.put(&POSSIBLY_SIGNED_GROUPS, &group.home, &());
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
