//! This hub's membership in one group: what the home hub and a cosigner have in common.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::record_proof::{RecordProofs, build_record_proofs};
use zoweave_protocol::wire::group::{
    AgentUpdate, DiskState, GroupBody, GroupReply, GroupRequest, GroupView, MemberState, Proposal,
};
use zoweave_protocol::{AgentId, Group, HubId, Instant};
use zoweave_runtime::scheduling::{Cost, Job, StepBudget};

use super::GroupStatus;
use super::admission::admit_frame;
use super::budget::{COSIGNING, PROPOSING, PULLING, SCANNING, compute_merge_cost};
use super::catch_up::{self, CatchUp, Quorum};
use super::cosigner::Cosigner;
use super::downloads::{Download, Downloads, Purpose, serve_logs};
use super::frames::{FrameQueue, InboundFrame};
use super::proposer::Proposer;
use super::replica::{LogChanges, Replica};
use super::validation::check_limits;
use crate::{Context, Event};

/// A hub that has left the group has neither role, and only answers pulls.
pub(super) struct Member {
    pub replica: Replica,
    frames: FrameQueue,
    catch_up: CatchUp,
    downloads: Downloads,
    /// Set while the pulls yield to agent reads, or wait for the next step's budget.
    pulls_resume_at: Option<Instant>,
    /// Caches the earliest timeout, so that a step without work for this group costs a comparison.
    due_at: Instant,
    cosigner: Option<Cosigner>,
    /// Present at the home hub, and at a cosigner while it is the primary.
    pub proposer: Option<Proposer>,
}

impl Member {
    pub fn start(context: &mut Context, group: Group) -> Self {
        let is_cosigner = group.cosigners.contains(&context.hub_id);
        // A home hub must catch up in any case, since another member may have been the primary.
        let state = match is_cosigner && context.is_predecessor_current(group.home) {
            true => MemberState::Transitioning,
            false => MemberState::Recovering,
        };
        let mut member = Self {
            cosigner: is_cosigner.then(Cosigner::default),
            proposer: (group.home == context.hub_id).then(|| Proposer::new(context, group.home)),
            replica: Replica::load(context, group),
            frames: FrameQueue::default(),
            catch_up: CatchUp::new(context, state),
            downloads: Downloads::default(),
            pulls_resume_at: None,
            due_at: Instant::default(),
        };
        member.catch_up.search_former_groups(context, &member.replica);
        member.contact_peers(context);
        member
    }

    pub fn home(&self) -> HubId {
        self.replica.group.home
    }

    pub fn is_current(&self) -> bool {
        self.catch_up.state().is_current()
    }

    pub fn has_caught_up(&self) -> bool {
        self.catch_up.state() == MemberState::CaughtUp
    }

    pub fn get_status(&self, context: &Context) -> GroupStatus {
        GroupStatus {
            home: self.replica.group.home,
            is_current: self.is_current(),
            is_settled: self.replica.is_settled(),
            agent_count: self.replica.resident_count(),
            merged_members: self.catch_up.list_merged_members(),
            awaited_members: self.catch_up.list_awaited_members(context, &self.replica),
            pending_bucket_count: self.catch_up.count_pending_buckets(),
            recovered_event_count: self.replica.recovered_event_count(),
        }
    }

    /// `is_disk_checked` says that this process has compared its rollback counter.
    pub fn update_disk_state(&mut self, context: &mut Context, is_disk_checked: bool) {
        self.catch_up.update_disk_state(context, self.home(), is_disk_checked);
        self.request_flush();
    }

    pub fn record_all_bulletins(&mut self) {
        if !std::mem::replace(&mut self.catch_up.restores.has_all_bulletins, true) {
            self.request_flush();
        }
    }

    /// Has the member catch up on `agent` ahead of the others.
    pub fn prioritize_agent(&mut self, agent: AgentId) {
        if !self.has_caught_up() && self.catch_up.agent_reads.add_agent(agent) {
            self.request_flush();
        }
    }

