//! Unverified events from the broadcast that wait for the hub's catch-up.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::{AgentId, KeyEvent};

/// One rotation of each agent of the largest hub, in about 60 MiB.
const MAX_EVENT_COUNT: usize = 131_072;

#[derive(Default)]
pub(super) struct DeferredEvents {
    events: HashMap<AgentId, Vec<KeyEvent>>,
    event_count: usize,
}

impl DeferredEvents {
    /// Returns false at the limit.
    pub fn try_insert(&mut self, event: &KeyEvent) -> bool {
        let has_capacity = self.event_count < MAX_EVENT_COUNT;
        if has_capacity {
            self.events.entry(event.agent()).or_default().push(event.clone());
            self.event_count += 1;
        }
        has_capacity
    }

    pub fn take_for_agents(&mut self, agents: &[AgentId]) -> Vec<KeyEvent> {
        let events: Vec<_> =
            agents.iter().filter_map(|agent| self.events.swap_remove(agent)).flatten().collect();
        self.event_count -= events.len();
        events
    }

    pub fn take_all(&mut self) -> Vec<KeyEvent> {
        std::mem::take(self).events.into_values().flatten().collect()
    }
}
