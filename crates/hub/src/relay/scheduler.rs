//! Tracks how far each non-empty queue has been transmitted, whether it has credit, and whose turn
//! it is on each link.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{RangeBounds, RangeInclusive};
use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::Lane;
use zoweave_protocol::wire::relay::{Credit, Refusal, TransferAnswer};
use zoweave_protocol::{HubId, Instant, Timestamp};
use zoweave_runtime::scheduling::Backoff;
use zoweave_runtime::{LinkId, Store, Timers};

use super::backlog::{self, EnvelopeSummary, Position};
use super::queue::{Destination, QueueId};
use super::turns::TurnQueue;

/// For a receiver that refused an envelope for now, and may not say when it takes one again.
const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(2);
/// Bounds the memory that one sending hub, or one node's link, can take to about 64 MiB.
const MAX_QUEUE_COUNT: usize = 1 << 19;
/// A queue whose first envelope is younger does not wait for a turn of each older queue.
const RECENT_QUEUE_AGE: Duration = Duration::from_secs(5);
/// Doubles a queue's rate with each round trip of its slow start.
const ENVELOPES_PER_ACCEPTANCE: u32 = 2;

#[derive(Default)]
pub(super) struct Scheduler {
    cursors: BTreeMap<QueueId, Cursor>,
    /// By [`QueueId::sender_hub_hash`].
    queue_counts: HashMap<u16, usize>,
    /// Queues that may have become able to transmit.
    woken: VecDeque<QueueId>,
    /// For each window, the queues whose next envelope waits for it.
    ready: HashMap<(LinkId, Lane), TurnQueue>,
    /// For each node link, the streams that wait for `GrantCredit`.
    exhausted: HashMap<LinkId, HashSet<QueueId>>,
    retry_timers: Timers<QueueId>,
}

#[derive(Default)]
struct Cursor {
    /// Where to continue, or `None` if every stored envelope awaits an acknowledgement.
    next_position: Option<Position>,
    /// Envelopes below this position may have been transmitted by this process. It never decreases.
    transmitted_below: Position,
    is_woken: bool,
    /// Saves a mailbox's further envelopes and probes a read of its agent's entry.
    is_recipient_known: bool,
    /// The window in whose `ready` queue this queue is.
    ready_on: Option<(LinkId, Lane)>,
    refusals: Backoff,
    /// How many envelopes the queue may transmit before a further answer, or `None` outside slow
    /// start. A refusal resets it to 0, and an acceptance adds [`ENVELOPES_PER_ACCEPTANCE`].
    slow_start_credit: Option<u32>,
    /// Of the first envelope.
    stored_at: Option<Timestamp>,
    recipient_hub: Option<HubId>,
    /// Present while the queue has had no envelope at another position.
    only_position: Option<Position>,
    /// At least the number of its envelopes, if that is known. At 0 it saves the scan that would find none.
    max_envelope_count: Option<u32>,
}

impl Scheduler {
    pub fn is_empty(&self) -> bool {
        self.cursors.is_empty()
    }

    pub fn list_queues(&self, queues: impl RangeBounds<QueueId>) -> impl Iterator<Item = QueueId> {
        self.cursors.range(queues).map(|(queue, _)| *queue)
    }

    pub fn check_queue_limit(&self, queue: QueueId) -> Result<(), Refusal> {
        let is_at_limit = self.queue_counts.get(&queue.sender_hub_hash) >= Some(&MAX_QUEUE_COUNT);
        if is_at_limit && !self.cursors.contains_key(&queue) {
            Err(Refusal::PeerQuota)
        } else {
            Ok(())
        }
    }

    /// `position` is `None` if the queue may have further envelopes.
    pub fn add_queue(
        &mut self,
        queue: QueueId,
        position: Option<Position>,
        summary: &EnvelopeSummary,
    ) {
        let cursor = self.get_or_create_cursor(queue);
        let is_new = cursor.recipient_hub.is_none();
        cursor.only_position = position.filter(|_| is_new || cursor.only_position == position);
        let previous_count = if is_new { Some(0) } else { cursor.max_envelope_count };
        cursor.max_envelope_count =
            position.and(previous_count).and_then(|count| count.checked_add(1));
        if is_new {
            self.record_first_envelope(queue, summary);
        }
    }

    /// Most queues have one envelope. Reading it by key takes one block, and a scan one of each run.
    pub fn read_queue(
        &self,
        store: &Store,
        queue: QueueId,
        start: Position,
        limit: usize,
    ) -> Vec<(Position, EnvelopeSummary)> {
        let cursor = self.cursors.get(&queue);
        if cursor.is_some_and(|cursor| cursor.max_envelope_count == Some(0)) {
            debug_assert!(backlog::scan_queue(store, queue, 0, 1).is_empty(), "{queue:?}");
            return Vec::new();
        }
        match cursor.and_then(|cursor| cursor.only_position) {
            Some(position) if position < start => Vec::new(),
            Some(position) => {
                Vec::from_iter(Some(position).zip(backlog::read_summary(store, queue, position)))
            }
            None => backlog::scan_queue(store, queue, start, limit),
        }
    }

