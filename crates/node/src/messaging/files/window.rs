//! How many parts a recipient keeps requested: enough to fill the path, and few enough to keep its
//! queues short, since other messages wait in them too.
//!
//! The rule is that of FAST TCP. The window moves towards the size at which a part's round trip
//! exceeds the shortest one by a small target.
//!
//! The target is an eighth of the shortest round trip, and the window doubles per round trip until it is
//! reached. After a timeout of twice the last round trip, it has one part until the next arrives.

use std::time::Duration;

use zoweave_protocol::file_transfer::MAX_WINDOW_PARTS;

const INITIAL_PART_COUNT: f64 = 4.0;
/// One part is in transit while the request for the next returns.
const MIN_PART_COUNT: f64 = 2.0;
/// Above the usual variation of the syncs that each round trip includes.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(10);

pub(super) struct Window {
    part_count: f64,
    min_round_trip: Duration,
    /// No round trip has exceeded the target yet, so the window doubles in each.
    is_slow_start: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self { part_count: INITIAL_PART_COUNT, min_round_trip: Duration::MAX, is_slow_start: true }
    }
}

impl Window {
    pub fn part_count(&self) -> u64 {
        self.part_count.round() as u64
    }

    /// A part was stored `round_trip` after its request, with which `requested_count` were outstanding.
    pub fn add_sample(&mut self, round_trip: Duration, requested_count: u64) {
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let target = self.min_round_trip + MIN_TARGET_DELAY.max(self.min_round_trip / 8);
        self.is_slow_start &= round_trip <= target;
        let ideal_count = requested_count as f64 * target.div_duration_f64(round_trip) + 1.0;
        let change = match self.is_slow_start {
            true => 1.0,
            false => ((ideal_count - self.part_count) / self.part_count).min(1.0),
        };
        self.part_count = (self.part_count + change).clamp(MIN_PART_COUNT, MAX_WINDOW_PARTS as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the used share of a link that takes `part_ms` per part, and the delay in its queue.
    fn simulate_link(part_ms: f64, round_trip_ms: f64) -> (f64, f64) {
        let (mut window, mut delay_ms) = (Window::default(), 0.0);
        let idle_ms = part_ms + round_trip_ms;
        for index in 0..2000 {
            let part_count = window.part_count().min(index + 1);
            delay_ms = (part_count as f64 * part_ms - idle_ms).max(0.0);
            window.add_sample(Duration::from_secs_f64((idle_ms + delay_ms) / 1000.0), part_count);
        }
        (window.part_count() as f64 * part_ms / (idle_ms + delay_ms), delay_ms)
    }

    #[test]
    fn window_fills_a_link_and_keeps_its_queue_short() {
        for (part_ms, round_trip_ms) in [(200.0, 1.0), (20.0, 1.0), (20.0, 80.0), (2.0, 80.0)] {
            let (utilization, delay_ms) = simulate_link(part_ms, round_trip_ms);
            assert!(utilization > 0.99, "{utilization} for {part_ms}, {round_trip_ms}");
            assert!(delay_ms < 15.0 + 1.5 * part_ms, "{delay_ms} for {part_ms}, {round_trip_ms}");
        }
    }
}
