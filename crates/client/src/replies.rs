//! A queue that only one agent handle reads, for its requests' replies and its tasks' updates.
//!
//! A reply can overtake the response that tells its call the id to await. A message with no route
//! is therefore kept until the calls that were open at its arrival have ended. Others pass it.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use tokio::sync::oneshot;

use crate::router::{Route, Router, get_subject};
use crate::tracker::Subject;
use crate::types::{Name, limits};
use crate::{Client, Consumer, ConsumerOptions, Delivery, Result, Server, lock_mutex};

pub(crate) type LateReplyHandler = Box<dyn Fn(Delivery) + Send>;

pub(crate) struct ReplyQueue {
    pub name: Name,
    state: Arc<Mutex<State>>,
    /// The consumer's id and its task.
    consumer: Mutex<Option<(Name, Server)>>,
}

/// A call that may still add a route.
pub(crate) struct OpenCall {
    /// The id of the queue's consumer.
    pub consumer: Name,
    number: u64,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    router: Router,
    call_count: u64,
    open_calls: BTreeSet<u64>,
    unrouted: HashMap<Option<Subject>, Vec<Delivery>>,
    /// The keys of `unrouted`, each with `call_count` at its first message's arrival.
    arrivals: VecDeque<(u64, Option<Subject>)>,
    late_reply_handler: Option<LateReplyHandler>,
}

impl ReplyQueue {
    pub fn new() -> Self {
        Self { name: crate::generate_name(), state: Arc::default(), consumer: Mutex::default() }
    }

    /// Starts the consumer, unless it runs.
    pub fn open_call(&self, client: &Client, agent: &Name) -> OpenCall {
        let mut consumer = lock_mutex(&self.consumer);
        let (consumer, _) = consumer.get_or_insert_with(|| {
            let options = ConsumerOptions {
                agents: Some(vec![agent.clone()]),
                queue: Some(self.name.clone()),
                max_in_flight: limits::MAX_BATCH_ITEMS,
                ..ConsumerOptions::default()
            };
            let consumer = Consumer::start(client.clone(), options);
            (
                consumer.id().clone(),
                Server::spawn(|stopped| route_replies(self.state.clone(), consumer, stopped)),
            )
        });
        let state = &mut *lock_mutex(&self.state);
        state.call_count += 1;
        state.open_calls.insert(state.call_count);
        OpenCall { consumer: consumer.clone(), number: state.call_count, state: self.state.clone() }
    }

    pub fn set_late_reply_handler(&self, handler: LateReplyHandler) {
        lock_mutex(&self.state).late_reply_handler = Some(handler);
    }

    pub async fn close(&self) -> Result<()> {
        let Some((_, consumer)) = lock_mutex(&self.consumer).take() else { return Ok(()) };
        consumer.close().await
    }
}

impl OpenCall {
    pub fn add_route(self, subject: Subject) -> Route {
        let mut state = lock_mutex(&self.state);
        let route = state.router.add_route(subject);
        for delivery in state.unrouted.remove(&Some(subject)).unwrap_or_default() {
            state.router.route_delivery(delivery);
        }
        route
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut state = lock_mutex(&self.state);
        state.open_calls.remove(&self.number);
        state.settle_unexpected_messages();
    }
}

impl State {
    fn handle_delivery(&mut self, delivery: Delivery) {
        let Some(delivery) = self.router.route_delivery(delivery) else { return };
        let subject = get_subject(&delivery.message);
        if !self.unrouted.contains_key(&subject) {
            self.arrivals.push_back((self.call_count, subject));
        }
        self.unrouted.entry(subject).or_default().push(delivery);
        self.settle_unexpected_messages();
    }

    fn settle_unexpected_messages(&mut self) {
        let oldest_call = self.open_calls.first().copied().unwrap_or(u64::MAX);
        while let Some((_, subject)) =
            self.arrivals.pop_front_if(|(call_count, _)| *call_count < oldest_call)
        {
            for delivery in self.unrouted.remove(&subject).unwrap_or_default() {
                match (subject, &self.late_reply_handler) {
                    // The node keeps the task's question and result for `Agent::resume_task`.
                    (Some(Subject::Task(_)), _) => drop(delivery.acknowledge()),
                    (_, Some(handler)) => handler(delivery),
                    (_, None) => delivery.reject(),
                }
            }
        }
    }
}

async fn route_replies(
    state: Arc<Mutex<State>>,
    mut consumer: Consumer,
    mut stopped: oneshot::Receiver<()>,
) -> Result<()> {
    loop {
        tokio::select! {
            delivery = consumer.receive_delivery() => lock_mutex(&state).handle_delivery(delivery?),
            _ = &mut stopped => break,
        }
    }
    lock_mutex(&state)
        .unrouted
        .drain()
        .flat_map(|(_, deliveries)| deliveries)
        .for_each(Delivery::release);
    consumer.close().await
}
