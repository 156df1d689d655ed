//! Keeps loopback ports free for processes that have not started yet, or are restarting.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

/// Holds a bound socket that does not listen on each port. Linux then assigns the port to no other
/// socket, but lets a server that sets `SO_REUSEADDR` listen on it.
#[derive(Debug, Default)]
pub struct ReservedPorts(Vec<Socket>);

impl ReservedPorts {
    pub fn reserve_free_address(&mut self) -> io::Result<SocketAddr> {
        self.reserve_address((Ipv4Addr::LOCALHOST, 0).into())
    }

    pub fn reserve_address(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        let bound_address = socket.local_addr()?.as_socket().expect("the socket has an IP address");
        if cfg!(target_os = "linux") {
            self.0.push(socket);
        }
        Ok(bound_address)
    }
}
