//! The heads of a session log's entries in memory, in 256 buckets by the first byte of the agent.
//!
//! Every member updates one for each report, so that costs one hash table lookup and one digest.

use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::feed::SessionSummary;
use zoweave_protocol::{AgentId, Digest, Timestamp, codec};

use super::send_records::PageSummary;
use super::stored_logs::StoredHead;

const BUCKET_COUNT: usize = 256;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Head {
    pub summary: SessionSummary,
    pub horizon: Timestamp,
    pub claim_count: u32,
    /// Advances by one for each claim, so it also tells when a compaction is due.
    pub next_row_number: u64,
    /// At most the expiry in the key of the first claim row.
    pub earliest_expiry: Timestamp,
    pub pages: PageSummary,
}

pub(super) struct HeadIndex {
    /// Each head has the digest of its agent and summary.
    buckets: Vec<HashMap<AgentId, (Head, [u8; 16])>>,
    head_count: usize,
    /// Saves each digest an allocation.
    encoding: Vec<u8>,
}

/// Where a scan continues. If a head is removed meanwhile, the scan can miss another.
#[derive(Clone, Copy, Default)]
pub(super) struct ScanCursor {
    bucket: usize,
    index: usize,
}

impl Head {
    pub fn describe(&self) -> StoredHead {
        StoredHead { summary: self.summary, horizon: self.horizon, claim_count: self.claim_count }
    }
}

impl HeadIndex {
    pub fn new() -> Self {
        Self {
            buckets: vec![HashMap::default(); BUCKET_COUNT],
            head_count: 0,
            encoding: Vec::new(),
        }
    }

    pub fn head_count(&self) -> usize {
        self.head_count
    }

    pub fn get_head(&self, agent: AgentId) -> Option<Head> {
        Some(self.buckets[usize::from(agent.0[0])].get(&agent)?.0)
    }

    /// Returns the XOR of the former and the new digest.
    pub fn insert_head(&mut self, agent: AgentId, head: Head) -> u128 {
        let digest = hash_summary(&(agent, head.summary), &mut self.encoding);
        let former = self.buckets[usize::from(agent.0[0])].insert(agent, (head, digest));
        self.head_count += usize::from(former.is_none());
        former.map_or(0, |(_, digest)| u128::from_le_bytes(digest)) ^ u128::from_le_bytes(digest)
    }

    /// Returns the former digest, or 0.
    pub fn remove_head(&mut self, agent: AgentId) -> u128 {
        let former = self.buckets[usize::from(agent.0[0])].swap_remove(&agent);
        self.head_count -= usize::from(former.is_some());
        former.map_or(0, |(_, digest)| u128::from_le_bytes(digest))
    }

    pub fn list_summaries(&self, bucket: u8) -> impl Iterator<Item = (AgentId, SessionSummary)> {
        let heads = self.buckets[usize::from(bucket)].iter();
        heads.map(|(&agent, (head, _))| (agent, head.summary))
    }

    /// Returns the first head from `cursor` on that `is_selected`, and the cursor after it.
    pub fn find_head(
        &self,
        cursor: ScanCursor,
        is_selected: impl Fn(&Head) -> bool,
    ) -> Option<(AgentId, Head, ScanCursor)> {
        (cursor.bucket..BUCKET_COUNT).find_map(|bucket| {
            let start = if bucket == cursor.bucket { cursor.index } else { 0 };
            let mut heads = (start + 1..).zip(self.buckets[bucket].get_range(start..)?);
            let (index, (&agent, &(head, _))) =
                heads.find(|(_, (_, (head, _)))| is_selected(head))?;
            Some((agent, head, ScanCursor { bucket, index }))
        })
    }
}

/// Returns what `summary` adds to its bucket's fingerprint. It overwrites `buffer`.
pub(super) fn hash_summary(summary: &impl Serialize, buffer: &mut Vec<u8>) -> [u8; 16] {
    buffer.clear();
    codec::encode_into(summary, buffer);
    let digest = Digest::hash_bytes(buffer);
    std::array::from_fn(|index| digest.0[index])
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::StateVersion;

    use super::*;

    fn build_agent(bucket: u8, number: u8) -> AgentId {
        let mut agent = AgentId::MIN;
        agent.0[..2].copy_from_slice(&[bucket, number]);
        agent
    }

    fn build_index(entries: &[(AgentId, u32)]) -> (HeadIndex, u128) {
        let (mut index, mut fingerprint) = (HeadIndex::new(), 0);
        for &(agent, mail_fence) in entries {
            let summary = SessionSummary { version: StateVersion::default(), mail_fence };
            fingerprint ^= index.insert_head(agent, Head { summary, ..Head::default() });
        }
        (index, fingerprint)
    }

    #[test]
    fn fingerprints_depend_only_on_the_present_summaries() {
        let [first, second, removed] = [0, 1, 2].map(|number| build_agent(7, number));
        let (mut index, mut fingerprint) =
            build_index(&[(removed, 1), (second, 1), (first, 5), (second, 2)]);
        fingerprint ^= index.remove_head(removed);
        assert_eq!(index.head_count(), 2);
        for (mail_fence, expected) in [(2, true), (3, false)] {
            let (_, other) = build_index(&[(first, 5), (second, mail_fence)]);
            assert_eq!(fingerprint == other, expected);
        }
    }

    #[test]
    fn scan_returns_each_selected_head_once() {
        let agents = [(0, 0), (0, 1), (0, 2), (9, 0), (255, 0)].map(|(a, b)| build_agent(a, b));
        let (index, _) = build_index(&Vec::from_iter(agents.into_iter().zip([1, 0, 1, 1, 1])));
        let find = |cursor| index.find_head(cursor, |head| head.summary.mail_fence == 1);
        let found = std::iter::successors(find(ScanCursor::default()), |found| find(found.2));
        assert!(found.map(|found| found.0).eq([0, 2, 3, 4].map(|index| agents[index])));
    }
}
