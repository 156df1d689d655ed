//! Forwards the stored envelopes whose recipient has moved from a hub that has left the federation.
//!
//! That hub's group no longer forwards them, but its last cosigners retain the log with the move.

use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::EarlyFrame;
use zoweave_protocol::wire::lookup::{
    Answer, AnswerStatus, LookupFrame, MAX_PAGE_LENGTH, Query, QueryMode,
};
use zoweave_protocol::{AgentId, HubId, Instant, KeyState, key_log};
use zoweave_runtime::LinkId;
use zoweave_runtime::federation::find_last_group;

use super::Relay;
use super::backlog::Position;
use super::queue::{Destination, QueueId};
use crate::Context;
use crate::links::LinkRole;
use crate::lookup::build_retained_answer;

/// One frame's answers hold a whole page of events for this many queries.
const BATCH_ENVELOPE_COUNT: usize = 32;
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const SCAN_INTERVALS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(60);
/// The tags of forwarded queries stay below this.
const MIN_TAG: u64 = 1 << 63;

#[derive(Default)]
pub(super) struct RemovedHubs {
    /// The last cosigners of each removed hub.
    cosigners: HashMap<HubId, Vec<HubId>>,
    /// By the envelopes' `recipient_hub` and recipient.
    recipients: HashMap<(HubId, AgentId), RecipientLog>,
    /// A query's tag is the sum of [`MIN_TAG`], this and an index into `recipients`.
    tag_offset: u64,
    /// The next envelope of the scan, if one is in progress.
    cursor: Option<(QueueId, Position)>,
    scan_number: u64,
    scan_interval: Duration,
    pub next_batch_time: Option<Instant>,
}

#[derive(Default)]
struct RecipientLog {
    key_state: Option<KeyState>,
    /// Whether a verified event names the removed hub. The homes before that one are obsolete.
    has_reached_removed_hub: bool,
    /// The hubs that have no further event in the group of [`Self::get_home`].
    exhausted_sources: Vec<HubId>,
    /// The last scan that has visited the recipient, and where that one moves its envelopes. A move
    /// from the middle of a scan would reorder them.
    route: Option<(u64, Option<HubId>)>,
}

impl RecipientLog {
    fn get_home(&self, removed_hub: HubId) -> HubId {
        let key_state = self.key_state.as_ref().filter(|_| self.has_reached_removed_hub);
        key_state.map_or(removed_hub, |state| state.home_hub)
    }

    /// Returns whether `answer` has extended the log.
    fn merge_answer(
        &mut self,
        (removed_hub, agent): (HubId, AgentId),
        source: HubId,
        answer: &Answer,
    ) -> bool {
        let last_number = self.key_state.as_ref().map(|state| state.tip.sequence_number);
        let events = answer.events.iter().take(MAX_PAGE_LENGTH);
        let events = events.filter(|event| Some(event.sequence_number()) > last_number);
        let events = Vec::from_iter(events.cloned());
        let merge = key_log::merge_events(agent, self.key_state.as_ref(), &events, |_| None);
        if merge.appended.is_empty() {
            if answer.status == AnswerStatus::LogOnly && !self.exhausted_sources.contains(&source) {
                self.exhausted_sources.extend(answer.events.is_empty().then_some(source));
            }
            return false;
        }
        self.has_reached_removed_hub |=
            merge.appended.iter().any(|event| event.home_hub() == removed_hub);
        self.key_state = merge.state;
        self.exhausted_sources.clear();
        true
    }
}

impl RemovedHubs {
    pub fn request_scan(&mut self, now: Instant) {
        self.scan_interval = Duration::ZERO;
        let time = now + BATCH_INTERVAL;
        self.next_batch_time = Some(self.next_batch_time.map_or(time, |next| next.min(time)));
    }

    /// Returns the recipient's home if that is in the federation, and otherwise queues `queries` for it.
    fn resolve_recipient(
        &mut self,
        context: &Context,
        key @ (removed_hub, agent): (HubId, AgentId),
        queries: &mut HashMap<HubId, Vec<Query>>,
    ) -> Option<HubId> {
        let entry = self.recipients.entry(key);
        let tag = MIN_TAG + self.tag_offset + entry.index() as u64;
        let log = entry.or_default();
        if let Some((_, new_home)) = log.route.filter(|(number, _)| *number == self.scan_number) {
            return new_home;
        }
        let home = log.get_home(removed_hub);
        let new_home = context.federation.get_hub(home).map(|hub| hub.id);
        log.route = Some((self.scan_number, new_home));
        if new_home.is_none() {
            let cosigners = self.cosigners.entry(home).or_insert_with(|| {
                find_last_group(&context.io.store, home)
                    .map_or_else(Vec::new, |group| group.cosigners)
            });
            let known_tip = log.key_state.as_ref().map(|state| state.tip);
            for &member in cosigners.iter().filter(|hub| !log.exhausted_sources.contains(hub)) {
                let query = Query { tag, agent, home, known_tip, mode: QueryMode::Log { member } };
                queries.entry(member).or_default().push(query);
            }
        }
        new_home
    }

