//! What an envelope carries so that its recipient can check the sender's key.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{KeyEvent, Notice};

/// The decoded, unverified form of [`Envelope::credentials`](crate::Envelope::credentials).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// The notice for the envelope's `sender_tip`. It comes first, so that a recipient recognizes
    /// a notice that it has verified without decoding anything.
    pub notice: Notice,
    /// The last events of the sender's log, or none if the recipient is known to hold the tip.
    /// They only save the recipient a lookup.
    pub events: Vec<KeyEvent>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CredentialsError {
    #[error("credentials do not decode: {0}")]
    Malformed(#[from] DecodeError),
    #[error("credentials have {byte_count} bytes, over the limit of {}", Credentials::MAX_BYTES)]
    TooLarge { byte_count: usize },
    #[error("the notice in the credentials is not in its shortest encoding")]
    NotCanonical,
}

impl Credentials {
    /// How many events a sender includes at most. With them a small message still fits TCP's initial window.
    pub const MAX_EVENT_COUNT: usize = 16;
    /// Fits a notice of the largest group and [`Self::MAX_EVENT_COUNT`] events.
    pub const MAX_BYTES: usize = 12 << 10;

    pub fn encode(notice: &Notice, events: &[KeyEvent]) -> Bytes {
        codec::encode(&(notice, events)).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, CredentialsError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(CredentialsError::TooLarge { byte_count: bytes.len() });
        }
        Ok(codec::decode(bytes)?)
    }
}
