//! Limits a link's small messages to all hubs together, while the hub of that link is itself overloaded.
//!
//! The paths' windows cannot do that: the first hop has one for each node, hub and class, and their least
//! sizes add up to many seconds of its work. journal/large-group.md has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::wire::relay::CUT_THROUGH_TIMEOUT;
use zoweave_protocol::{Instant, Now};
use zoweave_runtime::flow_control::{CongestionWindow, LatencyTarget};

/// A hub answers within [`CUT_THROUGH_TIMEOUT`] and a sync, however slow its next hop is. So an older
/// message waits for that hub itself.
const OVERDUE_AGE: Duration = CUT_THROUGH_TIMEOUT.saturating_add(Duration::from_millis(500));
const INITIAL_BYTES: usize = 128 << 10;
/// The window ends once it has not been full for this long.
const WINDOW_RETENTION: Duration = Duration::from_secs(5);
/// The window follows the lowest latency of this time, which one slow path does not raise.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct FirstHop {
    /// The tags of messages and when they were queued, in that order. Later ones may have their answers.
    messages: VecDeque<(u64, Instant)>,
    unanswered_bytes: usize,
    overload: Option<Overload>,
}

struct Overload {
    window: CongestionWindow,
    ends_at: Instant,
    min_latency: Duration,
    min_latency_expires_at: Instant,
}

impl FirstHop {
    pub fn has_capacity(&self, now: Now) -> bool {
        self.overload.as_ref().is_none_or(|overload| overload.window.has_capacity(now))
    }

    pub fn needs_prompt_answer(&self) -> bool {
        self.overload.as_ref().is_some_and(|overload| overload.window.needs_prompt_answer())
    }

    pub fn add_message(
        &mut self,
        now: Now,
        tag: u64,
        size_bytes: usize,
        is_unanswered: impl Fn(u64) -> bool,
    ) {
        while self.messages.pop_front_if(|(tag, _)| !is_unanswered(*tag)).is_some() {}
        self.messages.push_back((tag, now.monotonic));
        let is_overdue = self.messages[0].1 + OVERDUE_AGE <= now.monotonic;
        if !is_overdue {
            self.overload.take_if(|overload| overload.ends_at <= now.monotonic);
        } else if self.overload.is_none() {
            self.overload = Some(Overload::new(self.unanswered_bytes));
        }
        self.unanswered_bytes += size_bytes;
        if let Some(Overload { window, ends_at, .. }) = &mut self.overload {
            window.add_transfer(size_bytes);
            if is_overdue || !window.has_capacity(now) {
                *ends_at = now.monotonic + WINDOW_RETENTION;
            }
        }
    }

    pub fn remove_message(&mut self, size_bytes: usize) {
        self.unanswered_bytes -= size_bytes;
        if let Some(overload) = &mut self.overload {
            overload.window.remove_transfer(size_bytes);
        }
    }

    pub fn record_answer(&mut self, now: Now, latency: Duration) {
        let Some(overload) = &mut self.overload else { return };
        if latency <= overload.min_latency || overload.min_latency_expires_at <= now.monotonic {
            overload.min_latency = latency;
            overload.min_latency_expires_at = now.monotonic + SAMPLE_LIFETIME;
        }
        if !overload.window.has_capacity(now) {
            overload.ends_at = now.monotonic + WINDOW_RETENTION;
        }
        overload.window.record_answer(now, overload.min_latency, false);
    }
}

impl Overload {
    fn new(unanswered_bytes: usize) -> Self {
        let mut window = CongestionWindow::new(LatencyTarget::FOREGROUND, INITIAL_BYTES);
        window.add_transfer(unanswered_bytes);
        let (ends_at, min_latency_expires_at) = Default::default();
        Self { window, ends_at, min_latency: Duration::MAX, min_latency_expires_at }
    }
}
