//! Tracks how far each non-empty queue has been transmitted, and whose turn it is on each link.

use std::collections::{BTreeMap, VecDeque};

use zoweave_protocol::Instant;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_runtime::{LinkId, Timers};

use super::backlog::Position;
use super::queue::{Destination, QueueId};

#[derive(Default)]
pub(super) struct Scheduler {
    cursors: BTreeMap<QueueId, Cursor>,
    /// Queues that may have become able to transmit in this step.
    woken: HashSet<QueueId>,
    /// For each link, the queues with untransmitted envelopes, in round-robin order.
    ready: HashMap<LinkId, VecDeque<QueueId>>,
    /// Queues whose receiver refused an envelope for now, and when to try again.
    paused: Timers<QueueId>,
}

#[derive(Default)]
struct Cursor {
    /// Where to continue, or `None` if every stored envelope awaits an acknowledgement.
    next_position: Option<Position>,
    /// Envelopes below this position may have been transmitted by this process. It never decreases.
    transmitted_below: Position,
    /// The link in whose `ready` list the queue is.
    ready_on: Option<LinkId>,
    /// A pause has timed out. The receiver probably still refuses, so one envelope asks it.
    is_probing: bool,
}

impl Scheduler {
    pub fn is_empty(&self) -> bool {
        self.cursors.is_empty()
    }

    pub fn contains_queue(&self, queue: QueueId) -> bool {
        self.cursors.contains_key(&queue)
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
        let cursor = self.cursors.entry(queue).or_default();
        cursor.transmitted_below = cursor.transmitted_below.max(position + 1);
    }

    /// Has the queue transmit from `position` on, or from an earlier position that is still due.
    pub fn schedule_from(&mut self, queue: QueueId, position: Position) {
        let next_position = &mut self.cursors.entry(queue).or_default().next_position;
        *next_position = Some(next_position.map_or(position, |next| next.min(position)));
        self.woken.insert(queue);
    }

    /// Has all queues of a destination that became reachable transmit their due envelopes.
    pub fn wake_destination(&mut self, destination: Destination) {
        for (queue, cursor) in self.cursors.range_mut(destination.queue_range()) {
            cursor.is_probing = false;
            self.paused.cancel(queue);
            self.woken.insert(*queue);
        }
    }

    pub fn wake_all(&mut self) {
        self.woken.extend(self.cursors.keys());
    }

    pub fn pause_queue(&mut self, queue: QueueId, until: Instant) {
        self.paused.set(queue, until);
    }

    pub fn is_probing(&self, queue: QueueId) -> bool {
        self.cursors.get(&queue).is_some_and(|cursor| cursor.is_probing)
    }

    /// Records that the queue's receiver has taken an envelope.
    pub fn end_probe(&mut self, queue: QueueId) {
        if self.cursors.get_mut(&queue).is_some_and(|cursor| std::mem::take(&mut cursor.is_probing))
        {
            self.woken.insert(queue);
        }
    }

    pub fn remove_queue(&mut self, queue: QueueId) {
        self.cursors.remove(&queue);
        self.paused.cancel(&queue);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.woken.extend(self.ready.swap_remove(&link).into_iter().flatten());
    }

    /// Gives each woken queue a turn on the link that `find_link` returns for its destination.
    pub fn assign_links(
        &mut self,
        now: Instant,
        mut find_link: impl FnMut(Destination) -> Option<LinkId>,
    ) {
        while let Some(queue) = self.paused.pop_due(now) {
            self.cursors.entry(queue).and_modify(|cursor| cursor.is_probing = true);
            self.woken.insert(queue);
        }
        for queue in self.woken.drain(..) {
            if let Some(cursor) = self.cursors.get_mut(&queue)
                && cursor.next_position.is_some()
                && !self.paused.contains(&queue)
                && let Some(link) = find_link(queue.destination)
                && cursor.ready_on.replace(link) != Some(link)
            {
                self.ready.entry(link).or_default().push_back(queue);
            }
        }
    }

    /// Returns whether a stored envelope waits for capacity in the window of `link`.
    pub fn has_ready_queue(&self, link: LinkId) -> bool {
        self.ready.get(&link).is_some_and(|queues| !queues.is_empty())
    }

    pub fn list_ready_links(&self) -> Vec<LinkId> {
        self.ready.keys().copied().collect()
    }

    /// Returns the queue whose turn it is and where it continues. [`Self::end_turn`] must follow.
    pub fn begin_turn(&mut self, link: LinkId) -> Option<(QueueId, Position)> {
        while let Some(queue) = self.ready.get_mut(&link)?.pop_front() {
            if let Some(cursor) = self.cursors.get_mut(&queue)
                && cursor.ready_on.take_if(|ready_on| *ready_on == link).is_some()
                && let Some(position) = cursor.next_position
                && !self.paused.contains(&queue)
            {
                return Some((queue, position));
            }
        }
        self.ready.swap_remove(&link);
        None
    }

    /// Records that the queue was transmitted up to but excluding `end`.
    pub fn end_turn(&mut self, link: LinkId, queue: QueueId, end: Position, has_more: bool) {
        let Some(cursor) = self.cursors.get_mut(&queue) else { return };
        cursor.transmitted_below = cursor.transmitted_below.max(end);
        cursor.next_position = has_more.then_some(end);
        if has_more && !cursor.is_probing {
            cursor.ready_on = Some(link);
            self.ready.entry(link).or_default().push_back(queue);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.paused.next()
    }
}
