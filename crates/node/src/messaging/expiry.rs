//! Deadlines in the store, for state that is too large to keep timers in memory.
//!
//! Most deadlines only delete the record of finished work. They wait for a batch, since a scan costs
//! a wake-up and a sync. Only an urgent deadline, which can fail a message or a task, is handled on time.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_protocol::{Instant, Now, Timestamp};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::store::Key;
use zoweave_runtime::{Io, Store, Table};

/// Urgent deadlines are handled in batches this far apart.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds how long a step of the wall clock goes unnoticed.
pub(super) const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps a step short when many deadlines pass at once.
const MAX_BATCH_SIZE: usize = 512;
/// Other deadlines wait until this many have passed, or for [`MAX_PRUNING_DELAY`].
const PRUNING_BATCH_SIZE: usize = MAX_BATCH_SIZE / 4;
const MAX_PRUNING_DELAY: Duration = Duration::from_secs(30);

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

/// An entry need not be removed. The owner checks its own row when a deadline passes.
pub(super) struct ExpiryIndex<K: 'static> {
    table: &'static Table<(Timestamp, K), ()>,
    min_key: K,
    earliest_deadline: Option<Timestamp>,
    /// A lower bound of the urgent deadlines, if there is any.
    urgent_from: Option<Timestamp>,
    next_scan_at: Instant,
    next_pruning_at: Instant,
    /// The clocks at the last [`ExpiryIndex::pop_due`], which convert a deadline to a timeout.
    last_check: Now,
}

impl<K: Key + Copy> ExpiryIndex<K> {
    pub fn load(store: &Store, table: &'static Table<(Timestamp, K), ()>, min_key: K) -> Self {
        let earliest_deadline =
            store.scan(table, .., 1).first().map(|((deadline, _), ())| *deadline);
        let (urgent_from, next_scan_at, next_pruning_at, last_check) = Default::default();
        Self {
            table,
            min_key,
            earliest_deadline,
            urgent_from,
            next_scan_at,
            next_pruning_at,
            last_check,
        }
    }

    pub fn insert(&mut self, store: &mut Store, deadline: Timestamp, key: K) {
        store.put(self.table, &(deadline, key), &());
        self.earliest_deadline = Some(self.earliest_deadline.unwrap_or(deadline).min(deadline));
    }

    pub fn insert_urgent(&mut self, store: &mut Store, deadline: Timestamp, key: K) {
        self.insert(store, deadline, key);
        self.urgent_from = Some(self.urgent_from.unwrap_or(deadline).min(deadline));
    }

    /// `earliest_deadline` remains a lower bound.
    pub fn remove(&self, store: &mut Store, deadline: Timestamp, key: K) {
        store.delete(self.table, &(deadline, key));
    }

    /// Makes all stored deadlines urgent, since their rows do not say which are.
    pub fn with_urgency(self) -> Self {
        Self { urgent_from: self.earliest_deadline, ..self }
    }

    /// The owner has no unfinished work, so none of the present deadlines is urgent.
    pub fn clear_urgency(&mut self) {
        self.urgent_from = None;
    }

    fn pop_batch(&mut self, store: &mut Store, now: Now) -> Vec<K> {
        self.last_check = now;
        let Some(earliest_deadline) = self.earliest_deadline.filter(|_| self.is_due()) else {
            return Vec::new();
        };
        let start = (earliest_deadline, self.min_key);
        let end = (now.wall + Duration::from_millis(1), self.min_key);
        let rows = store.scan(self.table, start..end, MAX_BATCH_SIZE);
        let next_row = if rows.len() == MAX_BATCH_SIZE {
            self.next_pruning_at = now.monotonic;
            rows.last().copied()
        } else {
            self.next_scan_at = now.monotonic + MIN_CHECK_INTERVAL;
            let next_rows = store.scan(self.table, end.., PRUNING_BATCH_SIZE);
            let delay = (next_rows.get(PRUNING_BATCH_SIZE - 1))
                .map_or(MAX_PRUNING_DELAY, |((deadline, _), ())| deadline.duration_since(now.wall));
            self.next_pruning_at = now.monotonic + delay.min(MAX_PRUNING_DELAY);
            next_rows.first().copied()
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
        if !(self.is_due() && io.budget.try_charge(job, Cost::default())) {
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

    fn is_due(&self) -> bool {
        self.next_timeout().is_some_and(|time| time <= self.last_check.monotonic)
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let earliest_deadline = self.earliest_deadline?;
        let convert_deadline = |deadline: Timestamp, max_delay| {
            let delay = deadline.max(earliest_deadline).duration_since(self.last_check.wall);
            self.last_check.monotonic + delay.min(max_delay)
        };
        let pruning_at =
            convert_deadline(earliest_deadline, MAX_PRUNING_DELAY).max(self.next_pruning_at);
        let urgent_at = self.urgent_from.map(|time| convert_deadline(time, MAX_CHECK_INTERVAL));
        Some(urgent_at.unwrap_or(pruning_at).min(pruning_at).max(self.next_scan_at))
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

    #[test]
    fn only_urgent_deadlines_cause_a_scan_each() {
        let list_scans = |spacing_ms: u64, urgent_key: Option<u32>| {
            let store = &mut Store::in_memory();
            let mut index = ExpiryIndex::load(store, &DEADLINES, 0);
            for key in 0..200 {
                let deadline = Timestamp(u64::from(key) * spacing_ms);
                match urgent_key == Some(key) {
                    true => index.insert_urgent(store, deadline, key),
                    false => index.insert(store, deadline, key),
                }
            }
            let scans = std::iter::from_fn(|| {
                let milliseconds = index.next_timeout()?.0 / 1000;
                Some((milliseconds, index.pop_batch(store, create_now(milliseconds)).len()))
            });
            Vec::from_iter(scans.filter(|(_, key_count)| *key_count > 0).take(3))
        };
        assert_eq!(list_scans(1000, None), [(0, 1), (30_000, 30), (60_000, 30)]);
        assert_eq!(list_scans(10, None), [(0, 1), (1280, 128), (31_280, 71)]);
        assert_eq!(list_scans(1000, Some(40)), [(0, 1), (30_000, 30), (40_000, 10)]);
    }
}
