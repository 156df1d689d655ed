//! The client's half of the gateway: a local HTTP server that stands for one remote A2A agent.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, FromRequestParts, State};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Router};
use hyper::header::{HOST, ORIGIN};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::service::Service;
use hyper::{HeaderMap, StatusCode, Uri};
use hyper_util::service::TowerToHyperService;
use tokio::sync::{Mutex, watch};
use tokio_util::sync::CancellationToken;
use zoweave_client::types::{Address, AgentId, Digest, OpenTaskRequest};
use zoweave_client::{Agent, Error, Task, generate_name, to_milliseconds};
use zoweave_types::json::parse_untrusted_json;

use super::card::{CARD_PATHS, Card, rewrite_card};
use super::exchange::start_exchange;
use super::failure::DEADLINE_EXCEEDED;
use super::large_bodies::{check_size, store_payload};
use super::registry::TaskRegistry;
use super::wire::{ConnectorRun, Frame, Headers, Queue, Request, Response, encode_payload};
use crate::CLOSE_TIMEOUT;

/// After this time the last known card is served, so that a client can go on to queue its calls.
const CARD_REFRESH_WAIT: Duration = Duration::from_secs(2);
/// How long the request behind such an answer stays in an offline agent's mailbox.
const CARD_REFRESH_TIMEOUT: Duration = Duration::from_mins(10);

pub struct Connector {
    pub agent: Agent,
    pub peer: Address,
    pub peer_id: AgentId,
    /// The longest call, including its wait in the peer's mailbox.
    pub timeout: Duration,
    /// On loopback, the server refuses host names other than `localhost`.
    pub listen_address: SocketAddr,
    pub public_url: Option<PublicUrl>,
    /// The largest request, response or event.
    pub max_body_bytes: usize,
}

/// The URL at which a reverse proxy offers the connector. Cards name it.
#[derive(Debug, Clone)]
pub struct PublicUrl(Uri);

impl std::str::FromStr for PublicUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text.trim().parse::<Uri>().ok())
            .filter(|url| {
                matches!(url.scheme_str(), Some("http" | "https")) && url.query().is_none()
            })
            .map(Self)
            .ok_or("expected http[s]://HOST[:PORT][/PATH]")
    }
}

pub(super) struct ConnectorState {
    pub connector: Connector,
    pub tasks: TaskRegistry,
    run: ConnectorRun,
    /// Each call in progress holds a receiver.
    pub is_stopping: watch::Sender<bool>,
    /// The card that the agent last served to a request without credentials.
    public_card: Mutex<Option<Response>>,
}

#[derive(Clone)]
pub struct RunningConnector {
    state: Arc<ConnectorState>,
    router: Router,
}

/// The scheme and authority under which the client reached this server.
struct LocalOrigin(String);

impl Connector {
    /// Starts to fetch the peer's card.
    pub fn start(self) -> RunningConnector {
        self.agent.set_retry_timeout(self.agent.get_retry_timeout().max(self.timeout));
        let (tasks, is_stopping, public_card) = Default::default();
        let address_digest = Digest::hash_bytes(self.listen_address.to_string().as_bytes());
        let run = ConnectorRun { id: generate_name(), address_digest };
        let state =
            Arc::new(ConnectorState { connector: self, tasks, run, is_stopping, public_card });
        tokio::spawn(state.clone().fetch_card(
            Queue::Cancellations,
            HeaderMap::new(),
            CARD_REFRESH_TIMEOUT,
        ));
        let router = (CARD_PATHS.into_iter())
            .fold(Router::new(), |router, path| router.route(path, get(serve_card)))
            .fallback(post(serve_call))
            .layer(DefaultBodyLimit::max(state.connector.max_body_bytes))
            .with_state(state.clone());
        RunningConnector { state, router }
    }

    /// Makes a call whose response is no stream. `timeout` includes the wait for the own node.
    pub(super) async fn call_agent(
        &self,
        queue: Queue,
        request: Request,
        timeout: Duration,
    ) -> zoweave_client::Result<Response> {
        let call =
            async { self.open_carrier(queue, &request, timeout).await?.wait_for_result().await };
        let result = tokio::time::timeout(timeout, call).await;
        Ok(match result.unwrap_or(Err(Error::Failed(DEADLINE_EXCEEDED)))?.payload.parse_json() {
            Ok(Frame::Response(response)) => response,
            _ => Response::from_text(StatusCode::BAD_GATEWAY, "the peer is no A2A gateway"),
        })
    }

