//! Bounds the rows that may come from a backup, and so may be older than what an application knows.
//!
//! Only the process that accepted a message reports it as unprocessed. A store that its process left
//! running may be a snapshot, after which that process continued: a rollback in place looks like a crash.

use zoweave_protocol::{AgentId, Timestamp};
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use super::Outbox;
use crate::messaging::services::Services;
use crate::table_ids;

/// The pending messages below this position may come from a backup.
const RESTORED_BELOW: Table<(), u64> = Table::new(table_ids::OUTBOX_RESTORED_BELOW);
/// That position at each agent's latest recovery. A later rollback would cause another recovery.
const RECOVERED_BELOW: Table<AgentId, u64> = Table::new(table_ids::OUTBOX_RECOVERED_BELOW);
/// The wall time at which the node last learned of a restore, from its mark or from a recovery.
const RESTORED_AT: Table<(), Timestamp> = Table::new(table_ids::OUTBOX_RESTORED_AT);
/// Has a row from a graceful stop until the next start.
const GRACEFUL_STOP: Table<(), ()> = Table::new(table_ids::OUTBOX_GRACEFUL_STOP);
const RESTORE_MARK: RestoreMark = RestoreMark::new("outbox");

impl Outbox {
    /// Acts once in each process. A start can lower the next position, so the bound follows.
    pub(super) fn record_start(&mut self, services: &mut Services) {
        if std::mem::replace(&mut self.has_recorded_start, true) {
            return;
        }
        let (now, store) = (services.now().wall, services.store_mut());
        let (is_restored, was_stopped) =
            (RESTORE_MARK.is_set(store), store.contains(&GRACEFUL_STOP, &()));
        let stored_bound = store.get(&RESTORED_BELOW, &()).unwrap_or(1);
        let bound = match was_stopped && !is_restored {
            true => stored_bound.min(self.first_own_position),
            false => self.first_own_position,
        };
        if bound != stored_bound {
            store.put(&RESTORED_BELOW, &(), &bound);
        }
        if was_stopped {
            store.delete(&GRACEFUL_STOP, &());
        }
        if is_restored {
            store.put(&RESTORED_AT, &(), &now);
            RESTORE_MARK.clear(store);
        }
    }

    /// From here on the process reports no message as unprocessed.
    pub fn handle_stop(&mut self, services: &mut Services) {
        self.record_start(services);
        self.is_stopping = true;
        self.report_all_records(services);
        services.store_mut().put(&GRACEFUL_STOP, &(), &());
    }

    pub(super) fn record_recovery_bounds(&mut self, services: &mut Services, agent: AgentId) {
        self.record_start(services);
        let (now, store) = (services.now().wall, services.store_mut());
        let bound = store.get(&RESTORED_BELOW, &()).unwrap_or_default();
        store.put(&RECOVERED_BELOW, &agent, &bound);
        store.put(&RESTORED_AT, &(), &now);
    }
}

pub(super) fn may_come_from_backup(store: &Store, agent: AgentId, position: u64) -> bool {
    store.get(&RECOVERED_BELOW, &agent) > Some(position)
}

/// Returns the wall time at which the node last learned of a restore.
pub(super) fn get_restore_time(services: &Services) -> Option<Timestamp> {
    let (now, store) = (services.now().wall, services.store());
    // The commands of the first step precede its flush, which clears the mark.
    if RESTORE_MARK.is_set(store) {
        return Some(now);
    }
    store.get(&RESTORED_AT, &()).map(|time| time.min(now))
}

pub(super) fn delete_bound(store: &mut Store, agent: AgentId) {
    store.delete(&RECOVERED_BELOW, &agent);
}
