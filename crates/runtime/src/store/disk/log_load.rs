//! Decides whether the machine's thread syncs the log itself. See journal/inline-syncs.md.
//!
//! That saves two thread wake-ups, but an input that arrives meanwhile waits for the sync's end.
//! Syncs of duration `d`, one per interval `t`, delay the average input by `d² / 2t`.

use std::time::{Duration, Instant};

/// About the latency of the two wake-ups.
const MAX_MEAN_INPUT_DELAY: Duration = Duration::from_micros(125);
/// The mean is taken over about this interval, so that one message's syncs are no overload.
const AVERAGING_INTERVAL: Duration = Duration::from_secs(1);
/// How long a disk that has become fast again can still count as slow.
const MAX_BACKOFF: Duration = Duration::from_secs(3);

pub struct LogLoad {
    /// The tasks that the log's thread has not finished.
    pub queued_task_count: usize,
    /// From when the past syncs stay within [`MAX_MEAN_INPUT_DELAY`], wherever they ran.
    inline_from: Instant,
}

impl LogLoad {
    pub fn new(now: Instant) -> Self {
        Self { queued_task_count: 0, inline_from: now }
    }

    pub fn allows_inline_sync(&self, now: Instant) -> bool {
        self.queued_task_count == 0 && self.inline_from <= now + AVERAGING_INTERVAL
    }

    pub fn record_sync(&mut self, started_at: Instant, now: Instant) {
        let duration = now - started_at;
        let min_interval = duration.mul_f64(duration.div_duration_f64(2 * MAX_MEAN_INPUT_DELAY));
        self.inline_from = (self.inline_from.max(started_at) + min_interval)
            .min(now + AVERAGING_INTERVAL + MAX_BACKOFF);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncs_run_inline_only_while_they_are_short_or_rare() {
        // The duration and the interval in microseconds, and the result.
        let cases = [
            (400, 700, true),
            (400, 500, false),
            (4000, 70_000, true),
            (4000, 50_000, false),
            (50_000, 1_000_000, false),
        ];
        for (duration, interval, expected) in cases {
            let mut now = Instant::now();
            let mut load = LogLoad::new(now);
            for _ in 0..20_000 {
                load.record_sync(now, now + Duration::from_micros(duration));
                now += Duration::from_micros(interval);
            }
            assert_eq!(load.allows_inline_sync(now), expected, "{duration} µs per {interval} µs");
            assert!(load.allows_inline_sync(now + MAX_BACKOFF));
        }
    }
}
