//! Runs an application's handlers, once per message and once per task.

use std::collections::{HashMap, HashSet, VecDeque};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

use crate::consumer::SettlementGuard;
use crate::router::Router;
use crate::task::{Origin, WeakTask};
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

/// The messages that a server has claimed.
struct Dispatcher {
    builder: Arc<ServerBuilder>,
    router: Router,
    /// A task's handler returns the settlement of its request.
    handlers: JoinSet<Option<(Task, SettlementGuard, Settlement)>>,
    /// The node's limit does not count a handler whose claim it has lost, as in a restore.
    waiting: VecDeque<(Delivery, Option<Task>)>,
    tasks: HashMap<TaskId, Task>,
    /// The redelivered tasks whose handlers have detached them.
    detached_tasks: HashMap<TaskId, WeakTask>,
    released_task_ids: HashSet<TaskId>,
    is_stopping: bool,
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
        let mut dispatcher = Dispatcher {
            builder: self,
            router: Router::default(),
            handlers: JoinSet::new(),
            waiting: VecDeque::new(),
            tasks: HashMap::new(),
            detached_tasks: HashMap::new(),
            released_task_ids: HashSet::new(),
            is_stopping: false,
        };
        while !(dispatcher.is_stopping && dispatcher.handlers.is_empty()) {
            tokio::select! {
                biased;
                _ = &mut stopped, if !dispatcher.is_stopping => {
                    dispatcher.is_stopping = true;
                    // The running handlers still get their tasks' messages.
                    if !dispatcher.handlers.is_empty() {
                        consumer.set_max_in_flight(0).await;
                    }
                }
                Some(result) = dispatcher.handlers.join_next() => {
                    if let Ok(Some((task, request, settlement))) = result {
                        dispatcher.settle_task(&task, request, settlement);
                    }
                }
                delivery = consumer.receive_delivery() => dispatcher.dispatch_delivery(delivery?),
            }
            dispatcher.start_waiting_handlers();
        }
        consumer.close().await
    }

    async fn run_message_handler(self: Arc<Self>, Delivery { message, guard }: Delivery) {
        let (id, lifetime) = (message.id, compute_lifetime(&message));
        let reply = message.reply_queue.is_some().then(|| message.build_reply(Payload::default()));
        let result = catch_panic(async {
            if let Some((payload, reply)) = (self.message_handler)(message).await?.zip(reply) {
                match self.agent.submit_reply(SendRequest { payload, ..reply }, lifetime).await {
                    Err(error) if error.is_transient() => {
                        tracing::warn!(message_id = %id, %error, "the message expired before the node took its reply");
                    }
                    result => result?,
                }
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

    /// Returns the settlement of `request`. A rejection makes the node fail a task that would stay
    /// open without a handler.
    async fn run_task_handler(&self, request: ReceivedMessage, task: &Task) -> Settlement {
        let (state, payload) = tokio::select! {
            biased;
            () = task.wait_until_superseded() => return Settlement::Acknowledge,
            end = task.wait_for_interruption() => {
                return if end.is_ok() { Settlement::Acknowledge } else { Settlement::Reject };
            }
            update = self.compute_last_update(request, task) => update,
        };
        if let Some(settlement) = task.get_settlement() {
            return settlement;
        }
        let find_refusal = |result: Result<()>| {
            result.err().filter(|error| error.code() != Some(ErrorCode::TaskEnded))
        };
        let Some(error) = find_refusal(task.send_update(Some(state), payload).await) else {
            return Settlement::Acknowledge;
        };
        tracing::warn!(task_id = %task.id(), %error, "the node refused the task's result");
        let reason = (error.code() == Some(ErrorCode::TooLarge)).then_some(FailureReason::TooLarge);
        let request =
            UpdateTaskRequest { state: Some(TaskState::Failed), reason, ..Default::default() };
        match find_refusal(task.submit_update(request).await) {
            None => Settlement::Acknowledge,
            Some(_) => Settlement::Reject,
        }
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

impl Dispatcher {
    fn dispatch_delivery(&mut self, delivery: Delivery) {
        let context = delivery.message.task.filter(|task| task.role == TaskRole::Worker);
        let Some(TaskContext { id, state, .. }) = context else {
            return self.waiting.push_back((delivery, None));
        };
        if state == Some(TaskState::Submitted) {
            if let Some(earlier) = self.tasks.get(&id).cloned() {
                earlier.mark_as_superseded();
                self.settle_input(&earlier, Settlement::Acknowledge);
            }
            self.router.remove_routes(id);
            self.detached_tasks.remove(&id);
            let ServerBuilder { agent, options, .. } = &*self.builder;
            agent.forget_ending(Subject::Task(id));
            let origin = Origin::Worker {
                deadline: Instant::now() + compute_lifetime(&delivery.message),
                redelivers: options.redeliver,
                is_redelivered: delivery.message.redelivered,
                has_earlier_answer: delivery.message.has_earlier_answer,
                attempt: delivery.message.attempt,
            };
            let task = Task::new(
                agent.clone(),
                self.router.add_route(id, Some(delivery.message.send_id), None),
                origin,
            );
            self.tasks.insert(id, task.clone());
            self.released_task_ids.remove(&id);
            return self.waiting.push_back((delivery, Some(task)));
        }
        if self.tasks.contains_key(&id) {
            self.router.route_input(id, delivery);
        } else if self.released_task_ids.contains(&id) && state.is_none() {
            delivery.release();
        } else if self.router.has_route(id) {
            // A detached handle has outlived its handler.
            self.router.route_input(id, delivery);
            if let Some(task) = self.detached_tasks.get(&id).and_then(WeakTask::upgrade) {
                self.settle_skipped_answers(&task);
            }
            self.router.settle_task(id, Settlement::Acknowledge, |_| true);
        } else if is_input(&delivery.message) {
            // Input for a handler that no longer runs is rejected, which fails an open task.
            delivery.reject();
        } else {
            delivery.acknowledge();
        }
    }

    fn start_waiting_handlers(&mut self) {
        while (self.is_stopping || self.handlers.len() < self.builder.options.max_in_flight)
            && let Some((delivery, task)) = self.waiting.pop_front()
        {
            let builder = self.builder.clone();
            match task {
                Some(task) if self.is_stopping => {
                    self.settle_task(&task, delivery.guard, Settlement::Release)
                }
                None if self.is_stopping => delivery.release(),
                // The claim keeps the task with this consumer, and fails it if this process dies.
                Some(task) => drop(self.handlers.spawn(async move {
                    let settlement = builder.run_task_handler(delivery.message, &task).await;
                    Some((task, delivery.guard, settlement))
                })),
                None => {
                    drop(self.handlers.spawn(builder.run_message_handler(delivery).map(|()| None)))
                }
            }
        }
    }

    fn settle_task(&mut self, task: &Task, request: SettlementGuard, settlement: Settlement) {
        request.settle(settlement);
        if !task.is_superseded() {
            self.settle_input(task, settlement);
        }
    }

    fn settle_skipped_answers(&self, task: &Task) {
        let is_skipped = task.build_skip_predicate();
        self.router.settle_task(task.id(), Settlement::Skip, |message| {
            is_input(message) && is_skipped(message)
        });
    }

    /// `settlement` is that of the task's request.
    fn settle_input(&mut self, task: &Task, settlement: Settlement) {
        self.tasks.remove(&task.id());
        if settlement == Settlement::Release {
            self.released_task_ids.insert(task.id());
        } else {
            task.acknowledge_retained_input();
            if let Some(weak_task) = task.downgrade_if_redelivered().filter(|_| task.is_detached())
            {
                self.detached_tasks.retain(|_, task| task.upgrade().is_some());
                self.detached_tasks.insert(task.id(), weak_task);
                self.settle_skipped_answers(task);
            }
            let is_consumed = |message: &ReceivedMessage| task.is_detached() || !is_input(message);
            self.router.settle_task(task.id(), Settlement::Acknowledge, is_consumed);
        }
        // The node fails the released input of an ended task as `task_ended`.
        self.router.settle_task(task.id(), Settlement::Release, |_| true);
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

fn is_input(message: &ReceivedMessage) -> bool {
    message.task_state().is_none() && !message.payload.bytes.is_empty()
}

/// Returns the time from a message's arrival to its expiry, or to its task's deadline.
fn compute_lifetime(message: &ReceivedMessage) -> Duration {
    message
        .task
        .map_or(message.expires_at, |task| task.deadline)
        .duration_since(message.accepted_at)
}

async fn catch_panic<T>(
    handler: impl Future<Output = Result<T, HandlerError>>,
) -> Result<T, HandlerError> {
    AssertUnwindSafe(handler).catch_unwind().await.unwrap_or_else(|_| Err("panic".into()))
}
