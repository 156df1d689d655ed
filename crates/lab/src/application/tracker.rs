//! The messages and tasks whose end an application awaits.

use foldhash::HashMap;
use zoweave_client::types::DeliveryKey;
use zoweave_protocol::{Failure, MessageId, TaskId};

use crate::history::Handler;
use crate::plan::MessageNumber;

#[derive(Default)]
pub struct Tracker {
    /// Final messages stay, so that an outcome that changes later is recorded too.
    messages: HashMap<MessageId, SentMessage>,
    /// The senders of the messages that the node accepted and that are not final.
    pub(super) pending: HashMap<MessageId, u32>,
    pub(super) open_tasks: HashMap<TaskSide, OpenTask>,
    /// Messages that are scheduled, and that the node has not yet accepted or refused.
    pub(super) unanswered_count: usize,
    pub(super) answered_call_count: u64,
    /// For `repeat_keys`, the first accepted message of each sender and recipient.
    pub(super) first_messages: HashMap<[u32; 2], super::Outgoing>,
    /// What an earlier lab process handled, with each consumer's index in its pool.
    pub processed_messages: Vec<(u32, DeliveryKey)>,
    /// The requests on which an earlier lab process was still working.
    pub interrupted_tasks: Vec<InterruptedTask>,
}

pub struct InterruptedTask {
    pub id: TaskId,
    pub request: Handler,
    /// The task's messages that have a submission record.
    pub submitted: Vec<MessageNumber>,
}

struct SentMessage {
    number: MessageNumber,
    /// The last outcome that was recorded.
    outcome: Option<Result<(), Failure>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct TaskSide {
    pub id: TaskId,
    pub is_requester: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct OpenTask {
    pub number: MessageNumber,
    pub agent: u32,
    /// False while the call that opens the task is unanswered.
    pub is_known_to_node: bool,
}

impl MessageNumber {
    pub fn to_idempotency_key(self) -> String {
        self.0.to_string()
    }

    pub fn to_message_id(self) -> MessageId {
        MessageId::from_idempotency_key(&self.to_idempotency_key())
    }
}

impl Tracker {
    /// Must precede the call, since the outcome can arrive before the call's response.
    pub fn add_message(&mut self, id: MessageId, number: MessageNumber) {
        self.messages.entry(id).or_insert(SentMessage { number, outcome: None });
    }

    pub fn mark_accepted(&mut self, id: MessageId, sender: u32) {
        if self.messages.get(&id).is_some_and(|message| message.outcome.is_none()) {
            self.pending.insert(id, sender);
        }
    }

    /// Returns the message's number, unless the outcome is a repetition or the message is not this
    /// application's.
    pub fn set_outcome(
        &mut self,
        id: MessageId,
        failure: Option<Failure>,
    ) -> Option<MessageNumber> {
        let message = self.messages.get_mut(&id)?;
        let outcome = failure.map_or(Ok(()), Err);
        self.pending.remove(&id);
        (message.outcome.replace(outcome) != Some(outcome)).then_some(message.number)
    }

    pub fn open_task(&mut self, side: TaskSide, task: OpenTask) {
        self.open_tasks.insert(side, task);
    }

    pub(super) fn list_processed_messages(&self, pool_index: u32) -> Vec<DeliveryKey> {
        let messages = self.processed_messages.iter().filter(|(index, _)| *index == pool_index);
        messages.map(|(_, key)| key.clone()).collect()
    }

    pub fn count_unfinished(&self) -> usize {
        self.unanswered_count + self.pending.len() + self.open_tasks.len()
    }
}
