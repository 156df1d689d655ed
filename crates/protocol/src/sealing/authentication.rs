//! Proves an envelope's sender: a signature over a Merkle root whose leaves are envelopes.
//!
//! A leaf covers the header, which names the sender, its tip and the recipient, so a recipient cannot
//! pass content on as sent to someone else. The sender's key signs either the root, or a certificate
//! to a key of its node process, which lets the agents of one node share a signature.

use serde::{Deserialize, Serialize};

use crate::crypto::Verify;
use crate::merkle::{LEAF_PREFIX, PathCache};
use crate::{AgentId, Digest, Domain, EnvelopeHeader, PublicKey, Signature, Tip};

/// Keeps a recipient from testing guesses about the other envelopes whose leaves are in its proof.
pub(super) type Salt = [u8; 16];

#[derive(Serialize, Deserialize)]
pub(super) struct Authentication {
    pub salt: Salt,
    pub leaf_index: u8,
    pub proof: Vec<Digest>,
    pub root_signature: Signature,
    /// Absent if the sender's own key signed the root.
    pub certificate: Option<ProcessCertificate>,
}

/// Valid only at the sender's tip, so a rotation revokes it together with the signing key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ProcessCertificate {
    pub process_key: PublicKey,
    pub signature: Signature,
}

/// A signature to check. Equal values have equal results, so it is also the key of a cache.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SignatureCheck {
    signer: PublicKey,
    value: SignedValue,
    signature: Signature,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub(super) enum SignedValue {
    Root(Digest),
    ProcessCertificate { sender: AgentId, tip: Tip, process_key: PublicKey },
}

impl SignedValue {
    pub fn build_certificate(header: &EnvelopeHeader, process_key: PublicKey) -> Self {
        Self::ProcessCertificate { sender: header.sender, tip: header.sender_tip, process_key }
    }
}

impl SignatureCheck {
    pub fn is_valid(&self) -> bool {
        self.signer.verify(Domain::Envelope, &self.value, &self.signature)
    }
}

impl Authentication {
    /// Returns `None` if the proof is malformed.
    pub fn build_root_check(
        &self,
        paths: &mut PathCache,
        leaf: Digest,
        sender_key: PublicKey,
    ) -> Option<SignatureCheck> {
        Some(SignatureCheck {
            signer: self.certificate.map_or(sender_key, |certificate| certificate.process_key),
            value: SignedValue::Root(paths.compute_root(leaf, self.leaf_index, &self.proof)?),
            signature: self.root_signature,
        })
    }

    pub fn build_certificate_check(
        &self,
        header: &EnvelopeHeader,
        sender_key: PublicKey,
    ) -> Option<SignatureCheck> {
        let ProcessCertificate { process_key, signature } = self.certificate?;
        Some(SignatureCheck {
            signer: sender_key,
            value: SignedValue::build_certificate(header, process_key),
            signature,
        })
    }
}

pub(super) fn hash_leaf(salt: &Salt, encoded_header: &[u8], content: [&[u8]; 2]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    Digest(
        hasher
            .update(&[LEAF_PREFIX])
            .update(salt)
            .update(encoded_header)
            .update(content[0])
            .update(content[1])
            .finalize()
            .into(),
    )
}
