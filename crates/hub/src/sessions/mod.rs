//! Decides which node process is attached to each agent's mailbox (promises P3 and P4).
//!
//! A login passes through three stages, each in batches: [`intake`] verifies its signature and
//! merges its events, [`logins`] decides its verdict, and [`epochs`] has a round write the record
//! before the node may act. While the agent is attached, [`reports`] writes its state versions to the
//! session log, with which [`verdict`] compares the next login. An epoch belongs to a node process,
//! which [`resumes`] it on a new link or at a new primary. A hub serves each group whose primary it
//! is ([`groups`]).
//! docs/protocol/sessions.md gives the rules.

mod counters;
mod deliveries;
mod epochs;
mod grant_requests;
mod groups;
mod idle_logins;
mod intake;
mod limits;
mod link_checks;
mod login_grants;
mod logins;
mod nodes;
mod probes;
mod registrations;
mod reports;
mod resumes;
mod verdict;
mod waiting_mail;

use std::collections::VecDeque;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::session::{CloneKey, LinkBatches, LoginReply};
use zoweave_protocol::wire::{EarlyFrame, SessionFrame, split_into_batches};
use zoweave_protocol::{AgentId, Digest, Epoch, HubId, Instant, InvitationId, Notice, Tip};
use zoweave_runtime::scheduling::FairQueue;
use zoweave_runtime::scheduling::Job;
use zoweave_runtime::{LinkId, Timers};

use self::deliveries::RecentDeliveries;
use self::epochs::{Session, SessionState};
use self::groups::GroupSessions;
use self::intake::PendingLogin;
use self::limits::Limiter;
use self::login_grants::LoginGrants;
use self::nodes::{Admission, NodeLink};
use self::registrations::ListRequest;
use self::resumes::PendingResumes;
use self::waiting_mail::WaitingMail;
use crate::views::Views;
use crate::witness::Witness;
use crate::{Context, Event};

const LOGIN_VERIFICATION: Job = Job("login verification");
const LOGIN_VERDICTS: Job = Job("login verdicts");

#[derive(Default)]
pub struct Sessions {
    admission: Admission,
    nodes: HashMap<LinkId, NodeLink>,
    /// Includes those that have ended with their link or their generation. Use [`Self::get_session`].
    sessions: HashMap<AgentId, Session>,
    /// By home hub.
    groups: HashMap<HubId, GroupSessions>,
    deliveries: RecentDeliveries,
    limiter: Limiter,
    login_grants: LoginGrants,
    /// By invitation, and by whether the login claims an emergency.
    unverified_logins: FairQueue<(InvitationId, bool), PendingLogin>,
    /// Verified logins without a verdict, at most one per link.
    waiting_logins: HashMap<AgentId, Vec<PendingLogin>>,
    /// The agents whose waiting logins may have become decidable.
    due_agents: VecDeque<AgentId>,
    /// The entries of `waiting_logins` below this index may have become decidable too.
    due_index: usize,
    resumes: PendingResumes,
    /// Completed attach rounds whose replies are not yet sent.
    witnessed_attaches: Vec<(Epoch, Notice)>,
    /// For each agent that is about to recover, the link that was told that it may.
    reservations: HashMap<AgentId, (LinkId, Tip)>,
    list_requests: VecDeque<ListRequest>,
    /// The links that get the next probe.
    unprobed_links: HashSet<LinkId>,
    probe_count: u64,
    waiting_mail: WaitingMail,
    sent_counters: counters::SentCounters,
    outgoing: Outgoing,
    timers: Timers<Timer>,
    is_stopping: bool,
}

/// Frame entries that leave at the end of the flush.
#[derive(Default)]
struct Outgoing {
    replies: LinkBatches<LinkId, LoginReply>,
    notices: LinkBatches<LinkId, Notice>,
    clones: LinkBatches<LinkId, (AgentId, Epoch, CloneKey)>,
    detached: LinkBatches<LinkId, (AgentId, Epoch)>,
    waiting_mail: LinkBatches<LinkId, AgentId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    Counters,
    /// Drops the waiting logins of closed links.
    DiscardLogins,
    /// Ends a graceful stop's wait for other members to take over.
    Handover,
    Probe(LinkId),
    Reservation(AgentId),
    /// Ends a graceful stop's wait for the confirmation of the last reports.
    Stop,
}

impl Sessions {
    /// Returns the link on which `agent` may send and receive envelopes.
    pub fn get_attached_link(&self, agent: AgentId) -> Option<LinkId> {
        let session = self.get_session(agent)?;
        (session.state == SessionState::Attached).then_some(session.link)
    }

