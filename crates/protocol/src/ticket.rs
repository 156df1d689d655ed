//! A home hub's statement to one other member of its group that the bearer has an invitation.
//!
//! A node shows its invitation only to its home hub. A ticket is valid only at the member that it
//! names, so that member cannot use it anywhere else. It needs no stored state and does not expire:
//! the member refuses it once the invitation is revoked, or the member has left the group.

use serde::{Deserialize, Serialize};

use crate::{Domain, HubId, Invitation, InvitationId, Signature, SigningKey, Verify, codec};

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    pub home: HubId,
    pub invitation: InvitationId,
    pub member: HubId,
    signature: Signature,
}

/// A ticket that is useless without its invitation. A node stores this form, because its backups
/// must not admit anyone to a hub.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncryptedTicket(Ticket);

impl Ticket {
    pub fn new(home_key: &SigningKey, invitation: InvitationId, member: HubId) -> Self {
        let home = HubId::from(home_key.public_key());
        let signature = home_key.sign(Domain::Ticket, &(home, invitation, member));
        Self { home, invitation, member, signature }
    }

    /// Returns whether `self.home` issued the ticket.
    pub fn has_valid_signature(&self) -> bool {
        let Self { home, invitation, member, ref signature } = *self;
        home.public_key().verify(Domain::Ticket, &(home, invitation, member), signature)
    }

    pub fn encrypt(self, invitation: &Invitation) -> EncryptedTicket {
        EncryptedTicket(self.apply_key_stream(invitation))
    }

    /// Signatures are deterministic, so each key stream encrypts only one value.
    fn apply_key_stream(mut self, invitation: &Invitation) -> Self {
        let mut key_stream = [0; 64];
        let mut hasher = blake3::Hasher::new_derive_key("zoweave/1/ticket-key");
        hasher
            .update(&codec::encode(&(invitation, self.member)))
            .finalize_xof()
            .fill(&mut key_stream);
        self.signature.0.iter_mut().zip(key_stream).for_each(|(byte, key)| *byte ^= key);
        self
    }
}

impl EncryptedTicket {
    /// Returns `None` if the ticket is for another invitation.
    pub fn decrypt(self, invitation: &Invitation) -> Option<Ticket> {
        ((self.0.home, self.0.invitation) == (invitation.hub, invitation.id))
            .then(|| self.0.apply_key_stream(invitation))
    }
}

/// Omits the signature, so that a log never contains the credential.
impl std::fmt::Debug for Ticket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { home, invitation, member, .. } = self;
        write!(formatter, "Ticket(home={home}, invitation={invitation}, member={member})")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticket_verifies_only_unchanged_and_decrypted() {
        let [home_key, member_key] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
        let [invitation, other] =
            [1, 2].map(|id| Invitation::new(&home_key, InvitationId([id; 8])));
        let ticket = Ticket::new(&home_key, invitation.id, member_key.public_key().into());
        assert!(ticket.has_valid_signature());
        assert!(!Ticket { member: ticket.home, ..ticket.clone() }.has_valid_signature());
        assert!(!Ticket { invitation: other.id, ..ticket.clone() }.has_valid_signature());

        let encrypted = ticket.clone().encrypt(&invitation);
        assert!(!encrypted.0.has_valid_signature());
        assert_eq!(encrypted.clone().decrypt(&other), None);
        assert_eq!(encrypted.decrypt(&invitation), Some(ticket));
    }
}
