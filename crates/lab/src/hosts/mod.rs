//! The hosts of a run that spans several machines.
//!
//! The labs exchange only data: clock readings before the run, whether they have drained, and
//! history records after it. None of them executes anything for another.

mod clock;
mod exchange;
mod service;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};

use crate::plan::{ProcessKey, Topology};

#[derive(Debug, Clone)]
pub struct Hosts {
    /// Names or IPv4 addresses, in the same order on every host.
    names: Vec<String>,
    pub index: u32,
    /// The lab's own port. A host's hubs and replicas listen on the ports after it.
    base_port: u16,
    /// Host `i` is in region `i % regions.len()`. Empty if the hosts have no regions.
    regions: Vec<String>,
}

impl Hosts {
    pub fn new(names: Vec<String>, index: u32, base_port: u16) -> Result<Self> {
        let count = names.len();
        ensure!(
            (index as usize) < count,
            "--host-index is {index}, but --hosts has {count} entries"
        );
        Ok(Self { names, index, base_port, regions: Vec::new() })
    }

    pub fn with_regions(self, regions: Vec<String>) -> Result<Self> {
        let (region_count, host_count) = (regions.len(), self.names.len());
        ensure!(
            region_count <= host_count,
            "--regions has {region_count} entries, but --hosts has only {host_count}"
        );
        Ok(Self { regions, ..self })
    }

    pub fn find_region(&self, host: u32) -> Option<&str> {
        self.regions.iter().cycle().nth(host as usize).map(String::as_str)
    }

    pub fn count(&self) -> u32 {
        self.names.len() as u32
    }

    /// Returns the address that the hub listens on if it runs here, and the one that others dial.
    pub fn get_hub_addresses(&self, topology: &Topology, hub: u32) -> Result<(SocketAddr, String)> {
        let host = topology.get_host(ProcessKey::Hub(hub));
        let earlier_hubs =
            (0..hub).filter(|&other| topology.get_host(ProcessKey::Hub(other)) == host);
        self.get_addresses(host, 1 + earlier_hubs.count() as u32)
    }

    /// As [`Self::get_hub_addresses`], for the port of `host` that is `offset` after the lab's own.
    pub fn get_addresses(&self, host: u32, offset: u32) -> Result<(SocketAddr, String)> {
        let port = u16::try_from(u32::from(self.base_port) + offset).with_context(|| {
            format!("--base-port {} leaves fewer than {offset} ports", self.base_port)
        })?;
        Ok((self.get_listen_address(port), self.get_address(host, port)))
    }

    fn get_address(&self, host: u32, port: u16) -> String {
        format!("{}:{port}", self.names[host as usize])
    }

    /// A host that is given as a loopback address listens only there, so that one machine can play
    /// several hosts.
    fn get_listen_address(&self, port: u16) -> SocketAddr {
        let loopback = self.names[self.index as usize].parse().ok().filter(IpAddr::is_loopback);
        SocketAddr::new(loopback.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port)
    }
}
