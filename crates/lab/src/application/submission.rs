//! Hands one batch of messages to the node, and records its answers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::mpsc;
use zoweave_client::Error;
use zoweave_client::types::{
    BatchResults, ErrorCode, ForAgent, OpenTaskRequest, Outcome, SendRequest, TaskChange,
    TaskUpdate, UpdateTaskRequest,
};
use zoweave_protocol::{MessageId, Payload, TaskId, TaskState};

use super::{Application, OpenTask, TaskSide, build_payload};
use crate::cluster::format_agent_name;
use crate::history::{Answer, Record, Submission, Time, convert_to_time};
use crate::plan::MessageNumber;
use crate::scenario::Traffic;

pub struct Outgoing {
    number: MessageNumber,
    id: MessageId,
    scheduled: Time,
    sender: u32,
    pub(super) recipient: u32,
    pub(super) size_bytes: usize,
    pub(super) operation: Operation,
    /// The start of the first call that the node may have applied.
    pub called: Option<Time>,
    checksum: u32,
    backpressure_refusals: u32,
}

pub enum Operation {
    Send,
    OpenTask,
    /// `_completion` is dropped once the node has answered.
    UpdateTask {
        task: TaskId,
        state: TaskState,
        _completion: Option<mpsc::Sender<()>>,
    },
}

/// The node's answer for one message.
enum Reply {
    Message(Outcome),
    Task(TaskChange),
}

impl Outgoing {
    pub fn new(
        number: MessageNumber,
        scheduled: Time,
        [sender, recipient]: [u32; 2],
        size_bytes: usize,
        operation: Operation,
    ) -> Self {
        let id = number.to_message_id();
        Self {
            number,
            id,
            scheduled,
            sender,
            recipient,
            size_bytes,
            operation,
            called: None,
            checksum: 0,
            backpressure_refusals: 0,
        }
    }
}

impl Application {
    /// Returns the messages whose call must be repeated.
    pub(super) async fn submit_batch(self: Arc<Self>, batch: Vec<Outgoing>) -> Vec<Outgoing> {
        let (sends, others): (_, Vec<_>) =
            batch.into_iter().partition(|message| matches!(message.operation, Operation::Send));
        let (openings, updates) = others
            .into_iter()
            .partition(|message| matches!(message.operation, Operation::OpenTask));
        let calls =
            [sends, openings, updates].into_iter().filter(|messages: &Vec<_>| !messages.is_empty());
        let unanswered =
            futures_util::future::join_all(calls.map(|messages| self.submit_messages(messages)));
        unanswered.await.into_iter().flatten().collect()
    }

    /// All `messages` have the same kind of operation.
    async fn submit_messages(self: &Arc<Self>, mut messages: Vec<Outgoing>) -> Vec<Outgoing> {
        let payloads = self.prepare_messages(&mut messages);
        let (gap_count, called) =
            (self.gap_count.load(Ordering::SeqCst), self.context.recorder.now());
        let call = self.call_node(&messages, payloads);
        let (replies, call_error) = match self.context.stop.run_until_cancelled(call).await {
            Some(Ok(replies)) => (replies, None),
            Some(Err(error)) => (Vec::new(), Some(error)),
            None => {
                // The run has ended during the call, which the node may have applied.
                messages.iter_mut().for_each(|message| _ = message.called.get_or_insert(called));
                let answers = messages.into_iter().map(|message| (message, Answer::Unknown));
                self.record_answers(answers.collect());
                return Vec::new();
            }
        };
        let mut replies = replies.into_iter().map(|reply| reply.map_err(Error::Api));
        let (mut answers, mut accepted, mut unanswered) = (Vec::new(), Vec::new(), Vec::new());
        for mut message in messages {
            let (reply, item_error) = replies.next().map_or((None, None), |reply| match reply {
                Ok(reply) => (Some(reply), None),
                Err(error) => (None, Some(error)),
            });
            let error = item_error.as_ref().or(call_error.as_ref());
            if error.is_none_or(Error::may_have_been_applied) {
                message.called.get_or_insert(called);
            }
            if error.and_then(Error::code) == Some(ErrorCode::Backpressure) {
                message.backpressure_refusals += 1;
            }
            if reply.is_some() {
                self.schedule_cancellation(&message);
            }
            accepted.extend(reply);
            let classify = |error| classify_error(&message, error, self.process.is_none());
            match error.map_or(Some(Answer::Accepted), classify) {
                Some(answer) => answers.push((message, answer)),
                None => unanswered.push(message),
            }
        }
        let has_failed_update = answers.iter().any(|(message, answer)| {
            *answer != Answer::Accepted && matches!(message.operation, Operation::UpdateTask { .. })
        });
        self.record_answers(answers);
        self.record_replies(accepted);
        // A restart's gap in the events may have been handled before these answers were tracked.
        if has_failed_update || self.gap_count.load(Ordering::SeqCst) != gap_count {
            self.reconciliation.notify_one();
        }
        unanswered
    }

