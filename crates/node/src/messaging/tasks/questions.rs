//! Determines the question that a requester's update answers.

use zoweave_protocol::MessageId;
use zoweave_runtime::Store;

use super::{Task, TaskKey};
use crate::messaging::inbox::TaskStream;

const MAX_SUPERSEDED_QUESTION_COUNT: usize = 16;

impl Task {
    /// Returns the last unanswered question that a consumer has received, or else the open one.
    pub(super) fn find_read_question(&self, store: &Store, key: TaskKey) -> Option<MessageId> {
        let is_read = |id: &MessageId| !TaskStream::new(key, self.peer).is_unclaimed(store, *id);
        let superseded = self.superseded_questions.iter().copied().rfind(is_read);
        superseded
            .filter(|_| !self.last_message.as_ref().is_some_and(is_read))
            .or(self.last_message)
    }

    pub(super) fn is_unanswered(&self, question_id: MessageId) -> bool {
        !self.state.is_terminal()
            && (self.last_message == Some(question_id)
                || self.superseded_questions.contains(&question_id))
    }

    /// Remembers the open question, which the requester may be answering, before it is replaced.
    pub(super) fn supersede_question(&mut self) {
        self.superseded_questions.extend(self.last_message);
        if self.superseded_questions.len() > MAX_SUPERSEDED_QUESTION_COUNT {
            self.superseded_questions.remove(0);
        }
    }

    /// Forgets the superseded questions up to `question_id`. Returns whether there were any.
    pub(super) fn record_answer(&mut self, question_id: MessageId) -> bool {
        let questions = &mut self.superseded_questions;
        let answered_count = if self.last_message == Some(question_id) {
            questions.len()
        } else {
            questions.iter().position(|id| *id == question_id).map_or(0, |index| index + 1)
        };
        questions.drain(..answered_count);
        answered_count > 0
    }
}
