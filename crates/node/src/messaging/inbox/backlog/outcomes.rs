//! Decides whether a recorded message may still be offered, and replaces its row with its outcome.
//!
//! A recovery, a retirement or an access rule takes effect at once, because each claim repeats these checks.

use zoweave_protocol::content::RecipientTimes;
use zoweave_protocol::content::TaskPart;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::{AgentId, Failure, FailureReason, HubId, Now};
use zoweave_runtime::Store;

use super::files::find_file_failure;
use super::{Backlog, build_finished_account};
use crate::messaging::expiry::ExpiryTime;
use crate::messaging::inbox::claim_markers::{find_lost_failure, is_still_released};
use crate::messaging::inbox::dead_letters::{has_dead_letter, may_be_lost, withdraw_dead_letter};
use crate::messaging::inbox::logged_claims::may_have_lost_claim;
use crate::messaging::inbox::receipts::build_outcome_receipt;
use crate::messaging::inbox::sender_checks::find_refusal;
use crate::messaging::inbox::stored_record::HubNumber;
use crate::messaging::inbox::tables::{
    FINISHED, FinishedMessage, InboxKey, InboxMessage, POSTPONEMENTS, UNCHECKED_RETRIES, UNFINISHED,
};
use crate::messaging::inbox::task_effects;
use crate::messaging::inbox::task_results::record_lost_update;
use crate::messaging::services::Services;
use crate::messaging::transport::Receipt;

