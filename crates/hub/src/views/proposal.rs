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
//! lose its vote. Steps 1 and 4 therefore count only once the same processes have answered again.

use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::view::{ViewReply, ViewRequest};
use zoweave_protocol::{HubId, Instant, View};

use super::member::Member;
use super::requests::Purpose;
use super::rollback_guard::RollbackGuard;
use super::sources::LogSources;
use crate::{Context, Event};

/// A view number is a multiple of this, plus its proposer's index in the group.
const MAX_MEMBER_COUNT: u64 = 16;

pub(super) struct Proposal {
    phase: Phase,
    /// Whether a peer's silence caused the proposal.
    is_suspicion: bool,
    /// The members that have granted this phase's request.
    voters: HashSet<HubId>,
    /// Once `voters` is a majority, those that have yet to answer again.
    unrepeated_voters: Option<HashSet<HubId>>,
    /// The members that have granted any request, from which the backup is chosen.
    responders: HashSet<HubId>,
    last_view: Option<View>,
    /// The start of the timeout. Absent while waiting cannot be shortened by starting over.
    pub progressed_at: Option<Instant>,
}

enum Phase {
    PreVote,
    Promise,
    ReadLog(LogSources),
    InstallLog(View),
    Accept(View),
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

    pub fn is_awaiting_log(&self) -> bool {
        matches!(&self.proposal, Some(Proposal { phase: Phase::ReadLog(sources), .. })
            if sources.is_undecided())
    }

    pub fn set_log_needed(&mut self, is_needed: bool) {
        if let Some(Proposal { phase: Phase::ReadLog(sources), .. }) = &mut self.proposal {
            sources.is_needed = is_needed;
        }
        self.wakeup.request_flush();
    }

