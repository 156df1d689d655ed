//! Fails messages without a receipt, and decides whether they may have been processed.
//!
//! A link can seem open long after the hub has attached a clone, which has the same messages. So an
//! untransmitted message is reported as unprocessed only once the hub has confirmed a later version,
//! whose report has the failure.

use std::ops::Bound;

use zoweave_protocol::{AgentId, Failure, FailureReason, MessageId, StateVersion};
use zoweave_runtime::scheduling::{Cost, Job};

use super::tables::{OutboxKey, PENDING, PendingMessage};
use super::{Outbox, get_task_failure};
use crate::identity::Agent;
use crate::messaging::services::Services;

const FAILURE_SCAN: Job = Job("outbox failure scan");

/// A pass over an agent's pending messages, which can take many steps.
pub(super) struct FailureScan {
    agent: AgentId,
    start: Bound<OutboxKey>,
    /// If absent, only the messages of failed tasks fail, each with its task's reason.
    reason: Option<FailureReason>,
}

/// A failure that waits for the confirmation of `version`.
pub(super) struct UnconfirmedFailure {
    version: StateVersion,
    id: MessageId,
    /// Tells the message from a later one with the same idempotency key.
    position: u64,
    reason: FailureReason,
}

impl Outbox {
    /// Fails the messages of an agent that will never transmit again.
    pub fn fail_all_messages(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        reason: FailureReason,
    ) {
        self.start_failure_scan(services, agent, Some(reason));
    }

    /// Each transmission checks its task too, so none of these is sent before the scan reaches it.
    pub fn fail_messages_of_failed_tasks(&mut self, services: &mut Services, agent: AgentId) {
        self.start_failure_scan(services, agent, None);
    }

    fn start_failure_scan(
        &mut self,
        services: &mut Services,
        agent: AgentId,
        reason: Option<FailureReason>,
    ) {
        let start = Bound::Included((agent, MessageId::MIN));
        self.failure_scans.push_back(FailureScan { agent, start, reason });
        self.continue_failure_scans(services);
    }

    pub(super) fn continue_failure_scans(&mut self, services: &mut Services) {
        while let Some(scan) = self.failure_scans.front_mut()
            && services.context.io.budget.try_charge(FAILURE_SCAN, Cost::of_rows(8))
        {
            let range = (scan.start, Bound::Included((scan.agent, MessageId::MAX)));
            let Some((key, message)) = services.store().scan(&PENDING, range, 1).pop() else {
                self.failure_scans.pop_front();
                continue;
            };
            scan.start = Bound::Excluded(key);
            if let Some(reason) = scan.reason.or_else(|| get_task_failure(services, key, &message))
            {
                self.fail_message(services, key, &message, reason);
            }
        }
    }

    pub fn fail_revoked_send(&mut self, services: &mut Services, key: OutboxKey, position: u64) {
        let message = services.store().get(&PENDING, &key);
        if let Some(message) = message.filter(|message| message.position == position) {
            self.log_and_fail_message(services, key, &message, FailureReason::Canceled);
        }
    }

    /// Resends the later messages, whose copies name this one. The withdrawal keeps an earlier copy
    /// of it from being processed after them.
    pub fn fail_damaged_message(&mut self, services: &mut Services, key: OutboxKey) {
        if let Some(message) = services.store().get(&PENDING, &key) {
            let stream_key = message.build_stream_key(key.0);
            if let Some(stream) = self.streams.get_mut(&stream_key) {
                stream.rewind_to(key.1, &message);
            }
            // The peer would count a task's withdrawn message as expired.
            if message.task.is_none() {
                self.withdraw_copies(services, key, &message);
            }
            self.log_and_fail_message(services, key, &message, FailureReason::PayloadDamaged);
            self.streams.schedule(&stream_key);
            // Unlike an update that is damaged in the requester's inbox, this one has had no effect.
            if let Some(task) = message.find_current_task(services.store(), key) {
                services.tasks.fail_task(services.context, task, FailureReason::PayloadDamaged);
            }
        }
    }

