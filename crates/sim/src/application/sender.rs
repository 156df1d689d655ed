//! The sending side of an application: it submits messages in order, retries each under its
//! idempotency key until the node answers, and then awaits the outcome.

use std::collections::{BTreeMap, VecDeque};

use zoweave_client::types::limits::MAX_WAIT_MS;
use zoweave_client::types::{
    ApiError, DeliveryKey, ErrorCode, ForAgent, MessageKey, OpenTaskRequest, Outcome,
    OutcomesRequest, ReceivedMessage, SendRequest, TaskUpdate, UpdateTaskRequest, WaitCondition,
};
use zoweave_node::command::{OutboxCommand, TasksCommand};
use zoweave_node::{Command, Reply};
use zoweave_protocol::{AgentId, MessageId, Payload, SendId, TaskId};

use super::Call;
use super::files::build_upload_command;
use crate::world::World;
use crate::{Agent, MessageIndex, Observation};

/// Keeps the calls of a test with thousands of messages small.
const MAX_BATCH_LENGTH: usize = 256;

/// A call that sends one message. The application sets `retry`, and a missing idempotency key.
#[derive(Debug, Clone)]
pub enum MessageRequest {
    Send(SendRequest),
    OpenTask(OpenTaskRequest),
    UpdateTask(TaskId, UpdateTaskRequest),
}

pub(crate) struct Message {
    pub sender: Agent,
    pub id: MessageId,
    /// From the node's answer to the submission.
    send_id: Option<SendId>,
    pub request: MessageRequest,
    /// The `retry` of the latest attempt.
    was_retry: bool,
    /// The final outcome, or the node's refusal.
    pub result: Option<Result<Outcome, ApiError>>,
}

/// The messages of all applications.
#[derive(Default)]
pub(crate) struct Messages {
    messages: Vec<Message>,
    indexes: BTreeMap<(AgentId, MessageId), Vec<MessageIndex>>,
}

#[derive(Default)]
pub(crate) struct Sender {
    unsubmitted: VecDeque<MessageIndex>,
    is_submitting: bool,
    /// The node lacks the file of the first unsubmitted message. It has what the node has confirmed.
    upload: Option<Option<u64>>,
    /// Accepted messages whose outcome no open call awaits.
    unwatched: Vec<MessageIndex>,
}

impl MessageRequest {
    pub fn payload(&self) -> &Payload {
        match self {
            Self::Send(request) => &request.payload,
            Self::OpenTask(request) => &request.payload,
            Self::UpdateTask(_, request) => &request.payload,
        }
    }

    fn idempotency_fields(&mut self) -> (&mut Option<String>, &mut bool) {
        match self {
            Self::Send(request) => (&mut request.idempotency_key, &mut request.retry),
            Self::OpenTask(request) => (&mut request.idempotency_key, &mut request.retry),
            Self::UpdateTask(_, request) => (&mut request.idempotency_key, &mut request.retry),
        }
    }
}

impl Messages {
    pub fn add_message(&mut self, sender: Agent, mut request: MessageRequest) -> MessageIndex {
        let index = MessageIndex(self.messages.len());
        let key = request.idempotency_fields().0.get_or_insert(format!("message-{}", index.0));
        let id = MessageId::from_idempotency_key(key);
        self.indexes.entry((sender.id, id)).or_default().push(index);
        self.messages.push(Message {
            sender,
            id,
            send_id: None,
            request,
            was_retry: false,
            result: None,
        });
        index
    }

    pub fn get_message(&self, index: MessageIndex) -> &Message {
        &self.messages[index.0]
    }

    /// Returns the first message that was sent under the sender and the id of `key`.
    pub fn find_index(&self, key: &DeliveryKey) -> Option<MessageIndex> {
        self.indexes.get(&(key.sender, key.id))?.first().copied()
    }

    /// As [`Self::find_index`], but the payload selects among the messages that share an id.
    pub fn find_received(&self, received: &ReceivedMessage) -> Option<MessageIndex> {
        let indexes = self.indexes.get(&(received.sender, received.id))?;
        let has_payload = |index: &&MessageIndex| {
            *self.get_message(**index).request.payload() == received.payload
        };
        indexes.iter().find(has_payload).or(indexes.first()).copied()
    }

    /// Returns the command for one attempt, and marks any later attempt as a retry.
    fn build_command(&mut self, index: MessageIndex) -> Command {
        let message = &mut self.messages[index.0];
        let (agent, request) = (message.sender.name.clone(), message.request.clone());
        message.was_retry = std::mem::replace(message.request.idempotency_fields().1, true);
        match request {
            MessageRequest::Send(request) => {
                OutboxCommand::Send(vec![ForAgent { agent, request }.into()]).into()
            }
            MessageRequest::OpenTask(request) => {
                TasksCommand::Open(vec![ForAgent { agent, request }]).into()
            }
            MessageRequest::UpdateTask(task, request) => {
                TasksCommand::Update(vec![TaskUpdate { agent, task, request }]).into()
            }
        }
    }

    fn is_plain_send(&self, index: MessageIndex) -> bool {
        matches!(&self.get_message(index).request, MessageRequest::Send(request) if request.payload.to_file().is_none())
    }
}

impl Sender {
    pub fn enqueue_message(&mut self, message: MessageIndex) {
        self.unsubmitted.push_back(message);
    }

