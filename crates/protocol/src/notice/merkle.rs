//! The Merkle tree over a round's entries.
//!
//! Signers exclude entries by index, so a proof must bind its index: each leaf hashes its own.
//! Leaves and inner nodes have different prefixes, so neither can pass for the other.

use std::sync::Arc;

use super::{MAX_ROUND_ENTRY_COUNT, Notice, RoundCertificate};
use crate::{AgentId, Digest, Tip};

const LEAF_PREFIX: u8 = 0;
const PARENT_PREFIX: u8 = 1;
/// The sibling of a level's last node if the level has an odd length, and the root of no entries.
const PADDING: Digest = Digest::MIN;
const MAX_PROOF_LENGTH: usize = MAX_ROUND_ENTRY_COUNT.ilog2() as usize;

#[derive(Debug, Clone)]
pub struct MerkleTree {
    entries: Vec<(AgentId, Tip)>,
    /// The leaves come first, and the root last.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// # Panics
    /// If there are more than [`MAX_ROUND_ENTRY_COUNT`] entries.
    pub fn new(entries: Vec<(AgentId, Tip)>) -> Self {
        assert!(entries.len() <= MAX_ROUND_ENTRY_COUNT, "a round has {} entries", entries.len());
        let leaves: Vec<Digest> = (entries.iter().zip(0..=u8::MAX))
            .map(|((agent, tip), index)| hash_leaf(index, agent, tip))
            .collect();
        let levels = std::iter::successors(Some(leaves), |level| {
            let hash_pair =
                |pair: &[Digest]| hash_parent(&pair[0], pair.get(1).unwrap_or(&PADDING));
            (level.len() > 1).then(|| level.chunks(2).map(hash_pair).collect())
        });
        Self { levels: levels.collect(), entries }
    }

    pub fn entries(&self) -> &[(AgentId, Tip)] {
        &self.entries
    }

    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or(PADDING)
    }

    /// # Panics
    /// If the tree has no entry at `index`.
    pub fn build_notice(&self, index: u8, certificate: Arc<RoundCertificate>) -> Notice {
        let (agent, tip) = self.entries[usize::from(index)];
        let proof = (self.levels[..self.levels.len() - 1].iter().enumerate())
            .map(|(height, level)| level.get((usize::from(index) >> height) ^ 1))
            .map(|sibling| sibling.copied().unwrap_or(PADDING))
            .collect();
        Notice { agent, tip, index, proof, certificate }
    }
}

/// Returns whether the notice's proof leads from its entry to its certificate's root.
pub(super) fn verify_proof(notice: &Notice) -> bool {
    if notice.proof.len() > MAX_PROOF_LENGTH {
        return false;
    }
    let leaf = hash_leaf(notice.index, &notice.agent, &notice.tip);
    let root = notice.proof.iter().enumerate().fold(leaf, |node, (height, sibling)| {
        match (notice.index >> height) & 1 {
            0 => hash_parent(&node, sibling),
            _ => hash_parent(sibling, &node),
        }
    });
    root == notice.certificate.header.root
}

fn hash_leaf(index: u8, agent: &AgentId, tip: &Tip) -> Digest {
    let mut bytes = [LEAF_PREFIX; 70];
    bytes[1] = index;
    bytes[2..34].copy_from_slice(&agent.0);
    bytes[34..38].copy_from_slice(&tip.sequence_number.to_be_bytes());
    bytes[38..].copy_from_slice(&tip.digest.0);
    Digest::hash_bytes(&bytes)
}

fn hash_parent(left: &Digest, right: &Digest) -> Digest {
    let mut bytes = [PARENT_PREFIX; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    Digest::hash_bytes(&bytes)
}
