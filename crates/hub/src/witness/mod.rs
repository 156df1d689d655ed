//! The witness: key logs, records and evidence of every group that this hub belongs to, and the
//! notices of its own agents (promises P1 and P5).
//!
//! A hub cannot tell a restart from a restore, so its own disk never proves that a tip is the
//! latest. Two rules make the group prove it:
//!
//! 1. The home hub signs a notice last, after `t` cosigners have stored the tip and signed
//!    ([`proposer`], [`cosigner`]). Any two sets of `t` cosigners intersect.
//! 2. After every start, a member signs nothing for an agent until it has merged its state from
//!    enough other members to include a signer of every earlier notice ([`catch_up`]).
//!
//! The replicated state only grows ([`replica`]), so it can be merged from anyone in any order.
//! docs/protocol/groups.md specifies the rules.

mod admission;
mod announcements;
mod budget;
mod catch_up;
mod cosigner;
mod deferred_events;
mod downloads;
mod evidence;
mod frames;
mod member;
mod proposer;
mod queries;
mod renewal_pages;
mod replica;
mod restored_groups;
mod submissions;
#[cfg(test)]
mod tests;
mod validation;

use std::time::Duration;

use zoweave_protocol::key_log::Evidence;
use zoweave_protocol::wire::group::{GroupBody, GroupFrame, GroupRequest, GroupView};
use zoweave_protocol::{AgentId, AgentRecord, Group, HubId, Instant, Notice, Tip};
use zoweave_runtime::LinkId;

use self::announcements::Announcements;
use self::deferred_events::DeferredEvents;
use self::frames::InboundFrame;
use self::member::Member;
use self::proposer::{Proposer, Role};
pub use self::queries::{AgentStatus, GroupStatus, WitnessStatus};
pub use self::replica::{
    AgentEntry, ENTRY_MIGRATION, GROUP_COUNTER_MIGRATION, GROUP_MIGRATION,
    REGISTRATION_DIGEST_MIGRATION, REGISTRATION_MIGRATION, SIGNED_COUNTER_MIGRATION,
    has_stored_registration, read_registrations, read_retained_log,
};
pub use self::submissions::LogSubmission;
use crate::{Context, Event};

/// How long a graceful stop waits for the open rounds.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// A stopping hub keeps cosigning until its groups have been silent for this long, so that hubs
/// that stop together complete each other's rounds and batches.
const STOP_IDLE_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Witness {
    /// The hub's own group comes first.
    members: Vec<Member>,
    /// The groups whose last change removed this hub, or whose home hub has asked for what this hub
    /// retains. It only answers their pulls.
    former: Vec<Member>,
    deferred_events: DeferredEvents,
    announcements: Announcements,
    /// Whether this process has compared its rollback counter.
    is_disk_checked: bool,
    flushed_at: Instant,
    stop: Option<GracefulStop>,
}

struct GracefulStop {
    deadline: Instant,
    idle_at: Instant,
}

impl Witness {
    pub(crate) fn start(context: &mut Context) -> Self {
        context.io.budget.mark_urgent(budget::PROPOSING);
        restored_groups::apply_restore_mark(&mut context.io.store);
        let mut witness = Self {
            members: vec![Member::start(context, get_own_group(context))],
            former: Vec::new(),
            deferred_events: DeferredEvents::default(),
            announcements: Announcements::default(),
            flushed_at: context.io.now.monotonic,
            is_disk_checked: false,
            stop: None,
        };
        witness.update_groups(context);
        witness
    }

    /// Has this hub refuse the rounds of the views below `number` in the group of `home`, and
    /// certify that number for `leader`.
    pub fn record_promise(
        &mut self,
        context: &mut Context,
        home: HubId,
        number: u64,
        leader: Option<HubId>,
    ) {
        if let Some(member) = self.get_member_mut(home) {
            member.record_promise(context, number, leader);
        }
    }

    /// Records a view of the group of `home`. Another member's must be installed. For this hub's own,
    /// a majority must have promised its number to this process, and `follows_other_primary` says
    /// whether the preceding view named another hub.
    pub fn record_view(
        &mut self,
        context: &mut Context,
        home: HubId,
        view: GroupView,
        follows_other_primary: bool,
    ) {
        if let Some(member) =
            self.get_member_mut(home).filter(|member| member.replica.view < Some(view))
        {
            member.record_view(context, view, follows_other_primary);
        }
    }

    /// Returns whether the hub may start rounds for `agent` of `home`. If not, it catches up on `agent`
    /// ahead of the others. [`Event::AgentCurrent`], [`Event::WitnessCurrent`] or
    /// [`Event::WitnessResumed`] announces the change.
    pub fn poll_agent_current(&mut self, home: HubId, agent: AgentId) -> bool {
        let member = self.get_member_mut(home).filter(|member| member.proposer.is_some());
        member.into_iter().for_each(|member| member.prioritize_agent(agent));
        self.get_proposer(home).is_some_and(|proposer| proposer.is_current_for(agent))
    }

