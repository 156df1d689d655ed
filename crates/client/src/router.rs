//! Hands replies and task messages to the calls that await them.
//!
//! A routed message is acknowledged at once and buffered, so that one unread task cannot use up
//! the consumer's claims and stall the others.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::tracker::Subject;
use crate::types::ReceivedMessage;
use crate::{Delivery, Error, Result, lock_mutex};

/// The unread bytes of one route. A message beyond them is rejected, which fails its task.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// What a message costs in addition to its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

type Buffered = (ReceivedMessage, OwnedSemaphorePermit);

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
}

impl Router {
    pub(crate) fn add_route(&self, subject: Subject) -> Route {
        let (sender, messages) = mpsc::unbounded_channel();
        let free_bytes = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES));
        lock_mutex(&self.0).insert(subject, RouteSender { messages: sender, free_bytes });
        Route { router: self.clone(), subject, messages }
    }

    /// Returns `delivery` if no route takes it.
    pub(crate) fn route_delivery(&self, delivery: Delivery) -> Option<Delivery> {
        let ReceivedMessage { task, reply_to, payload, .. } = &delivery.message;
        let subject = task.map(|task| Subject::Task(task.id)).or(reply_to.map(Subject::Message));
        let routes = lock_mutex(&self.0);
        let byte_count = (payload.bytes.len() + MESSAGE_OVERHEAD_BYTES) as u32;
        if let Some(route) = subject.and_then(|subject| routes.get(&subject))
            && let Ok(permit) = route.free_bytes.clone().try_acquire_many_owned(byte_count)
        {
            let _ = route.messages.send((delivery.acknowledge(), permit));
            return None;
        }
        Some(delivery)
    }
}

impl Route {
    pub(crate) async fn receive_message(&mut self) -> Result<ReceivedMessage> {
        self.messages.recv().await.map(|(message, _)| message).ok_or(Error::Closed)
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        self.messages.close();
        let mut routes = lock_mutex(&self.router.0);
        // A call with the same idempotency key may have replaced this route.
        if routes.get(&self.subject).is_some_and(|route| route.messages.is_closed()) {
            routes.remove(&self.subject);
        }
    }
}
