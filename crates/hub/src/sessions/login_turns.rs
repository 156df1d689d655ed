//! Paces the logins of idle agents after this hub's start.
//!
//! A node asks for a turn for each batch. Only the hub knows how many nodes are waiting and how busy
//! it is, so it can spread the batches evenly and keep its queues short for the agents with work,
//! which need no turn. journal/restore-path.md has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use zoweave_protocol::Instant;
use zoweave_protocol::collections::HashMap;
use zoweave_runtime::LinkId;

/// A hub that keeps up grants all turns within this time. A longer period would disturb other
/// traffic less, but a node that crashes before its turn is `unconfirmed`.
const TURN_PERIOD: Duration = Duration::from_millis(2500);
/// A batch takes about 15 ms of CPU, so a few batches together use under two cores.
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(8);
/// A hub that has fallen behind grants at most this many turns in one step.
const MAX_BURST_LENGTH: u32 = 16;
/// The interval once [`TURN_PERIOD`] has passed, and the least before.
const MIN_TURN_INTERVAL: Duration = Duration::from_micros(1500);

#[derive(Default)]
pub(super) struct LoginTurns {
    /// The links that wait, oldest first.
    queue: VecDeque<LinkId>,
    /// The remaining batches of each link in `queue`.
    batch_counts: HashMap<LinkId, u32>,
    total_batch_count: u64,
    period_end: Option<Instant>,
    next_turn_at: Instant,
}

impl LoginTurns {
    /// Ignores a second request before the link's turn.
    pub fn add_request(&mut self, link: LinkId, batch_count: u32) {
        self.batch_counts.entry(link).or_insert_with(|| {
            self.queue.push_back(link);
            self.total_batch_count += u64::from(batch_count);
            batch_count
        });
    }

    pub fn remove_link(&mut self, link: LinkId) {
        if let Some(batch_count) = self.batch_counts.swap_remove(&link) {
            self.total_batch_count -= u64::from(batch_count);
            let index = self.queue.iter().position(|queued| *queued == link);
            self.queue.remove(index.expect("a link with a batch count is queued"));
        }
    }

    pub fn next_turn_time(&self) -> Option<Instant> {
        (!self.queue.is_empty()).then_some(self.next_turn_at)
    }

    /// Returns the link whose turn is due at `now`.
    pub fn pop_due(&mut self, now: Instant) -> Option<LinkId> {
        let link = *self.queue.front().filter(|_| self.next_turn_at <= now)?;
        let period_end = *self.period_end.get_or_insert_with(|| {
            self.next_turn_at = now;
            now + TURN_PERIOD
        });
        let batch_count = u32::try_from(self.total_batch_count.max(1)).unwrap_or(u32::MAX);
        let interval = (period_end.duration_since(now) / batch_count)
            .clamp(MIN_TURN_INTERVAL, MAX_TURN_INTERVAL);
        self.next_turn_at =
            self.next_turn_at.max(now - interval * (MAX_BURST_LENGTH - 1)) + interval;
        self.remove_link(link);
        Some(link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time from the first turn to the last, if each link asks again at once.
    fn measure_turns(link_count: u64, batch_count: u32) -> Duration {
        let (mut turns, start) = (LoginTurns::default(), Instant::default() + TURN_PERIOD);
        let mut remaining_counts = vec![batch_count; link_count as usize];
        (0..link_count).for_each(|link| turns.add_request(LinkId(link), batch_count));
        let mut now = start;
        while let Some(time) = turns.next_turn_time() {
            now = now.max(time);
            let link = turns.pop_due(now).unwrap();
            let remaining_count = &mut remaining_counts[link.0 as usize];
            *remaining_count -= 1;
            if *remaining_count > 0 {
                turns.add_request(link, *remaining_count);
            }
        }
        now.duration_since(start)
    }

    #[test]
    fn turns_take_at_most_the_period_unless_they_reach_the_minimum_interval() {
        assert_eq!(measure_turns(2, 2), 3 * MAX_TURN_INTERVAL);
        assert!((TURN_PERIOD * 9 / 10..=TURN_PERIOD).contains(&measure_turns(30, 20)));
        assert_eq!(measure_turns(100, 40), 3999 * MIN_TURN_INTERVAL);
    }

    #[test]
    fn closed_link_gets_no_turn() {
        let mut turns = LoginTurns::default();
        [0, 0, 1].into_iter().for_each(|link| turns.add_request(LinkId(link), u32::MAX));
        turns.remove_link(LinkId(0));
        assert_eq!(turns.pop_due(Instant::default()), Some(LinkId(1)));
        assert_eq!(turns.next_turn_time(), None);
    }
}
