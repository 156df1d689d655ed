//! The witness: key logs, records and evidence of every group that this hub belongs to, and the
//! notices of its own agents (promises P1 and P5).
//!
//! A hub cannot tell a restart from a restore, so its own disk never proves that a tip is the
//! latest. Two rules make the group prove it:
//!
//! 1. The home hub signs a notice last, after `t` cosigners have stored the tip and signed
//!    ([`home`], [`cosigner`]). Any two sets of `t` cosigners intersect.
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
mod home;
mod member;
mod queries;
mod replica;
mod submissions;
#[cfg(test)]
mod tests;
mod validation;

use std::time::Duration;

use zoweave_protocol::key_log::Evidence;
use zoweave_protocol::wire::GroupFrame;
use zoweave_protocol::{AgentId, AgentRecord, Group, HubId, Instant};
use zoweave_runtime::LinkId;

use self::announcements::Announcements;
use self::budget::Budget;
use self::cosigner::Cosigner;
use self::deferred_events::DeferredEvents;
use self::frames::InboundFrame;
use self::home::Home;
use self::member::{Member, Role};
pub use self::queries::{AgentStatus, GroupStatus, WitnessStatus};
pub use self::replica::AgentEntry;
pub use self::submissions::LogSubmission;
use crate::{Context, Event};

/// How long a graceful stop waits for the detach rounds.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// A stopping hub keeps cosigning until its groups have been silent for this long, so that hubs
/// that stop together complete each other's detach rounds.
const STOP_IDLE_TIMEOUT: Duration = Duration::from_millis(100);

pub struct Witness {
    own: Member<Home>,
    cosigned: Vec<Member<Cosigner>>,
    /// The groups whose last change removed this hub. It only answers their pulls.
    former: Vec<Member<Cosigner>>,
    deferred_events: DeferredEvents,
    announcements: Announcements,
    budget: Budget,
    /// Pulls have their own budget, so that neither they nor the rounds starve the other.
    pull_budget: Budget,
    stop: Option<GracefulStop>,
}

/// How new events reached the witness.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogSource {
    /// Through [`Witness::merge_logs`].
    Local,
    Round,
    /// Through catch-up or background reconciliation. The events may be arbitrarily old.
    CatchUp,
}

struct GracefulStop {
    deadline: Instant,
    idle_at: Instant,
}

impl Witness {
    pub(crate) fn start(context: &mut Context) -> Self {
        let home = Home::new(context);
        let own = Member::start(context, get_own_group(context), home);
        let now = context.io.now.monotonic;
        let mut witness = Self {
            own,
            cosigned: Vec::new(),
            former: Vec::new(),
            deferred_events: DeferredEvents::default(),
            announcements: Announcements::default(),
            budget: Budget::new(now),
            pull_budget: Budget::new(now),
            stop: None,
        };
        witness.update_groups(context);
        witness
    }

    /// Returns whether the hub may attach `agent` and sign for it. If not, it catches up on `agent`
    /// ahead of the others. [`Event::AgentCurrent`], [`Event::WitnessCurrent`] or
    /// [`Event::WitnessResumed`] announces the change.
    pub fn poll_agent_current(&mut self, home: HubId, agent: AgentId) -> bool {
        if !self.is_primary(home) {
            return false;
        }
        self.own.prioritize_agent(agent);
        self.own.role.is_current_for(agent)
    }

    /// As [`Self::propose_record`], and notes that the agent has proved its current key. That ends
    /// the withholding of its notice after a cold start.
    pub fn record_login(
        &mut self,
        context: &mut Context,
        home: HubId,
        agent: AgentId,
        record: AgentRecord,
    ) {
        let login_marker = self.own.replica.counters().cold_start_number;
        self.propose_entry(context, home, agent, &record, login_marker);
    }

