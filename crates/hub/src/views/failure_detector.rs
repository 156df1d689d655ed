//! Decides whether another member has failed. A wrong suspicion costs a view change, and never a promise.
//!
//! Only time tells a paused process from a starved one. But starvation delays many answers a little
//! before it delays one a lot, so each peer's timeout follows its recent delays. A peer with a
//! backlog or a slow disk still acknowledges the link's bytes, and gets more time.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::view::ViewRequest;
use zoweave_protocol::{HubId, Instant};

use super::member::Member;
use super::requests::Purpose;
use super::roles::Cause;
use crate::Context;

pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A peer whose link works has this multiple of its suspicion timeout.
pub(super) const BUSY_FACTOR: u32 = 3;
pub(super) const SUSPICION_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(8);
/// The suspicion timeout as a multiple of the peak delay.
const DELAY_FACTOR: u32 = 3;
/// A delay counts for this multiple of itself, so a short one is soon forgotten.
const DELAY_RETENTION_FACTOR: u32 = 100;

#[derive(Default)]
pub(super) struct FailureDetector {
    /// The time of the leader's last heartbeat, report or promise.
    leader_heard_at: Instant,
    has_leader_resigned: bool,
    /// At a primary with nodes, the time of the backup's last frame.
    backup_heard_at: Option<Instant>,
    /// Each peer's longest recent delay of an answer beyond its round trip, and when that expires.
    peak_delays: HashMap<HubId, (Duration, Instant)>,
}

impl FailureDetector {
    /// Records that `peer` has left a request unanswered from `sent_at` until now.
    pub fn record_delay(&mut self, context: &Context, peer: HubId, sent_at: Instant) {
        let now = context.io.now.monotonic;
        let delay = now.duration_since(sent_at + get_round_trip(context, peer));
        let delay = delay.min(*SUSPICION_TIMEOUTS.end() / DELAY_FACTOR);
        if delay * DELAY_FACTOR >= self.compute_timeout(context, peer) {
            self.peak_delays.insert(peer, (delay, now + delay * DELAY_RETENTION_FACTOR));
        }
    }

    pub fn compute_timeout(&self, context: &Context, peer: HubId) -> Duration {
        let peak = self.peak_delays.get(&peer).filter(|(_, end)| *end > context.io.now.monotonic);
        peak.map_or(*SUSPICION_TIMEOUTS.start(), |(delay, _)| *delay * DELAY_FACTOR)
    }
}

impl Member {
    pub fn record_heartbeat(&mut self, context: &Context, peer: HubId, is_leading: bool) {
        if self.get_leader() == Some(peer) {
            self.reset_heartbeats(context);
            self.detector.has_leader_resigned = !is_leading;
        }
    }

    /// A primary that has resigned keeps sending reports, so only heartbeats show whether it leads.
    pub fn record_report_arrival(&mut self, context: &Context, peer: HubId) {
        if !self.detector.has_leader_resigned {
            self.record_heartbeat(context, peer, true);
        }
    }

    pub fn record_frame_arrival(&mut self, context: &Context, peer: HubId) {
        if self.voter.votes.accepted.is_some_and(|view| view.backup == peer) {
            self.detector.backup_heard_at =
                self.roles.has_nodes.then_some(context.io.now.monotonic);
        }
    }

    /// Returns whether `backup` has failed. It gets an empty batch when its heartbeats stop, so that the
    /// timeout does not start only with the next claim.
    pub fn poll_backup_failure(&mut self, context: &Context, backup: HubId) -> Option<Cause> {
        let (sent_at, heard_at) =
            (self.requests.get_oldest_time(Purpose::Reports), self.detector.backup_heard_at);
        let silence = 2 * HEARTBEAT_INTERVAL + get_round_trip(context, backup);
        if sent_at.is_none()
            && heard_at.is_some_and(|time| self.wakeup.poll_deadline(context, time + silence))
        {
            self.verify_backup(context.io.now.monotonic, backup);
        }
        // Any longer silence before the request was a pause of this process.
        let silent_since = sent_at.map(|time| heard_at.unwrap_or(time).clamp(time - silence, time));
        self.poll_peer(context, backup, silent_since)
    }

