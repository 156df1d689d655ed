//! Copies the entries in which another member's log differs from this one's.
//!
//! The copy changes the log in place, one whole entry at a time. If it is interrupted, each entry
//! is the old one or the source's, and both have all that was confirmed under the log's tag.
//!
//! A view change waits for the copy, and 100,000 agents fill 25 pages, so requests are pipelined.

use std::collections::{BTreeSet, VecDeque};

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::session_log::SessionEntry;
use zoweave_protocol::wire::view::{BucketFingerprints, SessionSummary, ViewReply, ViewRequest};
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::Io;
use zoweave_runtime::scheduling::Cost;

use super::log::{LOG_JOB, MAX_PAGE_LENGTH, SessionLog};
use super::member::{Decision, Member};
use super::requests::{OpenRequest, Purpose};
use crate::{Context, Reply};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyMode {
    Replace,
    /// An agent gets the merge of both entries, and none if a complete log lacks one.
    Merge {
        is_source_copying: bool,
    },
}

pub(super) struct LogCopy {
    source: HubId,
    mode: CopyMode,
    /// The differing buckets that the source has yet to list.
    unlisted_buckets: BTreeSet<u8>,
    unrequested_buckets: PageQueue<u8>,
    /// The agents of listed buckets whose entries have yet to be read or written.
    differing_agents: HashSet<AgentId>,
    unrequested_agents: PageQueue<AgentId>,
    /// How many requests may be unanswered.
    window: usize,
    read_entries: VecDeque<(AgentId, Option<SessionEntry>)>,
    /// The agents that had a report during the copy, which a read entry may predate.
    reported_agents: HashSet<AgentId>,
    /// The source refused a request, because it has restarted or promised a higher number.
    pub has_failed: bool,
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
    fn new(
        log: &SessionLog,
        source: HubId,
        fingerprints: &BucketFingerprints,
        mode: CopyMode,
    ) -> Self {
        let (unlisted_buckets, empty_buckets) = log.compare_fingerprints(fingerprints);
        let (differing_agents, read_entries, reported_agents) = Default::default();
        let mut copy = Self {
            source,
            mode,
            unlisted_buckets: unlisted_buckets.iter().copied().collect(),
            unrequested_buckets: PageQueue::new(unlisted_buckets),
            differing_agents,
            unrequested_agents: PageQueue::new(Vec::new()),
            window: 1,
            read_entries,
            reported_agents,
            has_failed: false,
        };
        copy.compare_entries(log, &empty_buckets, HashMap::default());
        copy
    }

    pub fn is_complete(&self) -> bool {
        self.unlisted_buckets.is_empty() && self.differing_agents.is_empty()
    }

    /// Returns whether the agent's entry has yet to be copied.
    pub fn record_report(&mut self, agent: AgentId) -> bool {
        let is_uncopied =
            self.unlisted_buckets.contains(&agent.0[0]) || self.differing_agents.contains(&agent);
        self.reported_agents.extend(is_uncopied.then_some(agent));
        is_uncopied
    }

    /// Lists precede reads, so that few differences fit into one page.
    fn pop_request(&mut self, number: u64, open_count: usize) -> Option<ViewRequest> {
        if open_count >= self.window {
            return None;
        }
        Some(match self.unrequested_buckets.pop_page() {
            Some(buckets) => ViewRequest::ListEntries { number, buckets },
            None => {
                ViewRequest::ReadEntries { number, agents: self.unrequested_agents.pop_page()? }
            }
        })
    }

    /// The window doubles in each round trip, until a reply `is_late`.
    fn record_reply(
        &mut self,
        log: &SessionLog,
        request: ViewRequest,
        reply: ViewReply,
        is_late: bool,
    ) {
        self.window = if is_late { self.window.div_ceil(2) } else { self.window + 1 };
        match (request, reply) {
            (
                ViewRequest::ListEntries { mut buckets, .. },
                ViewReply::EntryList { bucket_count, entries },
            ) if (1..=buckets.len()).contains(&bucket_count.into())
                && log.admits_entry_count(self.unrequested_agents.keys.len()) =>
            {
                self.unrequested_buckets.requeue_unanswered(&mut buckets, bucket_count.into());
                self.unlisted_buckets.retain(|bucket| !buckets.contains(bucket));
                self.compare_entries(log, &buckets, entries.into_iter().collect());
            }
            (ViewRequest::ReadEntries { mut agents, .. }, ViewReply::Entries(entries))
                if (1..=agents.len()).contains(&entries.len()) && !log.is_over_quota() =>
            {
                self.unrequested_agents.requeue_unanswered(&mut agents, entries.len());
                self.read_entries.extend(agents.into_iter().zip(entries));
            }
            _ => self.has_failed = true,
        }
    }

