//! The lanes of a link, and the rule that assigns envelopes to them.

use std::ops::{Index, IndexMut};

use crate::collections::HashMap;
use crate::{AgentId, EnvelopeKey, EnvelopeKind};

/// A smaller envelope takes at most 5 ms on a link of 100 Mbit/s.
pub const MIN_BACKGROUND_BYTES: usize = 64 << 10;

/// Each lane is FIFO. A frame may overtake those of later lanes, never those of earlier lanes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Bulk,
    /// Large envelopes, and those that must stay behind them.
    Background,
}

impl Lane {
    /// The lanes that carry envelopes. Each has its own window.
    pub const TRANSFER_LANES: [Self; 2] = [Self::Bulk, Self::Background];
}

/// One value for each lane.
#[derive(Debug, Clone, Copy, Default)]
pub struct PerLane<T>(pub [T; 3]);

impl<T> Index<Lane> for PerLane<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        &self.0[lane as usize]
    }
}

impl<T> IndexMut<Lane> for PerLane<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        &mut self.0[lane as usize]
    }
}

/// The sender, the recipient and the kind of an envelope.
type Flow = (AgentId, AgentId, EnvelopeKind);

/// Lets small envelopes overtake large ones, but keeps each flow in order. So a message does not
/// arrive before its predecessor.
///
/// Within a step, the caller must send its bulk transfers before its background transfers.
#[derive(Default)]
pub struct LaneSelector {
    /// By tag, the unanswered background transfers.
    flows: HashMap<u64, Flow>,
    latest_tags: HashMap<Flow, u64>,
}

impl LaneSelector {
    pub fn select_lane(&self, key: EnvelopeKey, size_bytes: usize) -> Lane {
        if size_bytes >= MIN_BACKGROUND_BYTES || self.latest_tags.contains_key(&get_flow(key)) {
            Lane::Background
        } else {
            Lane::Bulk
        }
    }

    pub fn record_transfer(&mut self, tag: u64, key: EnvelopeKey, lane: Lane) {
        if lane == Lane::Background {
            self.flows.insert(tag, get_flow(key));
            self.latest_tags.insert(get_flow(key), tag);
        }
    }

    /// An answer shows that the transfer has arrived, and so have all earlier ones of its lane.
    pub fn record_answer(&mut self, tag: u64) {
        if let Some(flow) = self.flows.swap_remove(&tag)
            && self.latest_tags.get(&flow) == Some(&tag)
        {
            self.latest_tags.swap_remove(&flow);
        }
    }
}

fn get_flow(key: EnvelopeKey) -> Flow {
    (key.sender, key.recipient, key.kind)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MessageId;

    #[test]
    fn flow_stays_on_the_background_lane_until_its_latest_transfer_is_answered() {
        let (sender, recipient, kind) = (AgentId::MIN, AgentId::MAX, EnvelopeKind::Message);
        let key = EnvelopeKey { sender, recipient, message_id: MessageId::MIN, kind };
        let mut selector = LaneSelector::default();
        for (tag, size_bytes) in [(1, MIN_BACKGROUND_BYTES), (2, 1)] {
            assert_eq!(selector.select_lane(key, size_bytes), Lane::Background);
            selector.record_transfer(tag, key, Lane::Background);
        }
        let receipt = EnvelopeKey { kind: EnvelopeKind::Receipt, ..key };
        assert_eq!(selector.select_lane(receipt, 1), Lane::Bulk);
        for (tag, expected) in [(1, Lane::Background), (2, Lane::Bulk)] {
            selector.record_answer(tag);
            assert_eq!(selector.select_lane(key, MIN_BACKGROUND_BYTES - 1), expected);
        }
    }
}
