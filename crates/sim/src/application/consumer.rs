//! The consumer's side of exactly-once processing. It forgets each message as early as the contract
//! in `zoweave_client::types` allows, so that a node which relies on more is caught.

use zoweave_client::types::limits::MAX_WAIT_MS;
use zoweave_client::types::{DeliveryKey, PollRequest, SettleRequest, SettleStatus, Settlement};
use zoweave_node::command::InboxCommand;
use zoweave_node::{Command, Reply};
use zoweave_protocol::collections::HashSet;
use zoweave_protocol::{Instant, Name};

use super::files::normalize_payload;
use super::{Call, Messages};
use crate::Observation;
use crate::world::World;

const LEASE_MS: u64 = 5000;
pub(crate) const DEFAULT_MAX_IN_FLIGHT: usize = 64;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum ConsumerMode {
    /// Handles and acknowledges every message.
    #[default]
    Acknowledge,
    /// Handles and rejects every message.
    Reject,
    /// Starts handlers, which finish only after the mode changes.
    Hold,
    /// Does not poll, so that messages wait in the inbox.
    Idle,
}

#[derive(Default)]
pub(crate) struct Consumer {
    node: usize,
    /// Its index in the node's pool.
    index: usize,
    generation: u32,
    pub max_in_flight: usize,
    pub mode: ConsumerMode,
    /// If present, the consumer asks for redelivery.
    pub max_attempts: Option<u32>,
    cursor: Option<String>,
    is_polling: bool,
    remembered: HashSet<DeliveryKey>,
    /// The remembered keys that a poll has returned again.
    reoffered: HashSet<DeliveryKey>,
    /// Answered acknowledgements, to forget once the open poll has returned.
    settled: Vec<DeliveryKey>,
    /// When each unacknowledged handler ends.
    handlers: Vec<(Instant, DeliveryKey)>,
}

impl Consumer {
    pub fn new(node: usize, index: usize, max_in_flight: usize, mode: ConsumerMode) -> Self {
        Self { node, index, max_in_flight, mode, ..Self::default() }
    }

    /// Replaces the consumer with a new process. The caller cancels its open calls.
    pub fn restart(&mut self) {
        *self = Self {
            generation: self.generation + 1,
            max_attempts: self.max_attempts,
            ..Self::new(self.node, self.index, self.max_in_flight, self.mode)
        };
    }

    pub fn next_handler_end(&self) -> Option<Instant> {
        self.handlers.iter().map(|(end, _)| *end).min().filter(|_| self.mode != ConsumerMode::Hold)
    }

    pub fn add_due_calls(&mut self, now: Instant, calls: &mut Vec<(Call, Command)>) {
        if self.mode != ConsumerMode::Idle && !std::mem::replace(&mut self.is_polling, true) {
            let defaults = PollRequest::new(self.format_id());
            let request = PollRequest {
                cursor: self.cursor.clone(),
                max_in_flight: self.max_in_flight,
                wait_ms: MAX_WAIT_MS,
                lease_ms: LEASE_MS,
                redeliver: self.max_attempts.is_some(),
                max_attempts: self.max_attempts.unwrap_or(defaults.max_attempts),
                ..defaults
            };
            calls.push((Call::PollInbox(self.index), InboxCommand::Poll(request).into()));
        }
        if self.next_handler_end().is_none_or(|end| end > now) {
            return;
        }
        let consumer = self.format_id();
        let settlement = match self.mode {
            ConsumerMode::Reject => Settlement::Reject,
            _ => Settlement::Acknowledge,
        };
        for (_, key) in self.handlers.extract_if(.., |(end, _)| *end <= now) {
            let request = SettleRequest { consumer: consumer.clone(), messages: vec![key.clone()] };
            let command = InboxCommand::Settle { settlement, request };
            calls.push((Call::Acknowledge(self.index, key), command.into()));
        }
    }

    /// Returns whether the poll offered a message.
    pub fn handle_poll_reply(
        &mut self,
        world: &mut World,
        messages: &Messages,
        reply: Option<Reply>,
    ) -> bool {
        self.is_polling = false;
        let mut has_messages = false;
        if let Some(Reply::Polled(response)) = reply {
            self.cursor = Some(response.cursor);
            has_messages = !response.messages.is_empty();
            for mut received in response.messages.into_iter().map(Box::new) {
                received.payload = normalize_payload(&received.payload);
                if self.remembered.insert(received.key()) {
                    let end = world.draw_deadline(|timing| &timing.handler_duration);
                    self.handlers.push((end, received.key()));
                    let (node, message) = (self.node, messages.find_received(&received));
                    world.record_observation(Observation::HandlerStarted {
                        node,
                        consumer: self.index,
                        message,
                        received,
                    });
                } else {
                    self.reoffered.insert(received.key());
                }
            }
        }
        self.forget_settled_keys();
        has_messages
    }

    /// Returns whether the acknowledgement was answered for good.
    pub fn handle_settle_reply(
        &mut self,
        world: &mut World,
        messages: &Messages,
        key: DeliveryKey,
        reply: Option<Reply>,
    ) -> bool {
        let status = match reply {
            Some(Reply::Settled(statuses)) => statuses[0],
            _ => SettleStatus::Unconfirmed,
        };
        if status == SettleStatus::Unconfirmed {
            self.handlers.push((world.now, key));
            return false;
        }
        let (node, message) = (self.node, messages.find_index(&key));
        world.record_observation(Observation::MessageSettled { node, message, status });
        self.settled.push(key);
        if !self.is_polling {
            self.forget_settled_keys();
        }
        true
    }

    fn format_id(&self) -> Name {
        format!("consumer-{}-{}-{}", self.node, self.index, self.generation)
            .parse()
            .expect("the name is valid")
    }

    fn forget_settled_keys(&mut self) {
        for key in self.settled.drain(..) {
            self.remembered.swap_remove(&key);
            // As the libraries do: the offer was stale or a new claim, and only the node knows which.
            if self.reoffered.swap_remove(&key) {
                self.cursor = None;
            }
        }
    }
}
