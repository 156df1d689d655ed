//! A view change, as the member that becomes the primary performs it.
//!
//! 0. A majority agrees to vote. Nothing durable changes, so a member that is cut off, or that
//!    suspects a working primary, disturbs nobody.
//! 1. A majority promises the new number. No lower view can be installed afterwards, and the highest
//!    view that these members have accepted is at least the last installed one.
//! 2. The proposer reads that view's log. A source promises first, so the log can confirm no more.
//! 3. The proposer and its backup install the log under the new number.
//! 4. A majority accepts the view. Only then may the log grow.
//!
//! A member that is restored during a vote can catch up from members that have not voted yet, and so
//! lose its vote. Steps 1 and 4 therefore count only if no voter has served a catch-up between its
//! answer in an earlier step and its vote, or else once the same processes have answered again.

use rand::RngExt;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::view::{ViewReply, ViewRequest, VoterStatus};
use zoweave_protocol::{HubId, Instant, View};

use super::failure_detector::{BUSY_FACTOR, HEARTBEAT_INTERVAL, SUSPICION_TIMEOUTS};
use super::member::Member;
use super::requests::Purpose;
use super::roles::Cause;
use super::rollback_guard::RollbackGuard;
use super::sources::LogSources;
use crate::{Context, Event};

/// A view number is a multiple of this, plus its proposer's index in the group.
pub(super) const MAX_MEMBER_COUNT: u64 = 16;
/// Leaves over 100,000 view changes in the numbers that each version of a group adds.
const MAX_ROUND_STEP: u64 = 1024;

pub(super) struct Proposal {
    phase: Phase,
    pub cause: Cause,
    /// The members that have granted this phase's request.
    voters: HashSet<HubId>,
    /// Those that served no catch-up between their previous answer and their vote.
    unread_voters: HashSet<HubId>,
    /// Once `voters` is a majority, those that have yet to answer again.
    unrepeated_voters: Option<HashSet<HubId>>,
    /// The members that have granted any request, and whether each can store reports.
    responders: HashMap<HubId, bool>,
    /// From each member's latest vote on its open link.
    catch_up_counts: HashMap<HubId, u64>,
    last_view: Option<View>,
    has_refusal: bool,
    /// The start of the timeout.
    pub progressed_at: Instant,
}

enum Phase {
    PreVote,
    Promise,
    ReadLog(LogSources),
    InstallLog(View),
    Accept(View),
}