    /// Returns the prioritized agents that are now merged from a read quorum.
    pub fn take_caught_up_agents(&mut self) -> Vec<AgentId> {
        match &self.proposer {
            Some(proposer)
                if proposer.is_established() && self.catch_up.has_merged_former_groups() =>
            {
                self.catch_up.agent_reads.take_completed()
            }
            _ => Vec::new(),
        }
    }

    /// Applies a new federation version, in which the group may be the same.
    pub fn update_group(&mut self, context: &mut Context, group: Group) {
        if group != self.replica.group {
            self.replica.group = group;
            self.catch_up.restores.has_fetched_version = true;
            self.frames = FrameQueue::default();
            self.restart_catch_up();
            self.catch_up.search_former_groups(context, &self.replica);
            self.cosigner.iter_mut().for_each(Cosigner::handle_group_change);
            self.proposer.iter_mut().for_each(|proposer| proposer.replace_invalid_notices(context));
            self.contact_peers(context);
        }
        self.request_flush();
    }

    pub fn record_promise(&mut self, context: &mut Context, number: u64, leader: Option<HubId>) {
        if number >= self.replica.promised_number
            && std::mem::replace(&mut self.replica.leader, leader) != leader
        {
            self.request_flush();
        }
        if number > self.replica.promised_number {
            self.replica.promised_number = number;
            self.catch_up.notify_subscribers(context);
            self.request_flush();
        }
    }

    /// Starts or ends this hub's time as the primary. Only the primary takes part in every round, so
    /// a new one and a deposed home hub both catch up.
    pub fn record_view(
        &mut self,
        context: &mut Context,
        view: GroupView,
        follows_other_primary: bool,
    ) {
        let (hub, home) = (context.hub_id, self.home());
        let was_primary = self.replica.primary() == hub;
        self.replica.view = Some(view);
        self.record_promise(context, view.number, Some(view.primary));
        self.request_flush();
        if hub != home && view.primary != hub {
            self.proposer = None;
            return;
        }
        let proposer = self.proposer.get_or_insert_with(|| Proposer::new(context, home));
        proposer.repeat_rounds();
        let is_primary = view.primary == hub;
        let was_deposed = was_primary && (!is_primary || follows_other_primary);
        if !was_deposed && is_primary == was_primary {
            return;
        }
        if was_deposed && hub == home && !mutation::is_removed(Rule::DeposedHomeHubDiscardsNotices)
        {
            proposer.discard_notices();
        }
        proposer.is_returning = is_primary && !was_primary && hub == home;
        if is_primary
            && mutation::is_removed(Rule::NewPrimaryCatchesUp)
            && self.catch_up.state().is_current()
        {
            return proposer.handle_caught_up(context, &mut self.replica, Quorum::Complete);
        }
        self.restart_catch_up();
        for peer in self.replica.group.members().chain(self.replica.group.former_cosigner()) {
            self.catch_up.restart_pull(context, &self.replica, peer);
        }
    }

    pub fn handle_log_changes(&mut self, context: &mut Context, changes: &LogChanges) {
        if let Some(cosigner) = &mut self.cosigner {
            cosigner.handle_log_changes(context, &self.replica, changes);
        }
        self.proposer.iter_mut().for_each(|proposer| proposer.handle_log_changes(changes));
        self.request_flush();
    }

