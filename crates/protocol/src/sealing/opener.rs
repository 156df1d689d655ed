//! The receiving side.

use std::time::Duration;

use bytes::Bytes;

use super::CACHE_CAPACITY;
use super::authentication::{Authentication, SignatureCheck, hash_leaf};
use super::transport_key::{TransportKey, WrappedKey};
use crate::collections::Cache;
use crate::merkle::PathCache;
use crate::{DecryptionKey, Digest, Envelope, Instant, PublicKey, codec, parallel};

pub struct OpenRequest {
    pub envelope: Envelope,
    /// The recipient's key at `header.encryption_sequence_number`.
    pub decryption_key: DecryptionKey,
    /// The sender's key at `header.sender_tip`, from its verified log.
    pub sender_key: PublicKey,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the envelope does not decrypt with the recipient's key")]
    Undecryptable,
    #[error("the envelope's signature does not verify with the sender's key")]
    InvalidSignature,
}

/// Opens the envelopes of one node process.
pub struct Opener {
    /// By the digest of the wrapped key, keyed with the decryption key that unwrapped it.
    transport_keys: Cache<Digest, TransportKey>,
    valid_certificates: Cache<SignatureCheck, ()>,
    valid_roots: Cache<SignatureCheck, ()>,
    paths: PathCache,
}

/// The envelopes of one tree arrive close together, so few roots are worth keeping.
const ROOT_CACHE_CAPACITY: usize = 256;
/// Senders replace their keys every 15 minutes and at each rotation, and never use the old ones again.
const EVICTION_INTERVAL: Duration = Duration::from_mins(5);

/// Decrypted content whose signatures are not checked yet.
struct Unverified {
    content: Bytes,
    root_check: SignatureCheck,
    certificate_check: Option<SignatureCheck>,
}

impl Default for Opener {
    fn default() -> Self {
        Self {
            transport_keys: Cache::new(CACHE_CAPACITY),
            valid_certificates: Cache::new(CACHE_CAPACITY),
            valid_roots: Cache::new(ROOT_CACHE_CAPACITY),
            paths: PathCache::default(),
        }
    }
}

impl Opener {
    /// Erases the keys that were unused for five to ten minutes.
    pub fn evict_unused_keys(&mut self, now: Instant) {
        self.transport_keys.evict_unused(now, EVICTION_INTERVAL);
        self.valid_certificates.evict_unused(now, EVICTION_INTERVAL);
    }

    /// When [`Self::evict_unused_keys`] is due, if the opener has a transport key.
    pub fn next_eviction_time(&self) -> Option<Instant> {
        self.transport_keys.next_eviction_time()
    }

    /// Returns an opener for another thread, which has the transport key of `request`.
    pub fn fork(&mut self, request: &OpenRequest) -> Self {
        let mut fork = Self::default();
        if let Some(key) = self.load_transport_keys(std::slice::from_ref(request)).remove(0) {
            fork.transport_keys.insert(compute_key_id(request), key);
        }
        fork
    }

    fn load_transport_keys(&mut self, requests: &[OpenRequest]) -> Vec<Option<TransportKey>> {
        parallel::map_cached(&mut self.transport_keys, requests, compute_key_id, |request| {
            TransportKey::unwrap(*request.envelope.sealed.first_chunk()?, &request.decryption_key)
        })
    }

    /// Returns each envelope's authenticated content, in order.
    pub fn open_batch(&mut self, requests: Vec<OpenRequest>) -> Vec<Result<Bytes, OpenError>> {
        let transport_keys = self.load_transport_keys(&requests);
        let mut results: Vec<_> = std::iter::zip(requests, transport_keys)
            .map(|(request, key)| decrypt_envelope(&mut self.paths, request, key))
            .collect();
        reject_invalid(&mut self.valid_certificates, &mut results, |unverified| {
            unverified.certificate_check
        });
        reject_invalid(&mut self.valid_roots, &mut results, |unverified| {
            Some(unverified.root_check)
        });
        results.into_iter().map(|result| result.map(|verified| verified.content)).collect()
    }
}

fn compute_key_id(request: &OpenRequest) -> Digest {
    let wrapped_key = request.envelope.sealed.get(..size_of::<WrappedKey>()).unwrap_or_default();
    Digest(blake3::keyed_hash(request.decryption_key.expose_seed(), wrapped_key).into())
}

fn decrypt_envelope(
    paths: &mut PathCache,
    request: OpenRequest,
    transport_key: Option<TransportKey>,
) -> Result<Unverified, OpenError> {
    let Envelope { header, sealed, .. } = request.envelope;
    let encoded_header = codec::encode(&header);
    let plaintext = transport_key.and_then(|key| key.decrypt(&encoded_header, sealed));
    let plaintext = plaintext.ok_or(OpenError::Undecryptable)?;
    let (authentication, content) = postcard::take_from_bytes::<Authentication>(&plaintext)
        .map_err(|_| OpenError::InvalidSignature)?;
    let leaf = hash_leaf(&authentication.salt, &encoded_header, [content, &[]]);
    Ok(Unverified {
        content: plaintext.slice_ref(content),
        root_check: authentication
            .build_root_check(paths, leaf, request.sender_key)
            .ok_or(OpenError::InvalidSignature)?,
        certificate_check: authentication.build_certificate_check(&header, request.sender_key),
    })
}

/// Replaces each result whose selected signature is invalid with an error.
fn reject_invalid(
    valid_checks: &mut Cache<SignatureCheck, ()>,
    results: &mut [Result<Unverified, OpenError>],
    select_check: impl Fn(&Unverified) -> Option<SignatureCheck>,
) {
    let checks: Vec<(usize, SignatureCheck)> = (results.iter().enumerate())
        .filter_map(|(index, result)| Some((index, select_check(result.as_ref().ok()?)?)))
        .collect();
    let verdicts = parallel::map_cached(
        valid_checks,
        &checks,
        |(_, check)| *check,
        |(_, check)| check.is_valid().then_some(()),
    );
    for ((index, _), verdict) in checks.into_iter().zip(verdicts) {
        if verdict.is_none() {
            results[index] = Err(OpenError::InvalidSignature);
        }
    }
}
