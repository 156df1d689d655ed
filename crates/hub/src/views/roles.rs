//! Decides when a member proposes a view, and with which backup.
//!
//! The **leader** is the proposer of the number that the member has promised. A member that could
//! replace the leader exchanges heartbeats with it. A primary judges its backup by the answers to its
//! reports. A wrong suspicion costs a view change, and never a promise.

use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::view::{ViewReply, ViewRequest};
use zoweave_protocol::{HubId, Instant, View};
use zoweave_runtime::scheduling::Backoff;

use super::log_copy::CopyMode;
use super::member::{Decision, Member};
use super::requests::{OpenRequest, Purpose};
use crate::witness::Witness;
use crate::{Context, Event};

const MIN_SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SUSPICION_TIMEOUT: Duration = Duration::from_secs(8);
/// After this long without a view change for silence, the timeout returns to its minimum.
const SUSPICION_RESET_DELAY: Duration = Duration::from_mins(10);
/// Shorter round trips differ more by scheduling than by distance.
const MIN_COMPARED_ROUND_TRIP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Roles {
    /// Whether a node of the group has a link to this hub.
    pub has_nodes: bool,
    /// The backup that refused a report, or did not install the log.
    pub failed_backup: Option<HubId>,
    /// When a proposal starts without the last view's log.
    pub log_deadline: Option<Instant>,
    pub proposal_timeout_count: u32,
    is_stopping: bool,
    handover: Handover,
    /// The time of the leader's last heartbeat or promise, and whether it was leading then.
    leader_heard_at: Instant,
    has_leader_resigned: bool,
    suspected_since: Option<Instant>,
    suspicions: Backoff,
    last_suspicion_at: Instant,
    round_trips: HashMap<HubId, Duration>,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Handover {
    #[default]
    Unneeded,
    Requested,
    Refused,
}

/// Why a member proposes a view.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    NoLeader,
    FailedPeer,
    SilentPeer,
    GroupChange,
    Failback,
}

impl Roles {
    pub fn record_round_trip(&mut self, context: &Context, request: &OpenRequest) {
        let sample = context.io.now.monotonic.duration_since(request.sent_at);
        let minimum = self.round_trips.entry(request.peer).or_insert(sample);
        *minimum = sample.min(*minimum);
    }
}

impl Member {
    pub fn is_leading(&self) -> bool {
        (self.primary.is_some() || self.is_proposing()) && self.roles.handover == Handover::Unneeded
    }

    /// With two members, the backup could not serve alone.
    pub fn is_handing_over(&self) -> bool {
        self.primary.is_some()
            && self.group.cosigners.len() > 1
            && self.roles.handover != Handover::Refused
    }

    pub fn begin_stop(&mut self) {
        self.roles.is_stopping = true;
        self.wakeup.request_flush();
    }

    pub fn end_handover(&mut self, context: &mut Context) {
        self.roles.handover = Handover::Refused;
        context.emit(Event::ViewChanged { home: self.group.home });
    }

    /// Returns whether this member will try to take over.
    pub fn accept_resignation(&mut self, context: &Context, peer: HubId) -> bool {
        self.record_heartbeat(context, peer, false);
        self.can_take_over(context)
    }

    pub fn record_heartbeat(&mut self, context: &Context, peer: HubId, is_leading: bool) {
        if self.get_leader() == Some(peer) {
            self.reset_heartbeats(context);
            self.roles.has_leader_resigned = !is_leading;
        }
    }

    pub fn reset_heartbeats(&mut self, context: &Context) {
        self.requests.cancel_requests(Purpose::Heartbeat);
        self.roles.leader_heard_at = context.io.now.monotonic;
        self.roles.has_leader_resigned = false;
    }

    /// The home hub and the leader need no reason. For another member, the voter probes the leader.
    pub fn decide_pre_vote(
        &mut self,
        context: &mut Context,
        peer: HubId,
        received_at: Instant,
    ) -> Decision {
        let leader = self.get_leader().filter(|&leader| peer != leader && peer != self.group.home);
        let Some(leader) = leader else { return true.into() };
        if leader == self.hub {
            return (!self.is_leading()).into();
        }
        if self.roles.leader_heard_at > received_at {
            return self.roles.has_leader_resigned.into();
        }
        let timeout = self.compute_heartbeat_interval().max(self.get_round_trip(leader) * 2);
        match self.probe_leader(context, leader, timeout) {
            Some(_) => true.into(),
            None => Decision::Defer,
        }
    }

