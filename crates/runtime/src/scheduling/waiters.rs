//! The requests that wait for a change, such as long polls.

use std::hash::Hash;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::{Entry, HashMap, HashSet};

use crate::{RequestId, Timers};

/// Each request has a state `V`, the keys `K` whose changes concern it, and a deadline.
#[derive(Debug)]
pub struct Waiters<K, V> {
    requests: HashMap<RequestId, (Vec<K>, V)>,
    requests_by_key: HashMap<K, HashSet<RequestId>>,
    deadlines: Timers<RequestId>,
}

impl<K, V> Default for Waiters<K, V> {
    fn default() -> Self {
        let (requests, requests_by_key, deadlines) = Default::default();
        Self { requests, requests_by_key, deadlines }
    }
}

impl<K: Clone + Eq + Hash, V> Waiters<K, V> {
    /// Registers `request`, replacing any earlier registration.
    pub fn insert(&mut self, request: RequestId, keys: Vec<K>, deadline: Instant, state: V) {
        self.remove(request);
        for key in &keys {
            self.requests_by_key.entry(key.clone()).or_default().insert(request);
        }
        self.deadlines.set(request, deadline);
        self.requests.insert(request, (keys, state));
    }

    /// Removes a request that was answered or canceled.
    pub fn remove(&mut self, request: RequestId) -> Option<V> {
        let (keys, state) = self.requests.swap_remove(&request)?;
        self.deadlines.cancel(&request);
        for key in keys {
            if let Entry::Occupied(mut entry) = self.requests_by_key.entry(key) {
                entry.get_mut().swap_remove(&request);
                if entry.get().is_empty() {
                    entry.swap_remove();
                }
            }
        }
        Some(state)
    }

    /// Removes and returns a request whose deadline is at or before `now`.
    pub fn pop_due(&mut self, now: Instant) -> Option<(RequestId, V)> {
        let request = self.deadlines.pop_due(now)?;
        Some((request, self.remove(request)?))
    }

    /// Returns the requests that wait for `key`. They stay registered.
    pub fn list_requests(&self, key: &K) -> Vec<RequestId> {
        self.requests_by_key.get(key).into_iter().flatten().copied().collect()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.requests_by_key.contains_key(key)
    }

    pub fn get(&self, request: RequestId) -> Option<&V> {
        self.requests.get(&request).map(|(_, state)| state)
    }

    pub fn get_mut(&mut self, request: RequestId) -> Option<&mut V> {
        self.requests.get_mut(&request).map(|(_, state)| state)
    }

    pub fn iter(&self) -> impl Iterator<Item = (RequestId, &V)> {
        self.requests.iter().map(|(request, (_, state))| (*request, state))
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.deadlines.next()
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_request_leaves_no_key_and_no_deadline() {
        let mut waiters = Waiters::default();
        waiters.insert(RequestId(1), vec!['a', 'b', 'a'], Instant(5), "first");
        waiters.insert(RequestId(2), vec!['b'], Instant(9), "second");
        assert_eq!(waiters.list_requests(&'b'), [RequestId(1), RequestId(2)]);

        assert_eq!(waiters.pop_due(Instant(4)), None);
        assert_eq!(waiters.pop_due(Instant(5)), Some((RequestId(1), "first")));
        assert_eq!((waiters.contains_key(&'a'), waiters.contains_key(&'b')), (false, true));

        assert_eq!(waiters.remove(RequestId(2)), Some("second"));
        assert_eq!((waiters.contains_key(&'b'), waiters.next_deadline()), (false, None));
    }
}
