//! Following a node's events.

use std::collections::VecDeque;

use crate::retry::{POLL_WAIT_MS, retry_call};
use crate::types::{Event, EventsRequest};
use crate::{Client, Result};

/// Reconnects by itself. Lost events appear as [`EventData::Gap`](crate::types::EventData::Gap).
pub struct EventStream {
    client: Client,
    request: EventsRequest,
    buffered: VecDeque<Event>,
}

impl Client {
    /// Returns the stored alerts and every event after this call, or those after `request.cursor`.
    pub async fn follow_events(&self, request: EventsRequest) -> Result<EventStream> {
        let request = EventsRequest { wait_ms: 0, ..request };
        let mut stream = EventStream { client: self.clone(), request, buffered: VecDeque::new() };
        stream.fetch_events().await?;
        stream.request.wait_ms = POLL_WAIT_MS;
        Ok(stream)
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

    async fn fetch_events(&mut self) -> Result<()> {
        let response = retry_call(|| self.client.poll_events(&self.request)).await?;
        self.request.cursor = Some(response.cursor);
        self.buffered = response.events.into();
        Ok(())
    }
}