    pub fn get_home(&self, agent: AgentId) -> Option<HubId> {
        Some(self.get_session(agent)?.home)
    }

    pub fn count_attached_agents(&self) -> usize {
        self.nodes.values().map(|node| node.attached_count).sum()
    }

    /// Returns the group that `link` has joined, and the process that has proved its id there.
    pub fn get_joined_process(&self, link: LinkId) -> Option<(HubId, zoweave_protocol::ProcessId)> {
        self.nodes.get(&link).map(|node| (node.home, node.process_id))
    }

    pub fn count_node_links(&self) -> usize {
        self.nodes.len()
    }

    pub(crate) fn start(context: &mut Context) -> Self {
        context.io.budget.mark_urgent(LOGIN_VERIFICATION);
        context.io.budget.mark_urgent(LOGIN_VERDICTS);
        context.io.budget.mark_urgent(resumes::RESUMING);
        context.io.budget.mark_urgent(reports::CONFIRMATION);
        Self::default()
    }

    pub(crate) fn handle_link_opened(&mut self, link: LinkId, binding: Digest) {
        self.admission.bindings.insert(link, binding);
    }

    pub(crate) fn handle_frame(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
        link: LinkId,
        frame: SessionFrame,
    ) {
        match frame {
            SessionFrame::Join { invitation, process, .. } => {
                let credential = self.admission.check_invitation(context, invitation);
                self.handle_join(context, views, link, credential, process)
            }
            SessionFrame::JoinWithTicket { ticket, process, .. } => {
                let credential = context.check_ticket(&ticket);
                self.handle_join(context, views, link, credential, process)
            }
            SessionFrame::CheckLink { home, process_id } => {
                self.forward_link_check(context, link, home, process_id)
            }
            _ if !self.nodes.contains_key(&link) => context.reject_frame(link, "Session"),
            SessionFrame::Login(logins) => {
                let NodeLink { home, process_id, .. } = self.nodes[&link];
                self.login_grants.close_grant(process_id);
                self.groups[&home].idle_logins.record_logins(logins.len());
                self.enqueue_logins(context, link, logins);
            }
            SessionFrame::Resume(resumes) => self.enqueue_resumes(context, link, resumes),
            SessionFrame::RequestLogins { purpose, login_count } => {
                let NodeLink { home, invitation, .. } = self.nodes[&link];
                let requests = self.groups[&home].get_requests_mut(purpose);
                requests.add_request(invitation, link, login_count as usize)
            }
            SessionFrame::Report { reports, confirmation } => {
                self.handle_reports(context, views, link, reports, confirmation)
            }
            SessionFrame::RefreshNotices(agents) => {
                self.refresh_notices(context, witness, link, agents)
            }
            SessionFrame::ProbeReply { number } => self.handle_probe_reply(context, link, number),
            SessionFrame::SuccessorProof { predecessor, proof } => {
                self.handle_successor_proof(context, witness, link, predecessor, &proof)
            }
            SessionFrame::Counters(counters) => views.handle_returned_counters(context, &counters),
            SessionFrame::Leave => self.handle_leave(context, views, link),
            SessionFrame::ListRegistrations { .. } if self.nodes[&link].home != context.hub_id => {
                context.reject_frame(link, "ListRegistrations")
            }
            SessionFrame::ListRegistrations { owner_tag, after, known_agents } => {
                if let Some(charge) = self.charge_link(context, link, 1) {
                    self.list_requests.push_back(ListRequest {
                        link,
                        owner_tag,
                        after,
                        known_agents,
                        _charge: charge,
                    });
                }
            }
            SessionFrame::Joined
            | SessionFrame::LoginReplies(_)
            | SessionFrame::ConfirmVersions(_)
            | SessionFrame::Notices(_)
            | SessionFrame::Detached(_)
            | SessionFrame::DetachedAll
            | SessionFrame::Probe { .. }
            | SessionFrame::ClonesDetected(_)
            | SessionFrame::MailWaiting(_)
            | SessionFrame::RequestSuccessorProof { .. }
            | SessionFrame::GrantLogins { .. }
            | SessionFrame::Left
            | SessionFrame::View(_)
            | SessionFrame::Registrations { .. } => context.reject_frame(link, "Session"),
        }
    }

