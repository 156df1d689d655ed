//! Hands a task's messages to its handles.
//!
//! A message is acknowledged when a handle reads it, so that an unread one can go to another process.
//! Beyond a limit, the reply queue evicts unread messages, since their claims would stall its other
//! calls. A server keeps them, since the node gives their claims no slot.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::types::*;
use crate::{Delivery, Error, Result, lock_mutex};

/// The unread messages whose claims the reply queue holds, and the read ones whose claims a route keeps.
const MAX_HELD_COUNT: usize = 4096;
const MAX_HELD_BYTES: usize = 64 << 20;
/// The unread bytes of one route. It discards the messages beyond them.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// What a message costs in addition to its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

type Buffered = Result<(ReceivedMessage, OwnedSemaphorePermit)>;

#[derive(Clone, Default)]
pub(crate) struct Router(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    routes: HashMap<TaskId, Vec<RouteSender>>,
    /// Each task's key in `arrivals`, and its unsettled messages.
    held: HashMap<TaskId, (u64, VecDeque<Delivery>)>,
    arrivals: BTreeMap<u64, TaskId>,
    held_count: usize,
    held_bytes: usize,
    /// Why the consumer has stopped.
    error: Option<Error>,
}

struct RouteSender {
    messages: mpsc::UnboundedSender<Buffered>,
    free_bytes: Arc<Semaphore>,
    /// Its messages are evicted on arrival, until it has read them all.
    is_lagging: bool,
    /// At a requester. A later deadline belongs to a later task with the same id.
    deadline: Option<Timestamp>,
}

/// The messages of a task that one handle has not read.
pub(crate) struct Route {
    pub router: Router,
    pub task_id: TaskId,
    pub request_send_id: Option<SendId>,
    /// Present at a requester.
    pub deadline: Option<Timestamp>,
    pub expired_count: u64,
    /// The lost updates for which no read has failed yet.
    pub unreported_count: u64,
    messages: mpsc::UnboundedReceiver<Buffered>,
    /// The next message, or the error that follows the last one.
    first: Option<Buffered>,
    /// The cost of the kept claims, by their settlement beyond the limit.
    kept_bytes: HashMap<Settlement, usize>,
}

impl Router {
    /// The route starts with the task's held messages.
    pub fn add_route(
        &self,
        task_id: TaskId,
        request_send_id: Option<SendId>,
        deadline: Option<Timestamp>,
    ) -> Route {
        let (sender, messages) = mpsc::unbounded_channel();
        let free_bytes = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES));
        let mut sender = RouteSender { messages: sender, free_bytes, is_lagging: false, deadline };
        let mut state = lock_mutex(&self.0);
        if let Some(deadline) = deadline {
            for earlier in state.routes.get(&task_id).into_iter().flatten() {
                earlier.fail_if_superseded(task_id, deadline);
            }
        }
        for delivery in state.held.get(&task_id).into_iter().flat_map(|(_, held)| held) {
            sender.add_message(&delivery.message);
        }
        if state.error.is_none() {
            state.routes.entry(task_id).or_default().push(sender);
        }
        Route {
            router: self.clone(),
            task_id,
            request_send_id,
            deadline,
            messages,
            first: None,
            kept_bytes: HashMap::new(),
            expired_count: 0,
            unreported_count: 0,
        }
    }

    /// The task's present routes get no further message.
    pub fn remove_routes(&self, task_id: TaskId) {
        lock_mutex(&self.0).routes.remove(&task_id);
    }

    pub fn has_route(&self, task_id: TaskId) -> bool {
        lock_mutex(&self.0).routes.contains_key(&task_id)
    }

    /// Rejects input that exceeds its route's buffer, which fails the task.
    pub fn route_input(&self, task_id: TaskId, delivery: Delivery) {
        let state = &mut *lock_mutex(&self.0);
        let mut has_overflowed = false;
        for route in state.routes.get_mut(&task_id).into_iter().flatten() {
            route.add_message(&delivery.message);
            has_overflowed |= route.free_bytes.is_closed();
        }
        if has_overflowed { delivery.reject() } else { state.hold_delivery(task_id, delivery) }
    }

    pub fn route_delivery(&self, task_id: TaskId, delivery: Delivery) {
        let state = &mut *lock_mutex(&self.0);
        let mut is_lagging = false;
        for route in state.routes.get_mut(&task_id).into_iter().flatten() {
            route.add_message(&delivery.message);
            is_lagging |= route.is_lagging;
        }
        if is_lagging {
            return delivery.guard.settle(Settlement::Evict);
        }
        state.hold_delivery(task_id, delivery);
        while (state.held_count > MAX_HELD_COUNT || state.held_bytes > MAX_HELD_BYTES)
            && let Some(&oldest_id) = state.arrivals.values().next()
        {
            while state.settle_first(oldest_id, Settlement::Evict, |_| true).is_some() {}
            for route in state.routes.get_mut(&oldest_id).into_iter().flatten() {
                route.is_lagging = true;
            }
        }
    }

    pub fn acknowledge_message(&self, task_id: TaskId, id: MessageId) {
        lock_mutex(&self.0).settle_first(task_id, Settlement::Acknowledge, |held| held.id == id);
    }

    /// Settles the task's held messages that satisfy `is_selected`.
    pub fn settle_task(
        &self,
        task_id: TaskId,
        settlement: Settlement,
        is_selected: impl Fn(&ReceivedMessage) -> bool,
    ) {
        let mut state = lock_mutex(&self.0);
        while state.settle_first(task_id, settlement, &is_selected).is_some() {}
    }

    /// Releases the held messages. Each route then yields only `error`.
    pub fn close(&self, error: Error) {
        let closed = State { error: Some(error), ..State::default() };
        let state = std::mem::replace(&mut *lock_mutex(&self.0), closed);
        state.held.into_values().flat_map(|(_, held)| held).for_each(Delivery::release);
    }

    pub fn get_error(&self) -> Option<Error> {
        lock_mutex(&self.0).error.clone()
    }
}

