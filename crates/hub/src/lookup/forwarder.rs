//! Passes requests on to the hubs that hold the log, and their replies back.
//!
//! No answer is kept or verified here. The requester verifies each answer, and this hub first pushes
//! what the broadcast knows beyond it, so a dishonest home hub cannot pass off a revoked key.

use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, LookupFrame, MAX_NOTICE_WAIT, MAX_QUERY_COUNT, Query, QueryMode,
    Submission, SubmissionOutcome, SubmissionResult,
};
use zoweave_protocol::{HubId, Instant, KeyEvent, KeyState};
use zoweave_runtime::scheduling::Job;
use zoweave_runtime::{LinkId, Timers};

use super::Lookup;
use crate::broadcast::Broadcast;
use crate::links::LinkRole;
use crate::{Context, Event};

/// Covers a redial, a handshake and a round at the other hub.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(4);
/// After this time without an answer, the hub asks whether another member serves the group. It waits
/// as long again for that if it cannot reach the primary.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(500);
/// A forwarded event is sent to and verified by each member of a group. At this cost all unauthenticated clients
/// together keep under 5 MiB of events in memory.
const TOKENS_PER_FORWARDED_EVENT: u64 = 20;

#[derive(Default)]
pub(super) struct Forwarder {
    /// By the tag that this hub gave the request.
    forwards: HashMap<u64, Forward>,
    timers: Timers<u64>,
    /// When the primary of each group is suspected, unless it has answered by then.
    suspicions: Timers<HubId>,
    /// The groups whose primary has changed since the last flush.
    pub rerouted_groups: Vec<HubId>,
    queued_queries: HashMap<HubId, Vec<Query>>,
    next_tag: u64,
}

struct Forward {
    link: LinkId,
    request: Request,
    /// The hubs that may still reply.
    hubs: Vec<HubId>,
}

enum Request {
    Query(Query),
    Submission(Submission),
}

impl Lookup {
    pub(super) fn forward_query(&mut self, context: &mut Context, link: LinkId, query: Query) {
        let hub = select_hub(context, query);
        if context.federation.get_hub(hub).is_none() {
            return self.queue_status(context, link, query.tag, AnswerStatus::Unreachable);
        }
        if !self.limiter.open_request(context, link) {
            return self.queue_status(context, link, query.tag, AnswerStatus::RateLimited);
        }
        let timeout =
            FORWARD_TIMEOUT + MAX_NOTICE_WAIT * u32::from(query.mode == QueryMode::AwaitNotice);
        let forward = Forward { link, request: Request::Query(query), hubs: vec![hub] };
        let tag = self.forwarder.insert(forward, context.io.now.monotonic + timeout);
        self.forwarder.queued_queries.entry(hub).or_default().push(Query { tag, ..query });
        if query.needs_notice() {
            self.forwarder
                .suspicions
                .set_if_earlier(query.home, context.io.now.monotonic + SUSPICION_TIMEOUT);
        }
    }

    /// Removes and returns the queries that went to a former primary.
    pub(super) fn take_rerouted_queries(&mut self) -> Vec<(LinkId, Query)> {
        let mut queries = Vec::new();
        for home in std::mem::take(&mut self.forwarder.rerouted_groups) {
            let forwards =
                self.forwarder.forwards.iter().filter_map(|(&tag, forward)| {
                    match forward.request {
                        Request::Query(query) if query.needs_notice() && query.home == home => {
                            Some((tag, query))
                        }
                        _ => None,
                    }
                });
            for (tag, query) in forwards.collect::<Vec<_>>() {
                queries.push((self.remove_forward(tag).link, query));
            }
        }
        queries
    }

    /// Sends `submission` to every member of its group, since any one of them may ignore it.
    pub(super) fn forward_submission(
        &mut self,
        context: &mut Context,
        link: LinkId,
        submission: Submission,
    ) -> Result<(), SubmissionOutcome> {
        let is_from_hub = matches!(context.links.get_role(link), Some(LinkRole::InboundHub(_)));
        let group = context.federation.get_group(submission.home).filter(|_| !is_from_hub);
        let hubs: Vec<HubId> = group.ok_or(SubmissionOutcome::Unknown)?.members().collect();
        let token_count = TOKENS_PER_FORWARDED_EVENT * submission.events.len() as u64;
        if !self.limiter.admit_request(context, link, token_count)
            || !self.limiter.open_request(context, link)
        {
            return Err(SubmissionOutcome::RateLimited);
        }
        let request = Request::Submission(submission.clone());
        let forward = Forward { link, request, hubs: hubs.clone() };
        let tag = self.forwarder.insert(forward, context.io.now.monotonic + FORWARD_TIMEOUT);
        for hub in hubs {
            let submission = Submission { tag, ..submission.clone() };
            context.send_early_to_hub(
                hub,
                EarlyFrame::new(LookupFrame::SubmitEvents(vec![submission])),
            );
        }
        Ok(())
    }

    pub(super) fn relay_answer(
        &mut self,
        context: &mut Context,
        broadcast: &mut Broadcast,
        hub: HubId,
        answer: Answer,
    ) {
        let Some(&mut Forward { link, request: Request::Query(query), .. }) =
            self.forwarder.record_reply(answer.tag, hub)
        else {
            return;
        };
        if query.needs_notice() && answer.status == AnswerStatus::Unreachable {
            return self.forwarder.await_other_primary(context, answer.tag, query);
        }
        if query.needs_notice() {
            self.forwarder.suspicions.cancel(&query.home);
        }
        self.remove_forward(answer.tag);
        let answered_tip = match &answer.status {
            AnswerStatus::Noticed(notice) => Some(notice.tip),
            // No one relies on the end of a page, and the next page has the events that follow it.
            AnswerStatus::Truncated => None,
            _ => answer.events.last().map(KeyEvent::tip),
        };
        if let Some(tip) = answered_tip {
            broadcast.push_later_events(context, link, query.agent, tip);
        }
        self.queue_answer(context, link, Answer { tag: query.tag, ..answer });
    }

