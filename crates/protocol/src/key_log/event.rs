//! One signed event of an agent's log, with the attachments that travel with it.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use zoweave_keri as keri;

use super::kel::{Content, Fields};
use super::statement::SignedStatement;
use super::{KeyState, RotationReason, Statement};
use crate::crypto::Verify;
use crate::delegation::Revocation;
use crate::{AgentId, Digest, EncryptionKey, HubId, PublicKey, Signature, SigningKey, Tip};
use crate::{codec, parallel};

/// An inception or a rotation. It is cheap to clone.
///
/// Its accessors return unverified claims until [`KeyState::apply`] or
/// [`merge_events`](super::merge_events) has accepted it. Those two do not verify the attachments,
/// the hub's receipt and the statement: the methods that return an attachment's value do.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyEvent {
    signed: Arc<SignedFields>,
    receipt: Option<Arc<Signature>>,
    statement: Option<Arc<SignedStatement>>,
}

#[derive(Serialize, Deserialize)]
struct SignedFields {
    fields: Fields,
    /// By the rotation key, over the KERI JSON.
    signature: Signature,
    /// Caches [`KeyEvent::verify_signature`] for all clones of the event.
    #[serde(skip)]
    verification: OnceLock<Result<(), Box<keri::ValidationError>>>,
}

/// Starts the expensive part of verification for `events` on other cores. Each event and its clones
/// remember the result, and applying or merging an event computes a result that is still missing.
pub fn start_verification<'a>(events: impl IntoIterator<Item = &'a KeyEvent>) {
    // Weak references keep discarded events from building up a backlog.
    let unverified = events.into_iter().filter(|event| event.signed.verification.get().is_none());
    let events = unverified.map(|event| {
        // A merge verifies a statement only if it raises the fence, as that of a recovery does.
        let statement = event
            .statement
            .as_ref()
            .filter(|signed| signed.statement.fence == event.sequence_number());
        (Arc::downgrade(&event.signed), statement.map(Arc::downgrade).unwrap_or_default())
    });
    parallel::precompute(events.collect(), |(signed, statement)| {
        if let Some(signed) = signed.upgrade() {
            let event = KeyEvent { signed, receipt: None, statement: statement.upgrade() };
            let _ = event.verify_signature().map(|()| event.verify_statement());
        }
    });
}

/// Returns `events` as a CESR stream with their receipts, which any KERI validator can read.
pub fn export_cesr<'a>(events: impl IntoIterator<Item = &'a KeyEvent>) -> String {
    events.into_iter().map(KeyEvent::to_cesr).collect()
}

impl KeyEvent {
    pub(super) fn new(fields: Fields, signature: Signature) -> Self {
        let signed = Arc::new(SignedFields { fields, signature, verification: OnceLock::new() });
        Self { signed, receipt: None, statement: None }
    }

    pub(super) fn sign(prior: Option<&KeyState>, content: Content, key: &SigningKey) -> Self {
        let fields = Fields::new(prior, content);
        let signature = key.sign_raw(fields.to_keri_event().serialize().as_bytes());
        let event = Self::new(fields, signature);
        event.signed.verification.get_or_init(|| Ok(()));
        event
    }

    pub(super) fn fields(&self) -> &Fields {
        &self.signed.fields
    }

    pub(super) fn signature(&self) -> Signature {
        self.signed.signature
    }

    pub fn agent(&self) -> AgentId {
        self.fields().agent
    }

    pub fn tip(&self) -> Tip {
        self.fields().tip
    }

    pub fn sequence_number(&self) -> u32 {
        self.tip().sequence_number
    }

    /// The tip that this event extends. `None` for an inception.
    pub fn prior_tip(&self) -> Option<Tip> {
        let sequence_number = self.sequence_number().checked_sub(1)?;
        Some(Tip { sequence_number, digest: self.fields().prior_digest? })
    }

    pub fn signing_key(&self) -> PublicKey {
        self.fields().content.signing_key
    }

    pub fn encryption_key(&self) -> EncryptionKey {
        self.fields().content.encryption_key
    }

    /// The home hub after this event.
    pub fn home_hub(&self) -> HubId {
        self.fields().content.home_hub
    }

    /// The home hub before this event, if the event is a move.
    pub fn previous_hub(&self) -> Option<HubId> {
        self.fields().previous_hub
    }

    /// The home hub before this event, whose group witnesses it. Only a move changes the hub.
    pub fn prior_home_hub(&self) -> HubId {
        self.previous_hub().unwrap_or(self.home_hub())
    }

    pub fn is_retirement(&self) -> bool {
        self.fields().content.next_key_digest.is_none()
    }

    /// The delegations of earlier tips that this event revokes.
    pub fn revocation(&self) -> Option<Revocation> {
        self.fields().content.revocation
    }

    /// Whether the event claims an emergency or revokes delegations. Hubs serve those first.
    pub fn is_urgent(&self) -> bool {
        self.revocation().is_some() || self.claims_reason(RotationReason::Emergency)
    }

    /// Whether the event claims to be routine and revokes no delegation. Hubs may delay those.
    pub fn is_routine(&self) -> bool {
        self.revocation().is_none() && self.claims_reason(RotationReason::Routine)
    }

