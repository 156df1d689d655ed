//! Cancels pending messages.
//!
//! A copy that has left is withdrawn by a later copy with `is_withdrawn`. That one replaces it
//! in a mailbox, and fails it in an inbox unless a consumer has claimed it.

use zoweave_client::types::{ApiError, ErrorCode, MessageKey, Outcome};
use zoweave_protocol::FailureReason;

use super::Outbox;
use super::expiration::MessageRecord;
use super::tables::{OutboxKey, PendingMessage};
use crate::messaging::services::Services;
use crate::messaging::transport::Transmitter;

impl Outbox {
    /// Runs in the flush, where transmissions are sealed.
    pub(super) fn cancel_requested_messages(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
    ) {
        for (request, key) in std::mem::take(&mut self.cancel_requests) {
            let result = self.cancel_message(services, transmitter, key);
            services.context.io.reply(request, result.map(|outcome| vec![outcome]).into());
        }
    }

    fn cancel_message(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        message_key: MessageKey,
    ) -> Result<Outcome, ApiError> {
        let key @ (agent, id) = (services.find_agent(&message_key.agent)?, message_key.id);
        if let Some(MessageRecord::Pending(message)) = self.resolve_message(services, key) {
            if let Some((_, task)) = message.compute_task_key(key) {
                let message =
                    format!("message {id} belongs to task {task}; cancel the task instead");
                return Err(ApiError::new(ErrorCode::InvalidState, message));
            }
            if services.is_active(agent) {
                self.withdraw_copies(services, transmitter, key, &message);
                self.canceled_messages.insert(key);
                self.schedule_failure(services, key, &message, FailureReason::Canceled);
            } else {
                self.fail_message(services, key, &message, FailureReason::Canceled);
            }
            self.streams.schedule(&message.build_stream_key(agent));
        }
        Ok(self.describe_message(services, transmitter, message_key)?.outcome)
    }

    pub(super) fn withdraw_copies(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        key @ (agent, id): OutboxKey,
        message: &PendingMessage,
    ) {
        let (Some(stream), Some(peer), Some(attached), Some(_)) = (
            self.streams.get_mut(&message.build_stream_key(agent)),
            services.pins.get_peer(services.context, message.recipient),
            services.identity.get_attached(agent),
            message.recipient_sequence_number,
        ) else {
            return;
        };
        stream.resend_successor(services.store(), (agent, id), message);
        let link = attached.link;
        let lane =
            transmitter.select_lane(link, message.build_envelope_key(key), message.size_bytes);
        if transmitter.has_capacity((link, lane)) {
            self.transmit_withdrawal(services, transmitter, key, message, peer, lane);
        }
    }
}
