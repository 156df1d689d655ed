//! Catch-up after a start, and reconciliation in the background (promise P1).
//!
//! A member pulls from each peer: it compares bucket fingerprints, fetches the entries that differ,
//! and so ends up with everything that the peer held when it answered. [`quorum`] says which
//! completed pulls make the member current. A pull runs on one link, so it never spans a restart of
//! the peer, and its only cursor is an agent identifier, which a restore cannot reuse. Meanwhile the
//! home hub reads the agents that someone waits for ([`agent_reads`]).
//!
//! After a change of the group every member catches up again, and only the cosigners keep signing
//! meanwhile. Once `t` cosigners have caught up, the change is settled: `t` members of the new group
//! hold every earlier fact. A member also catches up again when it follows another as the primary.

mod agent_reads;
mod former_groups;
mod pull;
mod quorum;
mod restores;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::wire::group::{
    DiskState, Fetch, Fingerprint, GroupCounters, GroupReply, MemberState, Summary,
};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::{LinkId, Store};

use self::agent_reads::AgentReads;
use self::former_groups::FormerGroups;
use self::pull::{Claims, Pull};
pub(super) use self::quorum::Quorum;
use self::quorum::{MergedMembers, find_quorum};
use self::restores::RestoreCheck;
use super::budget::PULLING;
use super::downloads::{Downloads, Purpose};
use super::frames::Requester;
use super::replica::{Replica, UpdateBatch};
use super::restored_groups;
use crate::Context;

/// The mean time between two background pulls of a current member, each from one peer. A pull that
/// finds no difference costs two frames of under 100 bytes.
const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(20);

pub(super) struct CatchUp {
    member: HubId,
    merged: MergedMembers,
    pulls: BTreeMap<HubId, Pull>,
    pull_count: u32,
    claims: Claims,
    /// Empty unless this member is catching up, and is the home hub or the primary.
    pub agent_reads: AgentReads,
    pub restores: RestoreCheck,
    /// Present at the home hub until it has merged the groups that it had before a removal.
    former_groups: Option<FormerGroups>,
    /// A current peer counts only once it has promised this view, and so signs no earlier one's round.
    min_promised_number: u64,
    /// The highest promise in any summary.
    max_promised_number: u64,
    /// The latest view as whose primary the home hub had caught up, in a complete pull from it.
    home_view_number: u64,
    /// The links that were told that this member has not caught up. A peer can have several, and
    /// the request on the one that it has abandoned can arrive last.
    subscribers: BTreeMap<LinkId, Requester>,
    reconcile_at: Instant,
}

impl CatchUp {
    pub fn new(context: &mut Context, state: MemberState) -> Self {
        Self {
            member: context.hub_id,
            merged: [(context.hub_id, state)].into(),
            pulls: BTreeMap::new(),
            pull_count: 0,
            claims: Claims::new(),
            agent_reads: AgentReads::default(),
            restores: RestoreCheck::default(),
            former_groups: None,
            min_promised_number: 0,
            max_promised_number: 0,
            home_view_number: 0,
            subscribers: BTreeMap::new(),
            reconcile_at: draw_reconciliation_time(context),
        }
    }

    pub fn state(&self) -> MemberState {
        self.merged[&self.member]
    }

    /// Discards all merges, after a change of the group or of its primary.
    pub fn restart(&mut self, replica: &Replica) {
        self.min_promised_number = (replica.get_view_number_of(self.member))
            .filter(|_| !mutation::is_removed(Rule::NewPrimaryReadsAfterPromise))
            .unwrap_or(0);
        self.merged = [(self.member, self.state().min(MemberState::Transitioning))].into();
        self.pulls.clear();
        self.restores.discard_peers(self.member);
        self.claims = Claims::new();
        self.agent_reads =
            AgentReads::new(self.member != replica.group.home && self.state().is_current());
    }

    /// Call this at the start, and after a change of the group.
    pub fn search_former_groups(&mut self, context: &Context, replica: &Replica) {
        if self.member == replica.group.home {
            self.former_groups = FormerGroups::start_search(context);
        }
    }

    /// Lists the cosigners that this hub had at its removals, until it has merged enough of them.
    pub fn list_former_sources(&self) -> impl Iterator<Item = HubId> {
        self.former_groups.iter().flat_map(FormerGroups::list_cosigners)
    }

    pub fn has_merged_former_groups(&self) -> bool {
        self.former_groups.is_none()
    }

    /// Has the requesters that could not use this member's summary ask again.
    pub fn notify_subscribers(&mut self, context: &mut Context) {
        if self.state().is_current() {
            self.request_comparisons(context, GroupReply::CaughtUp);
        }
    }

