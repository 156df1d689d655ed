//! Records an accepted copy: as a new message, as a duplicate, or as a failure.
//!
//! A message is new only if the inbox would still have a record of it. Pruning limits the records by
//! `expires_at`, and the session log stands in for those that a restore erased.

use zoweave_client::types::TaskRole;
use zoweave_protocol::content::{Disposition, MessageContent, Rejection, TaskPart};
use zoweave_protocol::{EnvelopeHeader, Failure, FailureReason, Timestamp};

use super::admission::{Admission, Capacity, exceeds_finished_share};
use super::backlog::Backlog;
use super::dead_letters::has_failed_without_body;
use super::logged_claims::{delete_superseded_import, may_have_lost_claim};
use super::mailbox_barriers::MailboxBarriers;
use super::pruning::{delete_record, may_have_been_skipped, may_have_pruned_first_send};
use super::receipts::{build_receipt, queue_outcome};
use super::send_comparison::{RecordedSend, SendRelation};
use super::sender_checks::{find_refusal, has_expired_with_invalid_chain};
use super::superseded_copies::SupersededCopies;
use super::tables::{
    AcceptedCopy, BODIES, FINISHED, FinishedMessage, InboxKey, InboxMessage, LATER_NOTICES, Link,
    State, StoredBody, delete_body, has_large_body, read_body,
};
use super::task_effects::apply_cancellation;
use crate::messaging::services::Services;
use crate::messaging::transport::{AcceptedMessage, Receipt};

/// The parts of the inbox that an arriving copy involves.
pub(super) struct Recorder<'a> {
    pub backlog: &'a mut Backlog,
    pub barriers: &'a mut MailboxBarriers,
    pub superseded_copies: &'a mut SupersededCopies,
    pub admission: &'a Admission,
    /// Before the copy has had any effect.
    pub capacity: Capacity,
    /// The latest expiry of any deleted record.
    pub pruned_until: Timestamp,
}

