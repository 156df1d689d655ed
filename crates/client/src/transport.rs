//! JSON over pooled HTTP connections, with a timeout on every call.

use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, HeaderValue, RETRY_AFTER, UPGRADE};
use hyper::{Method, Response, StatusCode, Uri};
use hyper_util::client::legacy::connect::capture_connection;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use zoweave_types::json::encode_json;

use crate::call_stream::{StreamedCall, can_stream_call};
use crate::connector::build_connector;
use crate::replicas::ReplicaSet;
use crate::retry::retry_call;
use crate::stream_frame::PROTOCOL;
use crate::transcripts::TranscriptReader;
use crate::types::limits::MAX_BODY_BYTES;
use crate::types::{ApiError, ErrorCode, ErrorResponse, ROTATION_SECRET_HEADER, ReplicaTerm};
use crate::{Error, Result, lock_mutex};

/// How long a call may take beyond its `wait_ms`. It exceeds each wait that the node sets itself.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// Below the node's idle timeout, so that a request rarely meets a connection that is closing.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// Each open call about one message or task needs a connection, and so a file descriptor.
const MAX_OPEN_LOOKUPS: usize = 32;

/// A connection pool for one node. Clones share the pool.
#[derive(Debug, Clone)]
pub struct Client(Arc<Connection>);

#[derive(Debug, Clone)]
struct Connection {
    replicas: Arc<ReplicaSet>,
    /// A connection runs on the runtime that opened it, so the lease thread needs its own.
    lease_replicas: Arc<ReplicaSet>,
    uses_stream: bool,
    lookups: Arc<Semaphore>,
    /// The agents own it, since its tasks own a client.
    transcripts: Arc<Mutex<Weak<TranscriptReader>>>,
    authorization: HeaderValue,
    rotation_secrets: Option<HeaderValue>,
}

/// The replica that has sent a response, with its term.
pub(crate) struct ResponseSource {
    index: usize,
    term: Option<ReplicaTerm>,
}

