//! A queue that only one agent handle reads, for the replies to its requests.
//!
//! A reply can overtake the response that tells its call the id to await. A message with no route
//! is therefore kept until the calls that were open at its arrival have ended. Others pass it.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{oneshot, watch};

use crate::types::*;
use crate::{Client, Consumer, ConsumerOptions, Delivery, Error, Result, Server, lock_mutex};

pub(crate) type LateReplyHandler = Box<dyn Fn(Delivery) + Send>;

/// The replies to one request, or the consumer's error.
type ReplyRoute = watch::Sender<Vec<Result<ReceivedMessage>>>;

pub(crate) struct ReplyQueue {
    pub name: Name,
    state: Arc<Mutex<State>>,
    consumer: Mutex<Option<Server>>,
}

/// A call that may still add a route.
pub(crate) struct OpenCall {
    number: u64,
    state: Arc<Mutex<State>>,
}

/// One call's wait for a reply. Concurrent calls with one idempotency key share their route.
pub(crate) struct PendingReply {
    key: Option<String>,
    id: Option<MessageId>,
    route: ReplyRoute,
    /// Counts this call among the route's receivers until it is dropped.
    replies: Option<watch::Receiver<Vec<Result<ReceivedMessage>>>>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// Why the consumer has stopped.
    error: Option<Error>,
    /// Each route has the number of its calls.
    reply_routes: HashMap<MessageId, (usize, ReplyRoute)>,
    keyed_routes: HashMap<String, ReplyRoute>,
    call_count: u64,
    open_calls: BTreeSet<u64>,
    /// By the request's id. Each message has `call_count` at its arrival.
    unrouted: HashMap<Option<MessageId>, Vec<(u64, Delivery)>>,
    /// The keys of `unrouted`, each with `call_count` at its first message's arrival.
    arrivals: VecDeque<(u64, Option<MessageId>)>,
    late_reply_handler: Option<LateReplyHandler>,
}

impl ReplyQueue {
    pub fn new() -> Self {
        Self { name: crate::generate_name(), state: Arc::default(), consumer: Mutex::default() }
    }

    /// Starts the consumer, unless it runs.
    pub fn open_call(&self, client: &Client, agent: &Name) -> OpenCall {
        let mut consumer = lock_mutex(&self.consumer);
        let state = &mut *lock_mutex(&self.state);
        if state.error.take().is_some() {
            *consumer = None;
        }
        consumer.get_or_insert_with(|| {
            let options = ConsumerOptions {
                agents: Some(vec![agent.clone()]),
                queue: Some(self.name.clone()),
                max_in_flight: limits::MAX_BATCH_ITEMS,
                // A lost lease returns the unread messages to the queue.
                redeliver: true,
                max_attempts: u32::MAX,
                redeliver_delay: Duration::ZERO,
                ..ConsumerOptions::default()
            };
            let consumer = Consumer::start(client.clone(), options);
            Server::spawn(|stopped| route_replies(self.state.clone(), consumer, stopped))
        });
        state.call_count += 1;
        state.open_calls.insert(state.call_count);
        OpenCall { number: state.call_count, state: self.state.clone() }
    }

    pub fn expect_reply(&self, key: Option<String>) -> PendingReply {
        let routes = &mut lock_mutex(&self.state).keyed_routes;
        let route =
            key.clone().map(|key| routes.entry(key).or_default().clone()).unwrap_or_default();
        PendingReply {
            key,
            id: None,
            replies: Some(route.subscribe()),
            route,
            state: self.state.clone(),
        }
    }

    pub fn set_late_reply_handler(&self, handler: LateReplyHandler) {
        lock_mutex(&self.state).late_reply_handler = Some(handler);
    }

    pub async fn close(&self) -> Result<()> {
        let Some(consumer) = lock_mutex(&self.consumer).take() else { return Ok(()) };
        consumer.close().await
    }
}

