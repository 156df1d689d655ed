//! A federation of real hub and node processes on loopback ports.
//!
//! Hub `i` has the directory `hub-i`. Node `i` has `node-i`, and its home is hub `i % hub_count`.

pub mod adversary;
mod layout;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use zoweave_client::Client;
use zoweave_hub::server::HubDirectory;
pub use zoweave_launcher::{ReservedPorts, Role, ServerProcess, WAIT_TIMEOUT, retry_until_ok};
use zoweave_node::server::NodeDirectory;
use zoweave_protocol::Federation;
use zoweave_runtime::{config, files};

use self::layout::Layout;
use crate::admin_client::AdminClient;

#[derive(Debug, Clone, Copy)]
pub struct Topology {
    pub hub_count: usize,
    pub node_count: usize,
}

/// Dropping it kills the processes.
pub struct LocalFederation {
    pub federation: Federation,
    pub hubs: Vec<LocalHub>,
    pub nodes: Vec<LocalNode>,
    layout: Layout,
    ports: ReservedPorts,
    _directory_lock: File,
}

pub struct LocalHub {
    pub process: ServerProcess,
    pub directory: HubDirectory,
    pub admin: AdminClient,
}

pub struct LocalNode {
    pub process: ServerProcess,
    pub directory: NodeDirectory,
    pub client: Client,
}

impl LocalFederation {
    /// Opens the federation in `directory`, or creates one with `topology`. It starts no process.
    pub fn open(executable: &Path, directory: &Path, topology: Topology) -> Result<Self> {
        files::create_private_directory(directory)?;
        let lock = File::open(directory)?;
        ensure!(lock.try_lock().is_ok(), "another `zoweave up` is using {}", directory.display());

        let (layout, mut ports) = (Layout(directory.to_owned()), ReservedPorts::default());
        if layout.federation_path().exists() {
            layout.reserve_saved_ports(&mut ports)?;
        } else {
            layout.create(topology, &mut ports)?;
        }
        let hubs = layout.list_directories(Role::Hub).map(|path| LocalHub::open(executable, &path));
        let nodes =
            layout.list_directories(Role::Node).map(|path| LocalNode::open(executable, &path));
        Ok(Self {
            federation: config::load_federation(&layout.federation_path())?,
            hubs: hubs.collect::<Result<_>>()?,
            nodes: nodes.collect::<Result<_>>()?,
            layout,
            ports,
            _directory_lock: lock,
        })
    }

    pub fn federation_path(&self) -> PathBuf {
        self.layout.federation_path()
    }

    /// Starts every process that is not running, and waits until all are ready.
    pub async fn start(&mut self) -> Result<()> {
        try_join_all(self.hubs.iter_mut().map(LocalHub::start)).await?;
        try_join_all(self.nodes.iter_mut().map(LocalNode::start)).await?;
        Ok(())
    }

    /// Gives the running `node` its first standby, and returns that one's index in `nodes`. A later
    /// [`Self::open`] does not find it.
    pub async fn add_standby(&mut self, executable: &Path, node: usize) -> Result<usize> {
        let directory = self.nodes[node].process.directory().to_owned();
        let standby_directory = directory.with_extension("standby");
        let mut command = Command::new(executable);
        command
            .args(["node", "replica", "add", "--name=standby"])
            .args([&directory, &standby_directory]);
        for option in ["--address", "--own-address", "--listen"] {
            command.arg(option).arg(self.ports.reserve_free_address()?.to_string());
        }
        let output = command.output().await?;
        ensure!(output.status.success(), "`zoweave node replica add` failed: {output:?}");

        let mut standby = LocalNode::open(executable, &standby_directory)?;
        let check_ready = async || {
            let status = standby.client.get_replicas().await?;
            ensure!(status.is_complete(), "its status is {status:?}");
            Ok(())
        };
        standby.process.start_and_wait(check_ready).await?;
        self.nodes.push(standby);
        Ok(self.nodes.len() - 1)
    }

    /// Stops the nodes first, so that their hubs can record that they detached.
    pub async fn stop(&mut self) -> Result<()> {
        let node_results = join_all(self.nodes.iter_mut().map(|node| node.process.stop())).await;
        let hub_results = join_all(self.hubs.iter_mut().map(|hub| hub.process.stop())).await;
        node_results.into_iter().chain(hub_results).collect()
    }

    /// Returns an error, once, for each process that exited by itself.
    pub fn check_processes(&mut self) -> Result<()> {
        self.hubs.iter_mut().try_for_each(|hub| hub.process.check_running())?;
        self.nodes.iter_mut().try_for_each(|node| node.process.check_running())
    }
}

impl LocalHub {
    pub fn open(executable: &Path, path: &Path) -> Result<Self> {
        let directory = HubDirectory::load(path)?;
        let process = ServerProcess::new(executable, Role::Hub, path);
        Ok(Self { process, admin: AdminClient::new(&directory)?, directory })
    }

    /// Starts the hub unless it is running, and waits until it is current in all its groups.
    pub async fn start(&mut self) -> Result<()> {
        let check_ready = async || {
            let status = self.admin.get_status().await?;
            ensure!(status.is_current_in_all_groups(), "it is {}", status.describe_readiness());
            Ok(())
        };
        self.process.start_and_wait(check_ready).await
    }
}

impl LocalNode {
    pub fn open(executable: &Path, path: &Path) -> Result<Self> {
        let directory = NodeDirectory::load(path)?;
        let process = ServerProcess::new(executable, Role::Node, path);
        Ok(Self { process, client: directory.create_client()?, directory })
    }

    /// Starts the node unless it is running, and waits until no agent waits to attach.
    pub async fn start(&mut self) -> Result<()> {
        let check_ready = async || {
            let status = self.client.get_status().await?;
            ensure!(status.is_settled, "its status is {status:?}");
            Ok(())
        };
        self.process.start_and_wait(check_ready).await
    }
}

/// Gives the federation in `directory` new ports, so that several copies of it can run at once.
pub fn replace_all_ports(directory: &Path) -> Result<ReservedPorts> {
    let (layout, mut ports) = (Layout(directory.to_owned()), ReservedPorts::default());
    layout.replace_ports(layout.list_listeners()?, &mut ports)?;
    Ok(ports)
}

/// Returns a future that completes on SIGINT, SIGTERM or SIGHUP, which a closed terminal sends.
pub fn listen_for_interruption() -> Result<impl Future<Output = ()>> {
    let stop_signal = zoweave_runtime::process::listen_for_stop_signal()?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            () = stop_signal => {}
            _ = hangup.recv() => {}
        }
    })
}
