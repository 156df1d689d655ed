//! The receipt tokens of unfinished messages. A message whose token is lost gets a sealed receipt.

use zoweave_protocol::collections::Cache;
use zoweave_protocol::content::{Disposition, MessageContent};
use zoweave_protocol::receipt_token::{ReceiptToken, TokenOffer};
use zoweave_protocol::{AgentId, EnvelopeHeader, MessageId, SendId, Timestamp};

use super::Receipt;
use crate::identity::Attached;

/// About 130 bytes each, so a full cache takes 4 MiB.
const TOKEN_CACHE_CAPACITY: usize = 32_768;

/// By recipient, sender and id, the offer in the latest copy of each message.
pub(super) struct TokenCache(Cache<(AgentId, AgentId, MessageId), ReceivedOffer>);

struct ReceivedOffer {
    offer: TokenOffer,
    encryption_sequence_number: u32,
    /// Tells the message from an earlier one with the same idempotency key.
    send_id: Option<SendId>,
    expires_at: Timestamp,
}

impl Default for TokenCache {
    fn default() -> Self {
        Self(Cache::new(TOKEN_CACHE_CAPACITY))
    }
}

impl TokenCache {
    /// A copy without an offer withdraws the earlier one, whose digest a restored sender may lack.
    pub fn record_offer(&mut self, header: &EnvelopeHeader, content: &MessageContent) {
        let EnvelopeHeader { encryption_sequence_number, expires_at, .. } = *header;
        let key = (header.recipient, header.sender, header.message_id);
        if let Some(offer) = content.token_offer {
            let send_id = content.send.map(|send| send.id);
            self.0.insert(
                key,
                ReceivedOffer { offer, encryption_sequence_number, send_id, expires_at },
            );
        } else {
            self.0.remove(&key);
        }
    }

    /// Returns the token if it says all that `receipt` would. A repeated receipt is always sealed.
    pub fn take_token(&mut self, receipt: &Receipt, attached: &Attached) -> Option<ReceiptToken> {
        let ReceivedOffer { offer, encryption_sequence_number, send_id, expires_at } =
            self.0.remove(&(receipt.agent, receipt.peer, receipt.message_id))?;
        let is_equivalent = receipt.disposition == Disposition::Finished(Ok(()))
            && receipt.send.map(|send| send.id) == send_id
            && receipt.message_expires_at == expires_at
            && attached.tip.sequence_number == encryption_sequence_number
            && attached.fence <= offer.recipient_fence;
        is_equivalent.then_some(offer.token)
    }
}
