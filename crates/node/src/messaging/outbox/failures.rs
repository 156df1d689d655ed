//! Fails messages without a receipt, and decides whether they may have been processed.
//!
//! A link can seem open long after the hub has attached a clone, which has the same messages. So an
//! untransmitted message is reported as unprocessed only once the hub has confirmed a later version.

use zoweave_protocol::{AgentId, Failure, FailureReason, MessageId, StateVersion};

use super::Outbox;
use super::tables::{OutboxKey, PENDING, PendingMessage};
use crate::identity::Agent;
use crate::messaging::services::Services;

/// A failure that waits for the confirmation of `version`.
pub(super) struct UnconfirmedFailure {
    version: StateVersion,
    id: MessageId,
    /// Tells the message from a later one with the same idempotency key.
    position: u64,
    reason: FailureReason,
}

impl Outbox {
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
        if self.may_have_been_transmitted(agent, message) {
            return self.fail_message(services, key, message, reason);
        }
        let version = services.identity.request_confirmation(services.context, agent);
        let failure = UnconfirmedFailure { version, id, position: message.position, reason };
        self.unconfirmed_failures.entry(agent).or_default().push_back(failure);
    }

    pub fn handle_confirmation(&mut self, services: &mut Services, agent: AgentId) {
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
    fn may_have_been_transmitted(&self, agent: AgentId, message: &PendingMessage) -> bool {
        message.recipient_sequence_number.is_some()
            || !self.is_private(agent, message)
            || message.is_retry
    }
}