    /// As [`Self::fail_message`], for a `reason` that a restored state would not find again.
    fn log_and_fail_message(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
        reason: FailureReason,
    ) {
        let failure = Failure { reason, may_have_been_processed: true };
        if services.identity.get_agent(key.0).is_some() {
            self.fact_reports.log_failure(services, key, message, failure);
        }
        self.finish_message(services, key, message, Err(failure));
    }

    /// Fails a message at once, with `may_have_been_processed`.
    pub(super) fn fail_message(
        &mut self,
        services: &mut Services,
        key: OutboxKey,
        message: &PendingMessage,
        reason: FailureReason,
    ) {
        let failure = Failure { reason, may_have_been_processed: true };
        self.finish_message(services, key, message, Err(failure));
    }

    /// Fails a message of an attached agent, after a confirmation if that can show it unprocessed.
    pub(super) fn schedule_failure(
        &mut self,
        services: &mut Services,
        key @ (agent, id): OutboxKey,
        message: &PendingMessage,
        reason: FailureReason,
    ) {
        let may_have_been_processed = self.may_have_been_transmitted(agent, message);
        let failure = (self.find_earlier_failure(services, key, message))
            .unwrap_or(Failure { reason, may_have_been_processed });
        self.fact_reports.log_failure(services, key, message, failure);
        let version = services.identity.request_confirmation(services.context, agent);
        if may_have_been_processed {
            return self.finish_message(services, key, message, Err(failure));
        }
        self.canceled_messages.insert(key);
        let failure = UnconfirmedFailure { version, id, position: message.position, reason };
        self.unconfirmed_failures.entry(agent).or_default().push_back(failure);
    }

    /// After an attach: the new epoch would confirm the earlier reports' versions, but not their failures.
    pub fn report_failures_again(&mut self, services: &mut Services, agent: AgentId) {
        if !services.is_attached(agent) {
            return;
        }
        self.fact_reports.handle_attach(services, agent);
        self.withdrawals.schedule_stored(services.store(), agent);
        for UnconfirmedFailure { id, position, reason, .. } in
            self.unconfirmed_failures.swap_remove(&agent).unwrap_or_default()
        {
            let message = services.store().get(&PENDING, &(agent, id));
            if let Some(message) = message.filter(|message| message.position == position) {
                self.schedule_failure(services, (agent, id), &message, reason);
            }
        }
    }

    pub fn handle_confirmation(&mut self, services: &mut Services, agent: AgentId) {
        self.fact_reports.handle_confirmation(services, agent);
        let Some(mut failures) = self.unconfirmed_failures.swap_remove(&agent) else { return };
        let confirmed_version = services.identity.get_agent(agent).map(Agent::confirmed_version);
        while let Some(UnconfirmedFailure { id, position, reason, .. }) =
            failures.pop_front_if(|failure| Some(failure.version) <= confirmed_version)
        {
            let message = services.store().get(&PENDING, &(agent, id));
            if let Some(message) = message.filter(|message| message.position == position) {
                // After a clone's transmission, only a recovery leads to a confirmation.
                let may_have_been_processed = self.may_have_been_transmitted(agent, &message);
                let failure = Failure { reason, may_have_been_processed };
                self.finish_message(services, (agent, id), &message, Err(failure));
            }
        }
        if !failures.is_empty() {
            self.unconfirmed_failures.insert(agent, failures);
        }
    }

    /// A backup can hold a message as never transmitted, and can lack the first call of a retry.
    /// A snapshot from during a stop is trusted to lack no report of an unprocessed message.
    fn may_have_been_transmitted(&self, agent: AgentId, message: &PendingMessage) -> bool {
        message.recipient_sequence_number.is_some()
            || !self.is_private(agent, message)
            || message.is_retry
            || self.is_stopping
    }
}
