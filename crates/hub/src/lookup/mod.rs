//! Answers key queries and takes shown events, from anyone. docs/protocol/lookup.md specifies the
//! rules.
//!
//! Answers do not wait for the disk: events and evidence verify by themselves, and the witness hands
//! out a notice only after its round is durable. A query never writes, so unknown identifiers cost
//! a bounded number of reads and leave nothing behind.

mod answer_cache;
mod forwarder;
mod later_tips;
mod limiter;
mod popular_agents;
mod queries;
mod submissions;

use std::collections::BTreeSet;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::group::GroupView;
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, LookupFrame, MAX_PAGE_LENGTH, MAX_POPULAR_BATCH_LENGTH, MAX_QUERY_COUNT,
};
use zoweave_protocol::wire::{EarlyFrame, LinkError, is_relayable, split_into_batches};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::FairQueue;

use self::answer_cache::AnswerCache;
use self::forwarder::Forwarder;
use self::later_tips::LaterTips;
pub(crate) use self::limiter::Limiter;
pub(crate) use self::limiter::UNAUTHENTICATED_RATE;
use self::popular_agents::PopularAgents;
pub(crate) use self::queries::build_retained_answer;
use self::queries::{HeldQueries, Request};
use crate::broadcast::Broadcast;
use crate::limits::Requester;
use crate::links::LinkRole;
use crate::witness::{Witness, read_registrations};
use crate::{Context, Event};

#[derive(Default)]
pub(crate) struct Lookup {
    forwarder: Forwarder,
    /// The queries for first contacts that exceed their share of a step, each with its deadline.
    waiting_queries: FairQueue<Option<Requester>, (Instant, Request)>,
    held_queries: HeldQueries,
    popular_agents: PopularAgents,
    answer_cache: AnswerCache,
    pub limiter: Limiter,
    pub later_tips: LaterTips,
    queued_answers: HashMap<LinkId, Vec<Answer>>,
    /// For each group of this hub, by its home hub: the installed view, and the links that watch it.
    view_watchers: HashMap<HubId, (Option<GroupView>, BTreeSet<LinkId>)>,
}

