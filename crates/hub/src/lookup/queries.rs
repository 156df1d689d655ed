//! Answers queries from this hub's own logs, and holds those whose notice does not exist yet.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, MAX_NOTICE_WAIT, MAX_PAGE_LENGTH, Query, QueryMode,
};
use zoweave_protocol::{AgentId, Instant, Notice, Tip};
use zoweave_runtime::scheduling::{Cost, Job};
use zoweave_runtime::{LinkId, Timers};

use super::Lookup;
use super::forwarder::select_hub;
use crate::broadcast::Broadcast;
use crate::links::LinkRole;
use crate::witness::{AgentStatus, Witness, WitnessStatus, read_retained_log};
use crate::{Context, Event};

/// An acting primary holds every query, so this job must keep up with their arrival.
pub(super) const ANSWERING: Job = Job("held queries");
/// Its share of a step is 250 queries, fewer than the small messages that a step takes. So in an overload
/// the excess waits before its first stage, where it has cost nothing yet.
const FIRST_CONTACTS: Job = Job("first contacts");
/// How long a [`QueryMode::Notice`] query waits for a round or a tip check that can succeed.
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// The answers to one frame share this many events, about 2 MiB.
const MAX_EVENT_COUNT_PER_FRAME: usize = 4096;

#[derive(Default)]
pub(super) struct HeldQueries {
    queries: BTreeMap<HeldKey, Request>,
    timers: Timers<HeldKey>,
    changed_agents: HashSet<AgentId>,
    next_number: u64,
}

type HeldKey = (AgentId, u64);

#[derive(Clone, Copy)]
pub(super) struct Request {
    link: LinkId,
    query: Query,
    page_length: usize,
    tip_check: TipCheck,
}

/// An acting primary serves a stored notice only after a check that began after the query.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TipCheck {
    None,
    Pending { tip: Tip, check_number: u64 },
    Passed(Tip),
}

/// The present answer to a query, and how long a better one is worth waiting for.
struct Decision {
    status: AnswerStatus,
    timeout: Option<Duration>,
}

impl Lookup {
    pub(super) fn handle_queries(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        broadcast: &Broadcast,
        link: LinkId,
        queries: Vec<Query>,
    ) {
        let page_length = MAX_PAGE_LENGTH.min(MAX_EVENT_COUNT_PER_FRAME / queries.len().max(1));
        for query in queries {
            let request = Request { link, query, page_length, tip_check: TipCheck::None };
            // A probe must not overtake the queries that it measures.
            let starts_message = query.mode == QueryMode::AwaitNotice || query.is_probe();
            if !self.limiter.admit_request(context, link, 1) {
                self.queue_status(context, link, query.tag, AnswerStatus::RateLimited);
            } else if !starts_message
                || (self.waiting_queries.is_empty() && try_charge_first_contact(context))
            {
                self.route_request(context, witness, broadcast, request);
            } else if self.limiter.open_request(context, link) {
                let deadline = context.io.now.monotonic + MAX_NOTICE_WAIT;
                self.waiting_queries.push(context.get_requester(link), (deadline, request));
            } else {
                self.queue_status(context, link, query.tag, AnswerStatus::RateLimited);
            }
        }
    }

    pub(super) fn route_waiting_queries(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        broadcast: &Broadcast,
    ) {
        while let Some((_, &(deadline, request))) = self.waiting_queries.peek() {
            // Its requester would time out before the answer, and so would those behind it.
            let is_expired = deadline <= context.io.now.monotonic;
            let has_budget = match is_expired {
                true => context.io.budget.try_charge(Job("lookup timeouts"), Cost::of_rows(1)),
                false => try_charge_first_contact(context),
            };
            if !has_budget {
                return;
            }
            let Request { link, query, .. } = request;
            self.waiting_queries.pop();
            self.limiter.close_request(link);
            match context.links.get_role(link) {
                None => {}
                Some(_) if is_expired => {
                    self.queue_status(context, link, query.tag, AnswerStatus::RateLimited)
                }
                Some(_) => self.route_request(context, witness, broadcast, request),
            }
        }
    }