    /// As [`Self::propose_record`], and notes that the agent has proved its current key. At the home
    /// hub, that ends the withholding of its notice after a cold start.
    pub fn record_login(
        &mut self,
        context: &mut Context,
        home: HubId,
        agent: AgentId,
        record: AgentRecord,
    ) {
        let login_marker = self.members[0].replica.counters().cold_start_number;
        self.propose_entry(context, home, agent, &record, login_marker);
    }

    /// Notes that `agent` has proved its current key to an acting primary, which may then serve its
    /// stored notice although the agent has not logged in at the home hub since a cold start.
    pub fn record_key_proof(&mut self, home: HubId, entry: &AgentEntry) {
        let Some(Member { replica, proposer, .. }) = self.get_member_mut(home) else { return };
        if let Some(Proposer { role: Role::Acting(acting), .. }) = proposer
            && !replica.is_valid_login_marker(entry.login_marker)
            && !replica.needs_owner_proof(entry.login_marker)
        {
            acting
                .login_markers
                .insert(entry.key_state.agent, replica.counters().cold_start_number);
        }
    }

    /// Notes that the hub has merged the bulletins of all its neighbors, for which a cold start waits.
    pub fn record_all_bulletins(&mut self) {
        self.members[0].record_all_bulletins();
    }

    /// Merges `record` into the agent's at once, and repeats rounds until `t` cosigners store its tip
    /// and record. An acting primary writes only the attachment. [`Event::AgentWitnessed`] follows,
    /// unless the group does not hold the agent, the agent is duplicitous or this hub is deposed.
    pub fn propose_record(
        &mut self,
        context: &mut Context,
        home: HubId,
        agent: AgentId,
        record: AgentRecord,
    ) {
        self.propose_entry(context, home, agent, &record, 0);
    }

    /// Starts a round for `agent` unless one is in progress. [`Event::AgentWitnessed`] follows, as
    /// for [`Self::propose_record`].
    pub fn request_notice(&mut self, context: &mut Context, home: HubId, agent: AgentId) {
        self.recover_notices(home);
        if self.get_proposer(home).is_some_and(|proposer| !proposer.has_proposal(agent)) {
            self.propose_record(context, home, agent, AgentRecord::default());
        }
    }

    /// Has an acting primary read the other cosigners' notices, unless it has done so.
    pub fn recover_notices(&mut self, home: HubId) {
        let Some(member) = self.get_member_mut(home) else { return };
        if let Some(Proposer { role: Role::Acting(acting), .. }) = &mut member.proposer {
            acting.notice_recovery.is_needed |= acting.has_loaded_notices;
            member.request_flush();
        }
    }

    /// Has an acting primary verify and keep a node's `notice`, unless it holds one as good.
    pub fn merge_notice(&mut self, context: &Context, home: HubId, notice: Notice) {
        let Some(member) = self.get_member_mut(home) else { return };
        if let Some(Proposer { role: Role::Acting(acting), notices, .. }) = &mut member.proposer {
            acting.notice_recovery.merge_notice(context, home, notices, notice);
        }
    }

    /// Has an acting primary ask the cosigners whether `tip` is still the agent's latest. If so,
    /// [`Event::TipChecked`] follows with `check_number` or a later call's, which must be higher.
    pub fn request_tip_check(&mut self, home: HubId, agent: AgentId, tip: Tip, check_number: u64) {
        let Some(member) = self.get_member_mut(home) else { return };
        if let Some(Proposer { role: Role::Acting(acting), .. }) = &mut member.proposer {
            acting.tip_checks.queue_tip(agent, tip, check_number);
            member.request_flush();
        }
    }

    /// An agent that has retired or moved away has no further round, which would add the receipts that
    /// a restore lost or an acting primary could not give.
    pub fn add_departure_receipts(&mut self, context: &mut Context, agent: AgentId) {
        if self.status() == WitnessStatus::Current
            && let Some(entry) = self.get_hosted_agent(context, context.hub_id, agent)
            && !entry.is_resident_at(context.hub_id)
            && !entry.is_duplicitous
        {
            self.members[0].replica.add_receipts(context, vec![entry]);
        }
    }

    /// Stores evidence that the caller has verified, for any agent. If it is the first for that
    /// agent, this raises an alert, emits [`Event::DuplicityFound`] and returns true.
    pub fn store_evidence(&mut self, context: &mut Context, evidence: Evidence) -> bool {
        for member in &mut self.members {
            member.replica.mark_duplicitous(&mut context.io.store, evidence.agent());
        }
        let is_new = evidence::store_evidence(context, evidence);
        self.propagate_log_changes(context);
        is_new
    }