    /// `entries` are all that the source has in `buckets`.
    fn compare_entries(
        &mut self,
        log: &SessionLog,
        buckets: &[u8],
        entries: HashMap<AgentId, SessionSummary>,
    ) {
        if self.mode != (CopyMode::Merge { is_source_copying: true }) {
            let own_agents = buckets.iter().flat_map(|&bucket| log.list_agents(bucket));
            for agent in own_agents.filter(|agent| !entries.contains_key(agent)) {
                self.differing_agents.insert(agent);
                self.read_entries.push_back((agent, None));
            }
        }
        for (agent, summary) in entries {
            let is_needed = match (self.mode, log.get_summary(agent)) {
                (CopyMode::Merge { .. }, None) => log.is_copying(),
                (_, own) => own != Some(summary),
            };
            if is_needed && self.differing_agents.insert(agent) {
                self.unrequested_agents.keys.push_back(agent);
            }
        }
    }

    /// Returns false if the step's budget ends first.
    fn write_entries(&mut self, io: &mut Io<Reply>, log: &mut SessionLog) -> bool {
        while let Some((agent, entry)) =
            self.read_entries.pop_front_if(|_| io.budget.try_charge(LOG_JOB, Cost::of_rows(1)))
        {
            let was_reported = self.reported_agents.contains(&agent);
            match entry {
                // The report created the source's entry after the source had listed its bucket.
                None if self.reported_agents.swap_remove(&agent) => log.clear_gap(io, agent),
                None => log.remove_entry(io, agent),
                Some(mut entry) => {
                    if was_reported || self.mode != CopyMode::Replace {
                        entry.merge(log.read_entry(io, agent).unwrap_or_default());
                    }
                    log.replace_entry(io, agent, entry);
                }
            }
            self.differing_agents.swap_remove(&agent);
        }
        self.read_entries.is_empty()
    }
}

impl Member {
    /// Starts a copy under the promised number. A higher promise cancels it.
    pub fn start_copy(
        &mut self,
        context: &mut Context,
        source: HubId,
        fingerprints: &BucketFingerprints,
        mode: CopyMode,
    ) {
        self.cancel_copy();
        self.copy = Some(LogCopy::new(&self.log, source, fingerprints, mode));
        self.advance_copy(context);
    }

    pub fn cancel_copy(&mut self) {
        self.copy = None;
        self.requests.cancel_requests(Purpose::Copy);
    }

    pub fn advance_copy(&mut self, context: &mut Context) {
        let number = self.promised_number();
        let Some(copy) = self.copy.as_mut().filter(|copy| !copy.has_failed) else { return };
        if !copy.write_entries(context.io, &mut self.log) {
            self.record_copy_progress(context);
            return self.wakeup.request_flush();
        }
        if copy.is_complete() {
            return self.complete_background_copy(context);
        }
        let open_counts = self.requests.list_requests(Purpose::Copy).count()..;
        let source = copy.source;
        for request in open_counts.map_while(|open_count| copy.pop_request(number, open_count)) {
            self.requests.send_request(context, &self.group, Purpose::Copy, [source], &request);
        }
    }

    pub fn handle_copy_reply(
        &mut self,
        context: &mut Context,
        request: OpenRequest,
        reply: ViewReply,
    ) {
        self.record_copy_progress(context);
        let Some(copy) = &mut self.copy else { return self.start_prefetch(context, reply) };
        // Heartbeats share the link, so queued pages must not delay them until a suspicion.
        let deadline =
            request.sent_at + self.detector.get_suspicion_timeout(context, request.peer) / 2;
        let is_late = deadline < context.io.now.monotonic;
        copy.record_reply(&self.log, request.request, reply, is_late);
    }

