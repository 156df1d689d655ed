//! A view change, as the member that becomes the primary performs it.
//!
//! 0. A majority agrees to vote. Nothing durable changes, so a member that is cut off, or that
//!    suspects a working primary, disturbs nobody.
//! 1. A majority promises the new number. No lower view can confirm anything afterwards.
//! 2. The proposer selects a log by the members' [positions](super::positions), and reads it.
//! 3. A majority installs that log under the new number. Only then may it grow.
//!
//! A member that is restored during a vote can catch up from members that have not voted yet, and so
//! lose its vote. Step 1 therefore counts only if no voter has served a catch-up between its pre-vote and
//! its promise, or else once the same processes have answered again.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::feed::{LogState, Position};
use zoweave_protocol::wire::view::{Trust, ViewReply, ViewRequest, VoterStatus};
use zoweave_protocol::{HubId, Instant, View};

use super::failure_detector::{BUSY_FACTOR, SUSPICION_TIMEOUTS, get_round_trip};
use super::feed::{Feed, FeedStatus};
use super::member::Member;
use super::positions::{Answer, LogOrigin, Survey, is_read_quorum};
use super::requests::Purpose;
use super::roles::Cause;
use super::rollback_guard::RollbackGuard;
use crate::{Context, Event};

pub(super) const MAX_MEMBER_COUNT: u64 = View::NUMBER_STEP;
/// Leaves over 100,000 view changes in the numbers that each version of a group adds.
const MAX_ROUND_STEP: u64 = 1024;
/// The least time from the start of a step to the next attempt.
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(super) struct Proposal {
    phase: Phase,
    pub cause: Cause,
    /// The members that have granted step 0 or 1, whichever is in progress.
    voters: HashSet<HubId>,
    /// Those that served no catch-up between their previous answer and their vote.
    unread_voters: HashSet<HubId>,
    /// Once `voters` is a majority: that majority, and whether each has answered again.
    repeated_voters: Option<HashMap<HubId, bool>>,
    /// From each member's latest answer on its open link.
    statuses: HashMap<HubId, VoterStatus>,
    positions: HashMap<HubId, Answer>,
    last_view: Option<View>,
    has_refusal: bool,
    /// The start of the timeout.
    progressed_at: Instant,
}

enum Phase {
    PreVote,
    Promise,
    ReadPositions,
    /// The sources that remain.
    ReadLog(VecDeque<(HubId, LogState)>),
    ClearLog,
    Install(View),
}

impl Proposal {
    fn record_vote(&mut self, peer: HubId, status: VoterStatus) {
        self.voters.insert(peer);
        let previous_count = self.statuses.insert(peer, status).map(|status| status.catch_up_count);
        if previous_count == Some(status.catch_up_count)
            || mutation::is_removed(Rule::CatchUpRequiresRepeatedVote)
        {
            self.unread_voters.insert(peer);
        }
    }

    fn list_unrepeated_voters(&self) -> impl Iterator<Item = HubId> {
        let voters = self.repeated_voters.iter().flatten();
        voters.filter(|(_, has_repeated)| !**has_repeated).map(|(&voter, _)| voter)
    }
}

impl Member {
    /// Returns the proposer of the promised number.
    pub fn get_leader(&self) -> Option<HubId> {
        let number = self.promised_number();
        match self.voter.votes.accepted {
            Some(view) if view.number == number => Some(view.primary),
            _ if number == 0 => None,
            _ => self.group.members().nth((number % MAX_MEMBER_COUNT) as usize),
        }
        .filter(|&leader| self.group.contains(leader))
    }

    /// Whether a proposal of this member has a number.
    pub fn is_proposing(&self) -> bool {
        self.proposal.as_ref().is_some_and(|proposal| !matches!(proposal.phase, Phase::PreVote))
    }

    /// Whether a proposal of this member has a majority's promises, and knows the last view.
    pub fn has_promises(&self) -> bool {
        self.proposal.as_ref().is_some_and(|open| {
            !matches!(open.phase, Phase::PreVote | Phase::Promise | Phase::ReadPositions)
        })
    }

    /// Returns the member whose log this proposer reads, and the state that it has reported.
    pub fn get_awaited_source(&self) -> Option<(HubId, LogState)> {
        let Phase::ReadLog(sources) = &self.proposal.as_ref()?.phase else { return None };
        sources.front().copied()
    }

    pub fn start_proposal(&mut self, context: &mut Context, cause: Cause) {
        self.proposal = Some(Proposal {
            phase: Phase::PreVote,
            cause,
            voters: HashSet::default(),
            unread_voters: HashSet::default(),
            repeated_voters: None,
            statuses: HashMap::default(),
            positions: HashMap::default(),
            last_view: None,
            has_refusal: false,
            progressed_at: context.io.now.monotonic,
        });
        self.broadcast_request(context, Purpose::Proposal, ViewRequest::PreVote);
    }

