//! A task's messages reach the consumer that took its request, in order, and a task that was
//! canceled while it waited starts no handler. No task changes after its deadline.

use std::collections::BTreeMap;

use zoweave_client::types::{EventData, ReceivedMessage, TaskRole};
use zoweave_protocol::{Instant, TaskId, TaskState, Timestamp};

use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::world::START_TIME;
use crate::{Host, MessageIndex, Observation};

#[derive(Default)]
pub(super) struct TaskCheck {
    /// By the worker's node.
    tasks: BTreeMap<(usize, TaskId), StartedTask>,

    /// The start and the end of each period in which no consumer of a node polled.
    idle_periods: BTreeMap<usize, Vec<(Instant, Timestamp)>>,
}

struct StartedTask {
    owner: usize,
    request: MessageIndex,
    last_message: MessageIndex,
}

impl Check<'_> for TaskCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::NodeEvent { node, event: EventData::Task(ref task) } => {
                let deadline = Instant(0) + task.deadline.duration_since(START_TIME);
                let request = model.messages.find_task_request(task.id);
                ensure!(
                    request.is_none_or(|request| model.is_within_deadline(
                        request,
                        deadline,
                        node,
                        record.time
                    )),
                    "node {node} changed {task:?} {:?} after its deadline",
                    record.time.duration_since(deadline)
                );
            }
            Observation::ConsumerResumed { node, idle_since, wall_time } => {
                self.idle_periods.entry(node).or_default().push((idle_since, wall_time));
            }
            Observation::HandlerStarted {
                node,
                consumer,
                message: Some(message),
                ref received,
            } => {
                self.check_handler_run(model, (node, consumer), message, received)?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl TaskCheck {
    fn check_handler_run(
        &mut self,
        model: &Model,
        (node, consumer): (usize, usize),
        message: MessageIndex,
        received: &ReceivedMessage,
    ) -> Result<(), String> {
        let Some(context) = received.task.filter(|task| task.role == TaskRole::Worker) else {
            return Ok(());
        };
        if context.state == Some(TaskState::Submitted) {
            let task = StartedTask { owner: consumer, request: message, last_message: message };
            self.tasks.insert((node, context.id), task);
        }
        let Some(task) = self.tasks.get_mut(&(node, context.id)) else { return Ok(()) };
        let (request, previous) = (model.messages.get_message(task.request), task.last_message);
        ensure!(
            consumer == task.owner
                || model.get_host(Host::Node(node)).consumer_stop_index > request.creation_index,
            "{message:?} went to consumer {consumer}, but consumer {} owns its task",
            task.owner
        );

        // After an undetected restore, the worker runs its handlers again from the backup's state.
        let is_unfenced = model.find_agent(node, &received.agent).is_some_and(|worker| {
            model.is_unprotected_since(worker, request.creation_index)
                && model.has_diverged_since(worker, request.creation_index)
        });
        let host = model.get_host(Host::Node(node));
        let is_redelivery = received.redelivered
            && host.has_redelivery
            && host.consumer_stop_index > request.creation_index;
        ensure!(
            previous <= message
                || is_redelivery
                || model.apply_exemption(Exemption::UnnoticedRestoreOfTask, is_unfenced)
                || model.apply_exemption(
                    Exemption::OrderAcrossOutboxes,
                    model.has_diverged_since(received.sender, request.creation_index)
                ),
            "{message:?} was processed after {previous:?} of the same task"
        );
        task.last_message = message;
        let canceled_at = received.accepted_at
            + model.clocks.compute_error([Host::Node(node)], request.creation_index);
        let mut idle_periods = self.idle_periods.get(&node).into_iter().flatten();
        ensure!(
            context.state != Some(TaskState::Canceled)
                || !idle_periods
                    .any(|&(start, end)| start <= request.created_at && canceled_at < end),
            "{:?} started a handler, although {message:?} had canceled its task",
            task.request
        );
        Ok(())
    }
}