    fn prepare_messages(&self, messages: &mut [Outgoing]) -> Vec<Payload> {
        let mut tracker = self.tracker.lock().unwrap();
        for message in &*messages {
            tracker.add_message(message.id, message.number);
            if let Some(side) = self.find_opened_task(message).filter(|_| message.called.is_none())
            {
                let task = OpenTask {
                    number: message.number,
                    agent: message.sender,
                    is_known_to_node: false,
                };
                tracker.open_task(side, task);
            }
        }
        drop(tracker);
        let build = |message: &mut Outgoing| {
            let payload = self.build_message_payload(message);
            message.checksum = crc32fast::hash(&payload.bytes);
            payload
        };
        messages.iter_mut().map(build).collect()
    }

    async fn call_node(
        &self,
        messages: &[Outgoing],
        payloads: Vec<Payload>,
    ) -> Result<BatchResults<Reply>, Error> {
        let (mut sends, mut openings, mut updates) = (Vec::new(), Vec::new(), Vec::new());
        let mut send_indexes = Vec::new();
        for (message, payload) in messages.iter().zip(payloads) {
            let agent = format_agent_name(message.sender);
            let idempotency_key = Some(message.number.to_idempotency_key());
            let retry = message.called.is_some();
            let get_address = || self.context.cluster.keys.get_address(message.recipient);
            match message.operation {
                Operation::Send => {
                    let request = SendRequest {
                        idempotency_key,
                        retry,
                        ..SendRequest::new(get_address(), payload)
                    };
                    if let Some(request) = self.build_repeated_request(message) {
                        sends.push(ForAgent { agent: agent.clone(), request });
                    }
                    send_indexes.push(sends.len());
                    sends.push(ForAgent { agent, request });
                }
                Operation::OpenTask => {
                    let get_timeout =
                        |index| self.context.plan.scenario.compute_task_timeout(index);
                    let timeout_ms = message
                        .number
                        .traffic_index()
                        .map(|index| get_timeout(index).as_millis() as u64);
                    let request = OpenTaskRequest {
                        idempotency_key,
                        retry,
                        timeout_ms,
                        ..OpenTaskRequest::new(get_address(), payload)
                    };
                    openings.push(ForAgent { agent, request });
                }
                Operation::UpdateTask { task, state, .. } => {
                    let request = UpdateTaskRequest {
                        state: Some(state),
                        payload,
                        idempotency_key,
                        retry,
                        ..Default::default()
                    };
                    updates.push(TaskUpdate { agent, task, request });
                }
            }
        }
        let client = &self.client;
        if !sends.is_empty() {
            let results = client.send_messages(&sends).await?;
            return Ok(send_indexes
                .into_iter()
                .map(|index| results[index].clone().map(Reply::Message))
                .collect());
        }
        let results = match openings.is_empty() {
            true => client.update_tasks(&updates).await?,
            false => client.open_tasks(&openings).await?,
        };
        Ok(results.into_iter().map(|result| result.map(Reply::Task)).collect())
    }

    /// Returns a retry of the first message between the same agents, while its key is surely in use.
    fn build_repeated_request(&self, message: &Outgoing) -> Option<SendRequest> {
        self.get_traffic(message.number).filter(|traffic| traffic.repeat_keys)?;
        let mut tracker = self.tracker.lock().unwrap();
        let pair = [message.sender, message.recipient];
        let first = tracker.first_messages.get(&pair)?;
        let max_age = convert_to_time(self.context.plan.scenario.settings.message_ttl / 2);
        if first.scheduled + max_age < self.context.recorder.now() {
            tracker.first_messages.remove(&pair);
            return None;
        }
        let address = self.context.cluster.keys.get_address(first.recipient);
        Some(SendRequest {
            idempotency_key: Some(first.number.to_idempotency_key()),
            retry: true,
            ..SendRequest::new(address, self.build_message_payload(first))
        })
    }

