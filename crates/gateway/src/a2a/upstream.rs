//! HTTP to the A2A agent. A peer can reach only its card and the interfaces that the card declares.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::{Method, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;
use zoweave_client::types::{Address, AgentId};
use zoweave_types::json::parse_untrusted_json;
use zoweave_types::limits::MAX_PAYLOAD_BYTES;

use super::card::{CARD_PATHS, list_interface_paths};
use super::wire::{DELEGATORS_HEADER, Headers, Request, Response, SENDER_HEADER};

/// Below the keep-alive time of common servers (2 s for gunicorn, 5 s for uvicorn and Node.js). A
/// request that meets a closing connection has an unknown outcome, and cannot be repeated.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// A request for the card is repeated after this time.
const CARD_TIMEOUT: Duration = Duration::from_secs(10);
/// A server may discard a request whose connection closes before it has read the request.
pub(super) const ABANDONED_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// An A2A agent's HTTP server.
pub struct Upstream {
    pool: Client<HttpConnector, Full<Bytes>>,
    /// The only server that is called. The card's URLs may name a public host instead.
    origin: String,
    card_path: String,
    interface_paths: Mutex<Vec<String>>,
    /// Ends the wait of the requests that were not yet written.
    pub(super) stop: CancellationToken,
}

#[derive(Debug, thiserror::Error)]
#[error("url {0:?} is not of the form http://HOST:PORT or http://HOST:PORT/PATH")]
pub struct InvalidUrl(String);

#[derive(Debug, thiserror::Error)]
pub(super) enum UpstreamError {
    #[error("the agent's card declares no JSON-RPC interface at the path {0:?}")]
    UnknownPath(String),
    #[error("the agent answers the request for its card with status {0} and no card")]
    InvalidCard(u16),
    #[error("invalid request: {0}")]
    InvalidRequest(#[from] hyper::http::Error),
    #[error(
        "a response or event of the agent exceeds --max-body-size, or the node cannot store it"
    )]
    TooLarge,
    #[error("the client has disconnected")]
    Abandoned,
    #[error("the gateway stopped before it wrote the request")]
    Stopped,
    /// The agent may have acted on the request.
    #[error("the connection to the agent failed: {0}")]
    Connection(Box<dyn std::error::Error + Send + Sync>),
}

/// The verified peer that has made a call.
#[derive(Clone)]
pub(super) struct Sender {
    pub address: Address,
    pub delegators: Vec<AgentId>,
}

