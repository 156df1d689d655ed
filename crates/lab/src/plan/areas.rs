//! Where the processes are in the scenario's `[network]`.

use std::time::Duration;

use super::{Plan, ProcessKey};

impl Plan {
    /// Absent if the scenario has no `[network]`.
    pub fn find_area(&self, hub: u32) -> Option<&str> {
        self.scenario.areas.get_name(self.get_area_index(hub))
    }

    /// Returns the round trip that `[network]` states for two hubs.
    pub fn get_round_trip(&self, hub: u32, other_hub: u32) -> Duration {
        if hub == other_hub {
            return Duration::ZERO;
        }
        let [left, right] = [hub, other_hub].map(|hub| self.get_area_index(hub));
        self.scenario.areas.get_round_trip(left, right)
    }

    /// Returns the round trip that the lab adds to a link. A node is beside its first home hub.
    /// Between several hosts, the real network has the delays.
    pub fn get_added_round_trip(&self, client: ProcessKey, hub: u32) -> Duration {
        match client {
            _ if self.topology.placement.host_count > 1 => Duration::ZERO,
            ProcessKey::Hub(client) => self.get_round_trip(client, hub),
            ProcessKey::Node(node) => self.get_round_trip(self.topology.get_node(node).hub, hub),
        }
    }

    fn get_area_index(&self, hub: u32) -> u32 {
        self.topology.layout.get_hub_host(hub).area_index
    }
}
