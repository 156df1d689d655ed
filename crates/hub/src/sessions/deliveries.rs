//! The latest deliveries that nodes have reported.
//!
//! A recovery revokes the key of the receipts that are still in transit. With these, the recovered node
//! repeats them. Their loss costs only that, so they are neither stored nor replicated.

use zoweave_protocol::AgentId;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::session_log::{LoggedDelivery, MAX_CLAIM_COUNT};

/// Two generations of at most [`MAX_CLAIM_COUNT`] deliveries together.
#[derive(Default)]
pub(super) struct RecentDeliveries {
    current: HashMap<AgentId, Vec<LoggedDelivery>>,
    previous: HashMap<AgentId, Vec<LoggedDelivery>>,
    current_count: usize,
}

impl RecentDeliveries {
    pub fn add_deliveries(&mut self, agent: AgentId, deliveries: Vec<LoggedDelivery>) {
        for delivery in deliveries {
            if self.current_count == MAX_CLAIM_COUNT / 2 {
                (self.previous, self.current_count) = (std::mem::take(&mut self.current), 0);
            }
            self.current.entry(agent).or_default().push(delivery);
            self.current_count += 1;
        }
    }

    pub fn list_deliveries(&self, agent: AgentId) -> Vec<LoggedDelivery> {
        let lists = [&self.previous, &self.current].map(|generation| generation.get(&agent));
        lists.into_iter().flatten().flatten().copied().collect()
    }
}
