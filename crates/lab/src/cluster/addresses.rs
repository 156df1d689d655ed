//! Chooses the addresses that the processes and the proxy listen on.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped process.
const PORTS: Range<u16> = 20_000..32_768;

/// Hands out ports on a loopback address that is derived from the lab's process id. Labs that run
/// side by side therefore never take each other's ports.
pub(super) struct LoopbackAddresses {
    ip: Ipv4Addr,
    ports: Range<u16>,
}

impl LoopbackAddresses {
    pub fn new() -> Self {
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        Self { ip: Ipv4Addr::new(127, high + 1, middle, low), ports: PORTS }
    }

    pub fn bind_listener(&mut self) -> Result<TcpListener> {
        let is_taken = |error: &std::io::Error| error.kind() == std::io::ErrorKind::AddrInUse;
        (self.ports.by_ref().map(|port| TcpListener::bind((self.ip, port))))
            .find(|result| !result.as_ref().is_err_and(is_taken))
            .with_context(|| format!("the scenario needs over {} ports", PORTS.len()))?
            .with_context(|| format!("cannot listen on {}", self.ip))
    }

    pub fn reserve_address(&mut self) -> Result<SocketAddr> {
        Ok(self.bind_listener()?.local_addr()?)
    }
}
