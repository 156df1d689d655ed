//! Copies the entries in which a feed's source differs from this log.
//!
//! The copy changes the log in place, one whole entry at a time. If it is interrupted, each entry
//! is the old one or the source's, and both have all that was confirmed up to the log's position.
//!
//! 100,000 agents fill 50 pages, so requests are pipelined.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::feed::{EntryKey, EntrySummary, FeedReply, FeedRequest};
use zoweave_runtime::Io;
use zoweave_runtime::scheduling::Cost;

use super::log::{LOG_JOB, MAX_PAGE_LENGTH, SessionLog};
use crate::Reply;

/// Bounds the pages that one step may have to write.
const MAX_WINDOW: usize = 16;
/// Pages share the path with mail and heartbeats. A reply is late if it took this much more than a round trip.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

pub(super) struct LogCopy {
    /// Whether the log keeps what the source lacks.
    pub is_merged: bool,
    /// The differing buckets that the source has yet to list.
    unlisted_buckets: BTreeSet<u8>,
    unrequested_buckets: PageQueue<u8>,
    /// The keys of listed buckets whose entries have yet to be read.
    differing_keys: HashSet<EntryKey>,
    unrequested_keys: PageQueue<EntryKey>,
    /// The source answers in this order.
    unanswered_requests: VecDeque<(FeedRequest, Instant)>,
    /// How many requests may be unanswered.
    window: usize,
}

/// Keys that await a request. The source answers only as many as fit into a page.
struct PageQueue<T> {
    keys: VecDeque<T>,
    /// How many keys the next page is expected to cover.
    page_length: usize,
}

impl<T> PageQueue<T> {
    fn new(keys: Vec<T>) -> Self {
        Self { keys: keys.into(), page_length: MAX_PAGE_LENGTH }
    }

    fn pop_page(&mut self) -> Option<Vec<T>> {
        let length = self.page_length.min(self.keys.len());
        (length > 0).then(|| self.keys.drain(..length).collect())
    }

    /// Takes back the requested `keys` beyond `answered_count`.
    fn requeue_unanswered(&mut self, keys: &mut Vec<T>, answered_count: usize) {
        self.page_length = match answered_count < keys.len() {
            true => answered_count,
            false => self
                .page_length
                .max(answered_count + answered_count.div_ceil(8))
                .min(MAX_PAGE_LENGTH),
        };
        self.keys.extend(keys.drain(answered_count..));
    }
}

