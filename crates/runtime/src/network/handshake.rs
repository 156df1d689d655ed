//! Turns an address or an accepted socket into an established TLS session.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use rustls::AlertDescription;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::error::ConnectionError;

/// Allows for two lost SYN packets. The machine decides when to dial again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Several times what one core needs for 8,000 queued handshakes.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A client sends nothing while it awaits the server's handshake. If the server died and its reset
/// was lost, only a TCP probe ends that wait before the timeout.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A handshake takes about 0.3 ms of CPU, so established links wait at most about 10 ms for these.
static RUNNABLE_HANDSHAKES: Semaphore = Semaphore::const_new(32);

pub enum Origin {
    Dialed { address: String, config: Arc<rustls::ClientConfig> },
    Accepted { socket: std::net::TcpStream, config: Arc<rustls::ServerConfig> },
}

pub async fn establish_session(
    origin: Origin,
) -> Result<(TcpStream, rustls::Connection), ConnectionError> {
    let (socket, session): (_, rustls::Connection) = match origin {
        Origin::Dialed { address, config } => {
            let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(&address))
                .await
                .unwrap_or_else(|elapsed| Err(elapsed.into()))
                .map_err(|error| ConnectionError::Connect { address, error })?;
            configure_socket(&socket)?;
            let probes =
                TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
            SockRef::from(&socket).set_tcp_keepalive(&probes)?;
            // The pinned key identifies the server. An IP address keeps the name off the wire.
            let server_name = ServerName::from(Ipv4Addr::UNSPECIFIED);
            let handshake = async { TlsConnector::from(config).connect(server_name, socket).await };
            let (socket, session) = run_handshake(handshake).await?.into_inner();
            SockRef::from(&socket).set_keepalive(false)?;
            (socket, session.into())
        }
        Origin::Accepted { socket, config } => {
            socket.set_nonblocking(true)?;
            let socket = TcpStream::from_std(socket)?;
            configure_socket(&socket)?;
            let handshake = TlsAcceptor::from(config).accept(socket);
            let (socket, session) = run_handshake(handshake).await?.into_inner();
            (socket, session.into())
        }
    };
    session.alpn_protocol().ok_or(ConnectionError::NoCommonWireVersion)?;
    Ok((socket, session))
}

fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    // Bulk data waits in the send queue, where control frames overtake it, and not in the kernel.
    // This only affects latency, so a kernel that lacks the option is no error.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(socket).set_tcp_notsent_lowat(128 << 10);
    socket.set_nodelay(true)
}

/// Polls `handshake` only with a permit, so that a burst of them waits outside the run queue.
/// No permit is held while waiting for the peer.
async fn run_handshake<T>(
    handshake: impl Future<Output = std::io::Result<T>>,
) -> Result<T, ConnectionError> {
    let mut handshake = std::pin::pin!(handshake);
    let throttled = async {
        loop {
            let permit = RUNNABLE_HANDSHAKES.acquire().await;
            tokio::task::yield_now().await;
            if let Poll::Ready(result) = futures_util::poll!(&mut handshake) {
                return result;
            }
            drop(permit);
            futures_util::pending!();
        }
    };
    timeout(HANDSHAKE_TIMEOUT, throttled)
        .await
        .map_err(|_| ConnectionError::HandshakeTimeout(HANDSHAKE_TIMEOUT))?
        .map_err(|error| match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(
                rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => ConnectionError::NoCommonWireVersion,
            _ => error.into(),
        })
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::SigningKey;

    use super::*;
    use crate::network::tls;

    /// Returns the version that the server and the client each selected.
    async fn negotiate_version(
        server_versions: &[&str],
        client_versions: &[&str],
    ) -> [Option<Vec<u8>>; 2] {
        let key = SigningKey::from_seed([1; 32]);
        let mut server = tls::build_server_config(&key);
        let mut client = tls::build_client_config(key.public_key(), None);
        server.alpn_protocols = server_versions.iter().map(|name| Vec::from(*name)).collect();
        client.alpn_protocols = client_versions.iter().map(|name| Vec::from(*name)).collect();

        let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async {
            let socket = listener.accept().await?.0.into_std()?;
            establish_session(Origin::Accepted { socket, config: server.into() }).await
        };
        let dial = establish_session(Origin::Dialed { address, config: client.into() });
        <[_; 2]>::from(tokio::join!(accept, dial)).map(|result| match result {
            Err(ConnectionError::NoCommonWireVersion) => None,
            result => Some(result.unwrap().1.alpn_protocol().unwrap().to_vec()),
        })
    }

    #[tokio::test]
    async fn peers_select_the_highest_common_wire_version() {
        let (old, both, new) =
            (&["zoweave/1"][..], &["zoweave/2", "zoweave/1"][..], &["zoweave/2"][..]);
        for (server, client, expected) in [
            (old, both, Some("zoweave/1")),
            (both, old, Some("zoweave/1")),
            (both, both, Some("zoweave/2")),
            (old, new, None),
            (old, &[], None),
        ] {
            let actual = negotiate_version(server, client).await;
            assert_eq!(
                actual,
                [expected; 2].map(|name| name.map(Vec::from)),
                "{server:?} {client:?}"
            );
        }
    }
}