impl Recorder<'_> {
    pub fn record_message(&mut self, services: &mut Services, accepted: AcceptedMessage) {
        let header = accepted.header;
        let key = InboxKey::from(&header);
        let send = accepted.content.send;
        if accepted.content.task.is_some_and(|part| !part.is_update()) {
            if accepted.is_mailbox_empty {
                self.barriers.record_empty_mailbox(key, send, services.now());
            }
            // The answer can then arrive before the first poll.
            self.barriers.try_pass_barrier(services, key, accepted.sender.home, send);
        }
        let replaced_copies =
            self.superseded_copies.list_replaced(services.store(), &header, &accepted.content);
        let disposition = self.record_copy(services, key, accepted);
        for replaced in replaced_copies {
            self.backlog.resealing_timers.record_progress(key.sender, services.now().monotonic);
            if !matches!(disposition, Some(Disposition::Rejected { .. }))
                && !has_failed_without_body(services.store(), key)
            {
                self.superseded_copies.delete_replaced(services.store_mut(), replaced);
            }
        }
        self.backlog.gaps.notify_successors(key);
        if let Some(disposition) = disposition {
            let receipt = build_receipt(key, header.expires_at, disposition);
            // Otherwise a backup could process a refused send after its successors.
            let needs_logged_claim = matches!(disposition, Disposition::Finished(_))
                && services.store().get(&FINISHED, &key).is_some_and(|finished| {
                    finished.is_extended && finished.expires_at == header.expires_at
                });
            services.receipts.push(Receipt { send, needs_logged_claim, ..receipt });
        }
    }

    /// Returns the answer to a copy whose outcome no row holds.
    fn record_copy(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        accepted: AcceptedMessage,
    ) -> Option<Disposition> {
        use SendRelation::{Conflicting, Earlier, Repeated, Same};
        // Most senders have no unfinished message, and a search for an absent row reads every run's filter.
        let has_sender = self.backlog.accounts.has_sender(key.sender);
        let message =
            has_sender.then(|| self.backlog.get_unfinished(services.store(), key)).flatten();
        // Only a retried dead letter is unfinished beside a record, which may be a later message's.
        let finished = services.store().get(&FINISHED, &key);
        let relation = (finished
            .map(|finished| compare_with_finished(services, &finished, &accepted)))
        .or_else(|| Some(compare_with_unfinished(services, message.as_ref()?, &accepted)));
        if relation.is_some() {
            self.backlog.resealing_timers.record_progress(key.sender, services.now().monotonic);
        }
        let is_request = accepted.content.task.is_some_and(|part| !part.is_update());
        let reason = match (relation, finished, message) {
            (Some(Earlier), ..) => FailureReason::Expired,
            (Some(Conflicting), ..) => FailureReason::SenderRestored,
            // The restore that erased the first request has ended its task.
            (Some(Repeated), ..) if is_request => FailureReason::Restored,
            (Some(Same | Repeated), Some(finished), _) => {
                self.record_duplicate(services, key, finished, &accepted);
                return None;
            }
            (Some(Same | Repeated), None, Some(message)) => {
                return self.record_later_copy(services, key, message, accepted);
            }
            _ if accepted.header.expires_at <= self.pruned_until => FailureReason::Expired,
            // A consumer can settle by the id alone, so the new message waits at its sender.
            (_, _, Some(earlier))
                if earlier.is_claimed() || earlier.dead_letter_reason.is_some() =>
            {
                return Some(build_rejection(&accepted, Rejection::InboxLimit));
            }
            (_, _, Some(earlier)) => {
                self.backlog.fail_message(services, key, earlier, FailureReason::Expired);
                let finished = services.store().get(&FINISHED, &key);
                return self.record_first_copy(services, key, finished, accepted);
            }
            (_, finished, None) => {
                return self.record_first_copy(services, key, finished, accepted);
            }
        };
        if let (Some(Conflicting | Repeated), Some(finished)) = (relation, finished) {
            self.link_refused_send(services, key, finished, &accepted);
        }
        Some(build_uncertain_disposition(reason))
    }

    /// Lets the successors of a refused send follow the record that refuses it. That record then
    /// lasts until the send's expiry, so no later copy of the send is processed after them.
    fn link_refused_send(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut finished: FinishedMessage,
        accepted: &AcceptedMessage,
    ) {
        let (link, stored) = (build_link(&accepted.header, &accepted.content), finished.link);
        let is_current = link.sender_sequence_number > stored.sender_sequence_number
            || (link.sender_sequence_number == stored.sender_sequence_number
                && link.accepted_at >= stored.accepted_at);
        // A send of version 0.1 or 0.2 would take the record's outcome, in a probe's receipt, for its own.
        let has_digest = accepted.content.send.is_some_and(|send| send.digest.is_some());
        // A record that outlived this send would also stand for the sender's next one with its id.
        if is_current && has_digest && accepted.header.expires_at >= finished.expires_at {
            self.move_record(services, key, &mut finished, accepted);
        }
    }

    /// Stores `finished` with the link of `accepted`, and with the later of their expiries.
    fn move_record(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        finished: &mut FinishedMessage,
        accepted: &AcceptedMessage,
    ) {
        let link = build_link(&accepted.header, &accepted.content);
        finished.link = link.with_predecessor(self.backlog.find_predecessor(services, key, link));
        finished.is_extended |= accepted.header.expires_at > finished.expires_at;
        finished.expires_at = finished.expires_at.max(accepted.header.expires_at);
        let deadline = services.context.io.clock.compute_retention_deadline(finished.expires_at);
        finished.retained_until = finished.retained_until.max(deadline);
        services.store_mut().put(&FINISHED, &key, finished);
    }

    fn record_duplicate(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut finished: FinishedMessage,
        accepted: &AcceptedMessage,
    ) {
        let recorded_send = finished.send;
        finished.send.merge_send(accepted.content.send);
        if finished.link.predecessor.is_some()
            || finished.send != recorded_send
            || may_have_moved(&accepted.header, finished.link, finished.expires_at)
        {
            self.move_record(services, key, &mut finished, accepted);
        }
        queue_outcome(services, key, finished);
    }

    fn record_first_copy(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        expired_record: Option<FinishedMessage>,
        accepted: AcceptedMessage,
    ) -> Option<Disposition> {
        let recipient_sequence_number = accepted.content.recipient_sequence_number;
        if let Some((finished, send)) = expired_record.as_ref().zip(accepted.content.send) {
            delete_superseded_import(services, key, finished, send);
        }
        let may_have_been_processed = may_have_lost_claim(
            services,
            key,
            recipient_sequence_number,
            accepted.content.send,
            accepted.header.expires_at,
        );
        let may_be_pruned = expired_record.is_none()
            && may_have_pruned_first_send(services.store(), key, accepted.content.send);
        let reason = if may_be_pruned {
            Some(FailureReason::SenderRestored)
        } else if may_have_been_processed {
            Some(FailureReason::OutcomeUnknown)
        } else {
            find_arrival_failure(services, key, &accepted)
        };
        if reason.is_none() && accepted.is_body_missing {
            return Some(build_rejection(&accepted, Rejection::BodyMissing));
        }
        let exceeds_limit = match reason {
            Some(FailureReason::OutcomeUnknown) => exceeds_finished_share(
                services,
                &accepted,
                accepted.content.body.size_bytes().into(),
            ),
            Some(_) => exceeds_finished_share(services, &accepted, 0),
            // The copy may have freed the space of an earlier message with its id.
            None => {
                self.capacity == Capacity::Exceeded
                    && self.admission.exceeds_limit(self.backlog, services, &accepted)
            }
        };
        if exceeds_limit {
            return Some(build_rejection(&accepted, Rejection::InboxLimit));
        }
        let mut send = RecordedSend::new(accepted.content.send, accepted.header.expires_at);
        if let Some(finished) = expired_record {
            send.replaced_until = finished.expires_at.max(finished.send.replaced_until);
            delete_record(services.store_mut(), key, &finished);
        }

        let expires_at = accepted.header.expires_at;
        self.backlog.expiry.schedule_check(services, expires_at, key);
        let has_body = !accepted.content.is_withdrawn && !accepted.is_body_missing;
        if reason == Some(FailureReason::OutcomeUnknown) && has_body {
            let message = self.create_message(services, key, send, accepted);
            self.backlog.fail_message(services, key, message, FailureReason::OutcomeUnknown);
        } else if let Some(reason) = reason {
            // A requester's read logs no claim, so a state that a restore erased may have had a reader.
            let may_have_been_read = accepted.content.task.is_some_and(|part| part.is_update())
                && recipient_sequence_number < services.get_fence(key.agent);
            let may_have_been_processed =
                may_have_been_processed || may_be_pruned || may_have_been_read;
            let result = Err(Failure { reason, may_have_been_processed });
            let retained_until = services.context.io.clock.compute_retention_deadline(expires_at);
            let link = build_link(&accepted.header, &accepted.content);
            let finished = FinishedMessage {
                result,
                send,
                release_count: 0,
                expires_at,
                retained_until,
                recipient_sequence_number,
                is_extended: false,
                was_claimed_in_order: false,
                link: link.with_predecessor(self.backlog.find_predecessor(services, key, link)),
                sender_hub: self
                    .backlog
                    .assign_hub_number(services.store_mut(), accepted.sender.home),
                follows_task_end: false,
            };
            let task = accepted.content.task.filter(|_| !may_be_pruned);
            self.backlog.store_outcome(services, key, task, finished, accepted.sender.home, None);
            self.backlog.expiry.handle_new_record(services, key, &finished, services.expiry_time());
        } else {
            let mut message = self.create_message(services, key, send, accepted);
            let link = message.link;
            self.barriers.record_arrival(key.agent, send.latest, services.now());
            end_earlier_task(services, key, &message);
            services.context.counters.received_count += 1;
            apply_cancellation(services, key, &mut message);
            self.backlog.link_message(services, key, &mut message, link);
        }
        None
    }

    /// Stores the body and charges the accounts. The caller links or fails the returned message.
    fn create_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        send: RecordedSend,
        accepted: AcceptedMessage,
    ) -> InboxMessage {
        let link = build_link(&accepted.header, &accepted.content);
        let recipient_sequence_number = accepted.content.recipient_sequence_number;
        let (copy, body) = split_accepted_message(services, accepted);
        let arrival_wall_time = (services.context.io.clock.get_reference_time())
            .filter(|_| copy.task.is_some_and(|part| !part.is_update()))
            .map(|hub_time| hub_time.max(services.now().wall));
        let body_number = self.backlog.add_body(services.store_mut(), key, &copy, &body);
        add_file(services, key, body_number, &copy, &body);
        InboxMessage {
            arrival_run_time: Some(services.expiry_time().run_time),
            arrival_wall_time,
            recipient_sequence_number,
            ..InboxMessage::new(body_number, send, copy, link)
        }
    }

    fn record_later_copy(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        accepted: AcceptedMessage,
    ) -> Option<Disposition> {
        if let Some(reason) = message.dead_letter_reason {
            return Some(build_uncertain_disposition(reason));
        }
        if accepted.is_body_missing {
            return Some(build_rejection(&accepted, Rejection::BodyMissing));
        }
        let mut link = build_link(&accepted.header, &accepted.content);
        if link.sender_sequence_number < message.link.sender_sequence_number {
            return None;
        }
        // Later messages may have passed this claim, so an expired copy must not make it valid again.
        if accepted.header.expires_at <= services.steady_time()
            && message.is_claimed()
            && has_expired_with_invalid_chain(services, key, &message)
        {
            return None;
        }
        self.backlog.withdraw_report(services, key, &mut message);
        message.send.merge_send(accepted.content.send);
        let has_had_effect = message.is_claimed() || message.task_context.is_some();
        let reason = if self.backlog.is_abandoned(key, &message) {
            Some(FailureReason::OutcomeUnknown)
        } else {
            find_arrival_failure(services, key, &accepted).filter(|_| !has_had_effect)
        };
        if let Some(reason) = reason {
            self.backlog.record_failure(services, key, message, reason);
            return None;
        }
        if accepted.content.is_withdrawn {
            return None;
        }
        let avoids_rewrite = services.store().is_disk_nearly_full() && has_large_body(&message);
        let keeps_body = avoids_rewrite
            && read_body(services.store(), &message)
                .is_some_and(|stored| stored.body == accepted.content.body);
        if !message.is_claimed()
            && (needs_more_space(&message, &accepted.content) || (avoids_rewrite && !keeps_body))
            && self.admission.exceeds_limit(self.backlog, services, &accepted)
        {
            return Some(build_rejection(&accepted, Rejection::InboxLimit));
        }

        let is_moved = may_have_moved(&accepted.header, message.link, message.copy.expires_at);
        let (mut copy, body) = split_accepted_message(services, accepted);
        copy.expires_at = copy.expires_at.max(message.copy.expires_at);
        let is_changed =
            copy != AcceptedCopy { accepted_at: copy.accepted_at, ..message.copy.clone() };
        // The tip and the content are replaced together. Otherwise content that an attacker signed
        // with a revoked key would be shown under the owner's new key.
        let is_replaced =
            is_changed && (!has_had_effect || has_same_content(services, &message, &copy, &body));
        let changes_stream = link.sender_sequence_number > message.link.sender_sequence_number
            || (is_replaced && copy.queue != message.copy.queue);
        // The new stream may have a gap, behind which no consumer may get the message.
        let must_return = match message.state {
            State::AwaitingCopy => true,
            State::AwaitingOwner { .. } => changes_stream && !message.is_cancellation(),
            _ => changes_stream && self.backlog.streams.is_unseen_claim(key, &message),
        };
        if must_return {
            self.backlog.return_to_stream(services, key, &mut message, State::Queued);
        }
        self.backlog.remove_from_order(services.store(), key, &message);
        message.ordinal.take_if(|_| changes_stream);
        if !(is_moved || message.follows_gap()) {
            link = message.link;
        }
        if is_replaced {
            if keeps_body {
                services.store_mut().put(&LATER_NOTICES, &message.body_number, &body.notice);
            } else {
                delete_body(services.store_mut(), &message);
                services.store_mut().put(&BODIES, &message.body_number, &body);
            }
            add_file(services, key, message.body_number, &copy, &body);
            self.backlog.replace_copy(key, &mut message, copy);
        }
        self.backlog.link_message(services, key, &mut message, link);
        None
    }
}

