//! The effects of keepalives and acknowledgements, without simulating their packets.

use std::cmp::Reverse;

use zoweave_protocol::Instant;
use zoweave_runtime::LinkId;
use zoweave_runtime::machine::{LinkStatus, Liveness};
use zoweave_runtime::network::{KeepaliveSchedule, STALL_MARGIN};

use super::{Arrival, EndId, EndState, Network, Packet, Timer};
use crate::Host;

impl Network {
    pub(super) fn check_keepalives(&mut self, now: Instant) {
        for id in self.open_ends.values().copied().collect::<Vec<_>>() {
            if self.silent_hosts.contains(&self.ends[&id].host) {
                continue;
            }
            let (is_impaired, peer_state) = (self.is_impaired(id), self.ends[&id.peer()].state);
            let end = self.get_end_mut(id);
            // A hub that has not seen the dial sends nothing.
            let is_silent = is_impaired || peer_state == EndState::Unaccepted;
            end.silent_interval_count = if is_silent { end.silent_interval_count + 1 } else { 0 };
            end.interval_count += 1;
            let schedule = KeepaliveSchedule::new(end.liveness, end.is_stalled);
            let is_keepalive_due = end.interval_count.is_multiple_of(schedule.keepalive_intervals);
            if end.silent_interval_count > schedule.max_silent_intervals {
                end.is_timed_out = true;
                self.arrivals.push(Reverse((now, id)));
            } else if is_keepalive_due && is_silent && id.is_dialer() {
                self.expect_answer(id, now);
            } else if is_keepalive_due
                && !is_silent
                && peer_state == EndState::Closed
                && end.inbound.is_empty()
                && !end.transmitter.is_busy()
            {
                self.enqueue_packet(id, Packet::Close, now);
            }
        }
    }

    /// Records that the end `id` has sent bytes. Only their loss needs an event.
    pub(super) fn expect_answer(&mut self, id: EndId, now: Instant) {
        let dialer = if id.is_dialer() { id } else { id.peer() };
        // An active acceptor reports a stall to the dialer, if that direction works.
        if self.is_impaired(dialer)
            && (id == dialer
                || (self.ends[&id].liveness == Liveness::Active && !self.is_blocked(dialer)))
            && let end = self.get_end_mut(dialer)
            && end.is_established
            && !end.is_stalled
            && !std::mem::replace(&mut end.has_status_timer, true)
        {
            let deadline = now + STALL_MARGIN + 3 * end.round_trip;
            self.timers.push(Reverse((deadline, dialer, Timer::Status)));
        }
    }

    pub fn probe_link(&mut self, host: Host, link: LinkId, now: Instant) {
        let Some(&id) = self.open_ends.get(&(host, link)) else { return };
        self.get_end_mut(id).is_probing = true;
        self.timers.push(Reverse((now + self.ends[&id].round_trip, id, Timer::Echo)));
        self.expect_answer(id, now);
    }

    pub(super) fn report_echo(&mut self, id: EndId) -> Option<Arrival> {
        let is_answered = self.ends.get(&id)?.is_probing
            && self.ends[&id.peer()].state != EndState::Closed
            && !self.is_impaired(id);
        is_answered.then(|| self.report_status(id))?
    }

    /// Returns the current status for the dialer's end `id`.
    pub(super) fn report_status(&mut self, id: EndId) -> Option<Arrival> {
        let EndState::Open(link) = self.ends.get(&id)?.state else { return None };
        let is_stalled = self.is_impaired(id);
        let end = self.get_end_mut(id);
        (end.is_stalled, end.has_status_timer, end.is_probing) = (is_stalled, false, false);
        if end.liveness != Liveness::Active {
            end.silent_interval_count = 0;
        }
        let round_trip = end.round_trip;
        let status =
            if is_stalled { LinkStatus::Stalled } else { LinkStatus::Responsive { round_trip } };
        Some(Arrival { end: id, host: end.host, link: Some(link), packet: Packet::Status(status) })
    }

    pub(super) fn report_recoveries(&mut self, now: Instant) {
        let is_recovered = |id: &&EndId| {
            (self.ends[id].is_stalled || self.ends[id].is_probing)
                && self.ends[&id.peer()].state != EndState::Closed
                && !self.is_impaired(**id)
        };
        let timers = self
            .open_ends
            .values()
            .filter(is_recovered)
            .map(|&id| Reverse((now, id, Timer::Status)));
        self.timers.extend(timers.collect::<Vec<_>>());
    }

    /// Returns whether a keepalive of the end `id` would get no echo.
    fn is_impaired(&self, id: EndId) -> bool {
        self.silent_hosts.contains(&self.ends[&id.peer()].host)
            || self.is_blocked(id)
            || self.is_blocked(id.peer())
    }
}