    /// Hashes everything but the attachments. Unlike [`tip`](Self::tip), which a forged event can
    /// copy, this tells unverified events apart.
    pub fn compute_fingerprint(&self) -> Digest {
        Digest::hash_bytes(&codec::encode(&self.signed))
    }

    /// Checks the digest, and the signature against the event's own rotation key. This needs no
    /// log, and so does not show that the event belongs to its agent.
    pub fn verify_signature(&self) -> Result<(), keri::ValidationError> {
        self.signed.verify_signature()
    }

    /// Returns the statement if there is one and its signature verifies (one Ed25519 operation).
    pub fn verify_statement(&self) -> Option<Statement> {
        let signed = self.statement.as_deref()?;
        signed.verify(self).then_some(signed.statement)
    }

    /// What the statement claims, for a caller that verifies only statements of interest.
    pub fn unverified_statement(&self) -> Option<Statement> {
        self.statement.as_deref().map(|signed| signed.statement)
    }

    /// Whether the unverified statement gives `reason`.
    pub fn claims_reason(&self, reason: RotationReason) -> bool {
        self.unverified_statement().is_some_and(|statement| statement.reason == reason)
    }

    /// Replaces the statement. `signing_key` is the one that this event introduces.
    #[must_use]
    pub fn with_statement(&self, statement: Statement, signing_key: &SigningKey) -> Self {
        let statement = Some(Arc::new(SignedStatement::sign(self, statement, signing_key)));
        Self { statement, ..self.clone() }
    }

    /// Whether a receipt is attached, valid or not.
    pub fn has_receipt(&self) -> bool {
        self.receipt.is_some()
    }

    /// Whether a valid receipt of [`home_hub`](Self::home_hub) is attached.
    pub fn verify_receipt(&self) -> bool {
        self.receipt.as_deref().is_some_and(|receipt| {
            let body = self.fields().to_keri_event().serialize();
            self.home_hub().public_key().verify_raw(body.as_bytes(), receipt)
        })
    }

    /// Replaces the KERI witness receipt. `hub_key` is the key of [`home_hub`](Self::home_hub).
    #[must_use]
    pub fn with_receipt(&self, hub_key: &SigningKey) -> Self {
        let receipt = hub_key.sign_raw(self.fields().to_keri_event().serialize().as_bytes());
        Self { receipt: Some(Arc::new(receipt)), ..self.clone() }
    }

    #[must_use]
    pub fn without_receipt(&self) -> Self {
        Self { receipt: None, ..self.clone() }
    }

    /// Returns this event with the better attachments of `other`, a copy of it, or `None` if
    /// `other` has nothing better.
    ///
    /// A valid attachment replaces an invalid or missing one, and of two valid statements the
    /// greater wins. So all orders of arrival lead to the same valid statement, and a forged
    /// attachment displaces nothing. Equal attachments cost no verification.
    pub fn merge_attachments(&self, other: &Self) -> Option<Self> {
        let candidate = Self { signed: self.signed.clone(), ..other.clone() };
        let takes_receipt = candidate.receipt != self.receipt
            && candidate.verify_receipt()
            && !self.verify_receipt();
        let takes_statement = candidate.statement != self.statement
            && candidate.verify_statement().is_some_and(|new| Some(new) > self.verify_statement());
        (takes_receipt || takes_statement).then(|| Self {
            signed: candidate.signed,
            receipt: if takes_receipt { candidate.receipt } else { self.receipt.clone() },
            statement: if takes_statement { candidate.statement } else { self.statement.clone() },
        })
    }

    /// Returns the KERI JSON, followed by the signature and the receipt.
    pub fn to_cesr(&self) -> String {
        let mut event = keri::SignedEvent::new(self.fields().to_keri_event());
        let to_indexed = |signature: &Signature| keri::IndexedSignature::new(0, signature.0);
        event.controller_signatures.push(to_indexed(&self.signed.signature));
        event.witness_signatures.extend(self.receipt.as_deref().map(to_indexed));
        event.to_string()
    }
}

impl SignedFields {
    fn verify_signature(&self) -> Result<(), keri::ValidationError> {
        let result = self.verification.get_or_init(|| {
            let event = self.fields.to_keri_event();
            let body = event.serialize();
            event.verify_said(&body)?;
            if !self.fields.content.rotation_key.verify_raw(body.as_bytes(), &self.signature) {
                let error =
                    keri::ValidationError::TooFewSignatures { signer_count: 0, threshold: 1 };
                return Err(error.into());
            }
            Ok(())
        });
        result.clone().map_err(|error| *error)
    }
}

impl PartialEq for SignedFields {
    fn eq(&self, other: &Self) -> bool {
        self.fields == other.fields && self.signature == other.signature
    }
}

impl Eq for SignedFields {}

impl std::fmt::Debug for KeyEvent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("KeyEvent")
            .field("agent", &self.agent())
            .field("tip", &self.tip())
            .field("statement", &self.unverified_statement())
            .finish_non_exhaustive()
    }
}
