//! Fingerprints of a replica's entries, of its buckets and of the whole, for finding differences.
//!
//! A write only marks its bucket as dirty, in the same commit, so the stored fingerprints are
//! consistent with the entries in every backup. Dirty buckets are hashed again after a delay, or
//! when a peer asks. A bucket's fingerprint hashes its sorted entries. An XOR or a sum would update
//! faster, but the owner of many agents could then make another agent's change cancel out.
//!
//! While a group changes, its replica keeps the entries' fingerprints in memory. Otherwise 2,500 rotations
//! a second would have each pass and each pull read all entries. journal/large-group.md has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use serde::Serialize;
use zoweave_protocol::acting::ActingVerifier;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::record_proof::RecordVerifier;
use zoweave_protocol::wire::group::{AgentSummary, Bucket, BucketSummary, Fingerprint};
use zoweave_protocol::{Digest, Instant, codec};
use zoweave_runtime::scheduling::{Cost, Job, StepBudget};
use zoweave_runtime::{Store, Table};

use super::{AgentEntry, GroupNumber, Replica};
use crate::witness::budget::{PULLING, SCANNING};
use crate::{Context, table_ids};

const BUCKETS: Table<(GroupNumber, u16), BucketSummary> = Table::new(table_ids::BUCKETS);

/// A burst of changes within this time costs one scan per bucket.
const REHASH_DELAY: Duration = Duration::from_secs(5);
/// This many dirty buckets start a pass at once, so that a comparison can hash the rest in one step.
const MAX_DIRTY_COUNT: usize = 512;
/// Hashing, copying or comparing this many summaries takes as long as reading one row.
const SUMMARIES_PER_ROW: usize = 64;

pub(super) struct BucketIndex {
    /// The non-empty buckets.
    summaries: BTreeMap<Bucket, BucketSummary>,
    /// The buckets whose summary has no fingerprint.
    dirty: BTreeSet<Bucket>,
    /// All agents of each bucket that has been listed, in ascending order. It is written through.
    agents: HashMap<Bucket, Vec<AgentSummary>>,
    /// Whether an entry has changed since `rehash_at` was set.
    has_changed: bool,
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
        let (agents, has_changed, rehash_at) = Default::default();
        Self { summaries, dirty, agents, has_changed, rehash_at, rehash_cursor: Bucket(0) }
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

    /// Summarizes the entries of `bucket` in ascending order, and brings its fingerprint up to date.
    pub fn summarize_bucket(
        &mut self,
        context: &mut Context,
        job: Job,
        bucket: Bucket,
    ) -> &[AgentSummary] {
        let (store, budget) = (&mut context.io.store, &mut context.io.budget);
        budget.charge(job, Cost::of_rows(1));
        if !self.buckets.summaries.contains_key(&bucket) {
            return &[];
        }
        if !self.buckets.agents.contains_key(&bucket) {
            let (lowest, highest) = bucket.bounds();
            let entries = Vec::from_iter(self.list_entries(
                store,
                Bound::Included(lowest),
                highest,
                usize::MAX,
            ));
            budget.charge(job, Cost::of_rows(entries.len()));
            self.buckets.agents.insert(bucket, entries.iter().map(AgentEntry::summarize).collect());
            // A home hub that pulls is about to serve these agents.
            if job == PULLING && self.home_key.is_some() {
                entries.into_iter().for_each(|entry| _ = self.cache.put_entry(entry));
            }
        }
        let agents = &self.buckets.agents[&bucket];
        budget.charge(job, Cost::of_rows(agents.len() / SUMMARIES_PER_ROW));
        if self.buckets.dirty.remove(&bucket) {
            let fingerprints: Vec<_> = agents.iter().map(|agent| agent.fingerprint).collect();
            let fingerprint = Some(truncate_digest(fingerprints.as_flattened()));
            let summary = BucketSummary { bucket, agent_count: agents.len() as u32, fingerprint };
            store.put(&BUCKETS, &(self.row.number, bucket.0), &summary);
            self.buckets.summaries.insert(bucket, summary);
        }
        agents
    }

    /// Continues one ascending pass over the dirty buckets. A bucket that changes behind the cursor
    /// waits for the next pass, so continuous writes cannot keep a pass running. Returns whether
    /// the pass is complete.
    pub fn rehash_buckets(
        &mut self,
        context: &mut Context,
        must_yield: fn(&StepBudget, Job) -> bool,
    ) -> bool {
        while let Some(&bucket) = self.buckets.dirty.range(self.buckets.rehash_cursor..).next() {
            self.buckets.rehash_cursor = bucket;
            if must_yield(&context.io.budget, SCANNING) {
                return false;
            }
            self.summarize_bucket(context, SCANNING, bucket);
        }
        self.buckets.rehash_cursor = Bucket(0);
        true
    }

    pub fn postpone_rehash(&mut self, now: Instant) {
        self.buckets.rehash_at = Some(now + REHASH_DELAY);
    }

    /// Also releases the memory that the last [`REHASH_DELAY`] has not needed.
    pub fn rehash_if_due(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        let is_due = self.buckets.rehash_at.is_some_and(|rehash_at| rehash_at <= now);
        let is_early = self.buckets.dirty.len() >= MAX_DIRTY_COUNT
            && self.buckets.agents.len() == self.buckets.summaries.len();
        let is_complete = (is_due || is_early || self.is_rehashing())
            && self.rehash_buckets(context, StepBudget::has_spent_share);
        if is_complete && is_due {
            self.buckets.rehash_at = None;
            self.cache.end_interval(self.primary() == context.hub_id);
            self.record_verifier = RecordVerifier::new(self.group.home);
            self.acting_verifier = ActingVerifier::new(self.group.home);
            if !std::mem::take(&mut self.buckets.has_changed) {
                self.buckets.agents = HashMap::default();
            }
        }
        self.cache.release_discarded_entries(&mut context.io.budget, SCANNING);
        if !(self.buckets.dirty.is_empty()
            && self.buckets.agents.is_empty()
            && self.cache.is_empty())
        {
            self.buckets.rehash_at.get_or_insert(now + REHASH_DELAY);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let has_work = self.is_rehashing() || self.cache.has_discarded_entries();
        has_work.then(Instant::default).or(self.buckets.rehash_at)
    }

    fn is_rehashing(&self) -> bool {
        self.buckets.rehash_cursor != Bucket(0)
    }

    pub(super) fn invalidate_bucket(
        &mut self,
        store: &mut Store,
        entry: &AgentEntry,
        is_new_agent: bool,
    ) {
        let agent = entry.key_state.agent;
        let bucket = Bucket::from_agent(agent);
        let summary = self.buckets.summaries.entry(bucket).or_insert_with(|| {
            self.buckets.agents.insert(bucket, Vec::new());
            BucketSummary { bucket, agent_count: 0, fingerprint: None }
        });
        summary.agent_count += u32::from(is_new_agent);
        if let Some(agents) = self.buckets.agents.get_mut(&bucket) {
            match agents.binary_search_by_key(&agent, |summary| summary.agent) {
                Ok(index) => agents[index] = entry.summarize(),
                Err(index) => agents.insert(index, entry.summarize()),
            }
        }
        self.buckets.has_changed = true;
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
