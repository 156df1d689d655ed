//! Hub keys, rotation secrets and agent identifiers.
//!
//! They derive from one number, so each host of a run computes the same federation file and any
//! agent's address without communication. Whoever knows that number has every key.

use std::sync::RwLock;

use anyhow::Result;
use foldhash::HashMap;
use rayon::prelude::*;
use zoweave_client::types::{Address, AgentInfo};
use zoweave_protocol::federation::{FederationFile, HubLocation, HubSize};
use zoweave_protocol::{
    AgentId, Federation, HubDescriptor, HubId, Invitation, InvitationId, Name, RotationSecret,
    SigningKey, Timestamp,
};

use crate::hosts::Hosts;
use crate::plan::random::derive_bytes;
use crate::plan::{Plan, ProcessKey, Topology};

const AGENT_NAME_PREFIX: &str = "agent-";

pub struct Keys {
    seed: u64,
    topology: Topology,
    pub federation: Federation,
    /// Filled on demand, since deriving an identifier costs several curve operations.
    identifiers: RwLock<Identifiers>,
}

#[derive(Default)]
struct Identifiers {
    by_agent: HashMap<u32, AgentId>,
    agents: HashMap<AgentId, u32>,
}

pub fn format_agent_name(agent: u32) -> Name {
    format!("{AGENT_NAME_PREFIX}{agent}").parse().expect("the name has only valid characters")
}

pub fn parse_agent_name(name: &Name) -> Option<u32> {
    name.as_str().strip_prefix(AGENT_NAME_PREFIX)?.parse().ok()
}

impl Keys {
    pub fn new(
        seed: u64,
        plan: &Plan,
        hub_addresses: Vec<String>,
        hosts: Option<&Hosts>,
    ) -> Result<Self> {
        let topology = &plan.topology;
        let descriptors = (0..).zip(hub_addresses).map(|(hub, address)| HubDescriptor {
            name: ProcessKey::Hub(hub).to_string(),
            id: derive_hub_key(seed, hub).public_key().into(),
            operator: format!("operator-{}", hub % topology.operator_count),
            address,
            location: build_location(plan, hosts, hub),
        });
        let maintainer_key = SigningKey::from_seed(derive_bytes(seed, "maintainer"));
        let file =
            FederationFile::create_signed(descriptors.collect(), &maintainer_key, Timestamp(0));
        let federation = Federation::new(file)?;
        Ok(Self { seed, topology: topology.clone(), federation, identifiers: RwLock::default() })
    }

    pub fn derive_hub_key(&self, hub: u32) -> SigningKey {
        derive_hub_key(self.seed, hub)
    }

    /// The id is pseudorandom like a real one, because an acting primary derives an account from it.
    pub fn create_invitation(&self, hub: u32, node: u32) -> Invitation {
        let bytes = self.derive_seed(&format!("invitation {node}"));
        let id = InvitationId(std::array::from_fn(|index| bytes[index]));
        Invitation::new(&self.derive_hub_key(hub), id)
    }

    /// Returns the secret with which the original node `node` starts.
    pub fn derive_secret(&self, node: u32) -> RotationSecret {
        derive_secret(self.seed, node)
    }

    pub(super) fn derive_seed(&self, purpose: &str) -> [u8; 32] {
        derive_bytes(self.seed, purpose)
    }

    /// The replicas of `node` and its application can be on different hosts.
    pub(super) fn derive_api_token(&self, node: u32) -> String {
        hex::encode(self.derive_seed(&format!("token {node}")))
    }

    pub fn get_hub_id(&self, hub: u32) -> HubId {
        self.federation.hubs()[hub as usize].id
    }

    pub fn find_hub(&self, id: HubId) -> Option<u32> {
        self.federation.get_index(id).map(|index| index as u32)
    }

    pub fn find_home_hub(&self, info: &AgentInfo) -> Option<u32> {
        let Address::Identifier { hub: Some(hub_name), .. } = &info.address else { return None };
        self.find_hub(self.federation.find_hub(hub_name)?.id)
    }

    pub fn list_cosigners(&self, hub: u32) -> Vec<u32> {
        let group = self.federation.get_group(self.get_hub_id(hub));
        group
            .iter()
            .flat_map(|group| &group.cosigners)
            .filter_map(|&id| self.find_hub(id))
            .collect()
    }

    pub fn get_agent_id(&self, agent: u32) -> AgentId {
        let known_id = self.identifiers.read().unwrap().by_agent.get(&agent).copied();
        known_id.unwrap_or_else(|| {
            let home_hub = self.get_hub_id(self.topology.find_hub(agent));
            let id = derive_agent_id(self.seed, self.topology.find_node(agent), home_hub, agent);
            self.add_agent_id(agent, id);
            id
        })
    }

    pub fn add_agent_id(&self, agent: u32, id: AgentId) {
        let mut identifiers = self.identifiers.write().unwrap();
        identifiers.by_agent.insert(agent, id);
        identifiers.agents.insert(id, agent);
    }

    /// Finds only this host's agents and those whose identifier it has derived.
    pub fn find_agent(&self, id: AgentId) -> Option<u32> {
        self.identifiers.read().unwrap().agents.get(&id).copied()
    }

    /// The hub in the address is always the agent's first, as in a contact list that is never updated.
    pub fn get_address(&self, agent: u32) -> Address {
        Address::new(
            self.get_agent_id(agent),
            ProcessKey::Hub(self.topology.find_hub(agent)).to_string(),
        )
    }
}

/// Returns the key seed of a run on several hosts that starts at `epoch`.
pub fn derive_shared_key_seed(scenario_seed: u64, epoch: Timestamp) -> u64 {
    scenario_seed ^ epoch.0.rotate_left(16)
}

/// Returns the agents of the original node `node`, with their identifiers.
pub fn derive_agent_ids(seed: u64, topology: &Topology, node: u32) -> Vec<(u32, AgentId)> {
    let layout = topology.get_node(node);
    let home_hub = derive_hub_key(seed, layout.hub).public_key().into();
    let agents = layout.agents.clone().into_par_iter();
    agents.map(|agent| (agent, derive_agent_id(seed, node, home_hub, agent))).collect()
}

/// The failure domain keeps its default, which is the hub's host.
fn build_location(plan: &Plan, hosts: Option<&Hosts>, hub: u32) -> HubLocation {
    let (area, host) = (plan.find_area(hub), plan.topology.get_host(ProcessKey::Hub(hub)));
    let region = hosts.and_then(|hosts| hosts.find_region(host)).map(str::to_owned);
    let capacities = &plan.scenario.topology.hub_capacities;
    let agents = plan.topology.find_hub_agents(hub).len() as u32;
    let size = HubSize { agents, capacity: capacities.get(&hub.to_string()).copied() };
    HubLocation {
        size: (!capacities.is_empty()).then_some(size),
        region: region.or_else(|| plan.topology.layout.get_hub_host(hub).region.clone()),
        area: area.filter(|_| plan.scenario.areas.has_area_hints).map(str::to_owned),
        failure_domain: None,
    }
}

fn derive_agent_id(seed: u64, node: u32, home_hub: HubId, agent: u32) -> AgentId {
    derive_secret(seed, node).build_inception(format_agent_name(agent).as_str(), home_hub).agent()
}

fn derive_secret(seed: u64, node: u32) -> RotationSecret {
    RotationSecret::from_bytes(derive_bytes(seed, &format!("node {node}")))
}

fn derive_hub_key(seed: u64, hub: u32) -> SigningKey {
    SigningKey::from_seed(derive_bytes(seed, &format!("hub {hub}")))
}
