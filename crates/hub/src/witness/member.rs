//! This hub's membership in one group: what the home hub and a cosigner have in common.

use zoweave_protocol::record_proof::{RecordProofs, build_record_proofs};
use zoweave_protocol::wire::group::{AgentUpdate, GroupBody, GroupReply, GroupRequest, Proposal};
use zoweave_protocol::{AgentId, Group, HubId, Instant};

use super::GroupStatus;
use super::admission::admit_frame;
use super::budget::Budget;
use super::catch_up::{self, CatchUp, Quorum};
use super::downloads::{Download, Downloads, Purpose, serve_logs};
use super::frames::{FrameQueue, InboundFrame};
use super::replica::{LogChanges, Replica};
use super::validation::is_within_limits;
use crate::Context;

/// A member's part in rounds.
pub(super) trait Role {
    /// The member has caught up, after its start or after a change of the group. It may sign.
    fn handle_caught_up(&mut self, context: &mut Context, replica: &mut Replica, quorum: Quorum);

    /// The recovering member has merged the group's counters from a read quorum. The call repeats.
    fn handle_counters_merged(&mut self, _: &mut Context, _: &mut Replica) {}

    /// Handles a frame of a round. The updates in it are merged already.
    fn handle_frame(&mut self, context: &mut Context, replica: &mut Replica, inbound: InboundFrame);

    /// The link to `peer` has opened, and nothing sent earlier is known to have arrived.
    fn handle_connect(&mut self, context: &mut Context, replica: &Replica, peer: HubId);

    /// The cosigners have changed, and the open rounds can no longer complete.
    fn handle_group_change(&mut self, context: &Context);

    fn handle_log_changes(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        changes: &LogChanges,
    );

    /// Makes all signatures. It runs after `handle_log_changes` has reported every change.
    fn flush(&mut self, context: &mut Context, replica: &mut Replica, budget: &mut Budget);

    fn next_timeout(&self) -> Option<Instant>;
}

pub(super) struct Member<R: ?Sized> {
    pub replica: Replica,
    frames: FrameQueue,
    catch_up: CatchUp,
    downloads: Downloads,
    /// Set while the pulls yield to agent reads, or wait for the next step's budget.
    pulls_resume_at: Option<Instant>,
    /// Caches the earliest timeout, so that a step without work for this group costs a comparison.
    due_at: Instant,
    pub role: R,
}

impl<R: Role> Member<R> {
    pub fn start(context: &mut Context, group: Group, role: R) -> Self {
        let mut member = Self {
            replica: Replica::load(context, group),
            frames: FrameQueue::default(),
            catch_up: CatchUp::new(context),
            downloads: Downloads::default(),
            pulls_resume_at: None,
            due_at: Instant::default(),
            role,
        };
        member.contact_peers(context);
        member
    }
}

impl<R: Role + ?Sized> Member<R> {
    pub fn is_current(&self) -> bool {
        self.catch_up.state().is_current()
    }

    pub fn get_status(&self) -> GroupStatus {
        GroupStatus {
            home: self.replica.group.home,
            is_current: self.is_current(),
            is_settled: self.replica.is_settled(),
            agent_count: self.replica.resident_count(),
            merged_members: self.catch_up.list_merged_members(),
            pending_bucket_count: self.catch_up.count_pending_buckets(),
            recovered_event_count: self.replica.recovered_event_count(),
        }
    }

    /// Has a recovering home hub catch up on `agent` ahead of the others.
    pub fn prioritize_agent(&mut self, agent: AgentId) {
        if !self.is_current() && self.catch_up.agent_reads.add_agent(agent) {
            self.request_flush();
        }
    }

    /// Returns the prioritized agents that are now merged from a read quorum.
    pub fn take_caught_up_agents(&mut self) -> Vec<AgentId> {
        self.catch_up.agent_reads.take_completed()
    }

    /// Applies a new federation version, in which the group may be the same.
    pub fn update_group(&mut self, context: &mut Context, group: Group) {
        if group != self.replica.group {
            self.replica.group = group;
            self.frames = FrameQueue::default();
            self.downloads = Downloads::default();
            self.catch_up.handle_group_change();
            self.role.handle_group_change(context);
            self.contact_peers(context);
        }
        self.request_flush();
    }

    /// Ignores a frame for another version of the group. Whichever side has the older version is
    /// already fetching the newer one, after which the requester sends its requests again.
    pub fn enqueue_frame(&mut self, inbound: InboundFrame) {
        let group = &self.replica.group;
        let is_reply = matches!(inbound.frame.body, GroupBody::Reply(_));
        let is_authorized = group.contains(inbound.peer)
            || (self.is_peer(inbound.peer) && is_reply && !inbound.belongs_to_round());
        if is_authorized && group.version == inbound.frame.federation_version {
            self.frames.push(inbound);
            self.request_flush();
        }
    }