    fn route_request(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        broadcast: &Broadcast,
        request @ Request { link, query, page_length, .. }: Request,
    ) {
        if query.mode == QueryMode::Broadcast && query.home == context.hub_id {
            // Until its round has completed, this hub's restore can erase the event.
            let is_received = !witness.has_proposal(query.agent)
                && query.known_tip.is_some_and(|tip| broadcast.has_event(query.agent, tip));
            let status = if is_received { AnswerStatus::Received } else { AnswerStatus::Unknown };
            self.queue_status(context, link, query.tag, status);
        } else if query.mode == (QueryMode::Log { member: context.hub_id })
            && let Some(answer) = build_retained_answer(context, query, page_length)
            && !witness.has_evidence(context, query.agent)
        {
            self.queue_answer(context, link, answer);
        } else if [query.target(), select_hub(context, query)].contains(&context.hub_id)
            || witness.has_evidence(context, query.agent)
        {
            self.serve_request(context, witness, request);
        } else if context.links.get_role(link) == Some(LinkRole::Node) {
            match self.answer_cache.find_answer(context, broadcast, query) {
                Some(answer) => self.queue_answer(context, link, answer),
                None => self.forward_query(context, link, query),
            }
        } else {
            self.queue_status(context, link, query.tag, AnswerStatus::Unreachable);
        }
    }

    /// Answers the held queries whose notice now exists or whose wait has ended.
    pub(super) fn review_held_queries(&mut self, context: &mut Context, witness: &mut Witness) {
        while !self.held_queries.changed_agents.is_empty()
            && context.io.budget.try_charge(ANSWERING, Cost::of_rows(4))
            && let Some(agent) = self.held_queries.changed_agents.pop()
        {
            let held = self.held_queries.queries.range((agent, 0)..=(agent, u64::MAX));
            for (key, mut request) in
                held.map(|(key, request)| (*key, *request)).collect::<Vec<_>>()
            {
                let decision = self.held_queries.decide_answer(context, witness, &mut request);
                self.held_queries.queries.insert(key, request);
                if let Decision { status, timeout: None } = decision {
                    self.release_query(context, witness, key, status);
                }
            }
        }
        while let Some(key) =
            self.held_queries.timers.pop_due_within_budget(context.io, Job("lookup timeouts"), 4)
        {
            let mut request = self.held_queries.queries[&key];
            let status = self.held_queries.decide_answer(context, witness, &mut request).status;
            self.release_query(context, witness, key, status);
        }
    }

    fn serve_request(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        mut request: Request,
    ) {
        let Decision { status, timeout } =
            self.held_queries.decide_answer(context, witness, &mut request);
        match timeout {
            None => self.answer_request(context, witness, request, status),
            Some(timeout) if self.limiter.open_request(context, request.link) => {
                self.held_queries.insert(request, context.io.now.monotonic + timeout);
                // A node awaits a notice only because it has a message for the agent.
                if request.query.mode == QueryMode::AwaitNotice
                    && context.links.get_role(request.link) != Some(LinkRole::Unauthenticated)
                {
                    context.emit(Event::MailWaiting {
                        home: request.query.home,
                        agent: request.query.agent,
                    });
                }
            }
            Some(_) => self.answer_request(context, witness, request, AnswerStatus::RateLimited),
        }
    }

    fn release_query(
        &mut self,
        context: &Context,
        witness: &Witness,
        key: HeldKey,
        status: AnswerStatus,
    ) {
        let request = self.held_queries.queries.remove(&key).expect("the query is held");
        self.held_queries.timers.cancel(&key);
        self.limiter.close_request(request.link);
        // Held queries were admitted before the size of their answers was known.
        let is_admitted = context.links.get_role(request.link).is_some()
            && self.limiter.admit_request(context, request.link, 0);
        let status = if is_admitted { status } else { AnswerStatus::RateLimited };
        self.answer_request(context, witness, request, status);
    }

