//! Opens TCP connections, directly or through the proxy that `HTTPS_PROXY` names.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::Duration;

use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use socket2::SockRef;
use tokio::net::TcpStream;
use tower_service::Service;

use super::error::ConnectionError;

/// Allows for two lost SYN packets. The machine decides when to dial again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// `None` if `HTTPS_PROXY` is invalid.
static PROXY_RULES: LazyLock<Option<Matcher>> = LazyLock::new(|| {
    let read_variable = |name: &str| {
        std::env::var(name).or_else(|_| std::env::var(name.to_lowercase())).unwrap_or_default()
    };
    let rules = Matcher::builder().https(read_variable("HTTPS_PROXY"));
    rules.no(read_variable("NO_PROXY")).build_strict().ok()
});

/// Connects to `host:port`. IPv6 and IPv4 addresses are tried concurrently (RFC 6555).
pub async fn connect_socket(address: &str) -> Result<TcpStream, ConnectionError> {
    let connect = async {
        let invalid_proxy = || io::Error::other("HTTPS_PROXY is not a valid URL");
        let socket = open_connection(
            HttpConnector::new(),
            address,
            PROXY_RULES.as_ref().ok_or_else(invalid_proxy)?,
        )
        .await?;
        configure_socket(&socket).map(|()| socket)
    };
    (tokio::time::timeout(CONNECT_TIMEOUT, connect).await)
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .map_err(|error| ConnectionError::Connect { address: address.to_owned(), error })
}

pub fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    // Bulk data waits in the send queue, where control frames overtake it, and not in the kernel.
    // This only affects latency, so a kernel that lacks the option is no error.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(socket).set_tcp_notsent_lowat(128 << 10);
    socket.set_nodelay(true)
}

/// Returns the name or the IP address in `host:port`.
pub fn parse_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

async fn open_connection<R>(
    mut connector: HttpConnector<R>,
    address: &str,
    proxy_rules: &Matcher,
) -> io::Result<TcpStream>
where
    HttpConnector<R>: Service<
            Uri,
            Response = TokioIo<TcpStream>,
            Error: Error + Send + Sync + 'static,
            Future: Send + 'static,
        >,
{
    let uri: Uri = format!("https://{address}").parse().map_err(io::Error::other)?;
    connector.enforce_http(false);
    // The addresses of one family share this time.
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    // A proxy would connect to its own host.
    let host = parse_host(address);
    let is_loopback = host.eq_ignore_ascii_case("localhost")
        || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    let Some(proxy) = proxy_rules.intercept(&uri).filter(|_| !is_loopback) else {
        return Ok(connector.call(uri).await.map_err(|error| find_cause(&error))?.into_inner());
    };
    if proxy.uri().scheme_str() != Some("http") {
        return Err(io::Error::other(format!(
            "HTTPS_PROXY = {} must start with http://",
            proxy.uri()
        )));
    }
    let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
    if let Some(credentials) = proxy.basic_auth() {
        tunnel = tunnel.with_auth(credentials.clone());
    }
    match tunnel.call(uri).await {
        Ok(socket) => Ok(socket.into_inner()),
        Err(error) => {
            Err(io::Error::other(format!("HTTPS_PROXY = {}: {}", proxy.uri(), find_cause(&error))))
        }
    }
}

/// hyper's own messages only name the phase that failed.
fn find_cause(error: &(dyn Error + 'static)) -> io::Error {
    match (error.downcast_ref::<io::Error>(), error.source()) {
        (None, Some(source)) => find_cause(source),
        (cause, _) => {
            io::Error::new(cause.map_or(ErrorKind::Other, io::Error::kind), error.to_string())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv6Addr, SocketAddr};
    use std::task::{Context, Poll};

    use hyper_util::client::legacy::connect::dns::Name;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[derive(Clone)]
    struct FixedResolver([SocketAddr; 2]);

    impl Service<Name> for FixedResolver {
        type Response = std::array::IntoIter<SocketAddr, 2>;
        type Error = io::Error;
        type Future = std::future::Ready<io::Result<Self::Response>>;

        fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn call(&mut self, _: Name) -> Self::Future {
            std::future::ready(Ok(self.0.into_iter()))
        }
    }

    #[tokio::test]
    async fn ipv4_address_is_used_while_the_ipv6_address_drops_packets() {
        let hub = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ipv4_address = hub.local_addr().unwrap();
        // A listener drops SYN packets once its backlog is full. A host without IPv6 fails sooner.
        let full_listener = TcpListener::bind("[::1]:0").await.and_then(|listener| {
            SockRef::from(&listener).listen(0)?;
            let address = listener.local_addr()?;
            Ok((address, std::net::TcpStream::connect(address)?, listener))
        });
        let ipv6_address = full_listener
            .as_ref()
            .map_or((Ipv6Addr::LOCALHOST, ipv4_address.port()).into(), |(address, ..)| *address);
        let connector =
            HttpConnector::new_with_resolver(FixedResolver([ipv6_address, ipv4_address]));
        let rules = Matcher::builder().build_strict().unwrap();
        let result = tokio::time::timeout(
            CONNECT_TIMEOUT,
            open_connection(connector, "hub.invalid", &rules),
        );
        assert_eq!(result.await.unwrap().unwrap().peer_addr().unwrap(), ipv4_address);
    }

    /// Returns the result of the connection attempt, and the request that the proxy received.
    async fn connect_through_proxy(status: &str) -> (io::Result<TcpStream>, String) {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://user:secret@{}", proxy.local_addr().unwrap());
        let rules = Matcher::builder().https(url).build_strict().unwrap();
        let serve_request = async {
            let (mut socket, mut request) = (proxy.accept().await.unwrap().0, String::new());
            while !request.ends_with("\r\n\r\n") {
                request.push(socket.read_u8().await.unwrap().into());
            }
            socket.write_all(format!("HTTP/1.1 {status}\r\n\r\n").as_bytes()).await.unwrap();
            request
        };
        tokio::join!(
            open_connection(HttpConnector::new(), "hub.invalid:7410", &rules),
            serve_request
        )
    }

    #[tokio::test]
    async fn proxy_gets_the_hub_address_and_the_credentials() {
        let (result, request) = connect_through_proxy("200 OK").await;
        result.unwrap();
        assert!(request.starts_with("CONNECT hub.invalid:7410 "), "{request}");
        assert!(request.contains("Proxy-Authorization: Basic dXNlcjpzZWNyZXQ="), "{request}");
    }

    #[tokio::test]
    async fn refusal_names_the_proxy_but_not_its_password() {
        let message = connect_through_proxy("403 Forbidden").await.0.unwrap_err().to_string();
        assert!(message.starts_with("HTTPS_PROXY = http://127.0.0.1:"), "{message}");
        assert!(!message.contains("secret"), "{message}");
    }

    #[tokio::test]
    async fn loopback_address_bypasses_the_proxy() {
        let [hub, proxy] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [hub_address, proxy_address] =
            [&hub, &proxy].map(|socket| socket.local_addr().unwrap());
        let rules = Matcher::builder().https(format!("socks5://{proxy_address}")).build_strict();
        let socket =
            open_connection(HttpConnector::new(), &hub_address.to_string(), &rules.unwrap())
                .await
                .unwrap();
        assert_eq!(socket.peer_addr().unwrap(), hub_address);
    }
}
