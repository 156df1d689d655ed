//! The sending side.

use std::time::Duration;

use bytes::Bytes;
use rand::{CryptoRng, RngExt};

use super::CACHE_CAPACITY;
use super::authentication::{Authentication, ProcessCertificate, Salt, SignedValue, hash_leaf};
use super::transport_key::TransportKey;
use crate::collections::Cache;
use crate::crypto::Seed;
use crate::merkle::DigestTree;
use crate::{
    Digest, Domain, EncryptionKey, Envelope, EnvelopeHeader, Instant, Signature, SigningKey, codec,
    parallel,
};

/// Bounds how much recorded traffic a later theft of the sender's memory can decrypt.
const KEY_LIFETIME: Duration = Duration::from_mins(15);
/// A smaller batch usually has no two envelopes for one node, so a shared signature would save no
/// verification and add that of the certificate.
const MIN_SHARED_SIGNATURE_COUNT: usize = 4;
/// A proof then has at most 256 bytes.
const MAX_TREE_LEAF_COUNT: usize = 256;
/// Fits an encoded header and an authentication.
const BUFFER_BYTES: usize = 768;

pub struct SealRequest<'a> {
    pub header: EnvelopeHeader,
    pub credentials: Bytes,
    pub content: codec::SplitEncoding,
    /// The sender's key at `header.sender_tip`.
    pub signing_key: &'a SigningKey,
    /// The recipient's key at `header.encryption_sequence_number`.
    pub encryption_key: EncryptionKey,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("encryption_key {0} is a point of small order")]
pub struct SealError(EncryptionKey);

/// Seals the envelopes of one node process.
#[derive(Default)]
pub struct Sealer {
    keys: Option<ProcessKeys>,
}

/// Random keys that exist only in memory.
struct ProcessKeys {
    expires_at: Instant,
    signing_key: SigningKey,
    certificates: Cache<SignedValue, Signature>,
    /// Transport keys derive from it and the recipient's encryption key.
    transport_secret: Seed,
    transport_keys: Cache<EncryptionKey, TransportKey>,
}

/// A request with the results of its cached public-key operations.
struct PreparedRequest<'a> {
    request: SealRequest<'a>,
    salt: Salt,
    transport_key: Option<TransportKey>,
    certificate: Option<ProcessCertificate>,
}

impl Sealer {
    /// Must follow each creation and rotation of a local agent. Whoever stole a signing key from
    /// memory has the process keys too, and a newer signing key must not certify those.
    pub fn discard_keys(&mut self) {
        self.keys = None;
    }

    pub fn erase_expired_keys(&mut self, now: Instant) {
        self.keys.take_if(|keys| keys.expires_at <= now);
    }

    /// When [`Self::erase_expired_keys`] is due, if the sealer has keys.
    pub fn next_erasure_time(&self) -> Option<Instant> {
        self.keys.as_ref().map(|keys| keys.expires_at)
    }

    /// Returns a sealer for another thread, which shares the transport key for `encryption_key`.
    pub fn fork(
        &mut self,
        now: Instant,
        rng: &mut impl CryptoRng,
        encryption_key: EncryptionKey,
    ) -> Self {
        let mut keys = ProcessKeys::generate(now, rng);
        if let Some(key) = self.load_keys(now, rng).load_transport_keys(&[encryption_key]).remove(0)
        {
            keys.transport_keys.insert(encryption_key, key);
        }
        Self { keys: Some(keys) }
    }

    fn load_keys(&mut self, now: Instant, rng: &mut impl CryptoRng) -> &mut ProcessKeys {
        self.erase_expired_keys(now);
        self.keys.get_or_insert_with(|| ProcessKeys::generate(now, rng))
    }