pub(super) fn build_link(header: &EnvelopeHeader, content: &MessageContent) -> Link {
    Link {
        predecessor: content.predecessor,
        sender_sequence_number: header.sender_tip.sequence_number,
        accepted_at: content.send.map(|send| send.accepted_at).unwrap_or_default(),
        expiry_chain: content.expiry_chain,
    }
}

/// A message that has expired unprocessed excludes no other send.
fn compare_with_finished(
    services: &Services,
    finished: &FinishedMessage,
    AcceptedMessage { header, content, .. }: &AcceptedMessage,
) -> SendRelation {
    let now = services.steady_time();
    let unprocessed = Failure { reason: FailureReason::Expired, may_have_been_processed: false };
    let is_replaceable = finished.result == Err(unprocessed) && finished.expires_at <= now;
    // The body of a finished message is deleted.
    match finished.send.compare_copy(
        finished.expires_at,
        content.send,
        header.expires_at,
        now,
        || false,
    ) {
        SendRelation::Repeated | SendRelation::Conflicting if is_replaceable => SendRelation::Later,
        relation => relation,
    }
}

/// Content that has had no effect yields to that under a later key, since its own may be stolen.
fn compare_with_unfinished(
    services: &Services,
    message: &InboxMessage,
    AcceptedMessage { header, content, .. }: &AcceptedMessage,
) -> SendRelation {
    let now = services.steady_time();
    let is_replaceable = message.position.is_none()
        && message.task_context.is_none()
        && message.dead_letter_reason.is_none()
        && message.link.sender_sequence_number < header.sender_tip.sequence_number;
    let describe_task =
        |part: TaskPart| (part.compute_task_id(header.sender, header.message_id), part.state());
    let has_same_body = || {
        message.copy.queue == content.queue
            && message.copy.task.map(describe_task) == content.task.map(describe_task)
            && read_body(services.store(), message)
                .is_some_and(|stored| stored.body.payload == content.body.payload)
    };
    match message.send.compare_copy(
        message.copy.expires_at,
        content.send,
        header.expires_at,
        now,
        has_same_body,
    ) {
        SendRelation::Conflicting if is_replaceable => SendRelation::Later,
        relation => relation,
    }
}

