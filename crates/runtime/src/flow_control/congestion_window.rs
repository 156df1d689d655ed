//! Limits what is unanswered on a path to what the path answers within a target latency.
//!
//! The latency includes every queue on the way: links, sockets, steps and syncs of all hops. So the
//! excess of an overload waits at its source, and no hop times out and stores it.
//! journal/overload.md compares this with explicit signals.

use std::time::Duration;

use zoweave_protocol::wire::relay::CUT_THROUGH_TIMEOUT;
use zoweave_protocol::{Instant, Now};

const MIN_BYTES: usize = 64 << 10;
/// Added in each period in which the window was the limit, so that the windows at one bottleneck
/// converge on equal sizes.
const INCREASE_BYTES: usize = 16 << 10;
const MIN_PERIOD: Duration = Duration::from_millis(20);
/// The base latency is the lowest one of the current and the previous epoch.
const EPOCH: Duration = Duration::from_secs(5);
/// At the start of each epoch, a path that fills its window uses a quarter of it, for its base latency and at least
/// this long. Otherwise the standing queue would count as base latency. Epochs follow the wall clock,
/// so all senders do so together.
const MIN_DRAIN_TIME: Duration = Duration::from_millis(200);
/// A window is multiplied by this per period while its path has no queue, until it meets congestion.
const SLOW_START_FACTOR: f64 = 2.0;
/// Otherwise it is multiplied by a value in this range.
const FACTORS: [f64; 2] = [0.5, 1.25];

/// The latency above which a window shrinks is the higher of `base + queueing` and `minimum`.
#[derive(Debug, Clone, Copy)]
pub struct LatencyTarget {
    pub queueing: Duration,
    pub minimum: Duration,
}

impl LatencyTarget {
    /// Above the round trip between continents, and far below the time after which a hub stores a message.
    pub const FOREGROUND: Self =
        Self { queueing: Duration::from_millis(100), minimum: Duration::from_millis(350) };
    /// Builds only a short queue, and so yields to foreground traffic.
    pub const BACKGROUND: Self =
        Self { queueing: Duration::from_millis(50), minimum: Duration::ZERO };
}

pub struct CongestionWindow {
    target: LatencyTarget,
    /// What the path may take at once, unless it has recently met congestion.
    initial_bytes: usize,
    limit_bytes: usize,
    unanswered_bytes: usize,
    period_started_at: Instant,
    period_ends_at: Instant,
    period_answered_bytes: usize,
    period_latency_sum: Duration,
    period_answer_count: u32,
    period_peak_bytes: usize,
    epoch: u128,
    /// Of the previous and the current epoch.
    base_latencies: [Duration; 2],
    filled_until: Instant,
    congested_until: Instant,
    /// Whether an answer has reported congestion since the last [`Self::withdraw_reports`].
    has_reports: bool,
}

impl CongestionWindow {
    pub fn new(target: LatencyTarget, initial_bytes: usize) -> Self {
        Self {
            target,
            initial_bytes,
            limit_bytes: initial_bytes,
            unanswered_bytes: 0,
            period_started_at: Instant::default(),
            period_ends_at: Instant::default(),
            period_answered_bytes: 0,
            period_latency_sum: Duration::ZERO,
            period_answer_count: 0,
            period_peak_bytes: 0,
            epoch: 0,
            base_latencies: [Duration::MAX; 2],
            filled_until: Instant::default(),
            congested_until: Instant::default(),
            has_reports: false,
        }
    }

    /// If it is false, an answer is outstanding, so the caller needs no timer.
    pub fn has_capacity(&self, now: Now) -> bool {
        self.unanswered_bytes < self.limit_bytes / if self.is_draining(now) { 4 } else { 1 }
    }

    fn is_draining(&self, now: Now) -> bool {
        let drain_time = self.get_base_latency().clamp(MIN_DRAIN_TIME, CUT_THROUGH_TIMEOUT);
        now.monotonic < self.filled_until
            && u128::from(now.wall.0) % EPOCH.as_millis() < drain_time.as_millis()
    }

    fn get_base_latency(&self) -> Duration {
        self.base_latencies[0].min(self.base_latencies[1])
    }

    /// Whether a delayed answer could stall the path, or be taken for congestion.
    pub fn needs_prompt_answer(&self) -> bool {
        self.unanswered_bytes >= self.limit_bytes / 4
    }