    fn answer_request(
        &mut self,
        context: &Context,
        witness: &Witness,
        request: Request,
        status: AnswerStatus,
    ) {
        let Request { link, query: Query { agent, home, known_tip, mode, .. }, .. } = request;
        if let Some(LinkRole::InboundHub(hub)) = context.links.get_role(link)
            && (home, known_tip, mode) == (context.hub_id, None, QueryMode::AwaitNotice)
            && matches!(status, AnswerStatus::Noticed(_))
        {
            self.popular_agents.record_answer(context, (hub, link), agent);
        }
        self.queue_answer(context, link, build_answer(context, witness, request, status));
    }
}

impl HeldQueries {
    pub fn mark_changed(&mut self, agent: AgentId) {
        if self.queries.range((agent, 0)..=(agent, u64::MAX)).next().is_some() {
            self.changed_agents.insert(agent);
        }
    }

    pub fn mark_all_changed(&mut self) {
        self.changed_agents.extend(self.queries.keys().map(|(agent, _)| *agent));
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next()
    }

    pub fn record_tip_check(&mut self, agent: AgentId, checked_tip: Tip, last_number: u64) {
        for (_, request) in self.queries.range_mut((agent, 0)..=(agent, u64::MAX)) {
            if let TipCheck::Pending { tip, check_number } = request.tip_check
                && tip == checked_tip
                && check_number <= last_number
            {
                request.tip_check = TipCheck::Passed(tip);
                self.changed_agents.insert(agent);
            }
        }
    }

    /// Also starts the round or the tip check that the answer needs.
    fn decide_answer(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        request: &mut Request,
    ) -> Decision {
        let Query { agent, home, mode, .. } = request.query;
        let decision = decide_from_replica(context, witness, request.query);
        let AnswerStatus::Noticed(Notice { tip, .. }) = decision.status else { return decision };
        match request.tip_check {
            _ if home == context.hub_id
                || mutation::is_removed(Rule::StoredNoticeNeedsTipCheck) =>
            {
                return decision;
            }
            TipCheck::Passed(checked_tip) if checked_tip == tip => return decision,
            TipCheck::Pending { tip: pending_tip, .. } if pending_tip == tip => {}
            _ => {
                self.next_number += 1;
                request.tip_check = TipCheck::Pending { tip, check_number: self.next_number };
                witness.request_tip_check(home, agent, tip, self.next_number);
            }
        }
        let status = if witness.is_overdue(context, home) {
            AnswerStatus::Unverifiable
        } else {
            AnswerStatus::Withheld
        };
        Decision {
            status,
            timeout: Some(if mode == QueryMode::AwaitNotice {
                MAX_NOTICE_WAIT
            } else {
                ROUND_TIMEOUT
            }),
        }
    }

    fn insert(&mut self, request: Request, deadline: Instant) {
        let key = (request.query.agent, self.next_number);
        self.next_number += 1;
        self.queries.insert(key, request);
        self.timers.set(key, deadline);
    }
}

fn try_charge_first_contact(context: &mut Context) -> bool {
    let budget = &mut context.io.budget;
    let has_share = !budget.has_spent_share(FIRST_CONTACTS);
    if has_share {
        budget.charge(FIRST_CONTACTS, Cost::of_rows(2));
    }
    has_share
}