    pub fn start_proposal(&mut self, context: &mut Context, is_suspicion: bool) {
        self.proposal = Some(Proposal {
            phase: Phase::PreVote,
            is_suspicion,
            voters: HashSet::default(),
            unrepeated_voters: None,
            responders: HashSet::default(),
            last_view: None,
            progressed_at: None,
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
        if self.proposal.as_ref().is_some_and(|proposal| proposal.voters.contains(&peer))
            && !mutation::is_removed(Rule::VotersAnswerAgain)
        {
            self.abandon_proposal();
        }
    }

    pub fn handle_proposal_reply(&mut self, context: &mut Context, peer: HubId, reply: ViewReply) {
        let Some(proposal) = &mut self.proposal else { return };
        match (reply, &mut proposal.phase, &mut proposal.unrepeated_voters) {
            (ViewReply::Granted, _, Some(voters)) => _ = voters.swap_remove(&peer),
            (ViewReply::Promised { accepted }, Phase::Promise, None) => {
                proposal.last_view = proposal.last_view.max(accepted);
                proposal.voters.insert(peer);
            }
            (ViewReply::LogDescription(description), Phase::ReadLog(sources), _) => {
                sources.add_description(peer, description);
            }
            (ViewReply::Granted, Phase::PreVote | Phase::InstallLog(_) | Phase::Accept(_), _) => {
                proposal.voters.insert(peer);
            }
            _ => {
                proposal.progressed_at.get_or_insert(context.io.now.monotonic);
                return;
            }
        }
        proposal.responders.insert(peer);
    }

    pub fn advance_proposal(&mut self, context: &mut Context, guard: &mut RollbackGuard) {
        let Some(mut proposal) = self.proposal.take() else { return };
        while self.poll_phase(context, &mut proposal) {
            self.requests.cancel_requests(Purpose::Proposal);
            (proposal.voters, proposal.unrepeated_voters) = Default::default();
            proposal.progressed_at = Some(context.io.now.monotonic);
            proposal.phase = match proposal.phase {
                Phase::PreVote => self.request_promises(context, &mut proposal),
                Phase::Promise => {
                    context.emit(Event::ViewChanged { home: self.group.home });
                    Phase::ReadLog(self.request_descriptions(context, proposal.last_view))
                }
                Phase::ReadLog(_) => self.install_log(context, &proposal),
                Phase::InstallLog(view) => {
                    self.accept_view(context, view);
                    self.broadcast_request(context, Purpose::Proposal, ViewRequest::Accept(view));
                    Phase::Accept(view)
                }
                Phase::Accept(view) => {
                    guard.request_counter(context.io.now.monotonic);
                    return self.complete_view_change(context, view);
                }
            };
        }
        let timeout = self.compute_proposal_timeout(&proposal);
        let is_awaiting_log = matches!(&proposal.phase, Phase::ReadLog(log) if log.is_undecided());
        match proposal.progressed_at.filter(|_| !is_awaiting_log) {
            Some(time) if self.wakeup.poll_deadline(context, time + timeout) => {
                if let Phase::InstallLog(view) = proposal.phase {
                    self.roles.failed_backup = Some(view.backup);
                }
                self.proposal = Some(proposal);
                self.roles.proposal_timeout_count += u32::from(self.is_proposing());
                self.abandon_proposal();
            }
            _ => self.proposal = Some(proposal),
        }
    }

    /// Returns whether the phase is complete.
    fn poll_phase(&mut self, context: &mut Context, proposal: &mut Proposal) -> bool {
        let has_majority = self.is_majority(proposal.voters.len() + 1);
        match &mut proposal.phase {
            Phase::PreVote => has_majority,
            Phase::ReadLog(sources) => {
                if sources.is_undecided() {
                    proposal.progressed_at = Some(context.io.now.monotonic);
                }
                self.poll_log_sources(context, sources)
            }
            Phase::InstallLog(_) => !proposal.voters.is_empty(),
            Phase::Promise | Phase::Accept(_) if mutation::is_removed(Rule::VotersAnswerAgain) => {
                has_majority
            }
            Phase::Promise | Phase::Accept(_) => {
                if has_majority && proposal.unrepeated_voters.is_none() {
                    let voters = proposal.unrepeated_voters.insert(proposal.voters.clone()).clone();
                    self.requests.cancel_requests(Purpose::Proposal);
                    self.send_request(context, Purpose::Proposal, voters, ViewRequest::RepeatVote);
                }
                proposal.unrepeated_voters.as_ref().is_some_and(HashSet::is_empty)
            }
        }
    }

    fn request_promises(&mut self, context: &mut Context, proposal: &mut Proposal) -> Phase {
        if proposal.is_suspicion {
            self.record_suspicion(context.io.now.monotonic);
        }
        let index = self.group.members().position(|member| member == self.hub).unwrap_or_default();
        // The clock keeps a number from repeating even if the whole group has lost its votes.
        let round =
            (self.promised_number() / MAX_MEMBER_COUNT + 1).max(context.read_bounded_clock().0);
        let number = round.saturating_mul(MAX_MEMBER_COUNT).saturating_add(index as u64);
        self.raise_promise(context, number);
        proposal.last_view = self.voter.votes.accepted;
        self.broadcast_request(context, Purpose::Proposal, ViewRequest::Promise { number });
        Phase::Promise
    }

    fn install_log(&mut self, context: &mut Context, proposal: &Proposal) -> Phase {
        let (number, group_version) = (self.promised_number(), self.group.version);
        let backup = self.select_backup(context, &proposal.responders, proposal.last_view);
        let view = View { number, primary: self.hub, backup, group_version };
        self.log.set_tag(&mut context.io.store, number, false);
        self.readable_number = number;
        let (installed, fingerprints) = (self.voter.votes.installed, self.log.list_fingerprints());
        let request = ViewRequest::InstallLog { view, installed, fingerprints };
        self.send_request(context, Purpose::Proposal, [backup], request);
        Phase::InstallLog(view)
    }

    fn complete_view_change(&mut self, context: &mut Context, view: View) {
        tracing::info!(home = %self.group.home, view.number, backup = %view.backup, "hub is primary");
        (self.roles.proposal_timeout_count, self.roles.failed_backup) = (0, None);
        self.record_installed_view(context, view);
        self.broadcast_request(context, Purpose::Announcement, ViewRequest::Announce(view));
        self.begin_primary(context, view);
    }

    fn compute_proposal_timeout(&self, proposal: &Proposal) -> Duration {
        match proposal.phase {
            Phase::PreVote => self.compute_heartbeat_interval(),
            _ => self.compute_suspicion_timeout() * (1 + self.roles.proposal_timeout_count),
        }
    }
}
