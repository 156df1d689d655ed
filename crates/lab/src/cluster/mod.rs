//! This host's hub and node processes, their files, and the network between them.

mod addresses;
mod backup;
mod configuration;
mod files;
mod keys;
mod network;
mod process;
mod proxy;
mod resources;
mod slowdown;
mod timer;
mod usage;
mod workspace;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};

use self::addresses::LoopbackAddresses;
pub use self::configuration::read_secrets;
use self::configuration::{Configurator, FEDERATION_FILE};
pub use self::keys::{
    Keys, derive_agent_ids, derive_shared_key_seed, format_agent_name, parse_agent_name,
};
pub use self::network::Network;
pub use self::process::{Process, ProcessState};
pub use self::resources::{ResourceSampler, read_cpu_ticks, read_proportional_set_size};
pub use self::usage::UsageSampler;
pub use self::workspace::{Workspace, find_binary, find_binary_beside};
use crate::history::Recorder;
use crate::hosts::Hosts;
use crate::plan::{Plan, ProcessKey};
use crate::scenario::Action;

pub struct Cluster {
    pub host: u32,
    pub keys: Keys,
    pub network: Network,
    processes: BTreeMap<ProcessKey, Arc<Process>>,
}

impl Cluster {
    /// Writes the configuration of this host's processes and starts the proxies, but no process.
    pub fn create(
        plan: &Plan,
        hosts: Option<&Hosts>,
        key_seed: u64,
        workspace: &Arc<Workspace>,
        recorder: &Arc<Recorder>,
    ) -> Result<Self> {
        let host = hosts.map_or(0, |hosts| hosts.index);
        let mut addresses = LoopbackAddresses::new();
        let choose_addresses = |hub| match hosts {
            Some(hosts) => hosts.get_hub_addresses(hub),
            None => addresses.reserve_address().map(|address| (address, address.to_string())),
        };
        let (listen_addresses, dial_addresses): (Vec<SocketAddr>, Vec<String>) =
            (0..plan.topology.hub_count).map(choose_addresses).collect::<Result<_>>()?;
        let keys = Keys::new(key_seed, plan, dial_addresses, hosts)?;
        std::fs::write(
            workspace.directory.join(FEDERATION_FILE),
            keys.federation.file().to_json(),
        )?;
        let network = Network::start(plan, &keys, host, &mut addresses)?;

        let slow_disks =
            plan.list_target_processes(|action| matches!(action, Action::SlowDisk { .. }));
        if !slow_disks.is_empty() {
            workspace.write_sync_library()?;
        }
        let configurator = Configurator { plan, keys: &keys, network: &network };
        let mut processes = BTreeMap::new();
        for key in plan.topology.list_processes(host) {
            let directory = workspace.directory.join(key.to_string());
            let client = configurator
                .write_files(key, &directory, addresses.reserve_address()?, |hub| {
                    listen_addresses[hub as usize]
                })
                .with_context(|| format!("cannot configure {}", directory.display()))?;
            let process = Process::new(key, directory, client, workspace.clone(), recorder.clone());
            if slow_disks.contains(&key) {
                process.preload_sync_library(workspace)?;
            }
            processes.insert(key, Arc::new(process));
        }
        Ok(Self { host, keys, network, processes })
    }

    /// Hubs come first.
    pub fn processes(&self) -> impl Iterator<Item = &Arc<Process>> {
        self.processes.values()
    }

    pub fn hubs(&self) -> impl Iterator<Item = (u32, &Arc<Process>)> {
        self.processes().filter_map(|process| match process.key {
            ProcessKey::Hub(hub) => Some((hub, process)),
            ProcessKey::Node(_) => None,
        })
    }

    pub fn nodes(&self) -> impl Iterator<Item = (u32, &Arc<Process>)> {
        self.processes().filter_map(|process| match process.key {
            ProcessKey::Node(node) => Some((node, process)),
            ProcessKey::Hub(_) => None,
        })
    }

    /// Returns `None` if the process runs on another host.
    pub fn find_process(&self, key: ProcessKey) -> Option<&Arc<Process>> {
        self.processes.get(&key)
    }

    /// # Panics
    /// If the node runs on another host.
    pub fn get_node(&self, node: u32) -> &Arc<Process> {
        &self.processes[&ProcessKey::Node(node)]
    }
}
