//! Runs an application's handlers, once per message and once per task.

use std::collections::{HashMap, VecDeque};
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use crate::types::*;
use crate::{
    Agent, Client, Consumer, ConsumerOptions, Delivery, Error, Result, RetryLater, Task, lock_mutex,
};

/// A handler's error. It is logged, and its text is not sent to the peer.
pub type HandlerError = Box<dyn std::error::Error + Send + Sync>;

type HandlerFuture<T> = BoxFuture<'static, Result<T, HandlerError>>;
type MessageHandler = dyn Fn(ReceivedMessage) -> HandlerFuture<Option<Payload>> + Send + Sync;
type TaskHandler = dyn Fn(ReceivedMessage, Task) -> HandlerFuture<Payload> + Send + Sync;

#[must_use]
pub struct ServerBuilder {
    client: Client,
    /// Absent if `options` selects the agents.
    agent: Option<Agent>,
    /// Those of the selected agents that have had a task or a reply.
    opened_agents: Mutex<HashMap<Name, Agent>>,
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
    handlers: JoinSet<()>,
    /// The node's limit does not count a handler whose claim it has lost, as in a restore.
    waiting: VecDeque<Delivery>,
    is_stopping: bool,
}

impl Agent {
    /// Messages and tasks for which the builder gets no handler are rejected.
    pub fn build_server(&self) -> ServerBuilder {
        let builder = self.client().build_server().with_options(ConsumerOptions::default());
        ServerBuilder { agent: Some(self.clone()), ..builder }
    }
}

impl Client {
    /// As [`Agent::build_server`], for any number of agents through one poll. By default it serves all
    /// that the token covers, with 64 handlers at once and one for each agent.
    pub fn build_server(&self) -> ServerBuilder {
        ServerBuilder {
            client: self.clone(),
            agent: None,
            opened_agents: Mutex::default(),
            options: ConsumerOptions {
                max_in_flight: 64,
                max_in_flight_per_agent: Some(1),
                ..ConsumerOptions::default()
            },
            message_handler: Box::new(|_| {
                Box::pin(async { Err("the server has no message handler".into()) })
            }),
            task_handler: None,
        }
    }
}

impl ServerBuilder {
    /// `max_in_flight` is the number of concurrent handlers. `agents` has no effect on an agent's server.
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
        let agents = self.agent.as_ref().map(|agent| vec![agent.name().clone()]);
        let options = ConsumerOptions {
            agents: agents.or(self.options.agents.clone()),
            ..self.options.clone()
        };
        let mut consumer = Consumer::start_with(self.client.clone(), options, true);
        let mut dispatcher = Dispatcher {
            builder: self,
            handlers: JoinSet::new(),
            waiting: VecDeque::new(),
            is_stopping: false,
        };
        while !(dispatcher.is_stopping && dispatcher.handlers.is_empty()) {
            tokio::select! {
                biased;
                _ = &mut stopped, if !dispatcher.is_stopping => {
                    dispatcher.is_stopping = true;
                    if !dispatcher.handlers.is_empty() {
                        consumer.set_max_in_flight(0).await;
                    }
                }
                Some(_) = dispatcher.handlers.join_next() => {}
                delivery = consumer.receive_delivery() => dispatcher.dispatch_delivery(delivery?),
            }
            dispatcher.start_waiting_handlers();
        }
        let agents = std::mem::take(&mut *lock_mutex(&dispatcher.builder.opened_agents));
        let closings = futures_util::future::try_join_all(agents.values().map(Agent::close));
        let (consumer_result, agents_result) = tokio::join!(consumer.close(), closings);
        consumer_result.and(agents_result.map(drop))
    }

    async fn open_agent(&self, name: &Name) -> Result<Agent> {
        let known =
            self.agent.clone().or_else(|| lock_mutex(&self.opened_agents).get(name).cloned());
        if let Some(agent) = known {
            return Ok(agent);
        }
        let info = self.client.retry_lookup(|| self.client.get_agent(name)).await?;
        let create_agent = || Agent::new(self.client.clone(), info);
        Ok(lock_mutex(&self.opened_agents).entry(name.clone()).or_insert_with(create_agent).clone())
    }

    /// The claim keeps a task with this consumer, and fails it if this process dies.
    async fn run_handler(self: Arc<Self>, delivery: Delivery) {
        let Some(context) = delivery.message.task.filter(|task| task.role == TaskRole::Worker)
        else {
            return self.run_message_handler(delivery).await;
        };
        let Delivery { message, guard } = delivery;
        match self.open_agent(&message.agent).await {
            Ok(agent) => {
                let task =
                    Task::from_request(agent, context.id, &message, compute_lifetime(&message));
                guard.settle(self.run_task_handler(message, &task).await);
            }
            Err(error) => {
                tracing::warn!(task_id = %context.id, %error, "cannot open the task's agent")
            }
        }
    }

    async fn run_message_handler(&self, Delivery { message, guard }: Delivery) {
        let (id, name, lifetime) = (message.id, message.agent.clone(), compute_lifetime(&message));
        let reply = message.reply_queue.is_some().then(|| message.build_reply(Payload::default()));
        let result = catch_panic(async {
            if let Some((payload, reply)) = (self.message_handler)(message).await?.zip(reply) {
                match self
                    .open_agent(&name)
                    .await?
                    .submit_reply(SendRequest { payload, ..reply }, lifetime)
                    .await
                {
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
            Err(ref error) if let Some(retry) = error.downcast_ref::<RetryLater>() => {
                guard.settle(retry.to_settlement());
            }
            Err(ref error) => {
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
        match find_refusal(task.submit_change(request).await.map(drop)) {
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
            Err(ref error) if let Some(retry) = error.downcast_ref::<RetryLater>() => {
                task.set_settlement(retry.to_settlement());
                // No chunk of this attempt may follow one of the next.
                let _ = task.writer().run_in_order(true, || ()).await;
                (TaskState::Failed, Payload::default())
            }
            Err(ref error) => {
                task.cancel_suspension();
                tracing::warn!(task_id = %task.id(), ?error, "the task handler failed");
                (TaskState::Failed, Payload::default())
            }
        }
    }
}

impl Dispatcher {
    fn dispatch_delivery(&mut self, delivery: Delivery) {
        let context = delivery.message.task.filter(|task| task.role == TaskRole::Worker);
        if context.is_none_or(|task| task.state == Some(TaskState::Submitted)) {
            self.waiting.push_back(delivery);
        } else if is_input(&delivery.message) {
            // Another consumer has left this task. Rejecting its input fails it, if it is open.
            delivery.reject();
        } else {
            delivery.acknowledge();
        }
    }

    fn start_waiting_handlers(&mut self) {
        while (self.is_stopping || self.handlers.len() < self.builder.options.max_in_flight)
            && let Some(delivery) = self.waiting.pop_front()
        {
            match self.is_stopping {
                true => delivery.release(),
                false => drop(self.handlers.spawn(self.builder.clone().run_handler(delivery))),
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