/// Returns whether a copy of a recorded message may follow other messages than the earlier copies.
/// A restored sender appends a retried message to its stream again, with a later expiry.
pub(super) fn may_have_moved(header: &EnvelopeHeader, stored: Link, expires_at: Timestamp) -> bool {
    header.sender_tip.sequence_number > stored.sender_sequence_number
        || header.expires_at > expires_at
}

/// Returns why the message must never be offered, if that is so.
fn find_arrival_failure(
    services: &mut Services,
    key: InboxKey,
    accepted: &AcceptedMessage,
) -> Option<FailureReason> {
    let fence = services.identity.get_agent(key.agent)?.fence();
    let (expires_at, link) =
        (accepted.header.expires_at, build_link(&accepted.header, &accepted.content));
    if accepted.content.is_withdrawn
        || expires_at <= services.steady_time()
        || may_have_been_skipped(services.store(), key, link.accepted_at, expires_at)
    {
        return Some(FailureReason::Expired);
    }
    if let Some(reason) = find_refusal(services, key, accepted.content.chain.as_ref()) {
        return Some(reason);
    }
    match accepted.content.task? {
        TaskPart::Request { worker_sequence_number, .. } if worker_sequence_number < fence => {
            Some(FailureReason::PeerRestored)
        }
        TaskPart::Request { requester_sequence_number, .. } => {
            let pinned_fence = services.pins.get_peer(services.context, key.sender)?.fence;
            let fence = pinned_fence.max(accepted.content.sender_fence);
            (requester_sequence_number < fence).then_some(FailureReason::TaskEnded)
        }
        // The task may be unknown only because its request is not yet claimed. The claim decides.
        TaskPart::Update { task, .. }
        | TaskPart::Failure { task, .. }
        | TaskPart::NumberedUpdate { task, .. } => services
            .tasks
            .get_ended_task(services.store(), (key.agent, task))
            // An update from after the deadline belongs to a later task with the same id.
            .filter(|task| task.role == TaskRole::Requester || link.accepted_at < task.deadline)
            .map(|_| FailureReason::TaskEnded),
    }
}

