//! The Merkle tree over a round's entries.
//!
//! Signers exclude entries by index, so a proof must bind its index: each leaf hashes its own.

use std::sync::Arc;

use super::{MAX_ROUND_ENTRY_COUNT, Notice, RoundCertificate};
use crate::merkle::{DigestTree, LEAF_PREFIX, compute_root};
use crate::{AgentId, Digest, Tip};

#[derive(Debug, Clone)]
pub struct MerkleTree {
    entries: Vec<(AgentId, Tip)>,
    digests: DigestTree,
}

impl MerkleTree {
    /// # Panics
    /// If there are more than [`MAX_ROUND_ENTRY_COUNT`] entries.
    pub fn new(entries: Vec<(AgentId, Tip)>) -> Self {
        assert!(entries.len() <= MAX_ROUND_ENTRY_COUNT, "a round has {} entries", entries.len());
        let leaves: Vec<Digest> = (entries.iter().zip(0..=u8::MAX))
            .map(|((agent, tip), index)| hash_leaf(index, agent, tip))
            .collect();
        Self { digests: DigestTree::new(leaves), entries }
    }

    pub fn entries(&self) -> &[(AgentId, Tip)] {
        &self.entries
    }

    pub fn root(&self) -> Digest {
        self.digests.root()
    }

    /// # Panics
    /// If the tree has no entry at `index`.
    pub fn build_notice(&self, index: u8, certificate: Arc<RoundCertificate>) -> Notice {
        let (agent, tip) = self.entries[usize::from(index)];
        let proof = self.digests.build_proof(index);
        Notice { agent, tip, index, proof: proof.into(), certificate }
    }
}

/// Returns whether the notice's proof leads from its entry to its certificate's root.
pub(super) fn verify_proof(notice: &Notice) -> bool {
    let leaf = hash_leaf(notice.index, &notice.agent, &notice.tip);
    compute_root(leaf, notice.index, &notice.proof) == Some(notice.certificate.header.root)
}

fn hash_leaf(index: u8, agent: &AgentId, tip: &Tip) -> Digest {
    let mut bytes = [LEAF_PREFIX; 70];
    bytes[1] = index;
    bytes[2..34].copy_from_slice(&agent.0);
    bytes[34..38].copy_from_slice(&tip.sequence_number.to_be_bytes());
    bytes[38..].copy_from_slice(&tip.digest.0);
    Digest::hash_bytes(&bytes)
}
