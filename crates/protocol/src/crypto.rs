//! Ed25519 signatures with domain separation, and X25519 key pairs.

use std::sync::{Arc, OnceLock};

use aws_lc_rs::agreement;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;
pub use zoweave_types::{EncryptionKey, PublicKey};

use crate::byte_array::TextFormat::Cesr;
use crate::byte_array::define_byte_array;
use crate::codec;

/// The purpose of a signature. A signature made for one purpose never verifies for another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Domain {
    Bulletin,
    Card,
    ChannelEntry,
    ChannelPost,
    Cosignature,
    Counters,
    Delegation,
    Envelope,
    Federation,
    Invitation,
    InvitationPolicy,
    Login,
    Notice,
    Process,
    Records,
    RegisterChange,
    Replica,
    RollbackCounter,
    Statement,
    Ticket,
}

impl Domain {
    fn label(self) -> &'static str {
        match self {
            Self::Bulletin => "bulletin",
            Self::Card => "card",
            Self::ChannelEntry => "channel-entry",
            Self::ChannelPost => "channel-post",
            Self::Cosignature => "cosignature",
            Self::Counters => "counters",
            Self::Delegation => "delegation",
            Self::Envelope => "envelope",
            Self::Federation => "federation",
            Self::Invitation => "invitation",
            Self::InvitationPolicy => "invitation-policy",
            Self::Login => "login",
            Self::Notice => "notice",
            Self::Process => "process",
            Self::Records => "records",
            Self::RegisterChange => "register-change",
            Self::Replica => "replica",
            Self::RollbackCounter => "rollback-counter",
            Self::Statement => "statement",
            Self::Ticket => "ticket",
        }
    }

    /// Returns `"zoweave/1/" label 0x00 encode(value)`. The first byte differs from that of a KERI
    /// event (`{`) and of a TLS 1.3 handshake transcript (0x20), which a hub's key also signs.
    fn build_signed_bytes(self, value: &(impl Serialize + ?Sized)) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(256);
        bytes.extend_from_slice(b"zoweave/1/");
        bytes.extend_from_slice(self.label().as_bytes());
        bytes.push(0);
        codec::encode_into(value, &mut bytes);
        bytes
    }
}

define_byte_array! {
    /// An Ed25519 signature.
    Signature, 64, Cesr("0B"), "signature"
}

/// The signature checks of a [`PublicKey`].
pub trait Verify {
    /// Checks a signature made by [`SigningKey::sign`].
    #[must_use]
    fn verify(
        &self,
        domain: Domain,
        value: &(impl Serialize + ?Sized),
        signature: &Signature,
    ) -> bool {
        self.verify_raw(&domain.build_signed_bytes(value), signature)
    }

    /// Checks a signature made by [`SigningKey::sign_raw`].
    #[must_use]
    fn verify_raw(&self, bytes: &[u8], signature: &Signature) -> bool;
}

impl Verify for PublicKey {
    fn verify_raw(&self, bytes: &[u8], signature: &Signature) -> bool {
        zoweave_keri::ed25519::verify_signature(&self.0, bytes, &signature.0)
    }
}

/// 32 secret bytes that are erased on drop and never printed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seed(pub [u8; 32]);

impl Drop for Seed {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl std::fmt::Debug for Seed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("[redacted]")
    }
}

/// An Ed25519 private key. It is expanded on first use, so that loading idle agents is cheap.
#[derive(Clone, Serialize, Deserialize)]
pub struct SigningKey {
    seed: Seed,
    #[serde(skip)]
    key_pair: OnceLock<Arc<Ed25519KeyPair>>,
}

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed: Seed(seed), key_pair: OnceLock::new() }
    }

    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed.0
    }

    pub fn public_key(&self) -> PublicKey {
        let bytes = self.key_pair().public_key().as_ref();
        PublicKey(bytes.try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    /// Signs the encoding of `value` for one purpose.
    pub fn sign(&self, domain: Domain, value: &(impl Serialize + ?Sized)) -> Signature {
        self.sign_raw(&domain.build_signed_bytes(value))
    }

    /// Signs without a domain prefix. Only KERI events and TLS, whose formats are fixed, use it.
    pub fn sign_raw(&self, bytes: &[u8]) -> Signature {
        let signature = self.key_pair().sign(bytes);
        Signature(signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
    }

    fn key_pair(&self) -> &Ed25519KeyPair {
        self.key_pair.get_or_init(|| {
            let key_pair = Ed25519KeyPair::from_seed_unchecked(&self.seed.0);
            Arc::new(key_pair.expect("any 32 bytes are an Ed25519 seed"))
        })
    }
}

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SigningKey(public_key={})", self.public_key())
    }
}

/// An X25519 private key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DecryptionKey(Seed);

impl DecryptionKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Seed(seed))
    }

    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.0.0
    }

    pub fn compute_encryption_key(&self) -> EncryptionKey {
        let public_key = agreement::PrivateKey::from_private_key(&agreement::X25519, &self.0.0)
            .expect("any 32 bytes are an X25519 private key")
            .compute_public_key()
            .expect("an X25519 private key has a public key");
        EncryptionKey(public_key.as_ref().try_into().expect("an X25519 public key has 32 bytes"))
    }
}

/// Fills `bytes` from the kernel's generator. The kernel reseeds that when a virtual machine resumes
/// from a snapshot, whereas a generator in this process's memory would repeat its output.
pub fn fill_from_kernel(bytes: &mut [u8]) {
    rand::TryRng::try_fill_bytes(&mut rand::rngs::SysRng, bytes)
        .expect("the operating system supplies randomness");
}

/// Mixes the kernel's randomness into this thread's aws-lc generator. Call it before each operation
/// that draws an ephemeral key inside aws-lc, which accepts no other generator.
#[allow(unsafe_code, reason = "aws-lc-rs does not wrap this function")]
pub fn reseed_library_generator() {
    let (mut seed, mut unused_output) = (Seed([0; 32]), 0);
    fill_from_kernel(&mut seed.0);
    // SAFETY: The function writes one byte to `unused_output`, and reads the 32 bytes of `seed`.
    let status = unsafe {
        aws_lc_sys::RAND_bytes_with_user_prediction_resistance(
            &mut unused_output,
            1,
            seed.0.as_ptr(),
        )
    };
    assert_eq!(status, 1, "aws-lc's generator never fails");
}