    fn merge_answer(&mut self, now: Instant, source: HubId, answer: &Answer) {
        if let Some(index) = answer.tag.checked_sub(MIN_TAG + self.tag_offset)
            && let Some((&key, log)) = self.recipients.get_index_mut(index as usize)
            && log.merge_answer(key, source, answer)
        {
            self.request_scan(now);
        }
    }
}

impl Relay {
    /// Takes those of `answers` that belong to the relay's own queries.
    pub fn handle_log_answers(&mut self, context: &Context, link: LinkId, answers: &[Answer]) {
        if let Some(LinkRole::OutboundHub(source)) = context.links.get_role(link) {
            for answer in answers {
                self.removed_hubs.merge_answer(context.io.now.monotonic, source, answer);
            }
        }
    }

    /// Scans one batch of the envelopes for removed hubs, if it is due.
    pub(super) fn scan_removed_hubs(&mut self, context: &mut Context) {
        let (now, state) = (context.io.now.monotonic, &mut self.removed_hubs);
        if state.next_batch_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        let Some((queue, start)) = self.removed_hubs.cursor.or_else(|| {
            let first = *Destination::Peer(HubId::MIN).queue_range().start();
            self.find_removed_hub_queue(context, Bound::Included(first))
        }) else {
            let state = &mut self.removed_hubs;
            let tag_offset = state.tag_offset + state.recipients.len() as u64;
            return *state = RemovedHubs { tag_offset, ..RemovedHubs::default() };
        };
        let cursor = match self.reroute_batch(context, queue, start) {
            Some(next_position) => Some((queue, next_position)),
            None => self.find_removed_hub_queue(context, Bound::Excluded(queue)),
        };
        let state = &mut self.removed_hubs;
        (state.cursor, state.next_batch_time) = (cursor, Some(now + BATCH_INTERVAL));
        if cursor.is_none() {
            state.scan_number += 1;
            state.cosigners.clear();
            state.scan_interval =
                (2 * state.scan_interval).clamp(*SCAN_INTERVALS.start(), *SCAN_INTERVALS.end());
            state.next_batch_time = Some(now + state.scan_interval);
        }
    }

    fn find_removed_hub_queue(
        &self,
        context: &Context,
        start: Bound<QueueId>,
    ) -> Option<(QueueId, Position)> {
        let is_removed = |hub| context.federation.get_hub(hub).is_none();
        (self.scheduler.list_queues((start, Bound::Unbounded)))
            .find(|queue| matches!(queue.destination, Destination::Peer(hub) if is_removed(hub)))
            .map(|queue| (queue, 0))
    }

    /// Returns the position at which `queue` continues, unless the batch was its last.
    fn reroute_batch(
        &mut self,
        context: &mut Context,
        queue: QueueId,
        start: Position,
    ) -> Option<Position> {
        let batch =
            self.scheduler.read_queue(&context.io.store, queue, start, BATCH_ENVELOPE_COUNT);
        let mut queries = HashMap::default();
        for &(position, summary) in &batch {
            let key = (summary.recipient_hub, summary.key.recipient);
            // The hub can have been added again since the scan began.
            if context.federation.get_hub(summary.recipient_hub).is_none()
                && let Some(home) = self.removed_hubs.resolve_recipient(context, key, &mut queries)
            {
                self.reroute_envelope(context, (queue, position), summary, Some(home));
            }
        }
        for (source, queries) in queries {
            if source == context.hub_id {
                for query in queries {
                    if let Some(answer) = build_retained_answer(context, query, MAX_PAGE_LENGTH) {
                        self.removed_hubs.merge_answer(context.io.now.monotonic, source, &answer);
                    }
                }
            } else if let Some(link) = context.connect_to_hub(source) {
                context.io.send_early(link, EarlyFrame::new(LookupFrame::Query(queries)));
            }
        }
        batch.get(BATCH_ENVELOPE_COUNT - 1).map(|(position, _)| position + 1)
    }
}
