//! Deadlines in the store, for state that is too large to keep timers in memory.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{Instant, Now, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::Key;
use zoweave_runtime::{Io, Store, Table};

/// Deadlines are handled in batches this far apart, so that steady traffic costs few scans.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds how long a step of the wall clock goes unnoticed.
pub(super) const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps a step short when many deadlines pass at once.
const MAX_BATCH_SIZE: usize = 512;

/// A time on both clocks of [`zoweave_runtime::ExpiryClock`]. A lifetime ends when either reaches it:
/// only the wall clock counts downtime, and only the run time cannot be set.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ExpiryTime {
    pub wall: Timestamp,
    pub run_time: Timestamp,
}

impl ExpiryTime {
    pub fn has_passed_at(self, now: Self) -> bool {
        self.duration_since(now).is_zero()
    }

    pub fn duration_since(self, now: Self) -> Duration {
        self.wall.duration_since(now.wall).min(self.run_time.duration_since(now.run_time))
    }
}

impl Add<Duration> for ExpiryTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self { wall: self.wall + duration, run_time: self.run_time + duration }
    }
}

/// Entries are never cancelled. The owner checks its own row when a deadline passes.
pub(super) struct ExpiryIndex<K: 'static> {
    table: &'static Table<(Timestamp, K), ()>,
    min_key: K,
    earliest_deadline: Option<Timestamp>,
    next_scan_at: Instant,
    /// The clocks at the last [`ExpiryIndex::pop_due`], which convert a deadline to a timeout.
    last_check: Now,
}

impl<K: Key + Copy> ExpiryIndex<K> {
    pub fn load(store: &Store, table: &'static Table<(Timestamp, K), ()>, min_key: K) -> Self {
        let earliest_deadline =
            store.scan(table, .., 1).first().map(|((deadline, _), ())| *deadline);
        let (next_scan_at, last_check) = Default::default();
        Self { table, min_key, earliest_deadline, next_scan_at, last_check }
    }

    pub fn insert(&mut self, store: &mut Store, deadline: Timestamp, key: K) {
        store.put(self.table, &(deadline, key), &());
        self.earliest_deadline = Some(self.earliest_deadline.unwrap_or(deadline).min(deadline));
    }

    fn pop_batch(&mut self, store: &mut Store, now: Now) -> Vec<K> {
        self.last_check = now;
        let Some(earliest_deadline) = self.earliest_deadline else { return Vec::new() };
        if earliest_deadline > now.wall || self.next_scan_at > now.monotonic {
            return Vec::new();
        }
        let start = (earliest_deadline, self.min_key);
        let end = (now.wall + Duration::from_millis(1), self.min_key);
        let rows = store.scan(self.table, start..end, MAX_BATCH_SIZE);
        let next_row = if rows.len() == MAX_BATCH_SIZE {
            rows.last().copied()
        } else {
            self.next_scan_at = now.monotonic + MIN_CHECK_INTERVAL;
            store.scan(self.table, end.., 1).pop()
        };
        self.earliest_deadline = next_row.map(|((deadline, _), ())| deadline);
        for (row_key, ()) in &rows {
            store.delete(self.table, row_key);
        }
        rows.into_iter().map(|((_, key), ())| key).collect()
    }

    pub fn pop_due_by_run_time<R>(&mut self, io: &mut Io<R>) -> Vec<K> {
        self.pop_due(io, Job("pruning"), io.clock.run_time())
    }

    /// Removes and returns a batch of the keys that are due at `time`. Each flush must call it.
    pub fn pop_due<R>(&mut self, io: &mut Io<R>, job: Job, time: Timestamp) -> Vec<K> {
        self.last_check = Now { wall: time, ..io.now };
        let is_due = self.next_timeout().is_some_and(|time| time <= io.now.monotonic);
        if !(is_due && io.budget.try_charge(job, Cost::default())) {
            return Vec::new();
        }
        let keys = self.pop_batch(&mut io.store, self.last_check);
        io.budget.charge(job, Cost::of_rows(8 * keys.len()));
        keys
    }

    /// Removes and returns the key with the earliest deadline, whether or not that has passed.
    pub fn pop_first(&mut self, store: &mut Store) -> Option<K> {
        let first_row = store.scan(self.table, (self.earliest_deadline?, self.min_key).., 1).pop();
        self.earliest_deadline = first_row.map(|((deadline, _), ())| deadline);
        let (row_key @ (_, key), ()) = first_row?;
        store.delete(self.table, &row_key);
        Some(key)
    }

    pub fn is_empty(&self) -> bool {
        self.earliest_deadline.is_none()
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let delay = self.earliest_deadline?.duration_since(self.last_check.wall);
        Some(self.next_scan_at.max(self.last_check.monotonic + delay.min(MAX_CHECK_INTERVAL)))
    }
}

#[cfg(test)]
mod tests {
    use zoweave_runtime::TableId;

    use super::*;

    const DEADLINES: Table<(Timestamp, u32), ()> = Table::new(TableId::new(1, "deadlines"));

    fn create_now(milliseconds: u64) -> Now {
        Now { monotonic: Instant(milliseconds * 1000), wall: Timestamp(milliseconds) }
    }

    #[test]
    fn returns_each_due_key_once_across_batches_and_restarts() {
        let store = &mut Store::in_memory();
        let mut index = ExpiryIndex::load(store, &DEADLINES, 0);
        let last_key = MAX_BATCH_SIZE as u32;
        (0..=last_key).for_each(|key| index.insert(store, Timestamp(500), key));
        index.insert(store, Timestamp(9000), 7);

        assert!(index.pop_batch(store, create_now(499)).is_empty());
        assert_eq!(index.next_timeout(), Some(create_now(500).monotonic));
        assert_eq!(index.pop_batch(store, create_now(500)).len(), MAX_BATCH_SIZE);
        assert_eq!(index.pop_batch(store, create_now(500)), [last_key]);

        let mut index = ExpiryIndex::load(store, &DEADLINES, 0);
        assert_eq!(index.pop_batch(store, create_now(9000)), [7]);
        assert_eq!(index.next_timeout(), None);
    }
}