    pub fn reset_heartbeats(&mut self, context: &Context) {
        for heartbeat in self.requests.list_requests(Purpose::Heartbeat) {
            self.detector.record_delay(context, heartbeat.peer, heartbeat.sent_at);
        }
        self.requests.cancel_requests(Purpose::Heartbeat);
        self.detector.leader_heard_at = context.io.now.monotonic;
        self.detector.has_leader_resigned = false;
    }

    /// Exchanges heartbeats with `leader`, and returns whether to start a pre-vote. For silence, that
    /// overlaps the end of the suspicion timeout.
    pub fn poll_leader(&mut self, context: &mut Context, leader: HubId) -> Option<Cause> {
        let heartbeat_time = self.detector.leader_heard_at + HEARTBEAT_INTERVAL;
        if !context.links.is_refused(leader) && !self.wakeup.poll_deadline(context, heartbeat_time)
        {
            return self.detector.has_leader_resigned.then_some(Cause::NoLeader);
        }
        let extension =
            self.detector.compute_timeout(context, leader) - *SUSPICION_TIMEOUTS.start();
        self.probe_leader(context, leader, extension)
    }

    /// Returns false while a silent leader's suspicion timeout runs.
    pub fn poll_leader_timeout(&mut self, context: &Context) -> bool {
        let heartbeat = self.requests.list_requests(Purpose::Heartbeat).next();
        let silence = heartbeat.map(|open| (open.peer, open.created_at - HEARTBEAT_INTERVAL));
        silence.is_none_or(|(leader, start)| self.poll_peer(context, leader, Some(start)).is_some())
    }

    /// Checks a suspicion of `leader` that another member reported at `received_at`. Returns `None`
    /// while the heartbeat is under way.
    pub fn confirm_suspicion(
        &mut self,
        context: &mut Context,
        leader: HubId,
        received_at: Instant,
    ) -> Option<bool> {
        if self.detector.leader_heard_at > received_at {
            return Some(self.detector.has_leader_resigned);
        }
        self.probe_leader(context, leader, Duration::ZERO).map(|_| true)
    }

    /// Returns whether `peer`, which has owed an answer since `sent_at`, has failed.
    pub fn poll_peer(
        &mut self,
        context: &Context,
        peer: HubId,
        sent_at: Option<Instant>,
    ) -> Option<Cause> {
        if context.links.is_refused(peer) {
            return Some(Cause::FailedPeer);
        }
        let (sent_at, timeout) = (sent_at?, self.detector.compute_timeout(context, peer));
        let factor = if context.links.is_responsive(peer) { BUSY_FACTOR } else { 1 };
        let has_failed = self.wakeup.poll_deadline(context, sent_at + timeout * factor);
        has_failed.then_some(Cause::SilentPeer)
    }

    /// As [`Self::poll_peer`], but the silence that caused the view change does not prolong the wait.
    pub fn poll_source(&mut self, context: &Context, source: HubId, sent_at: Instant) -> bool {
        self.poll_peer(context, source, Some(sent_at)).is_some()
            || (!context.links.is_responsive(source)
                && self.wakeup.poll_deadline(context, sent_at + *SUSPICION_TIMEOUTS.start()))
    }

    /// Sends a heartbeat unless one is unanswered, and returns whether its answer is overdue.
    fn probe_leader(
        &mut self,
        context: &mut Context,
        leader: HubId,
        extension: Duration,
    ) -> Option<Cause> {
        if self.requests.get_oldest_time(Purpose::Heartbeat).is_none() {
            self.send_request(context, Purpose::Heartbeat, [leader], ViewRequest::ReadState);
        }
        if self.detector.has_leader_resigned {
            return Some(Cause::NoLeader);
        }
        if context.links.is_refused(leader) {
            return Some(Cause::FailedPeer);
        }
        let timeout = get_round_trip(context, leader) + HEARTBEAT_INTERVAL / 2 + extension;
        let deadline = self.requests.get_oldest_time(Purpose::Heartbeat)? + timeout;
        self.wakeup.poll_deadline(context, deadline).then_some(Cause::SilentPeer)
    }
}

/// A hub that was never reached counts as near, as this one does.
pub(super) fn get_round_trip(context: &Context, hub: HubId) -> Duration {
    context.links.get_round_trip(hub).unwrap_or_default()
}
