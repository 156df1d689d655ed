//! Runs an application's handlers, once per message and once per task.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use crate::router::Router;
use crate::tracker::Subject;
use crate::types::*;
use crate::{Agent, Consumer, ConsumerOptions, Delivery, Error, Result, Task};

/// A handler's error. It is logged, and its text is not sent to the peer.
pub type HandlerError = Box<dyn std::error::Error + Send + Sync>;

type HandlerFuture<T> = BoxFuture<'static, Result<T, HandlerError>>;
type MessageHandler = dyn Fn(ReceivedMessage) -> HandlerFuture<Option<Payload>> + Send + Sync;
type TaskHandler = dyn Fn(ReceivedMessage, Task) -> HandlerFuture<Payload> + Send + Sync;

#[must_use]
pub struct ServerBuilder {
    agent: Agent,
    options: ConsumerOptions,
    message_handler: Box<MessageHandler>,
    task_handler: Option<Box<TaskHandler>>,
}

/// Running handlers. Dropping it begins the same stop as [`Server::close`].
#[must_use]
pub struct Server {
    stop: oneshot::Sender<()>,
    dispatcher: JoinHandle<Result<()>>,
}

impl Agent {
    /// Messages and tasks for which the builder gets no handler are rejected.
    pub fn build_server(&self) -> ServerBuilder {
        ServerBuilder {
            agent: self.clone(),
            options: ConsumerOptions::default(),
            message_handler: Box::new(|_| {
                Box::pin(async { Err("the server has no message handler".into()) })
            }),
            task_handler: None,
        }
    }
}

impl ServerBuilder {
    /// `max_in_flight` is the number of concurrent handlers. `agents` has no effect.
    pub fn with_options(self, options: ConsumerOptions) -> Self {
        Self { options, ..self }
    }

