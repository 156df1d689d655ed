//! The `[placement]` table of a scenario file: the regions, and the hosts that run only certain processes.

use std::num::NonZeroU32;

use serde::Deserialize;

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementSection {
    /// Area `a` then has the regions `a1`, `a2` and so on. By default it is one region with its own name.
    pub regions_per_area: Option<NonZeroU32>,
    pub dedicated: Vec<DedicatedHosts>,
}

/// Hosts that take the listed processes in turn, and no others.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DedicatedHosts {
    /// One entry for each host.
    pub regions: Vec<String>,
    #[serde(default)]
    pub hubs: Vec<u32>,
    #[serde(default)]
    pub nodes_of_hubs: Vec<u32>,
}

impl PlacementSection {
    /// Indexes past the area's last region repeat its regions.
    pub fn format_region(&self, area: &str, index: u32) -> String {
        match self.regions_per_area {
            Some(count) => format!("{area}{}", index % count + 1),
            None => area.to_owned(),
        }
    }
}