    /// `is_disk_checked` says that this process has compared its rollback counter.
    pub fn update_disk_state(&mut self, context: &mut Context, home: HubId, is_disk_checked: bool) {
        if self.state().is_current() {
            if !self.is_restored(self.member) {
                restored_groups::record_catch_up(context, home);
            }
            return;
        }
        let state = restored_groups::read_disk_state(&context.io.store, home, is_disk_checked);
        if state != self.restores.get_disk_state(self.member) {
            self.request_comparisons(context, GroupReply::DiskChecked);
        }
        self.restores.record_disk_state(self.member, state, context.io.now.monotonic);
    }

    /// Lists the hubs from which a member that has not caught up has completed no pull.
    pub fn list_awaited_members(&self, context: &Context, replica: &Replica) -> Vec<HubId> {
        (replica.group.members().chain(self.find_unread_former_cosigner(context, replica)))
            .chain(self.list_unread_former_sources(context, replica))
            .filter(|hub| self.state() != MemberState::CaughtUp && !self.merged.contains_key(hub))
            .collect()
    }

    pub fn list_merged_members(&self) -> Vec<HubId> {
        self.merged.keys().copied().filter(|member| *member != self.member).collect()
    }

    pub fn has_pulls(&self) -> bool {
        !self.pulls.is_empty()
    }

    pub fn count_pending_buckets(&self) -> usize {
        self.pulls.values().map(Pull::count_pending_buckets).max().unwrap_or(0)
    }

    /// Discards any pull from `peer`, and starts a new one if catch-up can still use it.
    pub fn restart_pull(&mut self, context: &mut Context, replica: &Replica, peer: HubId) {
        self.cancel_pull(peer);
        let is_caught_up = |member| {
            self.merged.get(&member) == Some(&MemberState::CaughtUp) && !self.is_restored(member)
        };
        let is_finished = is_caught_up(self.member) && replica.is_settled();
        let is_source = replica.group.contains(self.member) && replica.group.contains(peer)
            || self.find_unread_former_cosigner(context, replica) == Some(peer)
            || self.list_unread_former_sources(context, replica).contains(&peer);
        if is_source && !is_finished && !is_caught_up(peer) {
            self.start_pull(context, replica, peer);
        }
    }

    pub fn cancel_pull(&mut self, peer: HubId) {
        if let Some(pull) = self.pulls.remove(&peer) {
            pull.release_claims(&mut self.claims);
        }
    }

    pub fn serve_compare(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        requester: Requester,
        root: Option<Fingerprint>,
        min_promised_number: u64,
    ) {
        let (state, promised_number) = (self.state(), replica.promised_number);
        if state != MemberState::CaughtUp
            || promised_number < min_promised_number
            || self.is_restored(self.member)
        {
            self.subscribers.retain(|link, _| context.links.get_role(*link).is_some());
            self.subscribers.insert(requester.link, requester);
        }
        let is_equal = root.is_some() && root == replica.compute_root(context);
        let (counters, policy, buckets) = match is_equal {
            true => Default::default(),
            false => (
                replica.signed_counters().to_vec(),
                context.get_policy(replica.group.home).cloned(),
                replica.list_buckets(),
            ),
        };
        let primary_view_number = replica
            .get_view_number_of(self.member)
            .filter(|_| state == MemberState::CaughtUp)
            .unwrap_or(0);
        let sent_at = context.io.now.wall;
        let summary = Summary {
            state,
            disk_state: self.restores.get_disk_state(self.member),
            promised_number,
            primary_view_number,
            sent_at,
            policy,
            counters,
            buckets,
        };
        requester.send_reply(context, GroupReply::Summary(summary));
    }

    pub fn handle_summary(
        &mut self,
        context: &Context,
        replica: &Replica,
        peer: HubId,
        request_id: u64,
        summary: &Summary,
    ) {
        let is_caught_up = self.state() == MemberState::CaughtUp;
        self.max_promised_number = self.max_promised_number.max(summary.promised_number);
        let is_useless = match summary.state.is_current() {
            true => !is_caught_up && summary.promised_number < self.min_promised_number,
            // A recovering peer is busy, and mostly differs by what it lacks.
            false => is_caught_up,
        };
        if is_useless && self.pulls.get(&peer).is_some_and(|pull| pull.awaits_summary(request_id)) {
            return self.cancel_pull(peer);
        }
        // Rounds are changing a peer's dirty buckets, so the background can leave those for later.
        let differing_buckets = (summary.buckets.iter())
            .filter(|bucket| !is_caught_up || bucket.fingerprint.is_some())
            .filter(|bucket| !replica.matches_bucket(bucket));
        if let Some(pull) = self.pulls.get_mut(&peer)
            && pull.handle_summary(context, request_id, summary, differing_buckets)
            && summary.state.is_current()
            && replica.group.cosigners.contains(&peer)
            && !is_caught_up
        {
            self.agent_reads.add_cosigner(peer);
        }
    }

