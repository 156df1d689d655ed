//! Sealed envelopes. Only the header and content of the wire format tests' snapshot may open.

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as HPKE_SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke};
use zoweave_protocol::sealing::{OpenRequest, Opener};
use zoweave_protocol::{DecryptionKey, Envelope, SigningKey, codec};

const SIGNING_SEED: [u8; 32] = [1; 32];
const DECRYPTION_SEED: [u8; 32] = [2; 32];
const ENCAPSULATION_BYTES: usize = 32;
const WRAPPED_KEY_BYTES: usize = 80;
const PREFIX_BYTES: usize = WRAPPED_KEY_BYTES + NONCE_LEN;

/// It was sealed in a batch, so it has a Merkle proof.
static ORIGINAL: LazyLock<Envelope> =
    LazyLock::new(|| codec::decode(&crate::wire::read_snapshot("envelope")[1]).unwrap());

static TRANSPORT_KEY: LazyLock<LessSafeKey> = LazyLock::new(|| {
    let (encapsulation, ciphertext) =
        ORIGINAL.sealed[..WRAPPED_KEY_BYTES].split_at(ENCAPSULATION_BYTES);
    let (encapsulation, private_key) =
        (EncapsulatedSecret(encapsulation.to_vec()), DECRYPTION_SEED.to_vec().into());
    let key =
        HPKE_SUITE.open(&encapsulation, b"zoweave/1/transport-key", &[], ciphertext, &private_key);
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.unwrap()).unwrap())
});

pub fn check_envelope(input: &[u8]) -> bool {
    codec::decode(input).is_ok_and(|envelope| open_envelope(&envelope))
}

pub fn list_plaintexts() -> Vec<Vec<u8>> {
    let (nonce, associated_data) = build_cipher_inputs();
    let mut ciphertext = ORIGINAL.sealed[PREFIX_BYTES..].to_vec();
    vec![TRANSPORT_KEY.open_in_place(nonce, associated_data, &mut ciphertext).unwrap().to_vec()]
}

/// Anyone can encrypt to a recipient, so the parser behind the cipher also gets arbitrary bytes.
pub fn check_plaintext(input: &[u8]) -> bool {
    let (nonce, associated_data) = build_cipher_inputs();
    let mut ciphertext = input.to_vec();
    TRANSPORT_KEY.seal_in_place_append_tag(nonce, associated_data, &mut ciphertext).unwrap();
    let sealed = [&ORIGINAL.sealed[..PREFIX_BYTES], &ciphertext].concat().into();
    open_envelope(&Envelope { sealed, ..ORIGINAL.clone() })
}

fn build_cipher_inputs() -> (Nonce, Aad<Vec<u8>>) {
    let nonce = Nonce::try_assume_unique_for_key(&ORIGINAL.sealed[WRAPPED_KEY_BYTES..PREFIX_BYTES]);
    (nonce.unwrap(), Aad::from(codec::encode(&ORIGINAL.header)))
}

fn open_envelope(envelope: &Envelope) -> bool {
    let request = OpenRequest {
        envelope: envelope.clone(),
        decryption_key: DecryptionKey::from_seed(DECRYPTION_SEED),
        sender_key: SigningKey::from_seed(SIGNING_SEED).public_key(),
    };
    let Ok(content) = Opener::default().open_batch(vec![request]).remove(0) else { return false };
    assert_eq!((envelope.header, content), (ORIGINAL.header, "content".into()));
    true
}