    fn build_message_payload(&self, message: &Outgoing) -> Payload {
        let plan = &self.context.plan;
        let instance = plan.topology.get_instance(self.node, message.sender);
        build_payload(plan.scenario.seed, message.number, instance, message.size_bytes)
    }

    pub(super) fn get_traffic(&self, number: MessageNumber) -> Option<&Traffic> {
        self.context.plan.scenario.traffic.get(number.traffic_index()?)
    }

    /// Does nothing unless `request` has opened a task whose traffic has `cancel_after`.
    fn schedule_cancellation(self: &Arc<Self>, request: &Outgoing) -> Option<()> {
        let traffic = self.get_traffic(request.number)?;
        let scheduled = request.scheduled + convert_to_time(traffic.cancel_after?);
        let (task, state) = (self.find_opened_task(request)?.id, TaskState::Canceled);
        let cancellation = Outgoing::new(
            MessageNumber(request.number.0 + traffic.step_count() - 1),
            scheduled,
            [request.sender, request.recipient],
            0,
            Operation::UpdateTask { task, state, _completion: None },
        );
        let application = self.clone();
        self.context.spawn_until_stopped(async move {
            application.context.recorder.sleep_until(scheduled).await;
            application.send_message(cancellation);
        });
        Some(())
    }

    pub(super) fn record_answers(&self, answers: Vec<(Outgoing, Answer)>) {
        let time = self.context.recorder.now();
        let mut tracker = self.tracker.lock().unwrap();
        tracker.unanswered_count -= answers.len();
        tracker.answered_call_count += 1;
        let mut records: Vec<Record> = Vec::with_capacity(answers.len());
        for (message, answer) in answers {
            let opened_task = self.find_opened_task(&message);
            if answer == Answer::Accepted {
                tracker.mark_accepted(message.id, message.sender);
                if let Some(task) = opened_task.and_then(|side| tracker.open_tasks.get_mut(&side)) {
                    task.is_known_to_node = true;
                }
            } else if let Some(side) = opened_task {
                tracker.open_tasks.remove(&side);
            }
            let Outgoing { number, sender, recipient, scheduled, checksum, .. } = message;
            let (node, called) = (self.node, message.called.unwrap_or(time));
            let submission = Submission {
                time,
                message: number,
                node,
                sender,
                recipient,
                scheduled,
                called,
                call: tracker.answered_call_count,
                checksum,
                answer,
                backpressure_refusals: message.backpressure_refusals,
            };
            if submission.answer == Answer::Accepted
                && self.get_traffic(number).is_some_and(|traffic| traffic.repeat_keys)
            {
                tracker.first_messages.entry([sender, recipient]).or_insert(message);
            }
            records.push(submission.into());
        }
        self.context.recorder.append_all(records);
    }

    /// A repeated send can find its message final, or its task ended.
    fn record_replies(&self, replies: Vec<Reply>) {
        let outcomes = replies.into_iter().map(|reply| match reply {
            Reply::Message(outcome) => outcome,
            Reply::Task(change) => {
                self.record_task_state(&change.task);
                change.message
            }
        });
        self.record_outcomes(outcomes.filter(Outcome::is_final).map(|outcome| (outcome, None)));
    }

    fn find_opened_task(&self, message: &Outgoing) -> Option<TaskSide> {
        matches!(message.operation, Operation::OpenTask).then(|| TaskSide {
            id: TaskId::from_request(
                self.context.cluster.keys.get_agent_id(message.sender),
                message.id,
            ),
            is_requester: true,
        })
    }
}

/// Returns `None` if the call must be repeated.
fn classify_error(message: &Outgoing, error: &Error, has_replicas: bool) -> Option<Answer> {
    let is_new =
        message.called.is_none() && !matches!(message.operation, Operation::UpdateTask { .. });
    if is_new && !has_replicas && matches!(error, Error::Connect { .. }) {
        return Some(Answer::Refused);
    }
    let code = error.code().map_or("invalid_response".to_owned(), |code| code.to_string());
    (!error.is_transient()).then_some(Answer::Error(code))
}