    pub fn add_due_calls(&mut self, messages: &mut Messages, calls: &mut Vec<(Call, Command)>) {
        if let Some(stored_bytes) = self.upload.take() {
            let Message { sender, request, .. } = messages.get_message(self.unsubmitted[0]);
            let file = request.payload().to_file().expect("only a file is uploaded");
            let command = build_upload_command(sender.name.clone(), file, stored_bytes);
            self.is_submitting = true;
            calls.push((Call::Upload(self.unsubmitted[0]), command.into()));
        }
        if let Some(first) = self.unsubmitted.pop_front_if(|_| !self.is_submitting) {
            self.is_submitting = true;
            let (mut batch, mut command) = (vec![first], messages.build_command(first));
            while let Command::Outbox(OutboxCommand::Send(items)) = &mut command
                && messages.is_plain_send(first)
                && batch.len() < MAX_BATCH_LENGTH
                && let Some(next) =
                    self.unsubmitted.pop_front_if(|next| messages.is_plain_send(*next))
                && let Command::Outbox(OutboxCommand::Send(item)) = messages.build_command(next)
            {
                batch.push(next);
                items.extend(item);
            }
            calls.push((Call::Submit(batch), command));
        }
        for batch in self.unwatched.chunks(MAX_BATCH_LENGTH) {
            let keys = (batch.iter().map(|index| messages.get_message(*index))).map(|message| {
                // Only the messages that share an id need their `send_id`.
                let is_shared = messages.indexes[&(message.sender.id, message.id)].len() > 1;
                MessageKey {
                    agent: message.sender.name.clone(),
                    id: message.id,
                    send_id: message.send_id.filter(|_| is_shared),
                }
            });
            let until = WaitCondition::AnyFinal;
            let request = OutcomesRequest { messages: keys.collect(), wait_ms: MAX_WAIT_MS, until };
            let command = OutboxCommand::WaitForOutcomes(request);
            calls.push((Call::AwaitOutcomes(batch.to_vec()), command.into()));
        }
        self.unwatched.clear();
    }

    /// Returns whether the node answered every message of `batch` for good.
    pub fn handle_submit_reply(
        &mut self,
        world: &mut World,
        messages: &mut Messages,
        batch: Vec<MessageIndex>,
        reply: Option<Reply>,
    ) -> bool {
        self.is_submitting = false;
        let results: Vec<Result<(Outcome, Option<TaskId>), ApiError>> = match reply {
            Some(Reply::Sent(results)) => {
                results.into_iter().map(|result| result.map(|outcome| (outcome, None))).collect()
            }
            Some(Reply::TasksChanged(results)) => results
                .into_iter()
                .map(|result| result.map(|change| (change.message, Some(change.task.id))))
                .collect(),
            Some(Reply::Error(error)) => vec![Err(error); batch.len()],
            _ => Vec::new(),
        };
        let mut results = results.into_iter();
        let mut retry_count = 0;
        for message in batch {
            let is_final = |result: &Result<_, ApiError>| {
                !result.as_ref().is_err_and(|error| error.code.is_transient())
            };
            let result = results.next();
            if let Some(Err(ApiError { code: ErrorCode::NeedsUpload, .. })) = &result {
                // That attempt had no effect.
                let Message { request, was_retry, .. } = &mut messages.messages[message.0];
                *request.idempotency_fields().1 = *was_retry;
                self.upload = Some(None);
            }
            let Some(result) = result.filter(|result| is_final(result) && self.upload.is_none())
            else {
                self.unsubmitted.insert(retry_count, message);
                retry_count += 1;
                continue;
            };
            match &result {
                Ok((outcome, _)) => {
                    messages.messages[message.0].send_id = outcome.send_id;
                    self.unwatched.push(message);
                }
                Err(error) => messages.messages[message.0].result = Some(Err(error.clone())),
            }
            let result = result.map(|(_, task)| task);
            world.record_observation(Observation::MessageSubmitted { message, result });
        }
        retry_count == 0
    }

    /// Returns whether the node has answered for good. After any other result, the message's next
    /// submission decides what follows.
    pub fn handle_upload_reply(
        &mut self,
        world: &mut World,
        messages: &mut Messages,
        message: MessageIndex,
        reply: Option<Reply>,
    ) -> bool {
        self.is_submitting = false;
        match reply {
            Some(Reply::File(status)) => {
                self.upload = (!status.is_complete).then_some(Some(status.stored_bytes));
                true
            }
            Some(Reply::Error(error)) if error.code == ErrorCode::TooLarge => {
                self.unsubmitted.pop_front();
                self.handle_submit_reply(world, messages, vec![message], Some(error.into()))
            }
            _ => false,
        }
    }

    /// Returns whether a message of `batch` has become final.
    pub fn handle_outcomes(
        &mut self,
        world: &mut World,
        messages: &mut Messages,
        batch: Vec<MessageIndex>,
        reply: Option<Reply>,
    ) -> bool {
        let outcomes = reply.and_then(|reply| Vec::<Outcome>::try_from(reply).ok());
        let mut outcomes = outcomes.into_iter().flatten();
        let mut has_final_outcome = false;
        for message in batch {
            let Some(outcome) = outcomes.next().filter(Outcome::is_final) else {
                self.unwatched.push(message);
                continue;
            };
            has_final_outcome = true;
            messages.messages[message.0].result = Some(Ok(outcome.clone()));
            world.record_observation(Observation::MessageFinished { message, outcome });
        }
        has_final_outcome
    }
}