    /// The message is acknowledged when `handler` returns. If its sender awaits a reply, a
    /// returned payload is sent as the reply. An error or a panic rejects the message.
    pub fn on_message<F>(
        self,
        handler: impl Fn(ReceivedMessage) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Option<Payload>, HandlerError>> + Send + 'static,
    {
        Self { message_handler: Box::new(move |message| Box::pin(handler(message))), ..self }
    }

    /// `handler` gets the task's request. Its result completes the task, and an error or a panic
    /// fails it. Its future is dropped if the requester or a node ends the task first.
    pub fn on_task<F>(
        self,
        handler: impl Fn(ReceivedMessage, Task) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Payload, HandlerError>> + Send + 'static,
    {
        Self {
            task_handler: Some(Box::new(move |request, task| Box::pin(handler(request, task)))),
            ..self
        }
    }

    pub fn start(self) -> Server {
        Server::spawn(|stopped| Arc::new(self).dispatch_deliveries(stopped))
    }

    async fn dispatch_deliveries(
        self: Arc<Self>,
        mut stopped: oneshot::Receiver<()>,
    ) -> Result<()> {
        let agents = Some(vec![self.agent.name().clone()]);
        let options = ConsumerOptions { agents, ..self.options.clone() };
        let mut consumer = Consumer::start(self.agent.client().clone(), options);
        let (router, mut handlers) = (Router::default(), JoinSet::new());
        loop {
            tokio::select! {
                biased;
                _ = &mut stopped => break,
                Some(_) = handlers.join_next() => {}
                delivery = consumer.receive_delivery() => self.dispatch_delivery(delivery?, &router, &mut handlers),
            }
        }
        if !handlers.is_empty() {
            consumer.set_max_in_flight(0).await;
        }
        // The running handlers still get their tasks' messages.
        while !handlers.is_empty() {
            tokio::select! {
                _ = handlers.join_next() => {}
                delivery = consumer.receive_delivery() => {
                    if let Some(delivery) = route_task_input(delivery?, &router) {
                        delivery.release();
                    }
                }
            }
        }
        consumer.close().await
    }

    fn dispatch_delivery(
        self: &Arc<Self>,
        delivery: Delivery,
        router: &Router,
        handlers: &mut JoinSet<()>,
    ) {
        let Some(delivery) = route_task_input(delivery, router) else { return };
        match delivery.message.task.filter(|task| task.role == TaskRole::Worker) {
            Some(TaskContext { id, .. }) => {
                let task = Task::new(self.agent.clone(), id, router.add_route(Subject::Task(id)));
                handlers.spawn(self.clone().run_task_handler(delivery, task))
            }
            None => handlers.spawn(self.clone().run_message_handler(delivery)),
        };
    }

    async fn run_message_handler(self: Arc<Self>, Delivery { message, guard }: Delivery) {
        let id = message.id;
        let reply = message.reply_queue.is_some().then(|| message.build_reply(Payload::default()));
        let result = catch_panic(async {
            if let Some((payload, reply)) = (self.message_handler)(message).await?.zip(reply) {
                self.agent.submit(SendRequest { payload, ..reply }).await?;
            }
            Ok(())
        });
        match result.await {
            Ok(()) => guard.settle(Settlement::Acknowledge),
            Err(error) => {
                tracing::warn!(message_id = %id, ?error, "the message handler failed");
                guard.settle(Settlement::Reject);
            }
        }
    }

    /// Holds the claim of the request, so that the task stays with this consumer and fails with it.
    async fn run_task_handler(self: Arc<Self>, Delivery { message, guard }: Delivery, task: Task) {
        let last_update = tokio::select! {
            update = self.compute_last_update(message, &task) => Some(update),
            () = task.wait_for_interruption() => None,
        };
        if let Some((state, payload)) = last_update.filter(|_| task.needs_last_update())
            && let Err(error) = task.send_update(Some(state), payload).await
            && error.code() != Some(ErrorCode::TaskEnded)
        {
            tracing::warn!(task_id = %task.id(), %error, "the node refused the task's result");
            let reason =
                (error.code() == Some(ErrorCode::TooLarge)).then_some(FailureReason::TooLarge);
            let request =
                UpdateTaskRequest { state: Some(TaskState::Failed), reason, ..Default::default() };
            let _ = task.submit_update(request).await;
        }
        guard.settle(Settlement::Acknowledge);
    }

    async fn compute_last_update(
        &self,
        request: ReceivedMessage,
        task: &Task,
    ) -> (TaskState, Payload) {
        let Some(handler) = &self.task_handler else {
            return (TaskState::Rejected, Payload::default());
        };
        match catch_panic(async { handler(request, task.clone()).await }).await {
            Ok(payload) => (TaskState::Completed, payload),
            Err(error) => {
                tracing::warn!(task_id = %task.id(), ?error, "the task handler failed");
                (TaskState::Failed, Payload::default())
            }
        }
    }
}

impl Server {
    /// `dispatch` must return soon after its receiver completes.
    pub(crate) fn spawn<F>(dispatch: impl FnOnce(oneshot::Receiver<()>) -> F) -> Self
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (stop, stopped) = oneshot::channel();
        Self { stop, dispatcher: tokio::spawn(dispatch(stopped)) }
    }

    /// Serves until `shutdown` completes and then closes, or until the node refuses to be polled.
    pub async fn run_until(mut self, shutdown: impl Future) -> Result<()> {
        tokio::select! {
            result = &mut self.dispatcher => return result.unwrap_or(Err(Error::Closed)),
            _ = shutdown => {}
        }
        self.close().await
    }

    /// Starts no further handler, and waits until the running ones are acknowledged.
    pub async fn close(self) -> Result<()> {
        drop(self.stop);
        self.dispatcher.await.unwrap_or(Err(Error::Closed))
    }
}

/// Returns `delivery` unless it is a requester's update of a task.
fn route_task_input(delivery: Delivery, router: &Router) -> Option<Delivery> {
    let is_update = |task: TaskContext| {
        task.role == TaskRole::Worker && task.state != Some(TaskState::Submitted)
    };
    if !delivery.message.task.is_some_and(is_update) {
        return Some(delivery);
    }
    // Input for a handler that no longer runs is rejected, which fails the task.
    let Delivery { message, guard } = router.route_delivery(delivery)?;
    let is_input = message.task_state().is_none() && !message.payload.bytes.is_empty();
    guard.settle(if is_input { Settlement::Reject } else { Settlement::Acknowledge });
    None
}

async fn catch_panic<T>(
    handler: impl Future<Output = Result<T, HandlerError>>,
) -> Result<T, HandlerError> {
    AssertUnwindSafe(handler).catch_unwind().await.unwrap_or_else(|_| Err("panic".into()))
}