impl Client {
    /// Creates a client for a `url` such as `http://127.0.0.1:7400`. It connects on first use.
    /// For a node with replicas, `url` has commas between their URLs.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        Self::for_replicas(&Vec::from_iter(url.split(',')), token)
    }

    /// Creates a client that sends each call to the active one of a node's replicas.
    pub fn for_replicas(urls: &[impl AsRef<str>], token: &str) -> Result<Self> {
        let normalize_url = |url: &str| url.trim().trim_end_matches('/').to_owned();
        let urls = Vec::from_iter(urls.iter().map(|url| normalize_url(url.as_ref())));
        if urls.is_empty() {
            return Err(Error::Configuration("urls is empty".into()));
        }
        let mut uses_tls = false;
        for url in &urls {
            match url.parse::<Uri>().as_ref().map(Uri::scheme_str) {
                Ok(Some("http")) => {}
                Ok(Some("https")) => uses_tls = true,
                _ => {
                    let message = format!("url {url:?} is not of the form http[s]://HOST[:PORT]");
                    return Err(Error::Configuration(message));
                }
            }
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::Configuration("token contains a control character".into()))?;
        authorization.set_sensitive(true);
        let connector = build_connector(uses_tls)?;
        let mut builder = hyper_util::client::legacy::Client::builder(TokioExecutor::new());
        builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_CONNECTION_TIMEOUT);
        Ok(Self(Arc::new(Connection {
            replicas: ReplicaSet::new(&urls, builder.build(connector.clone())),
            lease_replicas: ReplicaSet::new(&urls, builder.build(connector)),
            uses_stream: true,
            transcripts: Arc::default(),
            lookups: Arc::new(Semaphore::new(MAX_OPEN_LOOKUPS)),
            authorization,
            rotation_secrets: None,
        })))
    }

    /// Creates a client from the environment variables `ZOWEAVE_URL` and `ZOWEAVE_TOKEN`.
    pub fn from_env() -> Result<Self> {
        let read_variable = |name| {
            std::env::var(name).map_err(|error| Error::Configuration(format!("{name}: {error}")))
        };
        Self::new(&read_variable("ZOWEAVE_URL")?, &read_variable("ZOWEAVE_TOKEN")?)
    }

    /// Returns a client that supplies rotation secrets with each POST request. They are in
    /// hexadecimal, from oldest to newest, and separated by commas.
    pub fn with_rotation_secrets(&self, secrets: &str) -> Result<Self> {
        let mut header = HeaderValue::try_from(secrets)
            .map_err(|_| Error::Configuration("secrets contains a control character".into()))?;
        header.set_sensitive(true);
        Ok(Self(Arc::new(Connection { rotation_secrets: Some(header), ..(*self.0).clone() })))
    }

    pub(crate) fn with_lease_pool(&self) -> Self {
        Self(Arc::new(Connection {
            replicas: self.0.lease_replicas.clone(),
            uses_stream: false,
            ..(*self.0).clone()
        }))
    }

    pub(crate) fn get_or_start_transcripts(&self) -> Arc<TranscriptReader> {
        let mut shared = lock_mutex(&self.0.transcripts);
        let reader =
            shared.upgrade().unwrap_or_else(|| TranscriptReader::start(self.clone()).into());
        *shared = Arc::downgrade(&reader);
        reader
    }

    /// As [`retry_call`], for a call of which an application can cause any number at once.
    pub(crate) async fn retry_lookup<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T> {
        retry_call(|| async {
            let _permit = self.0.lookups.acquire().await;
            call().await
        })
        .await
    }

    /// Whether the client has several URLs.
    pub fn has_replicas(&self) -> bool {
        self.0.replicas.has_several()
    }

    /// Returns the URL of the replica that gets the calls.
    pub fn url(&self) -> &str {
        self.0.replicas.get_current_url()
    }

    /// Sends a GET request to a path that has no method of its own.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send_request(Method::GET, path, Vec::new(), 0).await
    }

    /// Sends a PUT request without a body to a path that has no method of its own.
    pub async fn put_empty<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send_request(Method::PUT, path, Vec::new(), 0).await
    }

    /// Sends a DELETE request to a path that has no method of its own.
    pub async fn delete<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send_request(Method::DELETE, path, Vec::new(), 0).await
    }

    /// `wait_ms` is how long the request allows the node to wait.
    pub(crate) async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        wait_ms: u64,
    ) -> Result<T> {
        self.send_request(Method::POST, path, encode_json(body), wait_ms).await
    }

    pub(crate) async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: impl Into<Bytes>,
        wait_ms: u64,
    ) -> Result<T> {
        let (timeout, body) = (RESPONSE_TIMEOUT + Duration::from_millis(wait_ms), body.into());
        let (method, body) = (&method, &body);
        let call = |index| async move {
            if method == Method::POST
                && let Some(call) = self.start_streamed_call(index, path, body)
            {
                return self.finish_streamed_call(index, call, timeout).await;
            }
            let response = self.fetch_from_replica(index, method, path, body.clone());
            apply_timeout(timeout, async { self.read_json(response.await?.1).await }).await
        };
        self.0.replicas.call_active_replica(method == Method::GET, call).await
    }

    /// Sends a GET request whose response is not JSON.
    pub(crate) async fn fetch_bytes(&self, path: &str) -> Result<Bytes> {
        let call = |index| {
            apply_timeout(RESPONSE_TIMEOUT, async move {
                let (_, response) =
                    self.fetch_from_replica(index, &Method::GET, path, Bytes::new()).await?;
                let body = collect_body(response.into_body()).await;
                body.map(Bytes::from).map_err(|error| self.convert_error(&error, false))
            })
        };
        self.0.replicas.call_active_replica(true, call).await
    }

    /// Returns `None` if the call must use HTTP. Opens a closed stream in the background.
    fn start_streamed_call(&self, index: usize, path: &str, body: &[u8]) -> Option<StreamedCall> {
        if !self.0.uses_stream || !can_stream_call(path, body) {
            return None;
        }
        let mut stream = lock_mutex(&self.0.replicas.get_replica(index).stream);
        if self.0.replicas.is_superseded(stream.term.as_ref()) {
            stream.detach_connection();
        }
        let call = stream.start_call(path, body);
        if stream.try_begin_upgrade() {
            let upgrade = self.clone().upgrade_connection(index);
            tokio::spawn(tokio::time::timeout(RESPONSE_TIMEOUT, upgrade));
        }
        call
    }

    async fn finish_streamed_call<T: DeserializeOwned>(
        &self,
        index: usize,
        mut call: StreamedCall,
        timeout: Duration,
    ) -> Result<T> {
        let (replica, term) = (self.0.replicas.get_replica(index), call.term.take());
        let Ok(response) = tokio::time::timeout(timeout, call.receive_response()).await else {
            lock_mutex(&replica.stream).detach_connection();
            return Err(Error::Timeout { timeout });
        };
        let (status, body) = response.ok_or_else(|| Error::Transport {
            url: replica.url.clone(),
            cause: "the call stream was closed".into(),
        })?;
        self.0.replicas.check_term(index, term.as_ref())?;
        if status.is_success() {
            return parse_json(status, &body);
        }
        let ErrorResponse { error } = parse_json(status, &body)?;
        if error.code == ErrorCode::NotActive {
            lock_mutex(&replica.stream).detach_connection();
        }
        Err(error.into())
    }

    /// A failure needs no report, since the calls continue over HTTP.
    async fn upgrade_connection(self, index: usize) -> Option<()> {
        let replicas = &self.0.replicas;
        let request = replicas
            .build_request(index, "/v1/stream")
            .header(AUTHORIZATION, &self.0.authorization)
            .header(CONNECTION, "upgrade")
            .header(UPGRADE, PROTOCOL);
        let response = replicas.pool.request(request.body(Full::default()).ok()?).await.ok()?;
        let term = replicas.record_term(response.headers());
        let connection = hyper::upgrade::on(response).await.ok()?;
        lock_mutex(&replicas.get_replica(index).stream).attach_connection(connection, term);
        Some(())
    }

    /// Returns a successful response, with its body unread.
    pub(crate) async fn fetch_response(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<(ResponseSource, Response<Incoming>)> {
        let body = Bytes::from(body);
        let call = |index| self.fetch_from_replica(index, &method, path, body.clone());
        self.0.replicas.call_active_replica(method == Method::GET, call).await
    }

    /// Runs `read` on a response's body, unless another replica has become active.
    pub(crate) async fn read_from_source<T>(
        &self,
        source: &ResponseSource,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let value = self.0.replicas.abort_on_switch(source.index, read).await?;
        self.0.replicas.check_term(source.index, source.term.as_ref()).map(|()| value)
    }

    async fn fetch_from_replica(
        &self,
        index: usize,
        method: &Method,
        path: &str,
        body: Bytes,
    ) -> Result<(ResponseSource, Response<Incoming>)> {
        let replicas = &self.0.replicas;
        let mut builder = replicas.build_request(index, path);
        if let (Some(secrets), &Method::POST) = (&self.0.rotation_secrets, method) {
            builder = builder.header(ROTATION_SECRET_HEADER, secrets);
        }
        let mut request = builder
            .method(method)
            .header(AUTHORIZATION, &self.0.authorization)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .body(Full::from(body))
            .map_err(|error| Error::Configuration(format!("path {path:?}: {error}")))?;
        let connection = capture_connection(&mut request);
        let response = replicas.pool.request(request).await;
        let response = response.map_err(|error| self.convert_error(&error, error.is_connect()))?;
        let term = replicas.record_term(response.headers());
        let result = match response.status().is_success() {
            true => Ok(response),
            false => Err(self.read_error(response).await),
        };
        let is_standby =
            matches!(&result, Err(error) if error.code() == Some(ErrorCode::NotActive));
        if !is_standby {
            replicas.check_term(index, term.as_ref())?;
        } else if let Some(connection) = &*connection.connection_metadata() {
            // A load balancer may route a new connection to another replica.
            connection.poison();
        }
        Ok((ResponseSource { index, term }, result?))
    }

    async fn read_error(&self, response: Response<Incoming>) -> Error {
        let retry_after = response.headers().get(RETRY_AFTER).and_then(parse_retry_after);
        let status = response.status().as_u16();
        let result = self.read_json::<serde_json::Value>(response).await.and_then(|body| {
            let ErrorResponse { error } = ErrorResponse::deserialize(&body)
                .map_err(|error| Error::InvalidResponse { status, cause: error.to_string() })?;
            // A proxy's body can have the same form. An unknown code is parsed as `internal`.
            let is_from_node = error.code.to_http_status() == status
                && body["error"]["code"].as_str() == Some(&error.code.to_string());
            Ok((ApiError { retry_after, ..error }, is_from_node))
        });
        match (result, status) {
            (Ok((_, false)) | Err(Error::InvalidResponse { .. }), 413) => {
                let message = "the request exceeds a proxy's limit for the body size";
                ApiError::new(ErrorCode::TooLarge, message).into()
            }
            (Ok((_, false)) | Err(Error::InvalidResponse { .. }), 408 | 429 | 500..) => {
                Error::Proxy { url: self.url().into(), status, retry_after }
            }
            (Ok((error, _)), _) => error.into(),
            (Err(error), _) => error,
        }
    }

    async fn read_json<T: DeserializeOwned>(&self, response: Response<Incoming>) -> Result<T> {
        let status = response.status();
        let body = collect_body(response.into_body())
            .await
            .map_err(|error| self.convert_error(&error, false))?;
        parse_json(status, &body)
    }

    pub(crate) fn convert_error(
        &self,
        mut error: &dyn std::error::Error,
        is_connect: bool,
    ) -> Error {
        while let Some(source) = error.source() {
            error = source;
        }
        let (url, cause) = (self.url().into(), error.to_string());
        if is_connect { Error::Connect { url, cause } } else { Error::Transport { url, cause } }
    }
}

/// Copies each chunk as it arrives, so that the connection reuses its buffer. `BodyExt::collect`
/// would hold a large body in memory twice.
async fn collect_body(mut body: Incoming) -> hyper::Result<Vec<u8>> {
    let mut buffer = Vec::with_capacity(MAX_BODY_BYTES.min(body.size_hint().lower() as usize));
    while let Some(frame) = body.frame().await {
        buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
    }
    Ok(buffer)
}

/// The header has either seconds or a date.
fn parse_retry_after(header: &HeaderValue) -> Option<Duration> {
    let text = header.to_str().ok()?;
    let parse_date =
        || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(parse_date)
}

pub(crate) async fn apply_timeout<T>(
    timeout: Duration,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::time::timeout(timeout, call).await.map_err(|_| Error::Timeout { timeout })?
}

pub(crate) fn parse_json<T: DeserializeOwned>(status: StatusCode, body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| Error::InvalidResponse {
        status: status.as_u16(),
        cause: error.to_string(),
    })
}
