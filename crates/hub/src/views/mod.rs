//! Chooses the primary and the backup of each of this hub's groups, and replicates the session log
//! between them.
//!
//! A confirmed report is on both disks, and each view's log starts from the previous view's. So a
//! node's progress outlives any one hub, and a crash of all of them.
//!
//! | Module | Job |
//! |---|---|
//! | [`roles`], [`failure_detector`] | Decide when to propose a view. They affect only availability. |
//! | [`proposal`], [`voter`] | The two sides of a view change |
//! | [`sources`], [`log_copy`] | Carry the log from one view into the next. |
//! | [`missing_log`], [`former_logs`] | Carry it later, if its hubs were away. |
//! | [`replication`] | Stores reports at both hubs. |
//! | [`rollback_guard`] | Detects that this hub's disk was restored. |
//! | [`group_losses`] | Detects that a majority of a group was. |
//!
//! docs/protocol/views.md and docs/protocol/session-log.md give the rules.

mod failure_detector;
mod former_logs;
mod group_losses;
mod log;
mod log_copy;
mod member;
mod missing_log;
mod proposal;
mod replication;
mod requests;
mod roles;
mod rollback_guard;
mod sources;
mod voter;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::session_log::{SessionEntry, SessionReport};
use zoweave_protocol::wire::view::{RollbackCounter, SessionSummary, ViewBody, ViewFrame};
use zoweave_protocol::{AgentId, Group, HubId, Instant, View};
use zoweave_runtime::LinkId;

use self::log::read_log_tags;
use self::member::Member;
pub use self::replication::BatchIndex;
use self::requests::InboundRequest;
use self::rollback_guard::RollbackGuard;
pub use self::rollback_guard::read_rollback_counter;
use crate::links::LinkRole;
use crate::witness::Witness;
use crate::{Context, Event};

pub struct Views {
    /// By home hub, with this hub's own group first. A group that the hub has left stays, since
    /// its next proposer may need the log.
    members: HashMap<HubId, Member>,
    guard: RollbackGuard,
}

/// One group's view, for operators.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewStatus {
    pub home: HubId,
    /// The latest installed view that this hub knows.
    pub view: Option<View>,
    /// Whether this hub is the primary, and no view change is in progress.
    pub is_serving: bool,
    /// Whether this hub has caught up on the group's votes since its start.
    pub is_voting: bool,
    /// Whether this hub is a backup that has not copied the whole log.
    pub is_copying: bool,
    /// The members whose answers this hub's catch-up, view change or read of a missing log waits for.
    pub awaited_members: Vec<HubId>,
}

impl Views {
    pub(crate) fn start(context: &mut Context) -> Self {
        let guard = RollbackGuard::load(&context.io.store);
        let mut views = Self { members: HashMap::default(), guard };
        views.update_groups(context);
        views
    }

    /// Returns the latest installed view of the group of `home`.
    pub fn get_view(&self, home: HubId) -> Option<View> {
        self.members.get(&home)?.voter.votes.installed
    }

    /// Whether only a majority of an earlier version of the group is known to store its view. After
    /// a further change, a majority might no longer include one of those members.
    pub fn has_obsolete_view(&self, home: HubId) -> bool {
        self.members.get(&home).is_some_and(Member::has_obsolete_view)
    }

    /// Returns the view in which this hub may attach the agents of `home` now.
    pub fn get_serving_view(&self, home: HubId) -> Option<View> {
        self.members.get(&home)?.get_serving_view()
    }

    /// Adds `report` to the log. [`Event::ReportsStored`] follows for the returned batch, unless
    /// [`Event::PrimaryEnded`] does. Without `is_urgent`, the batch waits for further reports.
    pub fn append_report(
        &mut self,
        now: Instant,
        home: HubId,
        report: SessionReport,
        is_urgent: bool,
    ) -> Option<BatchIndex> {
        self.members.get_mut(&home)?.append_report(now, report, is_urgent)
    }

    /// Includes the reports that are not yet confirmed, as [`Self::read_entry`] does.
    pub fn get_entry_summary(&self, home: HubId, agent: AgentId) -> Option<SessionSummary> {
        let member = self.members.get(&home)?;
        let unstored = member.get_unstored_entry(agent).map(log::summarize_entry);
        unstored.into_iter().chain(member.log.get_summary(agent)).max_by_key(|entry| entry.version)
    }

    pub fn read_entry(
        &self,
        context: &mut Context,
        home: HubId,
        agent: AgentId,
    ) -> Option<SessionEntry> {
        self.get_entry_summary(home, agent)?;
        let member = &self.members[&home];
        let mut entry = member.log.read_entry(context.io, agent).unwrap_or_default();
        entry.merge(member.get_unstored_entry(agent).cloned().unwrap_or_default());
        entry.normalize_claims();
        Some(entry)
    }

    /// Whether an absent hub may have entries that the log lacks. [`Event::ViewChanged`] follows a change.
    pub fn has_missing_log(&self, home: HubId) -> bool {
        self.members.get(&home).is_some_and(|member| member.log.missing_view().is_some())
    }

    /// The group may have lost the successor of any attachment from a view below the result.
    pub fn get_min_trusted_number(&self, home: HubId) -> u64 {
        self.members.get(&home).map_or(0, |member| member.losses.min_trusted_number)
    }