    pub fn handle_connect(&mut self, context: &mut Context, peer: HubId) {
        if self.is_peer(peer) {
            self.catch_up.restart_pull(context, &self.replica, peer);
            self.request_flush();
        }
        if self.replica.group.contains(peer) {
            self.role.handle_connect(context, &self.replica, peer);
        }
    }

    pub fn handle_disconnect(&mut self, peer: HubId) {
        if self.is_peer(peer) {
            self.catch_up.cancel_pull(peer);
            self.catch_up.agent_reads.remove_cosigner(peer);
            self.downloads.cancel_requests(peer);
            self.request_flush();
        }
    }

    pub fn request_flush(&mut self) {
        self.due_at = Instant::default();
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.due_at <= now
    }

    pub fn next_timeout(&self) -> Instant {
        self.due_at
    }

    pub fn process_frames(&mut self, context: &mut Context, budget: &mut Budget) {
        while !budget.is_exhausted()
            && let Some(inbound) = self.frames.pop()
        {
            self.process_frame(context, budget, inbound);
        }
    }

    /// Sends, serves and merges fetches. New ones go first, so that the peers work meanwhile.
    pub fn advance_pulls(&mut self, context: &mut Context, budget: &mut Budget) {
        let now = context.io.now.monotonic;
        if !self.is_due(now) {
            return;
        }
        self.pulls_resume_at = self.catch_up.agent_reads.update_pause(&self.replica, now);
        if self.pulls_resume_at.is_some() {
            return;
        }
        // While frames are queued, a reply that seems late may be one of them.
        if !self.frames.has_pull_frames() {
            self.catch_up.expire_claims(now);
        }
        loop {
            self.catch_up.send_fetches(context, &mut self.replica, &self.downloads, budget);
            if budget.is_exhausted() {
                self.pulls_resume_at = Some(now);
                return;
            }
            let Some(inbound) = self.frames.pop_pull_frame() else { return };
            self.process_frame(context, budget, inbound);
        }
    }

    /// `fetch_deadline` is set while the hub awaits a later federation version.
    pub fn flush(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
        fetch_deadline: Option<Instant>,
    ) {
        let now = context.io.now.monotonic;
        if !self.is_due(now) {
            return;
        }
        let Self { replica, frames, catch_up, downloads, role, .. } = self;
        while let Some(download) = downloads.pop_expired(now) {
            if download.purpose == Purpose::Pull {
                catch_up.restart_pull(context, replica, download.peer);
            }
        }
        let may_finish = fetch_deadline.is_none();
        if let Some(quorum) = catch_up.flush(context, replica, downloads, may_finish) {
            role.handle_caught_up(context, replica, quorum);
        } else if may_finish && catch_up.agent_reads.has_quorum(replica) {
            role.handle_counters_merged(context, replica);
        }
        role.flush(context, replica, budget);
        // A pass ends by emptying the cache, which the pulls and the logins after them need.
        if catch_up.has_pulls() && !catch_up.state().is_current() {
            replica.postpone_rehash(now);
        }
        replica.rehash_if_due(context, budget);

        let backlog_timeout = (frames.has_frames() || budget.is_exhausted()).then_some(now);
        let timeouts = [
            backlog_timeout,
            self.pulls_resume_at.or(catch_up.next_claim_expiry()),
            fetch_deadline,
            downloads.next_timeout(),
            role.next_timeout(),
            replica.next_timeout(),
        ];
        self.due_at = timeouts.into_iter().flatten().fold(catch_up.next_timeout(), Instant::min);
    }

    fn is_peer(&self, hub: HubId) -> bool {
        self.replica.group.contains(hub) || self.replica.group.former_cosigner() == Some(hub)
    }

    fn contact_peers(&mut self, context: &mut Context) {
        let group = self.replica.group.clone();
        if !group.contains(context.hub_id) {
            return;
        }
        let former_cosigner = (group.former_cosigner())
            .filter(|_| group.home == context.hub_id && !self.replica.is_settled());
        for peer in group.members().chain(former_cosigner) {
            // A round after a quiet period must not wait for handshakes.
            context.keep_hub_connected(peer);
            self.handle_connect(context, peer);
        }
    }

    fn process_frame(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
        mut inbound: InboundFrame,
    ) {
        budget.charge_rows(1);
        if !is_within_limits(&inbound.frame.body) {
            let message = "a count or a size in a group frame is over its limit";
            return context.reject_link(inbound.link, message);
        }
        let state = self.catch_up.state();
        if !admit_frame(context, &mut self.replica, budget, state, &mut inbound.frame.body) {
            return;
        }
        match &inbound.frame.body {
            GroupBody::Request(GroupRequest::Propose(_))
                if inbound.peer != self.replica.group.home =>
            {
                return;
            }
            GroupBody::Request(request) => self.serve_request(context, budget, &inbound, request),
            GroupBody::Reply(reply) => self.handle_reply(context, budget, &inbound, reply),
        }
        if inbound.belongs_to_round() {
            self.role.handle_frame(context, &mut self.replica, inbound);
        }
    }