    pub(super) async fn open_carrier(
        &self,
        queue: Queue,
        request: &Request,
        timeout: Duration,
    ) -> zoweave_client::Result<Task> {
        let payload = encode_payload(request);
        check_size(payload.bytes.len() as u64, self.max_body_bytes)?;
        let request = OpenTaskRequest {
            timeout_ms: Some(to_milliseconds(timeout)),
            queue: Some(queue.to_name()),
            ..OpenTaskRequest::new(self.peer.clone(), store_payload(&self.agent, payload).await?)
        };
        self.agent.open_task(request).await
    }
}

impl RunningConnector {
    /// Handles `request` in a task of its own. If the client closes its connection after a complete
    /// request, hyper drops the returned future, possibly before the first poll.
    pub fn handle_request(
        &self,
        mut request: hyper::Request<hyper::body::Incoming>,
    ) -> impl Future<Output = axum::response::Response> + use<> {
        let disconnection = CancellationToken::new();
        request.extensions_mut().insert(disconnection.clone());
        let handler = tokio::spawn(TowerToHyperService::new(self.router.clone()).call(request));
        let disconnection_guard = disconnection.drop_guard();
        async move {
            let _disconnection_guard = disconnection_guard;
            handler.await.map_err(|_| StatusCode::BAD_GATEWAY).into_response()
        }
    }

    /// Tells the exposer that all clients have disconnected, and closes the agent.
    pub async fn close(self) -> zoweave_client::Result<()> {
        self.state.is_stopping.send_replace(true);
        self.state.is_stopping.closed().await;
        let result = tokio::time::timeout(CLOSE_TIMEOUT, self.state.connector.agent.close()).await;
        result.unwrap_or(Err(Error::Timeout { timeout: CLOSE_TIMEOUT }))
    }
}

impl ConnectorState {
    async fn fetch_card(
        self: Arc<Self>,
        queue: Queue,
        headers: HeaderMap,
        timeout: Duration,
    ) -> Response {
        let path = CARD_PATHS[0].to_owned();
        let request = Request {
            path,
            query: None,
            headers: Headers::from(&headers),
            body: None,
            marker: None,
            connector: Some(self.run.clone()),
        };
        let is_anonymous = request.headers.list_credentials().is_empty();
        let response = match self.connector.call_agent(queue, request, timeout).await {
            Ok(response) => response,
            Err(error) => {
                let text = format!("cannot fetch the card of {}: {error}", self.connector.peer);
                Response::from_text(StatusCode::BAD_GATEWAY, text)
            }
        };
        if is_anonymous && matches!(response.status, 200 | 400..500) {
            *self.public_card.lock().await =
                (response.status == StatusCode::OK).then(|| response.clone());
        }
        response
    }
}

/// The server has no token, so it must not act for a web page: neither for another site's request
/// (`Origin`), nor under a name that a site has pointed at loopback (`Host`).
impl FromRequestParts<Arc<ConnectorState>> for LocalOrigin {
    type Rejection = Response;

