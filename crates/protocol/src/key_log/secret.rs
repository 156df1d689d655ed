//! Derives every key of a node's agents from one secret, and builds their events.
//!
//! An event depends only on the secret, the agent's name, the prior tip and the [`RotationKind`].
//! A restored node that repeats an ordinary rotation therefore signs the same bytes, not a fork.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use super::kel::{self, Content};
use super::{KeyEvent, KeyEventError, KeyState, Statement};
use crate::byte_array::TextFormat::Hex;
use crate::byte_array::define_byte_array;
use crate::crypto::Seed;
use crate::delegation::Revocation;
use crate::send_records::SendRecordKey;
use crate::{AgentId, DecryptionKey, Digest, HubId, SigningKey, codec};

/// The secret from which all keys of a node's agents derive.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RotationSecret(Seed);

/// The private keys that a node stores for one sequence number. The rotation key is never stored.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AgentKeys {
    pub signing_key: SigningKey,
    pub decryption_key: DecryptionKey,
}

/// What a rotation changes besides the keys. Only `Ordinary` is repeatable from the secret alone.
#[derive(Debug, Clone, Copy)]
pub enum RotationKind<'a> {
    Ordinary,
    /// Every key except this event's rotation key derives from the new secret.
    ReplaceSecret(&'a RotationSecret),
    /// Names a new home hub.
    Move(HubId),
    /// Commits to no next key, which ends the log.
    Retire,
    /// Revokes delegations that the agent has issued.
    Revoke(Revocation),
}

define_byte_array! {
    /// Marks the agents of one rotation secret, so that a node that lost them can list them.
    OwnerTag, 32, Hex, "owner tag"
}

/// An agent's name, readable only with the rotation secret.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EncryptedName(pub bytes::Bytes);

impl RotationSecret {
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Seed(bytes))
    }

    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    /// Derives the keys that event `sequence_number` introduces. It costs two hashes.
    pub fn derive_keys(&self, name: &str, sequence_number: u32) -> AgentKeys {
        let input = (name, sequence_number);
        AgentKeys {
            signing_key: SigningKey::from_seed(self.derive_bytes("signing", &input)),
            decryption_key: DecryptionKey::from_seed(self.derive_bytes("encryption", &input)),
        }
    }

    /// Builds the first event of the agent `name`.
    pub fn build_inception(&self, name: &str, home_hub: HubId) -> KeyEvent {
        self.sign_event(name, None, &self.derive_keys(name, 0), home_hub, Some(self), None)
    }

    /// Builds the event after `state`, with `statement` attached. It fails if this secret does not
    /// control the log, the agent is retired or the log is full.
    pub fn build_rotation(
        &self,
        name: &str,
        state: &KeyState,
        kind: RotationKind<'_>,
        statement: Statement,
    ) -> Result<KeyEvent, KeyEventError> {
        let (new_secret, home_hub) = match kind {
            RotationKind::Ordinary | RotationKind::Retire | RotationKind::Revoke(_) => {
                (self, state.home_hub)
            }
            RotationKind::ReplaceSecret(new_secret) => (new_secret, state.home_hub),
            RotationKind::Move(new_hub) => (self, new_hub),
        };
        let next_secret = (!matches!(kind, RotationKind::Retire)).then_some(new_secret);
        let keys = new_secret.derive_keys(name, state.tip.sequence_number + 1);
        let revocation = if let RotationKind::Revoke(tag) = kind { Some(tag) } else { None };
        let event = self.sign_event(name, Some(state), &keys, home_hub, next_secret, revocation);
        state.apply(&event)?;
        Ok(event.with_statement(statement, &keys.signing_key))
    }

    /// Whether this secret can sign the event after `state`.
    pub fn can_rotate(&self, name: &str, state: &KeyState) -> bool {
        state.next_key_digest == Some(self.derive_commitment(name, state.tip.sequence_number + 1))
    }

    /// Whether the signing key, the encryption key and the next key (if any) of `event` all derive
    /// from this secret. For the event that replaces a secret, that holds for the new secret.
    pub fn derives_event(&self, name: &str, event: &KeyEvent) -> bool {
        let keys = self.derive_keys(name, event.sequence_number());
        keys.signing_key.public_key() == event.signing_key()
            && keys.decryption_key.compute_encryption_key() == event.encryption_key()
            && (event.is_retirement()
                || self.can_rotate(name, &KeyState::from_verified_event(event)))
    }

    /// Derives the secret of sub-agents' keys. Its owner tag differs, so no restore regains them.
    pub fn derive_sub_agent_secret(&self) -> Self {
        Self::from_bytes(self.derive_bytes("sub-agents", &()))
    }

    pub fn derive_owner_tag(&self) -> OwnerTag {
        OwnerTag(self.derive_bytes("owner", &()))
    }

    /// `generation` is that of the access list's key, which an emergency rotation of all agents raises.
    pub fn derive_send_record_key(&self, generation: u64) -> SendRecordKey {
        SendRecordKey(Seed(self.derive_bytes("send records", &generation)))
    }

    /// Encrypts deterministically, so that a repeated registration is equal to the first.
    pub fn encrypt_name(&self, agent: AgentId, name: &str) -> EncryptedName {
        let (key, nonce) = self.derive_name_key(agent);
        let mut bytes = name.as_bytes().to_vec();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes)
            .expect("a name is below the length limit of AES-GCM-SIV");
        EncryptedName(bytes.into())
    }

    /// Returns `None` unless this secret encrypted the name for `agent`.
    pub fn decrypt_name(&self, agent: AgentId, name: &EncryptedName) -> Option<String> {
        let (key, nonce) = self.derive_name_key(agent);
        let mut bytes = name.0.to_vec();
        let plaintext = key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?;
        String::from_utf8(plaintext.to_vec()).ok()
    }

    /// Derives the key that signs event `sequence_number` and, before that, owner proofs and delegations.
    pub fn derive_rotation_key(&self, name: &str, sequence_number: u32) -> SigningKey {
        SigningKey::from_seed(self.derive_bytes("rotation", &(name, sequence_number)))
    }

    fn sign_event(
        &self,
        name: &str,
        prior: Option<&KeyState>,
        keys: &AgentKeys,
        home_hub: HubId,
        next_secret: Option<&Self>,
        revocation: Option<Revocation>,
    ) -> KeyEvent {
        let sequence_number = prior.map_or(0, |prior| prior.tip.sequence_number + 1);
        let rotation_key = self.derive_rotation_key(name, sequence_number);
        let content = Content {
            rotation_key: rotation_key.public_key(),
            signing_key: keys.signing_key.public_key(),
            encryption_key: keys.decryption_key.compute_encryption_key(),
            next_key_digest: next_secret
                .map(|secret| secret.derive_commitment(name, sequence_number + 1)),
            revocation,
            home_hub,
        };
        KeyEvent::sign(prior, content, &rotation_key)
    }

    fn derive_commitment(&self, name: &str, sequence_number: u32) -> Digest {
        kel::compute_commitment(self.derive_rotation_key(name, sequence_number).public_key())
    }

    /// The nonce is constant: each key encrypts one name, and AES-GCM-SIV tolerates reuse.
    fn derive_name_key(&self, agent: AgentId) -> (LessSafeKey, Nonce) {
        let seed = Seed(self.derive_bytes("name", &agent));
        let key = UnboundKey::new(&AES_256_GCM_SIV, &seed.0).expect("an AES-256 key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }

    fn derive_bytes(&self, purpose: &str, input: &impl Serialize) -> [u8; 32] {
        blake3::keyed_hash(&self.0.0, &codec::encode(&("zoweave/1/key", purpose, input))).into()
    }
}
