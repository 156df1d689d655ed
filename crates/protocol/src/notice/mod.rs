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
pub use self::merkle::{MerkleTree, RenewalTree};
pub(crate) use self::verifier::verify_cosignatures;
pub use self::verifier::{
    ExpectedNotice, NoticeError, NoticeVerifier, VerifiedNotice, check_notice_age,
};
use crate::{AgentId, Digest, HubId, Timestamp, Tip};

/// The most entries in one round. An index then fits in a byte and a proof in 8 digests, and the
/// round's signatures cost under 1 µs per entry.
pub const MAX_ROUND_ENTRY_COUNT: usize = 256;
/// The most pages in one renewal, each of the size of a round. They add 16 digests to a proof.
pub const MAX_RENEWAL_PAGE_COUNT: usize = 1 << 16;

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

/// The notices of one round, or of one page of a renewal, in about 70 bytes each.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeBatch {
    /// Also lists the entries that the home hub's signature excludes.
    pub entries: Arc<[(AgentId, Tip)]>,
    /// The sibling digests from the root of `entries` up to the certificate's.
    pub root_proof: Arc<[Digest]>,
    pub certificate: Arc<RoundCertificate>,
}

impl NoticeBatch {
    /// Lists the index and the agent of each entry that the home hub has signed.
    pub fn list_agents(&self) -> impl Iterator<Item = (u8, AgentId)> {
        ((0..=u8::MAX).zip(self.entries.iter()))
            .filter(|(index, _)| self.certificate.home_signature.covers(*index))
            .map(|(index, &(agent, _))| (index, agent))
    }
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
