//! What the two halves of the gateway put in a carrier's messages.

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};
use zoweave_client::types::{A2A_QUEUE, Digest, Failure, Name, Payload};

use super::marker::MarkerIds;

/// Tells the agent which verified peer sent a request.
pub(super) const SENDER_HEADER: &str = "zoweave-sender";
/// Lists the verified agents for which that peer acts, from its direct delegator to the root.
pub(super) const DELEGATORS_HEADER: &str = "zoweave-delegators";

/// Request headers that describe one HTTP connection, or that only a trusted proxy may set.
const DROPPED_REQUEST_HEADERS: [&str; 16] = [
    "accept-encoding",
    "connection",
    "content-encoding",
    "content-length",
    "expect",
    "forwarded",
    "host",
    "keep-alive",
    "proxy",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
    "x-method-override",
    "x-real-ip",
    "x-rewrite-url",
];
const DROPPED_REQUEST_HEADER_PREFIXES: [&str; 5] =
    ["proxy-", "x-forwarded-", "x-http-method", "x-original-", "zoweave-"];

/// Request headers that cannot identify a caller. An agent may accept any other as a credential.
const ANONYMOUS_HEADERS: [&str; 15] = [
    "a2a-extensions",
    "a2a-version",
    "accept",
    "accept-language",
    "baggage",
    "cache-control",
    "content-type",
    "if-modified-since",
    "if-none-match",
    "pragma",
    "traceparent",
    "tracestate",
    "user-agent",
    "x-a2a-extensions",
    "x-request-id",
];

/// No other response header passes, so a peer cannot redirect a client or set a cookie on loopback.
const RESPONSE_HEADERS: [&str; 6] =
    ["cache-control", "content-type", "etag", "last-modified", "retry-after", "www-authenticate"];
const A2A_HEADER_PREFIXES: [&str; 2] = ["a2a-", "x-a2a-"];

/// Ten times what hyper parses. A `HeaderMap` panics beyond 24,576 names.
const MAX_HEADER_COUNT: usize = 1000;

/// The message that opens a carrier. The only later message of the connector is empty, and means
/// that its client has disconnected.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Request {
    pub path: String,
    pub query: Option<String>,
    pub headers: Headers,
    /// A JSON-RPC request. Absent in a request for the card.
    pub body: Option<String>,
    /// The possible markers of the call's task, if the connector does not know the task.
    pub marker: Option<MarkerIds>,
    pub connector: Option<ConnectorRun>,
}

/// One process of the connector.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ConnectorRun {
    pub id: Name,
    /// Of the listen address, which a restarted connector shares with its predecessor.
    pub address_digest: Digest,
}

/// A message of the exposer: one `Response`, or `StreamStart`, any `Event`s and `StreamEnd`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Frame {
    Response(Response),
    StreamStart(Headers),
    Event {
        /// From 0. A node can discard an update without failing its task, such as at its expiry.
        index: u64,
        event: Option<String>,
        id: Option<String>,
        data: String,
    },
    StreamEnd {
        /// Absent if the exposer closed the stream before its end.
        event_count: Option<u64>,
    },
    /// Within a stream. Its acknowledgement shows that the connector still runs.
    Probe,
    /// The only frame if a restore has failed the request's `marker`. The agent was not called.
    MarkerFailure(Failure),
    /// Replaces the remaining frames.
    Failure(Failure),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Response {
    pub status: u16,
    pub headers: Headers,
    pub body: String,
}

/// The side that receives headers filters them, since it cannot trust its peer to. Each character of
/// a value stands for one byte, as in ISO 8859-1.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(try_from = "Vec<(String, String)>")]
pub(super) struct Headers(Vec<(String, String)>);

/// The exposer's queues. The agent's other queues stay free for other applications.
#[derive(Clone, Copy)]
pub(super) enum Queue {
    Calls,
    /// A cancellation must not wait for the calls that it would end. Nor must the request for the
    /// card with which a connector announces its start.
    Cancellations,
    /// See [`super::marker`].
    Markers,
}

impl Queue {
    pub fn to_name(self) -> Name {
        let name = match self {
            Self::Calls => A2A_QUEUE,
            Self::Cancellations => "a2a-cancel",
            Self::Markers => "a2a-markers",
        };
        name.parse().expect("the literal is a valid name")
    }
}

impl Request {
    /// Returns a digest of all that the agent may authenticate the caller by.
    pub fn digest_credentials(&self) -> Digest {
        let credentials = (&self.path, &self.query, self.headers.list_credentials());
        Digest::hash_bytes(&encode_payload(&credentials).bytes)
    }
}