    /// Starts a proposal if there is a cause, and withdraws a pre-vote whose cause has ended.
    pub fn update_roles(&mut self, context: &mut Context, witness: &Witness) {
        self.update_handover(context);
        if self.is_proposing() {
            return;
        }
        let now = context.io.now.monotonic;
        if self.roles.last_suspicion_at + SUSPICION_RESET_DELAY <= now {
            self.roles.suspicions.reset();
        }
        match self.poll_cause(context, witness) {
            None => self.abandon_proposal(),
            Some(_) if self.proposal.is_some() => {}
            Some(cause) => {
                tracing::info!(home = %self.group.home, ?cause, "proposing a view");
                self.start_proposal(context, cause == Cause::SilentPeer);
            }
        }
    }

    /// Doubles the timeout, so that a slow machine causes few view changes.
    pub fn record_suspicion(&mut self, now: Instant) {
        self.roles.suspicions.record_failure(MIN_SUSPICION_TIMEOUT..=MAX_SUSPICION_TIMEOUT);
        self.roles.last_suspicion_at = now;
    }

    /// Prefers another operator and failure domain, and then the shortest round trip. A hub of the
    /// last view has the log, and gives way only to one that is twice as near.
    pub fn select_backup(
        &self,
        context: &Context,
        candidates: &HashSet<HubId>,
        last_view: Option<View>,
    ) -> HubId {
        let rank_candidate = |&hub: &HubId| {
            let is_dependent = context.federation.can_fail_together(self.hub, hub);
            let has_log = last_view.is_some_and(|view| [view.primary, view.backup].contains(&hub));
            let round_trip = self.get_round_trip(hub).max(MIN_COMPARED_ROUND_TRIP);
            let has_failed = self.roles.failed_backup == Some(hub);
            (has_failed, is_dependent, if has_log { round_trip / 2 } else { round_trip })
        };
        let candidates = self.group.members().filter(|member| candidates.contains(member));
        candidates.min_by_key(rank_candidate).expect("a majority has another member")
    }

    /// Copies the acting primary's log before a failback, so that the view change copies little.
    pub fn start_prefetch(&mut self, context: &mut Context, reply: ViewReply) {
        if let (ViewReply::LogDescription(log), Some(leader)) = (reply, self.get_leader()) {
            self.start_copy(context, leader, &log.fingerprints, CopyMode::Replace);
        }
    }

    pub fn compute_suspicion_timeout(&self) -> Duration {
        let slowest = self.group.members().map(|member| self.get_round_trip(member)).max();
        let minimum = MIN_SUSPICION_TIMEOUT.max(slowest.unwrap_or_default() * 4);
        self.roles.suspicions.compute_delay(minimum..=MAX_SUSPICION_TIMEOUT)
    }

    pub fn compute_heartbeat_interval(&self) -> Duration {
        self.compute_suspicion_timeout() / 4
    }

    fn get_round_trip(&self, hub: HubId) -> Duration {
        self.roles.round_trips.get(&hub).copied().unwrap_or_default()
    }

    fn can_take_over(&self, context: &Context) -> bool {
        // With two members, every majority includes the home hub.
        let has_capacity = self.group.cosigners.len() > 1
            && self.roles.has_nodes
            && !context.io.store.is_disk_full();
        (self.hub == self.group.home || has_capacity) && !self.roles.is_stopping
    }

