//! A binary Merkle tree, with which one signature covers a batch of notices, records or envelopes.
//!
//! The bytes of a leaf must start with [`LEAF_PREFIX`], so that no leaf can pass for an inner node.

use crate::Digest;

pub(crate) const LEAF_PREFIX: u8 = 0;
const PARENT_PREFIX: u8 = 1;
const UNORDERED_PARENT_PREFIX: u8 = 2;
/// Starts a value that is signed in place of a root.
pub(crate) const VIEW_PREFIX: u8 = 3;
/// The height up to which a leaf's index, of one byte, describes its path.
pub(crate) const INDEXED_HEIGHT: usize = u8::BITS as usize;
/// The sibling of a level's last node if the level has an odd length, and the root of no leaves.
pub(crate) const PADDING: Digest = Digest::MIN;

#[derive(Debug, Clone)]
pub(crate) struct DigestTree {
    /// The leaves come first, and the root last.
    levels: Vec<Vec<Digest>>,
}

impl DigestTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        Self::with_parent_hash(leaves, hash_parent)
    }

    pub fn with_parent_hash(
        leaves: Vec<Digest>,
        hash_parent: impl Fn(&Digest, &Digest) -> Digest,
    ) -> Self {
        let levels = std::iter::successors(Some(leaves), |level| {
            let hash_pair =
                |pair: &[Digest]| hash_parent(&pair[0], pair.get(1).unwrap_or(&PADDING));
            (level.len() > 1).then(|| level.chunks(2).map(hash_pair).collect())
        });
        Self { levels: levels.collect() }
    }

    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or(PADDING)
    }

    /// Returns the siblings on the path from the leaf at `index` to the root.
    pub fn build_proof(&self, index: impl Into<usize>) -> Vec<Digest> {
        let index = index.into();
        (self.levels[..self.levels.len() - 1].iter().enumerate())
            .map(|(height, level)| level.get((index >> height) ^ 1))
            .map(|sibling| sibling.copied().unwrap_or(PADDING))
            .collect()
    }
}

/// Returns the root that `proof` leads to, or `None` if it is longer than `index` has bits.
pub(crate) fn compute_root(leaf: Digest, index: u8, proof: &[Digest]) -> Option<Digest> {
    PathCache::default().compute_root(leaf, index, proof)
}

/// The children and the parent that were last hashed at each height. The proofs of consecutive
/// leaves share all but one of them on average.
#[derive(Default)]
pub(crate) struct PathCache([Option<([Digest; 2], Digest)>; INDEXED_HEIGHT]);

impl PathCache {
    /// As [`compute_root`].
    pub fn compute_root(
        &mut self,
        mut node: Digest,
        index: u8,
        proof: &[Digest],
    ) -> Option<Digest> {
        for (height, &sibling) in proof.iter().enumerate() {
            let entry = self.0.get_mut(height)?;
            let children =
                if (index >> height) & 1 == 0 { [node, sibling] } else { [sibling, node] };
            entry.take_if(|(cached_children, _)| *cached_children != children);
            node =
                entry.get_or_insert_with(|| (children, hash_parent(&children[0], &children[1]))).1;
        }
        Some(node)
    }
}

pub(crate) fn hash_parent(left: &Digest, right: &Digest) -> Digest {
    hash_pair(PARENT_PREFIX, left, right)
}

/// A path of such parents needs no index.
pub(crate) fn hash_unordered_parent(first: &Digest, second: &Digest) -> Digest {
    hash_pair(UNORDERED_PARENT_PREFIX, first.min(second), first.max(second))
}

fn hash_pair(prefix: u8, left: &Digest, right: &Digest) -> Digest {
    let mut bytes = [prefix; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    Digest::hash_bytes(&bytes)
}
