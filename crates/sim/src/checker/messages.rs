//! P4: a message is processed at most once and in order, and its outcome is true, has a cause and
//! arrives within the bound.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_client::types::{Address, EventData, ReceivedMessage};
use zoweave_protocol::{AgentId, Failure, FailureReason, Instant};

use super::{Check, Model, ensure};
use crate::history::Record;
use crate::{Agent, Host, MessageIndex, MessageRequest, Observation};

/// A message is final this long after its expiry, or after its node is next running.
const OUTCOME_BOUND: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct MessageCheck<'a> {
    messages: BTreeMap<MessageIndex, Message<'a>>,
    /// The latest handled message from each sender to each copy of a recipient. A hub's confirmation
    /// of a claim can reach a copy after another has replaced it.
    last_handled: BTreeMap<(AgentId, AgentId, usize), MessageIndex>,
    /// The nodes whose consumer may have lost a claim.
    interrupted_nodes: BTreeSet<usize>,
    /// The agents that have recovered or were blocked.
    interrupted_agents: BTreeSet<AgentId>,
}

struct Message<'a> {
    sender: &'a Agent,
    request: &'a MessageRequest,
    creation_index: usize,
    created_at: Instant,
    submitted_at: Instant,
    is_handled: bool,
    is_reported_unprocessed: bool,
}

impl<'a> Check<'a> for MessageCheck<'a> {
    fn check_record(&mut self, model: &Model<'a>, record: &'a Record) -> Result<(), String> {
        match record.observation {
            Observation::MessageCreated { message: index, ref sender, ref request } => {
                let message = Message {
                    sender,
                    request,
                    creation_index: model.index,
                    created_at: record.time,
                    submitted_at: record.time,
                    is_handled: false,
                    is_reported_unprocessed: false,
                };
                self.messages.insert(index, message);
            }
            Observation::MessageSubmitted { message, .. } => {
                self.get_message(message).submitted_at = record.time;
            }
            Observation::HandlerStarted { node, message: Some(message), ref received } => {
                let Some(recipient) = model.find_agent(node, &received.agent) else {
                    return Ok(());
                };
                if !model.is_unprotected(recipient) && !model.is_unprotected(received.sender) {
                    self.check_handler_run(model, (node, recipient), message, received)?;
                }
                self.get_message(message).is_handled = true;
            }
            Observation::MessageFinished { message, ref outcome } => {
                self.check_outcome(model, message, outcome.failure, record.time)?;
            }
            Observation::ConsumerStopped { node }
            | Observation::Paused { host: Host::Node(node) } => {
                self.interrupted_nodes.insert(node);
            }
            Observation::Attached { agent: id, fence: 1.., .. }
            | Observation::NodeEvent { event: EventData::AgentState { id, .. }, .. } => {
                self.interrupted_agents.insert(id);
            }
            _ => {}
        }
        Ok(())
    }
}

