//! Chooses the primary of each of this hub's groups, and replicates the group's session log.
//!
//! This is Viewstamped Replication in which every start counts as a possible rollback. A majority stores
//! each confirmed report. A process is trusted only once it has installed a view from a running primary,
//! and a new view starts with the highest position of enough trusted members, or of all. So a report
//! outlives any crashes, and the rollback of any minority.
//!
//! | Module | Job |
//! |---|---|
//! | [`roles`], [`failure_detector`] | Decide when to propose a view. They affect only availability. |
//! | [`slowness`], [`measurement`] | Find out whether this hub is much slower than the other members. |
//! | [`proposal`], [`voter`] | The two sides of a view change |
//! | [`positions`] | Selects the log with which a view starts. |
//! | [`replication`] | Writes reports in batches, and confirms them. |
//! | [`subscribers`], [`feed`] | The two ends of a feed, which carries the log to another member |
//! | [`log`], [`records`], [`recent_batches`], [`log_copy`] | The log, and the two ways to bring it up to date |
//! | [`rollback_guard`] | Detects that this hub's disk was restored. |
//! | [`group_losses`] | Detects that a majority of a group was. |
//!
//! docs/protocol/views.md and docs/protocol/quorum-log.md give the rules.

mod failure_detector;
mod feed;
mod group_losses;
mod heads;
mod log;
mod log_copy;
mod measurement;
mod member;
pub mod migrations;
mod positions;
mod proposal;
mod recent_batches;
mod records;
mod replication;
mod requests;
mod roles;
mod rollback_guard;
mod send_records;
mod slowness;
mod stored_logs;
mod subscribers;
mod voter;

use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::session_log::{SessionEntry, SessionReport};
use zoweave_protocol::wire::feed::{LogRecord, SessionSummary};
use zoweave_protocol::wire::view::{RollbackCounter, ViewBody, ViewFrame};
use zoweave_protocol::{AgentId, Digest, Group, HubId, Instant, InvitationId, View};
use zoweave_runtime::{LinkId, Store};

pub use self::measurement::Resource;
use self::member::Member;
pub use self::records::{RecordKind, RecordUsage, measure_value};
use self::requests::InboundRequest;
use self::roles::Eligibility;
use self::rollback_guard::RollbackGuard;
pub use self::rollback_guard::read_rollback_counter;
pub use self::slowness::SlownessStatus;
pub use self::stored_logs::{StoredHead, read_log_claims, read_log_heads, read_log_states};
use crate::event::BatchIndex;
use crate::links::LinkRole;
use crate::witness::Witness;
use crate::{Context, Event};

pub struct Views {
    /// By home hub, with this hub's own group first. A group that the hub has left stays, since
    /// its next proposer may need the log.
    members: HashMap<HubId, Member>,
    guard: RollbackGuard,
    is_drained: bool,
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
    /// Whether this hub has installed a view since its start, so that its log counts in a view change.
    pub is_trusted: bool,
    /// Whether this hub is installing another member's log.
    pub is_copying: bool,
    /// The members whose answers this hub's catch-up or view change waits for.
    pub awaited_members: Vec<HubId>,
    /// Whether a node of the group has a link to this hub.
    pub has_nodes: bool,
    /// Set while this hub leaves the group to faster members.
    pub slowness: Option<SlownessStatus>,
    /// Only the primary lists these two.
    pub slow_followers: Vec<HubId>,
    pub missing_followers: Vec<HubId>,
}

impl ViewStatus {
    pub fn serves_nodes(&self) -> bool {
        self.is_serving && self.has_nodes
    }
}

impl Views {
    pub(crate) fn start(context: &mut Context) -> Self {
        let guard = RollbackGuard::load(&context.io.store);
        let mut views =
            Self { members: HashMap::default(), guard, is_drained: context.config.is_drained };
        views.update_groups(context);
        views.check_restore_marks(context);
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

    /// Adds `report` to the log. [`Event::BatchConfirmed`] follows for the returned batch, unless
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
        let unwritten = member.get_unwritten_entry(agent).map(log::summarize_entry);
        unwritten.into_iter().chain(member.log.get_summary(agent)).max_by_key(|entry| entry.version)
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
        entry.merge(member.get_unwritten_entry(agent).cloned().unwrap_or_default());
        entry.normalize_claims();
        entry.send_records.apply_limits();
        Some(entry)
    }

    /// Returns the batch whose confirmation shows that this hub is still the primary, and that a majority
    /// stores what it has read about `agent`. If a round shows the former, `has_round`, there may be none.
    pub fn require_confirmed_read(
        &mut self,
        now: Instant,
        (home, agent): (HubId, AgentId),
        has_round: bool,
    ) -> Option<BatchIndex> {
        let member = self.members.get_mut(&home)?;
        match has_round && member.get_unwritten_entry(agent).is_none() {
            _ if mutation::is_removed(Rule::VerdictAwaitsConfirmation) => None,
            true => member.get_last_unconfirmed_batch(),
            false => member.schedule_batch(now),
        }
    }

    /// Includes a write that is not yet confirmed.
    pub fn read_record(&self, store: &Store, home: HubId, key: Digest) -> Option<LogRecord> {
        self.members.get(&home)?.read_record(store, key)
    }

