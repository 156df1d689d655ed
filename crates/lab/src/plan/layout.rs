//! Assigns the hubs and nodes to hosts, and the hosts to areas and regions.
//!
//! The dedicated hosts of `[placement]` have the lowest indexes, and the others share the remaining
//! processes. A run on one host has a layout too, with one shared host for each remaining hub, so
//! that its areas, regions and selectors have a meaning.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::NodeLayout;
use crate::scenario::{Scenario, ScenarioError};

/// The options of a run that divide the processes among hosts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub host_count: u32,
    pub nodes: NodePlacement,
}

/// Where the nodes without a dedicated host run.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum NodePlacement {
    /// On the home hub's host.
    #[default]
    WithHub,
    /// On the shared host after the home hub's, so that a hub and its nodes fail separately.
    NextHost,
    /// On all shared hosts in turn.
    Spread,
}

#[derive(Debug, Clone)]
pub struct Layout {
    pub hosts: Vec<HostLayout>,
    pub(super) hub_hosts: Vec<u32>,
    /// Of the original nodes.
    pub(super) node_hosts: Vec<u32>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HostLayout {
    /// An index into the `areas` of `[network]`, which repeat.
    pub area_index: u32,
    /// Absent if the scenario has no `[network]`.
    pub region: Option<String>,
    pub hubs: Vec<u32>,
    pub node_count: u32,
    /// The agents of its nodes.
    pub agent_count: u32,
}

impl Placement {
    pub const SINGLE_HOST: Self = Self { host_count: 1, nodes: NodePlacement::WithHub };
}

impl Layout {
    pub(super) fn new(
        scenario: &Scenario,
        placement: Placement,
        nodes: &[NodeLayout],
    ) -> Result<Self, ScenarioError> {
        let mut hosts = Vec::new();
        let (mut dedicated_hubs, mut dedicated_nodes) = (BTreeMap::new(), BTreeMap::new());
        for table in &scenario.placement.dedicated {
            let first_host = hosts.len() as u32;
            for region in &table.regions {
                hosts.push(HostLayout::for_region(scenario, region)?);
            }
            let cycle_hosts = || (first_host..hosts.len() as u32).cycle();
            dedicated_hubs.extend(table.hubs.iter().copied().zip(cycle_hosts()));
            let listed_nodes =
                (0..).zip(nodes).filter(|(_, node)| table.nodes_of_hubs.contains(&node.hub));
            dedicated_nodes.extend(listed_nodes.map(|(index, _)| index).zip(cycle_hosts()));
        }
        let dedicated_count = hosts.len() as u32;
        let shared_count = match placement.host_count {
            1 => (scenario.topology.hubs - dedicated_hubs.len() as u32).max(1),
            host_count if host_count > dedicated_count => host_count - dedicated_count,
            host_count => {
                let problem = format!(
                    "needs {dedicated_count} dedicated hosts and a shared one, but the run has {host_count} hosts"
                );
                return Err(ScenarioError::new("[placement]", problem));
            }
        };
        hosts.extend((0..shared_count).map(|index| HostLayout::for_shared_index(scenario, index)));

        let get_shared_host = |index: u32| dedicated_count + index % shared_count;
        let mut shared_hosts = (0..).map(get_shared_host);
        let hub_hosts =
            Vec::from_iter((0..scenario.topology.hubs).filter_map(|hub| {
                dedicated_hubs.get(&hub).copied().or_else(|| shared_hosts.next())
            }));
        let node_hosts = Vec::from_iter((0..).zip(nodes).map(|(index, node): (u32, _)| {
            let hub_host = hub_hosts[node.hub as usize];
            dedicated_nodes.get(&index).copied().unwrap_or(match placement.nodes {
                NodePlacement::WithHub => hub_host,
                NodePlacement::NextHost => {
                    get_shared_host((hub_host + 1).saturating_sub(dedicated_count))
                }
                NodePlacement::Spread => get_shared_host(index),
            })
        }));
        for (hub, &host) in (0..).zip(&hub_hosts) {
            hosts[host as usize].hubs.push(hub);
        }
        for (node, &host) in nodes.iter().zip(&node_hosts) {
            hosts[host as usize].node_count += 1;
            hosts[host as usize].agent_count += node.agents.len() as u32;
        }
        Ok(Self { hosts, hub_hosts, node_hosts })
    }

    pub fn get_hub_host(&self, hub: u32) -> &HostLayout {
        &self.hosts[self.hub_hosts[hub as usize] as usize]
    }
}

impl HostLayout {
    fn for_region(scenario: &Scenario, region: &str) -> Result<Self, ScenarioError> {
        let region_count = scenario.placement.regions_per_area.map_or(1, u32::from);
        let indexes = 0..scenario.areas.count().saturating_mul(region_count);
        let mut hosts = indexes.map(|index| Self::for_shared_index(scenario, index));
        hosts.find(|host| host.is_in_region(region)).ok_or_else(|| {
            let problem = format!("[network] and regions_per_area define no region {region:?}");
            ScenarioError::new("[placement]", problem)
        })
    }

    /// The shared hosts take the areas in turn, and those of one area its regions.
    fn for_shared_index(scenario: &Scenario, index: u32) -> Self {
        let format_region =
            |area| scenario.placement.format_region(area, index / scenario.areas.count());
        let region = scenario.areas.get_name(index).map(format_region);
        Self { area_index: index, region, ..Self::default() }
    }

    pub fn is_in_region(&self, region: &str) -> bool {
        self.region.as_deref().is_some_and(|own| own.eq_ignore_ascii_case(region))
    }
}
