//! Cancels pending messages.
//!
//! A copy that has left is withdrawn by a later copy with `is_withdrawn`. That one replaces it
//! in a mailbox, and fails it in an inbox unless a consumer has claimed it.

use zoweave_client::types::{ApiError, ErrorCode, MessageKey, Outcome};
use zoweave_protocol::{Failure, FailureReason};

use super::Outbox;
use super::expiration::MessageRecord;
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
        let record = self.resolve_send(services, key, message_key.send_id);
        if let Some(MessageRecord::Pending(message)) = record {
            if let Some((_, task)) = message.compute_task_key(key) {
                let message =
                    format!("message {id} belongs to task {task}; cancel the task instead");
                return Err(ApiError::new(ErrorCode::InvalidState, message));
            }
            self.withdraw_copies(services, key, &message);
            if services.is_active(agent) {
                self.canceled_messages.insert(key);
                self.schedule_failure(services, key, &message, FailureReason::Canceled);
            } else {
                let failure =
                    Failure { reason: FailureReason::Canceled, may_have_been_processed: true };
                self.fact_reports.log_failure(services, key, &message, failure);
                self.finish_message(services, key, &message, Err(failure));
            }
            self.streams.schedule(&message.build_stream_key(agent));
        }
        Ok(self.describe_message(services, transmitter, message_key)?.outcome)
    }
}