    pub fn abandon_proposal(&mut self, context: &mut Context) {
        if self.is_proposing() {
            self.close_feed(context);
            self.end_leadership(context);
        }
        self.proposal = None;
        self.requests.cancel_requests(Purpose::Proposal);
    }

    pub fn record_proposal_progress(&mut self, context: &Context) {
        if self.has_promises()
            && let Some(proposal) = &mut self.proposal
        {
            proposal.progressed_at = context.io.now.monotonic;
        }
    }

    /// A link reaches one process, so the next link to `peer` may reach a restored one.
    pub fn withdraw_vote(&mut self, context: &mut Context, peer: HubId) {
        let Some(proposal) = &mut self.proposal else { return };
        proposal.statuses.swap_remove(&peer);
        proposal.positions.swap_remove(&peer);
        let is_needed = match &proposal.phase {
            Phase::PreVote | Phase::Promise => {
                proposal.voters.contains(&peer) && !mutation::is_removed(Rule::VotersAnswerAgain)
            }
            Phase::ReadLog(sources) => sources.iter().any(|(source, _)| *source == peer),
            Phase::ReadPositions | Phase::ClearLog | Phase::Install(_) => false,
        };
        if is_needed {
            self.abandon_proposal(context);
        }
    }

    pub fn handle_proposal_reply(&mut self, context: &Context, peer: HubId, reply: ViewReply) {
        let number = self.promised_number();
        let Some(proposal) = &mut self.proposal else { return };
        match (reply, &proposal.phase, &mut proposal.repeated_voters) {
            (ViewReply::PreVoted(status), Phase::PreVote, _) => proposal.record_vote(peer, status),
            (
                ViewReply::Voted { accepted, status, log },
                Phase::Promise | Phase::ReadPositions,
                _,
            ) => {
                proposal.last_view = proposal.last_view.max(accepted);
                proposal.record_vote(peer, status);
                // Only a forged tag is that high. A log that took it would outrank every later view's.
                let log = log.filter(|state| state.position.tag < number);
                let (trust, round_trip) = (status.trust, get_round_trip(context, peer));
                proposal
                    .positions
                    .extend(log.map(|state| (peer, Answer { state, trust, round_trip })));
            }
            (ViewReply::Granted, _, Some(voters)) => _ = voters.insert(peer, true),
            _ => proposal.has_refusal = true,
        }
    }

    pub fn advance_proposal(&mut self, context: &mut Context, guard: &mut RollbackGuard) {
        let Some(mut proposal) = self.proposal.take() else { return };
        loop {
            let next_phase = match proposal.phase {
                Phase::PreVote if !self.poll_pre_votes(context, &proposal) => break,
                Phase::PreVote => {
                    self.requests.cancel_requests(Purpose::Proposal);
                    (proposal.voters, proposal.unread_voters) = Default::default();
                    let Some(phase) = self.request_promises(context, &mut proposal) else { break };
                    phase
                }
                Phase::Promise => {
                    if !self.poll_promises(context, &mut proposal) {
                        break;
                    }
                    self.requests.cancel_requests(Purpose::Proposal);
                    proposal.repeated_voters = None;
                    Phase::ReadPositions
                }
                Phase::ReadPositions => {
                    let Some(origin) = self.poll_positions(context, &mut proposal) else { break };
                    self.requests.cancel_requests(Purpose::Proposal);
                    self.adopt_origin(context, origin, proposal.last_view)
                }
                Phase::ReadLog(ref mut sources) if !sources.is_empty() => {
                    match self.feed.as_ref().map(Feed::get_status) {
                        None => self.open_feed(context, sources[0].0),
                        Some(FeedStatus::Installed) => {
                            sources.pop_front();
                            self.close_feed(context);
                            continue;
                        }
                        Some(FeedStatus::Closed) => proposal.has_refusal = true,
                        Some(FeedStatus::Opening | FeedStatus::Installing) => {}
                    }
                    break;
                }
                Phase::ClearLog if !self.log.clear(context.io) => {
                    self.wakeup.request_flush();
                    break;
                }
                Phase::ReadLog(_) | Phase::ClearLog => {
                    let (number, group_version) = (self.promised_number(), self.group.version);
                    let backup =
                        self.select_backup(context, &proposal.statuses, proposal.last_view);
                    let view = View { number, primary: self.hub, backup, group_version };
                    self.begin_leadership(context, view);
                    Phase::Install(view)
                }
                Phase::Install(_) if !self.poll_view_start(context) => break,
                Phase::Install(view) => {
                    guard.request_counter();
                    return self.complete_view_change(context, view);
                }
            };
            proposal.phase = next_phase;
            (proposal.progressed_at, proposal.has_refusal) = (context.io.now.monotonic, false);
        }
        let has_timed_out = self.poll_phase_timeout(context, &proposal);
        self.proposal = Some(proposal);
        if has_timed_out {
            self.abandon_proposal(context);
        }
    }

