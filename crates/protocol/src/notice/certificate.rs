//! The signatures of one round.

use serde::{Deserialize, Serialize};

use super::EntrySet;
use crate::crypto::Verify;
use crate::{Digest, Domain, HubId, Signature, SigningKey, Timestamp};

/// What every signer of a round signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundHeader {
    pub home: HubId,
    pub federation_version: u32,
    pub issued_at: Timestamp,
    /// The root of the round's [`MerkleTree`](super::MerkleTree).
    pub root: Digest,
}

/// One hub's signature for all entries of a round but the excluded ones. Exclusion lets a round
/// serve its other entries while one agent's tip is contested.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundSignature {
    pub excluded: EntrySet,
    pub signature: Signature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cosignature {
    /// The signer's index among the group's cosigners in the header's federation version.
    pub cosigner_index: u8,
    pub signature: RoundSignature,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundCertificate {
    pub header: RoundHeader,
    /// In strictly ascending order of `cosigner_index`.
    pub cosignatures: Vec<Cosignature>,
    pub home_signature: RoundSignature,
}

impl RoundHeader {
    pub fn sign_as_cosigner(&self, key: &SigningKey, excluded: EntrySet) -> RoundSignature {
        RoundSignature { excluded, signature: key.sign(Domain::Cosignature, &(self, excluded)) }
    }

    pub fn sign_as_home(&self, key: &SigningKey, excluded: EntrySet) -> RoundSignature {
        RoundSignature { excluded, signature: key.sign(Domain::Notice, &(self, excluded)) }
    }

    #[must_use]
    pub fn verify_cosignature(&self, cosigner: HubId, signed: &RoundSignature) -> bool {
        cosigner.public_key().verify(
            Domain::Cosignature,
            &(self, signed.excluded),
            &signed.signature,
        )
    }

    #[must_use]
    pub fn verify_home_signature(&self, signed: &RoundSignature) -> bool {
        self.home.public_key().verify(Domain::Notice, &(self, signed.excluded), &signed.signature)
    }
}

impl RoundSignature {
    pub fn covers(&self, index: u8) -> bool {
        !self.excluded.contains(index)
    }
}