    pub(crate) fn handle_frame(&mut self, context: &mut Context, link: LinkId, frame: GroupFrame) {
        let Some(inbound) = InboundFrame::authenticate(context, link, frame) else {
            return context.reject_frame(link, "Group");
        };
        if let Some(stop) = &mut self.stop {
            stop.idle_at = context.io.now.monotonic + STOP_IDLE_TIMEOUT;
        }
        if !self.admit_retained_read(context, &inbound) {
            return;
        }
        let mut members = self.members.iter_mut().chain(&mut self.former);
        if let Some(member) = members.find(|member| member.home() == inbound.frame.home) {
            member.enqueue_frame(inbound);
        }
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match *event {
            Event::FederationChanged => {
                self.announcements.restart_timeout(context);
                self.update_groups(context);
            }
            Event::FederationAnnounced { version } => {
                self.announcements.record_version(context, version)
            }
            Event::WitnessCurrent => {
                let events = self.deferred_events.take_all();
                self.merge_deferred_events(context, events);
            }
            Event::PeerConnected { hub } | Event::PeerAppliedFederation { hub } => {
                self.members.iter_mut().for_each(|member| member.handle_connect(context, hub));
            }
            Event::PeerDisconnected { hub } => {
                self.members.iter_mut().for_each(|member| member.handle_disconnect(hub));
            }
            Event::DiskChecked { is_restored } => {
                if is_restored {
                    restored_groups::record_restore(&mut context.io.store);
                }
                self.is_disk_checked = true;
                self.update_disk_states(context);
            }
            Event::InvitationRevoked { .. } => self.members[0].request_flush(),
            Event::StopRequested => {
                let now = context.io.now.monotonic;
                let (deadline, idle_at) = (now + STOP_TIMEOUT, now + STOP_IDLE_TIMEOUT);
                self.stop.get_or_insert(GracefulStop { deadline, idle_at });
            }
            _ => {}
        }
    }

    /// Serves the hub's own group first, and then the others in turn.
    pub(crate) fn flush(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        if std::mem::replace(&mut self.flushed_at, now) != now && self.members.len() > 1 {
            self.members[1..].rotate_left(1);
        }
        if !self.members.iter().chain(&self.former).any(|member| member.is_due(now)) {
            return;
        }
        for member in self.members.iter_mut().chain(&mut self.former) {
            member.process_frames(context);
        }
        for member in self.members.iter_mut().chain(&mut self.former) {
            member.advance_pulls(context);
        }
        self.propagate_log_changes(context);
        let fetch_deadline = self.announcements.get_deadline(context);
        for index in 0..self.members.len() {
            self.members[index].flush(context, fetch_deadline);
            if fetch_deadline.is_none() {
                self.serve_caught_up_agents(context, index);
            }
        }
        self.former.iter_mut().for_each(|member| member.flush(context, None));
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let next_step_time = self.flushed_at + Duration::from_micros(1);
        let stop_timeouts = self.stop.iter().flat_map(|stop| [stop.idle_at, stop.deadline]);
        (self
            .members
            .iter()
            .chain(&self.former)
            .map(|member| member.next_timeout().max(next_step_time)))
        .chain(stop_timeouts.filter(|timeout| *timeout > self.flushed_at))
        .min()
    }

    /// Whether a graceful stop has completed this hub's rounds, or has given up on them.
    pub(crate) fn is_stopped(&self) -> bool {
        let is_idle = self
            .list_proposers()
            .all(|proposer| proposer.count_proposals() == 0 || !proposer.is_established());
        (self.stop.as_ref()).is_some_and(|stop| {
            stop.deadline <= self.flushed_at || (is_idle && stop.idle_at <= self.flushed_at)
        })
    }

    /// Joins, changes and leaves groups as the federation version in force says. The replica of a
    /// group that the hub leaves stays in the store, and is a valid starting point if it rejoins.
    fn update_groups(&mut self, context: &mut Context) {
        self.members[0].update_group(context, get_own_group(context));
        let (federation, hub) = (context.federation.clone(), context.hub_id);
        let mut old_members = self.members.split_off(1);
        for group in federation.groups().filter(|group| group.cosigners.contains(&hub)) {
            let old_member =
                old_members.extract_if(.., |member| member.home() == group.home).next();
            let mut member = old_member.unwrap_or_else(|| {
                restored_groups::record_membership(context, group);
                Member::start(context, group.clone())
            });
            member.update_group(context, group.clone());
            self.members.push(member);
        }
        self.former = (federation.groups().filter(|group| group.former_cosigner() == Some(hub)))
            .map(|group| Member::start(context, group.clone()))
            .collect();
        self.update_disk_states(context);
    }

