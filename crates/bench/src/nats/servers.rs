//! JetStream servers that sync every write.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use zoweave_launcher::ReservedPorts;

pub struct Servers {
    processes: Vec<Child>,
    _directory: TempDir,
}

impl Servers {
    /// Starts a cluster of `replica0` to `replica2`, and returns their client addresses too.
    pub fn start_cluster() -> Result<(Self, Vec<SocketAddr>)> {
        let (directory, mut ports) = (TempDir::new()?, ReservedPorts::default());
        let mut reserve_addresses =
            || (0..3).map(|_| ports.reserve_free_address()).collect::<Result<Vec<_>, _>>();
        let (addresses, route_addresses) = (reserve_addresses()?, reserve_addresses()?);
        drop(ports);
        let routes = Vec::from_iter(route_addresses.iter().map(|route| format!("nats://{route}")));
        let start_replica = |index: usize| {
            let listen = route_addresses[index];
            let cluster = format!("cluster {{ name: mail, listen: {listen}, routes: {routes:?} }}");
            start_server(directory.path(), &format!("replica{index}"), addresses[index], &cluster)
        };
        let processes = (0..addresses.len()).map(start_replica).collect::<Result<_>>()?;
        Ok((Self { processes, _directory: directory }, addresses))
    }

    pub fn list_process_ids(&self) -> Vec<u32> {
        self.processes.iter().filter_map(Child::id).collect()
    }

    pub async fn stop(mut self) -> Result<()> {
        for process in &mut self.processes {
            process.kill().await?;
        }
        Ok(())
    }
}

fn start_server(
    directory: &Path,
    name: &str,
    listen: SocketAddr,
    cluster_block: &str,
) -> Result<Child> {
    let (config_path, store_path) = (directory.join(format!("{name}.conf")), directory.join(name));
    let config = format!(
        "server_name: {name}\n\
         listen: {listen}\n\
         jetstream {{ store_dir: {store_path:?}, sync_interval: always }}\n\
         {cluster_block}\n"
    );
    std::fs::write(&config_path, config)?;
    let program = std::env::var_os("NATS_SERVER").unwrap_or_else(|| "nats-server".into());
    let child = Command::new(&program)
        .env("GOGC", "400")
        .arg("-c")
        .arg(config_path)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn();
    child.with_context(|| {
        format!("cannot run {program:?}; install nats-server 2.11 or later, or set NATS_SERVER")
    })
}