    /// Answers another member's copy.
    pub fn serve_log(
        &mut self,
        context: &mut Context,
        number: u64,
        read_page: impl FnOnce(&SessionLog, &mut Io<Reply>) -> ViewReply,
    ) -> Decision {
        if (self.readable_number, self.promised_number()) != (number, number) {
            return Decision::Refuse;
        }
        self.record_copy_progress(context);
        Decision::Reply(read_page(&self.log, context.io))
    }

    fn record_copy_progress(&mut self, context: &Context) {
        if let Some(proposal) = &mut self.proposal {
            proposal.progressed_at = context.io.now.monotonic;
        }
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::SigningKey;
    use zoweave_runtime::Store;

    use super::*;

    const AGENTS_PER_BUCKET: u16 = 400;

    /// Plays a source whose pages hold 10 buckets or 3,000 entries.
    fn answer_request(request: &ViewRequest) -> ViewReply {
        let list_bucket = |&bucket: &u8| {
            (0..AGENTS_PER_BUCKET).map(move |index| {
                let mut agent = AgentId::MIN;
                agent.0[0] = bucket;
                agent.0[1..3].copy_from_slice(&index.to_be_bytes());
                (agent, SessionSummary::default())
            })
        };
        match request {
            ViewRequest::ListEntries { buckets, .. } => ViewReply::EntryList {
                bucket_count: buckets.len().min(10) as u16,
                entries: buckets.iter().take(10).flat_map(list_bucket).collect(),
            },
            ViewRequest::ReadEntries { agents, .. } => {
                ViewReply::Entries(vec![Some(SessionEntry::default()); agents.len().min(3000)])
            }
            _ => panic!("unexpected request {request:?}"),
        }
    }

    /// Copies a whole log into an empty one, and returns the request count of each round trip.
    fn copy_log(is_late: impl Fn(usize) -> bool) -> Vec<usize> {
        let hub = SigningKey::from_seed([1; 32]).public_key().into();
        let log = SessionLog::load(&Store::in_memory(), hub, u64::MAX);
        let fingerprints = (0..=u8::MAX).map(|bucket| (bucket, [1; 16])).collect();
        let mut copy = LogCopy::new(&log, hub, &fingerprints, CopyMode::Replace);
        let mut request_counts = Vec::new();
        loop {
            let requests = Vec::from_iter((0..).map_while(|count| copy.pop_request(1, count)));
            if requests.is_empty() {
                break;
            }
            request_counts.push(requests.len());
            for (index, request) in requests.into_iter().enumerate() {
                let reply = answer_request(&request);
                copy.record_reply(&log, request, reply, is_late(index));
            }
        }
        let read_agents: HashSet<_> = copy.read_entries.iter().map(|(agent, _)| *agent).collect();
        let expected_count = 256 * usize::from(AGENTS_PER_BUCKET);
        assert_eq!([copy.read_entries.len(), read_agents.len()], [expected_count; 2]);
        assert!(copy.unlisted_buckets.is_empty() && !copy.has_failed);
        request_counts
    }

    #[test]
    fn copy_of_60_pages_takes_few_round_trips() {
        let request_counts = copy_log(|_| false);
        assert!(request_counts.len() <= 9, "{request_counts:?}");
    }

    #[test]
    fn copy_fails_if_the_source_lists_more_entries_than_the_quota_admits() {
        let log = SessionLog::load(&Store::in_memory(), HubId::MIN, 1 << 20);
        let fingerprints = (0..=u8::MAX).map(|bucket| (bucket, [1; 16])).collect();
        let mut copy = LogCopy::new(&log, HubId::MIN, &fingerprints, CopyMode::Replace);
        while let Some(request @ ViewRequest::ListEntries { .. }) = copy.pop_request(1, 0) {
            let reply = answer_request(&request);
            copy.record_reply(&log, request, reply, false);
        }
        assert_eq!((copy.has_failed, copy.differing_agents.len()), (true, 4000));
    }

    #[test]
    fn slow_link_keeps_the_window_small() {
        let request_counts = copy_log(|queued_page_count| queued_page_count >= 2);
        assert!(request_counts.iter().all(|&count| count <= 4), "{request_counts:?}");
    }
}
