//! The event log, as a long poll and as server-sent events. The stream is a loop of long polls.

use std::convert::Infallible;

use axum::http::HeaderMap;
use axum::response::sse::{self, Sse};
use futures_util::{Stream, StreamExt, stream};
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
async fn poll_events(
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
) -> Result<Sse<impl Stream<Item = Result<sse::Event, Infallible>>>, HttpError> {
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
    Ok(Sse::new(responses.flat_map(|response| stream::iter(encode_response(response))).map(Ok)))
}

fn parse_types(text: &str) -> Result<Vec<EventType>, ApiError> {
    text.split(',')
        .map(|name| EventType::deserialize(StrDeserializer::new(name.trim())))
        .collect::<Result<_, serde::de::value::Error>>()
        .map_err(|error| ApiError::invalid_request(format!("types: {error}")))
}

/// Only the last event carries the cursor, so a reader that is cut off within a response gets the
/// whole response again.
fn encode_response(response: EventsResponse) -> Vec<sse::Event> {
    let encode_event =
        |event| sse::Event::default().json_data(event).expect("events are serializable");
    let mut events: Vec<_> = response.events.into_iter().map(encode_event).collect();
    let last_event = events.pop().unwrap_or_default().id(response.cursor);
    events.push(last_event);
    events
}