    /// Whether the path has had no answer for so long that its measurements are outdated.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.unanswered_bytes == 0 && self.period_ends_at + 2 * EPOCH <= now
    }

    pub fn add_transfer(&mut self, size_bytes: usize) {
        self.unanswered_bytes += size_bytes;
        self.period_peak_bytes = self.period_peak_bytes.max(self.unanswered_bytes);
    }

    pub fn remove_transfer(&mut self, size_bytes: usize) {
        self.unanswered_bytes -= size_bytes;
        self.period_answered_bytes += size_bytes;
    }

    /// Records the time that the path took to answer a transfer. An answer that `reports_congestion`
    /// counts like a timeout, since a hop that stores the excess answers promptly.
    pub fn record_answer(&mut self, now: Now, latency: Duration, reports_congestion: bool) {
        let epoch = u128::from(now.wall.0) / EPOCH.as_millis();
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.base_latencies = [self.base_latencies[1], Duration::MAX];
        }
        self.base_latencies[1] = self.base_latencies[1].min(latency);
        self.period_latency_sum +=
            if reports_congestion { latency.max(CUT_THROUGH_TIMEOUT) } else { latency };
        self.period_answer_count += 1;
        self.has_reports |= reports_congestion;
        if self.period_ends_at <= now.monotonic {
            self.period_ends_at = now.monotonic + latency.clamp(MIN_PERIOD, CUT_THROUGH_TIMEOUT);
            self.adjust_limit(now.monotonic);
        }
    }

    /// Reopens the window to `limit_bytes`, since its reports have turned out to show no overload.
    pub fn withdraw_reports(&mut self, limit_bytes: usize) {
        if std::mem::take(&mut self.has_reports) {
            self.limit_bytes = self.limit_bytes.max(limit_bytes);
            self.congested_until = Instant::default();
            (self.period_latency_sum, self.period_answer_count) = (Duration::ZERO, 0);
        }
    }

    fn adjust_limit(&mut self, now: Instant) {
        let latency_sum = std::mem::take(&mut self.period_latency_sum);
        let latency = (latency_sum / std::mem::take(&mut self.period_answer_count)).max(MIN_PERIOD);
        let peak_bytes = std::mem::replace(&mut self.period_peak_bytes, self.unanswered_bytes);
        // The answers are those of earlier, smaller windows. This is what the present one will take.
        let duration = now.duration_since(std::mem::replace(&mut self.period_started_at, now));
        let answered_bytes = std::mem::take(&mut self.period_answered_bytes).max(1);
        let expected_seconds = (duration.as_secs_f64() * self.limit_bytes as f64
            / answered_bytes as f64)
            .max(latency.as_secs_f64());
        let queueless_latency = self.get_base_latency() + self.target.queueing / 2;
        let target = (self.get_base_latency() + self.target.queueing).max(self.target.minimum);
        // A change shows only in the period after the next, so each period makes half of it.
        let factor = if latency > target {
            target.div_duration_f64(latency).sqrt().max(FACTORS[0])
        } else if self.congested_until <= now && expected_seconds <= queueless_latency.as_secs_f64()
        {
            SLOW_START_FACTOR
        } else {
            (target.as_secs_f64() / expected_seconds).sqrt().clamp(1.0, FACTORS[1])
        };
        let is_filled = peak_bytes >= self.limit_bytes;
        if is_filled {
            self.filled_until = now + EPOCH;
        }
        let is_congested = factor < 1.0 && peak_bytes >= self.limit_bytes / 4;
        if is_congested {
            self.congested_until = now + EPOCH;
        }
        if is_filled || is_congested {
            let scaled_bytes = (self.limit_bytes as f64 * factor) as usize;
            self.limit_bytes = (scaled_bytes + INCREASE_BYTES).max(MIN_BYTES);
        } else if self.congested_until <= now {
            self.limit_bytes = self.limit_bytes.max(self.initial_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use zoweave_protocol::Timestamp;

    use super::*;

    const MESSAGE_BYTES: usize = 2048;
    const DURATION_MS: u64 = 120_000;

    /// Runs senders with endless backlogs through one queue that serves 20 messages per millisecond.
    /// For the last quarter, returns each sender's share of that rate, and the longest queueing delay.
    fn run_senders(targets: &[LatencyTarget], round_trip_ms: u64) -> (Vec<f64>, u64) {
        let mut windows =
            Vec::from_iter(targets.iter().map(|target| CongestionWindow::new(*target, 1 << 20)));
        let (mut queue, mut answers) = (VecDeque::new(), VecDeque::<(u64, usize, u64)>::new());
        let (mut shares, mut max_delay_ms) = (vec![0.0; targets.len()], 0);
        for time_ms in 0..DURATION_MS {
            let now = Now { monotonic: Instant(time_ms * 1000), wall: Timestamp(time_ms) };
            while let Some((_, index, sent_ms)) = answers.pop_front_if(|entry| entry.0 <= time_ms) {
                windows[index].record_answer(now, Duration::from_millis(time_ms - sent_ms), false);
                windows[index].remove_transfer(MESSAGE_BYTES);
            }
            // The senders start 100 ms apart, so the later ones never see an empty queue at first.
            for (index, window) in windows.iter_mut().enumerate().take(1 + time_ms as usize / 100) {
                while window.has_capacity(now) {
                    window.add_transfer(MESSAGE_BYTES);
                    queue.push_back((index, time_ms));
                }
            }
            for (index, sent_ms) in queue.drain(..queue.len().min(20)) {
                answers.push_back((time_ms + round_trip_ms, index, sent_ms));
                if time_ms >= DURATION_MS * 3 / 4 {
                    shares[index] += 4.0 / (20 * DURATION_MS) as f64;
                    max_delay_ms = max_delay_ms.max(time_ms - sent_ms);
                }
            }
        }
        (shares, max_delay_ms)
    }

    #[test]
    fn senders_fill_a_bottleneck_in_similar_shares_with_a_bounded_queue() {
        for (sender_count, round_trip_ms) in [(1, 2), (1, 300), (15, 2), (15, 300), (100, 80)] {
            let targets = vec![LatencyTarget::FOREGROUND; sender_count];
            let (shares, max_delay_ms) = run_senders(&targets, round_trip_ms);
            let total_share: f64 = shares.iter().sum();
            let min_share = shares.iter().copied().fold(1.0, f64::min) * sender_count as f64;
            assert!(
                total_share > 0.9 && min_share > 0.3 && max_delay_ms + round_trip_ms < 800,
                "{sender_count} senders, {round_trip_ms} ms: {total_share}, {min_share}, {max_delay_ms}"
            );
        }
    }

    #[test]
    fn background_sender_fills_an_idle_path_without_a_queue_and_yields_to_another() {
        let (shares, max_delay_ms) = run_senders(&[LatencyTarget::BACKGROUND], 10);
        assert!(shares[0] > 0.9 && max_delay_ms < 75, "{shares:?}, {max_delay_ms}");

        let (shares, _) = run_senders(&[LatencyTarget::BACKGROUND, LatencyTarget::FOREGROUND], 10);
        assert!(shares[0] > 0.0 && shares[1] > 0.9, "{shares:?}");
    }
}
