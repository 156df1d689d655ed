//! P4: the reason of each failure names something that happened.

use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_client::types::{EventData, TaskRole};
use zoweave_protocol::settings::MAX_MESSAGE_TTL;
use zoweave_protocol::{AgentId, FailureReason, Instant, MessageId, TaskId, TaskState};

use super::message_model::Message;
use super::{Check, Model, ensure};
use crate::history::Record;
use crate::{Host, MessageRequest, Observation};

/// Expiries have a resolution of one millisecond.
const EXPIRY_ROUNDING_ERROR: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct CauseCheck {
    /// The nodes whose consumer may have lost a claim.
    interrupted_nodes: BTreeSet<usize>,
    /// The agents that have recovered or were blocked.
    interrupted_agents: BTreeSet<AgentId>,
    loaded_claims: BTreeSet<(AgentId, MessageId)>,
    /// The tasks that an application has tried to end.
    closed_tasks: BTreeSet<TaskId>,
}

impl Check<'_> for CauseCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::MessageCreated { ref request, .. } => {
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
                    ensure!(
                        self.may_have_claimed(model, recipient, (message.sender.id, outcome.id)),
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
                ensure!(
                    worker.is_none_or(|worker| self.may_have_lost_claim(model, worker)),
                    "task {} failed as outcome_unknown, but its worker lost no claim",
                    task.id
                );
            }
            Observation::ConsumerStopped { node }
            | Observation::Paused { host: Host::Node(node) } => {
                self.interrupted_nodes.insert(node);
            }
            Observation::ClaimsLoaded { ref claims } => self.loaded_claims.extend(claims),
            Observation::Attached { agent, fence: 1.., .. } => {
                _ = self.interrupted_agents.insert(agent)
            }
            Observation::NodeEvent { event: EventData::AgentState { id, .. }, .. } => {
                self.interrupted_agents.insert(id);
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
        match reason {
            // A task's messages expire with it.
            Expired => [message].into_iter().chain(task_request).any(|message| {
                message.created_at + message.get_ttl(&model.settings)
                    <= now + model.max_clock_offset * 2 + EXPIRY_ROUNDING_ERROR
            }),
            SenderRestored => {
                model.get_host(Host::Node(sender.node)).restore_index > message.creation_index
// Without its entry, a crashed node cannot exclude a rollback past a cancellation.
|| (message.task.is_none() && model.log.has_incomplete_import(sender.id))
            }
            // A task ends with the reason of a failed message in either direction.
            OutcomeUnknown => {
                message.recipient.is_none_or(|agent| self.may_have_lost_claim(model, agent))
                    || (message.task.is_some() && self.may_have_lost_claim(model, sender.id))
            }
            // A retired agent's hub can leave the federation, and its log with it.
            UnknownRecipient => (message.recipient).is_none_or(|agent| {
                model.has_unreported_group_loss(agent)
                    || (model.is_retiring(agent) && model.has_removed_home(agent))
            }),
            Duplicitous => message.any_agent(|agent| model.may_be_forked(agent)),
            Retired => message.any_agent(|agent| model.is_retiring(agent)),
            Blocked | Rejected | HandlerError | TooLarge | TooManyAttempts | NoConsumer
            | Canceled | PayloadDamaged => false,
            // Hubs refuse the expiry of a clock that is this far ahead.
            Restored if message.task.is_none() => {
                model.max_clock_offset + message.get_ttl(&model.settings) > MAX_MESSAGE_TTL
                    && model.get_attach(sender.node, sender.id).fence_index > message.creation_index
            }
            _ if message.task.is_none() => false,
            Conflict => model.is_cloned(sender.id) || model.may_be_forked(sender.id),
            Restored => model.may_have_recovered(sender.id),
            PeerRestored => message.recipient.is_none_or(|agent| model.may_have_recovered(agent)),
            DeadlineExceeded => self.has_cause(model, message, Expired, now),
            TaskEnded => {
                message.task.is_some_and(|task| self.closed_tasks.contains(&task))
                    || [Expired, OutcomeUnknown, UnknownRecipient, Duplicitous, Retired]
                        .into_iter()
                        .any(|reason| self.has_cause(model, message, reason, now))
            }
        }
    }

    /// Whether `recipient` had claimed the message, or a stated limit keeps it from knowing.
    fn may_have_claimed(
        &self,
        model: &Model,
        recipient: AgentId,
        message: (AgentId, MessageId),
    ) -> bool {
        self.loaded_claims.contains(&message) || model.may_have_logged_claim(recipient, message)
    }

    fn may_have_lost_claim(&self, model: &Model, agent: AgentId) -> bool {
        (self.interrupted_agents.contains(&agent) && model.may_have_recovered(agent))
            || model.is_cloned(agent)
            || model.list_nodes(agent).iter().any(|node| self.interrupted_nodes.contains(node))
    }
}
