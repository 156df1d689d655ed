//! This hub's state in one group, and the routing of the group's frames.

use std::time::Duration;

use zoweave_protocol::wire::group::GroupView;
use zoweave_protocol::wire::view::{
    ViewBody, ViewReply, ViewRequest, VoterState, VoterStatus, Votes,
};
use zoweave_protocol::wire::{EarlyFrame, Frame};
use zoweave_protocol::{Group, HubId, Instant, View};
use zoweave_runtime::store::CommitNumber;

use super::ViewStatus;
use super::failure_detector::FailureDetector;
use super::feed::{Feed, FeedStatus};
use super::group_losses::GroupLosses;
use super::log::SessionLog;
use super::measurement::Measurements;
use super::proposal::Proposal;
use super::replication::{Leadership, Primary};
use super::requests::{InboundRequest, Purpose, Requests, build_frame};
use super::roles::Roles;
use super::rollback_guard::RollbackGuard;
use super::slowness::Slowness;
use super::subscribers::Subscriber;
use super::voter::Voter;
use crate::witness::Witness;
use crate::{Context, Event};

/// How long a position waits for the check of this hub's disk, which needs the hub's own group.
const DISK_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Member {
    pub hub: HubId,
    pub group: Group,
    pub voter: Voter,
    pub losses: GroupLosses,
    pub log: SessionLog,
    pub roles: Roles,
    pub detector: FailureDetector,
    pub measurements: Measurements,
    pub slowness: Slowness,
    pub proposal: Option<Proposal>,
    pub primary: Option<Primary>,
    pub leadership: Option<Leadership>,
    pub feed: Option<Feed>,
    pub subscribers: Vec<Subscriber>,
    pub requests: Requests,
    pub wakeup: Wakeup,
    /// The requests that cannot be answered yet: at most one of each kind per peer.
    deferred_requests: Vec<InboundRequest>,
    published_view: Option<View>,
    /// The view that other hubs are told of.
    reported_view: Option<GroupView>,
    /// Whether another member may have served the group since this process last did.
    pub follows_other_primary: bool,
}

/// When the member's next flush is due. Each flush derives it anew from the deadlines that it tests.
pub(super) struct Wakeup {
    deadline: Option<Instant>,
    /// The flush is also due once this is durable.
    commit: Option<CommitNumber>,
}

impl Wakeup {
    pub fn request_flush(&mut self) {
        self.deadline = Some(Instant(0));
    }