/// Also starts the round that the answer needs.
fn decide_from_replica(context: &mut Context, witness: &mut Witness, query: Query) -> Decision {
    let Query { agent, home, known_tip, mode, .. } = query;
    let notice_wait = (mode == QueryMode::AwaitNotice).then_some(MAX_NOTICE_WAIT);
    let is_behind =
        |own_tip: Tip| known_tip.is_some_and(|tip| tip.sequence_number > own_tip.sequence_number);
    if home == context.hub_id {
        witness.poll_agent_current(home, agent);
    }
    let (status, timeout) = match (witness.get_agent_status(context, home, agent), mode) {
        (AgentStatus::Duplicitous, _) => {
            let evidence = witness.get_evidence(context, agent);
            (evidence.map_or(AnswerStatus::Withheld, AnswerStatus::Duplicitous), None)
        }
        (_, QueryMode::Log { .. }) => match witness.get_agent(context, agent) {
            Some(_) => {
                witness.add_departure_receipts(context, agent);
                (AnswerStatus::LogOnly, None)
            }
            None if witness.is_current_in(home) => (AnswerStatus::Unknown, None),
            None => (AnswerStatus::Withheld, None),
        },
        _ if home != context.hub_id && !witness.is_primary(home) => {
            (AnswerStatus::Unreachable, None)
        }
        (AgentStatus::Unknown, _) => (AnswerStatus::Unknown, None),
        (AgentStatus::Retired, _) => {
            witness.add_departure_receipts(context, agent);
            (AnswerStatus::Retired, None)
        }
        (AgentStatus::HomedElsewhere(_), _) => {
            // A requester with a later tip has followed a move that this hub has lost or not yet seen.
            let entry = witness.get_agent(context, agent);
            match (entry.is_some_and(|entry| is_behind(entry.key_state.tip)), witness.status()) {
                (false, _) => (AnswerStatus::Referred, None),
                (true, WitnessStatus::Unverifiable) => (AnswerStatus::Unverifiable, None),
                (true, _) => (AnswerStatus::Withheld, None),
            }
        }
        (AgentStatus::Withheld, _) => {
            witness.recover_notices(home);
            let is_catching_up = witness.is_catching_up_on(home, agent);
            (AnswerStatus::Withheld, notice_wait.or(is_catching_up.then_some(ROUND_TIMEOUT)))
        }
        (AgentStatus::Unverifiable, _) => (AnswerStatus::Unverifiable, notice_wait),
        (AgentStatus::Active, _) => {
            let notice = witness.get_notice(context, home, agent);
            // A renewal replaces a notice well before this age.
            let renewal_time = context.io.now.wall - context.config.settings.overdue_notice_age();
            if home == context.hub_id
                && notice.as_ref().is_none_or(|notice| notice.issued_at() < renewal_time)
            {
                witness.request_notice(context, home, agent);
            }
            match notice {
                Some(notice) => {
                    let timeout = notice_wait.filter(|_| is_behind(notice.tip));
                    (AnswerStatus::Noticed(notice), timeout)
                }
                None => (AnswerStatus::Withheld, notice_wait.or(Some(ROUND_TIMEOUT))),
            }
        }
    };
    Decision { status, timeout }
}

/// Returns `None` unless `query.home` has left the federation, and this hub retains the agent's log
/// from its group.
pub(crate) fn build_retained_answer(
    context: &Context,
    Query { tag, agent, home, known_tip, .. }: Query,
    page_length: usize,
) -> Option<Answer> {
    context.federation.get_hub(home).is_none().then_some(())?;
    let first = known_tip.map_or(0, |tip| tip.sequence_number.saturating_add(1));
    let (tip, events) = read_retained_log(&context.io.store, (home, agent), first, page_length)?;
    let is_complete = events.last().is_none_or(|event| event.tip() == tip);
    let status = if is_complete { AnswerStatus::LogOnly } else { AnswerStatus::Truncated };
    Some(Answer { tag, events, status })
}

/// Adds the page of the log that the requester lacks. A hub that withholds the notice also withholds the
/// log, which may end at a revoked key.
fn build_answer(
    context: &Context,
    witness: &Witness,
    request: Request,
    status: AnswerStatus,
) -> Answer {
    use AnswerStatus::{LogOnly, Noticed, Referred, Retired};
    let Query { tag, agent, known_tip, .. } = request.query;
    let own_tip = match &status {
        Noticed(notice) => Some(notice.tip),
        LogOnly | Referred | Retired => {
            witness.get_agent(context, agent).map(|entry| entry.key_state.tip)
        }
        _ => None,
    };
    let Some(own_tip) = own_tip.filter(|tip| Some(*tip) != known_tip) else {
        return Answer::from_status(tag, status);
    };
    let first_sequence_number = match known_tip {
        Some(tip) if tip.sequence_number > own_tip.sequence_number => own_tip.sequence_number,
        Some(tip) if witness.contains_tip(context, agent, tip) => tip.sequence_number + 1,
        _ => 0,
    };
    let events = witness.read_log(context, agent, first_sequence_number, request.page_length);
    let is_complete = events.last().is_none_or(|event| event.tip() == own_tip);
    Answer { tag, events, status: if is_complete { status } else { AnswerStatus::Truncated } }
}
