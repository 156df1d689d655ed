//! Serves a node's API or a hub's admin API, with bounded connections and idle time.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::serve::Listener;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::descriptors::DescriptorBudget;

/// How long a connection may take to send its next request's headers. It exceeds the time for which
/// common clients keep an idle connection, so that they close it first.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Further connections wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 16_384;

/// An extension of each request. Whoever upgrades the connection must keep it.
pub type ConnectionPermit = Arc<tokio::sync::OwnedSemaphorePermit>;

/// Serves `router` in the background. Dropping the result stops accepting connections.
pub fn spawn_server(
    listener: TcpListener,
    router: Router,
    budget: DescriptorBudget,
) -> io::Result<JoinSet<()>> {
    let router = TowerToHyperService::new(router);
    spawn_handler(listener, budget, move |request| {
        let response = hyper::service::Service::call(&router, request);
        async { response.await.unwrap_or_else(|error| match error {}) }
    })
}

/// As [`spawn_server`]. `handler` is called as soon as a request's head is read.
pub fn spawn_handler<F: Future<Output = axum::response::Response> + Send + 'static>(
    listener: TcpListener,
    budget: DescriptorBudget,
    handler: impl Fn(hyper::Request<hyper::body::Incoming>) -> F + Clone + Send + 'static,
) -> io::Result<JoinSet<()>> {
    let mut listener = tokio::net::TcpListener::from_std(listener)?;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS.min(budget.http_connection_count)));
    let mut task = JoinSet::new();
    task.spawn(async move {
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let (socket, _) = Listener::accept(&mut listener).await;
            let (handler, permit) = (handler.clone(), Arc::new(permit));
            let service = hyper::service::service_fn(
                move |mut request: hyper::Request<hyper::body::Incoming>| {
                    request.extensions_mut().insert(permit.clone());
                    let response = handler(request);
                    async { Ok::<_, std::convert::Infallible>(response.await) }
                },
            );
            tokio::spawn(async move {
                let _ = socket.set_nodelay(true);
                let connection = hyper::server::conn::http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(IDLE_TIMEOUT)
                    .serve_connection(TokioIo::new(socket), service)
                    .with_upgrades();
                if let Err(error) = connection.await {
                    tracing::debug!(%error, "HTTP connection failed");
                }
            });
        }
    });
    Ok(task)
}

/// Returns the URL at which a client on the same host reaches a server that listens on `address`.
pub fn format_local_url(mut address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    format!("http://{address}")
}

/// Returns the token of the header `Authorization: Bearer TOKEN`. The scheme has any letter case.
pub fn parse_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
