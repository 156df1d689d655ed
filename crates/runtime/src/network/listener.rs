//! Listening sockets.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use socket2::{Domain, Socket, Type};
use tokio::time::Instant;
use zoweave_protocol::SigningKey;

use super::handshake::Origin;
use super::{STALL_MARGIN, tls};

/// Holds every node of a large hub while it restarts. Linux caps it at `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// Keeps a persistent failure, such as running out of descriptors, from spinning.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Exceeds a round trip between continents.
const MAX_HANDSHAKE_DELAY: Duration = Duration::from_millis(400);

/// Binds a non-blocking listener that a restarted process can bind again at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into()).and_then(|()| socket.listen(BACKLOG)).map_err(|error| {
        let remedy = match error.kind() {
            io::ErrorKind::AddrInUse => "; stop the other process, or configure another port",
            _ => "",
        };
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}{remedy}"))
    })?;
    Ok(socket.into())
}

/// Accepts links for the holder of a key.
pub(crate) struct LinkListener {
    socket: tokio::net::TcpListener,
    config: Arc<rustls::ServerConfig>,
    accepted: Option<TcpStream>,
    retry_at: Option<Instant>,
    handshakes_from: Instant,
}

impl LinkListener {
    pub fn new(socket: TcpListener, key: &SigningKey) -> io::Result<Self> {
        let config = Arc::new(tls::build_server_config(key));
        let (socket, handshakes_from) = (socket.try_into()?, Instant::now());
        Ok(Self { socket, config, accepted: None, retry_at: None, handshakes_from })
    }

    /// A pause that has stalled the peers' links has made them dial again, several times each. They give
    /// that up once those links answer, so the handshakes wait for about a round trip.
    pub fn record_pause(&mut self, pause: Duration) {
        if pause >= STALL_MARGIN {
            self.handshakes_from = Instant::now() + (pause / 4).min(MAX_HANDSHAKE_DELAY);
        }
    }

    /// Waits until [`LinkListener::try_accept`] has a result. It is cancel safe.
    pub async fn wait_for_connection(&mut self) {
        while self.accepted.is_none() {
            if let Some(deadline) = self.retry_at {
                tokio::time::sleep_until(deadline).await;
                self.retry_at = None;
            }
            match self.socket.accept().await.and_then(|(socket, _)| socket.into_std()) {
                Ok(socket) => self.accepted = Some(socket),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.retry_at = Some(Instant::now() + ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    pub fn has_connection(&self) -> bool {
        self.accepted.is_some()
    }

    pub fn try_accept(&mut self) -> Option<Origin> {
        tokio::task::unconstrained(self.wait_for_connection()).now_or_never();
        let delay = self.handshakes_from.duration_since(Instant::now());
        Some(Origin::Accepted { socket: self.accepted.take()?, config: self.config.clone(), delay })
    }
}
