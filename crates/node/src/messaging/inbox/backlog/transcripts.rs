//! Holds the updates that readers take from their task's transcript, and gives each its outcome.
//!
//! Such an update leaves its stream, so it blocks no other message. An acknowledgement only moves an
//! index. [`Backlog::settle_transcripts`] derives the outcomes from the stored state, also after a crash.

use std::collections::BTreeSet;
use std::ops::Bound;

use zoweave_client::types::{ApiError, TaskRole};
use zoweave_protocol::{AgentId, FailureReason, Instant, MessageId, TaskId, TaskState};
use zoweave_runtime::Store;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Backlog;
use crate::messaging::inbox::tables::{InboxKey, InboxMessage, Progress, State, TaskStream};
use crate::messaging::inbox::task_effects::{apply_update, belongs_to_other_task};
use crate::messaging::services::Services;
use crate::messaging::tasks::{LostUpdates, Task, Transcript, get_lost_updates};

const SETTLEMENT_JOB: Job = Job("transcript settlements");

#[derive(Default)]
pub struct HeldUpdates {
    /// The messages in [`State::InTranscript`].
    messages: BTreeSet<(TaskStream, Progress, MessageId)>,
    /// The tasks for whose messages an outcome may be due.
    scheduled: BTreeSet<TaskStream>,
}

impl HeldUpdates {
    pub fn count_unread(&self, stream: TaskStream) -> usize {
        self.iter_messages(stream, Progress::Unread, Progress::Unread).count()
    }

    pub fn has_unread(&self, stream: TaskStream) -> bool {
        self.iter_messages(stream, Progress::Unread, Progress::Unread).next().is_some()
    }

    pub fn schedule_task(&mut self, stream: TaskStream) {
        if self.iter_messages(stream, Progress::Unread, Progress::Refused).next().is_some() {
            self.scheduled.insert(stream);
        }
    }

    /// No outcome is given while an agent is detached.
    pub fn schedule_agent(&mut self, agent: AgentId) {
        let first = TaskStream::new((agent, TaskId::MIN), AgentId::MIN);
        let mut start = Bound::Included((first, Progress::Unread, MessageId::MIN));
        while let Some(&(stream, ..)) = self.messages.range((start, Bound::Unbounded)).next()
            && stream.agent == agent
        {
            self.scheduled.insert(stream);
            start = Bound::Excluded((stream, Progress::Refused, MessageId::MAX));
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        (!self.scheduled.is_empty()).then(Instant::default)
    }

    pub(super) fn add_message(
        &mut self,
        key: InboxKey,
        message: &InboxMessage,
        progress: Progress,
    ) {
        self.messages
            .extend(message.copy.task.map(|part| (key.to_task_stream(part), progress, key.id)));
    }

    pub(super) fn remove_message(
        &mut self,
        key: InboxKey,
        message: &InboxMessage,
        progress: Progress,
    ) {
        if let Some(part) = message.copy.task {
            self.messages.remove(&(key.to_task_stream(part), progress, key.id));
        }
    }

    fn iter_messages(
        &self,
        stream: TaskStream,
        first: Progress,
        last: Progress,
    ) -> impl Iterator<Item = (InboxKey, Progress)> {
        (self.messages.range((stream, first, MessageId::MIN)..=(stream, last, MessageId::MAX)))
            .map(move |&(_, progress, id)| (stream.to_message_key(id), progress))
    }
}

impl Backlog {
    /// Gives a task, which may have ended, to the readers of its transcript.
    pub fn transfer_task_to_readers(
        &mut self,
        services: &mut Services,
        stream: TaskStream,
    ) -> Result<(), ApiError> {
        self.take_task_from_owner(services, stream, None)?;
        self.route_task(services, stream, true);
        self.release_task(services, stream);
        Ok(())
    }

