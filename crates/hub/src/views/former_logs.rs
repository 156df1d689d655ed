//! Keeps the entries that a copy removes from this hub's log, until a later log is known to be whole.
//!
//! A hub that returns copies the current log, which may have been started without the hub's own. The
//! primary then reads them through [`super::missing_log`].

use std::collections::BTreeMap;
use std::ops::Bound;

use zoweave_protocol::session_log::SessionEntry;
use zoweave_protocol::{AgentId, HubId, View};
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::store::{Account, AccountKind};
use zoweave_runtime::{Io, Store, Table};

use super::log::{LOG_JOB, measure_claims};
use crate::relay::Quotas;
use crate::{Reply, table_ids};

/// By group and view number, the missing view of each log that this hub installed as the primary.
const INSTALLED_LOGS: Table<(HubId, u64), Option<View>> = Table::new(table_ids::INSTALLED_LOGS);
/// Each removed entry, with the tag that the log had then.
const REMOVED_ENTRIES: Table<(HubId, AgentId), (u64, SessionEntry)> =
    Table::new(table_ids::REMOVED_SESSION_ENTRIES);

/// A dishonest member can install any number of logs at a backup.
const MAX_LOG_COUNT: usize = 65_536;

pub(super) struct FormerLogs {
    home: HubId,
    /// For the removed entries, which may exceed their share of the disk only up to `quota_bytes`.
    account: Account,
    quota_bytes: u64,
    /// By view number, the missing view of each log that this hub can still supply. A backup's is only
    /// in memory, since no rollback counter covers its last reports.
    missing_views: BTreeMap<u64, Option<View>>,
    /// Where the deletion of the removed entries continues, if any may be left.
    deletion_cursor: Option<AgentId>,
}

impl FormerLogs {
    pub fn load(store: &Store, home: HubId, quota_bytes: u64) -> Self {
        let rows = store.scan_prefix(&INSTALLED_LOGS, &home, usize::MAX).into_iter();
        let missing_views = rows.map(|((_, number), view)| (number, view)).collect();
        let account = Account::root()
            .child(AccountKind("former logs"), &())
            .child(AccountKind("group"), &home);
        Self { home, account, quota_bytes, missing_views, deletion_cursor: Some(AgentId::MIN) }
    }

    /// Returns `None` unless this hub has every report that was confirmed in view `number`.
    pub fn get_missing_view(&self, number: u64) -> Option<Option<View>> {
        self.missing_views.get(&number).copied()
    }

    pub fn record_primary_log(&mut self, store: &mut Store, number: u64, missing: Option<View>) {
        store.put(&INSTALLED_LOGS, &(self.home, number), &missing);
        self.missing_views.insert(number, missing);
    }

    pub fn record_backup_log(&mut self, number: u64, missing: Option<View>) {
        if self.missing_views.len() < MAX_LOG_COUNT {
            self.missing_views.insert(number, missing);
        }
    }

    pub fn update_missing_view(&mut self, store: &mut Store, number: u64, missing: Option<View>) {
        self.missing_views.entry(number).and_modify(|view| *view = missing);
        if store.contains(&INSTALLED_LOGS, &(self.home, number)) {
            store.put(&INSTALLED_LOGS, &(self.home, number), &missing);
        }
    }

    pub fn forget_logs_before(&mut self, store: &mut Store, number: u64) {
        for (number, _) in self.missing_views.extract_if(..number, |_, _| true) {
            store.delete(&INSTALLED_LOGS, &(self.home, number));
        }
    }

    pub fn keep_entry(&mut self, store: &mut Store, agent: AgentId, tag: u64, entry: SessionEntry) {
        let byte_count = measure_entry(&entry);
        if store.get_usage(&self.account).byte_count + byte_count > self.quota_bytes
            && store.check_admission(&self.account, byte_count).is_err()
        {
            // Without this entry no former log is whole.
            self.forget_logs_before(store, u64::MAX);
        }
        if !self.missing_views.is_empty() {
            if let Some((_, replaced)) = store.get(&REMOVED_ENTRIES, &(self.home, agent)) {
                store.release_account(&self.account, measure_entry(&replaced));
            }
            store.charge_account(&self.account, byte_count);
            store.put(&REMOVED_ENTRIES, &(self.home, agent), &(tag, entry));
            self.deletion_cursor = Some(AgentId::MIN);
        }
    }

    /// Returns the first entry in `agents` that was removed from the log of view `number`, or from a
    /// later one.
    pub fn find_entry(
        &self,
        store: &Store,
        number: u64,
        (mut start, end): (Bound<AgentId>, Bound<AgentId>),
    ) -> Option<(AgentId, SessionEntry)> {
        let to_key = |agent| (self.home, agent);
        loop {
            let range = (start.map(to_key), end.map(to_key));
            let ((_, agent), (tag, entry)) = store.scan(&REMOVED_ENTRIES, range, 1).pop()?;
            if tag >= number {
                return Some((agent, entry));
            }
            start = Bound::Excluded(agent);
        }
    }

    /// Returns false if the step's budget ends first.
    pub fn delete_entries(&mut self, io: &mut Io<Reply>) -> bool {
        while let Some(first) = self.deletion_cursor {
            if !io.budget.try_charge(LOG_JOB, Cost::of_rows(2)) {
                return false;
            }
            let range = (self.home, first)..=(self.home, AgentId::MAX);
            let row = io.store.scan(&REMOVED_ENTRIES, range, 1).pop();
            if let Some((key, (_, entry))) = &row {
                io.store.delete(&REMOVED_ENTRIES, key);
                io.store.release_account(&self.account, measure_entry(entry));
            }
            self.deletion_cursor = row.map(|((_, agent), _)| agent);
        }
        true
    }
}

fn measure_entry(entry: &SessionEntry) -> u64 {
    Quotas::GROUP_ROW_BYTES + measure_claims(&entry.claims)
}