impl<'a> MessageCheck<'a> {
    fn get_message(&mut self, index: MessageIndex) -> &mut Message<'a> {
        self.messages.get_mut(&index).expect("a message's creation is its first record")
    }

    fn check_handler_run(
        &mut self,
        model: &Model,
        (node, recipient): (usize, AgentId),
        index: MessageIndex,
        received: &ReceivedMessage,
    ) -> Result<(), String> {
        let message = &self.messages[&index];
        ensure!(!message.is_handled, "{index:?} was processed twice");
        ensure!(
            !message.is_reported_unprocessed,
            "{index:?} was processed after it failed for good"
        );
        ensure!(received.payload == *message.request.payload(), "{index:?} has another payload");
        ensure!(
            message.get_recipient().is_none_or(|expected| expected == recipient),
            "{index:?} reached the wrong agent {recipient}"
        );
        let last = self.last_handled.entry((received.sender, recipient, node)).or_insert(index);
        // A sender names no predecessor that it has lost, or that its own clock shows as expired.
        let may_have_expired =
            received.expires_at <= received.accepted_at + model.max_clock_offset * 2;
        ensure!(
            *last <= index
                || may_have_expired
                || model.has_diverged_since(received.sender, message.creation_index),
            "{index:?} was processed after {last:?}"
        );
        *last = index.max(*last);
        Ok(())
    }

    fn check_outcome(
        &mut self,
        model: &Model,
        index: MessageIndex,
        failure: Option<Failure>,
        now: Instant,
    ) -> Result<(), String> {
        let message = &self.messages[&index];
        let clock_error = model.max_clock_offset * 2;
        let expiry = message.submitted_at + message.get_ttl(model) + clock_error;
        let disturbed_at = model.get_host(Host::Node(message.sender.node)).disturbed_at;
        let delay = now.duration_since(expiry.max(disturbed_at));
        ensure!(delay <= OUTCOME_BOUND, "{index:?} became final {delay:?} after its expiry");

        let Some(Failure { reason, may_have_been_processed }) = failure else {
            ensure!(message.is_handled, "{index:?} was reported as delivered but never processed");
            return Ok(());
        };
        ensure!(
            self.has_cause(model, message, reason, now + clock_error),
            "{index:?} failed as {reason} without such a cause"
        );
        ensure!(
            may_have_been_processed
                || !message.is_handled
                || message.any_agent(|agent| model.is_unprotected(agent)),
            "{index:?} was processed, and failed as {reason} without may_have_been_processed"
        );
        self.get_message(index).is_reported_unprocessed = !may_have_been_processed;
        Ok(())
    }

    fn has_cause(
        &self,
        model: &Model,
        message: &Message,
        reason: FailureReason,
        latest_clock: Instant,
    ) -> bool {
        match reason {
            // A task's messages expire with it.
            FailureReason::Expired => {
                matches!(message.request, MessageRequest::UpdateTask(..))
                    || message.created_at + message.get_ttl(model)
                        <= latest_clock + Duration::from_millis(1)
            }
            FailureReason::SenderRestored => {
                model.get_host(Host::Node(message.sender.node)).restore_index
                    > message.creation_index
            }
            FailureReason::OutcomeUnknown => message.get_recipient().is_none_or(|agent| {
                self.interrupted_agents.contains(&agent)
                    || model
                        .list_nodes(agent)
                        .iter()
                        .any(|node| self.interrupted_nodes.contains(node))
                    || model.is_cloned(agent)
            }),
            FailureReason::UnknownRecipient => message
                .get_recipient()
                .is_none_or(|agent| model.has_group_loss(agent) || model.has_removed_home(agent)),
            FailureReason::Duplicitous => message.any_agent(|agent| model.may_be_forked(agent)),
            FailureReason::Retired => true,
            FailureReason::Blocked | FailureReason::Rejected => false,
            _ => !matches!(message.request, MessageRequest::Send(_)),
        }
    }
}

impl Message<'_> {
    /// An update of a task does not name its recipient.
    fn get_recipient(&self) -> Option<AgentId> {
        let address = match self.request {
            MessageRequest::Send(request) => &request.to,
            MessageRequest::OpenTask(request) => &request.to,
            MessageRequest::UpdateTask(..) => return None,
        };
        let Address::Identifier { id, .. } = *address else { return None };
        Some(id)
    }

    /// Whether `condition` holds for the sender, or may hold for the recipient.
    fn any_agent(&self, condition: impl Fn(AgentId) -> bool) -> bool {
        condition(self.sender.id) || self.get_recipient().is_none_or(condition)
    }

    fn get_ttl(&self, model: &Model) -> Duration {
        let ttl_ms = match self.request {
            MessageRequest::Send(request) => request.ttl_ms,
            MessageRequest::OpenTask(request) => request.timeout_ms,
            MessageRequest::UpdateTask(..) => None,
        };
        ttl_ms.map_or(model.settings.message_ttl, Duration::from_millis)
    }
}
