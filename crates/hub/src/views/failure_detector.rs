//! Decides whether another member has failed. A wrong suspicion costs a view change, and never a promise.
//!
//! Only time tells a paused process from a starved one. But starvation delays many answers a little
//! before it delays one a lot, so each peer's timeout follows its recent delays, and this process's own
//! pauses. A peer with a backlog or a slow disk still answers a probe of its link, and gets more time.
//!
//! The probe and suspicion timeouts are 3 times the longest recent delay of heartbeats and of answers that
//! were outstanding at a stall, and the busy timeout is 9 times that of all answers. Delays count beyond
//! the link's fastest round trip, and not if either process reports a pause that explains them. A heartbeat
//! is overdue after a round trip and `HEARTBEAT_INTERVAL`, and at a member with nodes later by whatever the
//! probe timeout has above its minimum.
//!
//! A leader's **load delay** is its longest step in 2 s, plus the age of the backlog of frames that the
//! step left. It is **saturated** for 5 s after its steps took 40% of half a second. If ten times its load
//! delay, or `SATURATED_TIMEOUT` while it is saturated, exceeds `MIN_PROBE_TIMEOUT`, it sends that in
//! `ExtendTimeout`. The probe and suspicion timeouts are then at least that long, for its successor too.
//! For a new leader they are at least 1 s.

use std::ops::RangeInclusive;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::view::ViewRequest;
use zoweave_protocol::{HubId, Instant};

use super::member::Member;
use super::requests::Purpose;
use super::roles::Cause;
use super::slowness::LOAD_FACTOR;
use crate::Context;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(125);
/// A heartbeat that is this late has its link probed.
const PROBE_DELAY: Duration = Duration::from_millis(25);
/// Exceeds the 200 ms after which a peer that has paused reading acknowledges, and TCP retransmits.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// The leader may share this process's machine, so the probe timeout is at least this multiple of the
/// longest own pause within `OWN_PAUSE_RETENTION`, up to the shortest suspicion timeout.
const OWN_PAUSE_FACTOR: u32 = 8;
const OWN_PAUSE_RETENTION: Duration = Duration::from_secs(5);
/// A loaded leader asks for a longer timeout this often, and each request lasts for `LOAD_REPORT_LIFETIME`.
const LOAD_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const LOAD_REPORT_LIFETIME: Duration = Duration::from_secs(10);
const SATURATED_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_LOAD_TIMEOUT: Duration = Duration::from_secs(4);
/// A new leader gets the logins of all active agents before it can report that load.
const NEW_LEADER_TIME: Duration = Duration::from_secs(2);
/// A peer whose link works has this multiple of the time.
pub(super) const BUSY_FACTOR: u32 = 3;
pub(super) const SUSPICION_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(8);
/// Each timeout as a multiple of the peak delay.
const DELAY_FACTOR: u32 = 3;
/// A delay counts for this multiple of itself, so a short one is soon forgotten.
const DELAY_RETENTION_FACTOR: u32 = 100;

#[derive(Default)]
pub(super) struct FailureDetector {
    /// The time of the leader's last heartbeat, report or promise.
    leader_heard_at: Instant,
    has_leader_resigned: bool,
    /// The least timeout that the group's load requires, and its expiry. The load moves to the next leader.
    load_timeout: (Duration, Instant),
    next_load_report_time: Instant,
    peers: HashMap<HubId, PeerDelays>,
}

#[derive(Default, Clone, Copy)]
struct PeerDelays {
    /// Of all answers, which can wait for a disk or behind a backlog.
    answer: PeakDelay,
    /// Of heartbeats, and of the answers during whose delay the link stalled.
    silence: PeakDelay,
    stalled_at: Option<Instant>,
}

/// The longest recent delay.
#[derive(Default, Clone, Copy)]
struct PeakDelay {
    delay: Duration,
    expires_at: Instant,
}

impl PeakDelay {
    /// The time in which this process was paused itself does not count.
    fn record_delay(&mut self, context: &Context, due_at: Instant) {
        let now = context.io.now.monotonic;
        let delay = now.duration_since(due_at + context.io.delays.sum_pauses(due_at));
        let delay = delay.min(*SUSPICION_TIMEOUTS.end() / DELAY_FACTOR);
        if delay >= self.delay || self.expires_at <= now {
            *self = Self { delay, expires_at: now + delay * DELAY_RETENTION_FACTOR };
        }
    }

    fn compute_timeout(self, now: Instant, min_timeout: Duration) -> Duration {
        if now < self.expires_at { min_timeout.max(self.delay * DELAY_FACTOR) } else { min_timeout }
    }
}

