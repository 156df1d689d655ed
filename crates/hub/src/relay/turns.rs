//! The order in which the queues that wait for one window transmit.
//!
//! Their groups take turns in a circular scan of the senders' hubs. The receipts for one hub's
//! senders then return close together, and share frames, wake-ups and syncs at that hub and its nodes.
//! Recent and old queues have a scan each, and alternate, so new mail does not wait for a backlog.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use super::queue::{QueueId, TurnGroup};

#[derive(Default)]
pub(super) struct TurnQueue {
    /// Of the old and the recent queues.
    scans: [Scan; 2],
    last_scan_index: usize,
}

#[derive(Default)]
struct Scan {
    /// No list is empty.
    groups: BTreeMap<TurnGroup, VecDeque<QueueId>>,
    last_group: Option<TurnGroup>,
}

impl TurnQueue {
    pub fn push(&mut self, queue: QueueId, is_recent: bool) {
        self.scans[usize::from(is_recent)].push(queue);
    }

    pub fn pop(&mut self) -> Option<QueueId> {
        self.last_scan_index ^= 1;
        let index = self.last_scan_index;
        self.scans[index].pop().or_else(|| self.scans[index ^ 1].pop())
    }
}

impl Scan {
    fn push(&mut self, queue: QueueId) {
        let create_list = || VecDeque::with_capacity(1);
        self.groups.entry(queue.turn_group()).or_insert_with(create_list).push_back(queue);
    }

    fn pop(&mut self) -> Option<QueueId> {
        let start = self.last_group.map_or(Bound::Unbounded, Bound::Excluded);
        let (&group, _) =
            self.groups.range((start, Bound::Unbounded)).chain(&self.groups).next()?;
        self.last_group = Some(group);
        let queues = self.groups.get_mut(&group)?;
        let queue = queues.pop_front();
        if queues.is_empty() {
            self.groups.remove(&group);
        }
        queue
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::wire::relay::StreamId;
    use zoweave_protocol::{AgentId, EnvelopeKind, HubId};

    use super::super::queue::Destination;
    use super::*;

    fn build_queue([hub, recipient, sender]: [u8; 3]) -> QueueId {
        let [recipient, sender] = [recipient, sender].map(|byte| AgentId([byte; 32]));
        let (sender_hub, recipient_hub) = (HubId([hub; 32]), HubId::MIN);
        let stream = StreamId { sender, sender_hub, recipient, recipient_hub, queue_tag: 0 };
        QueueId::new(Destination::Mailbox(recipient), stream, EnvelopeKind::Message)
    }

    #[test]
    fn recent_queue_waits_for_at_most_one_old_queue() {
        let (mut turns, recent) = (TurnQueue::default(), build_queue([9, 9, 9]));
        (1..9).for_each(|recipient| turns.push(build_queue([1, recipient, 1]), false));
        turns.push(recent, true);
        assert!([turns.pop(), turns.pop()].contains(&Some(recent)));
    }

    #[test]
    fn each_group_has_one_turn_per_scan_of_the_sender_hubs() {
        let mut turns = TurnQueue::default();
        for ids in [[1, 1, 1], [2, 1, 2], [1, 1, 3], [1, 2, 4], [2, 2, 5]] {
            turns.push(build_queue(ids), false);
        }
        let expected = [[1, 1, 1], [1, 2, 4], [2, 1, 2], [2, 2, 5], [1, 1, 3]].map(build_queue);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| turns.pop())), expected);
    }
}