    pub(crate) fn handle_event(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
        event: &Event,
    ) {
        match event {
            Event::LinkClosed { link } => self.handle_link_closed(context, *link),
            Event::ViewChanged { home } => self.handle_view_change(context, views, *home),
            Event::PrimaryEnded { home } => self.handle_primary_end(context, *home),
            &Event::BatchConfirmed { home, batch } => {
                self.groups.entry(home).or_default().confirmed_batch = Some(batch);
                self.release_batch_waiters(context, views, home)
            }
            Event::AgentCurrent { home, agent } => {
                self.wake_logins(*agent);
                self.resumes.wake_agent(*agent);
                self.repeat_announcement(context, witness, *home, *agent);
            }
            Event::WitnessCurrent | Event::WitnessResumed { .. } => {
                self.waiting_mail.provisional_processes = HashMap::default();
                self.wake_all_logins()
            }
            Event::NoticesRenewed { home, agents } => {
                agents
                    .iter()
                    .for_each(|agent| self.push_renewed_notice(context, witness, *home, *agent));
            }
            Event::LoginsRequired => self.drop_group_sessions(context, context.hub_id),
            Event::AgentWitnessed { agent, tip, attachment, notice, .. } => {
                self.handle_witnessed_epoch(context, *agent, *attachment, notice.as_ref());
                self.handle_witnessed_tip(*agent, *tip);
            }
            Event::LogExtended { agent, events, .. } => {
                if let (Some(session), Some(event)) = (self.get_session(*agent), events.last())
                    && event.sequence_number() > session.tip.sequence_number
                {
                    self.end_session(*agent);
                }
                self.wake_logins(*agent);
                let new_tip = events.last().map(|event| event.tip());
                if self.reservations.get(agent).is_some_and(|&(_, tip)| Some(tip) != new_tip) {
                    self.end_reservation(*agent);
                }
            }
            Event::DuplicityFound { evidence } => {
                self.end_session(evidence.agent());
                self.wake_logins(evidence.agent());
            }
            Event::MailWaiting { home, agent } => {
                self.announce_mail(context, witness, *home, *agent)
            }
            Event::DeliveryTimedOut { agent } => self.start_link_check(context, *agent),
            Event::StopRequested => self.begin_stop(context),
            _ => {}
        }
    }

    pub(crate) fn flush(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
    ) {
        while let Some(timer) =
            self.timers.pop_due_within_budget(context.io, Job("session timeouts"), 1)
        {
            match timer {
                Timer::DiscardLogins => self.wake_all_logins(),
                Timer::Counters | Timer::Handover | Timer::Stop => {}
                Timer::Probe(link) => context.close_link(link),
                Timer::Reservation(agent) => self.end_reservation(agent),
            }
        }
        self.flush_groups(context, views);
        self.complete_attaches(context, views);
        self.decide_resumes(context, witness, views);
        self.verify_logins(context, witness);
        self.decide_logins(context, witness, views);
        self.answer_list_requests(context, witness);
        self.send_due_announcements(context);
        self.send_probes(context);
        self.send_changed_counters(context, views);
        self.outgoing.send_frames(context);
        self.grant_logins(context, witness);
        self.grant_idle_logins(context, witness);
    }

    pub(crate) fn next_timeout(&self, witness: &Witness) -> Option<Instant> {
        let timeouts = [
            self.compute_next_grant_time(witness),
            self.compute_next_idle_grant_time(witness),
            self.timers.next(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn count_unanswered_logins(&self, witness: &Witness) -> usize {
        self.unverified_logins.len()
            + self.due_agents.len()
            + self.due_index
            + witness.count_proposals()
    }
}

impl Outgoing {
    /// No frame depends on this step's writes: an attach's round is durable already. The reply to
    /// an attach thus precedes the envelopes that the relay sends without waiting for a commit.
    fn send_frames(&mut self, context: &mut Context) {
        fn send_batches<T: serde::Serialize>(
            context: &mut Context,
            batches: &mut LinkBatches<LinkId, T>,
            build_frame: fn(Vec<T>) -> SessionFrame,
        ) {
            for (link, entries) in batches.drain() {
                split_into_batches(entries).for_each(|batch| {
                    context.io.send_early(link, EarlyFrame::new(build_frame(batch)))
                });
            }
        }
        send_batches(context, &mut self.detached, SessionFrame::Detached);
        send_batches(context, &mut self.replies, SessionFrame::LoginReplies);
        send_batches(context, &mut self.notices, SessionFrame::Notices);
        send_batches(context, &mut self.clones, SessionFrame::ClonesDetected);
        send_batches(context, &mut self.waiting_mail, SessionFrame::MailWaiting);
    }
}