    /// Call this after merging the reply's updates.
    pub fn handle_fetched(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        peer: HubId,
        request_id: u64,
        next_agent: Option<AgentId>,
    ) {
        if let Some(pull) = self.pulls.get_mut(&peer) {
            pull.handle_fetched(context, replica, &mut self.claims, request_id, next_agent);
        }
    }

    /// Lets other peers supply the buckets that a slow peer was asked for.
    pub fn expire_claims(&mut self, now: Instant) {
        while self.claims.pop_due(now).is_some() {}
    }

    /// Taking turns spreads the fetches over the peers.
    pub fn send_fetches(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        downloads: &Downloads,
    ) {
        let mut has_sent = true;
        while std::mem::take(&mut has_sent) {
            for (&peer, pull) in &mut self.pulls {
                has_sent |= pull.has_window(downloads.count_requests(peer, Purpose::Pull))
                    && pull.send_next_fetch(context, replica, &mut self.claims);
            }
        }
    }

    /// Returns the quorum if the member has caught up in this call.
    pub fn flush(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        downloads: &mut Downloads,
        may_finish: bool,
    ) -> Option<Quorum> {
        self.handle_timeouts(context, replica);
        self.agent_reads.send_requests(context, replica, downloads);
        self.pulls.retain(|&peer, pull| {
            let has_downloads = downloads.count_requests(peer, Purpose::Pull) > 0;
            let Some(state) = pull.get_result().filter(|_| !has_downloads) else { return true };
            if peer == replica.group.home {
                self.home_view_number = self.home_view_number.max(pull.primary_view_number);
            }
            self.restores.record_disk_state(peer, pull.disk_state, context.io.now.monotonic);
            let merged_state = self.merged.entry(peer).or_insert(state);
            *merged_state = state.max(*merged_state);
            false
        });
        self.poll_former_groups(context, replica);
        let may_finish = may_finish && self.has_merged_former_groups();
        let quorum = if may_finish { self.finish_catch_up(context, replica) } else { None };
        if self.state().is_current()
            && self.restores.get_disk_state(self.member) != DiskState::Intact
            && (self.member != replica.group.home
                || self.restores.is_home_version_confirmed(&replica.group))
        {
            restored_groups::record_catch_up(context, replica.group.home);
            self.request_comparisons(context, GroupReply::DiskChecked);
            self.restores.record_disk_state(
                self.member,
                DiskState::Intact,
                context.io.now.monotonic,
            );
        }
        self.record_settlement(&mut context.io.store, replica);
        quorum
    }

    pub fn next_claim_expiry(&self) -> Option<Instant> {
        self.claims.next()
    }

    pub fn next_timeout(&self) -> Instant {
        (self.pulls.values().filter_map(Pull::deadline).chain(self.restores.next_timeout()))
            .chain(self.former_groups.as_ref().map(|groups| groups.next_poll_time))
            .fold(self.reconcile_at, Instant::min)
    }

    fn is_restored(&self, member: HubId) -> bool {
        self.restores.get_disk_state(member) == DiskState::Restored
    }

    fn request_comparisons(&mut self, context: &mut Context, reply: GroupReply) {
        for subscriber in std::mem::take(&mut self.subscribers).into_values() {
            subscriber.send_reply(context, reply.clone());
        }
    }

    fn finish_catch_up(&mut self, context: &mut Context, replica: &Replica) -> Option<Quorum> {
        if self.state() == MemberState::CaughtUp {
            return None;
        }
        let may_be_deposed =
            self.max_promised_number.max(replica.promised_number) > self.home_view_number;
        let mut quorum = find_quorum(
            &replica.group,
            replica.read_quorum(),
            self.member,
            &self.merged,
            may_be_deposed,
        )?;
        if quorum == Quorum::ColdStart
            && self.find_unread_former_cosigner(context, replica).is_some()
        {
            return None;
        }
        if !self.state().is_current() && !mutation::is_removed(Rule::CosignerCatchesUp) {
            quorum = self.restores.check_quorum(context, replica, quorum)?;
        }
        self.restores.is_group_restore_recorded |= quorum == Quorum::GroupRestore;
        self.merged.insert(self.member, MemberState::CaughtUp);
        self.agent_reads = AgentReads::default();
        self.notify_subscribers(context);
        Some(quorum)
    }

    /// A cold start needs every hub that can be the last to store a fact. Until a change is settled,
    /// those include the cosigner that it removed.
    fn find_unread_former_cosigner(&self, context: &Context, replica: &Replica) -> Option<HubId> {
        let is_needed = (self.member, self.state())
            == (replica.group.home, MemberState::Recovering)
            && !replica.is_settled()
            && !mutation::is_removed(Rule::ColdStartReadsFormerCosigner);
        replica.group.former_cosigner().filter(|hub| {
            is_needed
                && context.federation.get_hub(*hub).is_some()
                && !self.merged.contains_key(hub)
        })
    }

