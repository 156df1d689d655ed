//! An event with its exact bytes and its signatures.

use std::collections::HashMap;
use std::fmt;

use crate::event::{SIZE_RANGE, VERSION_PREFIX};
use crate::state::count_distinct;
use crate::{Event, Key, KeyState, Signature, Signer, ValidationError, primitive};

pub(crate) const BASE64_DIGITS: &[u8; 64] =
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

/// One message of a CESR stream. `Display` writes it in that form.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedEvent {
    pub(crate) event: Event,
    pub(crate) body: String,
    pub controller_signatures: Vec<IndexedSignature>,
    /// Their indexes refer to the witnesses in force after the event.
    pub witness_signatures: Vec<IndexedSignature>,
    /// Signatures from `rct` messages that name their key instead of an index.
    pub(crate) receipt_couples: Vec<(Key, Signature)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IndexedSignature {
    pub signer: Signer,
    pub signature: Signature,
}

/// Whether an event needs the signatures of `bt` witnesses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WitnessPolicy {
    RequireThreshold,
    /// The controller's signatures suffice, as they do to prove a revocation or duplicity.
    Ignore,
}

/// The inputs of one Ed25519 verification.
pub(crate) struct SignatureCheck<'a> {
    key: Key,
    body: &'a str,
    signature: &'a Signature,
}

impl IndexedSignature {
    /// A signature whose key has the same `index` in the current keys and the prior next digests.
    pub fn new(index: usize, signature: Signature) -> Self {
        Self { signer: Signer { index, prior_next_index: Some(index) }, signature }
    }
}

impl SignedEvent {
    /// Serializes `event`. It has no signatures yet.
    pub fn new(event: Event) -> Self {
        let body = event.serialize();
        let (controller_signatures, witness_signatures, receipt_couples) = Default::default();
        Self { event, body, controller_signatures, witness_signatures, receipt_couples }
    }

    pub fn event(&self) -> &Event {
        &self.event
    }

    /// The JSON that the signatures cover.
    pub fn body(&self) -> &str {
        &self.body
    }

    /// Runs every check, and returns the state after the event.
    pub fn validate(
        &self,
        prior: Option<&KeyState>,
        witness_policy: WitnessPolicy,
    ) -> Result<KeyState, ValidationError> {
        self.validate_with(prior, witness_policy, |check| check.verify())
    }

    /// As [`Self::validate`], but `is_valid` decides whether each signature verifies.
    pub(crate) fn validate_with<'a>(
        &'a self,
        prior: Option<&KeyState>,
        witness_policy: WitnessPolicy,
        mut is_valid: impl FnMut(SignatureCheck<'a>) -> bool,
    ) -> Result<KeyState, ValidationError> {
        let mut verify_signers = |keys: &[Key], signatures: &'a [IndexedSignature]| {
            Vec::from_iter(signatures.iter().filter_map(
                |IndexedSignature { signer, signature }| {
                    let key = *keys.get(signer.index)?;
                    is_valid(SignatureCheck { key, body: &self.body, signature }).then_some(*signer)
                },
            ))
        };
        self.event.verify_said(&self.body)?;
        let state = KeyState::from_event(prior, &self.event, |keys| {
            verify_signers(keys, &self.controller_signatures)
        })?;
        if witness_policy == WitnessPolicy::RequireThreshold {
            let signers = verify_signers(&state.witnesses, &self.witness_signatures);
            let indexes: HashMap<_, _> = state.witnesses.iter().zip(0..).collect();
            let couple_indexes = self.receipt_couples.iter().filter_map(|&(key, ref signature)| {
                let index = *indexes.get(&key)?;
                is_valid(SignatureCheck { key, body: &self.body, signature }).then_some(index)
            });
            let witness_count =
                count_distinct(signers.iter().map(|signer| signer.index).chain(couple_indexes));
            let threshold = state.establishment.witness_threshold;
            if (witness_count as u64) < threshold {
                return Err(ValidationError::TooFewWitnessSignatures { witness_count, threshold });
            }
        }
        Ok(state)
    }
}

impl SignatureCheck<'_> {
    pub(crate) fn verify(&self) -> bool {
        self.key.verify_signature(self.body.as_bytes(), self.signature)
    }
}

impl fmt::Display for SignedEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.body)?;
        for (code, signatures) in
            [("-A", &self.controller_signatures), ("-B", &self.witness_signatures)]
        {
            if !signatures.is_empty() {
                write!(formatter, "{code}{}", encode_number(signatures.len(), 2))?;
                signatures.iter().try_for_each(|signature| signature.fmt(formatter))?;
            }
        }
        if !self.receipt_couples.is_empty() {
            let Event { said, prefix, sequence_number, .. } = &self.event;
            let fields =
                format!(r#"_","t":"rct","d":"{said}","i":"{prefix}","s":"{sequence_number:x}"}}"#);
            write!(formatter, "{VERSION_PREFIX}{:06x}{fields}", SIZE_RANGE.end + fields.len())?;
        }
        self.receipt_couples.iter().try_for_each(|(key, signature)| {
            write!(formatter, "-CAB{key}{}", primitive::encode("0B", signature).as_str())
        })
    }
}

impl fmt::Display for IndexedSignature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Signer { index, prior_next_index } = self.signer;
        let code = match prior_next_index {
            Some(prior) if prior == index && index < 64 => format!("A{}", encode_number(index, 1)),
            None if index < 64 => format!("B{}", encode_number(index, 1)),
            Some(prior) => format!("2A{}{}", encode_number(index, 2), encode_number(prior, 2)),
            None => format!("2B{}AA", encode_number(index, 2)),
        };
        // Only the last two characters of a code replace padding.
        let (head, tail) = code.split_at(code.len() - 2);
        write!(formatter, "{head}{}", primitive::encode(tail, &self.signature).as_str())
    }
}

fn encode_number(number: usize, digit_count: usize) -> String {
    let digits = (0..digit_count).rev().map(|index| BASE64_DIGITS[(number >> (6 * index)) % 64]);
    digits.map(char::from).collect()
}