    fn serve_request(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
        inbound: &InboundFrame,
        request: &GroupRequest,
    ) {
        let requester = inbound.requester();
        match request {
            GroupRequest::Propose(Proposal { counters, updates, record_signatures, .. }) => {
                self.replica.merge_signed_counters(&mut context.io.store, counters);
                // The link authenticates the home hub, so its signatures need no check.
                let proofs = build_record_proofs(updates, record_signatures);
                self.merge_updates(context, budget, inbound.peer, updates, proofs, Purpose::Round);
            }
            GroupRequest::Confirm(entries) => budget.charge_rows(entries.len()),
            GroupRequest::Compare { root } => {
                self.replica.rehash_buckets(&mut context.io.store, budget);
                self.catch_up.serve_compare(context, &self.replica, requester, *root);
            }
            GroupRequest::Fetch(fetch) => {
                let reply = catch_up::serve_fetch(&context.io.store, &self.replica, budget, fetch);
                requester.send_reply(context, reply);
            }
            GroupRequest::ReadLogs(logs) => {
                let reply = serve_logs(&context.io.store, &self.replica, budget, logs);
                requester.send_reply(context, reply);
            }
        }
    }

    fn handle_reply(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
        inbound: &InboundFrame,
        reply: &GroupReply,
    ) {
        let (peer, request_id) = (inbound.peer, inbound.frame.request_id);
        match reply {
            GroupReply::Corrections(updates) => {
                self.merge_reply(context, budget, peer, updates, Purpose::Round);
            }
            GroupReply::Summary(summary) => {
                self.replica.merge_signed_counters(&mut context.io.store, &summary.counters);
                self.catch_up.handle_summary(context, &self.replica, peer, request_id, summary);
            }
            GroupReply::CaughtUp => self.catch_up.restart_pull(context, &self.replica, peer),
            GroupReply::Fetched { updates, next_agent } => {
                self.merge_reply(context, budget, peer, updates, Purpose::Pull);
                let Self { catch_up, replica, .. } = self;
                catch_up.handle_fetched(context, replica, budget, peer, request_id, *next_agent);
            }
            GroupReply::Logs(updates) => {
                if let Some(download) = self.downloads.take_request(peer, request_id) {
                    self.merge_download(context, budget, download, updates);
                }
            }
            GroupReply::Cosigned { .. }
            | GroupReply::ClockMismatch { .. }
            | GroupReply::Confirmed(_) => {}
        }
    }

    fn merge_download(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
        Download { peer, purpose, agents, .. }: Download,
        updates: &[AgentUpdate],
    ) {
        let has_content =
            updates.iter().any(|update| !update.events.is_empty() || update.evidence.is_some());
        // Usually every cosigner answers an agent read alike, and only the first reply is new.
        let is_new = |update: &&AgentUpdate| {
            purpose != Purpose::AgentRead
                || !self.replica.contains_update(&context.io.store, update)
        };
        let updates = &Vec::from_iter(updates.iter().filter(is_new).cloned());
        budget.charge_updates(updates);
        let proofs = self.replica.verify_record_proofs(updates);
        let missing_logs = self.replica.merge_updates(context, updates, proofs, purpose.into());
        // Asking again after a reply without content would never end.
        if has_content {
            self.request_missing_logs(context, peer, purpose, &missing_logs);
        }
        if purpose == Purpose::AgentRead {
            for agent in agents {
                if missing_logs.iter().all(|(missing, _)| *missing != agent) {
                    self.catch_up.agent_reads.record_merge(&self.replica, peer, agent);
                }
            }
        }
    }

    fn merge_reply(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
        peer: HubId,
        updates: &[AgentUpdate],
        purpose: Purpose,
    ) {
        let proofs = self.replica.verify_record_proofs(updates);
        self.merge_updates(context, budget, peer, updates, proofs, purpose);
    }

    fn merge_updates(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
        peer: HubId,
        updates: &[AgentUpdate],
        proofs: RecordProofs,
        purpose: Purpose,
    ) {
        budget.charge_updates(updates);
        let missing_logs = self.replica.merge_updates(context, updates, proofs, purpose.into());
        self.request_missing_logs(context, peer, purpose, &missing_logs);
    }

    fn request_missing_logs(
        &mut self,
        context: &mut Context,
        peer: HubId,
        purpose: Purpose,
        logs: &[(AgentId, u32)],
    ) {
        let is_requested =
            self.downloads.request_logs(context, &self.replica.group, peer, purpose, logs);
        if !is_requested && purpose == Purpose::Pull {
            // Without those events the pull must not count as complete.
            self.catch_up.restart_pull(context, &self.replica, peer);
        }
    }
}
