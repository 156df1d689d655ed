//! Selects the input that a worker's attempt reads next.
//!
//! A handler takes the input that follows its question as the answer. So an input becomes an entry of
//! the transcript only when the handler reads, and the questions that it has asked by then decide.
//!
//! | Input | Decision |
//! |---|---|
//! | An answer to another attempt's question, once this attempt has asked one | Skipped |
//! | A second answer to one question, while another question is open | Deferred |
//! | Other input that follows either, or an earlier attempt's answer, while a question is open | Deferred |
//! | Deferred input, while no question is open | Selected first |
//! | Any other | Selected |
//!
//! Each attempt starts again at the first input. It gets no input that was read before the checkpoint.
//! Of the others it gets the unfinished ones, and those in an earlier attempt's [`ReplayRange`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zoweave_client::types::TaskRole;
use zoweave_protocol::{MessageId, SendId};
use zoweave_runtime::{Store, Table};

use super::TaskKey;
use super::attempts::{get_current_attempt, has_offered_answer};
use super::transcript::{Transcript, TranscriptKey, insert_row};
use crate::table_ids;

/// By their numbers, which follow the order sent.
pub(super) const INPUTS: Table<(TranscriptKey, u64), Input> =
    Table::new(table_ids::TRANSCRIPT_INPUTS);
pub(super) const QUESTIONS: Table<(TranscriptKey, MessageId), Question> =
    Table::new(table_ids::TRANSCRIPT_QUESTIONS);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Input {
    pub id: MessageId,
    pub send_id: SendId,
    /// The last attempt that has deferred it, or 0.
    deferring_attempt: u32,
    selection: Option<Selection>,
}

/// The latest entry of an input.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Selection {
    attempt: u32,
    index: u64,
    reply_to: Option<MessageId>,
}

/// The entries of one attempt that the next needs too: from its checkpoint to its next question.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ReplayRange {
    start_index: u64,
    end_index: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Question {
    attempt: u32,
    is_answered: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct InputSelector {
    input_count: u64,
    /// The inputs below it have returned to the inbox's consumers.
    first_number: u64,
    /// The first input on which the present attempt has not decided.
    next_number: u64,
    /// No input below it is deferred. Absent if none is.
    first_deferred: Option<u64>,
    has_asked: bool,
    has_open_question: bool,
    /// The last answer was to another attempt, or to an answered question.
    has_stale_answer: bool,
    has_checkpoint: bool,
    /// By attempt. The default range has no item.
    replay_ranges: BTreeMap<u32, ReplayRange>,
}

/// An input on which a decision is due.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub input: Input,
    number: u64,
    is_deferred: bool,
}

