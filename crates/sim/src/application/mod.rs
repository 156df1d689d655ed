//! The application beside each node. It uses the node's commands as an SDK uses the local API, and
//! outlives the node's crashes and restores.

mod consumer;
pub(crate) mod files;
mod sender;

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_client::types::limits::MAX_WAIT_MS;
use zoweave_client::types::{DeliveryKey, EventData, EventsRequest};
use zoweave_node::command::EventsCommand;
use zoweave_node::{Command, Reply};
use zoweave_protocol::Instant;
use zoweave_runtime::RequestId;

pub use self::consumer::ConsumerMode;
pub(crate) use self::consumer::{Consumer, DEFAULT_MAX_IN_FLIGHT};
pub use self::files::build_file_payload;
pub use self::sender::MessageRequest;
pub(crate) use self::sender::Messages;
use self::sender::Sender;
use crate::world::World;
use crate::{MessageIndex, Observation};

/// The delay after a call that failed or must be repeated.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// What an open call is for.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Call {
    PollEvents,
    /// Both have the consumer's index.
    PollInbox(usize),
    Acknowledge(usize, DeliveryKey),
    Submit(Vec<MessageIndex>),
    Upload(MessageIndex),
    AwaitOutcomes(Vec<MessageIndex>),
}

pub(crate) struct Application {
    node: usize,
    pub consumers: Vec<Consumer>,
    /// Since when the consumers have been in [`ConsumerMode::Idle`].
    pub idle_since: Option<Instant>,
    pub sender: Sender,
    pub open_calls: BTreeMap<RequestId, Call>,
    event_cursor: Option<String>,
    is_polling_events: bool,
    retry_time: Option<Instant>,
}

impl Application {
    pub fn new(node: usize) -> Self {
        Self {
            node,
            consumers: vec![Consumer::new(node, 0, DEFAULT_MAX_IN_FLIGHT, ConsumerMode::default())],
            idle_since: None,
            sender: Sender::default(),
            open_calls: BTreeMap::new(),
            event_cursor: None,
            is_polling_events: false,
            retry_time: None,
        }
    }

    /// Returns when [`Self::take_due_calls`] has work even if no reply arrives.
    pub fn next_event_time(&self) -> Option<Instant> {
        self.retry_time
            .or_else(|| self.consumers.iter().filter_map(Consumer::next_handler_end).min())
    }

    pub fn take_due_calls(
        &mut self,
        now: Instant,
        messages: &mut Messages,
    ) -> Vec<(Call, Command)> {
        let mut calls = Vec::new();
        self.retry_time.take_if(|time| *time <= now);
        if self.retry_time.is_some() {
            return calls;
        }
        if !std::mem::replace(&mut self.is_polling_events, true) {
            let cursor = self.event_cursor.clone();
            let request =
                EventsRequest { cursor, wait_ms: MAX_WAIT_MS, ..EventsRequest::default() };
            calls.push((Call::PollEvents, EventsCommand::Poll(request).into()));
        }
        self.consumers.iter_mut().for_each(|consumer| consumer.add_due_calls(now, &mut calls));
        self.sender.add_due_calls(messages, &mut calls);
        calls
    }

    /// `reply` is `None` if the node stopped, or the connection to it broke, before it answered.
    pub fn handle_reply(
        &mut self,
        world: &mut World,
        messages: &mut Messages,
        call: Call,
        reply: Option<Reply>,
    ) {
        let is_answered = reply.is_some();
        let has_progress = match call {
            Call::PollEvents => self.handle_events(world, reply),
            Call::PollInbox(index) => {
                self.consumers[index].handle_poll_reply(world, messages, reply)
            }
            Call::Acknowledge(index, key) => {
                self.consumers[index].handle_settle_reply(world, messages, key, reply)
            }
            Call::Submit(batch) => self.sender.handle_submit_reply(world, messages, batch, reply),
            Call::Upload(message) => {
                self.sender.handle_upload_reply(world, messages, message, reply)
            }
            Call::AwaitOutcomes(batch) => {
                self.sender.handle_outcomes(world, messages, batch, reply)
            }
        };
        if is_answered && !has_progress {
            self.retry_time = Some(world.now + RETRY_DELAY);
        }
    }

    fn handle_events(&mut self, world: &mut World, reply: Option<Reply>) -> bool {
        self.is_polling_events = false;
        let Some(Reply::Events(response)) = reply else { return false };
        let is_first_response = self.event_cursor.replace(response.cursor).is_none();
        let has_events = !response.events.is_empty();
        for event in response.events.into_iter().map(|event| event.data) {
            if !matches!(event, EventData::Alert { .. }) {
                world.record_observation(Observation::NodeEvent { node: self.node, event });
            }
        }
        is_first_response || has_events
    }
}
