//! P4: the reason of each failure names something that happened.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zoweave_client::types::{EventData, TaskRole};
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{AgentId, FailureReason, Instant, MessageId, TaskId, TaskState};

use super::message_model::{Message, get_identifier};
use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::{Host, MessageIndex, MessageRequest, Observation, StopKind};

/// Expiries have a resolution of one millisecond.
const EXPIRY_ROUNDING_ERROR: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct CauseCheck {
    /// When each agent last recovered or changed its state.
    interruption_indexes: BTreeMap<AgentId, usize>,
    /// The highest fence with which each agent has attached.
    fences: BTreeMap<AgentId, u32>,
    /// The sequence number of each peer that each node has reported since its latest restore.
    pins: BTreeMap<(usize, AgentId), u32>,
    /// The sender's pin of the recipient when each message was created.
    initial_pins: BTreeMap<MessageIndex, u32>,
    canceled_messages: BTreeSet<(AgentId, MessageId)>,
    /// Each sender, and the recipient that has blocked it.
    blocked_pairs: BTreeSet<(AgentId, AgentId)>,
    rejecting_nodes: BTreeSet<usize>,
    loaded_claims: BTreeSet<(AgentId, MessageId)>,
    /// The tasks that an application has tried to end, or that a node has failed for an ended delegation.
    closed_tasks: BTreeSet<TaskId>,
    /// When each node last stopped other than gracefully.
    crash_indexes: BTreeMap<usize, usize>,
    /// When each node last transmitted each message.
    transmission_indexes: BTreeMap<(usize, AgentId, MessageId), usize>,
}

impl Check<'_> for CauseCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::MessageCreated { message, ref sender, ref request, .. } => {
                if let MessageRequest::Send(request) = &**request
                    && let Some(pin) =
                        get_identifier(&request.to).and_then(|id| self.pins.get(&(sender.node, id)))
                {
                    self.initial_pins.insert(message, *pin);
                }
                if let MessageRequest::UpdateTask(task, update) = &**request
                    && update.state.is_some_and(TaskState::is_terminal)
                {
                    self.closed_tasks.insert(*task);
                }
            }
            Observation::MessageFinished { message: index, ref outcome } => {
                let Some(failure) = outcome.failure else { return Ok(()) };
                let (message, reason) = (model.messages.get_message(index), failure.reason);
                ensure!(
                    self.has_cause(model, message, reason, record.time),
                    "{index:?} failed as {reason} without such a cause"
                );
                if let (FailureReason::OutcomeUnknown, None, Some(recipient)) =
                    (reason, message.task, message.recipient)
                {
                    // The documented cases in which an earlier recovery's mail fence applies.
                    let may_be_below_fence = self.initial_pins.get(&index)
                        < self.fences.get(&recipient)
                        || model.may_have_recovered(message.sender.id);
                    ensure!(
                        self.may_have_claimed(model, recipient, (message.sender.id, outcome.id))
                            || model.apply_exemption(
                                Exemption::IncompleteEntry,
                                model
                                    .log
                                    .has_incomplete_import_since(recipient, message.creation_index)
                            )
                            || model.apply_exemption(
                                Exemption::EarlierIncompleteEntry,
                                may_be_below_fence && model.has_incomplete_import(recipient)
                            )
                            || self.may_repeat_dropped_claim(model, message.sender.id, recipient),
                        "{index:?} failed as {reason}, but no process had claimed it"
                    );
                }
            }
            // Nothing that the requester's consumers do may fail a task.
            Observation::NodeEvent { node, event: EventData::Task(ref task) }
                if task.reason == Some(FailureReason::OutcomeUnknown) =>
            {
                let worker = match task.role {
                    TaskRole::Requester => Some(task.peer),
                    TaskRole::Worker => model.find_agent(node, &task.agent),
                };
                let index = model
                    .messages
                    .find_task_request(task.id)
                    .map_or(0, |request| request.creation_index);
                ensure!(
                    check_peer(model, worker, |worker| self
                        .may_have_lost_claim(model, worker, index)),
                    "task {} failed as outcome_unknown, but its worker lost no claim",
                    task.id
                );
            }
            // `DelegationCheck` requires a cause for this event.
            Observation::NodeEvent { event: EventData::Task(ref task), .. }
                if task.reason == Some(FailureReason::InvalidDelegation) =>
            {
                self.closed_tasks.insert(task.id);
            }
            Observation::CancellationRequested { sender, id } => {
                _ = self.canceled_messages.insert((sender, id))
            }
            Observation::SenderBlocked { sender, recipient } => {
                _ = self.blocked_pairs.insert((sender, recipient))
            }
            Observation::Stopped { host: Host::Node(node), kind } if kind != StopKind::Graceful => {
                _ = self.crash_indexes.insert(node, model.index)
            }
            Observation::MessageTransmitted { node, sender, id } => {
                _ = self.transmission_indexes.insert((node, sender, id), model.index)
            }
            Observation::ConsumerRejects { node } => _ = self.rejecting_nodes.insert(node),
            Observation::NodeEvent { node, event: EventData::PinAdvanced { peer, tip, .. } } => {
                _ = self.pins.insert((node, peer), tip.sequence_number)
            }
            Observation::Restored { host: Host::Node(restored), .. } => {
                self.pins.retain(|(node, _), _| *node != restored)
            }
            Observation::ClaimsLoaded { ref claims } => self.loaded_claims.extend(claims),
            Observation::Attached { agent, fence: fence @ 1.., .. } => {
                self.interruption_indexes.insert(agent, model.index);
                let highest = self.fences.entry(agent).or_default();
                *highest = fence.max(*highest);
            }
            Observation::NodeEvent { event: EventData::AgentState { id, .. }, .. } => {
                self.interruption_indexes.insert(id, model.index);
            }
            _ => {}
        }
        Ok(())
    }
}

