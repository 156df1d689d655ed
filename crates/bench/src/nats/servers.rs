//! JetStream servers that sync every write.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use serde_json::json;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use zoweave_launcher::{ReservedPorts, retry_until_ok};

use super::client::Connection;

pub struct Servers {
    processes: Vec<Child>,
    _directory: TempDir,
}

impl Servers {
    /// Joins two servers as leaf nodes. Each stream of the second sources one stream of the first, as
    /// a recipient's hub takes mail from a sender's.
    ///
    /// Returns the servers, a connection to the origin and a connection to the destination.
    pub async fn start(stream_count: u32) -> Result<(Self, Connection, Connection)> {
        let directory = TempDir::new()?;
        let mut ports = ReservedPorts::default();
        let (origin, destination, leaf) = (
            ports.reserve_free_address()?,
            ports.reserve_free_address()?,
            ports.reserve_free_address()?,
        );
        drop(ports);
        let processes = vec![
            start_server(
                directory.path(),
                "origin",
                origin,
                "domain: origin",
                &format!("leafnodes {{ listen: {leaf}, compression: off }}"),
            )?,
            start_server(
                directory.path(),
                "destination",
                destination,
                "domain: destination",
                &format!(
                    "leafnodes {{ remotes: [{{ url: \"nats-leaf://{leaf}\", compression: off }}] }}"
                ),
            )?,
        ];
        let mut origin = retry_until_ok(async || Connection::open(origin)).await?;
        let mut destination = retry_until_ok(async || Connection::open(destination)).await?;
        for index in 0..stream_count {
            let (source_name, name) = (format!("ORIGIN_{index}"), format!("DESTINATION_{index}"));
            let subjects = [format!("mailbox.{index}.*")];
            origin.call_api(
                &format!("STREAM.CREATE.{source_name}"),
                &json!({ "name": source_name, "subjects": subjects, "storage": "file" }),
            )?;
            let source = json!({ "name": source_name, "external": { "api": "$JS.origin.API" } });
            destination.call_api(
                &format!("STREAM.CREATE.{name}"),
                &json!({ "name": name, "sources": [source], "storage": "file" }),
            )?;
            let consumer = json!({ "durable_name": "recipient", "ack_policy": "explicit", "max_ack_pending": 20_000 });
            destination.call_api(
                &format!("CONSUMER.CREATE.{name}.recipient"),
                &json!({ "stream_name": name, "config": consumer }),
            )?;
        }
        Ok((Self { processes, _directory: directory }, origin, destination))
    }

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
            start_server(
                directory.path(),
                &format!("replica{index}"),
                addresses[index],
                "",
                &cluster,
            )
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
    jetstream_options: &str,
    network_block: &str,
) -> Result<Child> {
    let (config_path, store_path) = (directory.join(format!("{name}.conf")), directory.join(name));
    let config = format!(
        "server_name: {name}\n\
         listen: {listen}\n\
         jetstream {{ store_dir: {store_path:?}, sync_interval: always, {jetstream_options} }}\n\
         {network_block}\n"
    );
    std::fs::write(&config_path, config)?;
    let program = std::env::var_os("NATS_SERVER").unwrap_or_else(|| "nats-server".into());
    let child = Command::new(&program)
        .arg("-c")
        .arg(config_path)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn();
    child.with_context(|| {
        format!("cannot run {program:?}; install nats-server 2.10 or later, or set NATS_SERVER")
    })
}
