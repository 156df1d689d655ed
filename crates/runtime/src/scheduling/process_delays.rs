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

#[derive(Default)]
pub struct ProcessDelays {
    /// The end and the duration of each, oldest first.
    pauses: VecDeque<(Instant, Duration)>,
    load_peak: (Instant, Duration),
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
