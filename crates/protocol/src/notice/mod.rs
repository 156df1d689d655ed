//! Notices: a group's signed statement that a tip was an agent's latest at some time.
//!
//! One round signs the Merkle root of a batch of tips, so its signatures are made once and checked
//! once however many agents it serves. A [`Notice`] is one entry of the batch, its inclusion proof
//! and the round's shared [`RoundCertificate`]. docs/protocol/notices.md specifies the format.

mod certificate;
mod entry_set;
mod merkle;
#[cfg(test)]
mod tests;
mod verifier;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::certificate::{Cosignature, RoundCertificate, RoundHeader, RoundSignature};
pub use self::entry_set::EntrySet;
pub use self::merkle::MerkleTree;
pub use self::verifier::{
    ExpectedNotice, NoticeError, NoticeVerifier, VerifiedNotice, check_notice_age,
};
use crate::{AgentId, Digest, HubId, Timestamp, Tip};

/// The most entries in one round. An index then fits in a byte and a proof in 8 digests, and the
/// round's signatures cost under 1 µs per entry.
pub const MAX_ROUND_ENTRY_COUNT: usize = 256;

/// An unverified notice. Cloning allocates nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub agent: AgentId,
    pub tip: Tip,
    /// The entry's index in its round.
    pub index: u8,
    /// The sibling digests from the entry's leaf up to the root.
    pub proof: Arc<[Digest]>,
    pub certificate: Arc<RoundCertificate>,
}

impl Notice {
    pub fn home(&self) -> HubId {
        self.certificate.header.home
    }

    pub fn federation_version(&self) -> u32 {
        self.certificate.header.federation_version
    }

    pub fn issued_at(&self) -> Timestamp {
        self.certificate.header.issued_at
    }
}
