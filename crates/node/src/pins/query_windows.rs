//! Limits the unanswered notice queries per home hub.
//!
//! Each first message starts a lookup. Without a limit, an overloaded hub's links fill with queries,
//! and every later step of every message waits behind them. journal/large-group.md has the measurements.
//!
//! A hub holds the query for an agent that has no notice. A **probe** is a query that it does not hold,
//! and its answer shows that the earlier ones load no link.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{HubId, Instant};

const INITIAL_LIMIT: f64 = 256.0;
/// A hub can be the first hop of thousands of windows, and their sum is its least queue.
const MIN_LIMIT: f64 = 2.0;
/// A window grows while answers take at most this much longer than its fastest one.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// A window whose oldest query has this age counts as full, so that it needs no answer to detect an overload.
const OVERDUE_AGE: Duration = Duration::from_secs(1);
/// A full window sends a probe once its oldest query has this age, and twice its `probe_round_trip`.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(250);
/// Exceeds the time after which a hub answers `Unreachable` for a probe that it has forwarded.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// The latest probe's round trip, or a shorter one since. A query's can include seconds of being held.
    probe_round_trip: Duration,
    /// The tag of the unanswered probe, and when it was sent.
    probe: Option<(u64, Instant)>,
    /// Whether the latest answer was a probe's, and released queries. The next probe then has no delay.
    is_hub_holding: bool,
}

impl QueryWindows {
    pub fn add_query(&mut self, home: HubId, tag: u64) {
        let window = self.windows.entry(home).or_insert_with(|| Window::new(INITIAL_LIMIT));
        window.waiting_tags.push_back(tag);
        self.hubs_with_waiting_queries.insert(home);
    }

    /// Keeps the limits that an overload has reduced, since all nodes of a hub change their links together.
    pub fn remove_all_queries(&mut self) {
        self.hubs_with_waiting_queries.clear();
        self.windows.retain(|_, window| {
            *window = Window::new(window.limit);
            window.limit < INITIAL_LIMIT
        });
    }

