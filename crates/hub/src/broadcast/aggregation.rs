//! Lets one hub of a large federation publish the rotations of all others while many hubs have some.
//!
//! A bulletin costs every hub a frame, a signature check and two rows, whether it has one rotation or
//! 64. So the hubs take turns as the **aggregator**, which publishes what they submit at a fixed rate.
//! No one trusts it: the submitter keeps its obligation to publish until a bulletin covers the
//! rotation. journal/aggregation.md compares this with batching along each origin's tree.
//!
//! A busy hub dials the next three aggregators ahead of time, and takes the next minute's if the link to
//! this one is closed or stalled. It submits no rotation that has another version. An aggregator declines
//! outside its turn, the minute before and the grace period, in a federation of under 130 hubs, while it is
//! not synchronized, beyond its quota, and if it holds another version.

use std::time::Duration;

use rand::RngExt;
use zoweave_protocol::bulletin::{BulletinContent, MAX_BULLETIN_EVENT_COUNT};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::{BroadcastFrame, LinkError};
use zoweave_protocol::{AgentId, HubId, Instant, KeyEvent, Timestamp, codec};
use zoweave_runtime::LinkId;
use zoweave_runtime::token_bucket::{Rate, TokenBucket};

use super::Broadcast;
use crate::Context;
use crate::witness::Witness;

/// The least time between two bulletins of an aggregator, unless they are full.
const BATCH_INTERVAL: Duration = Duration::from_millis(125);
/// Each turn can cost every hub a handshake.
const TURN_DURATION: Duration = Duration::from_mins(1);
/// How long an aggregator still accepts submissions after its turn.
const TURN_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// A prime above any hub count, so that all hubs get turns, and consecutive ones are no neighbors.
const TURN_STRIDE: u64 = 1_000_003;
/// The period over which a hub counts the groups that have rotations.
const MEASUREMENT_WINDOW: Duration = Duration::from_secs(1);
/// Spreads the dials to a future aggregator over about this many windows.
const DIAL_WINDOW_COUNT: u32 = 16;
/// How long a hub avoids an aggregator that has declined or timed out.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(10);
/// More rotations than this are worth a bulletin of their own.
const MAX_SUBMISSION_LENGTH: usize = 16;
/// In bytes per submitter: about 40 rotations a second. It bounds what a dishonest hub can have
/// stored beyond its own quota.
const ACCEPTED_RATE: Rate = Rate { tokens_per_second: 16 << 10, burst_tokens: 64 << 10 };
/// Leaves a margin for submissions that were delayed, and arrive together.
const SUBMITTED_RATE: Rate = Rate { burst_tokens: 16 << 10, ..ACCEPTED_RATE };

/// A hub as a submitter.
#[derive(Default)]
pub(super) struct Submitter {
    window_end: Instant,
    /// The home hubs of the rotations that have arrived in this window.
    homes: HashSet<HubId>,
    /// Until when rotations go to the aggregator.
    busy_until: Instant,
    bucket: TokenBucket,
    /// Until when each hub is not used as an aggregator.
    avoided_hubs: HashMap<HubId, Instant>,
}

/// A hub as an aggregator.
#[derive(Default)]
pub(super) struct Aggregator {
    events: HashMap<(AgentId, u32), KeyEvent>,
    next_batch_at: Instant,
    buckets: HashMap<HubId, TokenBucket>,
}

impl Submitter {
    /// Counts the rotations of a new bulletin, and opens links to the next aggregators if they are many.
    pub fn record_rotations(&mut self, context: &mut Context, events: &[KeyEvent]) {
        let (now, min_home_count) = (context.io.now.monotonic, context.config.busy_group_count);
        if self.window_end <= now {
            self.window_end = now + MEASUREMENT_WINDOW;
            self.homes.clear();
        }
        if self.homes.len() >= min_home_count || !has_aggregator(context) {
            return;
        }
        // The events are unverified, and can name any hub.
        let homes = events.iter().map(KeyEvent::prior_home_hub);
        self.homes.extend(homes.filter(|&home| context.federation.get_hub(home).is_some()));
        if self.homes.len() >= min_home_count {
            self.busy_until = self.window_end + 2 * MEASUREMENT_WINDOW;
            let turn_count = 2 + u32::from(context.io.rng.random_ratio(1, DIAL_WINDOW_COUNT));
            for turn in 0..turn_count {
                let time = context.io.now.wall + TURN_DURATION * turn;
                context.connect_to_hub(get_aggregator(context, time));
            }
        }
    }

    pub fn avoid_hub(&mut self, hub: HubId, now: Instant) {
        self.avoided_hubs.retain(|_, end| *end > now);
        self.avoided_hubs.insert(hub, now + AVOIDANCE_PERIOD);
    }