impl LogCopy {
    pub fn new(differing_buckets: Vec<u8>, is_merged: bool) -> Self {
        Self {
            is_merged,
            unlisted_buckets: differing_buckets.iter().copied().collect(),
            unrequested_buckets: PageQueue::new(differing_buckets),
            differing_keys: HashSet::default(),
            unrequested_keys: PageQueue::new(Vec::new()),
            unanswered_requests: VecDeque::new(),
            window: 1,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.unlisted_buckets.is_empty() && self.differing_keys.is_empty()
    }

    /// Whether the entry equals the source's. Otherwise a later page includes its changes.
    pub fn has_copied(&self, key: EntryKey) -> bool {
        !self.unlisted_buckets.contains(&key.bucket()) && !self.differing_keys.contains(&key)
    }

    /// Lists precede reads, so that few differences fit into one page.
    pub fn pop_request(&mut self, io: &mut Io<Reply>) -> Option<FeedRequest> {
        if self.unanswered_requests.len() >= self.window
            || (self.unrequested_buckets.keys.is_empty() && self.unrequested_keys.keys.is_empty())
            || !io.budget.try_charge(LOG_JOB, Cost::of_rows(1))
        {
            return None;
        }
        let request = match self.unrequested_buckets.pop_page() {
            Some(buckets) => FeedRequest::ListEntries { buckets },
            None => FeedRequest::ReadEntries { keys: self.unrequested_keys.pop_page()? },
        };
        self.unanswered_requests.push_back((request.clone(), io.now.monotonic));
        Some(request)
    }

    /// Returns `None` if `reply` answers no request, or exceeds the quota. The window doubles in each
    /// round trip, until a reply is late.
    pub fn handle_page(
        &mut self,
        io: &mut Io<Reply>,
        log: &mut SessionLog,
        reply: FeedReply,
        round_trip: Duration,
    ) -> Option<()> {
        let (request, sent_at) = self.unanswered_requests.pop_front()?;
        self.window = match sent_at + round_trip + MAX_QUEUE_DELAY < io.now.monotonic {
            true => self.window.div_ceil(2),
            false => MAX_WINDOW.min(self.window + 1),
        };
        match (request, reply) {
            (
                FeedRequest::ListEntries { mut buckets },
                FeedReply::EntryList { bucket_count, entries },
            ) if (1..=buckets.len()).contains(&bucket_count.into())
                && log.admits_entry_count(self.differing_keys.len() / 2) =>
            {
                io.budget.charge(LOG_JOB, Cost::of_rows(entries.len() / 4));
                self.unrequested_buckets.requeue_unanswered(&mut buckets, bucket_count.into());
                self.unlisted_buckets.retain(|bucket| !buckets.contains(bucket));
                self.compare_entries(log, &buckets, entries.into_iter().collect());
            }
            (FeedRequest::ReadEntries { mut keys }, FeedReply::Entries(entries))
                if (1..=keys.len()).contains(&entries.len()) =>
            {
                self.unrequested_keys.requeue_unanswered(&mut keys, entries.len());
                for (key, entry) in keys.into_iter().zip(entries) {
                    log.copy_entry(io, key, entry, self.is_merged)?;
                    self.differing_keys.swap_remove(&key);
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// `entries` are all that the source has in `buckets`. Deletions go first, since they free the quota.
    fn compare_entries(
        &mut self,
        log: &SessionLog,
        buckets: &[u8],
        entries: HashMap<EntryKey, EntrySummary>,
    ) {
        for (key, _) in buckets.iter().flat_map(|&bucket| log.list_summaries(bucket)) {
            if !self.is_merged && !entries.contains_key(&key) && self.differing_keys.insert(key) {
                self.unrequested_keys.keys.push_front(key);
            }
        }
        for (key, summary) in entries {
            if log.find_summary(key) != Some(summary) && self.differing_keys.insert(key) {
                self.unrequested_keys.keys.push_back(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::session_log::{LoggedClaim, SessionEntry};
    use zoweave_protocol::wire::feed::LogEntry;
    use zoweave_protocol::{AgentId, HubId, Now, Timestamp};
    use zoweave_runtime::Store;
    use zoweave_runtime::random::Generator;

    use super::*;

    const AGENTS_PER_BUCKET: u16 = 400;

    /// Plays a source whose pages hold 5 buckets or 1,500 entries.
    fn answer_request(request: &FeedRequest) -> FeedReply {
        let list_bucket = |&bucket: &u8| {
            (0..AGENTS_PER_BUCKET).map(move |index| {
                let mut agent = AgentId::MIN;
                agent.0[0] = bucket;
                agent.0[1..3].copy_from_slice(&index.to_be_bytes());
                (EntryKey::Session(agent), EntrySummary::Session(Default::default()))
            })
        };
        match request {
            FeedRequest::ListEntries { buckets } => FeedReply::EntryList {
                bucket_count: buckets.len().min(5) as u16,
                entries: buckets.iter().take(5).flat_map(list_bucket).collect(),
            },
            FeedRequest::ReadEntries { keys } => {
                FeedReply::Entries(vec![
                    Some(LogEntry::Session(SessionEntry::default()));
                    keys.len().min(1500)
                ])
            }
            _ => panic!("unexpected request {request:?}"),
        }
    }

    /// Copies a whole log into an empty one. Returns the request count of each round trip, unless it fails.
    fn copy_log(quota_bytes: u64, page_time: Duration) -> Option<Vec<usize>> {
        let io = &mut Io::new(Now::default(), Store::in_memory(), Generator::Kernel);
        let mut log = SessionLog::load(&io.store, HubId::MIN, quota_bytes);
        let mut copy = LogCopy::new((0..=u8::MAX).collect(), false);
        let mut request_counts = Vec::new();
        while !copy.is_complete() {
            io.budget.begin_step();
            let requests = Vec::from_iter(std::iter::from_fn(|| copy.pop_request(io)));
            request_counts.push(requests.len());
            for request in requests {
                io.now.monotonic = io.now.monotonic + page_time;
                copy.handle_page(io, &mut log, answer_request(&request), Duration::ZERO)?;
            }
        }
        let entry_count = (0..=u8::MAX).flat_map(|bucket| log.list_summaries(bucket)).count();
        assert_eq!(entry_count, 256 * usize::from(AGENTS_PER_BUCKET));
        Some(request_counts)
    }

    #[test]
    fn copy_removes_an_unexpired_claim_that_the_sources_horizon_covers() {
        let io = &mut Io::new(Now::default(), Store::in_memory(), Generator::Kernel);
        let mut log = SessionLog::load(&io.store, HubId::MIN, u64::MAX);
        let expires_at = Timestamp(u64::MAX / 2);
        let claims = vec![LoggedClaim { expires_at, digest: [1; 16], position: None }];
        log.extend_entry(io, AgentId::MIN, &SessionEntry { claims, ..SessionEntry::default() });

        let entry = SessionEntry { horizon: expires_at, ..SessionEntry::default() };
        log.copy_entry(
            io,
            EntryKey::Session(AgentId::MIN),
            Some(LogEntry::Session(entry.clone())),
            false,
        );

        assert_eq!(log.read_entry(io, AgentId::MIN), Some(entry));
    }

    #[test]
    fn copy_of_120_pages_takes_few_round_trips() {
        let request_counts = copy_log(u64::MAX, Duration::ZERO).unwrap();
        assert!(request_counts.len() <= 14, "{request_counts:?}");
    }

    #[test]
    fn copy_fails_if_the_source_lists_more_entries_than_the_quota_admits() {
        assert_eq!(copy_log(1 << 20, Duration::ZERO), None);
    }

    #[test]
    fn slow_link_keeps_the_window_small() {
        let request_counts = copy_log(u64::MAX, MAX_QUEUE_DELAY / 2).unwrap();
        assert!(request_counts.iter().all(|&count| count <= 4), "{request_counts:?}");
    }
}
