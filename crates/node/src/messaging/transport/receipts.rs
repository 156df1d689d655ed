//! Receipts that wait for their agent's attach or for capacity in the link's window.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::{Disposition, RECEIPT_EXPIRY_EXTENSION, ReceiptContent};
use zoweave_protocol::wire::Lane;
use zoweave_protocol::wire::relay::CUT_THROUGH_TIMEOUT;
use zoweave_protocol::{AgentId, EnvelopeKey, EnvelopeKind, MessageId, Timestamp, codec};

use super::{Transmission, Transmitter};
use crate::messaging::services::Services;

/// About 16 MiB, for the scheduled and for the deferred receipts. Beyond it receipts are dropped,
/// and the senders' resends ask for them again.
const MAX_RECEIPT_COUNT: usize = 131_072;
/// Within this time a running hub has forwarded a receipt, or has stored and acknowledged it.
const MAX_FORWARDING_TIME: Duration =
    CUT_THROUGH_TIMEOUT.saturating_add(Duration::from_millis(200));

#[derive(Debug, Clone, Copy)]
pub struct Receipt {
    /// The message's recipient, which signs the receipt.
    pub agent: AgentId,
    /// The message's sender.
    pub peer: AgentId,
    pub message_id: MessageId,
    pub message_expires_at: Timestamp,
    /// The message's number, or 0 if it is not known.
    pub recipient_sequence_number: u32,
    pub disposition: Disposition,
}

impl Receipt {
    /// Applies the fence at the transmission, because the node may have decided the outcome before
    /// it learned of its restore.
    fn to_content(self, sender_fence: u32) -> ReceiptContent {
        let mut disposition = self.disposition;
        if let Disposition::Finished(Err(failure)) = &mut disposition {
            failure.may_have_been_processed |= self.recipient_sequence_number < sender_fence;
        }
        ReceiptContent { sender_fence, disposition }
    }
}

#[derive(Default)]
pub struct ReceiptQueue {
    scheduled: VecDeque<Receipt>,
    /// The receipts of agents that could not transmit.
    deferred: HashMap<AgentId, Vec<Receipt>>,
    deferred_count: usize,
    /// Receipts of closed links whose acknowledgement the hub was probably only deferring.
    probably_forwarded: Vec<Receipt>,
}

impl ReceiptQueue {
    pub fn push(&mut self, receipt: Receipt) {
        if self.scheduled.len() < MAX_RECEIPT_COUNT {
            self.scheduled.push_back(receipt);
        }
    }

    /// Queues a receipt again whose link closed `age` after its transmission.
    pub fn push_unanswered(&mut self, receipt: Receipt, age: Duration) {
        if age <= MAX_FORWARDING_TIME {
            self.push(receipt);
        } else {
            self.probably_forwarded.push(receipt);
        }
    }

    /// After a hub's restart the senders resend their unfinished messages, and so ask for the
    /// receipts that they lack. Repeating all would more than double the work of its recovery.
    pub fn handle_link_up(&mut self, is_hub_restarted: bool) {
        let receipts = std::mem::take(&mut self.probably_forwarded);
        if !is_hub_restarted {
            receipts.into_iter().for_each(|receipt| self.push(receipt));
        }
    }

    fn defer(&mut self, receipt: Receipt) {
        if self.deferred_count < MAX_RECEIPT_COUNT {
            self.deferred_count += 1;
            self.deferred.entry(receipt.agent).or_default().push(receipt);
        }
    }

    pub fn resume_agent(&mut self, agent: AgentId) {
        let receipts = self.deferred.swap_remove(&agent).unwrap_or_default();
        self.deferred_count -= receipts.len();
        self.scheduled.extend(receipts);
    }

    pub fn resume_all(&mut self) {
        self.deferred_count = 0;
        self.scheduled.extend(std::mem::take(&mut self.deferred).into_values().flatten());
    }

    pub fn has_scheduled_receipts(&self) -> bool {
        !self.scheduled.is_empty()
    }
}

pub fn transmit_receipts(services: &mut Services, transmitter: &mut Transmitter) {
    while transmitter.has_capacity(Lane::Bulk)
        && let Some(receipt) = services.receipts.scheduled.pop_front()
    {
        let Receipt { agent, peer: recipient, message_id, .. } = receipt;
        let attached = services.identity.get_attached(agent);
        let Some(attached) = attached.filter(|_| services.pins.is_synchronized()) else {
            if services.get_terminal_reason(agent).is_none() {
                services.receipts.defer(receipt);
                services.identity.prioritize_attach(agent);
            }
            continue;
        };
        let expires_at = receipt.message_expires_at + RECEIPT_EXPIRY_EXTENSION;
        if expires_at + services.context.config.settings.max_clock_skew < services.now().wall {
            continue;
        }
        // Without a pin there is no key to seal to: the rejected envelope proved no log.
        let Some(peer) = services.pins.get_peer(services.context, recipient) else { continue };
        let transmission = Transmission {
            link: attached.link,
            lane: Lane::Bulk,
            key: EnvelopeKey { sender: agent, recipient, message_id, kind: EnvelopeKind::Receipt },
            peer,
            expires_at,
            // Receipts are idempotent, so no rule depends on their flag.
            redelivered: true,
            content: codec::encode(&receipt.to_content(attached.fence)).into(),
            receipt: Some(receipt),
        };
        transmitter.queue_transmission(services, transmission);
    }
}