    /// Merges `record` into the stored one at once, and repeats rounds until `t` cosigners store
    /// the agent's tip and record. [`Event::AgentWitnessed`] follows, unless this hub's own group
    /// does not hold the agent or the agent is duplicitous.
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
        if !self.own.role.has_proposal(agent) {
            self.propose_record(context, home, agent, AgentRecord::default());
        }
    }

    /// A retired agent has no further round, which would replace the receipts that a restore lost.
    pub fn add_retirement_receipts(&mut self, context: &mut Context, agent: AgentId) {
        if self.status() == WitnessStatus::Current
            && let Some(entry) = self.get_hosted_agent(context, context.hub_id, agent)
            && entry.key_state.is_retired()
        {
            self.own.replica.add_receipts(context, vec![entry]);
        }
    }

    /// Stores evidence that the caller has verified, for any agent. If it is the first for that
    /// agent, this raises an alert, emits [`Event::DuplicityFound`] and returns true.
    pub fn store_evidence(&mut self, context: &mut Context, evidence: Evidence) -> bool {
        for member in self.members_mut() {
            member.replica.mark_duplicitous(&mut context.io.store, evidence.agent());
        }
        let is_new = evidence::store_evidence(context, evidence);
        self.propagate_log_changes(context);
        is_new
    }

    pub(crate) fn handle_frame(&mut self, context: &mut Context, link: LinkId, frame: GroupFrame) {
        let Some(inbound) = InboundFrame::authenticate(context, link, frame) else {
            let message =
                "group requests must come from the hub that dialed, and replies from the other";
            return context.reject_link(link, message);
        };
        if let Some(stop) = &mut self.stop {
            stop.idle_at = context.io.now.monotonic + STOP_IDLE_TIMEOUT;
        }
        let home = inbound.frame.home;
        if let Some(member) =
            self.former.iter_mut().find(|member| member.replica.group.home == home)
        {
            member.enqueue_frame(inbound);
        } else if let Some(member) =
            self.members_mut().find(|member| member.replica.group.home == home)
        {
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
                self.members_mut().for_each(|member| member.handle_connect(context, hub));
            }
            Event::PeerDisconnected { hub } => {
                self.members_mut().for_each(|member| member.handle_disconnect(hub));
            }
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
        if self.budget.renew(now, !self.own.is_current()) && !self.cosigned.is_empty() {
            self.cosigned.rotate_left(1);
        }
        self.pull_budget.renew(now, false);
        for member in &mut self.former {
            member.process_frames(context, &mut self.pull_budget);
            member.advance_pulls(context, &mut self.pull_budget);
            member.flush(context, &mut self.pull_budget, None);
        }
        if !self.members().any(|member| member.is_due(now)) {
            return;
        }
        self.own.process_frames(context, &mut self.budget);
        self.own.advance_pulls(context, &mut self.pull_budget);
        for member in &mut self.cosigned {
            member.process_frames(context, &mut self.budget);
            member.advance_pulls(context, &mut self.pull_budget);
        }
        self.propagate_log_changes(context);
        let fetch_deadline = self.announcements.get_deadline(context);
        self.own.flush(context, &mut self.budget, fetch_deadline);
        if fetch_deadline.is_none() && self.start_number().is_some() {
            self.serve_caught_up_agents(context);
        }
        for member in &mut self.cosigned {
            member.flush(context, &mut self.budget, fetch_deadline);
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let earliest = self.budget.next_renewal();
        let stop_timeouts = self.stop.iter().flat_map(|stop| [stop.idle_at, stop.deadline]);
        (self.members().map(|member| member.next_timeout().max(earliest)))
            .chain(self.former.iter().map(|member| member.next_timeout().max(earliest)))
            .chain(stop_timeouts.filter(|timeout| *timeout >= earliest))
            .min()
    }

    /// Whether a graceful stop has completed this hub's rounds, or has given up on them.
    pub(crate) fn is_stopped(&self) -> bool {
        let has_passed = |instant| instant < self.budget.next_renewal();
        let is_idle = self.count_proposals() == 0 || self.start_number().is_none();
        (self.stop.as_ref())
            .is_some_and(|stop| has_passed(stop.deadline) || (is_idle && has_passed(stop.idle_at)))
    }

    /// Joins, changes and leaves groups as the federation version in force says. The replica of a
    /// group that the hub leaves stays in the store, and is a valid starting point if it rejoins.
    fn update_groups(&mut self, context: &mut Context) {
        self.own.update_group(context, get_own_group(context));
        let (federation, hub) = (context.federation.clone(), context.hub_id);
        let mut former_members = std::mem::take(&mut self.cosigned);
        for group in federation.groups().filter(|group| group.cosigners.contains(&hub)) {
            let former = former_members
                .extract_if(.., |member| member.replica.group.home == group.home)
                .next();
            let mut member = former
                .unwrap_or_else(|| Member::start(context, group.clone(), Cosigner::default()));
            member.update_group(context, group.clone());
            self.cosigned.push(member);
        }
        self.former = (federation.groups().filter(|group| group.former_cosigner() == Some(hub)))
            .map(|group| Member::start(context, group.clone(), Cosigner::default()))
            .collect();
    }

    fn serve_caught_up_agents(&mut self, context: &mut Context) {
        let agents = self.own.take_caught_up_agents();
        if agents.is_empty() {
            return;
        }
        let events = self.deferred_events.take_for_agents(&agents);
        self.merge_deferred_events(context, events);
        agents.into_iter().for_each(|agent| self.own.role.mark_agent_current(context, agent));
        self.own.request_flush();
    }

    fn propose_entry(
        &mut self,
        context: &mut Context,
        home: HubId,
        agent: AgentId,
        record: &AgentRecord,
        login_marker: u64,
    ) {
        if !self.is_primary(home) {
            return;
        }
        let store = &mut context.io.store;
        let Some(entry) = self.own.replica.get_entry(store, agent) else { return };
        self.own.replica.merge_record(store, entry, record, login_marker);
        self.own.role.propose_agent(agent);
        self.own.request_flush();
    }

    /// Tells each role which of its logs changed. If an agent has moved between two groups of this
    /// hub, each gets the other's events, so that neither signs a tip that the hub knows to be
    /// revoked, and a fork across the two is found.
    fn propagate_log_changes(&mut self, context: &mut Context) {
        let mut members: Vec<_> = self.members_mut().collect();
        while let Some(index) = members.iter().position(|member| member.replica.has_log_changes()) {
            let source = members.swap_remove(index);
            let changes = source.replica.take_log_changes();
            source.role.handle_log_changes(context, &source.replica, &changes);
            source.request_flush();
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

    /// The hub's own group comes first.
    fn members(&self) -> impl Iterator<Item = &Member<dyn Role>> {
        std::iter::once(&self.own as _).chain(self.cosigned.iter().map(|member| member as _))
    }

    fn members_mut(&mut self) -> impl Iterator<Item = &mut Member<dyn Role>> {
        std::iter::once(&mut self.own as _)
            .chain(self.cosigned.iter_mut().map(|member| member as _))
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
