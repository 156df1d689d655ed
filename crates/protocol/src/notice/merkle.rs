//! The Merkle trees over a round's entries, and over the pages of a renewal.
//!
//! Signers exclude entries by index, so a proof must bind its index: each leaf hashes its own. In a
//! renewal, an excluded index applies to every page.

use std::sync::Arc;

use super::{MAX_RENEWAL_PAGE_COUNT, MAX_ROUND_ENTRY_COUNT, Notice, NoticeBatch, RoundCertificate};
use crate::merkle::{
    DigestTree, INDEXED_HEIGHT, LEAF_PREFIX, PADDING, compute_root, hash_parent,
    hash_unordered_parent,
};
use crate::{AgentId, Digest, Tip};

#[derive(Debug, Clone)]
pub struct MerkleTree {
    entries: Arc<[(AgentId, Tip)]>,
    digests: DigestTree,
}

/// Joins the trees of a renewal's pages under one root.
#[derive(Debug, Clone)]
pub struct RenewalTree(DigestTree);

impl MerkleTree {
    /// # Panics
    /// If there are more than [`MAX_ROUND_ENTRY_COUNT`] entries.
    pub fn new(entries: Arc<[(AgentId, Tip)]>) -> Self {
        assert!(entries.len() <= MAX_ROUND_ENTRY_COUNT, "a round has {} entries", entries.len());
        let leaves: Vec<Digest> = (entries.iter().zip(0..=u8::MAX))
            .map(|((agent, tip), index)| hash_leaf(index, agent, tip))
            .collect();
        Self { digests: DigestTree::new(leaves), entries }
    }

    pub fn entries(&self) -> &Arc<[(AgentId, Tip)]> {
        &self.entries
    }

    pub fn root(&self) -> Digest {
        self.digests.root()
    }

    /// Returns the root after padding the tree to the height of a full one.
    pub fn compute_page_root(&self) -> Digest {
        self.list_padding().fold(self.root(), |node, padding| hash_parent(&node, &padding))
    }

    /// # Panics
    /// If the tree has no entry at `index`.
    pub fn build_notice(&self, index: u8, certificate: Arc<RoundCertificate>) -> Notice {
        self.build_page_notice(index, &[], certificate)
    }

    /// As [`Self::build_notice`]. `root_proof` leads from this tree's root to the certificate's.
    pub fn build_page_notice(
        &self,
        index: u8,
        root_proof: &[Digest],
        certificate: Arc<RoundCertificate>,
    ) -> Notice {
        let (agent, tip) = self.entries[usize::from(index)];
        let proof = self.digests.build_proof(index).iter().chain(root_proof).copied().collect();
        Notice { agent, tip, index, proof, certificate }
    }

    fn list_padding(&self) -> impl Iterator<Item = Digest> {
        let height = self.entries.len().next_power_of_two().ilog2() as usize;
        std::iter::repeat_n(PADDING, INDEXED_HEIGHT - height)
    }
}

impl RenewalTree {
    pub fn new(page_roots: Vec<Digest>) -> Self {
        Self(DigestTree::with_parent_hash(page_roots, hash_unordered_parent))
    }

    pub fn root(&self) -> Digest {
        self.0.root()
    }

    pub fn build_batch(
        &self,
        page_index: usize,
        page: &MerkleTree,
        certificate: Arc<RoundCertificate>,
    ) -> NoticeBatch {
        let root_proof = page.list_padding().chain(self.0.build_proof(page_index)).collect();
        NoticeBatch { entries: page.entries.clone(), root_proof, certificate }
    }
}

/// Returns whether the notice's proof leads from its entry to its certificate's root.
pub(super) fn verify_proof(notice: &Notice) -> bool {
    let leaf = hash_leaf(notice.index, &notice.agent, &notice.tip);
    let (page_proof, root_proof) = notice.proof.split_at(notice.proof.len().min(INDEXED_HEIGHT));
    let add_sibling = |node, sibling| hash_unordered_parent(&node, sibling);
    root_proof.len() <= MAX_RENEWAL_PAGE_COUNT.ilog2() as usize
        && compute_root(leaf, notice.index, page_proof).is_some_and(|page_root| {
            root_proof.iter().fold(page_root, add_sibling) == notice.certificate.header.root
        })
}

fn hash_leaf(index: u8, agent: &AgentId, tip: &Tip) -> Digest {
    let mut bytes = [LEAF_PREFIX; 70];
    bytes[1] = index;
    bytes[2..34].copy_from_slice(&agent.0);
    bytes[34..38].copy_from_slice(&tip.sequence_number.to_be_bytes());
    bytes[38..].copy_from_slice(&tip.digest.0);
    Digest::hash_bytes(&bytes)
}