    /// Returns the tags to send now, and discards those for which `is_open` is false.
    pub fn take_admitted_tags(&mut self, now: Instant, is_open: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut tags = Vec::new();
        self.hubs_with_waiting_queries.retain(|home| {
            let window = &mut self.windows[home];
            while window.in_flight.pop_front_if(|(tag, _)| !is_open(*tag)).is_some() {}
            while let Some(&tag) = window.waiting_tags.front() {
                if is_open(tag) {
                    if window.is_full(now) {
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

    /// Returns the home hubs to probe now, each with a tag that it takes from `next_tag`.
    pub fn take_due_probes(&mut self, now: Instant, next_tag: &mut u64) -> Vec<(HubId, u64)> {
        let mut probes = Vec::new();
        for &home in &self.hubs_with_waiting_queries {
            let window = &mut self.windows[&home];
            if window.get_probe_time().is_some_and(|time| time <= now) {
                window.probe = Some((*next_tag, now));
                probes.push((home, *next_tag));
                *next_tag += 1;
            }
        }
        probes
    }

    /// Ignores a `tag` of no probe.
    pub fn record_probe_answer(&mut self, now: Instant, tag: u64) {
        self.windows.retain(|_, window| {
            let probe = window.probe.take_if(|(probe_tag, _)| *probe_tag == tag);
            let Some((_, sent_at)) = probe else { return true };
            let held_count = window.in_flight.partition_point(|&(_, time)| time <= sent_at);
            window.probe_round_trip = now.duration_since(sent_at);
            let is_late = window.record_round_trip(window.probe_round_trip, held_count);
            window.in_flight.drain(..held_count);
            window.is_hub_holding = held_count > 0 && !is_late;
            !window.is_empty()
        });
    }

    pub fn record_answer(&mut self, now: Instant, home: HubId, tag: u64) {
        let Some(window) = self.windows.get_mut(&home) else { return };
        let Some(index) = window.in_flight.iter().position(|&(sent_tag, _)| sent_tag == tag) else {
            return;
        };
        let round_trip = now.duration_since(window.in_flight[index].1);
        window.probe_round_trip = window.probe_round_trip.min(round_trip);
        if !window.record_round_trip(round_trip, 1) && !window.waiting_tags.is_empty() {
            window.limit += 1.0;
        }
        // A hub reads queries in order, so it holds the earlier ones.
        window.in_flight.drain(..=index);
        window.is_hub_holding = false;
        if window.is_empty() {
            self.windows.swap_remove(&home);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let get_timeout = |home: &HubId| self.windows[home].get_probe_time();
        self.hubs_with_waiting_queries.iter().filter_map(get_timeout).min()
    }
}

impl Window {
    fn new(limit: f64) -> Self {
        Self {
            waiting_tags: VecDeque::new(),
            in_flight: VecDeque::new(),
            limit,
            min_round_trip: Duration::MAX,
            probe_round_trip: Duration::ZERO,
            probe: None,
            is_hub_holding: false,
        }
    }

    fn is_empty(&self) -> bool {
        self.in_flight.is_empty() && self.waiting_tags.is_empty()
    }

    fn is_full(&self, now: Instant) -> bool {
        let is_overdue = self.in_flight.front().is_some_and(|&(_, time)| time + OVERDUE_AGE <= now);
        self.in_flight.len() as f64 >= if is_overdue { MIN_LIMIT } else { self.limit }
    }

    fn get_probe_time(&self) -> Option<Instant> {
        let &(_, oldest_sent_at) = self.in_flight.front()?;
        Some(match self.probe {
            Some((_, sent_at)) => sent_at + PROBE_TIMEOUT,
            None if self.is_hub_holding => oldest_sent_at,
            None => {
                oldest_sent_at + (2 * self.probe_round_trip).clamp(MIN_PROBE_DELAY, PROBE_TIMEOUT)
            }
        })
    }

    /// Records an answer that ends `query_count` queries, which are still in flight. Returns whether it is late.
    fn record_round_trip(&mut self, round_trip: Duration, query_count: usize) -> bool {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let is_late = round_trip > (self.min_round_trip + TARGET_DELAY).min(OVERDUE_AGE);
        if is_late {
            if round_trip >= OVERDUE_AGE {
                self.limit = self.limit.min(self.in_flight.len() as f64);
            }
            self.limit = (self.limit - query_count as f64 / 2.0).max(MIN_LIMIT);
        }
        is_late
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
    fn held_queries_stop_counting_after_a_later_answer_or_their_lookups_end() {
        let (mut windows, now) = (create_backlog(), Instant::default());
        assert_eq!(windows.take_admitted_tags(now, |_| true).len(), 256);
        windows.record_answer(now, HOME, 255);
        assert_eq!(windows.take_admitted_tags(now, |_| true).len(), 257);
        assert_eq!(windows.take_admitted_tags(now, |tag| tag >= 266).len(), 10);
    }

    #[test]
    fn hub_that_answers_nothing_gets_only_probes_after_a_second() {
        let (mut windows, mut now) = (QueryWindows::default(), Instant::default());
        let (mut query_count, mut next_probe_tag) = (0, 1000);
        for tag in 0..100 {
            windows.add_query(HOME, tag);
            query_count += windows.take_admitted_tags(now, |_| true).len();
            windows.take_due_probes(now, &mut next_probe_tag);
            now = now + Duration::from_millis(100);
        }
        assert_eq!((query_count, next_probe_tag), (10, 1002));

        (0..10).for_each(|tag| windows.record_answer(now, HOME, tag));
        assert_eq!(windows.take_admitted_tags(now, |_| true).len(), MIN_LIMIT as usize);

        windows.remove_all_queries();
        (100..200).for_each(|tag| windows.add_query(HOME, tag));
        assert_eq!(windows.take_admitted_tags(now, |_| true), [100, 101]);
    }

    #[test]
    fn probes_release_held_queries_and_a_late_one_halves_the_window() {
        let (mut windows, mut now) = (create_backlog(), Instant::default());
        windows.take_admitted_tags(now, |_| true);
        assert_eq!(windows.take_due_probes(now, &mut 10_000), []);
        now = windows.next_timeout().unwrap();
        let admitted_counts = [10, 10, 200].map(|round_trip_ms| {
            assert_eq!(windows.take_due_probes(now, &mut 10_000), [(HOME, 10_000)]);
            now = now + Duration::from_millis(round_trip_ms);
            windows.record_probe_answer(now, 10_000);
            windows.take_admitted_tags(now, |_| true).len()
        });
        assert_eq!(admitted_counts, [256, 256, 128]);
    }

    #[test]
    fn probe_that_is_answered_while_no_query_waits_delays_no_later_probe() {
        let (mut windows, mut now) = (QueryWindows::default(), Instant::default());
        (0..258).for_each(|tag| windows.add_query(HOME, tag));
        windows.take_admitted_tags(now, |_| true);
        now = now + MIN_PROBE_DELAY;
        assert_eq!(windows.take_due_probes(now, &mut 1000), [(HOME, 1000)]);
        now = now + Duration::from_millis(10);
        windows.record_answer(now, HOME, 255);
        assert_eq!(windows.take_admitted_tags(now, |_| true), [256, 257]);
        windows.record_probe_answer(now, 1000);

        now = now + OVERDUE_AGE;
        windows.add_query(HOME, 258);
        assert!(windows.take_admitted_tags(now, |_| true).is_empty());
        assert_eq!(windows.take_due_probes(now, &mut 1001), [(HOME, 1001)]);
    }

    #[test]
    fn full_window_delays_no_query_to_another_hub() {
        let (mut windows, now) = (create_backlog(), Instant::default());
        windows.take_admitted_tags(now, |_| true);
        windows.add_query(HubId([2; 32]), 10_000);
        assert_eq!(windows.take_admitted_tags(now, |_| true), [10_000]);
    }
}