    /// Records that a scan from the start of `queue` has found all its envelopes.
    pub fn record_envelope_count(&mut self, queue: QueueId, envelope_count: usize) {
        if let Some(cursor) = self.cursors.get_mut(&queue) {
            cursor.max_envelope_count = envelope_count.try_into().ok();
        }
    }

    pub fn record_deletion(&mut self, queue: QueueId) {
        if let Some(cursor) = self.cursors.get_mut(&queue) {
            cursor.max_envelope_count =
                cursor.max_envelope_count.and_then(|count| count.checked_sub(1));
        }
    }

    fn get_or_create_cursor(&mut self, queue: QueueId) -> &mut Cursor {
        self.cursors.entry(queue).or_insert_with(|| {
            *self.queue_counts.entry(queue.sender_hub_hash).or_default() += 1;
            Cursor::default()
        })
    }

    pub fn remove_queue(&mut self, queue: QueueId) {
        if self.cursors.remove(&queue).is_some() {
            self.queue_counts[&queue.sender_hub_hash] -= 1;
            self.retry_timers.cancel(&queue);
        }
    }

    pub fn record_first_envelope(&mut self, queue: QueueId, summary: &EnvelopeSummary) {
        self.cursors.entry(queue).and_modify(|cursor| {
            (cursor.stored_at, cursor.recipient_hub) =
                (summary.stored_at, Some(summary.recipient_hub))
        });
    }

    pub fn find_oldest_stored_at(&self, queues: impl RangeBounds<QueueId>) -> Option<Timestamp> {
        self.cursors.range(queues).filter_map(|(_, cursor)| cursor.stored_at).min()
    }

    /// Returns whether the recipient of the mailbox `queue` is known, and remembers a positive result.
    pub fn check_recipient(&mut self, queue: QueueId, is_known: impl FnOnce() -> bool) -> bool {
        let Some(cursor) = self.cursors.get_mut(&queue) else { return is_known() };
        cursor.is_recipient_known = cursor.is_recipient_known || is_known();
        cursor.is_recipient_known
    }

    pub fn is_scheduled_below(&self, queue: QueueId, position: Position) -> bool {
        let next_position = self.cursors.get(&queue).and_then(|cursor| cursor.next_position);
        next_position.is_some_and(|next| next <= position)
    }

    /// Returns whether a new envelope would overtake a stored one of the same queue.
    pub fn has_untransmitted(&self, queue: QueueId) -> bool {
        self.cursors.get(&queue).is_some_and(|cursor| cursor.next_position.is_some())
    }

    pub fn was_transmitted(&self, queue: QueueId, position: Position) -> bool {
        self.cursors.get(&queue).is_some_and(|cursor| position < cursor.transmitted_below)
    }

    /// Records that the envelope stored at `position` was transmitted before it was stored.
    pub fn mark_transmitted(&mut self, queue: QueueId, position: Position) {
        if let Some(cursor) = self.cursors.get_mut(&queue) {
            cursor.transmitted_below = cursor.transmitted_below.max(position + 1);
        }
    }

    /// Has the queue transmit from `position` on, or from an earlier position that is still due.
    pub fn schedule_from(&mut self, queue: QueueId, position: Position) {
        if let Some(cursor) = self.cursors.get_mut(&queue) {
            cursor.next_position =
                Some(cursor.next_position.map_or(position, |next| next.min(position)));
            cursor.wake(queue, &mut self.woken);
        }
    }

    /// Has the `queues` transmit their due envelopes, because their destination may be reachable.
    pub fn wake_queues(&mut self, queues: impl RangeBounds<QueueId>) {
        for (queue, cursor) in self.cursors.range_mut(queues) {
            self.retry_timers.cancel(queue);
            cursor.wake(*queue, &mut self.woken);
        }
    }

    pub fn has_credit(&self, link: LinkId, queue: QueueId) -> bool {
        self.exhausted.get(&link).is_none_or(|queues| !queues.contains(&queue))
    }

    pub fn grant_credit(&mut self, link: LinkId, queue: QueueId) {
        if self.exhausted.get_mut(&link).is_some_and(|queues| queues.swap_remove(&queue)) {
            self.wake_queues(queue..=queue);
        }
    }

    /// Applies the answer to an envelope of `queue`. Returns false if the hub must keep the envelope.
    pub fn record_answer(
        &mut self,
        now: Instant,
        link: LinkId,
        queue: QueueId,
        answer: TransferAnswer,
    ) -> bool {
        if matches!(
            answer,
            TransferAnswer::Accepted(Credit::Exhausted)
                | TransferAnswer::Refused(Refusal::InboxFull)
        ) && matches!(queue.destination, Destination::Mailbox(_))
        {
            let queues = self.exhausted.entry(link).or_default();
            queues.extend((queues.len() < MAX_QUEUE_COUNT).then_some(queue));
        }
        let is_kept =
            matches!(answer, TransferAnswer::Refused(refusal) if refusal.is_retried_by_hub());
        if is_kept {
            self.get_or_create_cursor(queue);
            self.delay_queue(now, queue);
        } else if let Some(cursor) = self.cursors.get_mut(&queue)
            && let Some(credit) = &mut cursor.slow_start_credit
        {
            if matches!(answer, TransferAnswer::Accepted(_)) {
                cursor.refusals = Backoff::default();
                *credit = credit.saturating_add(ENVELOPES_PER_ACCEPTANCE);
                // A node limits the stream itself, with `Credit::Exhausted` and `GrantCredit`.
                if matches!(queue.destination, Destination::Mailbox(_)) {
                    cursor.slow_start_credit = None;
                }
            } else {
                *credit = 0;
            }
            cursor.wake(queue, &mut self.woken);
        }
        !is_kept
    }

