//! Copies the entries in which another member's log differs from this one's.
//!
//! The copy changes the log in place, one whole entry at a time. If it is interrupted, each entry
//! is the old one or the source's, and both have all that was confirmed under the log's tag.

use std::collections::VecDeque;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::session_log::SessionEntry;
use zoweave_protocol::wire::view::{BucketFingerprints, SessionSummary, ViewReply, ViewRequest};
use zoweave_protocol::{AgentId, HubId};
use zoweave_runtime::Io;
use zoweave_runtime::scheduling::Cost;

use super::log::{LOG_JOB, MAX_PAGE_LENGTH, SessionLog};
use super::member::{Decision, Member};
use super::requests::Purpose;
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
    /// The differing buckets that the source has yet to list, in ascending order.
    unlisted_buckets: Vec<u8>,
    /// The agents of listed buckets that are in `unread_agents` or `read_entries`.
    differing_agents: HashSet<AgentId>,
    unread_agents: VecDeque<AgentId>,
    read_entries: VecDeque<(AgentId, Option<SessionEntry>)>,
    /// The agents that had a report during the copy, which a read entry may predate.
    reported_agents: HashSet<AgentId>,
    /// The source refused a request, because it has restarted or promised a higher number.
    pub has_failed: bool,
}

impl LogCopy {
    pub fn is_complete(&self) -> bool {
        self.unlisted_buckets.is_empty() && self.differing_agents.is_empty()
    }

    /// Returns whether the agent's entry has yet to be copied.
    pub fn record_report(&mut self, agent: AgentId) -> bool {
        let is_uncopied = self.unlisted_buckets.binary_search(&agent.0[0]).is_ok()
            || self.differing_agents.contains(&agent);
        self.reported_agents.extend(is_uncopied.then_some(agent));
        is_uncopied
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
                self.unread_agents.push_back(agent);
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
                None => log.delete_entry(io, agent),
                Some(mut entry) => {
                    if was_reported || self.mode != CopyMode::Replace {
                        entry.merge(log.read_entry(io, agent).unwrap_or_default());
                    }
                    log.delete_entry(io, agent);
                    log.extend_entry(io, agent, entry, false);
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
        let (unlisted_buckets, empty_buckets) = self.log.compare_fingerprints(fingerprints);
        let (differing_agents, unread_agents, read_entries, reported_agents) = Default::default();
        let mut copy = LogCopy {
            source,
            mode,
            unlisted_buckets,
            differing_agents,
            unread_agents,
            read_entries,
            reported_agents,
            has_failed: false,
        };
        copy.compare_entries(&self.log, &empty_buckets, HashMap::default());
        self.cancel_copy();
        self.copy = Some(copy);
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
        if self.requests.get_oldest_time(Purpose::Copy).is_none() {
            let agents: Vec<_> = copy.unread_agents.iter().take(MAX_PAGE_LENGTH).copied().collect();
            let request = match agents.is_empty() {
                true => ViewRequest::ListEntries { number, buckets: copy.unlisted_buckets.clone() },
                false => ViewRequest::ReadEntries { number, agents },
            };
            let source = copy.source;
            self.send_request(context, Purpose::Copy, [source], request);
        }
    }

    pub fn handle_copy_reply(&mut self, context: &mut Context, reply: ViewReply) {
        self.record_copy_progress(context);
        let Some(copy) = &mut self.copy else { return self.start_prefetch(context, reply) };
        match reply {
            _ if self.log.is_over_quota(context) => copy.has_failed = true,
            ViewReply::EntryList { bucket_count: count @ 1.., entries }
                if usize::from(count) <= copy.unlisted_buckets.len() =>
            {
                let buckets: Vec<_> = copy.unlisted_buckets.drain(..usize::from(count)).collect();
                copy.compare_entries(&self.log, &buckets, entries.into_iter().collect());
            }
            ViewReply::Entries(entries)
                if (1..=copy.unread_agents.len()).contains(&entries.len()) =>
            {
                copy.read_entries.extend(copy.unread_agents.drain(..entries.len()).zip(entries));
            }
            _ => copy.has_failed = true,
        }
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
        if let Some(time) = self.proposal.as_mut().and_then(|open| open.progressed_at.as_mut()) {
            *time = context.io.now.monotonic;
        }
    }
}
