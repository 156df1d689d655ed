//! Builds a page of a task's transcript.
//!
//! An unacknowledged entry passes the same check of its sender as a claim. A worker's page also logs a
//! claim for each input, and waits for the hub's confirmation, since a handler acts on what it reads.

use std::time::Duration;

use zoweave_client::types::{
    ApiError, EntryFilter, ErrorCode, ReceivedMessage, TaskEnd, TaskRole, TranscriptPage,
    TranscriptRead,
};
use zoweave_protocol::content::{Disposition, Rejection};
use zoweave_protocol::{FailureReason, MessageId, Notice, codec};
use zoweave_runtime::scheduling::Cost;

use super::backlog::Backlog;
use super::dispatch::build_received_message;
use super::logged_claims::report_claim;
use super::receipts::queue_receipt;
use super::sender_checks::{
    RECHECK_INTERVAL, SenderStatus, check_sender, list_verified_delegators,
};
use super::tables::{InboxKey, InboxMessage, Progress, State, TaskStream, try_read_body};
use super::task_results::find_task_message;
use crate::messaging::services::Services;
use crate::messaging::tasks::{
    Decision, Entry, READ_JOB, Replay, Task, TaskKey, Transcript, record_offered_answer,
    require_confirmation,
};
use crate::pins::SenderRejection;

/// The most entries and inputs that one page examines.
const MAX_STEP_COUNT: usize = 512;
/// How soon a read tries again while an attach or a lookup is in progress.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The approximate JSON size of an entry without its payload.
const ENTRY_METADATA_BYTES: usize = 1024;

pub enum PageStatus {
    Ready(TranscriptPage),
    /// The read waits for a change of its task, or for `retry_delay`.
    Waiting {
        retry_delay: Option<Duration>,
    },
}

/// Why a page cannot contain a message now.
enum Obstacle {
    /// It never can.
    Lost,
    Delay(Duration),
}

struct PageBuilder<'a, 'b, 'c> {
    backlog: &'a mut Backlog,
    services: &'a mut Services<'b, 'c>,
    task: &'a Task,
    stream: TaskStream,
    transcript: Transcript,
    is_header_changed: bool,
    page: TranscriptPage,
    step_count: usize,
}

/// Reduces `free_bytes` by the size of the page.
pub(super) fn read_page(
    backlog: &mut Backlog,
    services: &mut Services,
    key: TaskKey,
    task: &Task,
    read: &TranscriptRead,
    free_bytes: &mut usize,
) -> Result<PageStatus, ApiError> {
    let stream = TaskStream::new(key, task.peer);
    // Otherwise the read of a handler that has returned would stay open for as long as the task.
    if read.cursor.attempt.is_some() && backlog.task_routes.get_suspended_request(stream).is_some()
    {
        let message = format!("task {} is suspended, and has no handler", key.1);
        return Err(ApiError::new(ErrorCode::InvalidState, message));
    }
    let transcript = Transcript::load_for_role(services.store(), key, task.role);
    let start_index = read.cursor.index.unwrap_or(transcript.header.read_index);
    let page = TranscriptPage { next_index: start_index, ..TranscriptPage::default() };
    let (is_header_changed, step_count) = (false, 0);
    let mut builder = PageBuilder {
        backlog,
        services,
        task,
        stream,
        transcript,
        is_header_changed,
        page,
        step_count,
    };
    let retry_delay = match (read.filter, task.role) {
        (EntryFilter::None, _) => None,
        (_, TaskRole::Worker) if !builder.transcript.header.has_readers => {
            let message = format!(
                "consumers get the input of task {}; poll with use_transcripts, or set its owner \
                 without a consumer",
                key.1
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message));
        }
        (EntryFilter::Result, TaskRole::Requester) => builder.add_result(free_bytes),
        _ => builder.add_entries(free_bytes),
    };
    let PageBuilder { transcript, is_header_changed, mut page, step_count, .. } = builder;
    if is_header_changed {
        transcript.save(services.store_mut());
    }
    services.context.io.budget.charge(READ_JOB, Cost::of_rows(6 * step_count));
    page.end = (task.state.is_terminal() && retry_delay.is_none())
        .then_some(TaskEnd { state: task.state, reason: task.reason });
    Ok(match page.end.is_some() || page.next_index > start_index {
        true => PageStatus::Ready(page),
        false => PageStatus::Waiting { retry_delay },
    })
}

