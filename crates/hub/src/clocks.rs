//! A second opinion on this hub's wall clock, for decisions whose effect is stored.
//!
//! A clock can be wrong for a few seconds. A number that it raised, or a row that it deleted, would
//! stay wrong after the correction.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{HubId, Instant, Timestamp};

use crate::Context;

/// The latest report of each member of this hub's groups.
#[derive(Default)]
pub(crate) struct PeerClocks(HashMap<HubId, ClockReport>);

struct ClockReport {
    time: Timestamp,
    received_at: Instant,
    /// Whether `time` was over `max_clock_skew` ahead of this hub's clock at `received_at`.
    was_ahead: bool,
}

impl ClockReport {
    fn estimate_time(&self, now: Instant) -> Timestamp {
        self.time + now.duration_since(self.received_at)
    }
}

impl Context<'_> {
    pub(crate) fn record_peer_time(&mut self, peer: HubId, time: Timestamp) {
        let was_ahead = time > self.io.now.wall + self.config.settings.max_clock_skew;
        let received_at = self.io.now.monotonic;
        self.peer_clocks.0.insert(peer, ClockReport { time, received_at, was_ahead });
    }

    /// Returns the median of the peers' clocks, advanced by the monotonic clock. Of two medians it
    /// takes the one that is closer to this hub's clock.
    pub(crate) fn estimate_peer_time(&self) -> Option<Timestamp> {
        let now = self.io.now;
        let mut times: Vec<_> =
            self.peer_clocks.0.values().map(|report| report.estimate_time(now.monotonic)).collect();
        times.sort_unstable();
        let medians = [times.get(times.len() / 2)?, &times[(times.len() - 1) / 2]];
        medians.into_iter().copied().min_by_key(|time| now.wall.abs_diff(*time))
    }

    /// Returns the wall clock, or the peers' if it is over `max_clock_skew` ahead of theirs.
    pub(crate) fn read_bounded_clock(&self) -> Timestamp {
        let (now, max_clock_skew) = (self.io.now.wall, self.config.settings.max_clock_skew);
        self.estimate_peer_time().filter(|time| *time + max_clock_skew < now).unwrap_or(now)
    }

    /// Returns whether this hub's clock is over `max_clock_skew` ahead of most peers', or that far
    /// behind most of all clocks, its own included. Either takes at least two peers.
    ///
    /// After a backward step of all clocks the earlier reports appear to be ahead, so only later ones
    /// count. A forward step restarts a hub, which renews its reports.
    pub(crate) fn is_clock_wrong(&self) -> bool {
        let (now, reports) = (self.io.now, &self.peer_clocks.0);
        let max_clock_skew = self.config.settings.max_clock_skew;
        let (mut behind_count, mut ahead_count) = (0, 0);
        for report in reports.values() {
            let time = report.estimate_time(now.monotonic);
            behind_count += usize::from(time < now.wall - max_clock_skew);
            ahead_count += usize::from(report.was_ahead && time > now.wall + max_clock_skew);
        }
        (behind_count >= 2 && 2 * behind_count > reports.len())
            || 2 * ahead_count > reports.len() + 1
    }

    /// Returns the time by which stored envelopes expire, or `None` until a peer has reported its clock.
    pub(crate) fn read_expiry_time(&self) -> Option<Timestamp> {
        (!self.peer_clocks.0.is_empty())
            .then(|| self.io.clock.steady_time().min(self.read_bounded_clock()))
    }
}
