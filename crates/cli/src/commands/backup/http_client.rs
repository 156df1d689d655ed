//! Sends `object_store`'s requests with the project's HTTP and TLS libraries. It follows no redirect
//! and uses no proxy, so only the configured endpoint is ever contacted.

use std::time::Duration;

use futures_util::stream;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Incoming;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{Client, connect};
use hyper_util::rt::TokioExecutor;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use tokio::time::timeout;

/// The longest wait for a response, or for more of its body.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// A request also gets the time that its body takes at this rate.
const MIN_BYTES_PER_SECOND: usize = 16 << 10;

#[derive(Debug, Clone)]
pub struct HyperClient(Client<HttpsConnector<connect::HttpConnector>, HttpRequestBody>);

impl HyperClient {
    /// Fails if `uses_tls` is set and the system has no root certificates.
    pub fn new(uses_tls: bool) -> std::io::Result<Self> {
        let connector = zoweave_runtime::https_connector::build_https_connector(uses_tls)?;
        Ok(Self(Client::builder(TokioExecutor::new()).build(connector)))
    }
}

impl HttpConnector for HyperClient {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for HyperClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let upload_seconds = request.body().content_length() / MIN_BYTES_PER_SECOND;
        let limit = RESPONSE_TIMEOUT + Duration::from_secs(upload_seconds as u64);
        let result = timeout(limit, self.0.request(request)).await.map_err(convert_timeout)?;
        let response = result.map_err(|error| {
            let kind = if error.is_connect() {
                HttpErrorKind::Connect
            } else {
                HttpErrorKind::Interrupted
            };
            HttpError::new(kind, error)
        })?;
        Ok(response.map(|body| {
            let frames = stream::try_unfold(body, |mut body: Incoming| async {
                let frame =
                    timeout(RESPONSE_TIMEOUT, body.frame()).await.map_err(convert_timeout)?;
                let frame = (frame.transpose())
                    .map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))?;
                Ok(frame.map(|frame| (frame, body)))
            });
            HttpResponseBody::new(StreamBody::new(frames))
        }))
    }
}

fn convert_timeout(error: tokio::time::error::Elapsed) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, error)
}
