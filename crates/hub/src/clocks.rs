//! A second opinion on this hub's wall clock, for decisions whose effect is stored.
//!
//! A clock can be wrong for a few seconds. A number that it raised, or a row that it deleted, would
//! stay wrong after the correction.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{HubId, Instant, Timestamp};

use crate::Context;

/// The latest time that each member of this hub's groups has reported, and when it arrived.
#[derive(Default)]
pub(crate) struct PeerClocks(HashMap<HubId, (Timestamp, Instant)>);

impl Context<'_> {
    pub(crate) fn record_peer_time(&mut self, peer: HubId, time: Timestamp) {
        self.peer_clocks.0.insert(peer, (time, self.io.now.monotonic));
    }

    /// Returns the median of the peers' clocks, advanced by the monotonic clock. Of two medians it
    /// takes the one that is closer to this hub's clock.
    pub(crate) fn estimate_peer_time(&self) -> Option<Timestamp> {
        let now = self.io.now;
        let mut times: Vec<_> = (self.peer_clocks.0.values())
            .map(|&(time, received_at)| time + now.monotonic.duration_since(received_at))
            .collect();
        times.sort_unstable();
        let medians = [times.get(times.len() / 2)?, &times[(times.len() - 1) / 2]];
        medians.into_iter().copied().min_by_key(|time| now.wall.abs_diff(*time))
    }

    /// Returns the wall clock, or the peers' if it is over `max_clock_skew` ahead of theirs.
    pub(crate) fn read_bounded_clock(&self) -> Timestamp {
        let (now, max_clock_skew) = (self.io.now.wall, self.config.settings.max_clock_skew);
        self.estimate_peer_time().filter(|time| *time + max_clock_skew < now).unwrap_or(now)
    }

    /// Returns whether this hub's clock is over `max_clock_skew` ahead of most peers', and of at least two.
    ///
    /// The reports cannot show that it is behind: they also appear so after all clocks have stepped
    /// back. A forward step restarts a hub, which renews its reports.
    pub(crate) fn is_clock_ahead(&self) -> bool {
        let (now, reports) = (self.io.now, &self.peer_clocks.0);
        let min_time = now.wall - self.config.settings.max_clock_skew;
        let behind_count = (reports.values())
            .filter(|&&(time, received_at)| {
                time + now.monotonic.duration_since(received_at) < min_time
            })
            .count();
        behind_count >= 2 && 2 * behind_count > reports.len()
    }

    /// Returns the time by which stored envelopes expire, or `None` until a peer has reported its clock.
    pub(crate) fn read_expiry_time(&self) -> Option<Timestamp> {
        (!self.peer_clocks.0.is_empty())
            .then(|| self.io.clock.steady_time().min(self.read_bounded_clock()))
    }
}