    /// Stops the queue for a delay that doubles until the receiver takes an envelope, and restarts
    /// its slow start.
    pub fn delay_queue(&mut self, now: Instant, queue: QueueId) {
        let Some(cursor) = self.cursors.get_mut(&queue) else { return };
        cursor.slow_start_credit = Some(0);
        if !self.retry_timers.contains(&queue) {
            self.retry_timers.set(queue, now + cursor.refusals.record_failure(RETRY_DELAYS));
        }
    }

    /// Has the queue continue without a delay, with one envelope per answer.
    pub fn restart_slow_start(&mut self, queue: QueueId) {
        if let Some(cursor) = self.cursors.get_mut(&queue) {
            cursor.slow_start_credit = Some(0);
            cursor.wake(queue, &mut self.woken);
        }
    }

    /// Returns how many envelopes a refused queue may transmit. That is at least one, because the
    /// envelopes that consumed its credit may have been lost with their link.
    pub fn get_slow_start_limit(&self, queue: QueueId) -> Option<usize> {
        Some(self.cursors.get(&queue)?.slow_start_credit?.max(1) as usize)
    }

    pub fn consume_slow_start_credit(&mut self, queue: QueueId, envelope_count: usize) {
        if let Some(Cursor { slow_start_credit: Some(credit), .. }) = self.cursors.get_mut(&queue) {
            *credit = credit.saturating_sub(envelope_count as u32);
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        let mut queues = Vec::from_iter(self.exhausted.swap_remove(&link).unwrap_or_default());
        for lane in Lane::TRANSFER_LANES {
            let mut ready = self.ready.swap_remove(&(link, lane)).unwrap_or_default();
            queues.extend(std::iter::from_fn(|| ready.pop()));
        }
        queues.into_iter().for_each(|queue| self.wake_queues(queue..=queue));
    }

    pub fn wake_due_retries(&mut self, now: Instant) {
        while let Some(queue) = self.retry_timers.pop_due(now) {
            self.wake_queues(queue..=queue);
        }
    }

    pub fn has_woken_queue(&self) -> bool {
        !self.woken.is_empty()
    }

    /// Takes the next woken queue. If it has a due envelope, returns it with its `recipient_hub`.
    pub fn pop_woken(&mut self) -> Option<(QueueId, HubId)> {
        let queue = self.woken.pop_front()?;
        let cursor = self.cursors.get_mut(&queue)?;
        cursor.is_woken = false;
        (cursor.next_position.is_some() && !self.retry_timers.contains(&queue))
            .then_some((queue, cursor.recipient_hub?))
    }

    /// Gives `queue` a turn on `window`, unless it already waits for that link.
    pub fn request_turn(&mut self, now: Timestamp, window: (LinkId, Lane), queue: QueueId) {
        if let Some(cursor) = self.cursors.get_mut(&queue)
            && cursor.ready_on.is_none_or(|(link, _)| link != window.0)
        {
            cursor.ready_on = Some(window);
            let is_recent = cursor.stored_at.is_some_and(|time| now < time + RECENT_QUEUE_AGE);
            self.ready.entry(window).or_default().push(queue, is_recent);
        }
    }

    pub fn list_awaited_windows(&self) -> Vec<(LinkId, Lane)> {
        self.ready.keys().copied().collect()
    }

    /// Returns the queue whose turn it is and where it continues. [`Self::end_turn`] must follow.
    pub fn begin_turn(&mut self, window: (LinkId, Lane)) -> Option<(QueueId, Position)> {
        while let Some(queue) = self.ready.get_mut(&window)?.pop() {
            if let Some(cursor) = self.cursors.get_mut(&queue)
                && cursor.ready_on.take_if(|ready_on| *ready_on == window).is_some()
                && let Some(position) = cursor.next_position
                && !self.retry_timers.contains(&queue)
                && self.has_credit(window.0, queue)
            {
                return Some((queue, position));
            }
        }
        self.ready.swap_remove(&window);
        None
    }

    /// Records where the queue continues, if it has further envelopes.
    pub fn end_turn(&mut self, queue: QueueId, next_position: Option<Position>) {
        self.cursors.entry(queue).and_modify(|cursor| cursor.next_position = next_position);
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.retry_timers.next()
    }
}

impl Cursor {
    fn wake(&mut self, queue: QueueId, woken: &mut VecDeque<QueueId>) {
        if !std::mem::replace(&mut self.is_woken, true) {
            woken.push_back(queue);
        }
    }
}