impl FailureDetector {
    /// Records that `peer` has left a request unanswered from `sent_at` until now.
    pub fn record_delay(&mut self, context: &Context, peer: HubId, sent_at: Instant) {
        let due_at = sent_at + get_round_trip(context, peer);
        let delays = self.peers.entry(peer).or_default();
        delays.answer.record_delay(context, due_at);
        if delays.stalled_at >= Some(sent_at) {
            delays.silence.record_delay(context, due_at);
        }
    }

    pub fn record_stall(&mut self, context: &Context, peer: HubId) {
        self.peers.entry(peer).or_default().stalled_at = Some(context.io.now.monotonic);
    }

    pub fn record_load_timeout(&mut self, context: &Context, timeout: Duration) {
        let (now, timeout) = (context.io.now.monotonic, timeout.min(MAX_LOAD_TIMEOUT));
        if timeout >= self.get_load_timeout(now) {
            self.load_timeout = (timeout, now + LOAD_REPORT_LIFETIME);
        }
    }

    pub fn record_new_leader(&mut self, context: &Context) {
        let (now, timeout) = (context.io.now.monotonic, *SUSPICION_TIMEOUTS.start());
        if timeout >= self.get_load_timeout(now) {
            self.load_timeout = (timeout, self.load_timeout.1.max(now + NEW_LEADER_TIME));
        }
    }

    fn get_load_timeout(&self, now: Instant) -> Duration {
        let (timeout, expires_at) = self.load_timeout;
        if now < expires_at { timeout } else { Duration::ZERO }
    }

    /// Forgets the delays that a pause of `peer` explains. A hub that pauses should be replaced, and only
    /// one that is busy should get more time.
    pub fn discount_pause(&mut self, peer: HubId, pause: Duration) {
        let delays = self.peers.entry(peer).or_default();
        for peak in [&mut delays.answer, &mut delays.silence] {
            if peak.delay <= pause + pause / 2 {
                *peak = PeakDelay::default();
            }
        }
    }

    /// Returns how long `peer` may owe an answer, in the present state of its link.
    pub fn compute_timeout(&self, context: &Context, peer: HubId) -> Duration {
        let delays = self.peers.get(&peer).copied().unwrap_or_default();
        let now = context.io.now.monotonic;
        let min_timeout = self.get_load_timeout(now).max(*SUSPICION_TIMEOUTS.start());
        match context.links.is_responsive(peer) {
            true => delays.answer.compute_timeout(now, min_timeout) * BUSY_FACTOR,
            false => delays.silence.compute_timeout(now, min_timeout),
        }
    }

    /// Returns how long a probe of `peer` may be unanswered, beyond the round trip.
    fn compute_probe_timeout(&self, context: &Context, peer: HubId) -> Duration {
        let now = context.io.now.monotonic;
        let own_pause = context.io.delays.find_longest_pause(now - OWN_PAUSE_RETENTION);
        let min_timeout = (own_pause * OWN_PAUSE_FACTOR)
            .clamp(MIN_PROBE_TIMEOUT, *SUSPICION_TIMEOUTS.start())
            .max(self.get_load_timeout(now));
        self.peers.get(&peer).copied().unwrap_or_default().silence.compute_timeout(now, min_timeout)
    }

    /// A heartbeat also shows the silences that are too short to stall the link.
    pub fn record_heartbeat_delay(&mut self, context: &Context, peer: HubId, sent_at: Instant) {
        self.record_delay(context, peer, sent_at);
        let due_at = sent_at + get_round_trip(context, peer);
        self.peers[&peer].silence.record_delay(context, due_at);
    }
}

impl Member {
    /// A leader whose own work could soon look like a pause has the other members wait longer.
    pub fn report_load(&mut self, context: &mut Context) {
        let (now, delays) = (context.io.now.monotonic, &context.io.delays);
        // A pause during a step prolongs it.
        let pause = delays.find_longest_pause(now - OWN_PAUSE_RETENTION);
        let min_timeout = if delays.is_saturated(now) { SATURATED_TIMEOUT } else { Duration::ZERO };
        let timeout = (delays.get_load_delay(now).saturating_sub(pause) * LOAD_FACTOR)
            .clamp(min_timeout, MAX_LOAD_TIMEOUT);
        let is_due = now >= self.detector.next_load_report_time
            || timeout > 2 * self.detector.get_load_timeout(now);
        if timeout > MIN_PROBE_TIMEOUT && is_due && (self.primary.is_some() || self.is_proposing())
        {
            self.detector.next_load_report_time = now + LOAD_REPORT_INTERVAL;
            self.detector.record_load_timeout(context, timeout);
            let request = ViewRequest::ExtendTimeout { timeout_ms: timeout.as_millis() as u32 };
            self.broadcast_request(context, Purpose::Load, request);
        }
    }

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

