//! Deadlines by key, with logarithmic updates and a deterministic firing order.

use std::collections::BTreeMap;
use std::hash::Hash;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;

use crate::Io;
use crate::scheduling::{Cost, Job};

/// A deadline and an insertion counter, which orders timers with equal deadlines.
type Position = (Instant, u64);

/// At most one timer per key.
#[derive(Debug)]
pub struct Timers<K> {
    queue: BTreeMap<Position, K>,
    positions: HashMap<K, Position>,
    insertion_count: u64,
}

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self { queue: BTreeMap::new(), positions: HashMap::default(), insertion_count: 0 }
    }
}

impl<K: Clone + Eq + Hash> Timers<K> {
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the deadline of `key`, replacing any previous one.
    pub fn set(&mut self, key: K, deadline: Instant) {
        self.insertion_count += 1;
        let position = (deadline, self.insertion_count);
        if let Some(previous) = self.positions.insert(key.clone(), position) {
            self.queue.remove(&previous);
        }
        self.queue.insert(position, key);
    }

    /// Sets the deadline of `key` unless it already has an earlier one.
    pub fn set_if_earlier(&mut self, key: K, deadline: Instant) {
        if self.get_deadline(&key).is_none_or(|current| deadline < current) {
            self.set(key, deadline);
        }
    }

    pub fn cancel(&mut self, key: &K) {
        if let Some(position) = self.positions.swap_remove(key) {
            self.queue.remove(&position);
        }
    }

    /// Removes and returns the earliest timer whose deadline is at or before `now`.
    pub fn pop_due(&mut self, now: Instant) -> Option<K> {
        let key = self.queue.first_entry().filter(|entry| entry.key().0 <= now)?.remove();
        self.positions.swap_remove(&key);
        Some(key)
    }

    /// As [`Self::pop_due`], and charges `row_count` rows to `job`. The timers beyond its budget stay due.
    pub fn pop_due_within_budget<R>(
        &mut self,
        io: &mut Io<R>,
        job: Job,
        row_count: usize,
    ) -> Option<K> {
        let now = io.now.monotonic;
        (self.next()? <= now && io.budget.try_charge(job, Cost::of_rows(row_count)))
            .then(|| self.pop_due(now))?
    }

    /// Returns the earliest deadline.
    pub fn next(&self) -> Option<Instant> {
        self.queue.first_key_value().map(|((deadline, _), _)| *deadline)
    }

    pub fn get_deadline(&self, key: &K) -> Option<Instant> {
        self.positions.get(key).map(|(deadline, _)| *deadline)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.positions.contains_key(key)
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_fire_by_deadline_then_insertion_order() {
        let mut timers = Timers::new();
        for (key, deadline) in [("replaced", 1), ("b", 5), ("a", 5), ("cancelled", 2)] {
            timers.set(key, Instant(deadline));
        }
        timers.set("replaced", Instant(6));
        timers.set_if_earlier("b", Instant(9));
        timers.cancel(&"cancelled");

        assert_eq!(timers.pop_due(Instant(4)), None);
        let fired: Vec<_> = std::iter::from_fn(|| timers.pop_due(Instant(5))).collect();
        assert_eq!(fired, ["b", "a"]);
        assert_eq!((timers.next(), timers.len()), (Some(Instant(6)), 1));
    }
}