    /// Returns whether the proposal must start over.
    fn poll_phase_timeout(&mut self, context: &Context, proposal: &Proposal) -> bool {
        let start = proposal.progressed_at;
        let final_deadline = start + *SUSPICION_TIMEOUTS.end() * BUSY_FACTOR;
        let is_stuck = match &proposal.phase {
            // An untrusted voter may have installed the leader's view since its answer.
            Phase::PreVote => {
                proposal.has_refusal
                    || (self.is_majority(proposal.voters.len() + 1)
                        && !self.has_trusted_voters(proposal)
                        && self
                            .wakeup
                            .poll_deadline(context, start + self.compute_pre_vote_timeout(context)))
            }
            // Starting over can overcome a refusal, but finds no faster voter.
            Phase::Promise => {
                self.requests.list_peers([Purpose::Proposal]).into_iter().all(|member| {
                    !context.links.is_responsive(member)
                        && (proposal.has_refusal
                            || self.poll_peer(context, member, Some(start)).is_some())
                }) || (proposal.list_unrepeated_voters())
                    .any(|voter| self.poll_peer(context, voter, Some(start)).is_some())
                    || self.wakeup.poll_deadline(context, final_deadline)
            }
            Phase::ReadLog(sources) => {
                proposal.has_refusal || self.poll_peer(context, sources[0].0, Some(start)).is_some()
            }
            Phase::ReadPositions | Phase::Install(_) => {
                proposal.has_refusal || self.wakeup.poll_deadline(context, final_deadline)
            }
            Phase::ClearLog => false,
        };
        is_stuck && self.wakeup.poll_deadline(context, start + RETRY_DELAY)
    }

    /// Starting over discards the replies in transit, so the timeout covers each awaited member's round trip.
    fn compute_pre_vote_timeout(&self, context: &Context) -> Duration {
        let awaited_members = self.requests.list_peers([Purpose::Proposal]).into_iter();
        let round_trip = awaited_members.map(|hub| get_round_trip(context, hub)).max();
        (4 * round_trip.unwrap_or_default())
            .clamp(*SUSPICION_TIMEOUTS.start(), *SUSPICION_TIMEOUTS.end())
    }

    fn poll_pre_votes(&mut self, context: &mut Context, proposal: &Proposal) -> bool {
        self.is_majority(proposal.voters.len() + 1)
            && self.has_trusted_voters(proposal)
            && (proposal.cause != Cause::SilentPeer || self.poll_leader_timeout(context))
    }

    /// Whether step 2 can succeed. Otherwise the promises would only stop the members' installs.
    fn has_trusted_voters(&self, proposal: &Proposal) -> bool {
        let trusts = proposal.statuses.values().map(|status| status.trust);
        let trusts = trusts.chain([self.log.get_trust()]);
        trusts.clone().any(|trust| trust == Trust::Inherited)
            || is_read_quorum(self.group.members().count(), trusts)
    }

    /// Returns whether step 1 is complete, and then keeps only the positions that count.
    fn poll_promises(&mut self, context: &mut Context, proposal: &mut Proposal) -> bool {
        if !self.is_majority(proposal.voters.len() + 1) {
            return false;
        }
        if self.is_majority(proposal.unread_voters.len() + 1)
            || mutation::is_removed(Rule::VotersAnswerAgain)
        {
            return true;
        }
        if proposal.repeated_voters.is_none() {
            let voters = proposal.voters.clone();
            proposal.repeated_voters = Some(voters.iter().map(|&voter| (voter, false)).collect());
            self.send_request(context, Purpose::Proposal, voters, ViewRequest::RepeatVote);
        }
        let is_complete = proposal.list_unrepeated_voters().next().is_none();
        if let Some(voters) = proposal.repeated_voters.as_ref().filter(|_| is_complete) {
            // Another voter may have lost its promise before the majority had it.
            proposal.positions.retain(|hub, _| voters.contains_key(hub));
        }
        is_complete
    }

