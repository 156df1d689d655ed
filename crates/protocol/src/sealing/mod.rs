//! Signs and encrypts envelope content, with one signature and one HPKE encapsulation per envelope.
//!
//! The signature covers the header, which names the recipient, so a recipient can neither forge
//! content nor forward it to a third agent as the sender's. The header is also HPKE's associated
//! data. Nothing depends on stored counters, so a restore cannot cause a nonce to repeat.

use bytes::Bytes;
use rand::CryptoRng;
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey};

use crate::{
    DecryptionKey, Digest, Domain, EncryptionKey, Envelope, EnvelopeHeader, Instant, PublicKey,
    Signature, SigningKey, codec, parallel,
};

const HPKE_INFO: &[u8] = b"zoweave/1/envelope";

pub struct SealRequest<'a> {
    pub header: EnvelopeHeader,
    pub credentials: Bytes,
    pub content: Vec<u8>,
    /// The sender's key at `header.sender_tip`.
    pub signing_key: &'a SigningKey,
    /// The recipient's key at `header.encryption_sequence_number`.
    pub encryption_key: EncryptionKey,
}

pub struct OpenRequest<'a> {
    pub envelope: &'a Envelope,
    /// The recipient's key at `header.encryption_sequence_number`.
    pub decryption_key: DecryptionKey,
    /// The sender's key at `header.sender_tip`, from its verified log.
    pub sender_key: PublicKey,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("encryption_key {0} is a point of small order")]
pub struct SealError(EncryptionKey);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the envelope does not decrypt with the recipient's key")]
    Undecryptable,
    #[error("the envelope's signature does not verify with the sender's key")]
    InvalidSignature,
}

/// Seals the envelopes of one node process.
#[derive(Default)]
pub struct Sealer {}

impl Sealer {
    /// Returns one result per request, in order.
    pub fn seal_batch(
        &mut self,
        _now: Instant,
        _rng: &mut impl CryptoRng,
        requests: Vec<SealRequest<'_>>,
    ) -> Vec<Result<Envelope, SealError>> {
        parallel::map(&requests, |request| {
            let SealRequest { header, content, encryption_key, .. } = request;
            let signature =
                request.signing_key.sign(Domain::Envelope, &(header, Digest::hash_bytes(content)));
            let plaintext = [&signature.0, content.as_slice()].concat();
            let public_key = HpkePublicKey(encryption_key.0.to_vec());
            let (encapsulation, ciphertext) = SUITE
                .seal(HPKE_INFO, &codec::encode(header), &plaintext, &public_key)
                .map_err(|_| SealError(*encryption_key))?;
            let sealed = [encapsulation.0, ciphertext].concat().into();
            Ok(Envelope { header: *header, credentials: request.credentials.clone(), sealed })
        })
    }
}

/// Opens the envelopes of one node process.
#[derive(Default)]
pub struct Opener {}

impl Opener {
    /// Returns each envelope's authenticated content, in order.
    pub fn open_batch(&mut self, requests: &[OpenRequest<'_>]) -> Vec<Result<Bytes, OpenError>> {
        parallel::map(requests, |request| {
            let Envelope { header, sealed, .. } = request.envelope;
            let (encapsulation, ciphertext) =
                sealed.split_at_checked(32).ok_or(OpenError::Undecryptable)?;
            let encapsulation = EncapsulatedSecret(encapsulation.to_vec());
            let private_key = HpkePrivateKey::from(request.decryption_key.expose_seed().to_vec());
            let plaintext: Bytes = SUITE
                .open(&encapsulation, HPKE_INFO, &codec::encode(header), ciphertext, &private_key)
                .map_err(|_| OpenError::Undecryptable)?
                .into();
            let (signature, content) =
                plaintext.split_first_chunk().ok_or(OpenError::InvalidSignature)?;
            let signed = (header, Digest::hash_bytes(content));
            if !request.sender_key.verify(Domain::Envelope, &signed, &Signature(*signature)) {
                return Err(OpenError::InvalidSignature);
            }
            Ok(plaintext.slice_ref(content))
        })
    }
}

#[cfg(test)]
mod tests;
