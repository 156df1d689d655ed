//! Hands replies and task messages to the calls that await them.
//!
//! A task's message is acknowledged at once and buffered, so that one unread task cannot use up
//! the consumer's claims and stall the others. A reply is acknowledged when its call reads it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::consumer::SettlementGuard;
use crate::tracker::Subject;
use crate::types::*;
use crate::{Delivery, Error, Result, lock_mutex};

/// The unread bytes of one route. A message beyond them is rejected, and ends the route.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// What a message costs in addition to its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

type Buffered = Result<(ReceivedMessage, Option<SettlementGuard>, OwnedSemaphorePermit)>;

#[derive(Clone, Default)]
pub(crate) struct Router(Arc<Mutex<HashMap<Subject, RouteSender>>>);

struct RouteSender {
    messages: mpsc::UnboundedSender<Buffered>,
    free_bytes: Arc<Semaphore>,
}

/// Receives the messages about one subject, until it is dropped.
pub(crate) struct Route {
    router: Router,
    subject: Subject,
    messages: mpsc::UnboundedReceiver<Buffered>,
    replay: Replay,
}

/// The question or the end of a resumed task, which an earlier reader may have consumed.
#[derive(Default)]
struct Replay {
    /// It is yielded after `unread_count` messages, unless it is among them.
    item: Option<Box<Result<ReceivedMessage>>>,
    unread_count: usize,
    yielded_id: Option<MessageId>,
}

impl Router {
    pub(crate) fn add_route(&self, subject: Subject) -> Route {
        let (sender, messages) = mpsc::unbounded_channel();
        let free_bytes = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES));
        lock_mutex(&self.0).insert(subject, RouteSender { messages: sender, free_bytes });
        Route { router: self.clone(), subject, messages, replay: Replay::default() }
    }

    /// Returns `delivery` if no route takes it.
    pub(crate) fn route_delivery(&self, delivery: Delivery) -> Option<Delivery> {
        let Some(subject) = get_subject(&delivery.message) else { return Some(delivery) };
        let mut routes = lock_mutex(&self.0);
        let Some(route) = routes.get(&subject) else { return Some(delivery) };
        let byte_count = (delivery.message.payload.bytes.len() + MESSAGE_OVERHEAD_BYTES) as u32;
        match route.free_bytes.clone().try_acquire_many_owned(byte_count) {
            Ok(permit) => {
                let _ = route.messages.send(Ok(match subject {
                    Subject::Task(_) => (delivery.acknowledge(), None, permit),
                    Subject::Message(_) => (delivery.message, Some(delivery.guard), permit),
                }));
            }
            Err(_) => {
                let message = format!("the unread messages exceed {MAX_BUFFERED_BYTES} bytes");
                let _ =
                    route.messages.send(Err(ApiError::new(ErrorCode::TooLarge, message).into()));
                routes.remove(&subject);
                delivery.reject();
            }
        }
        None
    }
}

pub(crate) fn get_subject(message: &ReceivedMessage) -> Option<Subject> {
    message.task.map(|task| Subject::Task(task.id)).or(message.reply_to.map(Subject::Message))
}

impl Route {
    pub(crate) fn set_replay(&mut self, task: TaskDetails) {
        let TaskInfo { state, reason, .. } = task.info;
        let error = match reason {
            Some(reason) if !reason.is_set_by_worker() => {
                Error::Failed(Failure { reason, may_have_been_processed: true })
            }
            _ => Error::TaskNotCompleted { state, reason, payload: Payload::default() },
        };
        let item = if state.is_terminal() {
            Some(task.result.ok_or(error))
        } else {
            task.question.map(Ok)
        };
        self.replay =
            Replay { item: item.map(Box::new), unread_count: task.unread_count, yielded_id: None };
    }

    /// Cancel safe.
    pub(crate) async fn receive_message(&mut self) -> Result<ReceivedMessage> {
        let replay = &mut self.replay;
        if let Some(item) = replay.item.take_if(|_| replay.unread_count == 0) {
            return item.inspect(|message| replay.yielded_id = Some(message.id));
        }
        loop {
            let (message, guard, _) = self.messages.recv().await.ok_or(Error::Closed)??;
            if let Some(guard) = guard {
                guard.settle(Settlement::Acknowledge);
            }
            replay.unread_count = replay.unread_count.saturating_sub(1);
            replay.item.take_if(|item| matches!(&**item, Ok(other) if other.id == message.id));
            if replay.yielded_id != Some(message.id) {
                return Ok(message);
            }
        }
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        let mut routes = lock_mutex(&self.router.0);
        self.messages.close();
        // A call with the same idempotency key may have replaced this route.
        if routes.get(&self.subject).is_some_and(|route| route.messages.is_closed()) {
            routes.remove(&self.subject);
        }
    }
}