/// Removes the first frame from an update's payload, which can have several events of a stream.
/// Returns `None` if that is invalid.
pub(super) fn take_frame(bytes: &mut Bytes) -> Option<Frame> {
    let mut frames = serde_json::Deserializer::from_slice(bytes).into_iter();
    let frame = frames.next().and_then(Result::ok);
    *bytes = bytes.slice(if frame.is_some() { frames.byte_offset() } else { bytes.len() }..);
    frame
}

pub(super) fn encode_payload(message: &impl Serialize) -> Payload {
    serde_json::to_string(message).expect("wire types are serializable").into()
}

impl Response {
    pub fn from_json(body: String) -> Self {
        Self::new(StatusCode::OK, "application/json", body)
    }

    pub fn from_text(status: StatusCode, text: impl Into<String>) -> Self {
        Self::new(status, "text/plain; charset=utf-8", text.into())
    }

    fn new(status: StatusCode, content_type: &str, body: String) -> Self {
        let headers = Headers(vec![(CONTENT_TYPE.to_string(), content_type.to_owned())]);
        Self { status: status.as_u16(), headers, body }
    }
}

impl axum::response::IntoResponse for Response {
    fn into_response(self) -> axum::response::Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::BAD_GATEWAY);
        (status, self.headers.to_response_headers(), self.body).into_response()
    }
}

impl Headers {
    /// Returns the request headers that the agent may accept as credentials, sorted.
    pub fn list_credentials(&self) -> Vec<(String, String)> {
        let Self(mut credentials) =
            Self::from(&self.to_header_map(|name| {
                is_forwarded(name) && !is_listed(name, &ANONYMOUS_HEADERS, &[])
            }));
        credentials.sort();
        credentials
    }

    pub fn to_request_headers(&self) -> HeaderMap {
        self.to_header_map(is_forwarded)
    }

    pub fn to_response_headers(&self) -> HeaderMap {
        self.to_header_map(|name| is_listed(name, &RESPONSE_HEADERS, &A2A_HEADER_PREFIXES))
    }

    fn to_header_map(&self, is_kept: impl Fn(&HeaderName) -> bool) -> HeaderMap {
        (self.0.iter())
            .filter_map(|(name, value)| Some((name.parse().ok()?, decode_header_value(value)?)))
            .filter(|(name, _)| is_kept(name))
            .collect()
    }
}

impl From<&HeaderMap> for Headers {
    fn from(headers: &HeaderMap) -> Self {
        let pairs = headers.iter().map(|(name, value)| {
            (name.to_string(), value.as_bytes().iter().copied().map(char::from).collect())
        });
        Self(pairs.collect())
    }
}

impl TryFrom<Vec<(String, String)>> for Headers {
    type Error = String;

    fn try_from(pairs: Vec<(String, String)>) -> Result<Self, String> {
        match pairs.len() {
            0..=MAX_HEADER_COUNT => Ok(Self(pairs)),
            count => Err(format!("header count is {count}, and the limit is {MAX_HEADER_COUNT}")),
        }
    }
}

fn decode_header_value(value: &str) -> Option<HeaderValue> {
    let bytes: Vec<u8> = value.chars().map(u8::try_from).collect::<Result<_, _>>().ok()?;
    HeaderValue::from_bytes(&bytes).ok()
}

fn is_forwarded(name: &HeaderName) -> bool {
    !is_listed(name, &DROPPED_REQUEST_HEADERS, &DROPPED_REQUEST_HEADER_PREFIXES)
}

fn is_listed(name: &HeaderName, names: &[&str], prefixes: &[&str]) -> bool {
    // CGI and WSGI servers do not distinguish the two characters.
    let name = name.as_str().replace('_', "-");
    names.contains(&name.as_str()) || prefixes.iter().any(|prefix| name.starts_with(prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_of_a_peer_are_filtered() {
        let names = ["A2A-Version", "Host", "Zoweave_Sender", "X-Forwarded-For", "Location", "a b"];
        let headers = Headers(names.map(|name| (name.to_owned(), "1".to_owned())).into());
        let list_names = |map: HeaderMap| map.keys().map(HeaderName::to_string).collect::<Vec<_>>();
        assert_eq!(list_names(headers.to_request_headers()), ["a2a-version", "location"]);
        assert_eq!(list_names(headers.to_response_headers()), ["a2a-version"]);
    }

    #[test]
    fn peer_cannot_override_the_path_or_the_method() {
        let names = ["X-Original-URL", "X-Rewrite-URL", "X-HTTP-Method-Override", "Proxy"];
        let headers = Headers(names.map(|name| (name.to_owned(), "1".to_owned())).into());
        assert!(headers.to_request_headers().is_empty());
    }
}
