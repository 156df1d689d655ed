//! Following a node's events.

use std::collections::VecDeque;

use futures_util::TryStreamExt;
use hyper::body::Incoming;
use hyper::{Method, StatusCode};
use sse_stream::{Sse, SseStream};

use crate::retry::{Backoff, retry_call};
use crate::transport::{RESPONSE_TIMEOUT, ResponseSource, apply_timeout, parse_json};
use crate::types::{Event, EventsRequest, EventsResponse};
use crate::{Client, Error, Result};

/// Reconnects by itself. Lost events appear as [`EventData::Gap`](crate::types::EventData::Gap).
pub struct EventStream {
    client: Client,
    request: EventsRequest,
    connection: Option<EventConnection>,
    buffered: VecDeque<Event>,
}

/// One connection with server-sent events. Unlike a poll, it needs no request per response.
pub struct EventConnection {
    client: Client,
    source: ResponseSource,
    frames: SseStream<Incoming>,
    /// The events that precede the next cursor.
    events: Vec<Event>,
}

impl Client {
    /// Returns the stored alerts and every event after this call, or those after `request.cursor`.
    pub async fn follow_events(&self, request: EventsRequest) -> Result<EventStream> {
        let (client, buffered) = (self.clone(), VecDeque::new());
        let mut stream = EventStream { client, request, connection: None, buffered };
        while !stream.fetch_events().await? {}
        Ok(stream)
    }

    /// As [`Client::follow_events`], for a caller that handles reconnection itself.
    pub async fn connect_to_events(&self, request: &EventsRequest) -> Result<EventConnection> {
        let types = Vec::from_iter(request.types.iter().map(ToString::to_string));
        let parameters = [
            ("types", (!types.is_empty()).then(|| types.join(","))),
            ("agent", request.agent.as_ref().map(ToString::to_string)),
            ("cursor", request.cursor.clone()),
        ];
        let query = serde_urlencoded::to_string(parameters).expect("strings are encodable");
        let path = format!("/v1/events?{query}");
        let response = self.fetch_response(Method::GET, &path, Vec::new());
        let (source, response) = apply_timeout(RESPONSE_TIMEOUT, response).await?;
        let frames = SseStream::new(response.into_body());
        Ok(EventConnection { client: self.clone(), source, frames, events: Vec::new() })
    }
}

impl EventStream {
    /// Cancel safe. Fails only permanently, such as after the token's revocation.
    pub async fn receive_event(&mut self) -> Result<Event> {
        loop {
            if let Some(event) = self.buffered.pop_front() {
                return Ok(event);
            }
            self.fetch_events().await?;
        }
    }

    /// Returns false if the connection was lost instead.
    async fn fetch_events(&mut self) -> Result<bool> {
        let Self { client, request, connection, buffered } = self;
        let open_connection = match connection {
            Some(connection) => connection,
            None => connection.insert(retry_call(|| client.connect_to_events(request)).await?),
        };
        match open_connection.receive_events().await {
            Ok(response) => {
                (request.cursor, *buffered) = (Some(response.cursor), response.events.into());
                Ok(true)
            }
            Err(error) => {
                *connection = None;
                Backoff::default().sleep(None).await;
                if error.is_transient() { Ok(false) } else { Err(error) }
            }
        }
    }
}

impl EventConnection {
    /// Cancel safe. The first response comes at once, and an idle node sends empty ones.
    pub async fn receive_events(&mut self) -> Result<EventsResponse> {
        let Self { client, source, frames, events } = self;
        let read = read_until_cursor(client, frames, events);
        apply_timeout(RESPONSE_TIMEOUT, client.read_from_source(source, read)).await
    }
}

async fn read_until_cursor(
    client: &Client,
    frames: &mut SseStream<Incoming>,
    events: &mut Vec<Event>,
) -> Result<EventsResponse> {
    let convert_error = |error| client.convert_error(&error, false);
    while let Some(Sse { data, id, .. }) = frames.try_next().await.map_err(convert_error)? {
        if let Some(data) = data {
            events.push(parse_json(StatusCode::OK, data.as_bytes())?);
        }
        if let Some(cursor) = id {
            return Ok(EventsResponse { events: std::mem::take(events), cursor });
        }
    }
    Err(Error::Transport { url: client.url().into(), cause: "the event stream ended".into() })
}