/// What an earlier read of an input means for the present attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replay {
    /// The checkpoint has its effect.
    Never,
    IfUnfinished,
    Always {
        reply_to: Option<MessageId>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Decision {
    Select,
    /// As `Select`, but a question that the handler asks before it reads the input would change that.
    SelectIfNext,
    Defer,
    Skip,
}

impl Transcript {
    /// At a worker, it returns the transcript in the state of the present attempt.
    pub fn load_for_role(store: &Store, task: TaskKey, role: TaskRole) -> Self {
        let mut transcript = Self::load(store, task);
        if role == TaskRole::Requester {
            return transcript;
        }
        let attempt = get_current_attempt(store, task);
        let header = &mut transcript.header;
        if header.attempt != attempt {
            let InputSelector { input_count, first_number, has_checkpoint, replay_ranges, .. } =
                std::mem::take(&mut header.selector);
            header.selector = InputSelector {
                input_count,
                first_number,
                next_number: first_number,
                has_checkpoint,
                replay_ranges,
                has_stale_answer: has_offered_answer(store, task),
                ..InputSelector::default()
            };
            header.attempt = attempt;
            (header.read_index, header.settled_index) = (header.entry_count, header.entry_count);
        }
        transcript
    }

    pub fn add_input(&mut self, store: &mut Store, id: MessageId, send_id: SendId) {
        let input = Input { id, send_id, deferring_attempt: 0, selection: None };
        insert_row(store, &INPUTS, (self.key, self.header.selector.input_count), &input);
        self.header.selector.input_count += 1;
    }

    /// Records that the unfinished inputs return to the inbox's consumers.
    pub fn discard_inputs(&mut self) {
        let selector = &mut self.header.selector;
        (selector.first_number, selector.next_number) =
            (selector.input_count, selector.input_count);
        selector.first_deferred = None;
    }

    pub(super) fn record_question(&mut self, store: &mut Store, id: MessageId) {
        let question = Question { attempt: self.header.attempt, is_answered: false };
        match store.contains(&QUESTIONS, &(self.key, id)) {
            true => store.put(&QUESTIONS, &(self.key, id), &question),
            false => insert_row(store, &QUESTIONS, (self.key, id), &question),
        }
        (self.header.selector.has_asked, self.header.selector.has_open_question) = (true, true);
        let range = self.header.selector.replay_ranges.entry(self.header.attempt).or_default();
        range.end_index.get_or_insert(self.header.entry_count);
    }

    /// Call it after the question and the acknowledgement of the update that has the checkpoint.
    pub(super) fn record_checkpoint(&mut self) {
        let range = ReplayRange { start_index: self.header.read_index, end_index: None };
        self.header.selector.replay_ranges.insert(self.header.attempt, range);
        self.header.selector.has_checkpoint = true;
    }

    pub fn check_replay(&self, input: Input) -> Replay {
        let Some(Selection { attempt, index, reply_to }) = input.selection else {
            return Replay::IfUnfinished;
        };
        let selector = &self.header.selector;
        let range = selector.replay_ranges.get(&attempt).copied().unwrap_or_default();
        if index < range.start_index {
            Replay::Never
        } else if range.end_index.is_none_or(|end_index| index < end_index)
            && (reply_to.is_none() || selector.has_checkpoint)
        {
            Replay::Always { reply_to }
        } else {
            Replay::IfUnfinished
        }
    }

    pub fn has_unread_input(&self) -> bool {
        let InputSelector { next_number, input_count, .. } = self.header.selector;
        self.header.read_index < self.header.entry_count || next_number < input_count
    }

    pub fn has_asked_question(&self) -> bool {
        self.header.selector.has_asked
    }

    pub fn find_candidate(&mut self, store: &Store) -> Option<Candidate> {
        let selector = &mut self.header.selector;
        while let Some(number) = selector.first_deferred.filter(|_| !selector.has_open_question) {
            let input = store.get(&INPUTS, &(self.key, number))?;
            if input.deferring_attempt == self.header.attempt {
                return Some(Candidate { input, number, is_deferred: true });
            }
            selector.pass_deferred(number);
        }
        let number = Some(selector.next_number).filter(|number| *number < selector.input_count)?;
        let input = store.get(&INPUTS, &(self.key, number))?;
        Some(Candidate { input, number, is_deferred: false })
    }

    pub fn decide(
        &self,
        store: &Store,
        candidate: Candidate,
        reply_to: Option<MessageId>,
    ) -> Decision {
        let InputSelector { has_asked, has_open_question, has_stale_answer, .. } =
            self.header.selector;
        let defer_if_open =
            if has_open_question { Decision::Defer } else { Decision::SelectIfNext };
        match reply_to.map(|id| self.get_own_question(store, id)) {
            _ if candidate.is_deferred => Decision::SelectIfNext,
            None if has_stale_answer => defer_if_open,
            Some(Some(Question { is_answered: true, .. })) => defer_if_open,
            Some(None) if self.header.attempt > 1 && has_asked => Decision::Skip,
            // The handler may continue from a checkpoint, and await this answer.
            Some(None) if self.header.attempt > 1 => Decision::SelectIfNext,
            _ => Decision::Select,
        }
    }

    /// The caller appends the entry of a selected input.
    pub fn apply_decision(
        &mut self,
        store: &mut Store,
        candidate: Candidate,
        reply_to: Option<MessageId>,
        decision: Decision,
    ) {
        self.pass_candidate(candidate);
        let Candidate { input, number, is_deferred } = candidate;
        let attempt = self.header.attempt;
        match decision {
            Decision::Defer => {
                let input = Input { deferring_attempt: attempt, ..input };
                store.put(&INPUTS, &(self.key, number), &input);
                self.header.selector.first_deferred.get_or_insert(number);
            }
            Decision::Select | Decision::SelectIfNext => {
                let selection = Selection { attempt, index: self.header.entry_count, reply_to };
                let input = Input { selection: Some(selection), ..input };
                store.put(&INPUTS, &(self.key, number), &input);
            }
            Decision::Skip => {}
        }
        let Some(id) = reply_to.filter(|_| !is_deferred) else { return };
        let is_stale = matches!(decision, Decision::Defer | Decision::Skip);
        self.header.selector.has_stale_answer = is_stale;
        if !is_stale {
            self.header.selector.has_open_question = false;
            if self.get_own_question(store, id).is_some() {
                store.put(&QUESTIONS, &(self.key, id), &Question { attempt, is_answered: true });
            }
        }
    }

    /// Continues after `candidate`, without a decision on it.
    pub fn pass_candidate(&mut self, Candidate { number, is_deferred, .. }: Candidate) {
        match is_deferred {
            true => self.header.selector.pass_deferred(number),
            false => self.header.selector.next_number = number + 1,
        }
    }

    fn get_own_question(&self, store: &Store, id: MessageId) -> Option<Question> {
        (store.get(&QUESTIONS, &(self.key, id)))
            .filter(|question| question.attempt == self.header.attempt)
    }
}

impl InputSelector {
    fn pass_deferred(&mut self, number: u64) {
        self.first_deferred = Some(number + 1).filter(|next| *next < self.next_number);
    }
}