impl CauseCheck {
    fn has_cause(
        &self,
        model: &Model,
        message: &Message,
        reason: FailureReason,
        now: Instant,
    ) -> bool {
        use FailureReason::*;

        let sender = message.sender;
        let task_request = message.task.and_then(|task| model.messages.find_task_request(task));
        let origin_index = model.messages.get_origin_index(message);
        // A task ends with the reason of a failed message in either direction.
        let any_direction = |condition: &dyn Fn(AgentId, AgentId) -> bool| {
            check_peer(model, message.recipient, |recipient| {
                condition(sender.id, recipient)
                    || (message.task.is_some() && condition(recipient, sender.id))
            })
        };
        let any_receiving_node = |condition: &dyn Fn(usize) -> bool| {
            any_direction(&|_, recipient| model.list_nodes(recipient).into_iter().any(condition))
        };
        match reason {
            // A task's messages expire with it.
            Expired => [message].into_iter().chain(task_request).any(|message| {
                let remaining = (message.created_at + message.get_ttl(&model.settings))
                    .duration_since(now + EXPIRY_ROUNDING_ERROR);
                remaining.is_zero()
                    || model.apply_exemption(
                        Exemption::ClockError,
                        remaining <= model.compute_clock_error(message),
                    )
            }),
            SenderRestored => {
                let host = model.get_host(Host::Node(sender.node));
                host.restore_index > message.creation_index
                    || model.apply_exemption(
                        Exemption::PossiblyLostCancellation,
                        self.may_have_lost_cancellation(model, message),
                    )
            }
            OutcomeUnknown => any_direction(&|_, recipient| {
                self.may_have_lost_claim(model, recipient, origin_index)
                    || self.may_repeat_dropped_claim(model, sender.id, recipient)
            }),
            // A retired agent's hub can leave the federation, and its log with it.
            UnknownRecipient => check_peer(model, message.recipient, |agent| {
                model.apply_exemption(
                    Exemption::RemovedHomeOfRetiredAgent,
                    model.is_retiring(agent) && model.has_removed_home(agent),
                ) || model.apply_exemption(
                    Exemption::AgentLostByAllSigners,
                    model.has_unreported_group_loss(agent),
                )
            }),
            Duplicitous => message.any_agent(|agent| model.explain_fork(agent)),
            Retired => message.any_agent(|agent| model.is_retiring(agent)),
            Blocked | Rejected | TooManyAttempts if message.recipient.is_none() => false,
            Blocked => any_direction(&|sender, recipient| {
                self.blocked_pairs.contains(&(sender, recipient))
            }),
            Rejected => any_receiving_node(&|node| self.rejecting_nodes.contains(&node)),
            TooManyAttempts => any_receiving_node(&|node| {
                let host = model.get_host(Host::Node(node));
                host.has_redelivery && host.consumer_stop_index > origin_index
            }),
            Canceled => model
                .messages
                .list_related_messages(message)
                .any(|related| self.canceled_messages.contains(&(related.sender.id, related.id))),
            HandlerError | TooLarge | NoConsumer | PayloadDamaged | Skipped => false,
            // `DelegationCheck` has the causes.
            InvalidDelegation => true,
            // Hubs refuse the expiry of a clock that is this far ahead.
            Restored if message.task.is_none() => model.apply_exemption(
                Exemption::ClockError,
                model.compute_clock_error(message) + message.get_ttl(&model.settings)
                    > MAX_MESSAGE_TTL
                    && model.get_attach(sender.node, sender.id).fence_index
                        > message.creation_index,
            ),
            _ if message.task.is_none() => false,
            Conflict => model.is_cloned(sender.id) || model.explain_fork(sender.id),
            Restored => model.may_have_recovered(sender.id),
            PeerRestored => message.recipient.is_none_or(|agent| model.may_have_recovered(agent)),
            DeadlineExceeded => self.has_cause(model, message, Expired, now),
            TaskEnded => {
                message.task.is_some_and(|task| self.closed_tasks.contains(&task))
                    || [
                        Expired,
                        OutcomeUnknown,
                        UnknownRecipient,
                        Duplicitous,
                        Retired,
                        Blocked,
                        Rejected,
                        TooManyAttempts,
                        Canceled,
                    ]
                    .into_iter()
                    .any(|reason| self.has_cause(model, message, reason, now))
            }
        }
    }

