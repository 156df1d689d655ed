//! One pull: merging everything that one peer holds.
//!
//! Peers mostly hold the same state, so pulls share the work. A pull claims the buckets that it
//! fetches, and the other pulls skip them meanwhile. Afterwards they usually find that the merged
//! bucket has their peer's fingerprint, and so each difference is transferred once.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use zoweave_protocol::notice::MAX_ROUND_ENTRY_COUNT;
use zoweave_protocol::wire::group::{
    Bucket, BucketSummary, DiskState, Fetch, GroupRequest, MemberState, Summary,
};
use zoweave_protocol::{AgentId, HubId, Instant};
use zoweave_runtime::Timers;

use crate::Context;
use crate::witness::budget::PULLING;
use crate::witness::frames::{REQUEST_TIMEOUT, send_request};
use crate::witness::replica::Replica;

/// The outstanding requests per peer. Five peers then deliver 20,000 agents per round trip.
const REQUEST_WINDOW: usize = 16;
/// A claim lasts for this long plus three round trips, after which a paused peer delays no other.
const MIN_CLAIM_DURATION: Duration = Duration::from_millis(200);

/// The buckets that some pull is fetching, and when other pulls stop waiting for it.
pub(super) type Claims = Timers<Bucket>;

pub(super) struct Pull {
    peer: HubId,
    /// The upper half numbers the pull, so a reply to a cancelled pull matches no request.
    last_request_id: u64,
    /// When the pull last got a reply, or began to wait for one.
    progress_at: Instant,
    claim_duration: Duration,
    /// Absent until the peer's summary arrives.
    result: Option<MemberState>,
    /// From the peer's summary.
    pub primary_view_number: u64,
    pub disk_state: DiskState,
    /// The peer's buckets that have neither been requested nor found equal.
    pending_buckets: BTreeMap<Bucket, BucketSummary>,
    /// The buckets of each outstanding fetch.
    fetches: BTreeMap<u64, Vec<Bucket>>,
}

impl Pull {
    /// Returns `None` if the link to `peer` is not open.
    pub fn start(
        context: &mut Context,
        replica: &Replica,
        peer: HubId,
        number: u32,
        min_promised_number: u64,
    ) -> Option<Self> {
        let last_request_id = u64::from(number) << 32;
        let request =
            GroupRequest::Compare { root: replica.compute_root(context), min_promised_number };
        send_request(context, &replica.group, peer, last_request_id, request).then(|| Self {
            peer,
            last_request_id,
            progress_at: context.io.now.monotonic,
            claim_duration: MIN_CLAIM_DURATION,
            result: None,
            primary_view_number: 0,
            disk_state: DiskState::Unchecked,
            pending_buckets: BTreeMap::new(),
            fetches: BTreeMap::new(),
        })
    }

    /// Returns the peer's state once every fetch has been answered.
    pub fn get_result(&self) -> Option<MemberState> {
        self.result.filter(|_| self.pending_buckets.is_empty() && self.fetches.is_empty())
    }

    pub fn deadline(&self) -> Option<Instant> {
        let awaits_reply = self.result.is_none() || !self.fetches.is_empty();
        awaits_reply.then(|| self.progress_at + REQUEST_TIMEOUT)
    }

    pub fn count_pending_buckets(&self) -> usize {
        self.pending_buckets.len() + self.fetches.values().map(Vec::len).sum::<usize>()
    }

    pub fn has_window(&self, download_count: usize) -> bool {
        self.fetches.len() + download_count < REQUEST_WINDOW
    }

    pub fn awaits_summary(&self, request_id: u64) -> bool {
        self.result.is_none() && request_id == self.last_request_id
    }

    /// Returns whether the summary answers this pull's request.
    pub fn handle_summary<'a>(
        &mut self,
        context: &Context,
        request_id: u64,
        summary: &Summary,
        differing_buckets: impl Iterator<Item = &'a BucketSummary>,
    ) -> bool {
        if !self.awaits_summary(request_id) {
            return false;
        }
        let now = context.io.now.monotonic;
        self.claim_duration += 3 * now.duration_since(self.progress_at);
        (self.result, self.primary_view_number) =
            (Some(summary.state), summary.primary_view_number);
        self.disk_state = summary.disk_state;
        self.pending_buckets = differing_buckets
            .take(Bucket::COUNT)
            .map(|summary| (summary.bucket, *summary))
            .collect();
        true
    }

    /// Requests the next unclaimed buckets that still differ, and returns whether there were any.
    pub fn send_next_fetch(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        claims: &mut Claims,
    ) -> bool {
        let mut fetch = Fetch { buckets: Vec::new(), first_agent: AgentId::MIN, known: Vec::new() };
        let mut agent_count = 0;
        let mut start = Bound::Unbounded;
        while agent_count < MAX_ROUND_ENTRY_COUNT
            && !context.io.budget.has_spent_half(PULLING)
            && let Some((&bucket, &summary)) =
                (self.pending_buckets.range((start, Bound::Unbounded)))
                    .find(|(bucket, _)| !claims.contains(bucket))
        {
            start = Bound::Excluded(bucket);
            self.pending_buckets.remove(&bucket);
            if replica.matches_bucket(&summary) {
                continue;
            }
            let known = replica.summarize_bucket(context, PULLING, bucket).to_vec();
            if !replica.matches_bucket(&summary) {
                agent_count += known.len().max(summary.agent_count as usize).max(1);
                fetch.buckets.push(bucket);
                fetch.known.extend(known);
            }
        }
        let has_buckets = !fetch.buckets.is_empty();
        if has_buckets {
            self.send_fetch(context, replica, claims, fetch);
        }
        has_buckets
    }

    pub fn handle_fetched(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        claims: &mut Claims,
        request_id: u64,
        next_agent: Option<AgentId>,
    ) {
        let Some(mut buckets) = self.fetches.remove(&request_id) else { return };
        self.progress_at = context.io.now.monotonic;
        for bucket in &buckets {
            claims.cancel(bucket);
        }
        if let Some(first_agent) = next_agent {
            buckets.retain(|bucket| *bucket >= Bucket::from_agent(first_agent));
            let known = (buckets.iter())
                .flat_map(|&bucket| replica.summarize_bucket(context, PULLING, bucket).to_vec())
                .filter(|known| known.agent >= first_agent)
                .collect();
            self.send_fetch(context, replica, claims, Fetch { buckets, first_agent, known });
        }
    }

    pub fn release_claims(&self, claims: &mut Claims) {
        for bucket in self.fetches.values().flatten() {
            claims.cancel(bucket);
        }
    }

    /// The fetch stays outstanding even if the link has just closed, so the pull cannot complete.
    fn send_fetch(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        claims: &mut Claims,
        fetch: Fetch,
    ) {
        let now = context.io.now.monotonic;
        if self.fetches.is_empty() {
            self.progress_at = now;
        }
        self.last_request_id += 1;
        self.fetches.insert(self.last_request_id, fetch.buckets.clone());
        fetch.buckets.iter().for_each(|&bucket| claims.set(bucket, now + self.claim_duration));
        let request = GroupRequest::Fetch(fetch);
        send_request(context, &replica.group, self.peer, self.last_request_id, request);
    }
}
