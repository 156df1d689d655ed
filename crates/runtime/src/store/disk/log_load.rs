//! Decides whether the machine's thread syncs the log itself. See journal/inline-syncs.md.
//!
//! That saves two thread wake-ups, but an input that arrives meanwhile waits for the sync's end.
//! Syncs of duration `d`, one per interval `t`, delay the average input by `d² / 2t`. They run inline
//! while that is less than the wake-ups would take, which grows when cores are scarce.

use std::time::{Duration, Instant};

/// About the latency of one wake-up on an idle machine.
const MIN_WAKE_UP_DELAY: Duration = Duration::from_nanos(62_500);
/// Inline syncs measure no wake-up, so an estimate expires.
const WAKE_UP_DELAY_LIFETIME: Duration = Duration::from_secs(1);
/// The mean is taken over about this interval, so that one message's syncs are no overload.
const AVERAGING_INTERVAL: Duration = Duration::from_secs(1);
/// How long a disk that has become fast again can still count as slow.
const MAX_BACKOFF: Duration = Duration::from_secs(3);
const MIN_TAKEOVER_DELAY: Duration = Duration::from_millis(10);
/// While cores are scarce, a sync's own wake-ups take about this multiple of the permitted input delay,
/// and a takeover would only add a thread to the run queue.
const TAKEOVER_FACTOR: u32 = 20;
const MAX_TAKEOVER_DELAY: Duration = Duration::from_millis(50);

pub struct LogLoad {
    /// The tasks that the log's thread has not finished.
    queued_task_count: usize,
    /// When a task woke that thread, until it starts.
    woken_at: Option<Instant>,
    /// A moving average, and the time of its last sample.
    wake_up_delay: (Duration, Instant),
    /// The mean input delay of the past syncs, wherever they ran, and when it was computed.
    input_delay: (Duration, Instant),
}

impl LogLoad {
    pub fn new(now: Instant) -> Self {
        let (wake_up_delay, input_delay) = ((Duration::ZERO, now), (Duration::ZERO, now));
        Self { queued_task_count: 0, woken_at: None, wake_up_delay, input_delay }
    }

    pub fn allows_inline_sync(&self, now: Instant) -> bool {
        self.queued_task_count == 0
            && self.compute_input_delay(now) <= self.compute_max_input_delay(now)
    }

    /// Returns how long an inline sync may block the links and the steps.
    pub fn compute_takeover_delay(&self, now: Instant) -> Duration {
        (TAKEOVER_FACTOR * self.compute_max_input_delay(now))
            .clamp(MIN_TAKEOVER_DELAY, MAX_TAKEOVER_DELAY)
    }

    pub fn record_queued_task(&mut self, now: Instant) {
        if self.queued_task_count == 0 {
            self.woken_at = Some(now);
        }
        self.queued_task_count += 1;
    }

    pub fn record_task_start(&mut self, now: Instant) {
        if let Some(woken_at) = self.woken_at.take() {
            self.wake_up_delay = ((3 * self.wake_up_delay.0 + (now - woken_at)) / 4, now);
        }
    }

    pub fn record_task_end(&mut self) {
        self.queued_task_count -= 1;
    }

    pub fn record_sync(&mut self, started_at: Instant, now: Instant) {
        let duration = now - started_at;
        let added_delay = duration.mul_f64(duration.div_duration_f64(2 * AVERAGING_INTERVAL));
        let max_factor = 1.0 + MAX_BACKOFF.div_duration_f64(AVERAGING_INTERVAL);
        let limit = self.compute_max_input_delay(now).mul_f64(max_factor);
        self.input_delay = ((self.compute_input_delay(now) + added_delay).min(limit), now);
    }

    fn compute_input_delay(&self, now: Instant) -> Duration {
        let (delay, computed_at) = self.input_delay;
        let interval_count = (now - computed_at).div_duration_f64(AVERAGING_INTERVAL);
        delay.saturating_sub(self.compute_max_input_delay(now).mul_f64(interval_count))
    }

    fn compute_max_input_delay(&self, now: Instant) -> Duration {
        let (delay, measured_at) = self.wake_up_delay;
        let is_valid = now < measured_at + WAKE_UP_DELAY_LIFETIME;
        2 * if is_valid { delay.max(MIN_WAKE_UP_DELAY) } else { MIN_WAKE_UP_DELAY }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of the last 10,000 of 20,000 syncs that run inline.
    fn run_syncs(load: &mut LogLoad, now: &mut Instant, microseconds: [u64; 3]) -> f64 {
        let [duration, interval, wake_up_delay] = microseconds.map(Duration::from_micros);
        let is_inline = (0..20_000).map(|_| {
            let is_inline = load.allows_inline_sync(*now);
            if !is_inline {
                load.record_queued_task(*now - wake_up_delay);
                load.record_task_start(*now);
                load.record_task_end();
            }
            load.record_sync(*now, *now + duration);
            *now += interval;
            is_inline
        });
        is_inline.skip(10_000).filter(|&is_inline| is_inline).count() as f64 / 10_000.0
    }

    #[test]
    fn syncs_run_inline_only_while_they_are_short_or_rare() {
        // The duration, the interval and the wake-up delay in microseconds, and the result.
        let cases = [
            ([400, 700, 50], true),
            ([400, 500, 50], false),
            ([4000, 70_000, 50], true),
            ([4000, 50_000, 50], false),
            ([50_000, 500_000, 50], false),
            ([50_000, 60_000, 2000], false),
        ];
        for (microseconds, expected) in cases {
            let mut now = Instant::now();
            let mut load = LogLoad::new(now);
            let share = run_syncs(&mut load, &mut now, microseconds);
            assert_eq!(share, f64::from(expected), "{microseconds:?}");
            assert!(microseconds[2] > 50 || load.allows_inline_sync(now + MAX_BACKOFF));
        }
    }

    #[test]
    fn longer_syncs_run_inline_only_while_wake_ups_are_slow() {
        let mut now = Instant::now();
        let mut load = LogLoad::new(now);
        assert!(run_syncs(&mut load, &mut now, [4000, 5000, 1500]) > 0.95);
        load.record_queued_task(now - Duration::from_millis(2));
        load.record_task_start(now);
        load.record_task_end();
        assert_eq!(load.compute_takeover_delay(now), MAX_TAKEOVER_DELAY);
        assert_eq!(run_syncs(&mut load, &mut now, [4000, 5000, 50]), 0.0);
        assert_eq!(load.compute_takeover_delay(now), MIN_TAKEOVER_DELAY);
    }
}