impl Upstream {
    /// `url` is what an A2A client would be given: the card is at its well-known path below it.
    pub fn new(url: &str) -> Result<Self, InvalidUrl> {
        let uri = url.trim().parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("http"));
        let parts = uri.as_ref().and_then(|uri| Some((uri.authority()?, uri.path())));
        let (authority, path) = parts.ok_or_else(|| InvalidUrl(url.to_owned()))?;
        let base_path = path.trim_end_matches(CARD_PATHS[0]).trim_end_matches('/');
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        // An abandoned request is still written, since its attempt to connect fails first.
        connector.set_connect_timeout(Some(ABANDONED_REQUEST_TIMEOUT / 2));
        Ok(Self {
            pool: Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
                .build(connector),
            origin: format!("http://{authority}"),
            card_path: format!("{base_path}{}", CARD_PATHS[0]),
            interface_paths: Mutex::default(),
            stop: CancellationToken::new(),
        })
    }

    /// Waits until the agent serves a card with a JSON-RPC interface.
    pub async fn wait_until_ready(&self) {
        let mut last_problem = String::new();
        loop {
            let problem = match self.fetch_interface_paths().await {
                Ok(paths) if paths.is_empty() => "its card has no JSON-RPC interface".to_owned(),
                Ok(_) => return,
                Err(error) => error.to_string(),
            };
            if problem != last_problem {
                tracing::warn!(problem, card_path = self.card_path, "waiting for the A2A agent");
                last_problem = problem;
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    pub(super) async fn forward_request(
        &self,
        request: Request,
        sender: &Sender,
        disconnection: &CancellationToken,
    ) -> Result<hyper::Response<Incoming>, UpstreamError> {
        let path = match request.body {
            Some(_) => self.find_interface_path(request.path).await?,
            None => self.card_path.clone(),
        };
        self.send_request(Request { path, ..request }, Some(sender), disconnection).await
    }

    async fn find_interface_path(&self, path: String) -> Result<String, UpstreamError> {
        let is_match = |other: &String| other.trim_end_matches('/') == path.trim_end_matches('/');
        let mut paths = self.interface_paths.lock().await.clone();
        if !paths.iter().any(is_match) {
            let fetch = self.stop.run_until_cancelled(self.fetch_interface_paths());
            paths = fetch.await.ok_or(UpstreamError::Stopped)??;
        }
        paths.iter().find(|other| is_match(other)).cloned().ok_or(UpstreamError::UnknownPath(path))
    }

    /// Holds no lock meanwhile, so calls on known paths do not wait for it.
    async fn fetch_interface_paths(&self) -> Result<Vec<String>, UpstreamError> {
        let (path, headers) = (self.card_path.clone(), Headers::default());
        let request =
            Request { path, query: None, headers, body: None, marker: None, connector: None };
        let response = loop {
            let fetch = async {
                let disconnection = CancellationToken::new();
                let response = self.send_request(request.clone(), None, &disconnection).await?;
                read_response(response, MAX_PAYLOAD_BYTES).await
            };
            match tokio::time::timeout(CARD_TIMEOUT, fetch).await {
                Ok(Err(UpstreamError::Connection(error))) => {
                    tracing::warn!(%error, "repeating the request for the card");
                    tokio::time::sleep(IDLE_CONNECTION_TIMEOUT).await;
                }
                Ok(result) => break result?,
                Err(_) => tracing::warn!(timeout = ?CARD_TIMEOUT, "the agent has served no card"),
            }
        };
        let paths = match parse_untrusted_json(&response.body) {
            Ok(card) if response.status == StatusCode::OK => list_interface_paths(&card),
            _ => return Err(UpstreamError::InvalidCard(response.status)),
        };
        self.interface_paths.lock().await.clone_from(&paths);
        Ok(paths)
    }

    /// Repeats only the attempts that could not connect, and so wrote nothing.
    async fn send_request(
        &self,
        Request { path, query, headers, body, .. }: Request,
        sender: Option<&Sender>,
        disconnection: &CancellationToken,
    ) -> Result<hyper::Response<Incoming>, UpstreamError> {
        let query = query.map(|query| format!("?{query}")).unwrap_or_default();
        let mut builder = hyper::Request::builder()
            .method(if body.is_some() { Method::POST } else { Method::GET })
            .uri(format!("{}{path}{query}", self.origin));
        if let Some(Sender { address, delegators }) = sender {
            builder = builder.header(SENDER_HEADER, address.to_string());
            if !delegators.is_empty() {
                let identifiers = Vec::from_iter(delegators.iter().map(AgentId::to_string));
                builder = builder.header(DELEGATORS_HEADER, identifiers.join(", "));
            }
        }
        let mut request = builder.body(Full::from(body.unwrap_or_default()))?;
        request.headers_mut().extend(headers.to_request_headers());
        let mut is_first_attempt = true;
        loop {
            let abandon_request = async {
                disconnection.cancelled().await;
                tokio::time::sleep(ABANDONED_REQUEST_TIMEOUT).await;
            };
            let result = tokio::select! {
                result = self.pool.request(request.clone()) => result,
                () = abandon_request => return Err(UpstreamError::Abandoned),
            };
            match result {
                Err(error) if error.is_connect() => {
                    if self.stop.is_cancelled() {
                        return Err(UpstreamError::Stopped);
                    }
                    if std::mem::take(&mut is_first_attempt) {
                        tracing::warn!(url = self.origin, "waiting until the A2A agent listens");
                    }
                    tokio::time::sleep(RECONNECT_DELAY).await;
                }
                result => return result.map_err(|error| UpstreamError::Connection(error.into())),
            }
        }
    }
}

pub(super) async fn read_response(
    response: hyper::Response<Incoming>,
    max_bytes: usize,
) -> Result<Response, UpstreamError> {
    let (head, body) = response.into_parts();
    match Limited::new(body, max_bytes).collect().await {
        Ok(body) => Ok(Response {
            status: head.status.as_u16(),
            headers: Headers::from(&head.headers),
            body: String::from_utf8_lossy(&body.to_bytes()).into_owned(),
        }),
        Err(error) if error.is::<LengthLimitError>() => Err(UpstreamError::TooLarge),
        Err(error) => Err(UpstreamError::Connection(error)),
    }
}
