//! How many bytes of one origin's bulletins a hub stores.

use zoweave_protocol::bulletin::BulletinId;

/// The quota for evidence, per origin and for ever, is the rotation quota divided by this. One
/// invitation's share then holds tens of thousands of forks, or two of the longest possible log.
const EVIDENCE_QUOTA_DIVISOR: u64 = 4;
/// A hub aggregates only while it has used less than its quota divided by this. Its pools and their
/// reserves take at most three quarters, so a margin remains.
pub(super) const AGGREGATION_QUOTA_DIVISOR: u64 = 8;
/// Charged per bulletin, for its rows and its entries in memory.
pub(super) const BULLETIN_OVERHEAD_BYTES: u64 = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Quota {
    Rotations,
    Evidence,
}

impl Quota {
    pub fn compute_bytes(self, rotation_quota_bytes: u64) -> u64 {
        match self {
            Self::Rotations => rotation_quota_bytes,
            Self::Evidence => rotation_quota_bytes / EVIDENCE_QUOTA_DIVISOR,
        }
    }
}

impl From<BulletinId> for Quota {
    fn from(id: BulletinId) -> Self {
        if id.issued_at == BulletinId::EVIDENCE_TIME { Self::Evidence } else { Self::Rotations }
    }
}
