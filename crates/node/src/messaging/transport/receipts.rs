//! Receipts that wait for their agent's attach or for room in the link's window.

use std::collections::VecDeque;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::content::{Disposition, RECEIPT_EXPIRY_EXTENSION, ReceiptContent};
use zoweave_protocol::{AgentId, MessageId, Timestamp, codec};

use super::{Transmission, Transmitter};
use crate::messaging::services::Services;

/// About 14 MiB. Beyond it receipts are dropped, and the senders' resends ask for them again.
const MAX_RECEIPT_COUNT: usize = 131_072;

#[derive(Debug, Clone, Copy)]
pub struct Receipt {
    /// The message's recipient, which signs the receipt.
    pub agent: AgentId,
    /// The message's sender.
    pub peer: AgentId,
    pub message_id: MessageId,
    pub message_expires_at: Timestamp,
    pub disposition: Disposition,
}

#[derive(Default)]
pub struct ReceiptQueue {
    scheduled: VecDeque<Receipt>,
    /// The receipts of agents that could not transmit.
    deferred: HashMap<AgentId, Vec<Receipt>>,
    receipt_count: usize,
}

impl ReceiptQueue {
    pub fn push(&mut self, receipt: Receipt) {
        if self.receipt_count < MAX_RECEIPT_COUNT {
            self.receipt_count += 1;
            self.scheduled.push_back(receipt);
        }
    }

    pub fn resume_agent(&mut self, agent: AgentId) {
        self.scheduled.extend(self.deferred.swap_remove(&agent).unwrap_or_default());
    }

    pub fn resume_all(&mut self) {
        self.scheduled.extend(std::mem::take(&mut self.deferred).into_values().flatten());
    }

    pub fn has_scheduled_receipts(&self) -> bool {
        !self.scheduled.is_empty()
    }
}

pub fn transmit_receipts(services: &mut Services, transmitter: &mut Transmitter) {
    while transmitter.has_capacity()
        && let Some(receipt) = services.receipts.scheduled.pop_front()
    {
        let Receipt { agent, peer: recipient, message_id, disposition, .. } = receipt;
        let attached = services.identity.get_attached(agent);
        let Some(attached) = attached.filter(|_| services.pins.is_synchronized()) else {
            services.receipts.deferred.entry(agent).or_default().push(receipt);
            services.identity.prioritize_attach(agent);
            continue;
        };
        services.receipts.receipt_count -= 1;
        let expires_at = receipt.message_expires_at + RECEIPT_EXPIRY_EXTENSION;
        if expires_at + services.context.config.settings.max_clock_skew < services.now().wall {
            continue;
        }
        // Without a pin there is no key to seal to: the rejected envelope proved no log.
        let Some(peer) = services.pins.get_peer(services.context, recipient) else { continue };
        let transmission = Transmission {
            link: attached.link,
            agent,
            recipient,
            peer,
            message_id,
            expires_at,
            // Receipts are idempotent, so no rule depends on their flag.
            redelivered: true,
            content: codec::encode(&ReceiptContent { sender_fence: attached.fence, disposition }),
            receipt: Some(receipt),
        };
        transmitter.queue(services, transmission);
    }
}
