//! Handles the answers to a transmitted message: the recipient's receipt, and a hub's
//! answer to a transfer or a probe.

use zoweave_protocol::content::{
    Disposition, RECEIPT_EXPIRY_EXTENSION, ReceiptContent, RecipientTimes, Rejection,
};
use zoweave_protocol::receipt_token::ReceiptToken;
use zoweave_protocol::wire::relay::{Credit, Location, ProbePurpose, Refusal, TransferAnswer};
use zoweave_protocol::{EnvelopeHeader, EnvelopeKey, Failure, FailureReason, Instant, Name};
use zoweave_runtime::store::StoreError;

use super::Outbox;
use super::credit::StreamCredit;
use super::inspection::Diagnosis;
use super::stream::StreamKey;
use super::tables::{OutboxKey, PENDING, PendingMessage};
use crate::messaging::services::Services;
use crate::messaging::transport::SentProbe;

impl Outbox {
    pub fn handle_receipt(
        &mut self,
        services: &mut Services,
        header: &EnvelopeHeader,
        ReceiptContent { disposition, send_id, follows_task_end, times, .. }: ReceiptContent,
    ) {
        let Some((key, message)) = find_answered_message(services, header) else { return };
        let (agent, id) = key;
        let stream_key = message.build_stream_key(agent);
        let Some(stream) = self.streams.get_mut(&stream_key) else { return };
        match disposition {
            // It answers a copy from before this node's restore. The retried copy lives longer.
            Disposition::Finished(Err(Failure { reason: FailureReason::Expired, .. }))
                if header.expires_at < message.expires_at + RECEIPT_EXPIRY_EXTENSION => {}
            // It answers another send with this id. Only a copy makes the recipient compare the two.
            Disposition::Finished(_)
                if message.send.is_some_and(|send| Some(send.id) != send_id) =>
            {
                self.handle_rejected_receipt(services, header)
            }
            Disposition::Finished(mut result) => {
                if let Err(failure) = &mut result {
                    failure.may_have_been_processed |= message.is_expiry_lowered;
                }
                self.record_progress(services.now().monotonic, &stream_key);
                let failure = self.record_outcome(services, key, &message, result, times);
                if let Some(failure) = failure.filter(|_| !follows_task_end) {
                    super::report_failure_to_task(services, key, &message, failure);
                }
            }
            Disposition::Queued | Disposition::Claimed => {}
            Disposition::Rejected { rejection: Rejection::BodyMissing, .. } => {
                self.handle_missing_body(services, key, &message)
            }
            // In both remaining cases, a copy that is still to be transmitted serves as the resend.
            _ if !stream.has_passed(&message) => {}
            Disposition::UnknownPredecessor(predecessor) => {
                if services.store().contains(&PENDING, &(agent, predecessor)) {
                    stream.rewind();
                } else {
                    stream.resend_message(id);
                }
                self.delay_stream(services, stream_key);
            }
            Disposition::Rejected { sender_sequence_number, rejection } => {
                let tip = services.identity.get_agent(agent).map(|agent| agent.tip());
                // The attach after a rotation has already replaced the copies of earlier tips.
                if tip.is_some_and(|tip| tip.sequence_number == sender_sequence_number) {
                    stream.set_diagnosis(services.now().monotonic, Diagnosis::Rejected(rejection));
                    stream.resend_message(id);
                    self.delay_stream(services, stream_key);
                } else if self.endorsements.is_body_missing(&message) {
                    // The copy that an endorsement has overtaken has now arrived.
                    stream.resend_message(id);
                    self.delay_stream(services, stream_key);
                }
            }
        }
    }

    /// Returns false if the answered message has another token, or was sealed to another tip.
    #[must_use]
    pub fn redeem_token(
        &mut self,
        services: &mut Services,
        header: &EnvelopeHeader,
        token: ReceiptToken,
        masked_times: Option<RecipientTimes>,
    ) -> bool {
        let Some((key, message)) = find_answered_message(services, header) else { return true };
        let digest = token.compute_digest(header.sender_tip, header.expires_at);
        let is_valid = message.token_digest == Some(digest);
        if is_valid {
            let times = message
                .send
                .zip(masked_times)
                .map(|(send, times)| token.mask_times(send.id, times));
            self.record_progress(services.now().monotonic, &message.build_stream_key(key.0));
            if let Some(failure) = self.record_outcome(services, key, &message, Ok(()), times) {
                super::report_failure_to_task(services, key, &message, failure);
            }
        }
        is_valid
    }

    /// Asks for a new receipt, which the recipient signs with its current key.
    pub fn handle_rejected_receipt(&mut self, services: &Services, header: &EnvelopeHeader) {
        let Some(((agent, id), message)) = find_answered_message(services, header) else { return };
        let stream_key = message.build_stream_key(agent);
        if let Some(stream) = self.streams.get_mut(&stream_key)
            && stream.has_passed(&message)
        {
            stream.set_diagnosis(services.now().monotonic, Diagnosis::ReceiptRejected);
            stream.resend_message(id);
            self.delay_stream(services, stream_key);
        }
    }

    pub fn obeys_scarce_credit(&self, now: Instant) -> bool {
        self.congestion.are_recipients_progressing(now)
    }