    /// Passes on the first result of a member that holds the log, or else the last result.
    pub(super) fn relay_result(
        &mut self,
        context: &mut Context,
        hub: HubId,
        result: SubmissionResult,
    ) {
        use SubmissionOutcome::{Duplicitous, Invalid, Stored};
        let Some(Forward { link, request: Request::Submission(submission), hubs }) =
            self.forwarder.record_reply(result.tag, hub)
        else {
            return;
        };
        if hubs.is_empty() || matches!(result.outcome, Stored | Duplicitous(_) | Invalid { .. }) {
            let (link, relayed) =
                (*link, SubmissionResult::from_outcome(submission.tag, result.outcome));
            self.remove_forward(result.tag);
            self.limiter.charge_reply(context, link, &relayed);
            context
                .io
                .send_early(link, EarlyFrame::new(LookupFrame::SubmissionResults(vec![relayed])));
        }
    }

    pub(super) fn fail_expired_forwards(
        &mut self,
        context: &mut Context,
        broadcast: &mut Broadcast,
    ) {
        while let Some(home) = self.forwarder.suspicions.pop_due(context.io.now.monotonic) {
            context.suspect_primary(home);
        }
        while let Some(tag) =
            self.forwarder.timers.pop_due_within_budget(context.io, Job("lookup timeouts"), 1)
        {
            let Forward { link, request, .. } = self.remove_forward(tag);
            match request {
                Request::Query(query) => {
                    self.queue_status(context, link, query.tag, AnswerStatus::Unreachable);
                }
                Request::Submission(Submission { tag, events, .. }) => {
                    // The broadcast outlasts a partition, so the group still learns of a fork.
                    if self.limiter.admit_fallback(context, events.len())
                        && KeyState::from_log(&events).is_ok()
                    {
                        for event in &events {
                            broadcast.schedule_rotation(context, event);
                        }
                    }
                    let result =
                        SubmissionResult::from_outcome(tag, SubmissionOutcome::Unreachable);
                    context.io.send(link, LookupFrame::SubmissionResults(vec![result]));
                }
            }
        }
    }

    fn remove_forward(&mut self, tag: u64) -> Forward {
        let forward = self.forwarder.forwards.swap_remove(&tag).expect("the request is open");
        self.forwarder.timers.cancel(&tag);
        self.limiter.close_request(forward.link);
        forward
    }
}

impl Forwarder {
    /// A query that awaits a notice is repeated on the next link, so that it is answered as soon as
    /// a restarted hub can. Requests that no other member can answer fail at once.
    pub fn handle_disconnect(&mut self, context: &mut Context, hub: HubId) {
        let mut notice_queries = Vec::new();
        for (&tag, forward) in self.forwards.iter_mut().filter(|(_, open)| open.hubs.contains(&hub))
        {
            forward.hubs.retain(|&member| member != hub);
            match forward.request {
                Request::Query(query) if query.needs_notice() => notice_queries.push((tag, query)),
                _ if forward.hubs.is_empty() => self.timers.set(tag, context.io.now.monotonic),
                _ => {}
            }
        }
        for (tag, query) in notice_queries {
            self.await_other_primary(context, tag, query);
            if query.mode == QueryMode::AwaitNotice {
                self.forwards[&tag].hubs.push(hub);
                self.queued_queries.entry(hub).or_default().push(Query { tag, ..query });
            }
        }
    }

    pub fn send_queries(&mut self, context: &mut Context) {
        for (hub, queries) in self.queued_queries.drain(..) {
            if context.links.get_outbound_link(hub).is_none() {
                context.emit(Event::PeerAwaited { hub });
            }
            for chunk in queries.chunks(MAX_QUERY_COUNT) {
                context.send_early_to_hub(hub, EarlyFrame::new(LookupFrame::Query(chunk.to_vec())));
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timers.next().into_iter().chain(self.suspicions.next()).min()
    }

    fn await_other_primary(&mut self, context: &mut Context, tag: u64, query: Query) {
        context.suspect_primary(query.home);
        if query.mode == QueryMode::Notice {
            self.timers.set_if_earlier(tag, context.io.now.monotonic + SUSPICION_TIMEOUT);
        }
    }

    fn insert(&mut self, forward: Forward, deadline: Instant) -> u64 {
        let tag = self.next_tag;
        self.next_tag += 1;
        self.forwards.insert(tag, forward);
        self.timers.set(tag, deadline);
        tag
    }

    /// Returns the request if it was sent to `hub`, which had not replied yet.
    fn record_reply(&mut self, tag: u64, hub: HubId) -> Option<&mut Forward> {
        let forward = self.forwards.get_mut(&tag)?;
        let index = forward.hubs.iter().position(|&member| member == hub)?;
        forward.hubs.swap_remove(index);
        Some(forward)
    }
}

/// Returns the hub that answers `query`.
pub(super) fn select_hub(context: &Context, query: Query) -> HubId {
    if query.needs_notice() { context.get_primary(query.home) } else { query.target() }
}
