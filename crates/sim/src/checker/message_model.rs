//! What applications have asked their nodes to send.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_client::types::{Address, Outcome};
use zoweave_protocol::{AgentId, Instant, MessageId, Settings, TaskId};

use crate::history::Record;
use crate::{Agent, MessageIndex, MessageRequest, Observation};

#[derive(Default)]
pub(super) struct MessageModel<'a> {
    messages: BTreeMap<MessageIndex, Message<'a>>,
    task_requests: BTreeMap<TaskId, MessageIndex>,
}

pub(super) struct Message<'a> {
    pub sender: &'a Agent,
    pub id: MessageId,
    /// Absent for a contact's name, and for a task that no simulated application opened.
    pub recipient: Option<AgentId>,
    pub request: &'a MessageRequest,
    pub task: Option<TaskId>,
    pub creation_index: usize,
    pub created_at: Instant,
    pub submitted_at: Instant,
    outcome: Option<&'a Outcome>,
}

impl<'a> MessageModel<'a> {
    pub fn apply_record(
        &mut self,
        creation_index: usize,
        &Record { time, ref observation }: &'a Record,
    ) {
        match *observation {
            Observation::MessageCreated { message: index, id, ref sender, ref request } => {
                let (recipient, task) = match &**request {
                    MessageRequest::Send(request) => (get_identifier(&request.to), None),
                    MessageRequest::OpenTask(request) => {
                        let task = TaskId::from_request(sender.id, id);
                        self.task_requests.insert(task, index);
                        (get_identifier(&request.to), Some(task))
                    }
                    &MessageRequest::UpdateTask(task, _) => {
                        (self.find_task_peer(task, sender.id), Some(task))
                    }
                };
                let message = Message {
                    sender,
                    id,
                    recipient,
                    request,
                    task,
                    creation_index,
                    created_at: time,
                    submitted_at: time,
                    outcome: None,
                };
                self.messages.insert(index, message);
            }
            Observation::MessageFinished { message, ref outcome } => {
                self.messages.entry(message).and_modify(|message| message.outcome = Some(outcome));
            }
            Observation::MessageSubmitted { message, .. } => {
                self.messages.entry(message).and_modify(|message| message.submitted_at = time);
            }
            _ => {}
        }
    }

    pub fn get_message(&self, index: MessageIndex) -> &Message<'a> {
        &self.messages[&index]
    }

    pub fn find_task_request(&self, task: TaskId) -> Option<&Message<'a>> {
        self.messages.get(self.task_requests.get(&task)?)
    }

    /// Returns when the message's task was created, or else the message.
    pub fn get_origin_index(&self, message: &Message) -> usize {
        let request = message.task.and_then(|task| self.find_task_request(task));
        request.map_or(message.creation_index, |request| request.creation_index)
    }

    /// Returns `message` and the other messages of its task.
    pub fn list_related_messages(&self, message: &Message) -> impl Iterator<Item = &Message<'a>> {
        let (index, task) = (message.creation_index, message.task);
        self.messages.values().filter(move |other| {
            other.creation_index == index || (task.is_some() && other.task == task)
        })
    }

    fn find_task_peer(&self, task: TaskId, agent: AgentId) -> Option<AgentId> {
        let request = self.find_task_request(task)?;
        if request.sender.id == agent { request.recipient } else { Some(request.sender.id) }
    }
}

impl Message<'_> {
    /// Whether `condition` holds for the sender, or may hold for the recipient.
    pub fn any_agent(&self, condition: impl Fn(AgentId) -> bool) -> bool {
        condition(self.sender.id) || self.recipient.is_none_or(condition)
    }

    pub fn get_ttl(&self, settings: &Settings) -> Duration {
        let ttl_ms = match self.request {
            MessageRequest::Send(request) => request.ttl_ms,
            MessageRequest::OpenTask(request) => request.timeout_ms,
            MessageRequest::UpdateTask(..) => None,
        };
        ttl_ms.map_or(settings.message_ttl, Duration::from_millis)
    }
}

pub(super) fn get_identifier(address: &Address) -> Option<AgentId> {
    let Address::Identifier { id, .. } = *address else { return None };
    Some(id)
}