    /// Handles the hub's answer to a copy of the message `key`.
    pub fn handle_answer(
        &mut self,
        services: &mut Services,
        key: EnvelopeKey,
        queue: Option<Name>,
        answer: TransferAnswer,
    ) {
        let is_accepted = matches!(answer, TransferAnswer::Accepted(_));
        self.withdrawals.record_answer((key.sender, key.message_id), is_accepted);
        match answer {
            TransferAnswer::Accepted(credit) => {
                let (now, queue) = (services.now().monotonic, (key.recipient, queue));
                let count_pending = || self.streams.count_pending(&queue);
                self.congestion.handle_answer(
                    now,
                    &queue,
                    credit != Credit::Available,
                    count_pending,
                );
                let stream_key =
                    StreamKey { agent: key.sender, recipient: queue.0, queue: queue.1 };
                if self
                    .streams
                    .get_mut(&stream_key)
                    .is_some_and(|stream| stream.credit.record_answer(now, credit))
                {
                    self.streams.schedule(&stream_key);
                }
            }
            TransferAnswer::Refused(refusal) => self.handle_refusal(services, key, refusal),
            TransferAnswer::Located(_) => {}
        }
    }

    pub fn handle_probe_answer(
        &mut self,
        services: &mut Services,
        probe: SentProbe,
        answer: TransferAnswer,
    ) {
        let SentProbe { key, queue, purpose } = probe;
        let stream_key = StreamKey { agent: key.sender, recipient: key.recipient, queue };
        // The new receipt can overtake this answer.
        if let (
            ProbePurpose::LocateFirst | ProbePurpose::LocateLater,
            TransferAnswer::Located(Location::Missing | Location::Finished),
        ) = (purpose, answer)
        {
            self.record_loss(&stream_key);
        }
        let Some(stream) = self.streams.get_mut(&stream_key) else { return };
        match (purpose, answer) {
            (ProbePurpose::RequestCredit { .. }, TransferAnswer::Refused(refusal)) => {
                return self.revoke_credit(services, stream_key, refusal);
            }
            (ProbePurpose::RequestCredit { .. }, _) => {
                stream.credit.apply_grant(services.now().monotonic)
            }
            (_, TransferAnswer::Refused(refusal)) => {
                return self.handle_refusal(services, key, refusal);
            }
            (_, TransferAnswer::Located(location)) => {
                let message = services.store().get(&PENDING, &(key.sender, key.message_id));
                if let Some(message) = message.as_ref().filter(|_| location == Location::Missing) {
                    self.endorsements.record_missing_copy(message);
                }
                let Some(message) = message.filter(|message| stream.has_passed(message)) else {
                    return;
                };
                stream.record_claim_state(
                    services.store(),
                    (key.sender, key.message_id),
                    &message,
                    location == Location::Claimed,
                );
                if purpose == ProbePurpose::LocateFirst {
                    stream.set_diagnosis(services.now().monotonic, Diagnosis::Located(location));
                }
                if location == Location::Missing {
                    stream.resend_message(key.message_id);
                }
            }
            (_, TransferAnswer::Accepted(_)) => {}
        }
        self.streams.schedule(&stream_key);
    }

    pub fn handle_refusal(&mut self, services: &mut Services, key: EnvelopeKey, refusal: Refusal) {
        let (agent, id) = (key.sender, key.message_id);
        let Some(message) = services.store().get(&PENDING, &(agent, id)) else { return };
        let stream_key = message.build_stream_key(agent);
        if let Some(stream) = self.streams.get_mut(&stream_key) {
            stream.rewind_to(id, &message);
        }
        self.revoke_credit(services, stream_key, refusal);
    }

    /// Fails a message whose payload is corrupt. After any other `error` it is transmitted again.
    pub fn handle_read_error(
        &mut self,
        services: &mut Services,
        key @ (agent, id): OutboxKey,
        error: &StoreError,
    ) {
        if let StoreError::Corrupt { .. } = error {
            return self.fail_damaged_message(services, key);
        }
        let Some(message) = services.store().get(&PENDING, &key) else { return };
        let stream_key = message.build_stream_key(agent);
        if let Some(stream) = self.streams.get_mut(&stream_key) {
            stream.rewind_to(id, &message);
            self.delay_stream(services, stream_key);
        }
    }

    fn revoke_credit(&mut self, services: &mut Services, key: StreamKey, refusal: Refusal) {
        if let Refusal::InvalidExpiry { hub_time } = refusal {
            self.record_hub_time(services.context, hub_time);
        }
        if let Some(stream) = self.streams.get_mut(&key) {
            stream.set_diagnosis(services.now().monotonic, Diagnosis::Refused(refusal));
            stream.credit = StreamCredit::REVOKED;
            self.delay_stream(services, key);
        }
    }
}

/// Returns the pending message that a receipt answers. Only its recipient may answer it.
fn find_answered_message(
    services: &Services,
    header: &EnvelopeHeader,
) -> Option<(OutboxKey, PendingMessage)> {
    let key = (header.recipient, header.message_id);
    let message = services.store().get(&PENDING, &key)?;
    // An idempotency key may be used again after its message has expired, and a hub may replay the
    // receipt of that earlier message.
    let answered_expiry = header.expires_at - RECEIPT_EXPIRY_EXTENSION;
    let is_outdated = answered_expiry < message.expires_at.min(services.now().wall);
    (message.recipient == header.sender && !is_outdated).then_some((key, message))
}
