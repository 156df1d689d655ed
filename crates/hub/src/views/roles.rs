//! Decides when a member proposes a view, and with which backup.
//!
//! The **leader** is the proposer of the number that the member has promised. A member that could
//! replace the leader exchanges heartbeats with it. A follower's failure causes no view change.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::view::{ViewReply, ViewRequest, VoterStatus};
use zoweave_protocol::{HubId, Instant, View};

use super::failure_detector::{SUSPICION_TIMEOUTS, get_round_trip};
use super::member::{Decision, Member};
use super::requests::Purpose;
use crate::witness::Witness;
use crate::{Context, Event};

/// Shorter round trips differ more by scheduling than by distance.
const MIN_COMPARED_ROUND_TRIP: Duration = Duration::from_millis(10);
/// With four round trips, the backup's lead over the other members. It covers a pre-vote and a sync.
const BACKUP_LEAD: Duration = Duration::from_millis(60);
/// A member that was slow leaves the others this long to take over.
const SLOW_MEMBER_DELAY: Duration = Duration::from_secs(1);
/// A drained home hub serves its group if no other member has for this long.
const DRAINED_HOME_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Roles {
    /// Whether a node of the group has a link to this hub.
    pub has_nodes: bool,
    pub eligibility: Eligibility,
    is_stopping: bool,
    handover: Handover,
    suspected_since: Option<Instant>,
}