impl OpenCall {
    pub fn add_reply_route(self, id: MessageId, reply: &mut PendingReply) {
        let mut state = lock_mutex(&self.state);
        reply.id = Some(id);
        state.reply_routes.entry(id).or_insert_with(|| (0, reply.route.clone())).0 += 1;
        reply.route.send_modify(|replies| replies.extend(state.error.clone().map(Err)));
        state.handle_unrouted_messages(id, self.number);
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut state = lock_mutex(&self.state);
        state.open_calls.remove(&self.number);
        state.settle_unexpected_messages();
    }
}

impl PendingReply {
    pub async fn wait_for_reply(&mut self, sender: AgentId) -> Result<ReceivedMessage> {
        let replies = self.replies.as_mut().ok_or(Error::Closed)?;
        let is_answer = |reply: &&Result<ReceivedMessage>| !matches!(reply, Ok(reply) if reply.sender != sender);
        loop {
            if let Some(reply) = replies.borrow_and_update().iter().find(is_answer) {
                return reply.clone();
            }
            replies.changed().await.map_err(|_| Error::Closed)?;
        }
    }
}

impl Drop for PendingReply {
    fn drop(&mut self) {
        let mut state = lock_mutex(&self.state);
        self.replies = None;
        if let Some(key) = self.key.as_ref().filter(|_| self.route.is_closed()) {
            state.keyed_routes.remove(key);
        }
        if let Some(id) = self.id
            && let Some((call_count, _)) = state.reply_routes.get_mut(&id)
        {
            *call_count -= 1;
            if *call_count == 0 {
                state.reply_routes.remove(&id);
            }
        }
    }
}

impl State {
    fn handle_unrouted_messages(&mut self, id: MessageId, call_number: u64) {
        for (call_count, delivery) in self.unrouted.remove(&Some(id)).unwrap_or_default() {
            // A reply that preceded the call may answer an earlier request with the same key.
            if call_count < call_number {
                self.handle_late_reply(delivery);
            } else {
                self.handle_delivery(delivery);
            }
        }
    }

    fn handle_late_reply(&self, delivery: Delivery) {
        match &self.late_reply_handler {
            Some(handler) => handler(delivery),
            None => delivery.reject(),
        }
    }

    fn handle_delivery(&mut self, delivery: Delivery) {
        let request_id = delivery.message.reply_to;
        if let Some(id) = request_id
            && let Some((_, route)) = self.reply_routes.get(&id)
        {
            return route.send_modify(|replies| replies.push(Ok(delivery.acknowledge())));
        }
        if !self.unrouted.contains_key(&request_id) {
            self.arrivals.push_back((self.call_count, request_id));
        }
        self.unrouted.entry(request_id).or_default().push((self.call_count, delivery));
        self.settle_unexpected_messages();
    }

    fn settle_unexpected_messages(&mut self) {
        let oldest_call = self.open_calls.first().copied().unwrap_or(u64::MAX);
        while let Some((_, request_id)) =
            self.arrivals.pop_front_if(|(call_count, _)| *call_count < oldest_call)
        {
            for (_, delivery) in self.unrouted.remove(&request_id).unwrap_or_default() {
                self.handle_late_reply(delivery);
            }
        }
    }

    fn fail_routes(&mut self, error: Error) {
        for (_, delivery) in self.unrouted.drain().flat_map(|(_, deliveries)| deliveries) {
            delivery.release();
        }
        for (_, route) in self.reply_routes.values() {
            route.send_modify(|replies| replies.push(Err(error.clone())));
        }
        self.error = Some(error);
    }
}

async fn route_replies(
    state: Arc<Mutex<State>>,
    mut consumer: Consumer,
    mut stopped: oneshot::Receiver<()>,
) -> Result<()> {
    loop {
        let delivery = tokio::select! {
            delivery = consumer.receive_delivery() => delivery,
            _ = &mut stopped => break,
        };
        let mut state = lock_mutex(&state);
        let delivery = delivery.inspect_err(|error| state.fail_routes(error.clone()))?;
        state.handle_delivery(delivery);
    }
    lock_mutex(&state).fail_routes(Error::Closed);
    consumer.close().await
}