    /// Returns one result per request, in order.
    pub fn seal_batch(
        &mut self,
        now: Instant,
        rng: &mut impl CryptoRng,
        requests: Vec<SealRequest<'_>>,
    ) -> Vec<Result<Envelope, SealError>> {
        let keys = self.load_keys(now, rng);
        let transport_keys = keys.load_transport_keys(&Vec::from_iter(
            requests.iter().map(|request| request.encryption_key),
        ));
        let is_shared = requests.len() >= MIN_SHARED_SIGNATURE_COUNT;
        let mut certificates =
            if is_shared { keys.load_certificates(&requests) } else { Vec::new() }.into_iter();
        // One draw serves the batch, since each is a system call.
        let mut salts = vec![Salt::default(); requests.len()];
        rng.fill_bytes(salts.as_flattened_mut());
        let prepared: Vec<_> = std::iter::zip(requests, transport_keys)
            .zip(salts)
            .map(|((request, transport_key), salt)| PreparedRequest {
                request,
                salt,
                transport_key,
                certificate: certificates.next(),
            })
            .collect();
        prepared
            .chunks(if is_shared { MAX_TREE_LEAF_COUNT } else { 1 })
            .flat_map(|chunk| {
                seal_tree(
                    chunk,
                    if is_shared { &keys.signing_key } else { chunk[0].request.signing_key },
                )
            })
            .collect()
    }
}

impl ProcessKeys {
    fn generate(now: Instant, rng: &mut impl CryptoRng) -> Self {
        Self {
            expires_at: now + KEY_LIFETIME,
            signing_key: SigningKey::from_seed(rng.random()),
            certificates: Cache::new(CACHE_CAPACITY),
            transport_secret: Seed(rng.random()),
            transport_keys: Cache::new(CACHE_CAPACITY),
        }
    }

    fn load_transport_keys(
        &mut self,
        encryption_keys: &[EncryptionKey],
    ) -> Vec<Option<TransportKey>> {
        let create_key = |&encryption_key: &EncryptionKey| {
            let secret =
                Seed(blake3::keyed_hash(&self.transport_secret.0, &encryption_key.0).into());
            TransportKey::wrap(secret, encryption_key)
        };
        parallel::map_cached(&mut self.transport_keys, encryption_keys, |key| *key, create_key)
    }

    fn load_certificates(&mut self, requests: &[SealRequest]) -> Vec<ProcessCertificate> {
        let process_key = self.signing_key.public_key();
        let build_value =
            |request: &SealRequest| SignedValue::build_certificate(&request.header, process_key);
        let sign_value = |request: &SealRequest| {
            Some(request.signing_key.sign(Domain::Envelope, &build_value(request)))
        };
        let signatures =
            parallel::map_cached(&mut self.certificates, requests, build_value, sign_value);
        signatures
            .into_iter()
            .flatten()
            .map(|signature| ProcessCertificate { process_key, signature })
            .collect()
    }
}

fn seal_tree(
    batch: &[PreparedRequest],
    signing_key: &SigningKey,
) -> Vec<Result<Envelope, SealError>> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    let hash_request = |PreparedRequest { salt, request, .. }: &PreparedRequest| {
        buffer.clear();
        codec::encode_into(&request.header, &mut buffer);
        hash_leaf(salt, &buffer, [&request.content.head, &request.content.tail])
    };
    let leaves = batch.iter().map(hash_request).collect();
    let tree = DigestTree::new(leaves);
    let root_signature = signing_key.sign(Domain::Envelope, &SignedValue::Root(tree.root()));
    (batch.iter().zip(0..=u8::MAX))
        .map(|(item, leaf_index)| {
            let PreparedRequest { ref request, salt, certificate, .. } = *item;
            let transport_key =
                item.transport_key.as_ref().ok_or(SealError(request.encryption_key))?;
            let proof = tree.build_proof(leaf_index);
            let authentication =
                Authentication { salt, leaf_index, proof, root_signature, certificate };
            buffer.clear();
            codec::encode_into(&request.header, &mut buffer);
            let header_length = buffer.len();
            codec::encode_into(&authentication, &mut buffer);
            let (encoded_header, authentication) = buffer.split_at(header_length);
            // The signature depends on every leaf and on the signer, so it determines the plaintext.
            let mut digest_input = [leaf_index; 33];
            digest_input[..32].copy_from_slice(&root_signature.0[..32]);
            let plaintext_digest = Digest::hash_bytes(&digest_input);
            let sealed = transport_key.encrypt(
                encoded_header,
                plaintext_digest,
                [authentication, &request.content.head, &request.content.tail],
            );
            Ok(Envelope {
                header: request.header,
                credentials: request.credentials.clone(),
                sealed: sealed.into(),
            })
        })
        .collect()
}