impl Proposal {
    fn record_vote(&mut self, peer: HubId, status: VoterStatus) {
        self.voters.insert(peer);
        self.responders.insert(peer, status.can_store_reports);
        let previous_count = self.catch_up_counts.insert(peer, status.catch_up_count);
        if previous_count == Some(status.catch_up_count)
            || mutation::is_removed(Rule::CatchUpRequiresRepeatedVote)
        {
            self.unread_voters.insert(peer);
        }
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

    /// Whether a proposal of this member has completed step 1.
    pub fn has_promises(&self) -> bool {
        (self.proposal.as_ref())
            .is_some_and(|open| !matches!(open.phase, Phase::PreVote | Phase::Promise))
    }

    pub fn start_proposal(&mut self, context: &mut Context, cause: Cause) {
        self.proposal = Some(Proposal {
            phase: Phase::PreVote,
            cause,
            unread_voters: HashSet::default(),
            voters: HashSet::default(),
            unrepeated_voters: None,
            responders: HashMap::default(),
            catch_up_counts: HashMap::default(),
            last_view: None,
            has_refusal: false,
            progressed_at: context.io.now.monotonic,
        });
        self.broadcast_request(context, Purpose::Proposal, ViewRequest::PreVote);
    }

    pub fn abandon_proposal(&mut self) {
        if self.is_proposing() {
            self.cancel_copy();
        }
        self.proposal = None;
        self.requests.cancel_requests(Purpose::Proposal);
    }

    /// A link reaches one process, so the next link to `peer` may reach a restored one.
    pub fn withdraw_vote(&mut self, peer: HubId) {
        let Some(proposal) = &mut self.proposal else { return };
        proposal.catch_up_counts.swap_remove(&peer);
        if proposal.voters.contains(&peer) && !mutation::is_removed(Rule::VotersAnswerAgain) {
            self.abandon_proposal();
        }
    }

    pub fn handle_proposal_reply(&mut self, peer: HubId, reply: ViewReply) {
        let Some(proposal) = &mut self.proposal else { return };
        match (reply, &mut proposal.phase, &mut proposal.unrepeated_voters) {
            (ViewReply::PreVoted(status), Phase::PreVote, _) => proposal.record_vote(peer, status),
            (ViewReply::Voted { accepted, status }, Phase::Promise | Phase::Accept(_), _) => {
                proposal.last_view = proposal.last_view.max(accepted);
                proposal.record_vote(peer, status);
            }
            (ViewReply::Granted, _, Some(voters)) => _ = voters.swap_remove(&peer),
            (ViewReply::LogDescription(description), Phase::ReadLog(sources), _) => {
                sources.add_description(peer, description);
                proposal.responders.entry(peer).or_insert(true);
            }
            (ViewReply::Granted, Phase::InstallLog(_), _) => _ = proposal.voters.insert(peer),
            _ => proposal.has_refusal = true,
        }
    }

    pub fn advance_proposal(&mut self, context: &mut Context, guard: &mut RollbackGuard) {
        let Some(mut proposal) = self.proposal.take() else { return };
        while self.poll_phase(context, &mut proposal) {
            self.requests.cancel_requests(Purpose::Proposal);
            (proposal.voters, proposal.unread_voters, proposal.unrepeated_voters) =
                Default::default();
            (proposal.progressed_at, proposal.has_refusal) = (context.io.now.monotonic, false);
            proposal.phase = match proposal.phase {
                Phase::PreVote => self.request_promises(context, &mut proposal),
                Phase::Promise => {
                    context.emit(Event::ViewChanged { home: self.group.home });
                    Phase::ReadLog(self.request_descriptions(context, proposal.last_view))
                }
                Phase::ReadLog(ref sources) => {
                    self.install_log(context, &proposal, sources.missing_view)
                }
                Phase::InstallLog(view) => {
                    self.accept_view(context, view);
                    self.broadcast_request(context, Purpose::Proposal, ViewRequest::Accept(view));
                    Phase::Accept(view)
                }
                Phase::Accept(view) => {
                    guard.request_counter();
                    return self.complete_view_change(context, view);
                }
            };
        }
        let has_timed_out = self.poll_phase_timeout(context, &proposal);
        if let (true, Phase::InstallLog(view)) = (has_timed_out, &proposal.phase) {
            self.roles.failed_backup = Some(view.backup);
            // It may be the only candidate, and then gets more time.
            self.detector.record_delay(context, view.backup, proposal.progressed_at);
        }
        self.proposal = Some(proposal);
        if has_timed_out {
            self.abandon_proposal();
        }
    }

    /// Returns whether the proposal must start over.
    fn poll_phase_timeout(&mut self, context: &Context, proposal: &Proposal) -> bool {
        let start = proposal.progressed_at;
        let mut awaited_members =
            self.requests.list_peers([Purpose::Proposal, Purpose::Copy]).into_iter();
        let is_stuck = match &proposal.phase {
            Phase::PreVote => proposal.has_refusal,
            Phase::ReadLog(sources) if sources.is_undecided() => false,
            Phase::ReadLog(_) | Phase::InstallLog(_) => {
                awaited_members.all(|member| self.poll_peer(context, member, Some(start)).is_some())
            }
            // Starting over can overcome a refusal, but finds no faster voter.
            Phase::Promise | Phase::Accept(_) => {
                awaited_members.all(|member| {
                    !context.links.is_responsive(member)
                        && (proposal.has_refusal
                            || self.poll_peer(context, member, Some(start)).is_some())
                }) || proposal
                    .unrepeated_voters
                    .iter()
                    .flatten()
                    .any(|&voter| self.poll_peer(context, voter, Some(start)).is_some())
                    || self
                        .wakeup
                        .poll_deadline(context, start + *SUSPICION_TIMEOUTS.end() * BUSY_FACTOR)
            }
        };
        is_stuck && self.wakeup.poll_deadline(context, start + HEARTBEAT_INTERVAL)
    }

    /// Returns whether the phase is complete.
    fn poll_phase(&mut self, context: &mut Context, proposal: &mut Proposal) -> bool {
        let has_majority = self.is_majority(proposal.voters.len() + 1);
        match &mut proposal.phase {
            Phase::PreVote => {
                has_majority
                    && (proposal.cause != Cause::SilentPeer || self.poll_leader_timeout(context))
            }
            Phase::ReadLog(sources) => {
                if sources.is_undecided() {
                    proposal.progressed_at = context.io.now.monotonic;
                }
                self.poll_log_sources(context, sources)
            }
            Phase::InstallLog(_) => !proposal.voters.is_empty(),
            Phase::Promise | Phase::Accept(_) if mutation::is_removed(Rule::VotersAnswerAgain) => {
                has_majority
            }
            Phase::Promise | Phase::Accept(_)
                if self.is_majority(proposal.unread_voters.len() + 1) =>
            {
                true
            }
            Phase::Promise | Phase::Accept(_) => {
                if has_majority && proposal.unrepeated_voters.is_none() {
                    let voters = proposal.unrepeated_voters.insert(proposal.voters.clone()).clone();
                    self.send_request(context, Purpose::Proposal, voters, ViewRequest::RepeatVote);
                }
                proposal.unrepeated_voters.as_ref().is_some_and(HashSet::is_empty)
            }
        }
    }

    fn request_promises(&mut self, context: &mut Context, proposal: &mut Proposal) -> Phase {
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
            return Phase::PreVote;
        }
        proposal.last_view = self.voter.votes.accepted;
        self.broadcast_request(context, Purpose::Proposal, ViewRequest::Promise { number });
        Phase::Promise
    }

    fn install_log(
        &mut self,
        context: &mut Context,
        proposal: &Proposal,
        missing_view: Option<View>,
    ) -> Phase {
        let (number, group_version) = (self.promised_number(), self.group.version);
        let backup = self.select_backup(context, &proposal.responders, proposal.last_view);
        let view = View { number, primary: self.hub, backup, group_version };
        self.log.install_as_primary(&mut context.io.store, number, missing_view);
        self.readable_number = number;
        let (installed, fingerprints) = (self.voter.votes.installed, self.log.list_fingerprints());
        let request = ViewRequest::InstallLog { view, installed, fingerprints, missing_view };
        self.send_request(context, Purpose::Proposal, [backup], request);
        Phase::InstallLog(view)
    }

    fn complete_view_change(&mut self, context: &mut Context, view: View) {
        tracing::info!(home = %self.group.home, view.number, backup = %view.backup, "hub is primary");
        self.roles.failed_backup = None;
        self.record_installed_view(context, view);
        self.broadcast_request(context, Purpose::Announcement, ViewRequest::Announce(view));
        self.begin_primary(context, view);
    }
}
