//! When a hub offers the ids of new bulletins to the hubs that have it as their neighbor.
//!
//! Offers are nearly always redundant, and each one wakes its receiver. So a hub hears promptly only
//! from its most distant neighbors. The others offer no more often than they send keepalives, unless
//! they had to fetch a bulletin, which shows that its tree has failed.

use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::bulletin::BulletinId;

/// Lets the spanning tree deliver a bulletin before neighbors learn of it and fetch a second copy.
const DISTANT_DELAY: Duration = Duration::from_millis(30);
/// The least time between two offers to a distant hub, which hears from four such neighbors.
const DISTANT_INTERVAL: Duration = Duration::from_millis(500);
const NEAR_DELAY: Duration = Duration::from_secs(5);
const NEAR_DELAY_AFTER_FETCH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum NeighborClass {
    Distant,
    Near,
}

#[derive(Default)]
pub(super) struct OfferQueues {
    distant: OfferQueue,
    near: OfferQueue,
}

#[derive(Default)]
struct OfferQueue {
    ids: Vec<BulletinId>,
    /// When `ids` are due, or when the previous ones were.
    due_at: Instant,
}

impl OfferQueues {
    pub fn push(&mut self, id: BulletinId, was_fetched: bool, now: Instant) {
        self.distant.push(id, (now + DISTANT_DELAY).max(self.distant.due_at + DISTANT_INTERVAL));
        self.near.push(id, now + if was_fetched { NEAR_DELAY_AFTER_FETCH } else { NEAR_DELAY });
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<(NeighborClass, Vec<BulletinId>)> {
        [(NeighborClass::Distant, &mut self.distant), (NeighborClass::Near, &mut self.near)]
            .into_iter()
            .find(|(_, queue)| queue.next_timeout().is_some_and(|due_at| due_at <= now))
            .map(|(neighbor_class, queue)| (neighbor_class, std::mem::take(&mut queue.ids)))
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        [&self.distant, &self.near].into_iter().filter_map(OfferQueue::next_timeout).min()
    }
}

impl OfferQueue {
    fn push(&mut self, id: BulletinId, due_at: Instant) {
        if self.ids.is_empty() || due_at < self.due_at {
            self.due_at = due_at;
        }
        self.ids.push(id);
    }

    fn next_timeout(&self) -> Option<Instant> {
        (!self.ids.is_empty()).then_some(self.due_at)
    }
}
