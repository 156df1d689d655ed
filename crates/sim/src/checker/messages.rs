//! P4: a message is processed at most once and in order, and its outcome is true and arrives within
//! the bound.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_client::types::ReceivedMessage;
use zoweave_protocol::{AgentId, Failure, Instant};

use super::message_model::Message;
use super::model::OUTCOME_BOUND;
use super::{Check, Exemption, Model, ensure};
use crate::application::files::is_fetched;
use crate::history::Record;
use crate::{Host, MessageIndex, MessageRequest, Observation};

/// A node, and an agent on it.
type AgentCopy = (usize, AgentId);

#[derive(Default)]
pub(super) struct MessageCheck {
    handled: BTreeSet<MessageIndex>,
    reported_unprocessed: BTreeSet<MessageIndex>,
    /// The latest handled message from each copy of a sender to each consumer of each copy of a
    /// recipient. A hub's confirmation of a claim can reach a copy after another has replaced it.
    last_handled: BTreeMap<(AgentCopy, AgentCopy, usize), Option<MessageIndex>>,
    /// At these nodes, a task's update can overtake messages that its owner cannot take.
    nodes_with_pools: BTreeSet<usize>,
    /// As `last_handled`, for those updates.
    last_pooled_updates: BTreeMap<(AgentCopy, AgentCopy, usize), Option<MessageIndex>>,
}

impl<'a> Check<'a> for MessageCheck {
    fn check_record(&mut self, model: &Model<'a>, record: &'a Record) -> Result<(), String> {
        match record.observation {
            Observation::HandlerStarted {
                node,
                consumer,
                message: Some(message),
                ref received,
            } => {
                let Some(recipient) = model.find_agent(node, &received.agent) else {
                    return Ok(());
                };
                self.check_handler_run(model, (node, recipient), consumer, message, received)
            }
            Observation::MessageFinished { message, ref outcome } => {
                self.check_outcome(model, message, outcome.failure, record.time)
            }
            Observation::ConsumerAdded { node } => {
                self.nodes_with_pools.insert(node);
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

impl MessageCheck {
    fn check_handler_run(
        &mut self,
        model: &Model,
        recipient_copy @ (node, recipient): AgentCopy,
        consumer: usize,
        index: MessageIndex,
        received: &ReceivedMessage,
    ) -> Result<(), String> {
        let message = model.messages.get_message(index);
        ensure!(received.payload == *message.request.payload(), "{index:?} has another payload");
        ensure!(
            message.recipient.is_none_or(|expected| expected == recipient),
            "{index:?} reached the wrong agent {recipient}"
        );
        // A sender that does not know of its restore repeats a message above the recipient's mail fence.
        let is_unfenced = || {
            is_unprotected(model, message)
                || model.apply_exemption(
                    Exemption::UnnoticedRestoreOfMessage,
                    model.is_unprotected_since(message.sender.id, message.creation_index)
                        && model.log.has_incomplete_import_since(recipient, message.creation_index),
                )
        };
        let host = model.get_host(Host::Node(node));
        let is_redelivery = received.redelivered
            && host.has_redelivery
            && host.consumer_stop_index > message.creation_index;
        ensure!(
            self.handled.insert(index) || is_redelivery || is_unfenced(),
            "{index:?} was processed twice"
        );
        ensure!(
            !self.reported_unprocessed.contains(&index) || is_unprotected(model, message),
            "{index:?} was processed after it failed for good"
        );
        let sender_copy = (message.sender.node, received.sender);
        let last = self.last_handled.entry((sender_copy, recipient_copy, consumer)).or_default();
        // A sender names no predecessor that it has lost, or that its own clock shows as expired.
        let may_have_expired =
            received.expires_at <= received.accepted_at + model.compute_clock_error(message);
        ensure!(
            *last <= Some(index)
                || is_redelivery
                // Later messages pass a file that is being fetched, unless it belongs to a task.
                || (received.task.is_none() && is_fetched(&received.payload))
                || model.apply_exemption(Exemption::ClockError, may_have_expired)
                || is_unfenced()
                || model.apply_exemption(
                    Exemption::OrderAcrossOutboxes,
                    model.has_branched_since(message.sender.node, message.creation_index)
                ),
            "{index:?} was processed after {last:?}"
        );
        let is_update = matches!(message.request, MessageRequest::UpdateTask(..));
        let last_update =
            self.last_pooled_updates.entry((sender_copy, recipient_copy, consumer)).or_default();
        model.apply_exemption(
            Exemption::OrderInPool,
            (*last..*last_update).contains(&Some(index)) && !is_redelivery,
        );
        let last =
            if is_update && self.nodes_with_pools.contains(&node) { last_update } else { last };
        *last = Some(index).max(*last);
        Ok(())
    }

    fn check_outcome(
        &mut self,
        model: &Model,
        index: MessageIndex,
        failure: Option<Failure>,
        now: Instant,
    ) -> Result<(), String> {
        let (message, is_handled) =
            (model.messages.get_message(index), self.handled.contains(&index));
        // An update expires at its task's deadline.
        let request = message.task.and_then(|task| model.messages.find_task_request(task));
        let (ttl, submitted_at) =
            (request.unwrap_or(message).get_ttl(&model.settings), message.submitted_at);
        let disturbed_at = model.get_host(Host::Node(message.sender.node)).disturbed_at;
        let clock_error =
            model.clocks.compute_error([Host::Node(message.sender.node)], message.creation_index);
        let wall_expiry = (submitted_at + ttl + clock_error).max(disturbed_at);
        let run_time_expiry = submitted_at.max(disturbed_at) + ttl;
        let delay = now.duration_since(wall_expiry.min(run_time_expiry));
        ensure!(
            now <= (submitted_at + ttl).max(disturbed_at) + OUTCOME_BOUND
                || model.apply_exemption(Exemption::ClockError, delay <= OUTCOME_BOUND)
                || model.apply_exemption(
                    Exemption::UnconfirmedDowntime,
                    model.has_unconfirmed_downtime(message.sender.node, now)
                ),
            "{index:?} became final {delay:?} after its expiry"
        );

        match failure {
            None => {
                ensure!(is_handled, "{index:?} was reported as delivered but never processed");
            }
            Some(Failure { reason, may_have_been_processed: false }) => {
                ensure!(
                    !is_handled || is_unprotected(model, message),
                    "{index:?} was processed, and failed as {reason} without may_have_been_processed"
                );
                self.reported_unprocessed.insert(index);
            }
            Some(_) => {}
        }
        Ok(())
    }
}

/// Whether a restore or a clone of the recipient during the message's life may have gone undetected.
fn is_unprotected(model: &Model, message: &Message) -> bool {
    let is_applicable = message.recipient.is_some_and(|agent| {
        model.is_unprotected_since(agent, message.creation_index)
            && model.has_diverged_since(agent, message.creation_index)
    });
    model.apply_exemption(Exemption::UnnoticedRestoreOfMessage, is_applicable)
}