    /// Asks the other members for their positions while those at hand do not suffice.
    fn poll_positions(
        &mut self,
        context: &mut Context,
        proposal: &mut Proposal,
    ) -> Option<LogOrigin> {
        let (state, trust) = (self.log.state(), self.log.get_trust());
        proposal
            .positions
            .insert(self.hub, Answer { state, trust, round_trip: Default::default() });
        let (members, former_members) =
            (Vec::from_iter(self.group.members()), self.list_former_members());
        let mut awaited_members = members.clone();
        awaited_members
            .extend(former_members.iter().flatten().filter(|hub| !members.contains(hub)));
        awaited_members.retain(|hub| !proposal.positions.contains_key(hub));
        let mut absent_members = awaited_members.clone();
        absent_members.retain(|&hub| self.poll_absence(context, hub, proposal.progressed_at));
        let installed_number = self.voter.votes.installed.map_or(0, |view| view.number);
        let survey = Survey {
            proposer: self.hub,
            answers: &proposal.positions,
            members: &members,
            former_members: former_members.as_deref(),
            absent_members: &absent_members,
            last_view: proposal.last_view,
            min_tag: installed_number.max(self.losses.min_trusted_number),
        };
        let origin = survey.select_origin();
        if origin.is_none() && !proposal.has_refusal {
            let asked_members = self.requests.list_peers([Purpose::Proposal]);
            awaited_members.retain(|hub| !asked_members.contains(hub));
            let request = ViewRequest::ReadPosition { number: self.promised_number() };
            self.send_request(context, Purpose::Proposal, awaited_members, request);
        }
        origin
    }

    /// Returns the members before the group's last change, unless a view is known to have started since.
    fn list_former_members(&self) -> Option<Vec<HubId>> {
        let is_settled =
            self.voter.votes.installed.is_some_and(|view| view.group_version == self.group.version);
        let cosigners = &self.group.previous_cosigners;
        (!is_settled && !cosigners.is_empty() && !mutation::is_removed(Rule::FormerGroupIsRead))
            .then(|| cosigners.iter().copied().chain([self.group.home]).collect())
    }

    /// Sessions continue only if the new log has every report that this process accepted from them.
    fn adopt_origin(
        &mut self,
        context: &mut Context,
        origin: LogOrigin,
        last_view: Option<View>,
    ) -> Phase {
        // After restores of a majority, a view of this hub's former process can exceed its current one.
        let is_own_view = |view: View| {
            view.primary == self.hub
                && (self.primary.is_none() || view.number <= self.log.position().tag)
        };
        let keeps_log = origin == LogOrigin::Sources(Vec::new());
        if !last_view.is_none_or(is_own_view) || (self.primary.is_some() && !keeps_log) {
            self.follows_other_primary = true;
            self.end_primary(context);
        }
        context.emit(Event::ViewChanged { home: self.group.home });
        let LogOrigin::Sources(sources) = origin else {
            if last_view.is_some() {
                let home = self.group.home;
                tracing::warn!(%home, "no majority has the session log; nodes will report theirs again");
            }
            let state = LogState { position: Position::default(), is_dirty: true };
            self.log.set_state(&mut context.io.store, state);
            return Phase::ClearLog;
        };
        Phase::ReadLog(sources.into())
    }

    fn request_promises(
        &mut self,
        context: &mut Context,
        proposal: &mut Proposal,
    ) -> Option<Phase> {
        tracing::info!(home = %self.group.home, cause = ?proposal.cause, "changing the view");
        let index = self.group.members().position(|member| member == self.hub).unwrap_or_default();
        // The clock keeps a number from repeating even if the whole group has lost its votes. While the
        // promise is ahead of the clock, a random step makes that unlikely.
        let known_number = self.promised_number().max(self.losses.min_trusted_number);
        let (promised_round, clock) =
            (known_number / MAX_MEMBER_COUNT, context.read_bounded_clock().0);
        let max_step = promised_round.saturating_sub(clock).clamp(1, MAX_ROUND_STEP);
        let round = clock.max(promised_round + context.io.rng.random_range(1..=max_step));
        let number = round.saturating_mul(MAX_MEMBER_COUNT).saturating_add(index as u64);
        if !self.raise_promise(context, number) {
            // The number exceeds the limit, which has risen by the next attempt.
            proposal.has_refusal = true;
            return None;
        }
        proposal.last_view = self.voter.votes.accepted;
        self.broadcast_request(context, Purpose::Proposal, ViewRequest::Promise { number });
        Some(Phase::Promise)
    }

    fn complete_view_change(&mut self, context: &mut Context, view: View) {
        tracing::info!(home = %self.group.home, view.number, backup = %view.backup, "hub is primary");
        self.record_installed_view(context, view);
        self.broadcast_request(context, Purpose::Announcement, ViewRequest::Announce(view));
        self.begin_primary(view);
    }
}
