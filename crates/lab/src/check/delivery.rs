//! P4: exactly once, intact, in order, and final within the bound.

use std::collections::HashMap;

use zoweave_protocol::FailureReason;

use super::index::{AgentRecords, Entry, MessageRecords};
use super::{Checker, OBSERVATION_DELAY};
use crate::history::{Answer, Handler, NEVER, SECOND, Submission, Time, convert_to_time};
use crate::report::Category;

/// A message is final this long after it expires, or after its node is next running.
const FINALITY_DELAY: Time = 2 * SECOND;

impl Checker<'_> {
    pub(super) fn check_delivery(&mut self) {
        let index = self.index;
        for (message, records) in &index.messages {
            let problem = match (&records.submission, records.handlers.first()) {
                (Some(submission), _) if index.covers_agent(submission.sender) => {
                    self.summary.count_check(Category::P4);
                    self.find_delivery_problem(submission, records)
                }
                (None, Some(handler)) if index.covers_agent(handler.sender) => {
                    if records.handlers.len() > 1 && message.traffic_index().is_some() {
                        Some("a message was processed more than once")
                    } else if message.traffic_index().is_none() {
                        None
                    } else if index.has_gap(handler.sender_node, -NEVER, handler.time) {
                        self.summary.unchecked_message_count += 1;
                        None
                    } else {
                        Some("a message was processed that was never sent")
                    }
                }
                _ => None,
            };
            if let Some(problem) = problem {
                let line_indexes = (records.submission.iter().map(|entry| entry.line_index))
                    .chain(records.handlers.iter().map(|entry| entry.line_index))
                    .chain(records.outcomes.iter().map(|entry| entry.line_index));
                self.report(Category::P4, problem, line_indexes);
            }
        }
        index.list_covered_agents().for_each(|(_, records)| self.check_order(records));
    }

    fn find_delivery_problem(
        &mut self,
        submission: &Submission,
        records: &MessageRecords<'_>,
    ) -> Option<&'static str> {
        let index = self.index;
        if records.handlers.len() > 1 {
            return Some("a message was processed more than once");
        }
        if submission.answer == Answer::Refused
            && index.has_gap(submission.node, submission.scheduled, submission.time)
        {
            // The restarted lab cannot know what it sent just before it stopped.
            self.summary.unchecked_message_count += records.handlers.len() as u64;
            return None;
        }
        let delivery = records.outcomes.iter().find(|outcome| outcome.failure.is_none());
        if let Some(handler) = records.handlers.first() {
            if !is_intact(submission, handler) {
                return Some("a message arrived with a different payload, sender or recipient");
            }
            let mut failures = records.outcomes.iter().filter_map(|outcome| outcome.failure);
            // `called` precedes the answer if an earlier call may have been applied.
            let is_refused = matches!(submission.answer, Answer::Refused | Answer::Error(_))
                && submission.called == submission.time;
            if is_refused || failures.any(|failure| !failure.may_have_been_processed) {
                return Some(
                    "a message was processed although its sender was told that it was not",
                );
            }
            if delivery.is_some_and(|outcome| outcome.time + index.clock_error < handler.time) {
                return Some("a message was reported as delivered before it was processed");
            }
        } else if let Some(delivery) = delivery {
            // A handler record is durable before its acknowledgement, so only the loss of a whole
            // history explains its absence.
            let recipient_node = index.topology.find_node(submission.recipient);
            if !index.has_gap(recipient_node, -NEVER, -NEVER)
                || !index.has_gap(recipient_node, submission.called, delivery.time)
            {
                return Some("a delivered message was never processed");
            }
            self.summary.unchecked_message_count += 1;
        }
        (submission.answer == Answer::Accepted)
            .then(|| self.find_finality_problem(submission, records))?
    }

    fn find_finality_problem(
        &self,
        submission: &Submission,
        records: &MessageRecords<'_>,
    ) -> Option<&'static str> {
        let faults = self.index.faults.get_node(submission.node);
        let Some(outcome) = records.get_outcome() else {
            let run_end = self.index.get_end_time(submission.node)?;
            let is_running = !faults.not_running.overlaps(run_end - FINALITY_DELAY, run_end);
            return is_running.then_some("a message was not final at the end of the drain");
        };
        let (scenario, message) = (self.index.scenario, submission.message);
        let message_ttl = convert_to_time(match message.traffic_index() {
            Some(index) if message.find_task(scenario) == Some(message) => {
                scenario.compute_task_timeout(index)
            }
            _ => scenario.settings.message_ttl,
        });
        let expiry = submission.time + message_ttl + faults.compute_clock_range(outcome.time);
        if outcome.time
            > faults.not_running.find_deadline(expiry, FINALITY_DELAY + OBSERVATION_DELAY)
        {
            let deadline = faults.not_running.find_deadline(expiry, FINALITY_DELAY);
            return Some(match outcome.finished {
                Some(finished) if finished <= deadline => {
                    "the lab read an outcome later than 2 s after its expiry; the node was on time"
                }
                Some(_) => "a node published an outcome later than 2 s after its expiry",
                None => "a message became final later than 2 s after its expiry",
            });
        }
        let is_lost =
            outcome.failure.is_some_and(|failure| failure.reason == FailureReason::SenderRestored);
        if is_lost
            && !faults.has_rollback(submission.called, outcome.time)
            && faults.corruption_times.is_empty()
            && outcome.time < expiry
        {
            return Some("a node that was not restored lost a message that it had accepted");
        }
        let has_changed = records.outcomes.iter().any(|later| {
            later.node == outcome.node
                && later.failure.is_some() != outcome.failure.is_some()
                && !faults.has_rollback(submission.called, later.time)
        });
        has_changed.then_some("a final outcome changed")
    }

    /// One message was sent before another if its call returned before the other's began, or if it
    /// is an earlier item of the same call.
    fn check_order(&mut self, records: &AgentRecords<'_>) {
        let index = self.index;
        // For each stream, the processed message whose call began last.
        let mut latest: HashMap<[u32; 4], (&Entry<'_, Submission>, usize)> = HashMap::new();
        for handler in &records.handlers_as_sender {
            let message = &index.messages[&handler.message];
            let Some(sent) = &message.submission else { continue };
            let stream = [sent.node, handler.recipient, handler.node, handler.consumer];
            let (other, other_handler) =
                *latest.entry(stream).or_insert((sent, handler.line_index));
            let is_same_call =
                (sent.call, sent.called, sent.time) == (other.call, other.called, other.time);
            let is_earlier =
                sent.time < other.called || (is_same_call && sent.line_index < other.line_index);
            // A message that failed no longer holds back its successors, and a restored sender has
            // forgotten the order.
            if is_earlier
                && message.is_delivered()
                && message.handlers.len() == 1
                && !index.faults.get_node(sent.node).has_rollback(sent.called, handler.time)
            {
                let line_indexes =
                    [sent.line_index, other.line_index, other_handler, handler.line_index];
                self.report(Category::P4, "two messages were processed out of order", line_indexes);
            }
            // A cancellation may overtake the messages that its task's busy owner cannot take.
            if (sent.called, sent.line_index) > (other.called, other.line_index)
                && !sent.message.is_cancellation(index.scenario)
            {
                latest.insert(stream, (sent, handler.line_index));
            }
        }
    }
}

fn is_intact(submission: &Submission, handler: &Handler) -> bool {
    handler.sender_matches
        && (handler.sender, handler.recipient, handler.checksum)
            == (submission.sender, submission.recipient, submission.checksum)
}
