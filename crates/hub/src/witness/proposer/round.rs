//! One round at its proposer: the proposal and the cosignatures received so far.

use std::collections::BTreeSet;

use zoweave_protocol::notice::{EntrySet, MerkleTree, NoticeBatch};
use zoweave_protocol::wire::group::{AgentUpdate, GroupRequest, Proposal};
use zoweave_protocol::{Group, HubId, Instant};

use super::cosignatures::Cosignatures;
use super::notices::Notices;
use crate::Context;
use crate::witness::frames::send_request;

pub(super) struct Round {
    pub started_at: Instant,
    /// The entries that are neither witnessed nor withdrawn.
    pub open: EntrySet,
    /// The cosigners whose clocks rejected `issued_at`.
    pub clock_mismatches: BTreeSet<HubId>,
    pub proposal: Proposal,
    pub cosignatures: Cosignatures,
    tree: MerkleTree,
}

impl Round {
    pub fn new(context: &Context, group: &Group, proposal: Proposal) -> Self {
        let (header, tree) = proposal.build_header(group, context.hub_id);
        Self {
            started_at: context.io.now.monotonic,
            open: EntrySet::with_first(proposal.updates.len()),
            clock_mismatches: Default::default(),
            proposal,
            cosignatures: Cosignatures::new(header),
            tree,
        }
    }

    pub fn get_update(&self, index: u8) -> &AgentUpdate {
        &self.proposal.updates[usize::from(index)]
    }

    pub fn send_proposal(
        &self,
        context: &mut Context,
        group: &Group,
        round_id: u64,
        member: HubId,
    ) {
        send_request(
            context,
            group,
            member,
            round_id,
            GroupRequest::Propose(self.proposal.clone()),
        );
    }

    /// Signs the entries with these indexes and no others, and adds them to `notices`.
    pub fn sign_notices(&self, context: &Context, indexes: EntrySet, notices: &mut Notices) {
        if !indexes.is_empty() {
            let entries = self.tree.entries().clone();
            let excluded = EntrySet::with_first(entries.len()).difference(indexes);
            let certificate = self.cosignatures.sign_as_home(&context.config.key, excluded);
            let batch = NoticeBatch { entries, root_proof: [].into(), certificate };
            notices.add_batch(batch, Some(self.tree.clone()), indexes);
        }
    }
}
