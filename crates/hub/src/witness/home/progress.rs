//! How fast the home hub's rounds complete, for the flow control of routine rotations.

use std::time::Duration;

use zoweave_protocol::Instant;

/// Two round trips between continents fit. A slower round has waited for a cosigner to return.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::witness) struct RoundProgress {
    min_duration: Option<Duration>,
    /// Since when entries have waited without any round completing.
    waiting_since: Option<Instant>,
    is_stalled: bool,
}

impl RoundProgress {
    pub fn min_duration(&self) -> Duration {
        self.min_duration.unwrap_or_default()
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub(super) fn record_completion(&mut self, duration: Duration) {
        self.min_duration = Some(self.min_duration.unwrap_or(MAX_ROUND_DURATION).min(duration));
        self.waiting_since = None;
    }

    pub(super) fn detect_stall(&mut self, now: Instant, has_entries: bool) {
        self.waiting_since = has_entries.then(|| self.waiting_since.unwrap_or(now));
        self.is_stalled = self.compute_stall_time().is_some_and(|time| time <= now);
    }

    pub(super) fn next_timeout(&self) -> Option<Instant> {
        self.compute_stall_time().filter(|_| !self.is_stalled)
    }

    fn compute_stall_time(&self) -> Option<Instant> {
        Some(self.waiting_since? + self.min_duration() + MAX_ROUND_DURATION)
    }
}