    async fn from_request_parts(
        parts: &mut Parts,
        state: &Arc<ConnectorState>,
    ) -> Result<Self, Response> {
        let refuse = |text| Err(Response::from_text(StatusCode::FORBIDDEN, text));
        // A browser's GET has no `Origin`. It would bring the cookies of `localhost` to the peer,
        // and render the peer's response as a page.
        if parts.headers.contains_key(ORIGIN) || parts.headers.contains_key("sec-fetch-site") {
            return refuse(
                "a request with Origin or Sec-Fetch-Site, as from a browser, is refused",
            );
        }
        let host_header = parts.headers.get(HOST).map(|host| Authority::try_from(host.as_bytes()));
        let Some(Ok(authority)) = host_header else { return refuse("the Host header is invalid") };
        let host = authority.host().trim_matches(['[', ']']);
        let is_literal = host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok();
        let public_url = state.connector.public_url.as_ref().map(|url| &url.0);
        let is_public =
            public_url.and_then(Uri::host).is_some_and(|name| name.eq_ignore_ascii_case(host));
        if state.connector.listen_address.ip().is_loopback() && !is_literal && !is_public {
            return refuse(
                "the Host header must be localhost, an IP address or the host of --public-url",
            );
        }
        if let Some(url) = public_url {
            return Ok(Self(url.to_string().trim_end_matches('/').to_owned()));
        }
        let uses_tls = (parts.headers.get("x-forwarded-proto"))
            .is_some_and(|value| value.as_bytes().to_ascii_lowercase().starts_with(b"https"));
        Ok(Self(format!("{}://{authority}", if uses_tls { "https" } else { "http" })))
    }
}

async fn serve_card(
    State(state): State<Arc<ConnectorState>>,
    LocalOrigin(origin): LocalOrigin,
    headers: HeaderMap,
) -> Response {
    let last_card = state.public_card.lock().await.clone();
    let timeout = if last_card.is_some() { CARD_REFRESH_TIMEOUT } else { state.connector.timeout };
    let fetch = tokio::spawn(state.fetch_card(Queue::Calls, headers, timeout));
    let mut response = match last_card {
        None => fetch.await.expect("fetch_card does not panic"),
        Some(last_card) => match tokio::time::timeout(CARD_REFRESH_WAIT, fetch).await {
            Ok(Ok(response)) if response.status != StatusCode::BAD_GATEWAY => response,
            _ => last_card,
        },
    };
    if response.status == StatusCode::OK {
        let Ok(mut card) = parse_untrusted_json::<Card>(&response.body) else {
            return Response::from_text(StatusCode::BAD_GATEWAY, "the card is not a JSON object");
        };
        rewrite_card(&mut card, &origin);
        response.body = serde_json::Value::Object(card).to_string();
    }
    response
}

async fn serve_call(
    State(state): State<Arc<ConnectorState>>,
    LocalOrigin(origin): LocalOrigin,
    Extension(disconnection): Extension<CancellationToken>,
    uri: Uri,
    headers: HeaderMap,
    body: String,
) -> axum::response::Response {
    let (path, query) = (uri.path().to_owned(), uri.query().map(str::to_owned));
    let head = Request {
        path,
        query,
        headers: Headers::from(&headers),
        body: None,
        marker: None,
        connector: Some(state.run.clone()),
    };
    let response = start_exchange(state, origin, head, body);
    let response = disconnection.run_until_cancelled(response).await.and_then(Result::ok);
    response.unwrap_or_else(|| StatusCode::BAD_GATEWAY.into_response())
}

#[cfg(test)]
mod tests {
    use zoweave_client::Client;
    use zoweave_client::types::{AgentInfo, AgentState, Tip};

    use super::*;

    #[tokio::test]
    async fn call_waits_for_its_node_beyond_the_retry_timeout_of_the_library() {
        // A bound socket that does not listen refuses connections.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listen_address = socket.local_addr().unwrap();
        let (id, peer) = (AgentId::MIN, Address::new(AgentId::MIN, "hub"));
        let info = AgentInfo {
            name: generate_name(),
            id,
            address: peer.clone(),
            state: AgentState::Attached,
            tip: Tip { sequence_number: 0, digest: Digest::hash_bytes(b"") },
            witnessed: true,
            cosigner_count: 0,
            fence: 0,
            wait_reason: None,
        };
        let client = Client::new(&format!("http://{listen_address}"), "token").unwrap();
        let agent = Agent::new(client, info);
        agent.set_retry_timeout(Duration::from_millis(50));
        let timeout = Duration::from_secs(1);
        let connector = Connector {
            agent,
            peer,
            peer_id: id,
            timeout,
            listen_address,
            public_url: None,
            max_body_bytes: 1 << 20,
        };

        let state = connector.start().state;
        let response = state.fetch_card(Queue::Calls, HeaderMap::new(), timeout).await;
        assert!(response.body.contains("deadline_exceeded"), "{}", response.body);
    }
}