impl State {
    fn hold_delivery(&mut self, task_id: TaskId, delivery: Delivery) {
        self.held_count += 1;
        self.held_bytes += compute_size(&delivery.message);
        let (_, held) = self.held.entry(task_id).or_insert_with(|| {
            let number = self.arrivals.keys().next_back().map_or(0, |number| number + 1);
            self.arrivals.insert(number, task_id);
            (number, VecDeque::new())
        });
        held.push_back(delivery);
    }

    fn settle_first(
        &mut self,
        task_id: TaskId,
        settlement: Settlement,
        is_selected: impl Fn(&ReceivedMessage) -> bool,
    ) -> Option<()> {
        let (number, held) = self.held.get_mut(&task_id)?;
        let delivery = held.remove(held.iter().position(|held| is_selected(&held.message))?)?;
        if held.is_empty() {
            self.arrivals.remove(number);
            self.held.remove(&task_id);
        }
        self.held_count -= 1;
        self.held_bytes -= compute_size(&delivery.message);
        delivery.guard.settle(settlement);
        Some(())
    }
}

impl RouteSender {
    /// Ends the route after its buffered messages if `deadline` is that of a later task.
    fn fail_if_superseded(&self, task_id: TaskId, deadline: Timestamp) {
        if self.deadline.is_some_and(|own| own < deadline) && !self.free_bytes.is_closed() {
            self.free_bytes.close();
            let _ = self.messages.send(Err(build_superseded_error(task_id)));
        }
    }

    fn add_message(&mut self, message: &ReceivedMessage) {
        if let Some(task) = message.task {
            self.fail_if_superseded(task.id, task.deadline);
        }
        self.is_lagging &= self.free_bytes.available_permits() < MAX_BUFFERED_BYTES;
        if self.free_bytes.is_closed() {
            return;
        }
        let permit = self.free_bytes.clone().try_acquire_many_owned(compute_size(message) as u32);
        let _ = self.messages.send(permit.map(|permit| (message.clone(), permit)).map_err(|_| {
            self.free_bytes.close();
            let message = format!("the unread messages exceed {MAX_BUFFERED_BYTES} bytes");
            ApiError::new(ErrorCode::TooLarge, message).into()
        }));
    }
}

impl Route {
    /// Cancel safe. After an overflow, it yields the code `too_large`.
    pub async fn wait_for_message(&mut self) -> Result<()> {
        if self.first.is_none() {
            self.first = Some(self.messages.recv().await.unwrap_or(Err(Error::Closed)));
        }
        let own_error = || self.first.as_ref()?.as_ref().err().cloned();
        self.router.get_error().or_else(own_error).map_or(Ok(()), Err)
    }

    /// Keeps the claim of a message that was taken. Beyond a limit, it gets `settlement` instead.
    pub fn keep_claim(&mut self, message: &ReceivedMessage, settlement: Settlement) {
        let kept_bytes = self.kept_bytes.entry(settlement).or_default();
        *kept_bytes += compute_size(message).max(MAX_HELD_BYTES / MAX_HELD_COUNT);
        if *kept_bytes > MAX_HELD_BYTES {
            lock_mutex(&self.router.0)
                .settle_first(self.task_id, settlement, |held| held.id == message.id);
        }
    }

    pub fn has_message(&self) -> bool {
        !self.messages.is_empty() || matches!(self.first, Some(Ok(_)))
    }

    /// Returns the message for which [`Self::wait_for_message`] has waited.
    pub fn take_message(&mut self) -> Option<ReceivedMessage> {
        Some(self.first.take_if(|first| first.is_ok())?.ok()?.0)
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        let routes = &mut lock_mutex(&self.router.0).routes;
        self.messages.close();
        let Some(senders) = routes.get_mut(&self.task_id) else { return };
        senders.retain(|sender| !sender.messages.is_closed());
        if senders.is_empty() {
            routes.remove(&self.task_id);
        }
    }
}

pub(crate) fn build_superseded_error(task_id: TaskId) -> Error {
    ApiError::new(ErrorCode::TaskEnded, format!("a later task has the id {task_id}")).into()
}

fn compute_size(message: &ReceivedMessage) -> usize {
    message.payload.bytes.len() + MESSAGE_OVERHEAD_BYTES
}
