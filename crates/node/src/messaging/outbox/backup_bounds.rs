//! Bounds the pending messages that a lost state may have reported as unprocessed.
//!
//! Only the process that accepted a message reports that. A store that its process left running may be
//! a snapshot, after which that process continued: nothing distinguishes a rollback in place from a crash.

use zoweave_protocol::AgentId;
use zoweave_runtime::store::RestoreMark;
use zoweave_runtime::{Store, Table};

use super::Outbox;
use crate::table_ids;

/// The pending messages below this position may come from a backup.
const RESTORED_BELOW: Table<(), u64> = Table::new(table_ids::OUTBOX_RESTORED_BELOW);
/// That position at each agent's latest recovery. A later rollback would cause another recovery.
const RECOVERED_BELOW: Table<AgentId, u64> = Table::new(table_ids::OUTBOX_RECOVERED_BELOW);
/// Has a row from a graceful stop until the next start.
const GRACEFUL_STOP: Table<(), ()> = Table::new(table_ids::OUTBOX_GRACEFUL_STOP);
const RESTORE_MARK: RestoreMark = RestoreMark::new("outbox");

impl Outbox {
    /// Acts once in each process. A start can lower the next position, so the bound follows.
    pub(super) fn record_start(&mut self, store: &mut Store) {
        if std::mem::replace(&mut self.has_recorded_start, true) {
            return;
        }
        let was_stopped = store.contains(&GRACEFUL_STOP, &());
        let stored_bound = store.get(&RESTORED_BELOW, &()).unwrap_or(1);
        let bound = match was_stopped && !RESTORE_MARK.is_set(store) {
            true => stored_bound.min(self.first_own_position),
            false => self.first_own_position,
        };
        if bound != stored_bound {
            store.put(&RESTORED_BELOW, &(), &bound);
        }
        if was_stopped {
            store.delete(&GRACEFUL_STOP, &());
        }
        RESTORE_MARK.clear(store);
    }

    /// From here on no message is private, so none is reported as unprocessed.
    pub fn handle_stop(&mut self, store: &mut Store) {
        self.record_start(store);
        self.first_own_position = u64::MAX;
        self.first_private_positions.clear();
        store.put(&GRACEFUL_STOP, &(), &());
    }

    pub(super) fn record_recovery_bound(&mut self, store: &mut Store, agent: AgentId) {
        self.record_start(store);
        let bound = store.get(&RESTORED_BELOW, &()).unwrap_or_default();
        store.put(&RECOVERED_BELOW, &agent, &bound);
    }
}

pub(super) fn may_come_from_backup(store: &Store, agent: AgentId, position: u64) -> bool {
    store.get(&RECOVERED_BELOW, &agent) > Some(position)
}
