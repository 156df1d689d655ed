//! Proves that a home hub wrote an agent's record and login marker.
//!
//! Restored members get records back from cosigners. Every member must be able to check them, not
//! only the home hub: a forgery would otherwise replace the real record at the honest cosigners.
//! One signature covers the Merkle root of several records. journal/signed-records.md has the
//! alternatives.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::collections::Cache;
use crate::crypto::Verify;
use crate::merkle::{DigestTree, LEAF_PREFIX, compute_root};
use crate::mutation::{self, Rule};
use crate::wire::group::AgentUpdate;
use crate::{Digest, Domain, HubId, Signature, SigningKey, codec, parallel};

/// Doubling it halves the signatures, and adds 32 bytes to each proof that a cosigner stores.
pub(crate) const RECORDS_PER_SIGNATURE: usize = 32;
/// Covers one attach of each agent of the largest hub, in about 1 MiB.
pub(crate) const ROOT_CACHE_CAPACITY: usize = 8192;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordProof {
    /// The agent's sequence number when the home hub signed. The record is valid for no shorter log.
    sequence_number: u32,
    index: u8,
    siblings: Vec<Digest>,
    signature: Signature,
}

/// For each update of a frame, the proof of its record if that is authentic.
pub type RecordProofs = Vec<Option<Arc<RecordProof>>>;

/// Checks the proofs of one group, and remembers the signatures that it has checked.
pub struct RecordVerifier {
    home: HubId,
    /// The key includes the signature, since a member passes on the proofs that it has accepted.
    signed_roots: Cache<Option<(Digest, Signature)>, ()>,
}

/// Signs the records and login markers of `updates` as their home hub.
pub fn sign_records(updates: &[AgentUpdate], home_key: &SigningKey) -> Vec<Signature> {
    let trees = updates.chunks(RECORDS_PER_SIGNATURE).map(build_tree);
    trees.map(|tree| home_key.sign(Domain::Records, &tree.root())).collect()
}

/// Expands the result of [`sign_records`] without verifying it. Updates beyond the last signature
/// get no element.
pub fn build_record_proofs(updates: &[AgentUpdate], signatures: &[Signature]) -> RecordProofs {
    let mut proofs = Vec::with_capacity(updates.len());
    for (updates, &signature) in updates.chunks(RECORDS_PER_SIGNATURE).zip(signatures) {
        let tree = build_tree(updates);
        proofs.extend(updates.iter().zip(0..).map(|(update, index)| {
            let (sequence_number, siblings) = (update.tip.sequence_number, tree.build_proof(index));
            Some(Arc::new(RecordProof { sequence_number, index, siblings, signature }))
        }));
    }
    proofs
}

impl RecordVerifier {
    pub fn new(home: HubId) -> Self {
        Self { home, signed_roots: Cache::new(ROOT_CACHE_CAPACITY) }
    }

    /// Returns each update's `record_proof` if it is valid.
    pub fn verify_proofs(&mut self, updates: &[AgentUpdate]) -> RecordProofs {
        let signed_roots: Vec<_> = updates.iter().map(compute_signed_root).collect();
        let home_key = self.home.public_key();
        let results =
            parallel::map_cached(&mut self.signed_roots, &signed_roots, Clone::clone, |signed| {
                let (root, signature) = signed.as_ref()?;
                home_key.verify(Domain::Records, root, signature).then_some(())
            });
        let checked_updates = updates.iter().zip(results);
        checked_updates.map(|(update, result)| result.and(update.record_proof.clone())).collect()
    }
}

pub(crate) fn compute_signed_root(update: &AgentUpdate) -> Option<(Digest, Signature)> {
    let proof = (update.record_proof.as_deref()).filter(|proof| {
        proof.sequence_number <= update.tip.sequence_number
            || mutation::is_removed(Rule::LoginMarkerReplicatesWithLog)
    })?;
    let leaf = hash_leaf(update, proof.sequence_number);
    Some((compute_root(leaf, proof.index, &proof.siblings)?, proof.signature))
}

pub(crate) fn build_tree(updates: &[AgentUpdate]) -> DigestTree {
    let leaves = updates.iter().map(|update| hash_leaf(update, update.tip.sequence_number));
    DigestTree::new(leaves.collect())
}

fn hash_leaf(update: &AgentUpdate, sequence_number: u32) -> Digest {
    let leaf = (LEAF_PREFIX, update.agent, sequence_number, &update.record, update.login_marker);
    Digest::hash_bytes(&codec::encode(&leaf))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AgentId, EncryptedName, OwnerTag, Registration, Tip};

    /// Returns updates for two signatures, and a verifier that has accepted them.
    fn build_verified_updates() -> (Vec<AgentUpdate>, RecordVerifier) {
        let (key, tip) =
            (SigningKey::from_seed([1; 32]), Tip { sequence_number: 3, digest: Digest::MIN });
        let agents = (0..=RECORDS_PER_SIGNATURE as u8).map(|number| AgentId([number; 32]));
        let mut updates: Vec<_> = agents.map(|agent| AgentUpdate::new(agent, tip)).collect();
        let proofs = build_record_proofs(&updates, &sign_records(&updates, &key));
        assert_eq!(proofs.iter().flatten().count(), updates.len());
        for (update, proof) in updates.iter_mut().zip(&proofs) {
            update.record_proof.clone_from(proof);
        }
        let mut verifier = RecordVerifier::new(key.public_key().into());
        assert_eq!(verifier.verify_proofs(&updates), proofs);
        (updates, verifier)
    }

    #[test]
    fn proof_binds_the_agent_the_values_and_a_least_log_length() {
        fn add_registration(update: &mut AgentUpdate) {
            let (owner_tag, encrypted_name) = (OwnerTag::MAX, EncryptedName("name".into()));
            update.record.registration =
                Some(Registration { sequence_number: 0, owner_tag, encrypted_name });
        }
        fn replace_signature(update: &mut AgentUpdate) {
            Arc::make_mut(update.record_proof.as_mut().unwrap()).signature = Signature::MIN;
        }
        let (updates, mut verifier) = build_verified_updates();
        let cases: [(_, fn(&mut AgentUpdate), _); 7] = [
            ("longer log", |update| update.tip.sequence_number += 1, true),
            ("shorter log", |update| update.tip.sequence_number -= 1, false),
            ("other agent", |update| update.agent = AgentId::MAX, false),
            ("other login marker", |update| update.login_marker += 1, false),
            ("other record", add_registration, false),
            ("known root with another signature", replace_signature, false),
            ("no proof", |update| update.record_proof = None, false),
        ];
        for (name, change_update, expected) in cases {
            let mut update = updates[5].clone();
            change_update(&mut update);
            assert_eq!(verifier.verify_proofs(&[update])[0].is_some(), expected, "{name}");
        }
    }

    #[test]
    fn proof_of_another_home_hub_is_invalid() {
        let other_home = SigningKey::from_seed([2; 32]).public_key().into();
        let proofs = RecordVerifier::new(other_home).verify_proofs(&build_verified_updates().0);
        assert_eq!(proofs.iter().flatten().count(), 0);
    }
}
