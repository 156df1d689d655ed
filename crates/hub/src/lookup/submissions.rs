//! Takes events that anyone shows: a node's emergency rotation, or a fork that someone found.

use zoweave_protocol::key_log::MergeOutcome;
use zoweave_protocol::wire::lookup::{
    LookupFrame, MAX_PAGE_LENGTH, Submission, SubmissionOutcome, SubmissionResult,
};
use zoweave_protocol::wire::split_into_batches;
use zoweave_runtime::LinkId;

use super::Lookup;
use crate::Context;
use crate::witness::{LogSubmission, Witness, read_retained_log};

impl Lookup {
    /// Each of `submissions` has at least one event.
    pub(super) fn handle_submissions(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        link: LinkId,
        submissions: Vec<Submission>,
    ) {
        let (mut results, mut local_submissions) = (Vec::new(), Vec::new());
        for submission in submissions {
            let Submission { tag, agent, home, .. } = submission;
            if !self.limiter.admit_shown_events(context, link, agent, submission.events.len()) {
                results.push(SubmissionResult::from_outcome(tag, SubmissionOutcome::RateLimited));
            } else if witness.has_evidence(context, agent) {
                // A merge would read the evidence, of up to 14 MiB, before the rate limit applies.
                results.push(self.build_result(context, witness, link, &submission, None));
            } else if context.is_member_of(home) {
                local_submissions.push(submission);
            } else if context.federation.get_hub(home).is_none() {
                results.push(self.build_retained_result(context, link, &submission));
            } else if let Err(outcome) = self.forward_submission(context, link, submission) {
                results.push(SubmissionResult::from_outcome(tag, outcome));
            }
        }
        let logs = local_submissions.iter().map(|Submission { agent, events, .. }| LogSubmission {
            agent: *agent,
            events: events.clone(),
            creating_group: None,
        });
        let outcomes = witness.merge_logs(context, logs.collect());
        for (submission, outcome) in local_submissions.iter().zip(outcomes) {
            match outcome {
                Some(MergeOutcome::Extended) => {
                    self.limiter.charge_extension(
                        context,
                        submission.agent,
                        submission.events.len(),
                    );
                }
                Some(MergeOutcome::Invalid(_) | MergeOutcome::Gap { first_missing: 0 }) => {
                    self.limiter.charge_invalid_event(context, link);
                }
                _ => {}
            }
            results.push(self.build_result(context, witness, link, submission, outcome));
        }
        for batch in split_into_batches(results) {
            context.io.send(link, LookupFrame::SubmissionResults(batch));
        }
    }

    fn build_retained_result(
        &mut self,
        context: &Context,
        link: LinkId,
        submission: &Submission,
    ) -> SubmissionResult {
        let Submission { tag, agent, home, ref events } = *submission;
        if !self.limiter.admit_request(context, link, 1) {
            return SubmissionResult::from_outcome(tag, SubmissionOutcome::RateLimited);
        }
        let mut result = SubmissionResult::from_outcome(tag, SubmissionOutcome::GroupRemoved);
        let first = events.last().map_or(0, |event| event.sequence_number().saturating_add(1));
        if let Some((tip, events)) =
            read_retained_log(&context.io.store, (home, agent), first, MAX_PAGE_LENGTH)
        {
            (result.tip, result.later_events) = (Some(tip), events);
        }
        self.limiter.charge_reply(context, link, &result);
        result
    }

    fn build_result(
        &mut self,
        context: &Context,
        witness: &Witness,
        link: LinkId,
        submission: &Submission,
        outcome: Option<MergeOutcome>,
    ) -> SubmissionResult {
        let Submission { tag, agent, home, .. } = *submission;
        let entry = witness.get_agent(context, agent);
        let tip = entry.as_ref().map(|entry| entry.key_state.tip);
        let last_shown = submission.events.last().map_or(0, |event| event.sequence_number());
        let has_later_events = tip.is_some_and(|tip| tip.sequence_number > last_shown);
        let has_evidence = witness.has_evidence(context, agent);
        // A result with events or evidence is as expensive as the answer to a query.
        if (has_later_events || has_evidence) && !self.limiter.admit_request(context, link, 1) {
            return SubmissionResult::from_outcome(tag, SubmissionOutcome::RateLimited);
        }
        let evidence = has_evidence.then(|| witness.get_evidence(context, agent)).flatten();
        let outcome = match (evidence, outcome) {
            (Some(evidence), _) | (_, Some(MergeOutcome::Fork(evidence))) => {
                SubmissionOutcome::Duplicitous(evidence)
            }
            (_, Some(MergeOutcome::Extended | MergeOutcome::Known)) => SubmissionOutcome::Stored,
            (_, Some(MergeOutcome::Gap { first_missing })) => {
                SubmissionOutcome::Gap { first_missing }
            }
            (_, Some(MergeOutcome::Invalid(error))) => {
                SubmissionOutcome::Invalid { reason: error.to_string() }
            }
            (_, None) => SubmissionOutcome::Unknown,
        };
        let mut later_events = Vec::new();
        if has_later_events {
            later_events = witness.read_log(context, agent, last_shown + 1, MAX_PAGE_LENGTH);
        }
        let is_current = witness.is_current_in(home);
        let needs_owner_proof = entry.is_some_and(|entry| witness.needs_owner_proof(home, &entry));
        let result = SubmissionResult {
            tag,
            outcome,
            tip,
            is_current,
            later_events,
            needs_owner_proof,
            home_settled_version: witness.get_home_settled_version(home),
        };
        self.limiter.charge_reply(context, link, &result);
        result
    }
}
