//! Answers key queries and takes shown events, from anyone. docs/protocol/lookup.md specifies the
//! rules.
//!
//! Answers do not wait for the disk: events and evidence verify by themselves, and the witness hands
//! out a notice only after its round is durable. A query never writes, so unknown identifiers cost
//! a bounded number of reads and leave nothing behind.

mod forwarder;
mod limiter;
mod queries;
mod submissions;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, LookupFrame, MAX_PAGE_LENGTH, MAX_QUERY_COUNT, Submission,
};
use zoweave_protocol::wire::{is_relayable, split_into_batches};
use zoweave_runtime::LinkId;

use self::forwarder::Forwarder;
pub(crate) use self::limiter::Limiter;
use self::queries::HeldQueries;
use crate::broadcast::Broadcast;
use crate::links::LinkRole;
use crate::witness::Witness;
use crate::{Context, Event};

#[derive(Default)]
pub(crate) struct Lookup {
    forwarder: Forwarder,
    held_queries: HeldQueries,
    pub limiter: Limiter,
    queued_answers: HashMap<LinkId, Vec<Answer>>,
}

impl Lookup {
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        broadcast: &mut Broadcast,
        link: LinkId,
        frame: LookupFrame,
    ) {
        let Some(role) = context.links.get_role(link) else { return };
        match (role, frame) {
            (LinkRole::OutboundHub(hub), LookupFrame::Answer(answers)) => {
                for answer in answers.into_iter().filter(is_relayable) {
                    self.relay_answer(context, broadcast, hub, answer);
                }
            }
            (LinkRole::OutboundHub(hub), LookupFrame::Shown(results)) => {
                for result in results.into_iter().filter(is_relayable) {
                    self.relay_result(context, hub, result);
                }
            }
            (LinkRole::OutboundHub(_), _) | (_, LookupFrame::Answer(_) | LookupFrame::Shown(_)) => {
                context.reject_link(link, "only the side that dialed may send lookup requests");
            }
            (_, LookupFrame::Query(queries)) if queries.len() <= MAX_QUERY_COUNT => {
                self.handle_queries(context, witness, broadcast, link, queries);
            }
            (_, LookupFrame::Show(submissions)) if is_valid_size(&submissions) => {
                self.handle_submissions(context, witness, link, submissions);
            }
            (_, LookupFrame::Query(_) | LookupFrame::Show(_)) => {
                let message = format!(
                    "a lookup frame holds at most {MAX_QUERY_COUNT} queries, or at most \
                     {MAX_PAGE_LENGTH} events with at least one per submission"
                );
                context.reject_link(link, message);
            }
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match event {
            Event::WitnessCurrent | Event::WitnessResumed { .. } => {
                self.held_queries.mark_all_changed()
            }
            Event::AgentCurrent { agent, .. }
            | Event::AgentWitnessed { agent, .. }
            | Event::LogExtended { agent, .. } => {
                self.held_queries.mark_changed(*agent);
            }
            Event::DuplicityFound { evidence } => self.held_queries.mark_changed(evidence.agent()),
            Event::PeerDisconnected { hub } => self.forwarder.handle_disconnect(context, *hub),
            Event::LinkClosed { link } => self.limiter.remove_link(*link),
            _ => {}
        }
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        broadcast: &mut Broadcast,
    ) {
        self.review_held_queries(context, witness);
        self.fail_expired_forwards(context, broadcast);
        self.forwarder.send_queries(context);
        for (link, answers) in self.queued_answers.drain(..) {
            for batch in split_into_batches(answers) {
                context.io.send_early(link, LookupFrame::Answer(batch));
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.held_queries.next_timeout().into_iter().chain(self.forwarder.next_timeout()).min()
    }

    fn queue_answer(&mut self, context: &Context, link: LinkId, answer: Answer) {
        self.limiter.charge_reply(context, link, &answer);
        self.queued_answers.entry(link).or_default().push(answer);
    }

    fn queue_status(&mut self, context: &Context, link: LinkId, tag: u64, status: AnswerStatus) {
        self.queue_answer(context, link, Answer::from_status(tag, status));
    }
}

fn is_valid_size(submissions: &[Submission]) -> bool {
    let mut event_counts = submissions.iter().map(|submission| submission.events.len());
    event_counts.clone().sum::<usize>() <= MAX_PAGE_LENGTH && event_counts.all(|count| count > 0)
}