    /// Ignores a frame for another version of the group. Whichever side has the older version is
    /// already fetching the newer one, after which the requester sends its requests again.
    pub fn enqueue_frame(&mut self, inbound: InboundFrame) {
        let group = &self.replica.group;
        let is_reply = matches!(inbound.frame.body, GroupBody::Reply(_));
        let is_authorized =
            group.contains(inbound.peer) || (self.is_peer(inbound.peer) && is_reply);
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
            self.cosigner
                .iter_mut()
                .for_each(|role| role.handle_connect(context, &self.replica, peer));
            self.proposer
                .iter_mut()
                .for_each(|role| role.handle_connect(context, &self.replica, peer));
        }
    }

    pub fn handle_disconnect(&mut self, peer: HubId) {
        if self.is_peer(peer) {
            self.catch_up.cancel_pull(peer);
            self.catch_up.agent_reads.remove_cosigner(peer);
            self.downloads.cancel_requests(peer);
            self.proposer.iter_mut().for_each(|proposer| proposer.handle_disconnect(peer));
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

    pub fn process_frames(&mut self, context: &mut Context) {
        let job = if self.proposer.is_some() { PROPOSING } else { COSIGNING };
        while !context.io.budget.is_exhausted(job)
            && let Some(inbound) = self.frames.pop()
        {
            self.process_frame(context, job, inbound);
        }
    }

    /// Sends, serves and merges fetches. New ones go first, so that the peers work meanwhile.
    pub fn advance_pulls(&mut self, context: &mut Context) {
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
            self.catch_up.send_fetches(context, &mut self.replica, &self.downloads);
            if context.io.budget.has_spent_half(PULLING) {
                self.pulls_resume_at = Some(now);
                return;
            }
            let Some(inbound) = self.frames.pop_pull_frame() else { return };
            self.process_frame(context, PULLING, inbound);
        }
    }

    /// `fetch_deadline` is set while the hub awaits a later federation version.
    pub fn flush(&mut self, context: &mut Context, fetch_deadline: Option<Instant>) {
        let now = context.io.now.monotonic;
        if !self.is_due(now) {
            return;
        }
        let Self { replica, frames, catch_up, downloads, cosigner, proposer, .. } = self;
        while let Some(download) = downloads.pop_expired(now) {
            if download.purpose == Purpose::Pull {
                catch_up.restart_pull(context, replica, download.peer);
            }
        }
        let may_finish = fetch_deadline.is_none();
        if let Some(quorum) = catch_up.flush(context, replica, downloads, may_finish) {
            cosigner.iter_mut().for_each(Cosigner::handle_caught_up);
            proposer
                .iter_mut()
                .for_each(|proposer| proposer.handle_caught_up(context, replica, quorum));
        } else if may_finish
            && catch_up.has_merged_former_groups()
            && catch_up.agent_reads.has_quorum(replica)
        {
            proposer
                .iter_mut()
                .for_each(|proposer| proposer.handle_counters_merged(context, replica));
        }
        let may_cosign = cosigner.is_some() && catch_up.state().is_current();
        proposer.iter_mut().for_each(|proposer| proposer.flush(context, replica, may_cosign));
        cosigner.iter_mut().for_each(|cosigner| cosigner.flush(context, replica));
        replica.delete_obsolete_notices(context);
        // A pass ends by emptying the cache, which the pulls and the logins after them need.
        if catch_up.has_pulls() && !catch_up.state().is_current() {
            replica.postpone_rehash(now);
        }
        replica.rehash_if_due(context);

        let may_be_deferred =
            [PROPOSING, SCANNING].into_iter().any(|job| context.io.budget.is_exhausted(job));
        let backlog_timeout = (frames.has_frames() || may_be_deferred).then_some(now);
        let timeouts = [
            backlog_timeout,
            self.pulls_resume_at.or(catch_up.next_claim_expiry()),
            fetch_deadline,
            downloads.next_timeout(),
            cosigner.as_ref().and_then(Cosigner::next_timeout),
            proposer.as_ref().and_then(|proposer| proposer.next_timeout(replica)),
            replica.next_timeout(),
        ];
        self.due_at = timeouts.into_iter().flatten().fold(catch_up.next_timeout(), Instant::min);
    }

    fn restart_catch_up(&mut self) {
        self.downloads.cancel_all_requests();
        self.catch_up.restart(&self.replica);
        self.proposer.iter_mut().for_each(Proposer::await_catch_up);
    }

    fn is_peer(&self, hub: HubId) -> bool {
        self.replica.group.contains(hub)
            || self.replica.group.former_cosigner() == Some(hub)
            || self.is_former_source(hub)
    }

    fn is_former_source(&self, hub: HubId) -> bool {
        self.catch_up.list_former_sources().any(|source| source == hub)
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

    fn process_frame(&mut self, context: &mut Context, job: Job, mut inbound: InboundFrame) {
        context.io.budget.charge(job, Cost::of_rows(2));
        if let Err(error) = check_limits(&inbound.frame.body) {
            return context.reject_link(inbound.link, error);
        }
        if let GroupBody::Request(GroupRequest::Propose(proposal)) = &inbound.frame.body
            && self.replica.refuses_view(proposal.authority.view_number())
        {
            let promised_number = self.replica.promised_number;
            return inbound
                .requester()
                .send_reply(context, GroupReply::Refused { promised_number });
        }
        // The federation file no longer has the group that proves an acting primary's new agents.
        let is_former_log = self.is_former_source(inbound.peer)
            && matches!(inbound.frame.body, GroupBody::Reply(_));
        if !is_former_log
            && !admit_frame(context, &mut self.replica, job, self.catch_up.state(), &mut inbound)
        {
            return;
        }
        match &inbound.frame.body {
            GroupBody::Request(request) => self.serve_request(context, job, &inbound, request),
            GroupBody::Reply(reply) => self.handle_reply(context, job, &inbound, reply),
        }
        if let Some(cosigner) =
            self.cosigner.as_mut().filter(|_| self.replica.group.contains(inbound.peer))
        {
            cosigner.handle_frame(context, &self.replica, inbound);
        }
    }

    fn serve_request(
        &mut self,
        context: &mut Context,
        job: Job,
        inbound: &InboundFrame,
        request: &GroupRequest,
    ) {
        let requester = inbound.requester();
        match request {
            GroupRequest::Propose(Proposal {
                counters,
                updates,
                record_signatures,
                policy,
                ..
            }) => {
                policy.iter().for_each(|policy| context.merge_policy(self.home(), policy));
                self.replica.merge_signed_counters(&mut context.io.store, counters);
                // The link authenticates the home hub, so its signatures need no check.
                let proofs = build_record_proofs(updates, record_signatures);
                self.merge_updates(context, job, inbound.peer, updates, proofs, Purpose::Round);
            }
            GroupRequest::Confirm(entries) | GroupRequest::CheckTips(entries) => {
                context.io.budget.charge(job, Cost::of_rows(entries.len()))
            }
            GroupRequest::Renew(page) => {
                context.io.budget.charge(job, Cost::of_rows(2 * page.entries.len()))
            }
            GroupRequest::ConfirmRenewal { .. } => {}
            GroupRequest::ReportGroupRestore => {
                // A current member pulls from no recovering one, so only this confirms its version.
                if self.catch_up.state().is_current() {
                    let now = context.io.now.monotonic;
                    self.catch_up.restores.record_disk_state(
                        inbound.peer,
                        DiskState::Restored,
                        now,
                    );
                    self.request_flush();
                }
                if let Some(proposer) = &mut self.proposer {
                    let (replica, restores) = (&mut self.replica, &mut self.catch_up.restores);
                    let threshold = restores.get_restore_threshold(&replica.group);
                    restores.is_group_restore_recorded |= proposer.handle_restore_report(
                        context,
                        replica,
                        inbound.peer,
                        requester,
                        threshold,
                    );
                }
            }
            GroupRequest::StoreNotices { batches, superseded_before } => {
                for batch in batches {
                    context.io.budget.charge(job, Cost::of_rows(4 + batch.entries.len() / 8));
                    self.replica.store_notices(context, batch, *superseded_before);
                    if let Some(proposer) = &mut self.proposer {
                        proposer.notices.add_stored_batch(context, batch.clone());
                        let (home, agents) = (self.replica.group.home, batch.list_agents());
                        context.emit(Event::NoticesRenewed {
                            home,
                            agents: agents.map(|(_, agent)| agent).collect(),
                        });
                    }
                }
            }
            GroupRequest::ReadNotices { after } => {
                let reply = self.replica.serve_notices(context, job, *after);
                requester.send_reply(context, reply);
            }
            GroupRequest::Compare { root, min_promised_number } => {
                self.replica.rehash_buckets(context, StepBudget::is_exhausted);
                self.catch_up.serve_compare(
                    context,
                    &self.replica,
                    requester,
                    *root,
                    *min_promised_number,
                );
            }
            GroupRequest::Fetch(fetch) => {
                let reply = catch_up::serve_fetch(context, &mut self.replica, fetch);
                requester.send_reply(context, reply);
            }
            GroupRequest::ReadLogs(logs) => {
                let reply = serve_logs(context, &self.replica, job, logs);
                requester.send_reply(context, reply);
            }
        }
    }

    fn handle_reply(
        &mut self,
        context: &mut Context,
        job: Job,
        inbound: &InboundFrame,
        reply: &GroupReply,
    ) {
        let (peer, request_id) = (inbound.peer, inbound.frame.request_id);
        match reply {
            GroupReply::Corrections(updates) => {
                self.merge_reply(context, job, peer, updates, Purpose::Round);
            }
            GroupReply::Summary(summary) => {
                context.record_peer_time(peer, summary.sent_at);
                summary.policy.iter().for_each(|policy| context.merge_policy(self.home(), policy));
                self.replica.merge_signed_counters(&mut context.io.store, &summary.counters);
                self.replica.rehash_buckets(context, StepBudget::is_exhausted);
                self.catch_up.handle_summary(context, &self.replica, peer, request_id, summary);
            }
            GroupReply::CaughtUp | GroupReply::DiskChecked => {
                self.catch_up.restart_pull(context, &self.replica, peer)
            }
            GroupReply::Fetched { updates, next_agent } => {
                self.merge_reply(context, job, peer, updates, Purpose::Pull);
                let Self { catch_up, replica, .. } = self;
                catch_up.handle_fetched(context, replica, peer, request_id, *next_agent);
            }
            GroupReply::Logs(updates) => {
                if let Some(download) = self.downloads.take_request(peer, request_id) {
                    self.merge_download(context, job, download, updates);
                }
            }
            GroupReply::GroupRestoreRecorded { counters } if peer == self.home() => {
                self.replica.merge_signed_counters(&mut context.io.store, counters);
                self.catch_up.restores.is_group_restore_recorded = true;
            }
            GroupReply::Cosigned { counters, .. }
            | GroupReply::RenewalCosigned { counters, .. } => {
                self.replica.merge_signed_counters(&mut context.io.store, counters);
            }
            _ => {}
        }
        if let Some(proposer) =
            self.proposer.as_mut().filter(|_| self.replica.group.cosigners.contains(&peer))
        {
            proposer.handle_reply(context, &self.replica, peer, request_id, reply);
        }
    }

    fn merge_download(
        &mut self,
        context: &mut Context,
        job: Job,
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
        context.io.budget.charge(job, compute_merge_cost(updates));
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
        job: Job,
        peer: HubId,
        updates: &[AgentUpdate],
        purpose: Purpose,
    ) {
        let proofs = self.replica.verify_record_proofs(updates);
        self.merge_updates(context, job, peer, updates, proofs, purpose);
    }

    fn merge_updates(
        &mut self,
        context: &mut Context,
        job: Job,
        peer: HubId,
        updates: &[AgentUpdate],
        proofs: RecordProofs,
        purpose: Purpose,
    ) {
        context.io.budget.charge(job, compute_merge_cost(updates));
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
