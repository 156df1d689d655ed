//! Receipts for delivered messages that need no public-key operation.
//!
//! The first copy of a message has a random token in its encrypted content, and the sender stores
//! only the token's digest. The recipient reveals the token in place of a sealed `Finished(Ok)`.
//! So neither a hub nor a holder of the sender's keys and store can forge that receipt, and it
//! remains valid across the sender's restarts. `journal/receipt-tokens.md` has the argument.

use serde::{Deserialize, Serialize};

use crate::content::RecipientTimes;
use crate::{Envelope, EnvelopeKind, SendId, Timestamp, Tip, codec};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptToken(pub [u8; 16]);

/// What the sender of a message stores in place of its [`ReceiptToken`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenDigest([u8; 16]);

/// Lets the recipient of a message report its delivery with `token`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenOffer {
    pub token: ReceiptToken,
    /// The fence in the sender's pin. A recipient with a higher one must report it in a sealed receipt.
    pub recipient_fence: u32,
}

impl ReceiptToken {
    /// Returns the token and its masked times. A sealed receipt is longer than both.
    pub fn from_envelope(envelope: &Envelope) -> Option<(Self, Option<RecipientTimes>)> {
        let (token, rest) = envelope.sealed.split_first_chunk()?;
        let times = <[u8; 16]>::try_from(rest).ok().map(Into::into);
        (envelope.header.kind == EnvelopeKind::Receipt && (rest.is_empty() || times.is_some()))
            .then_some((Self(*token), times))
    }

    /// Returns the `sealed` field of a receipt.
    pub fn encode_receipt(self, masked_times: Option<RecipientTimes>) -> Vec<u8> {
        self.0.into_iter().chain(masked_times.into_iter().flat_map(<[u8; 16]>::from)).collect()
    }

    /// Hides `times` from hubs, which do not know `send_id`. A second call restores them.
    /// Nothing authenticates them, so nothing may depend on them.
    pub fn mask_times(self, send_id: SendId, times: RecipientTimes) -> RecipientTimes {
        let mask = blake3::hash(&codec::encode(&("zoweave/4/receipt-times", self, send_id)));
        let bytes = <[u8; 16]>::from(times);
        std::array::from_fn::<_, 16, _>(|index| bytes[index] ^ mask.as_bytes()[index]).into()
    }

    /// Binds the token to the header of its receipt. `recipient_tip` is the tip whose key encrypted
    /// the token, so a rotation revokes both.
    pub fn compute_digest(self, recipient_tip: Tip, receipt_expires_at: Timestamp) -> TokenDigest {
        let input = ("zoweave/2/receipt", self, recipient_tip, receipt_expires_at);
        let digest = blake3::hash(&codec::encode(&input));
        TokenDigest(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"))
    }
}