    /// Omits the members of the current group, from which this hub pulls anyway.
    fn list_unread_former_sources(&self, context: &Context, replica: &Replica) -> BTreeSet<HubId> {
        (self.list_former_sources())
            .filter(|hub| !replica.group.contains(*hub) && !self.merged.contains_key(hub))
            .filter(|hub| context.federation.get_hub(*hub).is_some())
            .collect()
    }

    fn poll_former_groups(&mut self, context: &mut Context, replica: &Replica) {
        self.former_groups
            .take_if(|groups| groups.poll_completion(context, &replica.group, &self.merged));
        for source in self.list_unread_former_sources(context, replica) {
            if context.connect_to_hub(source).is_some() && !self.pulls.contains_key(&source) {
                self.start_pull(context, replica, source);
            }
        }
    }

    fn record_settlement(&self, store: &mut Store, replica: &mut Replica) {
        let states =
            replica.group.cosigners.iter().filter_map(|cosigner| self.merged.get(cosigner));
        if !replica.is_settled()
            && states.filter(|state| **state == MemberState::CaughtUp).count()
                >= replica.group.threshold()
        {
            let settled_version = replica.group.version;
            replica.merge_counters(store, GroupCounters { settled_version, ..replica.counters() });
        }
    }

    fn handle_timeouts(&mut self, context: &mut Context, replica: &Replica) {
        let now = context.io.now.monotonic;
        self.restores.handle_timeouts(now);
        let is_expired = |pull: &Pull| pull.deadline().is_some_and(|deadline| deadline <= now);
        while let Some((&peer, _)) = self.pulls.iter().find(|(_, pull)| is_expired(pull)) {
            tracing::debug!(%peer, home = %replica.group.home, "catch-up request timed out");
            self.restart_pull(context, replica, peer);
        }
        if self.reconcile_at > now {
            return;
        }
        self.reconcile_at = draw_reconciliation_time(context);
        let peers: Vec<HubId> = (replica.group.members())
            .filter(|peer| context.links.get_outbound_link(*peer).is_some())
            .filter(|peer| !self.pulls.contains_key(peer))
            .collect();
        if self.state() == MemberState::CaughtUp && !peers.is_empty() {
            let peer = peers[context.io.rng.random_range(..peers.len())];
            self.start_pull(context, replica, peer);
        }
    }

    fn start_pull(&mut self, context: &mut Context, replica: &Replica, peer: HubId) {
        self.pull_count = self.pull_count.wrapping_add(1);
        self.pulls.extend(
            Pull::start(context, replica, peer, self.pull_count, self.min_promised_number)
                .map(|pull| (peer, pull)),
        );
    }
}

/// Returns the entries in the range of `fetch` that the requester does not know.
pub(super) fn serve_fetch(
    context: &mut Context,
    replica: &mut Replica,
    fetch: &Fetch,
) -> GroupReply {
    // Each agent with the first event that the requester lacks.
    let mut differences = Vec::new();
    let (mut known_agents, mut next_agent) = (fetch.known.iter().peekable(), None);
    for &bucket in &fetch.buckets {
        if differences.len() >= MAX_ROUND_ENTRY_COUNT {
            next_agent = Some(bucket.bounds().0);
            break;
        }
        let summaries = replica.summarize_bucket(context, PULLING, bucket);
        for summary in summaries.iter().filter(|summary| summary.agent >= fetch.first_agent) {
            while known_agents.next_if(|known| known.agent < summary.agent).is_some() {}
            let known = known_agents.next_if(|known| known.agent == summary.agent);
            if known != Some(summary) {
                let first_event = known.map_or(0, |known| known.sequence_number.saturating_add(1));
                differences.push((summary.agent, first_event));
            }
        }
    }
    let store = &context.io.store;
    let mut batch = UpdateBatch::new(store, replica);
    for (agent, first_event) in differences {
        if batch.is_full() {
            next_agent = Some(agent);
            break;
        }
        batch.push_entry(
            replica.get_entry(store, agent).expect("a summary has an entry"),
            first_event,
        );
    }
    context.io.budget.charge(PULLING, Cost::of_rows(2 * batch.len() + batch.count_events()));
    GroupReply::Fetched { updates: batch.into_proved_updates(), next_agent }
}

fn draw_reconciliation_time(context: &mut Context) -> Instant {
    let jitter = context.io.rng.random_range(Duration::ZERO..RECONCILIATION_INTERVAL);
    context.io.now.monotonic + RECONCILIATION_INTERVAL / 2 + jitter
}
