//! JSON over pooled HTTP connections, with a timeout on every call.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request, Response, StatusCode, Uri};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zoweave_types::json::encode_json;

use crate::types::{ErrorResponse, ROTATION_SECRET_HEADER};
use crate::{Error, Result, collect_body};

/// How long a call may take beyond its `wait_ms`. It exceeds each wait that the node sets itself.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// Below the node's idle timeout, so that a request rarely meets a connection that is closing.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);

/// A connection pool for one node. Clones share the pool.
#[derive(Debug, Clone)]
pub struct Client(Arc<Connection>);

#[derive(Debug, Clone)]
struct Connection {
    pool: hyper_util::client::legacy::Client<HttpConnector, Full<Bytes>>,
    url: String,
    authorization: HeaderValue,
    rotation_secrets: Option<HeaderValue>,
}

impl Client {
    /// Creates a client for a `url` such as `http://127.0.0.1:7400`. It connects on first use.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        let url = url.trim().trim_end_matches('/').to_owned();
        if !url.parse::<Uri>().is_ok_and(|uri| uri.scheme_str() == Some("http")) {
            return Err(Error::Configuration(format!(
                "url {url:?} is not of the form http://HOST:PORT"
            )));
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::Configuration("token contains a control character".into()))?;
        authorization.set_sensitive(true);
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let pool = hyper_util::client::legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .build(connector);
        Ok(Self(Arc::new(Connection { pool, url, authorization, rotation_secrets: None })))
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

    pub fn url(&self) -> &str {
        &self.0.url
    }

    /// Sends a GET request to a path that has no method of its own.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send_request(Method::GET, path, Vec::new(), 0).await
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
        body: Vec<u8>,
        wait_ms: u64,
    ) -> Result<T> {
        let timeout = RESPONSE_TIMEOUT + Duration::from_millis(wait_ms);
        let call = async { self.read_json(self.fetch_response(method, path, body).await?).await };
        apply_timeout(timeout, call).await
    }

    /// Returns a successful response, with its body unread.
    pub(crate) async fn fetch_response(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Response<Incoming>> {
        let mut builder = Request::builder();
        if let (Some(secrets), &Method::POST) = (&self.0.rotation_secrets, &method) {
            builder = builder.header(ROTATION_SECRET_HEADER, secrets);
        }
        let request = builder
            .method(method)
            .uri(format!("{}{path}", self.0.url))
            .header(AUTHORIZATION, &self.0.authorization)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            .body(Full::from(body))
            .map_err(|error| Error::Configuration(format!("path {path:?}: {error}")))?;
        let response = self.0.pool.request(request).await;
        let response = response.map_err(|error| self.convert_error(&error, error.is_connect()))?;
        if response.status().is_success() {
            return Ok(response);
        }
        Err(Error::Api(self.read_json::<ErrorResponse>(response).await?.error))
    }

    async fn read_json<T: DeserializeOwned>(&self, response: Response<Incoming>) -> Result<T> {
        let status = response.status();
        let body =
            collect_body(response).await.map_err(|error| self.convert_error(&error, false))?;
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
        let (url, cause) = (self.0.url.clone(), error.to_string());
        if is_connect { Error::Connect { url, cause } } else { Error::Transport { url, cause } }
    }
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