    /// Sends the task's unclaimed and future updates to its transcript's readers, or else to consumers.
    pub fn route_task(&mut self, services: &mut Services, stream: TaskStream, has_readers: bool) {
        let mut transcript = Transcript::load(services.store(), stream.key());
        // The request of a deleted task can return from the dead letters.
        if transcript.header.has_readers != has_readers
            && Transcript::exists(services.store(), transcript.key)
        {
            transcript.header.has_readers = has_readers;
            transcript.discard_inputs();
            transcript.save(services.store_mut());
        }
        services.tasks.notify_readers(stream.key());
        let keys: Vec<_> = if has_readers {
            self.task_routes.iter_unclaimed(stream).map(|(key, _)| key).collect()
        } else {
            let held = self.held_updates.iter_messages(stream, Progress::Unread, Progress::Refused);
            held.map(|(key, _)| key).collect()
        };
        for key in keys {
            let Some(mut message) = self.get_unfinished(services.store(), key) else { continue };
            if has_readers {
                self.move_to_transcript(services, key, &mut message);
            } else {
                self.return_to_stream(services, key, &mut message, State::Queued);
            }
        }
    }

    /// Takes an unclaimed update from its stream if its transcript has readers. Returns whether it did.
    pub fn move_to_transcript(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) -> bool {
        let progress = self.admit_to_transcript(services, key, message);
        if let Some(progress) = progress {
            self.set_state(services.store_mut(), key, message, State::InTranscript(progress));
        }
        progress.is_some()
    }

    /// Applies an update that must go to its transcript, and returns the progress that it has there.
    pub(super) fn admit_to_transcript(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) -> Option<Progress> {
        let part = message.copy.task.filter(|part| part.is_update())?;
        let stream = key.to_task_stream(part);
        // A requester's cancellation takes effect ahead of missing messages.
        if (message.ordinal.is_none() && message.task_context.is_none())
            || message.dead_letter_reason.is_some()
            || message.is_stranded()
            || !Transcript::load(services.store(), stream.key()).header.has_readers
            || belongs_to_other_task(services, key, message)
        {
            return None;
        }
        let is_refused = message.task_context.is_none()
            && (self.find_failure_reason(services, key, message).is_some()
                || apply_update(services, key, message, part).is_err());
        if message.task_context.is_some_and(|task| task.role == TaskRole::Worker) {
            let store = services.store_mut();
            let mut transcript = Transcript::load_for_role(store, stream.key(), TaskRole::Worker);
            transcript.header.peer_sequence_number = message.copy.sender_tip.sequence_number;
            if message.is_cancellation() {
                transcript.append_entry(store, transcript.build_entry(key.id, message.send.id));
            } else {
                transcript.add_input(store, key.id, message.send.id);
            }
            transcript.save(store);
            services.tasks.notify_readers(stream.key());
            self.schedule_suspended_task(stream);
        }
        if is_refused || services.tasks.get_open_role(stream.key()).is_none() {
            self.held_updates.scheduled.insert(stream);
        }
        Some(if is_refused { Progress::Refused } else { Progress::Unread })
    }

    /// Stores `message`, which is in its transcript, with `progress`.
    pub fn set_progress(
        &mut self,
        store: &mut Store,
        key: InboxKey,
        message: &mut InboxMessage,
        progress: Progress,
    ) {
        self.set_state(store, key, message, State::InTranscript(progress));
        if progress != Progress::Unread {
            self.held_updates
                .scheduled
                .extend(message.copy.task.map(|part| key.to_task_stream(part)));
        }
    }

    /// Moves the acknowledged index past the updates that the requester's consumers have settled.
    pub fn pass_settled_entries(&self, store: &mut Store, stream: TaskStream) {
        let LostUpdates { expired_count, evicted_count } = get_lost_updates(store, stream.key());
        // A later reader must not pass the updates that no application has read.
        if expired_count + evicted_count > 0 {
            return;
        }
        let mut transcript = Transcript::load(store, stream.key());
        let start_index = transcript.header.read_index;
        while let Some(entry) = transcript.get_entry(store, transcript.header.read_index)
            && self.get_unfinished(store, stream.to_message_key(entry.id)).is_none()
        {
            transcript.header.read_index += 1;
        }
        if transcript.header.read_index > start_index {
            transcript.save(store);
        }
    }

    pub(super) fn schedule_suspended_task(&mut self, stream: TaskStream) {
        if self.task_routes.get_suspended_request(stream).is_some() {
            self.held_updates.scheduled.insert(stream);
        }
    }

