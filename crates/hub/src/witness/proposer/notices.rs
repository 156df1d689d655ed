//! The notices that a proposer can serve, in about 200 bytes per agent.
//!
//! The home hub has them only in memory, so that a restore cannot bring back one for an old tip.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::notice::{
    EntrySet, MAX_ROUND_ENTRY_COUNT, MerkleTree, NoticeBatch, RoundHeader, check_notice_age,
};
use zoweave_protocol::{AgentId, Notice, Timestamp, Tip};

use crate::Context;

#[derive(Default)]
pub(in crate::witness) struct Notices {
    /// Each agent's batch, and its index there.
    agents: HashMap<AgentId, (Arc<HashedBatch>, u8)>,
    /// An acting primary's verified notices from other cosigners and from nodes.
    recovered: HashMap<AgentId, Notice>,
    /// In the order of their arrival. A batch is dropped with its last agent.
    batches: BTreeMap<u64, Weak<HashedBatch>>,
    next_batch_number: u64,
    /// The `issued_at` of the latest complete renewal.
    pub(super) renewed_at: Timestamp,
    /// How many notices have been added since then.
    pub(super) added_count: usize,
}

struct HashedBatch {
    batch: NoticeBatch,
    /// An acting primary hashes only the batches that it serves from.
    tree: OnceLock<MerkleTree>,
}

impl Notices {
    /// Adds the notices of `batch` that are not worse than their agent's: invalid now, or else for a
    /// shorter log.
    pub fn add_stored_batch(&mut self, context: &Context, batch: NoticeBatch) {
        let compute_rank = |batch: &NoticeBatch, index: u8| {
            (
                is_valid_now(context, &batch.certificate.header),
                batch.entries[usize::from(index)].1.sequence_number,
            )
        };
        let is_better = |&(index, agent): &(u8, AgentId)| {
            self.agents.get(&agent).is_none_or(|(held, held_index)| {
                compute_rank(&batch, index) >= compute_rank(&held.batch, *held_index)
            })
        };
        let indexes = batch.list_agents().filter(is_better).map(|(index, _)| index).collect();
        self.add_batch(batch, None, indexes);
        // Only the home hub passes batches on.
        self.batches.clear();
    }

    pub(super) fn add_batch(
        &mut self,
        batch: NoticeBatch,
        tree: Option<MerkleTree>,
        indexes: EntrySet,
    ) {
        let hashed =
            Arc::new(HashedBatch { batch, tree: tree.map(OnceLock::from).unwrap_or_default() });
        for index in indexes.iter() {
            self.agents.insert(hashed.batch.entries[usize::from(index)].0, (hashed.clone(), index));
            self.added_count += 1;
        }
        self.batches.insert(self.next_batch_number, Arc::downgrade(&hashed));
        self.next_batch_number += 1;
    }

    /// Returns the agent's notice if recipients accept its time now.
    pub(super) fn get_notice(&self, context: &Context, agent: AgentId) -> Option<Notice> {
        let [batched_rank, recovered_rank] = self.list_ranks(context, agent);
        if recovered_rank > batched_rank {
            return self.recovered.get(&agent).cloned();
        }
        batched_rank.and_then(|_| self.build_notice(agent))
    }

    /// Returns the tip of [`Self::get_notice`]'s result, without hashing its batch.
    pub(super) fn get_tip(&self, context: &Context, agent: AgentId) -> Option<Tip> {
        let [batched_rank, recovered_rank] = self.list_ranks(context, agent);
        if recovered_rank > batched_rank {
            return self.recovered.get(&agent).map(|notice| notice.tip);
        }
        let (hashed, index) = batched_rank.and(self.agents.get(&agent))?;
        Some(hashed.batch.entries[usize::from(*index)].1)
    }

    /// Returns the time of [`Self::get_notice`]'s result, without hashing its batch.
    pub(super) fn get_time(&self, context: &Context, agent: AgentId) -> Option<Timestamp> {
        Some(self.list_ranks(context, agent).into_iter().max()??.1)
    }

