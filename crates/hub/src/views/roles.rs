//! Decides when a member proposes a view, and with which backup.
//!
//! The **leader** is the proposer of the number that the member has promised. A member that could
//! replace the leader exchanges heartbeats with it. A primary judges its backup by the answers to its
//! reports.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::view::{ViewReply, ViewRequest, VoterStatus};
use zoweave_protocol::{HubId, Instant, View};

use super::failure_detector::{SUSPICION_TIMEOUTS, get_round_trip};
use super::log_copy::CopyMode;
use super::member::{Decision, Member};
use super::requests::Purpose;
use crate::witness::Witness;
use crate::{Context, Event};

/// Shorter round trips differ more by scheduling than by distance.
const MIN_COMPARED_ROUND_TRIP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Roles {
    /// Whether a node of the group has a link to this hub.
    pub has_nodes: bool,
    /// The backup that refused a report, or did not install the log.
    pub failed_backup: Option<HubId>,
    /// Whether this hub could confirm no report, because its own group stores no rollback counter.
    pub is_counter_stalled: bool,
    /// Whether the cosigners would reject this hub's rounds, because its clock differs from theirs.
    pub is_clock_wrong: bool,
    is_stopping: bool,
    handover: Handover,
    suspected_since: Option<Instant>,
    /// When a primary with a stalled counter replaces a backup that has not taken over.
    takeover_deadline: Option<Instant>,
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

    pub fn has_obsolete_view(&self) -> bool {
        self.voter.votes.installed.is_some_and(|view| view.group_version != self.group.version)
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

    /// The home hub and the leader need no reason. For another member, the voter probes the leader.
    pub fn decide_pre_vote(
        &mut self,
        context: &mut Context,
        peer: HubId,
        received_at: Instant,
        status: VoterStatus,
    ) -> Decision {
        let leader = self.get_leader().filter(|&leader| peer != leader && peer != self.group.home);
        let is_granted = match leader {
            None => Some(true),
            Some(leader) if leader == self.hub => Some(!self.is_leading()),
            Some(leader) => self.confirm_suspicion(context, leader, received_at),
        };
        match is_granted {
            Some(true) => Decision::Reply(ViewReply::PreVoted(status)),
            Some(false) => Decision::Refuse,
            None => Decision::Defer,
        }
    }

    /// Starts a proposal if there is a cause, and withdraws a pre-vote whose cause has ended.
    pub fn update_roles(&mut self, context: &mut Context, witness: &Witness) {
        self.update_handover(context);
        self.poll_takeover_deadline(context);
        if self.is_proposing() {
            return;
        }
        match (self.poll_cause(context, witness), &mut self.proposal) {
            (None, _) => self.abandon_proposal(),
            (Some(cause), None) => self.start_proposal(context, cause),
            (Some(cause), Some(proposal)) => {
                if std::mem::replace(&mut proposal.cause, cause) != cause {
                    self.wakeup.request_flush();
                }
            }
        }
    }

    /// Prefers another operator and failure domain, and then the shortest round trip. A hub of the
    /// last view has the log, and gives way only to one that is twice as near. `candidates` says
    /// whether each can store reports.
    pub fn select_backup(
        &self,
        context: &Context,
        candidates: &HashMap<HubId, bool>,
        last_view: Option<View>,
    ) -> HubId {
        let rank_candidate = |&hub: &HubId| {
            let is_dependent = context.federation.can_fail_together(self.hub, hub);
            let has_log = last_view.is_some_and(|view| [view.primary, view.backup].contains(&hub));
            let round_trip = get_round_trip(context, hub).max(MIN_COMPARED_ROUND_TRIP);
            let has_failed = self.roles.failed_backup == Some(hub)
                || !candidates[&hub]
                || !context.links.is_responsive(hub);
            (has_failed, is_dependent, if has_log { round_trip / 2 } else { round_trip })
        };
        let candidates = self.group.members().filter(|member| candidates.contains_key(member));
        candidates.min_by_key(rank_candidate).expect("a majority has another member")
    }

    /// Copies the acting primary's log before a failback, so that the view change copies little.
    pub fn start_prefetch(&mut self, context: &mut Context, reply: ViewReply) {
        if let (ViewReply::LogDescription(log), Some(leader)) = (reply, self.get_leader()) {
            self.log.raise_missing_view(&mut context.io.store, log.missing_view);
            self.start_copy(context, leader, &log.fingerprints, CopyMode::Replace);
        }
    }

    fn can_take_over(&self, context: &Context) -> bool {
        // A change of the group settles only with a new view, which an absent home hub cannot propose.
        let needs_view = self.is_in_group()
            && self.has_obsolete_view()
            && !context.links.is_responsive(self.group.home);
        // With two members, every majority includes the home hub.
        let has_capacity = self.group.cosigners.len() > 1
            && (self.roles.has_nodes || needs_view)
            && !self.roles.is_counter_stalled
            && !self.roles.is_clock_wrong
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
        let cause = self.poll_leader(context, leader);
        // The other members leave the first attempt to the backup, which has the log.
        let is_first = self.backup.is_some()
            || self.primary.is_some()
            || self.hub == self.group.home
            || self
                .voter
                .votes
                .accepted
                .is_some_and(|view| !context.links.is_responsive(view.backup));
        self.roles.suspected_since =
            cause.and(self.roles.suspected_since.or(Some(context.io.now.monotonic)));
        let deadline =
            self.roles.suspected_since? + self.detector.get_suspicion_timeout(context, leader);
        cause.filter(|_| is_first || self.wakeup.poll_deadline(context, deadline))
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
        self.poll_backup_failure(context, view.backup)
    }

    /// Returns whether the home hub is ready to take over from a working primary.
    fn poll_failback(&mut self, context: &mut Context, witness: &Witness) -> bool {
        let number = self.promised_number();
        let Some(view) = self.voter.votes.installed.filter(|view| view.number == number) else {
            return false;
        };
        if context.io.store.is_disk_full() || self.roles.is_clock_wrong {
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
        // The group's mail would wait for the dials.
        let is_warm = (context.links.get_warm_up_deadline())
            .is_none_or(|deadline| self.wakeup.poll_deadline(context, deadline));
        has_log && is_warm && witness.has_caught_up(self.hub)
    }

    /// Nodes join only the backup, so no other member takes over if its counter is stalled too.
    fn poll_takeover_deadline(&mut self, context: &Context) {
        let Some(view) = self
            .get_serving_view()
            .filter(|_| self.roles.is_counter_stalled && self.roles.has_nodes)
        else {
            return self.roles.takeover_deadline = None;
        };
        let deadline = context.io.now.monotonic + *SUSPICION_TIMEOUTS.end();
        if self.wakeup.poll_deadline(context, *self.roles.takeover_deadline.get_or_insert(deadline))
        {
            (self.roles.failed_backup, self.roles.takeover_deadline) = (Some(view.backup), None);
        }
    }

    /// A primary that stops, whose disk is full or stalled, whose counter is stalled, or whose clock
    /// is wrong, resigns. It serves until it is deposed.
    fn update_handover(&mut self, context: &mut Context) {
        let Some(primary) = &mut self.primary else {
            return self.roles.handover = Handover::Unneeded;
        };
        primary.timed_sync.take_if(|(commit, _)| context.io.is_durable(*commit));
        // A backup whose answers are outstanding too may share the slow disk.
        let (backup, unanswered_since) =
            (primary.view.backup, self.requests.get_oldest_time(Purpose::Reports));
        let stalled_since = primary.timed_sync.map(|(_, time)| time).filter(|&time| {
            let deadline = time + self.detector.compute_timeout(context, backup);
            self.wakeup.poll_deadline(context, deadline)
                && unanswered_since.is_none_or(|oldest| oldest > time)
        });
        if !(self.roles.is_stopping
            || self.roles.is_counter_stalled
            || self.roles.is_clock_wrong
            || stalled_since.is_some()
            || context.io.store.is_disk_full())
        {
            self.roles.handover = Handover::Unneeded;
        } else if self.roles.handover == Handover::Unneeded && self.group.cosigners.len() > 1 {
            self.roles.handover = Handover::Requested;
            self.send_request(context, Purpose::Resignation, [backup], ViewRequest::Resign);
            if let Some(time) = stalled_since {
                self.detector.record_delay(context, backup, time);
            }
        }
    }
}
