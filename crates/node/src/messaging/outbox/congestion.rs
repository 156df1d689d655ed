//! Slows the application down for the recipients' queues whose path is congested.
//!
//! A hop reports congestion in its answer to a transfer. The queue then gets a window of pending
//! messages, which shrinks with each such answer and grows with each other one. The excess stays
//! with the application, where it costs no write. Such a queue's messages are also transmitted in a class of
//! their own, so they delay no other queue.

use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;

use super::stream::QueueKey;
use crate::messaging::usage::Usage;

/// What one answer adds or removes. A window thus changes by at most a quarter per round trip.
const WINDOW_STEP: f64 = 0.25;
/// A window ends this long after its last report of congestion. With thousands of recipients, each
/// gets one only every few seconds.
const WINDOW_LIFETIME: Duration = Duration::from_secs(5);
/// Windows apply only this long after the last report for any recipient, and after the last progress.
const ENFORCEMENT_TIME: Duration = Duration::from_secs(1);
/// It is progress if the queues with a window finish this much per [`PROGRESS_INTERVAL`].
/// Slower traffic is cheap to queue, and a refused application would wait for long.
const MIN_PROGRESS: Usage = Usage { message_count: 512, byte_count: 16 << 20 };
/// From this many messages per interval on, scarce credit slows transmissions down.
const MIN_SLOW_PROGRESS_COUNT: u64 = 128;
/// From this many pending messages on, a slow queue is a bottleneck of its own.
const MIN_BACKLOG_COUNT: u64 = 512;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct CongestionControl {
    windows: HashMap<QueueKey, Window>,
    next_sweep_at: Instant,
    /// What the queues with a window have finished in the current interval.
    progress: Usage,
    interval_ends_at: Instant,
    progressing_until: Instant,
    slowly_progressing_until: Instant,
    congested_until: Instant,
}

struct Window {
    pending_count: u64,
    max_pending_count: f64,
    expires_at: Instant,
}

impl CongestionControl {
    /// Returns how many messages are pending for `queue`, if it may get no further one now.
    pub fn find_full_window(&self, now: Instant, queue: &QueueKey) -> Option<u64> {
        let window = self.windows.get(queue)?;
        let is_full = window.pending_count as f64 >= window.max_pending_count;
        let enforced_until =
            window.expires_at.min(self.progressing_until).min(self.congested_until);
        (is_full && now < enforced_until).then_some(window.pending_count)
    }

    /// Mail for recipients that take it more slowly is cheap to store, and belongs in their mailboxes.
    pub fn are_recipients_progressing(&self, now: Instant) -> bool {
        now < self.slowly_progressing_until || self.is_first_report(now)
    }

    /// Recipients count as progressing for [`ENFORCEMENT_TIME`] from then on, until their rate is known.
    fn is_first_report(&self, now: Instant) -> bool {
        self.congested_until == Instant::default() || self.congested_until + WINDOW_LIFETIME <= now
    }

    pub fn has_backlog(&self, now: Instant, queue: &QueueKey) -> bool {
        let window = self.windows.get(queue).filter(|window| now < window.expires_at);
        window.is_some_and(|window| window.pending_count >= MIN_BACKLOG_COUNT)
    }

    pub fn is_slow(&self, now: Instant, queue: &QueueKey) -> bool {
        self.windows.get(queue).is_some_and(|window| now < window.expires_at)
    }

    /// Handles a successful answer to a message for `queue`.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        queue: &QueueKey,
        is_congested: bool,
        count_pending: impl FnOnce() -> u64,
    ) {
        if self.next_sweep_at <= now {
            self.next_sweep_at = now + WINDOW_LIFETIME;
            self.windows.retain(|_, window| now < window.expires_at);
        }
        if is_congested {
            if self.is_first_report(now) {
                self.slowly_progressing_until = now + ENFORCEMENT_TIME;
            }
            let window = self.windows.entry(queue.clone()).or_insert_with(|| Window {
                pending_count: count_pending(),
                max_pending_count: f64::INFINITY,
                expires_at: now,
            });
            let used_count = window.max_pending_count.min(window.pending_count as f64);
            window.max_pending_count = (used_count - WINDOW_STEP).max(1.0);
            window.expires_at = now + WINDOW_LIFETIME;
            self.congested_until = now + ENFORCEMENT_TIME;
        } else if let Some(window) = self.windows.get_mut(queue) {
            window.max_pending_count += WINDOW_STEP;
        }
    }

    pub fn add_message(&mut self, queue: &QueueKey) {
        if let Some(window) = self.windows.get_mut(queue) {
            window.pending_count += 1;
        }
    }

    pub fn finish_message(&mut self, now: Instant, queue: &QueueKey, size_bytes: u32) {
        let Some(window) = self.windows.get_mut(queue) else { return };
        window.pending_count -= 1;
        if self.interval_ends_at <= now {
            (self.progress, self.interval_ends_at) = (Usage::default(), now + PROGRESS_INTERVAL);
        }
        self.progress.add_message(size_bytes);
        if self.progress.message_count >= MIN_SLOW_PROGRESS_COUNT {
            self.slowly_progressing_until = now + ENFORCEMENT_TIME;
        }
        if self.progress.has_reached(MIN_PROGRESS) {
            self.progressing_until = now + ENFORCEMENT_TIME;
        }
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::AgentId;

    use super::*;

    const RECIPIENT: &QueueKey = &(AgentId::MIN, None);

    /// Keeps 100 messages pending for a congested recipient, which finishes one per `interval`.
    fn run_congested_recipient(interval: Duration) -> (CongestionControl, Instant) {
        let (mut control, mut now) = (CongestionControl::default(), Instant::default());
        for _ in 0..MIN_PROGRESS.message_count {
            now = now + interval;
            control.handle_answer(now, RECIPIENT, true, || 100);
            control.finish_message(now, RECIPIENT, 1);
            control.add_message(RECIPIENT);
        }
        (control, now)
    }

    #[test]
    fn window_limits_only_its_recipient_and_expires() {
        let (control, now) = run_congested_recipient(Duration::from_micros(100));
        assert_eq!(control.find_full_window(now, RECIPIENT), Some(100));
        assert_eq!(control.find_full_window(now, &(AgentId::MAX, None)), None);
        assert_eq!(control.find_full_window(now + ENFORCEMENT_TIME, RECIPIENT), None);
    }

    #[test]
    fn slow_recipient_is_not_limited() {
        let (control, now) = run_congested_recipient(Duration::from_millis(2));
        assert_eq!(control.find_full_window(now, RECIPIENT), None);
    }

    #[test]
    fn window_grows_from_one_message_with_uncongested_answers() {
        let (mut control, now) = run_congested_recipient(Duration::from_micros(100));
        let answer_count = (1..).find(|_| {
            control.handle_answer(now, RECIPIENT, false, || 100);
            control.find_full_window(now, RECIPIENT).is_none()
        });
        assert_eq!(answer_count, Some(4 * 99 + 1));
    }
}