/// A new request with the id of an open task shows that the deadline has passed at the requester.
fn end_earlier_task(services: &mut Services, key: InboxKey, message: &InboxMessage) {
    if let Some(part) = message.copy.task.filter(|part| !part.is_update()) {
        let task_key = key.to_task_stream(part).key();
        services.tasks.fail_task(services.context, task_key, FailureReason::DeadlineExceeded);
    }
}

fn split_accepted_message(
    services: &Services,
    accepted: AcceptedMessage,
) -> (AcceptedCopy, StoredBody) {
    let AcceptedMessage { header, sender, content, .. } = accepted;
    let copy = AcceptedCopy {
        sender_hub: sender.home,
        sender_tip: header.sender_tip,
        notice_issued_at: sender.notice_issued_at,
        accepted_at: services.now().wall,
        expires_at: header.expires_at,
        queue: content.queue,
        chain: content.chain,
        task: content.task,
        size_bytes: content.body.size_bytes(),
    };
    (copy, StoredBody { notice: sender.notice, body: content.body })
}

/// Starts fetching the file that `body` names, if it names one.
pub(super) fn add_file(
    services: &mut Services,
    key: InboxKey,
    body_number: u64,
    copy: &AcceptedCopy,
    body: &StoredBody,
) {
    let (message, payload) = ((key.agent, key.sender, key.id), &body.body.payload);
    services.files.add_received_message(
        services.context,
        body_number,
        message,
        copy.sender_hub,
        payload,
    );
}

fn has_same_content(
    services: &Services,
    message: &InboxMessage,
    copy: &AcceptedCopy,
    body: &StoredBody,
) -> bool {
    (&message.copy.queue, message.copy.task) == (&copy.queue, copy.task)
        && read_body(services.store(), message).is_some_and(|stored| stored.body == body.body)
}

/// Whether `content` is larger than the admitted copy, or may wait for a consumer where that did not.
fn needs_more_space(message: &InboxMessage, content: &MessageContent) -> bool {
    content.body.size_bytes() > message.copy.size_bytes || content.queue != message.copy.queue
}

fn build_rejection(accepted: &AcceptedMessage, rejection: Rejection) -> Disposition {
    let sender_sequence_number = accepted.header.sender_tip.sequence_number;
    Disposition::Rejected { sender_sequence_number, rejection }
}

fn build_uncertain_disposition(reason: FailureReason) -> Disposition {
    Disposition::Finished(Err(Failure { reason, may_have_been_processed: true }))
}