    /// Whether a notice for `tip` under `header` outranks the agent's held ones.
    pub(super) fn is_better_notice(
        &self,
        context: &Context,
        agent: AgentId,
        tip: Tip,
        header: &RoundHeader,
    ) -> bool {
        let rank = rank_notice(context, tip, header);
        self.list_ranks(context, agent).into_iter().all(|held_rank| rank > held_rank)
    }

    pub(super) fn add_recovered_notice(&mut self, notice: Notice) {
        self.recovered.insert(notice.agent, notice);
    }

    /// Returns the ranks of the agent's notice in a batch, and of its recovered one.
    fn list_ranks(&self, context: &Context, agent: AgentId) -> [Option<(u32, Timestamp)>; 2] {
        let batched = self.agents.get(&agent).map(|(hashed, index)| {
            (hashed.batch.entries[usize::from(*index)].1, &hashed.batch.certificate)
        });
        let recovered = self.recovered.get(&agent).map(|notice| (notice.tip, &notice.certificate));
        [batched, recovered].map(|held| {
            held.and_then(|(tip, certificate)| rank_notice(context, tip, &certificate.header))
        })
    }

    pub(super) fn build_notice(&self, agent: AgentId) -> Option<Notice> {
        let (hashed, index) = self.agents.get(&agent)?;
        let NoticeBatch { entries, root_proof, certificate } = &hashed.batch;
        let tree = hashed.tree.get_or_init(|| MerkleTree::new(entries.clone()));
        Some(tree.build_page_notice(*index, root_proof, certificate.clone()))
    }

    /// Whether several rounds have replaced about half of the latest renewal.
    pub(super) fn is_fragmented(&self) -> bool {
        self.added_count > MAX_ROUND_ENTRY_COUNT.max(self.agents.len() / 2)
    }

    pub(super) fn remove_notice(&mut self, agent: AgentId) {
        self.agents.swap_remove(&agent);
    }

    pub(super) fn clear(&mut self) {
        *self = Self { next_batch_number: self.next_batch_number, ..Self::default() };
    }

    /// Removes the notices that the federation file no longer admits, and returns their agents.
    pub(super) fn remove_notices_of_former_groups(&mut self, context: &Context) -> Vec<AgentId> {
        let mut agents = Vec::new();
        self.agents.retain(|&agent, (hashed, _)| {
            let is_valid = has_valid_group(context, &hashed.batch.certificate.header);
            agents.extend((!is_valid).then_some(agent));
            is_valid
        });
        agents
    }

    pub(super) fn next_batch_number(&self) -> u64 {
        self.next_batch_number
    }

    /// Lists the batches in use from `first_number` on, with their numbers.
    pub(super) fn list_batches(
        &self,
        first_number: u64,
    ) -> impl Iterator<Item = (u64, NoticeBatch)> {
        self.batches
            .range(first_number..)
            .filter_map(|(&number, hashed)| Some((number, hashed.upgrade()?.batch.clone())))
    }

    /// Removes the oldest batches that are no longer in use. Returns the time of the latest renewal
    /// once no earlier notice is in use, and otherwise 0.
    pub(super) fn remove_superseded_batches(&mut self) -> Timestamp {
        while self.batches.first_key_value().is_some_and(|(_, hashed)| hashed.strong_count() == 0) {
            self.batches.pop_first();
        }
        let oldest_time =
            self.list_batches(0).next().map(|(_, batch)| batch.certificate.header.issued_at);
        if oldest_time >= Some(self.renewed_at) { self.renewed_at } else { Timestamp(0) }
    }
}

/// Orders notices by the length of the log, and then by time. Returns `None` for one that is invalid now.
fn rank_notice(context: &Context, tip: Tip, header: &RoundHeader) -> Option<(u32, Timestamp)> {
    is_valid_now(context, header).then_some((tip.sequence_number, header.issued_at))
}

fn is_valid_now(context: &Context, header: &RoundHeader) -> bool {
    check_notice_age(header.issued_at, &context.config.settings, context.io.now.wall).is_ok()
        && has_valid_group(context, header)
}

fn has_valid_group(context: &Context, header: &RoundHeader) -> bool {
    header.check_group(context.federation, &context.config.settings).is_ok()
}
