//! Finds out whether a link's bytes arrive, end to end, and measures its round trip.
//!
//! Any received byte counts as progress, and a receiver reports progress within a frame too. So a
//! slow link is never taken for a broken one, whatever the size of its frames.

use std::time::Duration;

use tokio::time::Instant;

use super::chunk::{Signal, SignalSet};
use super::error::ConnectionError;
use crate::machine::{LinkStatus, Liveness};
use crate::scheduling::RoundTripEstimator;

/// An active dialer sends one keepalive per interval.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// A passive dialer sends one per this many intervals, which also keeps NAT mappings alive.
pub const PASSIVE_KEEPALIVE_INTERVALS: u32 = 12;
const SPARSE_KEEPALIVE_INTERVALS: u32 = 3 * PASSIVE_KEEPALIVE_INTERVALS;
/// An idle end runs only this often per keepalive, since a hub can have 2,000 of them.
const TICKS_PER_KEEPALIVE: u32 = 3;
/// Intervals are counted, not timed, so that a pause of this process does not count against a peer.
pub const MAX_SILENT_INTERVALS: u32 = 4;
/// How long an acknowledgement waits for a frame that makes it unnecessary.
const ACK_DELAY: Duration = Duration::from_millis(200);
/// Added to the measured timeout. It covers [`ACK_DELAY`], and two TCP retransmissions of the same
/// minimum delay.
pub const STALL_MARGIN: Duration = ACK_DELAY.saturating_mul(3);

/// What one end of a link does while it is idle, in units of [`KEEPALIVE_INTERVAL`].
#[derive(Debug, Clone, Copy)]
pub struct KeepaliveSchedule {
    pub keepalive_intervals: u32,
    pub max_silent_intervals: u32,
    tick_intervals: u32,
}

impl KeepaliveSchedule {
    pub fn new(liveness: Liveness, is_stalled: bool) -> Self {
        let keepalive_intervals = match liveness {
            Liveness::Passive if !is_stalled => PASSIVE_KEEPALIVE_INTERVALS,
            Liveness::Sparse if !is_stalled => SPARSE_KEEPALIVE_INTERVALS,
            _ => 1,
        };
        let tick_intervals = keepalive_intervals.div_ceil(TICKS_PER_KEEPALIVE);
        let max_silent_intervals = (keepalive_intervals + tick_intervals).max(MAX_SILENT_INTERVALS);
        Self { keepalive_intervals, max_silent_intervals, tick_intervals }
    }
}

/// One end of a link. The caller reports its reads and writes, and sends the signals of
/// [`Self::start_write`] before any chunk.
#[derive(Default)]
pub struct LivenessMonitor {
    pub liveness: Liveness,
    pub is_reading_large_frame: bool,
    /// When a part of a large frame was last written, until the echo of a later keepalive.
    unconfirmed_large_write_at: Option<Instant>,
    is_dialer: bool,
    round_trip: RoundTripEstimator,
    unsent_signals: SignalSet,
    last_write_at: Option<Instant>,
    keepalive_sent_at: Option<Instant>,
    ack_deadline: Option<Instant>,
    stall_deadline: Option<Instant>,
    is_stalled: bool,
    is_probing: bool,
    has_new_status: bool,
    interval_count: u32,
    silent_interval_count: u32,
}

impl LivenessMonitor {
    pub fn new(is_dialer: bool) -> Self {
        let mut monitor = Self { is_dialer, ..Self::default() };
        monitor.request_echo();
        monitor
    }

    pub fn has_unsent_signals(&self) -> bool {
        !self.unsent_signals.is_empty()
    }

    /// Returns the signals of a write that the caller makes now.
    pub fn start_write(&mut self, now: Instant, needs_ack: bool) -> SignalSet {
        let mut signals = std::mem::take(&mut self.unsent_signals);
        // The dialer notices the loss of a reply, and a passive acceptor sends nothing else.
        let is_reply = self.liveness != Liveness::Active || self.ack_deadline.is_some();
        if needs_ack && (self.is_dialer || !is_reply) {
            signals.insert(Signal::AckRequest);
        }
        if signals.contains(Signal::Keepalive) {
            self.keepalive_sent_at = Some(now);
        }
        let needs_answer =
            signals.contains(Signal::Keepalive) || signals.contains(Signal::AckRequest);
        if needs_answer && self.stall_deadline.is_none() && !self.is_stalled {
            self.stall_deadline = Some(now + STALL_MARGIN + self.round_trip.compute_timeout());
        }
        (self.last_write_at, self.ack_deadline) = (Some(now), None);
        signals
    }

    /// Has the next read report the status.
    pub fn start_probe(&mut self) {
        self.is_probing = true;
        self.request_echo();
    }

    pub fn record_large_write(&mut self, now: Instant) {
        self.unconfirmed_large_write_at = Some(now);
    }

