//! When this process could not run, and how long its own work delayed its inputs. The first is the machine's
//! fault, and the second is due to load that would slow any other machine too.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::Instant;

/// A pause is retained for this multiple of its duration, so rare long ones add up like frequent short ones.
const PAUSE_RETENTION_FACTOR: u32 = 15;
const MIN_PAUSE_RETENTION: Duration = Duration::from_secs(5);
const MAX_PAUSE_RETENTION: Duration = Duration::from_mins(1);
const LOAD_RETENTION: Duration = Duration::from_secs(2);
const UTILIZATION_WINDOW: Duration = Duration::from_millis(500);
/// Links and the HTTP server share the machine's thread, so steps never take all of its time.
const SATURATED_STEP_TIME: Duration = Duration::from_millis(200);
/// Outlasts the queues that a saturation leaves at other processes.
const SATURATION_RETENTION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ProcessDelays {
    /// What 10 ms of work would now wait for a core. Such waits cause no pause, since the scheduler prefers
    /// the sleeping thread that measures those.
    pub core_delay: Duration,
    /// The end and the duration of each, oldest first.
    pauses: VecDeque<(Instant, Duration)>,
    load_peak: (Instant, Duration),
    /// The start of the current window, and the duration of its steps.
    window: (Instant, Duration),
    saturated_until: Instant,
}

impl ProcessDelays {
    /// Records that the process was stopped, throttled or without a core for `duration`, until `now`.
    pub fn record_pause(&mut self, now: Instant, duration: Duration) {
        self.pauses.retain(|&pause| is_retained(now, pause));
        self.pauses.push_back((now, duration));
    }

    /// `duration` is that of a step, plus the age of the backlog of frames that it has left.
    pub fn record_load(&mut self, now: Instant, duration: Duration) {
        if duration >= self.get_load_delay(now) {
            self.load_peak = (now, duration);
        }
    }

    pub fn record_step(&mut self, started_at: Instant, duration: Duration) {
        if started_at >= self.window.0 + UTILIZATION_WINDOW {
            self.window = (started_at, Duration::ZERO);
        }
        self.window.1 += duration;
        if self.window.1 >= SATURATED_STEP_TIME + self.sum_pauses(self.window.0) {
            self.saturated_until = started_at + duration + SATURATION_RETENTION;
        }
    }

    /// Whether steps have recently taken so much of the time that inputs queue, here or at their senders.
    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until
    }

    pub fn get_load_delay(&self, now: Instant) -> Duration {
        let (time, duration) = self.load_peak;
        if now < time + LOAD_RETENTION { duration } else { Duration::ZERO }
    }

    /// Returns the longest pause that has ended after `start`.
    pub fn find_longest_pause(&self, start: Instant) -> Duration {
        self.list_pauses_after(start).max().unwrap_or_default()
    }

    pub fn sum_pauses(&self, start: Instant) -> Duration {
        self.list_pauses_after(start).sum()
    }

    /// Returns what the recent pauses have cost per second. The longest does not count, since a single
    /// pause predicts no other.
    pub fn compute_pause_rate(&self, now: Instant) -> Duration {
        let pauses = self.pauses.iter().filter(|&&pause| is_retained(now, pause));
        let durations = pauses.map(|&(_, duration)| duration.min(MIN_PAUSE_RETENTION));
        (durations.clone().sum::<Duration>() - durations.max().unwrap_or_default())
            / MIN_PAUSE_RETENTION.as_secs() as u32
    }

    fn list_pauses_after(&self, start: Instant) -> impl Iterator<Item = Duration> {
        let pauses = self.pauses.iter().rev().take_while(move |(end, _)| *end > start);
        pauses.map(|&(_, duration)| duration)
    }
}

fn is_retained(now: Instant, (end, duration): (Instant, Duration)) -> bool {
    now < end + (duration * PAUSE_RETENTION_FACTOR).clamp(MIN_PAUSE_RETENTION, MAX_PAUSE_RETENTION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_is_saturated_while_steps_take_two_fifths_of_its_time() {
        let get_time = |milliseconds| Instant(0) + Duration::from_millis(milliseconds);
        for (step_ms, expected) in [(3, false), (4, true)] {
            let mut delays = ProcessDelays::default();
            for start_ms in (0..1000).step_by(10) {
                delays.record_step(get_time(start_ms), Duration::from_millis(step_ms));
            }
            let results = [1000, 7000].map(|time| delays.is_saturated(get_time(time)));
            assert_eq!(results, [expected, false], "step_ms={step_ms}");
        }
    }

    #[test]
    fn pause_rate_counts_repeated_pauses_until_they_expire() {
        let get_time = |seconds| Instant(0) + Duration::from_secs(seconds);
        let mut delays = ProcessDelays::default();
        delays.record_pause(get_time(10), Duration::from_secs(4));
        assert_eq!(delays.compute_pause_rate(get_time(10)), Duration::ZERO);

        delays.record_pause(get_time(30), Duration::from_secs(3));
        delays.record_pause(get_time(31), Duration::from_millis(100));
        let rates = [31, 36, 70].map(|time| delays.compute_pause_rate(get_time(time)).as_millis());
        assert_eq!(rates, [620, 600, 0]);
        assert_eq!(delays.find_longest_pause(get_time(10)), Duration::from_secs(3));
        assert_eq!(delays.sum_pauses(get_time(10)), Duration::from_millis(3100));
    }
}
