//! The replicas of nodes: their addresses, their secrets, and which of them is active.
//!
//! The secrets derive from the run's seed, so a host needs no file from another, even as a replacement.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use zoweave_client::Client;
use zoweave_client::types::{ReplicaRole, ReplicationStatus};
use zoweave_protocol::SigningKey;

use super::addresses::LoopbackAddresses;
use super::{Keys, Process};
use crate::history::{Change, MILLISECOND, Time};
use crate::hosts::Hosts;
use crate::plan::{ProcessKey, ReplicaKey, Topology};

pub const STATUS_PATH: &str = "/v1/replicas";
const STANDBY_TIMEOUT: Duration = Duration::from_secs(30);
const ROLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the error of the hosts' clocks. Otherwise the takeover that a step causes on one host could make
/// another host's replica a target of the same step.
const MIN_ACTIVE_TIME: Time = 50 * MILLISECOND;

/// The address that a replica listens on if it runs here, and the one that others dial.
type Endpoint = (SocketAddr, String);

pub(super) struct ReplicaAddresses {
    pub api: Endpoint,
    pub link: Endpoint,
}

/// The addresses of all hosts' replicas.
pub(super) struct ReplicaDirectory(BTreeMap<ReplicaKey, ReplicaAddresses>);

impl ReplicaDirectory {
    pub fn new(
        topology: &Topology,
        hosts: Option<&Hosts>,
        loopback: &mut LoopbackAddresses,
    ) -> Result<Self> {
        let mut port_counts = vec![0; topology.placement.host_count as usize];
        for hub in (0..topology.hub_count).map(ProcessKey::Hub) {
            port_counts[topology.get_host(hub) as usize] += 1;
        }
        let mut reserve_endpoint = |host: u32| match hosts {
            Some(hosts) => {
                port_counts[host as usize] += 1;
                hosts.get_addresses(host, port_counts[host as usize])
            }
            None => loopback.reserve_address().map(|address| (address, address.to_string())),
        };
        let replicas = topology.list_replicas().map(|replica| {
            let host = topology.get_replica_host(replica);
            let (api, link) = (reserve_endpoint(host)?, reserve_endpoint(host)?);
            Ok((replica, ReplicaAddresses { api, link }))
        });
        replicas.collect::<Result<_>>().map(Self)
    }

    pub fn get_addresses(&self, replica: ReplicaKey) -> &ReplicaAddresses {
        &self.0[&replica]
    }

    /// Returns a client that follows the node's active replica.
    pub fn create_client(&self, keys: &Keys, node: u32) -> Result<Client> {
        let urls =
            self.list_replicas(node).map(|(_, addresses)| format!("http://{}", addresses.api.1));
        Ok(Client::for_replicas(&Vec::from_iter(urls), &keys.derive_api_token(node))?)
    }

    /// Writes what `zoweave node replica add` does, except for the mark of the first replica.
    pub fn write_secrets(&self, keys: &Keys, replica: ReplicaKey, directory: &Path) -> Result<()> {
        let derive_key =
            |ReplicaKey { node, index }| keys.derive_seed(&format!("replica {node} {index}"));
        let replicas = self.list_replicas(replica.node).map(|(&other, addresses)| {
            let key = SigningKey::from_seed(derive_key(other)).public_key();
            json!({ "name": format!("replica-{}", other.index), "key": key, "address": addresses.link.1 })
        });
        let files = [
            ("replicas.json", json!({ "replicas": Vec::from_iter(replicas) }).to_string()),
            ("replica.key", hex::encode(derive_key(replica))),
            ("register.key", hex::encode(keys.derive_seed(&format!("register {}", replica.node)))),
        ];
        for (name, text) in files {
            std::fs::write(directory.join("secrets").join(name), text + "\n")?;
        }
        Ok(())
    }

    fn list_replicas(&self, node: u32) -> impl Iterator<Item = (&ReplicaKey, &ReplicaAddresses)> {
        self.0.range(ReplicaKey { node, index: 0 }..=ReplicaKey { node, index: u32::MAX })
    }
}

impl Process {
    /// Lets this replica create the register and take the first term.
    pub fn mark_as_founder(&self) -> std::io::Result<()> {
        std::fs::write(self.directory.join("secrets/replica.founder"), "")
    }

    /// Whether this replica has been active since before `time`.
    pub fn was_active_before(&self, time: Time) -> bool {
        self.get_state().active_since.is_some_and(|since| since + MIN_ACTIVE_TIME < time)
    }

    /// Waits until a second replica has every commit, for at most [`STANDBY_TIMEOUT`].
    pub async fn wait_for_standby(&self) {
        let has_standby = |status: ReplicationStatus| {
            status.replicas.iter().filter(|replica| replica.can_take_over()).count() > 1
        };
        let poll_status = async {
            while !self.client.get(STATUS_PATH).await.is_ok_and(has_standby) {
                tokio::time::sleep(ROLE_POLL_INTERVAL).await;
            }
        };
        // After a timeout the fault is still injected, and the checker reports the resulting loss.
        let _ = tokio::time::timeout(STANDBY_TIMEOUT, poll_status).await;
    }

    /// Records each term in which this replica is active.
    pub(super) async fn watch_role(&self) {
        let mut recorded_term = None;
        loop {
            let status = self.client.get::<ReplicationStatus>(STATUS_PATH).await.ok();
            let term = (status.filter(|status| status.role == ReplicaRole::Active))
                .map(|status| status.term);
            if let Some(term) = term.filter(|term| recorded_term.replace(*term) != Some(*term)) {
                self.record_change(Change::Activated { term });
            }
            self.state.send_if_modified(|state| {
                let is_active = term.is_some() && state.is_ready && state.pause_count == 0;
                state.active_since = is_active.then(|| state.active_since.unwrap_or(self.now()));
                false
            });
            tokio::time::sleep(ROLE_POLL_INTERVAL).await;
        }
    }
}