    pub fn settle_transcripts(&mut self, services: &mut Services) {
        while let Some(stream) = self.held_updates.scheduled.pop_first() {
            // An attach schedules only the tasks that have held updates.
            self.resume_request(services, stream);
            if !services.is_attached(stream.agent) {
                services.identity.prioritize_attach(stream.agent);
                continue;
            }
            let task = services.tasks.get_task(services.store(), stream.key());
            let task = task.filter(|task| TaskStream::new(stream.key(), task.peer) == stream);
            let is_complete = self.settle_read_entries(services, stream, task.as_ref())
                && self.finish_held_updates(services, stream, task.as_ref());
            if !is_complete {
                self.held_updates.scheduled.insert(stream);
                return;
            }
            // Each finished message has scheduled the task again.
            self.held_updates.scheduled.remove(&stream);
        }
    }

    /// Returns false if the step's budget has ended first.
    fn settle_read_entries(
        &mut self,
        services: &mut Services,
        stream: TaskStream,
        task: Option<&Task>,
    ) -> bool {
        let mut transcript = Transcript::load(services.store(), stream.key());
        let (start_index, end_index) =
            (transcript.header.settled_index, transcript.header.read_index);
        if task.is_none() || start_index >= end_index {
            return true;
        }
        let mut index = start_index;
        while index < end_index && try_charge_settlement(services) {
            if let Some(entry) = transcript.get_entry(services.store(), index)
                && let key = stream.to_message_key(entry.id)
                && let Some(mut message) = self.get_unfinished(services.store(), key)
                && message.send.id == entry.send_id
                && message.is_in_transcript()
            {
                if entry.is_replayable {
                    self.set_progress(services.store_mut(), key, &mut message, Progress::Read);
                } else {
                    self.acknowledge_held_update(services, key, message);
                }
            }
            index += 1;
        }
        transcript.header.settled_index = index;
        transcript.save(services.store_mut());
        index == end_index
    }

    /// Finishes the updates that no reader can need any more. Returns false if the budget has ended.
    fn finish_held_updates(
        &mut self,
        services: &mut Services,
        stream: TaskStream,
        task: Option<&Task>,
    ) -> bool {
        let has_failed = task.is_none_or(|task| task.node_failure_reason().is_some());
        let has_ended = task.is_none_or(|task| task.state.is_terminal());
        let first_due = match task.map(|task| (task.role, task.state, task.last_message)) {
            // Until its request is finished, the task can have a further attempt.
            Some((TaskRole::Worker, ..)) if self.task_routes.get_request(stream).is_some() => {
                Progress::Refused
            }
            Some((TaskRole::Worker, ..)) if !has_ended => Progress::Read,
            Some((TaskRole::Requester, TaskState::Canceled, None)) => Progress::Unread,
            Some((TaskRole::Requester, ..)) if !has_failed => Progress::Refused,
            _ => Progress::Unread,
        };
        loop {
            let next = self.held_updates.iter_messages(stream, first_due, Progress::Refused).next();
            let Some((key, progress)) = next else { return true };
            if !try_charge_settlement(services) {
                return false;
            }
            let Some(message) = self.get_unfinished(services.store(), key) else { return true };
            let is_applied = message.is_cancellation() && progress != Progress::Refused;
            if !has_failed && (progress == Progress::Read || is_applied) {
                self.acknowledge_held_update(services, key, message);
            } else if progress == Progress::Skipped && !has_ended {
                self.fail_message(services, key, message, FailureReason::Skipped);
            } else {
                let reason = self.find_failure_reason(services, key, &message);
                let reason = reason.filter(|_| progress == Progress::Refused);
                self.fail_message(
                    services,
                    key,
                    message,
                    reason.unwrap_or(FailureReason::TaskEnded),
                );
            }
        }
    }

    fn acknowledge_held_update(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
    ) {
        // Only a worker's read logs a claim. Without one, a restore could lose a delivered update.
        message.is_extended |= message.failed_attempt_count == 0;
        self.acknowledge_message(services, key, message);
    }
}

fn try_charge_settlement(services: &mut Services) -> bool {
    services.context.io.budget.try_charge(SETTLEMENT_JOB, Cost::of_rows(8))
}