    /// Records that bytes arrived. `is_incomplete` means that they end within a frame.
    pub fn handle_read(&mut self, now: Instant, signals: SignalSet, is_incomplete: bool) {
        (self.silent_interval_count, self.stall_deadline) = (0, None);
        self.has_new_status |= std::mem::take(&mut self.is_probing);
        if is_incomplete || signals.contains(Signal::AckRequest) {
            self.ack_deadline.get_or_insert(now + ACK_DELAY);
        }
        if signals.contains(Signal::Keepalive) {
            self.unsent_signals.insert(Signal::Echo);
        }
        if let Some(sent_at) = self.keepalive_sent_at.take_if(|_| signals.contains(Signal::Echo)) {
            let former_minimum = self.round_trip.minimum();
            self.round_trip.add_sample(now - sent_at);
            self.unconfirmed_large_write_at.take_if(|written_at| *written_at < sent_at);
            // A status costs the machine a step.
            self.has_new_status |=
                self.liveness == Liveness::Active || self.round_trip.minimum() != former_minimum;
        }
        // Other bytes do not prove to a dialer that its own arrive.
        if !self.is_dialer || signals.contains(Signal::Echo) || signals.contains(Signal::Ack) {
            self.has_new_status |= std::mem::take(&mut self.is_stalled);
        } else if signals.contains(Signal::Stall) {
            self.record_stall();
        }
    }

    /// An end that applies backpressure cannot see the peer's requests or answers, so it expects
    /// none, and acknowledges unasked. A flood can pause thousands of unauthenticated links.
    pub fn handle_read_pause(&mut self, is_authenticated: bool) {
        (self.silent_interval_count, self.stall_deadline) = (0, None);
        self.has_new_status |= std::mem::take(&mut self.is_probing);
        if !self.has_unsent_signals() {
            let delay = if is_authenticated { ACK_DELAY } else { KEEPALIVE_INTERVAL };
            self.ack_deadline = self.last_write_at.map(|time| time + delay);
        }
    }

    /// Returns the time between two calls of [`Self::handle_tick`].
    pub fn tick_period(&self) -> Duration {
        KEEPALIVE_INTERVAL * KeepaliveSchedule::new(self.liveness, self.is_stalled).tick_intervals
    }

