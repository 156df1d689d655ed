//! Limits the unanswered notice queries per home hub.
//!
//! Each first message starts a lookup. Without a limit, an overloaded hub's links fill with queries,
//! and every later step of every message waits behind them. journal/large-group.md has the measurements.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{HubId, Instant};

const INITIAL_LIMIT: f64 = 256.0;
const MIN_LIMIT: f64 = 8.0;
/// A window grows while answers take at most this much longer than its fastest one.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// A hub may hold a query for longer, so the query stops counting at this age.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct QueryWindows {
    /// A window is removed once it has no query.
    windows: HashMap<HubId, Window>,
    hubs_with_waiting_queries: BTreeSet<HubId>,
}

struct Window {
    waiting_tags: VecDeque<u64>,
    /// Tags and when they were sent, in that order.
    in_flight: VecDeque<(u64, Instant)>,
    limit: f64,
    min_round_trip: Duration,
}

impl QueryWindows {
    pub fn add_query(&mut self, home: HubId, tag: u64) {
        let window = self.windows.entry(home).or_insert_with(|| Window {
            waiting_tags: VecDeque::new(),
            in_flight: VecDeque::new(),
            limit: INITIAL_LIMIT,
            min_round_trip: Duration::MAX,
        });
        window.waiting_tags.push_back(tag);
        self.hubs_with_waiting_queries.insert(home);
    }

    /// Returns the tags to send now, and discards those for which `is_open` is false.
    pub fn take_admitted_tags(&mut self, now: Instant, is_open: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut tags = Vec::new();
        self.hubs_with_waiting_queries.retain(|home| {
            let window = &mut self.windows[home];
            window.expire_in_flight(now);
            while let Some(&tag) = window.waiting_tags.front() {
                if is_open(tag) {
                    if window.in_flight.len() as f64 >= window.limit {
                        return true;
                    }
                    window.in_flight.push_back((tag, now));
                    tags.push(tag);
                }
                window.waiting_tags.pop_front();
            }
            false
        });
        tags
    }

    pub fn record_answer(&mut self, now: Instant, home: HubId, tag: u64) {
        let Some(window) = self.windows.get_mut(&home) else { return };
        let Some(index) = window.in_flight.iter().position(|&(sent_tag, _)| sent_tag == tag) else {
            return;
        };
        let round_trip = now.duration_since(window.in_flight[index].1);
        // A hub reads queries in order, so it holds the earlier ones.
        window.in_flight.drain(..=index);
        window.min_round_trip = window.min_round_trip.min(round_trip);
        if round_trip > window.min_round_trip + TARGET_DELAY {
            window.limit = (window.limit - 0.5).max(MIN_LIMIT);
        } else if !window.waiting_tags.is_empty() {
            window.limit += 1.0;
        }
        if window.in_flight.is_empty() && window.waiting_tags.is_empty() {
            self.windows.swap_remove(&home);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let oldest = self.hubs_with_waiting_queries.iter();
        let oldest = oldest.filter_map(|home| self.windows[home].in_flight.front());
        oldest.map(|&(_, sent_at)| sent_at + IN_FLIGHT_TIMEOUT).min()
    }
}

impl Window {
    fn expire_in_flight(&mut self, now: Instant) {
        let expired_count =
            self.in_flight.partition_point(|&(_, sent_at)| sent_at + IN_FLIGHT_TIMEOUT <= now);
        self.in_flight.drain(..expired_count);
        self.limit = (self.limit - expired_count as f64 / 2.0).max(MIN_LIMIT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: HubId = HubId([1; 32]);

    fn create_backlog() -> QueryWindows {
        let mut windows = QueryWindows::default();
        (0..10_000).for_each(|tag| windows.add_query(HOME, tag));
        windows
    }

    /// Answers all admitted queries after each of `round_trips_ms`, and returns their counts.
    fn run_round_trips(round_trips_ms: &[u64]) -> Vec<usize> {
        let (mut windows, mut now) = (create_backlog(), Instant::default());
        let run_round_trip = |&round_trip_ms: &u64| {
            let tags = windows.take_admitted_tags(now, |_| true);
            now = now + Duration::from_millis(round_trip_ms);
            tags.iter().for_each(|&tag| windows.record_answer(now, HOME, tag));
            tags.len()
        };
        round_trips_ms.iter().map(run_round_trip).collect()
    }

    #[test]
    fn window_doubles_on_a_long_path_and_halves_while_answers_are_late() {
        assert_eq!(run_round_trips(&[300; 4]), [256, 512, 1024, 2048]);
        assert_eq!(
            run_round_trips(&[1, 200, 200, 200, 200, 200, 1, 1]),
            [256, 512, 256, 128, 64, 32, 16, 32]
        );
    }

    #[test]
    fn held_queries_stop_counting_after_a_later_answer_or_a_timeout() {
        let (mut windows, now) = (create_backlog(), Instant::default());
        assert_eq!(windows.take_admitted_tags(now, |_| true).len(), 256);
        windows.record_answer(now, HOME, 255);
        assert_eq!(windows.take_admitted_tags(now, |_| true).len(), 257);

        let timeout = windows.next_timeout().unwrap();
        assert_eq!(timeout, now + IN_FLIGHT_TIMEOUT);
        assert_eq!(windows.take_admitted_tags(timeout, |_| true).len(), 129);
    }

    #[test]
    fn full_window_delays_no_query_to_another_hub() {
        let (mut windows, now) = (create_backlog(), Instant::default());
        windows.take_admitted_tags(now, |_| true);
        windows.add_query(HubId([2; 32]), 10_000);
        assert_eq!(windows.take_admitted_tags(now, |_| true), [10_000]);
    }
}
