//! A hub's permission for a node to host agents there.
//!
//! An invitation is signed by the hub's key and needs no stored state, so it survives a restore or
//! a wipe of the hub. It is a bearer credential: whoever holds it can create agents at the hub, but
//! can act for none of the existing ones.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::byte_array::TextFormat::Hex;
use crate::byte_array::define_byte_array;
use crate::crypto::Verify;
use crate::{Domain, HubId, Signature, SigningKey, codec};

const TEXT_PREFIX: &str = "zoweave-invitation-1-";

define_byte_array! {
    /// Names an invitation for revocation and rate limits. It is not secret.
    InvitationId, 8, Hex, "invitation id"
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invitation {
    pub hub: HubId,
    pub id: InvitationId,
    signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum InvitationError {
    #[error("invalid invitation: expected one complete line that starts with {TEXT_PREFIX}")]
    Malformed,
    #[error("the signature of invitation {id} does not verify with hub key {hub}")]
    InvalidSignature { id: InvitationId, hub: HubId },
}

impl Invitation {
    /// `id` should be random, so that it differs from every revoked id.
    pub fn new(hub_key: &SigningKey, id: InvitationId) -> Self {
        let hub = HubId::from(hub_key.public_key());
        Self { hub, id, signature: hub_key.sign(Domain::Invitation, &(hub, id)) }
    }

    /// Checks that `self.hub` issued the invitation.
    pub fn verify_signature(&self) -> Result<(), InvitationError> {
        let Self { hub, id, ref signature } = *self;
        let is_valid = hub.public_key().verify(Domain::Invitation, &(hub, id), signature);
        is_valid.then_some(()).ok_or(InvitationError::InvalidSignature { id, hub })
    }
}

/// One line of text, which contains the credential.
impl std::fmt::Display for Invitation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{TEXT_PREFIX}{}", URL_SAFE_NO_PAD.encode(codec::encode(self)))
    }
}

/// Omits the signature, so that a log never contains the credential.
impl std::fmt::Debug for Invitation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Invitation(hub={}, id={})", self.hub, self.id)
    }
}

/// Ignores surrounding white space and a byte order mark, and verifies the signature.
impl std::str::FromStr for Invitation {
    type Err = InvitationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let invitation: Self = text
            .trim_start_matches('\u{feff}')
            .trim()
            .strip_prefix(TEXT_PREFIX)
            .and_then(|digits| codec::decode(&URL_SAFE_NO_PAD.decode(digits).ok()?).ok())
            .ok_or(InvitationError::Malformed)?;
        invitation.verify_signature()?;
        Ok(invitation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_invitation() -> Invitation {
        Invitation::new(&SigningKey::from_seed([1; 32]), InvitationId([2; 8]))
    }

    #[test]
    fn text_round_trips_with_byte_order_mark_and_crlf() {
        let invitation = create_invitation();
        assert_eq!(format!("\u{feff}{invitation}\r\n").parse(), Ok(invitation));
    }

    #[test]
    fn truncated_text_is_malformed() {
        let text = create_invitation().to_string();
        assert_eq!(text[..text.len() - 4].parse::<Invitation>(), Err(InvitationError::Malformed));
    }

    #[test]
    fn changed_id_invalidates_signature() {
        let invitation = Invitation { id: InvitationId([3; 8]), ..create_invitation() };
        let result = invitation.to_string().parse::<Invitation>();
        assert!(matches!(result, Err(InvitationError::InvalidSignature { .. })));
    }
}