    /// Returns the aggregator of this turn, or else of the next, if it should get `events`.
    fn select_aggregator(&mut self, context: &Context, events: &[KeyEvent]) -> Option<HubId> {
        let (now, wall_time) = (context.io.now.monotonic, context.io.now.wall);
        (now < self.busy_until && events.len() <= MAX_SUBMISSION_LENGTH).then_some(())?;
        let hubs = [wall_time, wall_time + TURN_DURATION].map(|time| get_aggregator(context, time));
        let hub = hubs.into_iter().find(|&hub| {
            (hub == context.hub_id || context.links.is_responsive(hub))
                && self.avoided_hubs.get(&hub).is_none_or(|end| *end <= now)
        })?;
        let byte_count = codec::compute_encoded_size(&events) as u64;
        self.bucket.try_take(SUBMITTED_RATE, now, byte_count).then_some(hub)
    }
}

impl Aggregator {
    pub fn next_timeout(&self) -> Option<Instant> {
        (!self.events.is_empty()).then_some(self.next_batch_at)
    }
}

impl Broadcast {
    /// Returns the aggregator that it has given `events` to, or `None` if this hub must publish them.
    pub(super) fn submit_rotations(
        &mut self,
        context: &mut Context,
        events: &[KeyEvent],
    ) -> Option<HubId> {
        let hub = self.submitter.select_aggregator(context, events)?;
        if hub == context.hub_id {
            return self.accept_rotations(context, hub, events).then_some(hub);
        }
        context.send_early_to_hub(hub, BroadcastFrame::Submit(events.to_vec()));
        Some(hub)
    }

    pub(super) fn handle_submission(
        &mut self,
        context: &mut Context,
        (hub, link): (HubId, LinkId),
        events: &[KeyEvent],
    ) {
        if let Err(error) = LinkError::check_limit("events", events.len(), MAX_SUBMISSION_LENGTH) {
            context.reject_link(link, error);
        } else if !self.accept_rotations(context, hub, events) {
            context.io.send_early(link, BroadcastFrame::Declined);
        }
    }

    pub(super) fn publish_aggregated_rotations(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
    ) {
        let now = context.io.now.monotonic;
        if self.aggregator.next_timeout().is_none_or(|time| time > now) {
            return;
        }
        self.aggregator.next_batch_at = now + BATCH_INTERVAL;
        let mut events = Vec::from_iter(std::mem::take(&mut self.aggregator.events).into_values());
        events.sort_by_key(KeyEvent::sequence_number);
        for chunk in events.chunks(MAX_BULLETIN_EVENT_COUNT) {
            let content = BulletinContent::Rotations(chunk.to_vec());
            if let Some(id) = self.publish_content(context, content) {
                let mut events = chunk.to_vec();
                events.retain(|event| !self.cancel_publication(context, event, id));
                self.merge_rotations(context, witness, events);
            }
        }
    }

    /// Queues the unverified `events` of `submitter`. Returns false if some will not be published.
    ///
    /// It adds no second version of an event, so a false one leaves this origin room for its own.
    fn accept_rotations(
        &mut self,
        context: &Context,
        submitter: HubId,
        events: &[KeyEvent],
    ) -> bool {
        let (now, wall_time) = (context.io.now.monotonic, context.io.now.wall);
        let has_turn = [wall_time - TURN_GRACE_PERIOD, wall_time, wall_time + TURN_DURATION]
            .into_iter()
            .any(|time| get_aggregator(context, time) == context.hub_id);
        let byte_count = codec::compute_encoded_size(&events) as u64;
        if !has_turn
            || !has_aggregator(context)
            || !self.is_synchronized()
            || !self.archive.can_aggregate(context.hub_id)
        {
            return false;
        }
        let bucket = self.aggregator.buckets.entry(submitter).or_default();
        if !bucket.try_take(ACCEPTED_RATE, now, byte_count) {
            return false;
        }
        let mut is_complete = true;
        for event in events.iter().map(KeyEvent::without_receipt) {
            is_complete &= if self.archive.has_any_version(&event) {
                self.archive.is_covered(context, &event)
            } else {
                let key = (event.agent(), event.sequence_number());
                *self.aggregator.events.entry(key).or_insert_with(|| event.clone()) == event
            };
        }
        is_complete
    }
}

fn has_aggregator(context: &Context) -> bool {
    context.federation.hubs().len() >= context.config.min_aggregating_hub_count
}

fn get_aggregator(context: &Context, time: Timestamp) -> HubId {
    let (hubs, turn) = (context.federation.hubs(), time.0 / TURN_DURATION.as_millis() as u64);
    hubs[(turn % hubs.len() as u64 * TURN_STRIDE % hubs.len() as u64) as usize].id
}
