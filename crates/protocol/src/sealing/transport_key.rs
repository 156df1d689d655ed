//! The symmetric key of a sending process for one recipient key, and its HPKE encapsulation.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::{Buf, Bytes, BytesMut};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as HPKE_SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey};
use zeroize::Zeroizing;

use crate::crypto::{Seed, reseed_library_generator};
use crate::{DecryptionKey, Digest, EncryptionKey};

const HPKE_INFO: &[u8] = b"zoweave/1/transport-key";
const ENCAPSULATION_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
const WRAPPED_KEY_BYTES: usize = ENCAPSULATION_BYTES + size_of::<Seed>() + TAG_BYTES;
const PREFIX_BYTES: usize = WRAPPED_KEY_BYTES + NONCE_LEN;

/// HPKE's `enc`, followed by its ciphertext of the transport key.
pub(super) type WrappedKey = [u8; WRAPPED_KEY_BYTES];

#[derive(Clone)]
pub(super) struct TransportKey {
    secret: Seed,
    wrapped: WrappedKey,
}

impl TransportKey {
    /// Returns `None` if `encryption_key` is a point of small order.
    pub fn wrap(secret: Seed, encryption_key: EncryptionKey) -> Option<Self> {
        let public_key = HpkePublicKey(encryption_key.0.to_vec());
        reseed_library_generator();
        let (encapsulation, ciphertext) =
            HPKE_SUITE.seal(HPKE_INFO, &[], &secret.0, &public_key).ok()?;
        Some(Self { secret, wrapped: [encapsulation.0, ciphertext].concat().try_into().ok()? })
    }

    pub fn unwrap(wrapped: WrappedKey, decryption_key: &DecryptionKey) -> Option<Self> {
        let (encapsulation, ciphertext) = wrapped.split_at(ENCAPSULATION_BYTES);
        let encapsulation = EncapsulatedSecret(encapsulation.to_vec());
        let private_key = HpkePrivateKey::from(decryption_key.expose_seed().to_vec());
        let secret = Zeroizing::new(
            HPKE_SUITE.open(&encapsulation, HPKE_INFO, &[], ciphertext, &private_key).ok()?,
        );
        Some(Self { secret: Seed(secret.as_slice().try_into().ok()?), wrapped })
    }

    /// Returns the `sealed` field for the concatenation of `parts`.
    ///
    /// The nonce is taken from `plaintext_digest`, so different plaintexts get different nonces even
    /// if a memory snapshot resumes twice with this key and the same random number generator.
    pub fn encrypt(&self, header: &[u8], plaintext_digest: Digest, parts: [&[u8]; 3]) -> Vec<u8> {
        let nonce = *plaintext_digest.0.first_chunk().expect("a digest is longer than a nonce");
        let plaintext_length: usize = parts.iter().map(|part| part.len()).sum();
        let mut sealed = Vec::with_capacity(PREFIX_BYTES + plaintext_length + TAG_BYTES);
        for part in [&self.wrapped[..], &nonce].into_iter().chain(parts) {
            sealed.extend_from_slice(part);
        }
        let tag = self
            .expand_key()
            .seal_in_place_separate_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(header),
                &mut sealed[PREFIX_BYTES..],
            )
            .expect("an envelope is below AES-GCM's length limit");
        sealed.extend_from_slice(tag.as_ref());
        sealed
    }

    /// Decrypts in place if `sealed` is the only reference to its buffer.
    pub fn decrypt(&self, header: &[u8], mut sealed: Bytes) -> Option<Bytes> {
        let nonce = *sealed.strip_prefix(&self.wrapped)?.first_chunk()?;
        sealed.advance(PREFIX_BYTES);
        let mut plaintext = BytesMut::from(sealed);
        self.expand_key()
            .open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(header), &mut plaintext)
            .ok()?;
        plaintext.truncate(plaintext.len() - TAG_BYTES);
        Some(plaintext.freeze())
    }

    /// Expansion takes 0.3 µs, whereas caching its result would take 600 bytes per peer.
    fn expand_key(&self) -> LessSafeKey {
        LessSafeKey::new(
            UnboundKey::new(&AES_256_GCM, &self.secret.0).expect("the key has 32 bytes"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_is_wrapped_for_a_point_of_small_order() {
        let order_8 = "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800";
        let near_prime = ["ec", "ed", "ee"].map(|byte| format!("{byte}{}7f", "ff".repeat(30)));
        for point in near_prime.into_iter().chain([format!("{:0<64}", "01"), order_8.to_owned()]) {
            let key = EncryptionKey(hex::FromHex::from_hex(&point).unwrap());
            assert!(TransportKey::wrap(Seed([1; 32]), key).is_none(), "{point}");
        }
    }
}