    pub fn handle_tick(&mut self) -> Result<(), ConnectionError> {
        let schedule = KeepaliveSchedule::new(self.liveness, self.is_stalled);
        self.interval_count += schedule.tick_intervals;
        if self.interval_count >= schedule.keepalive_intervals {
            self.interval_count = 0;
            self.request_echo();
        }
        let limit = schedule.max_silent_intervals;
        self.silent_interval_count += schedule.tick_intervals;
        if self.silent_interval_count > limit {
            return Err(ConnectionError::IdleTimeout(KEEPALIVE_INTERVAL * limit));
        }
        Ok(())
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.ack_deadline.into_iter().chain(self.stall_deadline).min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.ack_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.unsent_signals.insert(Signal::Ack);
        }
        if self.stall_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.record_stall();
        }
    }

    /// Returns a dialer's status if it has changed.
    pub fn take_status(&mut self) -> Option<LinkStatus> {
        (std::mem::take(&mut self.has_new_status) && self.is_dialer).then(|| {
            match self.is_stalled {
                true if self.is_reading_large_frame
                    || self.unconfirmed_large_write_at.is_some() =>
                {
                    LinkStatus::StalledInTransfer
                }
                true => LinkStatus::Stalled,
                false => LinkStatus::Responsive {
                    round_trip: self.round_trip.minimum().unwrap_or(self.round_trip.smoothed()),
                },
            }
        })
    }

    fn record_stall(&mut self) {
        self.has_new_status |= !std::mem::replace(&mut self.is_stalled, true);
        if self.liveness != Liveness::Active {
            self.silent_interval_count = 0;
        }
        self.request_echo();
        if !self.is_dialer {
            self.unsent_signals.insert(Signal::Stall);
        }
    }

    fn request_echo(&mut self) {
        if self.is_dialer && self.keepalive_sent_at.is_none() {
            self.unsent_signals.insert(Signal::Keepalive);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);
    const DIALER: usize = 0;
    const ACCEPTOR: usize = 1;

    /// Two ends whose writes arrive one tick later. All arrays are indexed by the sending end.
    struct Pair {
        ends: [LivenessMonitor; 2],
        in_transit: [Option<SignalSet>; 2],
        sends_frames: [bool; 2],
        is_blocked: [bool; 2],
        /// The receiver gets bytes of an earlier, endless frame instead of the signals.
        is_congested: [bool; 2],
        start: Instant,
        tick_count: u32,
        /// Each status of the dialer, and its time in milliseconds.
        statuses: Vec<(u128, LinkStatus)>,
    }

    impl Pair {
        fn connect(liveness: Liveness) -> Self {
            let mut pair = Self {
                ends: [true, false].map(|is_dialer| LivenessMonitor {
                    liveness,
                    ..LivenessMonitor::new(is_dialer)
                }),
                in_transit: [None; 2],
                sends_frames: [false; 2],
                is_blocked: [false; 2],
                is_congested: [false; 2],
                start: Instant::now(),
                tick_count: 0,
                statuses: Vec::new(),
            };
            pair.run_for(1).unwrap();
            let round_trip = 2 * TICK;
            assert_eq!(
                std::mem::take(&mut pair.statuses),
                [(150, LinkStatus::Responsive { round_trip })]
            );
            pair
        }

        fn run_for(&mut self, seconds: u128) -> Result<(), ConnectionError> {
            for _ in 0..seconds * 1000 / TICK.as_millis() {
                self.tick_count += 1;
                let elapsed = TICK * self.tick_count;
                let (now, arrivals) = (self.start + elapsed, std::mem::take(&mut self.in_transit));
                for (index, end) in self.ends.iter_mut().enumerate() {
                    match arrivals[1 - index] {
                        _ if self.is_congested[1 - index] => {
                            end.handle_read(now, SignalSet::default(), true)
                        }
                        Some(signals) => end.handle_read(now, signals, false),
                        None => {}
                    }
                    end.handle_timeout(now);
                    if elapsed.as_millis().is_multiple_of(end.tick_period().as_millis()) {
                        end.handle_tick()?;
                    }
                    if self.sends_frames[index] || end.has_unsent_signals() {
                        let signals = end.start_write(now, self.sends_frames[index]);
                        self.in_transit[index] = Some(signals).filter(|_| !self.is_blocked[index]);
                    }
                    self.statuses
                        .extend(end.take_status().map(|status| (elapsed.as_millis(), status)));
                }
            }
            Ok(())
        }
    }

    #[test]
    fn idle_or_slow_link_neither_stalls_nor_closes() {
        for liveness in [Liveness::Active, Liveness::Passive, Liveness::Sparse] {
            for is_congested in [[false, false], [true, false], [false, true]] {
                let mut pair = Pair::connect(liveness);
                (pair.sends_frames, pair.is_congested) = (is_congested, is_congested);
                pair.run_for(600).unwrap();
                assert!(pair.statuses.iter().all(|(_, status)| *status != LinkStatus::Stalled));
            }
        }
    }

    #[test]
    fn dialer_notices_a_break_in_either_direction_and_its_end() {
        // An acceptor measures no round trip, so it uses the initial timeout.
        for (sender, expected_ms) in [(DIALER, 2700), (ACCEPTOR, 1950)] {
            let mut pair = Pair::connect(Liveness::Active);
            (pair.sends_frames, pair.is_blocked[sender]) = ([true; 2], true);
            pair.run_for(2).unwrap();
            assert_eq!(pair.statuses, [(expected_ms, LinkStatus::Stalled)]);

            (pair.sends_frames[ACCEPTOR], pair.is_blocked[sender]) = (false, false);
            pair.run_for(1).unwrap();
            assert!(matches!(pair.statuses[1..], [(_, LinkStatus::Responsive { .. })]));
        }
    }

    #[test]
    fn passive_link_reports_no_unchanged_status() {
        for (liveness, expected_count) in [(Liveness::Active, 120), (Liveness::Passive, 0)] {
            let mut pair = Pair::connect(liveness);
            pair.run_for(600).unwrap();
            assert_eq!(pair.statuses.len(), expected_count);
        }
    }

    #[test]
    fn probe_is_answered_by_any_byte_and_only_by_one() {
        for (is_congested, is_blocked, expected_count) in
            [(false, false, 1), (true, false, 1), (false, true, 0)]
        {
            let mut pair = Pair::connect(Liveness::Active);
            (pair.is_congested[ACCEPTOR], pair.is_blocked[ACCEPTOR]) = (is_congested, is_blocked);
            pair.ends[DIALER].start_probe();
            pair.run_for(1).unwrap();
            pair.statuses.retain(|(_, status)| *status != LinkStatus::Stalled);
            assert_eq!(pair.statuses.len(), expected_count);
        }
    }

    #[test]
    fn acceptor_requests_an_ack_for_each_write_except_a_reply() {
        let (now, [mut dialer, mut acceptor]) =
            (Instant::now(), [true, false].map(LivenessMonitor::new));
        acceptor.handle_read(now, dialer.start_write(now, true), false);
        assert!(!acceptor.start_write(now, true).contains(Signal::AckRequest));
        assert!(acceptor.start_write(now, true).contains(Signal::AckRequest));
    }

    #[test]
    fn passive_link_closes_if_a_proxy_discards_its_bytes() {
        for (liveness, sends_frames, expected_seconds) in [
            (Liveness::Passive, true, 25),
            (Liveness::Passive, false, 85),
            (Liveness::Sparse, true, 25),
            (Liveness::Sparse, false, 205),
        ] {
            let mut pair = Pair::connect(liveness);
            (pair.sends_frames[DIALER], pair.is_blocked) = (sends_frames, [true; 2]);
            pair.run_for(600).unwrap_err();
            assert_eq!((TICK * pair.tick_count).as_secs(), expected_seconds);
        }
    }
}