    pub fn request_flush_after(&mut self, context: &mut Context, commit: CommitNumber) {
        self.commit = Some(self.commit.map_or(commit, |earlier| earlier.min(commit)));
        context.io.request_step_after(commit);
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a flush for it.
    pub fn poll_deadline(&mut self, context: &Context, deadline: Instant) -> bool {
        let has_passed = deadline <= context.io.now.monotonic;
        if !has_passed {
            self.deadline = Some(self.deadline.map_or(deadline, |earliest| earliest.min(deadline)));
        }
        has_passed
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Returns whether a flush is due, and then forgets its causes.
    fn take_due_flush(&mut self, context: &mut Context) -> bool {
        let is_due = self.deadline.is_some_and(|deadline| deadline <= context.io.now.monotonic)
            || self.commit.is_some_and(|commit| context.io.is_durable(commit));
        if is_due {
            (self.deadline, self.commit) = (None, None);
        } else if let Some(commit) = self.commit {
            context.io.request_step_after(commit);
        }
        is_due
    }
}

impl Member {
    pub fn start(context: &mut Context, group: Group) -> Self {
        let mut member = Self {
            hub: context.hub_id,
            voter: Voter::load(&context.io.store, group.home),
            losses: GroupLosses::load(&context.io.store, group.home),
            log: SessionLog::load(
                &context.io.store,
                group.home,
                context.config.quotas.group_bytes.0,
            ),
            group,
            roles: Roles::default(),
            detector: FailureDetector::default(),
            measurements: Measurements::default(),
            slowness: Slowness::default(),
            proposal: None,
            primary: None,
            leadership: None,
            feed: None,
            subscribers: Vec::new(),
            requests: Requests::default(),
            wakeup: Wakeup { deadline: Some(Instant(0)), commit: None },
            deferred_requests: Vec::new(),
            published_view: None,
            reported_view: None,
            follows_other_primary: false,
        };
        let home = member.group.home;
        if context.has_predecessor_installed(home, member.log.migrated_tag()) {
            member.log.adopt_live_log(&mut context.io.store);
        }
        if !context.is_predecessor_current(home) {
            member.start_catch_up(context);
        }
        member
    }

    pub fn is_in_group(&self) -> bool {
        self.group.contains(self.hub) && !self.group.cosigners.is_empty()
    }

    pub fn is_majority(&self, member_count: usize) -> bool {
        2 * member_count > self.group.cosigners.len() + 1
    }

    pub fn get_status(&self, context: &Context) -> ViewStatus {
        let is_serving = self.get_serving_view().is_some();
        ViewStatus {
            home: self.group.home,
            view: self.voter.votes.installed,
            is_serving,
            has_nodes: self.roles.has_nodes,
            slowness: self.slowness.get_status(context),
            slow_followers: if is_serving { self.list_slow_followers(context) } else { Vec::new() },
            missing_followers: if is_serving { self.list_missing_followers() } else { Vec::new() },
            is_voting: self.voter.is_current(),
            is_trusted: self.log.is_trusted(),
            is_copying: matches!(
                self.feed.as_ref().map(Feed::get_status),
                Some(FeedStatus::Installing)
            ),
            awaited_members: match (self.get_serving_view(), &self.leadership) {
                (Some(_), _) => Vec::new(),
                (None, Some(_)) => self.list_missing_followers(),
                (None, None) => self.requests.list_peers([Purpose::CatchUp, Purpose::Proposal]),
            },
        }
    }

    pub fn change_group(&mut self, context: &mut Context, guard: &mut RollbackGuard, group: Group) {
        (self.group, self.reported_view) = (group, None);
        self.abandon_proposal(context);
        self.deferred_requests.clear();
        if self.get_followed_view().is_none() || !self.is_in_group() {
            self.close_feed(context);
        }
        if !self.voter.is_current() || !self.is_in_group() {
            self.start_catch_up(context);
        }
        if !self.is_in_group() {
            self.end_primary(context);
            self.end_leadership(context);
        }
        if self.group.home == self.hub {
            self.requests.cancel_requests(Purpose::Counter);
            guard.abandon_replication();
        }
        for peer in self.group.members() {
            self.requests.resend_requests(context, &self.group, peer);
        }
        self.wakeup.request_flush();
    }

    pub fn send_request(
        &mut self,
        context: &mut Context,
        purpose: Purpose,
        peers: impl IntoIterator<Item = HubId>,
        request: ViewRequest,
    ) {
        self.requests.send_request(context, &self.group, purpose, peers, &request);
    }

    /// Replaces the open requests of `purpose` with one to each other member.
    pub fn broadcast_request(
        &mut self,
        context: &mut Context,
        purpose: Purpose,
        request: ViewRequest,
    ) {
        self.requests.cancel_requests(purpose);
        self.requests.send_request(context, &self.group, purpose, self.group.members(), &request);
    }

    pub fn handle_connect(&mut self, context: &mut Context, peer: HubId) {
        self.requests.resend_requests(context, &self.group, peer);
        if self.group.contains(peer) || self.proposal.is_some() {
            self.retry_feed(context, peer);
            self.wakeup.request_flush();
        }
    }

    pub fn handle_stall(&mut self, context: &Context, peer: HubId) {
        if self.group.contains(peer) {
            self.detector.record_stall(context, peer);
            self.wakeup.request_flush();
        }
    }

    pub fn handle_disconnect(&mut self, context: &mut Context, peer: HubId) {
        // This requests the next dial.
        self.requests.resend_requests(context, &self.group, peer);
        if self.group.contains(peer) || self.group.previous_cosigners.contains(&peer) {
            self.feed.take_if(|feed| feed.source == peer);
            self.withdraw_vote(context, peer);
            self.wakeup.request_flush();
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        guard: &RollbackGuard,
        inbound: InboundRequest,
    ) {
        // The sender repeats its request once both hubs have the same federation version.
        if inbound.group_version != self.group.version || !self.group.contains(inbound.peer) {
            return;
        }
        if inbound.request == ViewRequest::CatchUp && !self.voter.is_current() {
            let reply = self.serve_catch_up();
            self.send_reply(context, &inbound, reply);
        }
        if let ViewRequest::Measure(survey) = inbound.request {
            self.record_survey_request(context, inbound.peer, survey);
        }
        if !self.try_answer_request(context, guard, &inbound) {
            // A late request on a peer's former link must not replace its repetition on the new one.
            let kind = (inbound.link, std::mem::discriminant(&inbound.request));
            (self.deferred_requests)
                .retain(|other| (other.link, std::mem::discriminant(&other.request)) != kind);
            self.deferred_requests.push(inbound);
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        guard: &mut RollbackGuard,
        peer: HubId,
        request_id: u64,
        reply: ViewReply,
    ) {
        let Some(request) = self.requests.take_request(peer, request_id) else { return };
        if let ViewReply::State(state) = &reply {
            // A proposer's state overtakes its request, which a member with that promise would refuse.
            let is_promise_pending = state.is_leading
                && matches!(
                    request.purpose,
                    Purpose::Announcement | Purpose::Heartbeat | Purpose::Proposal
                );
            let promised_number = if is_promise_pending { 0 } else { state.votes.promised_number };
            self.merge_votes(context, Votes { promised_number, ..state.votes });
            self.raise_min_trusted_number(context, state.min_trusted_number);
        }
        if let ViewReply::Voted { status, .. } = &reply {
            self.raise_min_trusted_number(context, status.min_trusted_number);
        }
        // The other requests can wait for more than the peer's processor and disk.
        if matches!(
            (&request.request, &reply),
            (ViewRequest::Promise { .. }, ViewReply::Voted { .. })
        ) {
            self.detector.record_delay(context, peer, request.sent_at);
        }
        match (request.purpose, reply) {
            (Purpose::CatchUp, ViewReply::State(state)) => {
                self.record_pull(context, request, *state);
            }
            (Purpose::Heartbeat, ViewReply::State(state)) => {
                self.detector.record_heartbeat_delay(context, peer, request.sent_at);
                self.record_heartbeat(context, peer, state.is_leading);
            }
            (Purpose::Counter, ViewReply::Granted) => guard.record_replica(),
            (Purpose::Ping, _) => self.record_echo(context, &request),
            (Purpose::Survey, ViewReply::Measured { delay_ms }) => {
                self.slowness.record_report(delay_ms)
            }
            (Purpose::Proposal, reply) => self.handle_proposal_reply(context, peer, reply),
            (Purpose::Resignation, reply) => {
                self.record_resignation_reply(context, reply == ViewReply::Granted)
            }
            _ => {}
        }
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        guard: &mut RollbackGuard,
    ) {
        if !self.wakeup.take_due_flush(context) {
            return;
        }
        self.report_load(context);
        self.advance_measurement(context);
        for inbound in std::mem::take(&mut self.deferred_requests) {
            if context.links.get_role(inbound.link).is_some()
                && !self.try_answer_request(context, guard, &inbound)
            {
                self.deferred_requests.push(inbound);
            }
        }
        // An answer in this step may have ended the cause of a pre-vote.
        if self.proposal.is_some() {
            self.update_roles(context, witness);
        }
        self.advance_proposal(context, guard);
        self.advance_feed(context);
        self.advance_subscribers(context);
        self.replicate_reports(context, guard);
        if self.voter.is_current() && (guard.is_checked() || self.log.is_trusted()) {
            self.advance_survey(context);
            self.update_roles(context, witness);
        }
        let next_expiry_time = self.log.drop_expired_claims(context);
        if next_expiry_time.is_some_and(|time| self.wakeup.poll_deadline(context, time)) {
            self.wakeup.request_flush();
        }
        self.publish_view(context, witness);
    }

    /// Passes the promise and the installed view to the other components.
    fn publish_view(&mut self, context: &mut Context, witness: &mut Witness) {
        let home = self.group.home;
        witness.record_promise(context, home, self.promised_number(), self.get_leader());
        // The witness's catch-up and certificate need only the promises, so they overlap the log's transfer.
        if self.has_promises() || self.get_serving_view().is_some() {
            let view = GroupView { number: self.promised_number(), primary: self.hub };
            let follows_other_primary = std::mem::take(&mut self.follows_other_primary);
            witness.record_view(context, home, view, follows_other_primary);
        }
        let Some(view @ View { number, primary, .. }) = self.voter.votes.installed else { return };
        // A view that names this hub may be an earlier process's.
        let reported = GroupView { number, primary };
        if (primary != self.hub || self.get_serving_view() == Some(view))
            && self.reported_view.replace(reported) != Some(reported)
            && self.is_in_group()
        {
            witness.record_view(context, home, reported, false);
            context.record_view_report(home, self.hub, reported);
            context.emit(Event::ViewRecorded { home, view: reported });
        }
        if self.published_view.replace(view) != Some(view) {
            context.emit(Event::ViewChanged { home });
        }
    }

    pub fn describe_state(&self) -> ViewReply {
        let (votes, is_current) = (self.voter.votes, self.voter.is_current());
        let GroupLosses { is_restored, min_trusted_number, .. } = self.losses;
        let is_leading = self.is_leading();
        let state = VoterState { votes, is_current, is_leading, is_restored, min_trusted_number };
        ViewReply::State(Box::new(state))
    }

    /// Returns false if the request must wait.
    fn try_answer_request(
        &mut self,
        context: &mut Context,
        guard: &RollbackGuard,
        inbound: &InboundRequest,
    ) -> bool {
        let reply = match self.decide_request(context, guard, inbound) {
            Decision::Defer => return false,
            Decision::Refuse => self.describe_state(),
            Decision::Reply(reply) => reply,
        };
        self.send_reply(context, inbound, reply);
        true
    }

    fn decide_request(
        &mut self,
        context: &mut Context,
        guard: &RollbackGuard,
        inbound: &InboundRequest,
    ) -> Decision {
        let (peer, status) = (inbound.peer, self.describe_voter(context));
        let is_position_known = guard.is_checked() || self.log.is_trusted();
        match inbound.request {
            ViewRequest::CatchUp | ViewRequest::PreVote | ViewRequest::Promise { .. }
                if !self.voter.is_current() =>
            {
                Decision::Defer
            }
            // A removed member never catches up, and its position counts without its vote.
            ViewRequest::ReadPosition { .. } if !self.voter.is_current() && self.is_in_group() => {
                Decision::Defer
            }
            ViewRequest::ReadState => Decision::Reply(self.describe_state()),
            ViewRequest::CatchUp => Decision::Reply(self.serve_catch_up()),
            ViewRequest::StoreCounter(counter) => self.store_counter(context, counter).into(),
            ViewRequest::ConfirmCounter(_) if peer != self.group.home => Decision::Refuse,
            ViewRequest::ConfirmCounter(counter) => {
                self.confirm_counter(context, counter);
                true.into()
            }
            ViewRequest::PreVote => {
                self.decide_pre_vote(context, peer, inbound.received_at, status)
            }
            ViewRequest::Promise { number } if !self.grant_promise(context, number) => {
                Decision::Refuse
            }
            ViewRequest::Promise { .. } => self.describe_vote(status, is_position_known),
            ViewRequest::ReadPosition { number } if !self.raise_promise(context, number) => {
                Decision::Refuse
            }
            ViewRequest::ReadPosition { .. } => {
                self.retry_feed(context, peer);
                let deadline = inbound.received_at + DISK_CHECK_TIMEOUT;
                match is_position_known
                    || (!self.log.has_sole_holder() && self.wakeup.poll_deadline(context, deadline))
                {
                    true => self.describe_vote(status, true),
                    false => Decision::Defer,
                }
            }
            ViewRequest::RepeatVote => true.into(),
            ViewRequest::Announce(view) => {
                self.record_installed_view(context, view);
                self.retry_feed(context, peer);
                (self.promised_number() == view.number).into()
            }
            ViewRequest::ReturnCounter(counter) => {
                self.handle_returned_counter(context, counter);
                true.into()
            }
            ViewRequest::RecordLoss { min_trusted_number } => {
                self.raise_min_trusted_number(context, min_trusted_number);
                true.into()
            }
            ViewRequest::ExtendTimeout { timeout_ms } => {
                if self.get_leader() == Some(peer) {
                    self.detector
                        .record_load_timeout(context, Duration::from_millis(timeout_ms.into()));
                }
                Decision::Reply(ViewReply::Echo)
            }
            ViewRequest::Ping { .. } => Decision::Reply(ViewReply::Echo),
            ViewRequest::Measure(survey) => {
                self.decide_measurement(context, inbound.received_at, survey)
            }
            ViewRequest::Resign => self.accept_resignation(context, peer).into(),
        }
    }

    fn describe_vote(&self, status: VoterStatus, has_position: bool) -> Decision {
        let (accepted, log) = (self.voter.votes.accepted, has_position.then(|| self.log.state()));
        Decision::Reply(ViewReply::Voted { accepted, status, log })
    }

    fn send_reply(&self, context: &mut Context, inbound: &InboundRequest, reply: ViewReply) {
        let frame =
            Frame::from(build_frame(&self.group, inbound.request_id, ViewBody::Reply(reply)));
        match frame.requires_commit() {
            true => context.io.send(inbound.link, frame),
            false => context.io.send_early(inbound.link, EarlyFrame::new(frame)),
        }
    }
}

pub(super) enum Decision {
    Reply(ViewReply),
    Refuse,
    /// The request is decided again in each flush.
    Defer,
}

impl From<bool> for Decision {
    fn from(is_granted: bool) -> Self {
        if is_granted { Self::Reply(ViewReply::Granted) } else { Self::Refuse }
    }
}