    pub fn reset_heartbeats(&mut self, context: &Context) {
        for heartbeat in self.requests.list_requests(Purpose::Heartbeat) {
            self.detector.record_heartbeat_delay(context, heartbeat.peer, heartbeat.sent_at);
        }
        self.requests.cancel_requests(Purpose::Heartbeat);
        self.detector.leader_heard_at = context.io.now.monotonic;
        self.detector.has_leader_resigned = false;
    }

    /// Exchanges heartbeats with `leader`, and returns whether to start a pre-vote. For silence, that
    /// overlaps the end of the probe timeout.
    pub fn poll_leader(&mut self, context: &mut Context, leader: HubId) -> Option<Cause> {
        let heartbeat_time = self.detector.leader_heard_at + HEARTBEAT_INTERVAL;
        if !context.links.is_refused(leader) && !self.wakeup.poll_deadline(context, heartbeat_time)
        {
            return self.detector.has_leader_resigned.then_some(Cause::NoLeader);
        }
        let cause = self.probe_leader(context, leader);
        self.poll_leader_timeout(context);
        cause
    }

    /// Returns false while a silent leader's timeouts run, and probes its link meanwhile.
    pub fn poll_leader_timeout(&mut self, context: &mut Context) -> bool {
        let Some(heartbeat) = self.requests.list_requests(Purpose::Heartbeat).next() else {
            return true;
        };
        let (leader, sent_at) = (heartbeat.peer, heartbeat.created_at);
        let round_trip = get_round_trip(context, leader);
        let timeout = round_trip + self.detector.compute_probe_timeout(context, leader);
        let probe_time = (sent_at + round_trip + PROBE_DELAY)
            .max(context.links.get_response_time(leader) + HEARTBEAT_INTERVAL);
        let is_silent = self.wakeup.poll_deadline(context, probe_time)
            && context.probe_hub(leader).is_some_and(|probed_at| {
                let own_pauses = context.io.delays.sum_pauses(probed_at);
                self.wakeup.poll_deadline(context, probed_at + timeout + own_pauses)
            });
        is_silent || self.poll_peer(context, leader, Some(sent_at - HEARTBEAT_INTERVAL)).is_some()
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
        self.probe_leader(context, leader).map(|_| true)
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
        let deadline = sent_at? + self.detector.compute_timeout(context, peer);
        self.wakeup.poll_deadline(context, deadline).then_some(Cause::SilentPeer)
    }

    /// As [`Self::poll_peer`], but the silence that caused the view change does not prolong the wait.
    pub fn poll_absence(&mut self, context: &Context, member: HubId, sent_at: Instant) -> bool {
        context.federation.get_hub(member).is_none()
            || self.poll_peer(context, member, Some(sent_at)).is_some()
            || (!context.links.is_responsive(member)
                && self.wakeup.poll_deadline(context, sent_at + *SUSPICION_TIMEOUTS.start()))
    }

    /// Sends a heartbeat unless one is unanswered, and returns whether its answer is overdue.
    fn probe_leader(&mut self, context: &mut Context, leader: HubId) -> Option<Cause> {
        if self.requests.get_oldest_time(Purpose::Heartbeat).is_none() {
            self.send_request(context, Purpose::Heartbeat, [leader], ViewRequest::ReadState);
        }
        if self.detector.has_leader_resigned {
            return Some(Cause::NoLeader);
        }
        if context.links.is_refused(leader) {
            return Some(Cause::FailedPeer);
        }
        // A member with nodes has long exchanged heartbeats, so it overrules one that a node has just joined.
        let extension = match self.roles.has_nodes {
            true => self.detector.compute_probe_timeout(context, leader) - MIN_PROBE_TIMEOUT,
            false => Duration::ZERO,
        };
        let timeout = get_round_trip(context, leader) + HEARTBEAT_INTERVAL + extension;
        let deadline = self.requests.get_oldest_time(Purpose::Heartbeat)? + timeout;
        self.wakeup.poll_deadline(context, deadline).then_some(Cause::SilentPeer)
    }
}

/// A hub that was never reached counts as near, as this one does.
pub(super) fn get_round_trip(context: &Context, hub: HubId) -> Duration {
    context.links.get_round_trip(hub).unwrap_or_default()
}