    /// Bug 19.3: the node had not transmitted `message` when it crashed, which it cannot tell from a
    /// rollback in place, and its sender has recovered with an incomplete entry since.
    fn may_have_lost_cancellation(&self, model: &Model, message: &Message) -> bool {
        let &Message { sender, id, creation_index, .. } = message;
        let follows_creation = |index: Option<&usize>| index > Some(&creation_index);
        matches!(message.request, MessageRequest::Send(request) if !request.retry)
            && !follows_creation(self.transmission_indexes.get(&(sender.node, sender.id, id)))
            && follows_creation(self.crash_indexes.get(&sender.node))
            && model.get_attach(sender.node, sender.id).fence_index > creation_index
            && model.log.has_incomplete_import_since(sender.id, creation_index)
    }

    /// Whether `sender` has recovered since a claim of its stream that `recipient` imported only as a
    /// watermark. Each simulated message has an idempotency key.
    fn may_repeat_dropped_claim(&self, model: &Model, sender: AgentId, recipient: AgentId) -> bool {
        let stream = model.compute_stream_digest(sender, recipient);
        model.apply_exemption(
            Exemption::RepetitionBelowWatermark,
            (stream.zip(self.fences.get(&sender)))
                .is_some_and(|(stream, &fence)| model.log.has_watermark_below_fence(stream, fence)),
        )
    }

    /// Whether `recipient` had claimed the message.
    fn may_have_claimed(
        &self,
        model: &Model,
        recipient: AgentId,
        message: (AgentId, MessageId),
    ) -> bool {
        self.loaded_claims.contains(&message) || model.may_have_logged_claim(recipient, message)
    }

    /// Whether `agent` may have lost a claim that it made after `index`, or cannot rule that out.
    fn may_have_lost_claim(&self, model: &Model, agent: AgentId, index: usize) -> bool {
        (self.interruption_indexes.get(&agent) > Some(&index) && model.may_have_recovered(agent))
            || model
                .list_nodes(agent)
                .into_iter()
                .any(|node| model.get_host(Host::Node(node)).consumer_stop_index > index)
            || model.apply_exemption(
                Exemption::IncompleteEntry,
                model.log.has_incomplete_import_since(agent, index),
            )
            || model.apply_exemption(
                Exemption::EarlierIncompleteEntry,
                model.has_incomplete_import(agent),
            )
            || model.apply_exemption(Exemption::ClonedAgent, model.is_cloned(agent))
    }
}

/// Returns whether `condition` holds for `peer`, or the history does not identify it.
fn check_peer(model: &Model, peer: Option<AgentId>, condition: impl Fn(AgentId) -> bool) -> bool {
    peer.is_some_and(condition)
        || model.apply_exemption(Exemption::UnidentifiedPeer, peer.is_none())
}
