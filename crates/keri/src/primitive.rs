//! The CESR primitives of a key event log.

use std::fmt;

pub use zoweave_types::cesr::{Text, decode, encode};

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// A BLAKE3-256 digest (code `E`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn hash_bytes(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    pub fn from_text(text: &str) -> Option<Self> {
        decode("E", text).map(Self)
    }
}

/// An Ed25519 public key (code `D` if transferable, otherwise `B`).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    pub bytes: [u8; 32],
    pub is_transferable: bool,
}

impl Key {
    pub fn from_text(text: &str) -> Option<Self> {
        let is_transferable = text.starts_with('D');
        let bytes = decode(if is_transferable { "D" } else { "B" }, text)?;
        Some(Self { bytes, is_transferable })
    }

    fn to_text(self) -> Text {
        encode(if self.is_transferable { "D" } else { "B" }, &self.bytes)
    }

    /// Returns the entry of field `n` that commits to this key: the digest of its text.
    pub fn compute_commitment(&self) -> Digest {
        Digest::hash_bytes(self.to_text().as_str().as_bytes())
    }

    #[must_use]
    pub fn verify_signature(&self, message: &[u8], signature: &Signature) -> bool {
        crate::ed25519::verify_signature(&self.bytes, message, signature)
    }
}

/// The identifier of a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Prefix {
    /// The SAID of the inception event.
    SelfAddressing(Digest),
    /// The only key of the inception event.
    Basic(Key),
}

impl Prefix {
    pub fn from_text(text: &str) -> Option<Self> {
        Digest::from_text(text)
            .map(Self::SelfAddressing)
            .or_else(|| Key::from_text(text).map(Self::Basic))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(encode("E", &self.0).as_str())
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_text().as_str())
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SelfAddressing(digest) => digest.fmt(formatter),
            Self::Basic(key) => key.fmt(formatter),
        }
    }
}