    fn poll_cause(&mut self, context: &mut Context, witness: &Witness) -> Option<Cause> {
        if self.roles.is_stopping || !(self.primary.is_some() || self.can_take_over(context)) {
            return None;
        }
        if let Some(view) = self.get_serving_view() {
            return self.poll_backup(context, view);
        }
        let Some(leader) = self.get_leader().filter(|&leader| leader != self.hub) else {
            return Some(Cause::NoLeader);
        };
        if self.hub == self.group.home && self.poll_failback(context, witness) {
            return Some(Cause::Failback);
        }
        let (heard_at, interval) = (self.roles.leader_heard_at, self.compute_heartbeat_interval());
        let cause = match self.wakeup.poll_deadline(context, heard_at + interval) {
            true => self.probe_leader(context, leader, self.compute_suspicion_timeout() - interval),
            false => self.roles.has_leader_resigned.then_some(Cause::NoLeader),
        };
        // The other members leave the first attempt to the backup, which has the log.
        let is_first =
            self.backup.is_some() || self.primary.is_some() || self.hub == self.group.home;
        self.roles.suspected_since =
            cause.and(self.roles.suspected_since.or(Some(context.io.now.monotonic)));
        let deadline = self.roles.suspected_since? + self.compute_suspicion_timeout();
        cause.filter(|_| is_first || self.wakeup.poll_deadline(context, deadline))
    }

    /// Sends a heartbeat unless one is unanswered, and returns whether the leader has failed.
    fn probe_leader(
        &mut self,
        context: &mut Context,
        leader: HubId,
        timeout: Duration,
    ) -> Option<Cause> {
        if self.requests.get_oldest_time(Purpose::Heartbeat).is_none() {
            self.send_request(context, Purpose::Heartbeat, [leader], ViewRequest::ReadState);
        }
        let resignation = self.roles.has_leader_resigned.then_some(Cause::NoLeader);
        resignation.or_else(|| self.poll_peer(context, leader, Purpose::Heartbeat, timeout))
    }

    fn poll_backup(&mut self, context: &Context, view: View) -> Option<Cause> {
        if view.group_version != self.group.version {
            return Some(Cause::GroupChange);
        }
        if self.roles.failed_backup.is_some() {
            return Some(Cause::FailedPeer);
        }
        // The only possible backup is not replaced. If it restarts, it refuses the next report.
        (self.group.cosigners.len() > 1).then_some(())?;
        self.poll_peer(context, view.backup, Purpose::Reports, self.compute_suspicion_timeout())
    }

    pub fn poll_peer(
        &mut self,
        context: &Context,
        peer: HubId,
        purpose: Purpose,
        timeout: Duration,
    ) -> Option<Cause> {
        if context.links.is_refused(peer) {
            return Some(Cause::FailedPeer);
        }
        let deadline = self.requests.get_oldest_time(purpose)? + timeout;
        self.wakeup.poll_deadline(context, deadline).then_some(Cause::SilentPeer)
    }

    /// Returns whether the home hub is ready to take over from a working primary.
    fn poll_failback(&mut self, context: &mut Context, witness: &Witness) -> bool {
        let number = self.promised_number();
        let Some(view) = self.voter.votes.installed.filter(|view| view.number == number) else {
            return false;
        };
        if context.io.store.is_disk_full() {
            return false;
        }
        let has_log = match &self.copy {
            Some(copy) => copy.is_complete() || copy.has_failed,
            None => self.log.view_number() == number,
        };
        if !has_log && self.copy.is_none() && self.requests.get_oldest_time(Purpose::Copy).is_none()
        {
            let request = ViewRequest::DescribeLog { number };
            self.send_request(context, Purpose::Copy, [view.primary], request);
        }
        has_log && witness.has_caught_up(self.hub)
    }

    /// A primary that stops, or whose disk is full or stalled, resigns. It serves until it is deposed.
    fn update_handover(&mut self, context: &mut Context) {
        let stall_timeout = self.compute_suspicion_timeout() * 2;
        let Some(primary) = &mut self.primary else {
            return self.roles.handover = Handover::Unneeded;
        };
        primary.timed_sync.take_if(|(commit, _)| context.io.is_durable(*commit));
        let is_stalled = (primary.timed_sync)
            .is_some_and(|(_, time)| self.wakeup.poll_deadline(context, time + stall_timeout));
        if !(self.roles.is_stopping || is_stalled || context.io.store.is_disk_full()) {
            self.roles.handover = Handover::Unneeded;
        } else if self.roles.handover == Handover::Unneeded && self.group.cosigners.len() > 1 {
            self.roles.handover = Handover::Requested;
            let backup = primary.view.backup;
            self.send_request(context, Purpose::Resignation, [backup], ViewRequest::Resign);
            if is_stalled {
                self.record_suspicion(context.io.now.monotonic);
            }
        }
    }
}