    /// Reads this hub's log, without the primary's next batch.
    pub fn scan_records(
        &self,
        store: &Store,
        home: HubId,
        range: impl RangeBounds<Digest>,
    ) -> impl Iterator<Item = (Digest, LogRecord)> {
        let log = self.members.get(&home).map(|member| &member.log);
        let versions = log.map(|log| log.records.list_versions(range)).into_iter().flatten();
        versions.filter_map(move |(key, _)| Some((key, log?.read_record(store, key)?)))
    }

    /// Lists the groups whose log this hub stores, also those that it has left.
    pub fn list_homes(&self) -> impl Iterator<Item = HubId> {
        self.members.keys().copied()
    }

    pub fn measure_records(
        &self,
        home: HubId,
        kind: RecordKind,
        owner: InvitationId,
    ) -> RecordUsage {
        self.members
            .get(&home)
            .map(|member| member.measure_records(kind, owner))
            .unwrap_or_default()
    }

    /// Replaces a record in the primary's next batch. Followers refuse records beyond `group_bytes`, so
    /// the callers' quotas must add up to less.
    pub fn write_record(
        &mut self,
        now: Instant,
        home: HubId,
        key: Digest,
        owner: InvitationId,
        value: Vec<u8>,
    ) {
        if let Some(member) = self.members.get_mut(&home) {
            member.write_record(now, key, owner, value);
        }
    }

    /// Returns the batch whose confirmation shows that this hub is still the primary, and that a majority
    /// stores all that it has read and written.
    pub fn require_batch(&mut self, now: Instant, home: HubId) -> Option<BatchIndex> {
        self.members.get_mut(&home)?.schedule_batch(now)
    }

    /// Returns the batch that confirms all reports so far, unless they are confirmed. It is due at once.
    pub fn flush_reports(&mut self, now: Instant, home: HubId) -> Option<BatchIndex> {
        let member = self.members.get_mut(&home)?;
        match member.has_scheduled_batch() {
            true => member.schedule_batch(now),
            false => member.get_last_unconfirmed_batch(),
        }
    }

    /// The group may have lost the successor of any attachment from a view below the result.
    pub fn get_min_trusted_number(&self, home: HubId) -> u64 {
        self.members.get(&home).map_or(0, |member| member.losses.min_trusted_number)
    }

    /// Lists the rollback counter of each group's home hub, that a majority is known to store.
    pub fn list_counters(&self) -> impl Iterator<Item = (HubId, RollbackCounter)> {
        let members = self.members.iter();
        members.filter_map(|(&home, member)| Some((home, member.losses.confirmed_counter?)))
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

    /// A drained hub hands over its groups, and takes over none.
    pub fn set_drained(&mut self, is_drained: bool) {
        self.is_drained = is_drained;
    }

    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// Whether this hub has resigned, and another member may still take over.
    pub fn is_handing_over(&self, home: HubId) -> bool {
        self.members.get(&home).is_some_and(Member::is_handing_over)
    }

    pub fn list_statuses(&self, context: &Context) -> Vec<ViewStatus> {
        self.members
            .values()
            .filter(|member| member.is_in_group())
            .map(|member| member.get_status(context))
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
                member.handle_request(context, &self.guard, inbound);
            }
            (Some(LinkRole::OutboundHub(peer)), ViewBody::Reply(reply)) => {
                member.handle_reply(context, &mut self.guard, peer, request_id, reply);
            }
            (Some(LinkRole::InboundHub(peer)), ViewBody::FeedRequest(request)) => {
                member.handle_feed_request(
                    context,
                    (peer, link, request_id),
                    group_version,
                    request,
                );
            }
            (Some(LinkRole::OutboundHub(_)), ViewBody::FeedReply(reply)) => {
                member.handle_feed_reply(context, (link, request_id), reply);
                // A rolled-back majority is noticed only if its followers know of their own rollback.
                if member.get_followed_view().is_some() {
                    self.guard.request_counter();
                }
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
                members.for_each(|member| member.handle_disconnect(context, hub));
            }
            Event::PeerStalled { hub } => {
                members.for_each(|member| member.handle_stall(context, hub))
            }
            Event::LinkClosed { link } => members.for_each(|member| member.remove_subscriber(link)),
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
        let eligibility =
            Eligibility { is_clock_wrong: context.is_clock_wrong(), is_drained: self.is_drained };
        for member in self.members.values_mut() {
            if std::mem::replace(&mut member.roles.eligibility, eligibility) != eligibility {
                member.wakeup.request_flush();
            }
            member.flush(context, witness, &mut self.guard);
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let timeouts = self.members.values().filter_map(|member| member.wakeup.deadline());
        let catch_up_ends = self.members.values().filter_map(|member| member.voter.catch_up_end);
        timeouts.chain(catch_up_ends).chain(self.guard.next_timeout()).min()
    }

    fn update_groups(&mut self, context: &mut Context) {
        let (federation, hub) = (context.federation.clone(), context.hub_id);
        // A former member's position can be needed until a view of the new version starts.
        let is_involved =
            |group: &&Group| group.contains(hub) || group.previous_cosigners.contains(&hub);
        let joined = federation.groups().filter(is_involved).map(|group| group.home);
        let stored = read_log_states(&context.io.store).into_iter().map(|(home, _)| home);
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