impl Backlog {
    pub fn acknowledge_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: InboxMessage,
    ) {
        // The sender's outcome for a dead letter is final.
        if message.dead_letter_reason.is_none() {
            let claim =
                services.build_claim(key.agent, key.sender, key.id, message.copy.expires_at);
            services.identity.report_delivery(services.context, key.agent, claim);
        }
        self.finish_message(services, key, message, Ok(()))
    }

    /// Returns why an unclaimed message must not be offered, whatever copy arrives next.
    pub fn find_failure_reason(
        &self,
        services: &mut Services,
        key: InboxKey,
        message: &InboxMessage,
    ) -> Option<FailureReason> {
        let is_retried = message.dead_letter_reason.is_some();
        if !is_retried && message.copy.expires_at <= services.steady_time() {
            Some(FailureReason::Expired)
        } else if self.is_abandoned(key, message) {
            Some(FailureReason::OutcomeUnknown)
        } else if is_retried {
            None
        } else if may_have_lost_claim(
            services,
            key,
            message.recipient_sequence_number,
            message.send.latest,
            message.copy.expires_at,
        ) && !is_still_released(services, key, message)
            && !mutation::is_removed(Rule::ClaimChecksImports)
        {
            Some(FailureReason::OutcomeUnknown)
        } else if let Some(reason) = find_refusal(services, key, message.copy.chain.as_ref()) {
            Some(reason)
        } else if let Some(reason) = find_file_failure(services, message) {
            Some(reason)
        } else {
            find_fenced_task_reason(services, key, message)
        }
    }

    /// Keeps the message as a dead letter if its outcome is unknown, or if its sender may have lost it.
    pub fn fail_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        reason: FailureReason,
    ) {
        if reason == FailureReason::Expired && may_be_lost(services, key, &message) {
            self.strand_message(services, key, &mut message);
        }
        self.record_failure(services, key, message, reason);
    }

    /// As [`Self::fail_message`], but a sender that may have lost the message causes no dead letter.
    pub fn record_failure(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: InboxMessage,
        reason: FailureReason,
    ) {
        if reason == FailureReason::OutcomeUnknown {
            if message.dead_letter_reason.is_none()
                && let Some(reason) = find_lost_failure(services, key, message.copy.expires_at)
            {
                return self.record_failure(services, key, message, reason);
            }
            let claim =
                services.build_claim(key.agent, key.sender, key.id, message.copy.expires_at);
            return match services.identity.has_lost_delivery(services.context, key.agent, claim) {
                true => self.finish_message(services, key, message, Ok(())),
                false => self.move_to_dead_letters(services, key, message, reason),
            };
        }
        if reason == FailureReason::Expired {
            record_lost_update(services, key, &message, |counts| counts.expired_count += 1);
        }
        let failure = message.build_failure(reason);
        self.finish_message(services, key, message, Err(failure));
    }

    /// Makes dead letters of the agent's claimed and retried messages. Another state of the node, of
    /// which this one has no record, may have finished them.
    pub fn fail_claimed_messages(&mut self, services: &mut Services, agent: AgentId) {
        let mut keys = self.consumers.list_claims(agent);
        keys.extend(
            self.retried_messages.range(InboxKey::first_of(agent)..=InboxKey::last_of(agent)),
        );
        for key in keys {
            if let Some(message) = self.get_unfinished(services.store(), key) {
                self.fail_message(services, key, message, FailureReason::OutcomeUnknown);
            }
        }
    }

    pub fn move_to_dead_letters(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        reason: FailureReason,
    ) {
        let failure = Failure { reason, may_have_been_processed: true };
        self.dead_letters.take_report(services.store_mut(), key, &message);
        self.record_outcome(services, key, &mut message, Err(failure));
        self.dead_letters.add_message(services, key, message, reason);
    }

    /// Finishes a message that does not become a dead letter.
    fn finish_message(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        mut message: InboxMessage,
        result: Result<(), Failure>,
    ) {
        let is_reported = self.dead_letters.take_report(services.store_mut(), key, &message);
        if is_reported && result.is_ok() {
            withdraw_dead_letter(services.store_mut(), key, &message);
        }
        let keeps_body = is_reported && has_dead_letter(services.store(), key, &message);
        self.record_outcome(services, key, &mut message, result);
        if !keeps_body {
            services.files.mark_settled(&mut services.context.io.store, message.body_number);
            self.task_results.release_body(services, key, message);
        }
    }

    /// Replaces an unfinished message's row with its deduplication record, and queues its receipt.
    fn record_outcome(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
        result: Result<(), Failure>,
    ) {
        let was_claimed_in_order =
            message.is_claimed() && !message.is_task_update() && !message.follows_gap();
        let times = self.measure_times(services.now(), message);
        self.remove_from_indexes(services.store(), key, message);
        self.accounts.release_message(key, &message.copy);
        services.store_mut().delete(&UNFINISHED, &key);
        services.files.handle_inbox_outcome(services.context, message.body_number);
        if message.get_postponement(services.store(), key).is_some() {
            services.store_mut().delete(&POSTPONEMENTS, &key);
        }
        if message.dead_letter_reason.is_some() {
            self.retried_messages.remove(&key);
            services.store_mut().delete(&UNCHECKED_RETRIES, &message.body_number);
        } else {
            let finished = FinishedMessage {
                result,
                send: message.send,
                release_count: message.release_count,
                expires_at: message.copy.expires_at,
                retained_until: services
                    .context
                    .io
                    .clock
                    .compute_retention_deadline(message.copy.expires_at),
                recipient_sequence_number: message.recipient_sequence_number,
                is_extended: message.is_extended,
                was_claimed_in_order,
                link: message.link,
                sender_hub: self.assign_hub_number(services.store_mut(), message.copy.sender_hub),
                follows_task_end: false,
            };
            self.store_outcome(
                services,
                key,
                message.copy.task,
                finished,
                message.copy.sender_hub,
                Some(times),
            );
            let run_time = message.arrival_run_time.unwrap_or_default();
            let arrival = ExpiryTime { wall: message.copy.accepted_at, run_time };
            self.expiry.handle_new_record(services, key, &finished, arrival);
        }
        self.gaps.notify_successors(key);
        self.handle_finished_task_message(services, key, message);
    }

    fn measure_times(&self, now: Now, message: &InboxMessage) -> RecipientTimes {
        let arrived_at = message.copy.accepted_at;
        let total = now.wall.duration_since(arrived_at);
        let claim_delay = (self.consumers.get_offer_time(message))
            .map(|time| total.saturating_sub(now.monotonic.duration_since(time)));
        let to_milliseconds =
            |delay: std::time::Duration| delay.as_millis().try_into().unwrap_or(u32::MAX);
        RecipientTimes {
            arrived_at,
            claim_delay_ms: claim_delay.map(to_milliseconds),
            settlement_delay_ms: to_milliseconds(total),
        }
    }

    pub fn assign_hub_number(&mut self, store: &mut Store, hub: HubId) -> HubNumber {
        *self.hub_numbers.entry(hub).or_insert_with(|| HubNumber::assign(store, hub))
    }

    /// Writes the deduplication record and queues the receipt. A failure can end the message's task.
    pub fn store_outcome(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        task: Option<TaskPart>,
        mut finished: FinishedMessage,
        sender_hub: HubId,
        times: Option<RecipientTimes>,
    ) {
        let task = task_effects::filter_current_task(services, key, task, finished.send);
        finished.follows_task_end = finished.result.is_err()
            && task.is_some_and(|part| task_effects::is_ended_by_application(services, key, part));
        services.store_mut().charge_account(&build_finished_account(sender_hub, key.sender), 0);
        services.store_mut().put(&FINISHED, &key, &finished);

        services.receipts.push(Receipt { times, ..build_outcome_receipt(key, finished) });
        if let (Some(part), Err(failure)) = (task, finished.result) {
            let task_key = key.to_task_stream(part).key();
            services.tasks.handle_receive_failure(
                services.context,
                task_key,
                key.sender,
                failure.reason,
            );
        }
    }
}

/// Returns why the message fails if its task is older than the agent's latest recovery.
fn find_fenced_task_reason(
    services: &Services,
    key: InboxKey,
    message: &InboxMessage,
) -> Option<FailureReason> {
    let (part, fence) = (message.copy.task?, services.identity.get_agent(key.agent)?.fence());
    match part {
        TaskPart::Request { worker_sequence_number, .. } => {
            (worker_sequence_number < fence).then_some(FailureReason::PeerRestored)
        }
        // The state of its task decides for an update that has not had its effect.
        _ => (message.task_context.is_some() && message.recipient_sequence_number < fence)
            .then_some(FailureReason::TaskEnded),
    }
}