/// What keeps this hub from being the primary of any group.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct Eligibility {
    /// Whether the cosigners would reject this hub's rounds, because its clock differs from theirs.
    pub is_clock_wrong: bool,
    pub is_drained: bool,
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
    /// The members have changed, or a majority of them was restored.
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

    /// The handover has failed once no member that could still answer may take over.
    pub fn record_resignation_reply(&mut self, context: &mut Context, is_granted: bool) {
        let mut awaited_members = self.requests.list_peers([Purpose::Resignation]).into_iter();
        if is_granted {
            self.requests.cancel_requests(Purpose::Resignation);
        } else if awaited_members.all(|member| !context.links.is_responsive(member)) {
            self.roles.handover = Handover::Refused;
            context.emit(Event::ViewChanged { home: self.group.home });
        }
    }

    pub fn can_be_primary(&self, context: &Context) -> bool {
        let Eligibility { is_clock_wrong, is_drained } = self.roles.eligibility;
        // A group can shrink to two members during a drain, and then only its home hub can serve it.
        let is_drained = is_drained && self.group.cosigners.len() > 1;
        !is_clock_wrong && !is_drained && !context.io.store.is_disk_full()
    }

    pub fn must_resign(&self, context: &Context) -> bool {
        self.roles.is_stopping || !self.can_be_primary(context)
    }

    /// Returns whether this member will try to take over.
    pub fn accept_resignation(&mut self, context: &Context, peer: HubId) -> bool {
        self.record_heartbeat(context, peer, false);
        self.can_take_over(context) && !self.yields_to_leader(context, peer)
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
        if self.is_proposing() {
            return;
        }
        match (self.poll_cause(context, witness), &mut self.proposal) {
            (None, _) => self.abandon_proposal(context),
            (Some(cause), None) => self.start_proposal(context, cause),
            (Some(cause), Some(proposal)) => {
                if std::mem::replace(&mut proposal.cause, cause) != cause {
                    self.wakeup.request_flush();
                }
            }
        }
    }

    /// Prefers another operator and failure domain, and then the shortest round trip. Nodes have links to
    /// the hubs of the last view, so those give way only to one that is twice as near.
    pub fn select_backup(
        &self,
        context: &Context,
        voters: &HashMap<HubId, VoterStatus>,
        last_view: Option<View>,
    ) -> HubId {
        let rank_candidate = |&hub: &HubId| {
            let is_dependent = context.federation.can_fail_together(self.hub, hub);
            let has_nodes =
                last_view.is_some_and(|view| [view.primary, view.backup].contains(&hub));
            let round_trip = get_round_trip(context, hub).max(MIN_COMPARED_ROUND_TRIP);
            let has_failed = voters.get(&hub).is_none_or(|status| !status.can_be_primary)
                || !context.links.is_responsive(hub);
            (has_failed, is_dependent, if has_nodes { round_trip / 2 } else { round_trip })
        };
        let candidates = self.group.members().filter(|&member| member != self.hub);
        candidates.min_by_key(rank_candidate).expect("a group has a cosigner")
    }

    fn can_take_over(&self, context: &Context) -> bool {
        // Only a view settles a change of the group or makes a member trusted, and an absent home hub
        // proposes none.
        let needs_view = self.is_in_group()
            && (self.has_obsolete_view() || !self.log.is_trusted())
            && !context.links.is_responsive(self.group.home);
        // With two members, every majority includes the home hub.
        let has_capacity = self.group.cosigners.len() > 1
            && (self.roles.has_nodes || needs_view)
            && self.can_be_primary(context);
        (self.hub == self.group.home || has_capacity) && !self.roles.is_stopping
    }

    fn poll_cause(&mut self, context: &mut Context, witness: &Witness) -> Option<Cause> {
        let suspected_since = self.roles.suspected_since.take();
        if self.roles.is_stopping || !(self.primary.is_some() || self.can_take_over(context)) {
            return None;
        }
        if let Some(view) = self.get_serving_view() {
            let is_obsolete = view.group_version != self.group.version
                || view.number < self.losses.min_trusted_number;
            return is_obsolete.then_some(Cause::GroupChange);
        }
        let cause = match self.get_leader().filter(|&leader| leader != self.hub) {
            None => Some(Cause::NoLeader),
            Some(_) if self.hub == self.group.home && self.poll_failback(context, witness) => {
                return Some(Cause::Failback);
            }
            Some(leader) => (self.poll_leader(context, leader)).filter(|&cause| {
                cause != Cause::NoLeader || !self.yields_to_leader(context, leader)
            }),
        };
        self.roles.suspected_since = cause.and(suspected_since.or(Some(context.io.now.monotonic)));
        let deadline = self.roles.suspected_since? + self.compute_takeover_delay(context);
        cause.filter(|_| self.wakeup.poll_deadline(context, deadline))
    }

    /// Whether `leader` still serves, and is a better primary although it has resigned.
    fn yields_to_leader(&self, context: &Context, leader: HubId) -> bool {
        self.get_followed_view().is_some()
            && context.links.is_responsive(leader)
            && (self.roles.eligibility.is_drained || self.is_as_slow_as(context, leader))
    }

    /// The other members leave the first attempt to the backup. Their ties are broken by the order
    /// in which nodes join them.
    fn compute_takeover_delay(&self, context: &Context) -> Duration {
        let view = match self.voter.votes.accepted {
            _ if self.primary.is_some() || self.group.cosigners.len() == 1 => {
                return Duration::ZERO;
            }
            _ if self.roles.eligibility.is_drained => return DRAINED_HOME_DELAY,
            _ if self.slowness.get_status(context).is_some() => return SLOW_MEMBER_DELAY,
            _ if self.hub == self.group.home || self.get_leader() == Some(self.hub) => {
                return Duration::ZERO;
            }
            // At a group's first start, the home hub may still be dialing.
            None => return *SUSPICION_TIMEOUTS.start(),
            Some(view) if view.backup == self.hub => return Duration::ZERO,
            Some(view) => view,
        };
        let precedes = |&hub: &HubId| hub != view.primary && context.links.is_responsive(hub);
        let earlier_cosigners = (context.federation.list_successors(self.group.home).into_iter())
            .take_while(|&hub| hub != self.hub)
            .filter(|&hub| hub != view.backup);
        let leads = (earlier_cosigners.chain([view.backup]).filter(precedes))
            .map(|hub| BACKUP_LEAD + 4 * get_round_trip(context, hub));
        leads.sum::<Duration>().min(*SUSPICION_TIMEOUTS.start())
    }

    /// Returns whether the home hub is ready to take over from a working primary.
    fn poll_failback(&mut self, context: &Context, witness: &Witness) -> bool {
        self.get_followed_view().is_some_and(|view| Some(view) == self.voter.votes.installed)
            && self.can_be_primary(context)
            // A group of two has no surveys.
            && (self.group.cosigners.len() < 2 || self.slowness.permits_failback(context))
            && witness.has_caught_up(self.hub)
            // The group's mail would wait for the dials.
            && (context.links.get_warm_up_deadline())
                .is_none_or(|deadline| self.wakeup.poll_deadline(context, deadline))
    }

    /// A primary that has resigned serves until it is deposed.
    fn update_handover(&mut self, context: &mut Context) {
        if self.primary.is_none() || !(self.must_resign(context) || self.slowness.is_slow()) {
            self.roles.handover = Handover::Unneeded;
        } else if self.roles.handover == Handover::Unneeded && self.group.cosigners.len() > 1 {
            self.roles.handover = Handover::Requested;
            self.broadcast_request(context, Purpose::Resignation, ViewRequest::Resign);
        }
    }
}
