//! Turns an address or an accepted socket into an established TLS session.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use rustls::AlertDescription;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{Interest, Ready};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, client};
use zoweave_protocol::wire::TunnelFrame;
use zoweave_protocol::{PublicKey, SigningKey};

use super::connector::{configure_socket, connect_socket, parse_host};
use super::error::ConnectionError;
use super::tls;
use super::tunnel::request_tunnel;
use crate::machine::Transit;

/// Several times what one core needs for 8,000 queued handshakes.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A client sends nothing while it awaits the server's handshake. If the server died and its reset
/// was lost, only a TCP probe ends that wait before the timeout.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A handshake takes about 0.3 ms of CPU, so established links wait at most about 10 ms for these.
static RUNNABLE_HANDSHAKES: Semaphore = Semaphore::const_new(32);

pub enum Origin {
    Dialed {
        address: String,
        server_key: PublicKey,
        client_key: Option<SigningKey>,
        transit: Option<Box<Transit>>,
    },
    Accepted {
        socket: std::net::TcpStream,
        config: Arc<rustls::ServerConfig>,
        /// Before the handshake, which is omitted if the client closes meanwhile.
        delay: Duration,
    },
}

pub async fn establish_session(
    origin: Origin,
) -> Result<(TcpStream, rustls::Connection), ConnectionError> {
    let (socket, session): (_, rustls::Connection) = match origin {
        Origin::Dialed { address, server_key, client_key, transit } => {
            let socket = match transit {
                None => connect_socket(&address).await?,
                Some(transit) => (open_tunnel(&transit, server_key, client_key.as_ref()).await)
                    .map_err(|error| ConnectionError::Transit {
                        address: transit.address,
                        error: error.into(),
                    })?,
            };
            let config = tls::build_client_config(server_key, client_key.as_ref());
            let (socket, session) =
                start_client_session(socket, &address, config).await?.into_inner();
            (socket, session.into())
        }
        Origin::Accepted { socket, config, delay } => {
            socket.set_nonblocking(true)?;
            let socket = TcpStream::from_std(socket)?;
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
                let readiness = socket.ready(Interest::READABLE).now_or_never().transpose()?;
                if readiness.is_some_and(Ready::is_read_closed) {
                    return Err(ConnectionError::ClosedByPeer);
                }
            }
            configure_socket(&socket)?;
            let handshake = TlsAcceptor::from(config).accept(socket);
            let (socket, session) = run_handshake(handshake).await?.into_inner();
            (socket, session.into())
        }
    };
    session.alpn_protocol().ok_or(ConnectionError::NoCommonWireVersion)?;
    Ok((socket, session))
}

/// Returns a socket whose bytes the transit hub forwards to `target`.
async fn open_tunnel(
    transit: &Transit,
    target: PublicKey,
    client_key: Option<&SigningKey>,
) -> Result<TcpStream, ConnectionError> {
    let socket = connect_socket(&transit.address).await?;
    let config = tls::build_client_config(transit.key, client_key);
    let mut stream = start_client_session(socket, &transit.address, config).await?;
    let request = TunnelFrame::Open { target: target.into(), ticket: transit.ticket.clone() };
    let result = timeout(HANDSHAKE_TIMEOUT, request_tunnel(&mut stream, request)).await;
    result.map_err(|_| ConnectionError::IdleTimeout(HANDSHAKE_TIMEOUT))??;
    Ok(stream.into_inner().0)
}

async fn start_client_session(
    socket: TcpStream,
    address: &str,
    config: rustls::ClientConfig,
) -> Result<client::TlsStream<TcpStream>, ConnectionError> {
    let probes = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
    SockRef::from(&socket).set_tcp_keepalive(&probes)?;
    // The pinned key identifies the server. The name is for firewalls and load balancers, and
    // rustls sends none for an IP address.
    let server_name = ServerName::try_from(parse_host(address).to_owned())
        .unwrap_or(Ipv4Addr::UNSPECIFIED.into());
    let handshake =
        async { TlsConnector::from(Arc::new(config)).connect(server_name, socket).await };
    let stream = run_handshake(handshake).await?;
    SockRef::from(stream.get_ref().0).set_keepalive(false)?;
    Ok(stream)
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
    use rustls::NamedGroup;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::network::tls::WIRE_PROTOCOL;

    /// Returns the server's session, and the client's result.
    async fn connect_pair(
        server_versions: &[&str],
        client_versions: &[&str],
    ) -> (Result<rustls::Connection, ConnectionError>, Result<(), ConnectionError>) {
        let key = SigningKey::from_seed([1; 32]);
        let mut server = tls::build_server_config(&key);
        let mut client = tls::build_client_config(key.public_key(), None);
        let encode_versions = |names: &[&str]| names.iter().map(|name| Vec::from(*name)).collect();
        server.alpn_protocols = encode_versions(server_versions);
        client.alpn_protocols = encode_versions(client_versions);

        let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let accept = async {
            let socket = listener.accept().await?.0.into_std()?;
            let origin = Origin::Accepted { socket, config: server.into(), delay: Duration::ZERO };
            Ok(establish_session(origin).await?.1)
        };
        let dial = async {
            let socket = TcpStream::connect(listener.local_addr()?).await?;
            let mut stream = start_client_session(socket, "hub.example:7410", client).await?;
            // An accepted link is dropped without a TLS close.
            let _ = stream.read_to_end(&mut Vec::new()).await;
            Ok(())
        };
        tokio::join!(accept, dial)
    }

    #[tokio::test]
    async fn delayed_handshake_is_omitted_only_if_the_client_has_closed() {
        let key = SigningKey::from_seed([1; 32]);
        let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        for has_closed in [false, true] {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let socket = listener.accept().await.unwrap().0.into_std().unwrap();
            client.write_all(b"no client hello").await.unwrap();
            if has_closed {
                client.shutdown().await.unwrap();
            }
            let (config, delay) =
                (tls::build_server_config(&key).into(), Duration::from_millis(50));
            let result = establish_session(Origin::Accepted { socket, config, delay }).await;
            assert_eq!(matches!(result.unwrap_err(), ConnectionError::ClosedByPeer), has_closed);
        }
    }

    #[tokio::test]
    async fn peer_of_another_wire_version_is_refused_with_the_upgrade_step() {
        for versions in [&["zoweave/1"][..], &["zoweave/3"], &[]] {
            let errors = [
                connect_pair(&[WIRE_PROTOCOL], versions).await.0.unwrap_err(),
                connect_pair(&["zoweave/3"], &[WIRE_PROTOCOL]).await.1.unwrap_err(),
            ];
            for message in errors.map(|error| error.to_string()) {
                assert!(message.contains("upgrade.md"), "{versions:?}: {message}");
            }
        }
    }

    #[tokio::test]
    async fn client_sends_the_server_name_and_a_post_quantum_key_share() {
        let (Ok(rustls::Connection::Server(session)), _) =
            connect_pair(&[WIRE_PROTOCOL], &[WIRE_PROTOCOL]).await
        else {
            panic!("the handshake failed");
        };
        assert_eq!(session.server_name(), Some("hub.example"));
        let group = session.negotiated_key_exchange_group().map(|group| group.name());
        assert_eq!(group, Some(NamedGroup::X25519MLKEM768));
    }
}
