//! One round at the home hub: its proposal and the cosignatures received so far.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zoweave_protocol::notice::{
    Cosignature, EntrySet, MerkleTree, RoundCertificate, RoundHeader, RoundSignature,
};
use zoweave_protocol::record_proof::sign_records;
use zoweave_protocol::wire::group::{AgentUpdate, GroupRequest, Proposal};
use zoweave_protocol::{Group, HubId, Instant, Notice};

use crate::Context;
use crate::witness::frames::send_request;
use crate::witness::replica::Replica;

pub(super) struct Round {
    pub started_at: Instant,
    /// The entries that are neither witnessed nor withdrawn.
    pub open: EntrySet,
    /// The cosigners whose clocks rejected `issued_at`.
    pub clock_mismatches: BTreeSet<HubId>,
    header: RoundHeader,
    proposal: Proposal,
    tree: MerkleTree,
    /// Each cosigner's latest verified signature, by cosigner index.
    cosignatures: BTreeMap<u8, RoundSignature>,
}

impl Round {
    pub fn new(context: &Context, replica: &Replica, updates: Vec<AgentUpdate>) -> Self {
        let tree =
            MerkleTree::new(updates.iter().map(|update| (update.agent, update.tip)).collect());
        let (issued_at, federation_version) = (context.io.now.wall, replica.group.version);
        Self {
            started_at: context.io.now.monotonic,
            open: EntrySet::with_first(updates.len()),
            clock_mismatches: BTreeSet::new(),
            header: RoundHeader {
                home: context.hub_id,
                federation_version,
                issued_at,
                root: tree.root(),
            },
            proposal: Proposal {
                issued_at,
                counters: replica.signed_counters().to_vec(),
                record_signatures: sign_records(&updates, &context.config.key),
                updates: updates.into(),
            },
            tree,
            cosignatures: BTreeMap::new(),
        }
    }

    pub fn entry_count(&self) -> usize {
        self.proposal.updates.len()
    }

    pub fn get_update(&self, index: u8) -> &AgentUpdate {
        &self.proposal.updates[usize::from(index)]
    }

    pub fn send_proposal(
        &self,
        context: &mut Context,
        group: &Group,
        round_id: u64,
        cosigner: HubId,
    ) {
        let request = GroupRequest::Propose(self.proposal.clone());
        send_request(context, group, cosigner, round_id, request);
    }

    pub fn add_cosignature(&mut self, group: &Group, cosigner: HubId, signature: RoundSignature) {
        match group.cosigners.iter().position(|member| *member == cosigner) {
            Some(index) if self.header.verify_cosignature(cosigner, &signature) => {
                self.cosignatures.insert(index as u8, signature);
            }
            _ => tracing::warn!(%cosigner, "ignoring an invalid cosignature"),
        }
    }

    /// Returns the open entries that `t` cosigners have signed, or `None` if fewer have answered.
    pub fn find_approved(&self, group: &Group) -> Option<EntrySet> {
        let threshold = group.threshold();
        let count_signers =
            |index| self.cosignatures.values().filter(|signature| signature.covers(index)).count();
        (self.cosignatures.len() >= threshold)
            .then(|| self.open.iter().filter(|index| count_signers(*index) >= threshold).collect())
    }

    /// Signs the entries with these indexes and no others, and returns their notices in order.
    pub fn sign_notices(&self, context: &Context, indexes: EntrySet) -> Vec<Notice> {
        if indexes.is_empty() {
            return Vec::new();
        }
        let excluded = EntrySet::with_first(self.entry_count()).difference(indexes);
        let cosignatures = (self.cosignatures.iter())
            .map(|(&cosigner_index, &signature)| Cosignature { cosigner_index, signature });
        let certificate = Arc::new(RoundCertificate {
            header: self.header,
            cosignatures: cosignatures.collect(),
            home_signature: self.header.sign_as_home(&context.config.key, excluded),
        });
        indexes.iter().map(|index| self.tree.build_notice(index, certificate.clone())).collect()
    }
}