    /// Lists the rollback counter of each group's home hub, as this hub stores it.
    pub fn list_counters(&self) -> impl Iterator<Item = (HubId, RollbackCounter)> {
        let members = self.members.iter();
        members.filter_map(|(&home, member)| Some((home, member.voter.votes.rollback_counter?)))
    }

    /// Takes the counters that a node received before its link closed.
    pub fn handle_returned_counters(
        &mut self,
        context: &mut Context,
        counters: &[(HubId, RollbackCounter)],
    ) {
        for (home, member) in &mut self.members {
            if let Some(&(_, counter)) = counters.iter().find(|(hub, _)| hub == home) {
                member.handle_returned_counter(context, counter);
            }
        }
    }

    /// Unless the view is obsolete, only a member that a node of the group reaches takes over.
    pub fn set_has_nodes(&mut self, home: HubId, has_nodes: bool) {
        if let Some(member) = self.members.get_mut(&home)
            && std::mem::replace(&mut member.roles.has_nodes, has_nodes) != has_nodes
        {
            member.wakeup.request_flush();
        }
    }

    /// Whether this hub has resigned, and its backup may still take over.
    pub fn is_handing_over(&self, home: HubId) -> bool {
        self.members.get(&home).is_some_and(Member::is_handing_over)
    }

    pub fn list_statuses(&self) -> Vec<ViewStatus> {
        self.members
            .values()
            .filter(|member| member.is_in_group())
            .map(Member::get_status)
            .collect()
    }

    pub(crate) fn handle_frame(&mut self, context: &mut Context, link: LinkId, frame: ViewFrame) {
        let ViewFrame { home, group_version, request_id, body } = frame;
        let Some(member) = self.members.get_mut(&home) else { return };
        member.wakeup.request_flush();
        match (context.links.get_role(link), body) {
            (Some(LinkRole::InboundHub(peer)), ViewBody::Request(request)) => {
                let received_at = context.io.now.monotonic;
                let inbound =
                    InboundRequest { peer, link, group_version, request_id, received_at, request };
                member.handle_request(context, &mut self.guard, inbound);
            }
            (Some(LinkRole::OutboundHub(peer)), ViewBody::Reply(reply)) => {
                member.handle_reply(context, &mut self.guard, peer, request_id, reply);
            }
            _ => context.reject_frame(link, "View"),
        }
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: &Event) {
        let members = self.members.values_mut();
        match *event {
            Event::FederationChanged => self.update_groups(context),
            Event::PeerConnected { hub } | Event::PeerAppliedFederation { hub } => {
                members.for_each(|member| member.handle_connect(context, hub));
            }
            Event::PeerDisconnected { hub } => {
                self.guard.suspect_member(hub);
                members.for_each(|member| member.handle_disconnect(context, hub));
            }
            Event::PeerStalled { hub } => {
                self.guard.suspect_member(hub);
                members.for_each(|member| member.handle_stall(context, hub))
            }
            Event::WitnessCurrent | Event::WitnessResumed { .. } | Event::WarmUpFinished => {
                self.members[0].wakeup.request_flush()
            }
            Event::RoundRefused { home, promised_number } => {
                if let Some(member) = self.members.get_mut(&home) {
                    member.raise_promise(context, promised_number);
                    member.wakeup.request_flush();
                }
            }
            // A restore that loses only key events is then reported too.
            Event::LogExtended { .. } | Event::BulletinStored => self.guard.request_counter(),
            Event::StopRequested => members.for_each(Member::begin_stop),
            _ => {}
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context, witness: &mut Witness) {
        self.members.values_mut().for_each(|member| member.advance_catch_up(context));
        self.clear_restore_marks(context, witness);
        self.flush_guard(context);
        let is_clock_wrong = context.is_clock_wrong();
        for member in self.members.values_mut() {
            if std::mem::replace(&mut member.roles.is_clock_wrong, is_clock_wrong) != is_clock_wrong
            {
                member.wakeup.request_flush();
            }
            member.confirm_batches(context, &self.guard);
            member.flush(context, witness, &mut self.guard);
        }
        self.send_counters(context);
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let timeouts = self.members.values().filter_map(|member| member.wakeup.deadline());
        let catch_up_ends = self.members.values().filter_map(|member| member.voter.catch_up_end);
        timeouts.chain(catch_up_ends).chain(self.guard.next_timeout()).min()
    }

    fn update_groups(&mut self, context: &mut Context) {
        let (federation, hub) = (context.federation.clone(), context.hub_id);
        let joined =
            federation.groups().filter(|group| group.contains(hub)).map(|group| group.home);
        let stored = read_log_tags(&context.io.store).into_iter().map(|(home, _)| home);
        for home in [hub].into_iter().chain(joined).chain(stored) {
            // A removed hub's group has no cosigners, so it reaches no quorum.
            let group = federation.get_group(home).cloned().unwrap_or(Group {
                home,
                cosigners: Vec::new(),
                version: federation.version(),
                previous_cosigners: Vec::new(),
            });
            match self.members.get_mut(&home) {
                Some(member) if member.group.version == group.version => {}
                Some(member) => member.change_group(context, &mut self.guard, group),
                None => _ = self.members.insert(home, Member::start(context, group)),
            }
        }
    }
}