    /// A hub outside a group serves only the home hub's pulls, for which this loads its retained
    /// replica. Returns false if `inbound` is any other frame for such a group.
    fn admit_retained_read(&mut self, context: &mut Context, inbound: &InboundFrame) -> bool {
        use GroupRequest::{Compare, Fetch, ReadLogs};
        let (home, hub) = (inbound.frame.home, context.hub_id);
        let group = context.federation.get_group(home);
        let is_outside =
            |group: &&Group| !group.contains(hub) && group.former_cosigner() != Some(hub);
        let Some(group) = group.filter(is_outside).cloned() else { return true };
        let is_admitted = inbound.peer == home
            && inbound.frame.federation_version == group.version
            && matches!(
                inbound.frame.body,
                GroupBody::Request(Compare { .. } | Fetch(_) | ReadLogs(_))
            );
        if is_admitted && self.former.iter().all(|member| member.home() != home) {
            let mut member = Member::start(context, group);
            member.update_disk_state(context, self.is_disk_checked);
            self.former.push(member);
        }
        is_admitted
    }

    fn update_disk_states(&mut self, context: &mut Context) {
        for member in self.members.iter_mut().chain(&mut self.former) {
            member.update_disk_state(context, self.is_disk_checked);
        }
    }

    fn serve_caught_up_agents(&mut self, context: &mut Context, member_index: usize) {
        let agents = self.members[member_index].take_caught_up_agents();
        if agents.is_empty() {
            return;
        }
        let events = self.deferred_events.take_for_agents(&agents);
        self.merge_deferred_events(context, events);
        let member = &mut self.members[member_index];
        let (home, proposer) =
            (member.home(), member.proposer.as_mut().expect("a proposer read the agents"));
        agents.into_iter().for_each(|agent| proposer.mark_agent_current(context, home, agent));
        member.request_flush();
    }

    fn propose_entry(
        &mut self,
        context: &mut Context,
        home: HubId,
        agent: AgentId,
        record: &AgentRecord,
        login_marker: u64,
    ) {
        let Some(member) = self.get_member_mut(home) else { return };
        let store = &mut context.io.store;
        let Some((proposer, entry)) =
            member.proposer.as_mut().zip(member.replica.get_entry(store, agent))
        else {
            return;
        };
        match (&mut proposer.role, record.attachment) {
            (Role::Home(_), _) => member.replica.merge_record(store, entry, record, login_marker),
            (Role::Acting(acting), Some(attachment)) => acting.add_attachment(entry, attachment),
            (Role::Acting(_), None) => {}
        }
        proposer.propose_agent(agent);
        member.request_flush();
    }

    /// Tells each role which of its logs changed. If an agent has moved between two groups of this
    /// hub, each gets the other's events, so that neither signs a tip that the hub knows to be
    /// revoked, and a fork across the two is found.
    fn propagate_log_changes(&mut self, context: &mut Context) {
        let mut members: Vec<_> = self.members.iter_mut().collect();
        while let Some(index) = members.iter().position(|member| member.replica.has_log_changes()) {
            let source = members.swap_remove(index);
            let changes = source.replica.take_log_changes();
            source.handle_log_changes(context, &changes);
            for (&agent, change) in &changes {
                if replica::has_moved(&context.io.store, agent) {
                    for target in &mut members {
                        target.replica.copy_log(context, &source.replica, agent, change.source);
                        // A group that has just got the agent can be the one that is behind.
                        source.replica.copy_log(context, &target.replica, agent, change.source);
                    }
                }
            }
            members.push(source);
        }
    }

    fn get_member(&self, home: HubId) -> Option<&Member> {
        self.members.iter().find(|member| member.home() == home)
    }

    fn get_member_mut(&mut self, home: HubId) -> Option<&mut Member> {
        self.members.iter_mut().find(|member| member.home() == home)
    }

    fn get_proposer(&self, home: HubId) -> Option<&Proposer> {
        self.get_member(home)?.proposer.as_ref()
    }

    fn list_proposers(&self) -> impl Iterator<Item = &Proposer> {
        self.members.iter().flat_map(|member| &member.proposer)
    }

    fn own_proposer(&self) -> &Proposer {
        self.members[0].proposer.as_ref().expect("a hub proposes in its own group")
    }
}

/// A hub that was removed from the federation has no cosigners, so none of its rounds completes.
fn get_own_group(context: &Context) -> Group {
    let (home, version) = (context.hub_id, context.federation.version());
    context.federation.get_group(home).cloned().unwrap_or_else(|| {
        tracing::warn!(version, "this hub is no longer in the federation, and signs no notices");
        Group { home, cosigners: Vec::new(), version, previous_cosigners: Vec::new() }
    })
}
