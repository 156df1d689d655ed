//! Fingerprints of a replica's entries, of its buckets and of the whole, for finding differences.
//!
//! A write only marks its bucket as dirty, in the same commit, so the stored fingerprints are
//! consistent with the entries in every backup. Dirty buckets are hashed again after a delay, or
//! when a peer asks. A bucket's fingerprint hashes its sorted entries. An XOR or a sum would update
//! faster, but the owner of many agents could then make another agent's change cancel out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use serde::Serialize;
use zoweave_protocol::acting::ActingVerifier;
use zoweave_protocol::record_proof::RecordVerifier;
use zoweave_protocol::wire::group::{AgentSummary, Bucket, BucketSummary, Fingerprint};
use zoweave_protocol::{AgentId, Digest, Instant, codec};
use zoweave_runtime::scheduling::{Cost, Job, StepBudget};
use zoweave_runtime::{Store, Table};

use super::{AgentEntry, EntryCache, GroupNumber, Replica};
use crate::witness::budget::{PULLING, SCANNING};
use crate::{Context, table_ids};

const BUCKETS: Table<(GroupNumber, u16), BucketSummary> = Table::new(table_ids::BUCKETS);

/// A burst of changes within this time costs one scan per bucket.
const REHASH_DELAY: Duration = Duration::from_secs(5);

pub(super) struct BucketIndex {
    /// The non-empty buckets.
    summaries: BTreeMap<Bucket, BucketSummary>,
    /// The buckets whose summary has no fingerprint.
    dirty: BTreeSet<Bucket>,
    rehash_at: Option<Instant>,
    /// The lowest bucket that the current pass has not visited.
    rehash_cursor: Bucket,
}

impl BucketIndex {
    pub fn load(store: &Store, number: GroupNumber) -> Self {
        let rows = store.scan_prefix(&BUCKETS, &number, Bucket::COUNT);
        let summaries: BTreeMap<_, _> =
            rows.into_iter().map(|(_, summary)| (summary.bucket, summary)).collect();
        let dirty = summaries.values().filter(|summary| summary.fingerprint.is_none());
        let dirty = dirty.map(|summary| summary.bucket).collect();
        Self { summaries, dirty, rehash_at: None, rehash_cursor: Bucket(0) }
    }
}

impl Replica {
    pub fn list_buckets(&self) -> Vec<BucketSummary> {
        self.buckets.summaries.values().copied().collect()
    }

    /// Returns the fingerprint of the whole replica, or `None` while a bucket is dirty.
    pub fn compute_root(&self, context: &Context) -> Option<Fingerprint> {
        let policy_rank = context.get_policy(self.group.home).map(|signed| signed.rank());
        self.buckets.dirty.is_empty().then(|| {
            compute_fingerprint(&(self.list_buckets(), self.signed_counters(), policy_rank))
        })
    }

    /// Whether this replica's bucket is known to have the same entries as a peer's.
    pub fn matches_bucket(&self, summary: &BucketSummary) -> bool {
        summary.fingerprint.is_some()
            && self.buckets.summaries.get(&summary.bucket) == Some(summary)
    }

    /// Lists the entries of `bucket` in ascending order.
    pub fn list_bucket_entries(&self, store: &Store, bucket: Bucket) -> Vec<AgentEntry> {
        if !self.buckets.summaries.contains_key(&bucket) {
            return Vec::new();
        }
        let (lowest, highest) = bucket.bounds();
        self.list_entries(store, Bound::Included(lowest), highest, usize::MAX).collect()
    }

    /// Summarizes the entries of `bucket` for a pull, which goes on to merge into them, and brings its
    /// fingerprint up to date.
    pub fn summarize_bucket(&mut self, context: &mut Context, bucket: Bucket) -> Vec<AgentSummary> {
        let store = &mut context.io.store;
        if !self.cache.summaries.contains_key(&bucket) {
            let entries = self.list_bucket_entries(store, bucket);
            context.io.budget.charge(PULLING, Cost::of_rows(1 + entries.len()));
            self.cache.put_bucket(bucket, &entries);
        }
        let agents = self.cache.summaries[&bucket].clone();
        self.update_fingerprint(store, bucket, &agents);
        agents
    }

