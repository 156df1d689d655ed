//! Determines the question that the model answers by default.

use std::collections::VecDeque;

use rmcp::model::RequestId;
use tokio::time::Instant;
use zoweave_client::types::{MessageId, ReceivedMessage, SendId, TaskId, TaskState};
use zoweave_types::collections::Cache;

use super::inbox::MAX_CROSSING_DELAY;

/// For a task beyond this count, the node determines the question that an update answers.
const QUESTION_CAPACITY: usize = 4096;

type QuestionKey = (TaskId, MessageId);

pub(super) struct ReadQuestions {
    /// For each task, the last question that the model has read, or `None` if it has none to answer.
    last_ids: Cache<TaskId, Option<MessageId>>,
    /// The send id distinguishes the questions that share an idempotency key.
    states: Cache<QuestionKey, (SendId, QuestionState)>,
    /// The recent calls of `get_task` that returned an unread question.
    queries: VecDeque<(RequestId, Instant, QuestionKey)>,
}

#[derive(Clone, Copy, PartialEq)]
enum QuestionState {
    Read,
    /// Only a cancelled `get_task` has returned it.
    Uncertain,
    Answered,
}

impl Default for ReadQuestions {
    fn default() -> Self {
        let (last_ids, states) = (Cache::new(QUESTION_CAPACITY), Cache::new(QUESTION_CAPACITY));
        Self { last_ids, states, queries: VecDeque::new() }
    }
}

impl ReadQuestions {
    pub fn get_last_id(&mut self, task_id: TaskId) -> Option<Option<MessageId>> {
        self.last_ids.get(&task_id).copied()
    }

    pub fn is_uncertain(&mut self, key: QuestionKey) -> bool {
        matches!(self.states.get(&key), Some((_, QuestionState::Uncertain)))
    }

    /// No earlier run can have shown a question of the task.
    pub fn record_new_task(&mut self, task_id: TaskId) {
        if self.get_last_id(task_id).is_none() {
            self.last_ids.insert(task_id, None);
        }
    }

    /// Records `message` if it is an unanswered question. `query_id` is the call of `get_task`, if any.
    pub fn record_message(&mut self, message: &ReceivedMessage, query_id: Option<&RequestId>) {
        let Some(task) = message.task.filter(|task| task.state.is_some_and(TaskState::is_question))
        else {
            return;
        };
        let key = (task.id, message.id);
        let state = (self.states.get(&key).copied())
            .and_then(|(send_id, state)| (send_id == message.send_id).then_some(state));
        if state == Some(QuestionState::Answered) {
            return;
        }
        self.last_ids.insert(task.id, Some(message.id));
        self.states.insert(key, (message.send_id, QuestionState::Read));
        if let Some(query_id) = query_id.filter(|_| state != Some(QuestionState::Read)) {
            self.prune_queries();
            self.queries.push_back((query_id.clone(), Instant::now(), key));
        }
    }

    pub fn record_answer(&mut self, key @ (task_id, question_id): QuestionKey) {
        if self.get_last_id(task_id) == Some(Some(question_id)) {
            self.last_ids.insert(task_id, None);
        }
        self.set_state(key, QuestionState::Answered);
    }

    pub fn handle_cancellation(&mut self, call_id: &RequestId) {
        self.prune_queries();
        if let Some(&(_, _, key)) = self.queries.iter().find(|(id, ..)| id == call_id) {
            self.set_state(key, QuestionState::Uncertain);
        }
    }

    /// Has no effect on an answered question.
    fn set_state(&mut self, key: QuestionKey, state: QuestionState) {
        if let Some((send_id, previous)) = self.states.get(&key).copied()
            && previous != QuestionState::Answered
        {
            self.states.insert(key, (send_id, state));
        }
    }

    fn prune_queries(&mut self) {
        self.queries.retain(|(_, returned_at, _)| returned_at.elapsed() < MAX_CROSSING_DELAY);
    }
}
