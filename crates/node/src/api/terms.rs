//! The header `Zoweave-Term`, which keeps a client from acting on a former active replica's responses.

use axum::http::{HeaderMap, HeaderValue};
use axum::response::{IntoResponse, Response};
use zoweave_client::types::{ReplicaTerm, TERM_HEADER};

use super::response::HttpError;
use crate::replication::{ReplicaState, build_not_active_error};

/// The paths that a replica serves in any role, by their prefixes.
const UNRESTRICTED_PATHS: [&str; 4] = ["/healthz", "/metrics", "/openapi.json", "/v1/replicas"];

/// A replica's term as of the start of one request. If a later one answers, the client only repeats the call.
pub(crate) struct RequestTerm {
    term: ReplicaTerm,
    is_active: bool,
}

impl RequestTerm {
    pub fn new(state: ReplicaState) -> Self {
        let term = ReplicaTerm { register_id: state.register_id.to_string(), number: state.term };
        Self { term, is_active: state.is_active }
    }

    /// Returns the response to a request that this replica must not handle.
    pub fn refuse_request(&self, path: &str, headers: &HeaderMap) -> Option<Response> {
        let seen_term =
            headers.get(TERM_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        let is_outdated = seen_term.is_some_and(|seen: ReplicaTerm| {
            seen.register_id == self.term.register_id && seen.number > self.term.number
        });
        let is_restricted = !UNRESTRICTED_PATHS.iter().any(|prefix| path.starts_with(prefix));
        (is_restricted && (is_outdated || !self.is_active))
            .then(|| HttpError(build_not_active_error()).into_response())
    }

    pub fn add_header(&self, response: &mut Response) {
        let value = HeaderValue::try_from(self.term.to_string()).expect("a term is ASCII");
        response.headers_mut().insert(TERM_HEADER, value);
    }
}
