//! Numbers the hubs, nodes and agents.
//!
//! An *instance* is one node's copy of an agent. Instance `i` is agent `i` on its original node.
//! The instances of clones follow the last agent.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use zoweave_launcher::Role;

use super::{HostLayout, Layout, Placement};
use crate::scenario::{Scenario, ScenarioError, TopologySection};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessKey {
    Hub(u32),
    Node(u32),
}

/// One of the processes of a node with replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplicaKey {
    pub node: u32,
    pub index: u32,
}

#[derive(Debug, Clone)]
pub struct Topology {
    pub hub_count: u32,
    pub operator_count: u32,
    pub agent_count: u32,
    pub replicas_per_node: u32,
    pub placement: Placement,
    pub layout: Layout,
    /// Ordered by hub, followed by the clones.
    pub nodes: Vec<NodeLayout>,
}

#[derive(Debug, Clone)]
pub struct NodeLayout {
    pub hub: u32,
    pub agents: Range<u32>,
    pub instances: Range<u32>,
    /// The node whose backup a clone starts from.
    pub clone_of: Option<u32>,
}

impl Topology {
    pub fn new(scenario: &Scenario, placement: Placement) -> Result<Self, ScenarioError> {
        let section = &scenario.topology;
        let mut nodes = Vec::new();
        let mut next_agent = 0;
        for (hub, agent_count) in (0..).zip(compute_hub_sizes(section)) {
            let hub_end = next_agent + agent_count;
            while next_agent < hub_end {
                let agents =
                    next_agent..hub_end.min(next_agent.saturating_add(section.agents_per_node));
                next_agent = agents.end;
                nodes.push(NodeLayout { hub, instances: agents.clone(), agents, clone_of: None });
            }
        }
        Ok(Self {
            hub_count: section.hubs,
            operator_count: section.operators.unwrap_or(section.hubs),
            agent_count: section.agents,
            replicas_per_node: section.replicas_per_node,
            placement,
            layout: Layout::new(scenario, placement, &nodes)?,
            nodes,
        })
    }

    /// Returns the index of the new node.
    pub fn add_clone(&mut self, original: u32) -> u32 {
        let first_instance = self.nodes.last().map_or(0, |node| node.instances.end);
        let NodeLayout { hub, agents, .. } = self.get_node(original).clone();
        let instances = first_instance..first_instance + agents.len() as u32;
        self.nodes.push(NodeLayout { hub, agents, instances, clone_of: Some(original) });
        self.nodes.len() as u32 - 1
    }

    pub fn get_node(&self, node: u32) -> &NodeLayout {
        &self.nodes[node as usize]
    }

    /// Returns the node of an instance, or the original node of an agent.
    pub fn find_node(&self, instance: u32) -> u32 {
        self.nodes.partition_point(|node| node.instances.end <= instance) as u32
    }

    pub fn find_agent(&self, instance: u32) -> u32 {
        if instance < self.agent_count {
            return instance;
        }
        let node = self.get_node(self.find_node(instance));
        node.agents.start + (instance - node.instances.start)
    }

    /// Returns the hub on which the instance's agent was created.
    pub fn find_hub(&self, instance: u32) -> u32 {
        self.get_node(self.find_node(instance)).hub
    }

    /// Returns the agents that are created on the hub.
    pub fn find_hub_agents(&self, hub: u32) -> Range<u32> {
        let find_first_agent = |hub: u32| {
            let index =
                self.nodes.partition_point(|node| node.clone_of.is_none() && node.hub < hub);
            self.nodes.get(index).map_or(self.agent_count, |node| node.instances.start)
        };
        find_first_agent(hub)..find_first_agent(hub + 1)
    }

    pub fn get_instance(&self, node: u32, agent: u32) -> u32 {
        let node = self.get_node(node);
        node.instances.start + (agent - node.agents.start)
    }

    /// Of a node with replicas, it returns the host of the application.
    pub fn get_host(&self, process: ProcessKey) -> u32 {
        if self.placement.host_count == 1 { 0 } else { self.get_layout_host(process) }
    }

    /// Differs from [`Self::get_host`] only in a run on one host.
    pub fn get_layout_host(&self, process: ProcessKey) -> u32 {
        match process {
            ProcessKey::Hub(hub) => self.layout.hub_hosts[hub as usize],
            ProcessKey::Node(node) => {
                self.layout.node_hosts[self.get_node(node).clone_of.unwrap_or(node) as usize]
            }
        }
    }

    /// Returns none for a run on one host.
    pub fn list_real_hosts(&self) -> &[HostLayout] {
        if self.placement.host_count == 1 { &[] } else { &self.layout.hosts }
    }

    pub fn has_replicas(&self) -> bool {
        self.replicas_per_node > 1
    }

    /// Lists none if each node is one process.
    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaKey> {
        let nodes = (0..self.nodes.len() as u32).filter(|_| self.has_replicas());
        nodes.flat_map(|node| {
            (0..self.replicas_per_node).map(move |index| ReplicaKey { node, index })
        })
    }

    /// The replicas run on the hosts after the application's, so that each of them fails separately.
    pub fn get_replica_host(&self, ReplicaKey { node, index }: ReplicaKey) -> u32 {
        (self.get_host(ProcessKey::Node(node)) + 1 + index) % self.placement.host_count
    }

    pub fn find_agent_host(&self, agent: u32) -> u32 {
        self.get_host(ProcessKey::Node(self.find_node(agent)))
    }

    pub fn list_processes(&self, host: u32) -> impl Iterator<Item = ProcessKey> {
        let nodes = (0..self.nodes.len() as u32).map(ProcessKey::Node);
        let processes = (0..self.hub_count).map(ProcessKey::Hub).chain(nodes);
        processes.filter(move |&process| self.get_host(process) == host)
    }
}

impl ProcessKey {
    pub fn index(self) -> u32 {
        let (Self::Hub(index) | Self::Node(index)) = self;
        index
    }

    pub fn kind(self) -> &'static str {
        self.role().as_str()
    }

    pub fn role(self) -> Role {
        match self {
            Self::Hub(_) => Role::Hub,
            Self::Node(_) => Role::Node,
        }
    }
}

impl std::fmt::Display for ProcessKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}-{}", self.kind(), self.index())
    }
}

fn compute_hub_sizes(section: &TopologySection) -> Vec<u32> {
    let get_exact_size = |hub: u32| section.hub_agents.get(&hub.to_string()).copied();
    let get_weight = |hub: u32| f64::from(hub + 1).powf(-section.hub_size_exponent);
    let shared_count = section.agents - section.hub_agents.values().sum::<u32>();
    let total_weight: f64 =
        (0..section.hubs).filter(|&hub| get_exact_size(hub).is_none()).map(get_weight).sum();
    // Rounding the cumulative share keeps the total exact.
    let (mut cumulative_weight, mut assigned_count) = (0.0, 0);
    let mut take_share = |hub: u32| {
        cumulative_weight += get_weight(hub);
        let total = (f64::from(shared_count) * cumulative_weight / total_weight).round() as u32;
        total - std::mem::replace(&mut assigned_count, total)
    };
    (0..section.hubs).map(|hub| get_exact_size(hub).unwrap_or_else(|| take_share(hub))).collect()
}
