//! The event log, as a long poll and as server-sent events. The stream is a loop of long polls.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde::de::value::StrDeserializer;
use utoipa::IntoParams;
use utoipa_axum::routes;
use zoweave_client::types::*;

use super::Routes;
use crate::api::caller::Caller;
use crate::api::extract::{Query, check_range, check_wait};
use crate::api::response::{HttpError, Json, JsonResult};
use crate::command::EventsCommand;

/// An idle stream repeats its cursor at this interval, which keeps proxies from closing it.
const HEARTBEAT_INTERVAL_MS: u64 = 15_000;
/// More than there are event types. It bounds the cost of matching one event.
const MAX_TYPE_COUNT: u64 = 32;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(poll_events, stream_events))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct StreamQuery {
    /// Event types, separated by commas. By default, all.
    types: Option<String>,
    /// Omits the events of the node's other agents.
    agent: Option<Name>,
    /// The last `id` that the reader received. The header `Last-Event-ID` overrides it.
    cursor: Option<String>,
}

/// Waits for the events after a cursor.
#[utoipa::path(post, path = "/v1/events", request_body = EventsRequest,
    responses((status = OK, body = EventsResponse)))]
pub(super) async fn poll_events(
    caller: Caller,
    Json(request): Json<EventsRequest>,
) -> JsonResult<EventsResponse> {
    Ok(Json(run_poll(&caller, request).await?))
}

async fn run_poll(caller: &Caller, mut request: EventsRequest) -> Result<EventsResponse, ApiError> {
    check_wait(request.wait_ms)?;
    check_range("length of types", request.types.len() as u64, 0, MAX_TYPE_COUNT)?;
    request.agent = caller.restrict_filter(request.agent)?;
    caller.run_command(EventsCommand::Poll(request)).await
}

/// Streams events. Each `data` line is one event.
#[utoipa::path(get, path = "/v1/events", params(StreamQuery),
    responses((status = OK, body = Event, content_type = "text/event-stream")))]
async fn stream_events(
    caller: Caller,
    headers: HeaderMap,
    Query(query): Query<StreamQuery>,
) -> Result<impl IntoResponse, HttpError> {
    let last_event_id = headers
        .get("last-event-id")
        .map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned());
    let request = EventsRequest {
        cursor: last_event_id.or(query.cursor),
        types: query.types.as_deref().map(parse_types).transpose()?.unwrap_or_default(),
        agent: query.agent,
        wait_ms: 0,
    };
    // The first poll precedes the response, so that a refusal gets its HTTP status.
    let first_response = run_poll(&caller, request.clone()).await?;
    let request = EventsRequest {
        cursor: Some(first_response.cursor.clone()),
        wait_ms: HEARTBEAT_INTERVAL_MS,
        ..request
    };
    let later_responses = stream::unfold((caller, request), |(caller, mut request)| async move {
        let response = run_poll(&caller, request.clone()).await.ok()?;
        request.cursor = Some(response.cursor.clone());
        Some((response, (caller, request)))
    });
    let responses = stream::iter([first_response]).chain(later_responses);
    let nginx_buffering = (axum::http::HeaderName::from_static("x-accel-buffering"), "no");
    let headers =
        [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-cache"), nginx_buffering];
    Ok((headers, Body::from_stream(responses.map(encode_response))))
}

fn parse_types(text: &str) -> Result<Vec<EventType>, ApiError> {
    text.split(',')
        .map(|name| EventType::deserialize(StrDeserializer::new(name.trim())))
        .collect::<Result<_, serde::de::value::Error>>()
        .map_err(|error| ApiError::invalid_request(format!("types: {error}")))
}

/// Only the last event carries the cursor, so a reader that is cut off within a response gets the
/// whole response again. All events share one chunk, since each chunk wakes the reader.
fn encode_response(response: EventsResponse) -> Result<Vec<u8>, Infallible> {
    let mut chunk = Vec::new();
    for event in &response.events {
        chunk.extend_from_slice(if chunk.is_empty() { b"data: " } else { b"\ndata: " });
        serde_json::to_writer(&mut chunk, event).expect("events are serializable");
        chunk.push(b'\n');
    }
    chunk.extend_from_slice(format!("id: {}\n\n", response.cursor).as_bytes());
    Ok(chunk)
}
