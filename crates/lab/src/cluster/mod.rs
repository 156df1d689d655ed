//! This host's hub and node processes, their files, and the network between them.

mod addresses;
mod backup;
mod configuration;
mod files;
mod keys;
mod network;
mod process;
mod proxy;
mod replicas;
mod resources;
mod shared_core;
mod slowdown;
mod timer;
mod usage;
mod workspace;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use zoweave_client::Client;

use self::addresses::LoopbackAddresses;
pub use self::configuration::read_secrets;
use self::configuration::{Configurator, FEDERATION_FILE};
pub use self::keys::{
    Keys, derive_agent_ids, derive_shared_key_seed, format_agent_name, parse_agent_name,
};
pub use self::network::Network;
pub use self::process::{Process, ProcessState};
use self::replicas::ReplicaDirectory;
pub use self::replicas::STATUS_PATH as REPLICA_STATUS_PATH;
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
    /// A replica also has its index.
    processes: BTreeMap<(ProcessKey, Option<u32>), Arc<Process>>,
    /// Of the nodes whose applications run on this host.
    node_clients: BTreeMap<u32, Client>,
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
            Some(hosts) => hosts.get_hub_addresses(&plan.topology, hub),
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
        let replicas = ReplicaDirectory::new(&plan.topology, hosts, &mut addresses)?;
        let mut processes = BTreeMap::new();
        let mut add_process = |key, replica, http_addresses: &_, link_address| {
            let directory = workspace.directory.join(process::format_name(key, replica));
            let client = (configurator.write_files(key, &directory, http_addresses, link_address))
                .with_context(|| format!("cannot configure {}", directory.display()))?;
            let (shared_workspace, recorder) = (workspace.clone(), recorder.clone());
            let process = Arc::new(Process::new(
                (key, replica),
                directory,
                client,
                shared_workspace,
                recorder,
            ));
            if slow_disks.contains(&key) {
                process.preload_sync_library(workspace)?;
            }
            processes.insert((key, replica), process.clone());
            anyhow::Ok(process)
        };
        let mut node_clients = BTreeMap::new();
        for key in plan.topology.list_processes(host) {
            let mut reserve_address =
                || addresses.reserve_address().map(|address| (address, address.to_string()));
            match key {
                ProcessKey::Hub(hub) => {
                    add_process(
                        key,
                        None,
                        &reserve_address()?,
                        Some(listen_addresses[hub as usize]),
                    )?;
                }
                ProcessKey::Node(node) if plan.topology.has_replicas() => {
                    node_clients.insert(node, replicas.create_client(&keys, node)?);
                }
                ProcessKey::Node(node) => {
                    node_clients.insert(
                        node,
                        add_process(key, None, &reserve_address()?, None)?.client.clone(),
                    );
                }
            }
        }
        for replica in plan.topology.list_replicas() {
            if plan.topology.get_replica_host(replica) == host {
                let (key, addresses) =
                    (ProcessKey::Node(replica.node), replicas.get_addresses(replica));
                let process =
                    add_process(key, Some(replica.index), &addresses.api, Some(addresses.link.0))?;
                replicas.write_secrets(&keys, replica, &process.directory)?;
            }
        }
        Ok(Self { host, keys, network, processes, node_clients })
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

    /// Lists the nodes whose applications run on this host.
    pub fn list_nodes(&self) -> impl Iterator<Item = u32> {
        self.node_clients.keys().copied()
    }

    /// # Panics
    /// If the node's application runs on another host.
    pub fn get_node_client(&self, node: u32) -> &Client {
        &self.node_clients[&node]
    }

    /// Returns `None` if the process runs on another host, or is a node with replicas.
    pub fn find_process(&self, key: ProcessKey) -> Option<&Arc<Process>> {
        self.processes.get(&(key, None))
    }

    /// Lists the process, or those of its replicas that run on this host.
    pub fn list_processes(&self, key: ProcessKey) -> impl Iterator<Item = &Arc<Process>> {
        self.processes.range((key, None)..=(key, Some(u32::MAX))).map(|(_, process)| process)
    }

    /// # Panics
    /// If the node runs on another host, or has replicas.
    pub fn get_node(&self, node: u32) -> &Arc<Process> {
        &self.processes[&(ProcessKey::Node(node), None)]
    }
}