impl PageBuilder<'_, '_, '_> {
    fn add_result(&mut self, free_bytes: &mut usize) -> Option<Duration> {
        if self.task.node_failure_reason().is_some() {
            return None;
        }
        let has_result = self.task.state.is_terminal() && self.task.last_message.is_some();
        let result_index = self.transcript.header.entry_count.saturating_sub(has_result.into());
        self.page.next_index = self.page.next_index.max(result_index);
        let retry_delay = self.add_entries(free_bytes);
        (self.page.lost_count, self.page.is_restart) = (0, false);
        retry_delay
    }

    /// Returns how soon further entries may be available without a change of the task, if they can.
    fn add_entries(&mut self, free_bytes: &mut usize) -> Option<Duration> {
        let mut is_last = false;
        loop {
            let index = self.page.next_index;
            if index >= self.transcript.header.read_index && self.is_unread_withheld() {
                return None;
            }
            let has_entry = index < self.transcript.header.entry_count;
            if !has_entry && !self.may_select_input() {
                return None;
            }
            if is_last || *free_bytes == 0 || self.step_count >= MAX_STEP_COUNT {
                return Some(Duration::ZERO);
            }
            self.step_count += 1;
            if !has_entry {
                match self.select_input() {
                    Ok(Some(Decision::Defer | Decision::Skip)) | Err(Obstacle::Lost) => continue,
                    Ok(Some(decision)) => is_last = decision == Decision::SelectIfNext,
                    Ok(None) => return None,
                    Err(Obstacle::Delay(delay)) => return Some(delay),
                }
            }
            let entry = self.transcript.get_entry(self.services.store(), index)?;
            let is_first = self.page.entries.is_empty();
            if !is_first && (entry.lost_count > 0 || entry.is_restart) {
                return Some(Duration::ZERO);
            }
            match self.offer_entry(index, entry) {
                Ok(message) => {
                    let size_bytes = ENTRY_METADATA_BYTES + message.payload.bytes.len();
                    *free_bytes = free_bytes.saturating_sub(size_bytes);
                    self.page.entries.push(message);
                }
                Err(Obstacle::Lost) if is_first => self.page.lost_count += 1,
                Err(Obstacle::Lost) => return Some(Duration::ZERO),
                // No new copy follows the failure of a task.
                Err(Obstacle::Delay(_)) if self.task.node_failure_reason().is_some() => {
                    return None;
                }
                Err(Obstacle::Delay(delay)) => return Some(delay),
            }
            // The peer chooses the numbers from which an entry's count follows.
            self.page.lost_count = self.page.lost_count.saturating_add(entry.lost_count);
            self.page.is_restart |= entry.is_restart;
            self.page.next_index += 1;
        }
    }

    /// After a restore or a clone on either side, nothing of the task continues.
    fn is_unread_withheld(&self) -> bool {
        use FailureReason::{Conflict, Duplicitous, PeerRestored, Restored};
        matches!(self.task.reason, Some(Conflict | Duplicitous | PeerRestored | Restored))
    }

    fn may_select_input(&self) -> bool {
        self.task.role == TaskRole::Worker
            && !self.task.state.is_terminal()
            && self.page.next_index == self.transcript.header.entry_count
    }

    /// Decides on the next input, and appends it if it is selected. Returns `None` if none can follow.
    fn select_input(&mut self) -> Result<Option<Decision>, Obstacle> {
        let Some(candidate) = self.transcript.find_candidate(self.services.store()) else {
            return Ok(None);
        };
        self.is_header_changed = true;
        let key = self.stream.to_message_key(candidate.input.id);
        let message = (self.backlog.get_unfinished(self.services.store(), key)).filter(|message| {
            message.send.id == candidate.input.send_id && message.is_in_transcript()
        });
        let (mut message, reply_to) = match (message, self.transcript.check_replay(candidate.input))
        {
            (_, Replay::Never) | (None, Replay::IfUnfinished) => {
                self.transcript.pass_candidate(candidate);
                return Err(Obstacle::Lost);
            }
            // It is delivered. Its entry is a gap if the node has evicted it since.
            (None, Replay::Always { reply_to }) => (None, reply_to),
            (Some(message), _) => (Some(message.clone()), self.check_input(key, message)?),
        };
        let store = &mut self.services.context.io.store;
        let decision = self.transcript.decide(store, candidate, reply_to);
        if decision == Decision::SelectIfNext && !self.page.entries.is_empty() {
            return Ok(None);
        }
        self.transcript.apply_decision(store, candidate, reply_to, decision);
        let progress =
            if decision == Decision::Skip { Progress::Skipped } else { Progress::Unread };
        if let Some(message) = &mut message
            && message.state != State::InTranscript(progress)
        {
            self.backlog.set_progress(store, key, message, progress);
        }
        let request = self.backlog.task_routes.get_request(self.stream);
        let may_be_redelivered = (request.and_then(|key| self.backlog.get_unfinished(store, key)))
            .is_some_and(|request| !matches!(request.state, State::Claimed { lease, .. } if !lease.redeliver));
        // Any handler can ask for a retry.
        if reply_to.is_some() && request.is_some() {
            record_offered_answer(store, self.stream.key());
        }
        if matches!(decision, Decision::Select | Decision::SelectIfNext) {
            let mut entry = self.transcript.build_entry(key.id, candidate.input.send_id);
            entry.is_replayable =
                may_be_redelivered && reply_to.is_none() && !self.transcript.has_asked_question();
            self.transcript.append_entry(store, entry);
        }
        Ok(Some(decision))
    }

    /// Returns the `reply_to` of an unfinished input that may be read.
    fn check_input(
        &mut self,
        key: InboxKey,
        message: InboxMessage,
    ) -> Result<Option<MessageId>, Obstacle> {
        let failure_reason = self.backlog.find_failure_reason(self.services, key, &message);
        let body = match failure_reason {
            Some(_) => Err(Obstacle::Lost),
            None => self.check_entry_sender(key, &message, true).and_then(|_| {
                let body = try_read_body(self.services.store(), &message);
                body.map_err(|_| Obstacle::Delay(RECHECK_INTERVAL))
            }),
        };
        match body {
            Ok(Some(stored)) => Ok(stored.body.reply_to),
            Err(Obstacle::Delay(delay)) => Err(Obstacle::Delay(delay)),
            // The failure of an input fails its task, so no later input may precede it.
            Ok(None) | Err(Obstacle::Lost) => {
                let reason =
                    body.map_or(FailureReason::Rejected, |_| FailureReason::PayloadDamaged);
                self.backlog.fail_message(
                    self.services,
                    key,
                    message,
                    failure_reason.unwrap_or(reason),
                );
                Err(Obstacle::Delay(Duration::ZERO))
            }
        }
    }

    fn offer_entry(&mut self, index: u64, entry: Entry) -> Result<ReceivedMessage, Obstacle> {
        let key = self.stream.to_message_key(entry.id);
        let unfinished = (self.backlog.get_unfinished(self.services.store(), key))
            .filter(|message| message.send.id == entry.send_id);
        let is_unfinished = unfinished.is_some();
        let mut message = unfinished
            .or_else(|| find_task_message(self.services.store(), key, self.stream, entry.send_id))
            .ok_or(Obstacle::Lost)?;
        let is_unread = index >= self.transcript.header.read_index;
        // Any caller can read the result from its task.
        let is_result = self.task.state.is_terminal() && self.task.last_message == Some(entry.id);
        let renewed_notice = match is_unread && !is_result {
            true => self.check_entry_sender(key, &message, is_unfinished)?,
            false => None,
        };
        let body = try_read_body(self.services.store(), &message);
        let body = body.map_err(|_| Obstacle::Delay(RECHECK_INTERVAL))?.ok_or(Obstacle::Lost)?;
        let mut received =
            build_received_message(self.services, key, &message, body).ok_or(Obstacle::Lost)?;
        received.delegators = list_verified_delegators(self.services, key, &message);
        if let Some(notice) = renewed_notice {
            received.accepted_at = self.services.now().wall;
            received.notice.issued_at = notice.issued_at();
            received.notice.encoded = codec::encode(&notice).into();
        }
        (received.index, received.attempt) = (Some(index), entry.attempt);
        let header = &mut self.transcript.header;
        // A state that a restore has erased may have offered the entries from before it.
        received.redelivered |= index < header.offered_index.max(header.read_index)
            || message.recipient_sequence_number < self.services.get_fence(key.agent);
        if header.has_readers && index >= header.offered_index {
            (header.offered_index, self.is_header_changed) = (index + 1, true);
        }
        if self.task.role == TaskRole::Worker
            && is_unread
            && message.is_in_transcript()
            && is_unfinished
        {
            if message.failed_attempt_count == 0 {
                message.failed_attempt_count = 1;
                self.backlog.set_progress(
                    self.services.store_mut(),
                    key,
                    &mut message,
                    Progress::Unread,
                );
            }
            report_claim(self.backlog, self.services, key, &message);
            require_confirmation(self.services, key.agent);
        }
        Ok(received)
    }

    /// Returns the notice that replaces an expired one.
    fn check_entry_sender(
        &mut self,
        key: InboxKey,
        message: &InboxMessage,
        is_unfinished: bool,
    ) -> Result<Option<Box<Notice>>, Obstacle> {
        if self.services.get_terminal_reason(key.agent).is_some() {
            return Err(Obstacle::Lost);
        }
        if !self.services.is_active(key.agent) {
            self.services.identity.prioritize_attach(key.agent);
            return Err(Obstacle::Delay(RETRY_DELAY));
        }
        let sender_sequence_number = message.copy.sender_tip.sequence_number;
        match check_sender(self.services, key, message) {
            SenderStatus::Valid { renewed_notice } => Ok(renewed_notice),
            SenderStatus::Pending => Err(Obstacle::Delay(RETRY_DELAY)),
            SenderStatus::Blocked
            | SenderStatus::Rejected(SenderRejection::Retired | SenderRejection::Duplicitous) => {
                Err(Obstacle::Lost)
            }
            SenderStatus::Rejected(_) if !is_unfinished || message.is_reported() => {
                Err(Obstacle::Lost)
            }
            // A retirement revokes the key, and no new copy follows it.
            SenderStatus::Rejected(_)
                if self.services.pins.is_retired(self.services.context, key.sender) =>
            {
                Err(Obstacle::Lost)
            }
            // A sender seals its messages again in order, so it has skipped this one.
            SenderStatus::Rejected(_)
                if sender_sequence_number < self.transcript.header.peer_sequence_number =>
            {
                Err(Obstacle::Lost)
            }
            SenderStatus::Rejected(_) => {
                let rejection = Rejection::SenderNotVerified;
                let disposition = Disposition::Rejected { sender_sequence_number, rejection };
                queue_receipt(self.services, key, message.copy.expires_at, disposition);
                Err(Obstacle::Delay(RECHECK_INTERVAL))
            }
        }
    }
}