impl Lookup {
    pub fn start(context: &mut Context) -> Self {
        context.io.budget.mark_urgent(queries::ANSWERING);
        Self::default()
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        broadcast: &mut Broadcast,
        link: LinkId,
        frame: LookupFrame,
    ) {
        let Some(role) = context.links.get_role(link) else { return };
        if let Err(error) = check_request_size(&frame) {
            return context.reject_link(link, error);
        }
        match (role, frame) {
            (LinkRole::OutboundHub(hub), LookupFrame::Answer(answers)) => {
                for answer in answers.into_iter().filter(is_relayable) {
                    self.relay_answer(context, broadcast, hub, answer);
                }
            }
            (LinkRole::OutboundHub(hub), LookupFrame::SubmissionResults(results)) => {
                for result in results.into_iter().filter(is_relayable) {
                    self.relay_result(context, hub, result);
                }
            }
            (LinkRole::OutboundHub(hub), LookupFrame::View { home, view }) => {
                context.record_view_report(home, hub, view);
            }
            (LinkRole::OutboundHub(hub), LookupFrame::PopularAgents(agents)) => {
                self.answer_cache.insert_agents(context, hub, agents);
            }
            (LinkRole::OutboundHub(hub), LookupFrame::WithdrawAgents(agents)) => {
                self.answer_cache.remove_agents(hub, &agents);
            }
            (LinkRole::OutboundHub(_), _)
            | (
                _,
                LookupFrame::Answer(_)
                | LookupFrame::SubmissionResults(_)
                | LookupFrame::Registrations { .. }
                | LookupFrame::RequestEvents { .. }
                | LookupFrame::View { .. }
                | LookupFrame::PopularAgents(_)
                | LookupFrame::WithdrawAgents(_),
            ) => {
                context.reject_frame(link, "Lookup");
            }
            (_, LookupFrame::WatchView { home }) => {
                if context.is_member_of(home)
                    && let (view, links) = self.view_watchers.entry(home).or_default()
                    && links.insert(link)
                    && let Some(view) = *view
                {
                    context.io.send_early(link, EarlyFrame::new(LookupFrame::View { home, view }));
                }
            }
            (_, LookupFrame::Query(queries)) => {
                self.handle_queries(context, witness, broadcast, link, queries);
            }
            (_, LookupFrame::ListRegistrations { home, owner_tag, after, known_agents }) => {
                // A removed group has no member to catch up from.
                let is_complete =
                    witness.has_caught_up(home) || context.federation.get_hub(home).is_none();
                let page =
                    (is_complete && self.limiter.admit_request(context, link, 1)).then(|| {
                        let (page, read_count) = read_registrations(
                            &context.io.store,
                            (home, owner_tag),
                            after,
                            known_agents,
                        );
                        self.limiter.charge_tokens(context, link, read_count as u64);
                        page
                    });
                let answer = LookupFrame::Registrations { home, owner_tag, page };
                context.io.send_early(link, EarlyFrame::new(answer));
            }
            (_, LookupFrame::SubmitEvents(submissions)) => {
                self.handle_submissions(context, witness, link, submissions);
            }
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match event {
            Event::NoticesLoaded | Event::WitnessCurrent | Event::WitnessResumed { .. } => {
                self.held_queries.mark_all_changed()
            }
            Event::AgentCurrent { agent, .. } | Event::AgentWitnessed { agent, .. } => {
                self.held_queries.mark_changed(*agent);
            }
            &Event::LogExtended { agent, .. } => self.record_changed_log(agent),
            Event::DuplicityFound { evidence } => self.record_changed_log(evidence.agent()),
            Event::LoginsRequired | Event::FederationChanged => self.popular_agents.withdraw_all(),
            Event::NoticesRenewed { agents, .. } => {
                agents.iter().for_each(|agent| self.held_queries.mark_changed(*agent));
            }
            &Event::TipChecked { agent, tip, check_number } => {
                self.held_queries.record_tip_check(agent, tip, check_number);
            }
            &Event::ViewRecorded { home, view } => {
                self.held_queries.mark_all_changed();
                let (installed, links) = self.view_watchers.entry(home).or_default();
                // These hubs would otherwise notice the change, and then take a round trip to ask.
                if installed.replace(view).map_or(home, |former| former.primary) != view.primary {
                    links.extend(context.links.list_links().into_iter().filter_map(
                        |(link, role)| matches!(role, LinkRole::InboundHub(_)).then_some(link),
                    ));
                }
                for &link in &*links {
                    context.io.send_early(link, EarlyFrame::new(LookupFrame::View { home, view }));
                }
            }
            &Event::PrimaryChanged { home } => {
                self.answer_cache.remove_hub(home);
                self.forwarder.rerouted_groups.push(home);
            }
            &Event::PeerDisconnected { hub } => {
                self.answer_cache.remove_hub(hub);
                context.discard_view_reports(hub);
                self.forwarder.handle_disconnect(context, hub);
            }
            Event::LinkClosed { link } => {
                self.limiter.remove_link(*link);
                self.popular_agents.remove_link(*link);
                self.view_watchers.values_mut().for_each(|(_, links)| _ = links.remove(link));
            }
            _ => {}
        }
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        broadcast: &mut Broadcast,
    ) {
        for (link, query) in self.take_rerouted_queries() {
            self.handle_queries(context, witness, broadcast, link, vec![query]);
        }
        self.route_waiting_queries(context, witness, broadcast);
        self.review_held_queries(context, witness);
        self.later_tips.flush(context, witness);
        self.fail_expired_forwards(context, broadcast);
        self.forwarder.send_queries(context);
        for (link, answers) in self.queued_answers.drain(..) {
            for batch in split_into_batches(answers) {
                context.io.send_early(link, EarlyFrame::new(LookupFrame::Answer(batch)));
            }
        }
        self.popular_agents.flush(context, witness);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        if !self.waiting_queries.is_empty() {
            return Some(Instant::default());
        }
        self.held_queries.next_timeout().into_iter().chain(self.forwarder.next_timeout()).min()
    }

    fn record_changed_log(&mut self, agent: AgentId) {
        self.held_queries.mark_changed(agent);
        self.popular_agents.withdraw_agent(agent);
    }

    fn queue_answer(&mut self, context: &Context, link: LinkId, answer: Answer) {
        self.limiter.charge_reply(context, link, &answer);
        self.queued_answers.entry(link).or_default().push(answer);
    }

    fn queue_status(&mut self, context: &Context, link: LinkId, tag: u64, status: AnswerStatus) {
        self.queue_answer(context, link, Answer::from_status(tag, status));
    }
}

fn check_request_size(frame: &LookupFrame) -> Result<(), LinkError> {
    match frame {
        LookupFrame::Query(queries) => {
            LinkError::check_limit("queries", queries.len(), MAX_QUERY_COUNT)
        }
        LookupFrame::PopularAgents(agents) => {
            LinkError::check_limit("popular agents", agents.len(), MAX_POPULAR_BATCH_LENGTH)
        }
        LookupFrame::SubmitEvents(submissions) => {
            let event_counts = submissions.iter().map(|submission| submission.events.len());
            if event_counts.clone().any(|count| count == 0) {
                return Err(LinkError::from_invalid_value("submission", "it has no event"));
            }
            LinkError::check_limit("submitted events", event_counts.sum(), MAX_PAGE_LENGTH)
        }
        _ => Ok(()),
    }
}