    /// `agents` are all those of `bucket`.
    fn update_fingerprint(&mut self, store: &mut Store, bucket: Bucket, agents: &[AgentSummary]) {
        if self.buckets.dirty.remove(&bucket) {
            let fingerprints: Vec<_> = agents.iter().map(|agent| agent.fingerprint).collect();
            let fingerprint = Some(truncate_digest(fingerprints.as_flattened()));
            let summary = BucketSummary { bucket, agent_count: agents.len() as u32, fingerprint };
            store.put(&BUCKETS, &(self.row.number, bucket.0), &summary);
            self.buckets.summaries.insert(bucket, summary);
        }
    }

    /// Continues one ascending pass over the dirty buckets. A bucket that changes behind the cursor
    /// waits for the next pass, so continuous writes cannot keep a pass running. Returns whether
    /// the pass is complete.
    pub fn rehash_buckets(
        &mut self,
        context: &mut Context,
        must_yield: fn(&StepBudget, Job) -> bool,
    ) -> bool {
        let (store, budget) = (&mut context.io.store, &mut context.io.budget);
        while let Some(&bucket) = self.buckets.dirty.range(self.buckets.rehash_cursor..).next() {
            self.buckets.rehash_cursor = bucket;
            if must_yield(budget, SCANNING) {
                return false;
            }
            let entries = self.list_bucket_entries(store, bucket);
            budget.charge(SCANNING, Cost::of_rows(1 + entries.len()));
            let agents = Vec::from_iter(entries.iter().map(AgentEntry::summarize));
            self.update_fingerprint(store, bucket, &agents);
        }
        self.buckets.rehash_cursor = Bucket(0);
        true
    }

    pub fn postpone_rehash(&mut self, now: Instant) {
        self.buckets.rehash_at = Some(now + REHASH_DELAY);
    }

    pub fn rehash_if_due(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        if self.buckets.rehash_at.is_some_and(|rehash_at| rehash_at <= now)
            && self.rehash_buckets(context, StepBudget::has_spent_share)
        {
            self.buckets.rehash_at = None;
            self.cache = EntryCache::default();
            self.record_verifier = RecordVerifier::new(self.group.home);
            self.acting_verifier = ActingVerifier::new(self.group.home);
        }
        if !self.buckets.dirty.is_empty() || !self.cache.is_empty() {
            self.buckets.rehash_at.get_or_insert(now + REHASH_DELAY);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.buckets.rehash_at
    }

    pub(super) fn invalidate_bucket(
        &mut self,
        store: &mut Store,
        agent: AgentId,
        is_new_agent: bool,
    ) {
        let bucket = Bucket::from_agent(agent);
        let empty = BucketSummary { bucket, agent_count: 0, fingerprint: None };
        let summary = self.buckets.summaries.entry(bucket).or_insert(empty);
        summary.agent_count += u32::from(is_new_agent);
        if self.buckets.dirty.insert(bucket) {
            summary.fingerprint = None;
            store.put(&BUCKETS, &(self.row.number, bucket.0), summary);
        }
    }
}

impl AgentEntry {
    pub(in crate::witness) fn summarize(&self) -> AgentSummary {
        let (agent, tip) = (self.key_state.agent, self.key_state.tip);
        // Members that hold evidence agree, whichever branch each of them stores.
        let state = (!self.is_duplicitous).then_some((tip, &self.record, self.login_marker));
        let fingerprint = match self.acting_attachment.as_ref().filter(|_| state.is_some()) {
            Some(acting) => compute_fingerprint(&(agent, state, acting.attachment)),
            None => compute_fingerprint(&(agent, state)),
        };
        AgentSummary { agent, sequence_number: tip.sequence_number, fingerprint }
    }
}

fn compute_fingerprint(value: &impl Serialize) -> Fingerprint {
    truncate_digest(&codec::encode(value))
}

fn truncate_digest(bytes: &[u8]) -> Fingerprint {
    *Digest::hash_bytes(bytes).0.first_chunk().expect("a digest is longer than a fingerprint")
}
