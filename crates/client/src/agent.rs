//! Sending as one agent: messages, requests and tasks.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tokio::sync::{RwLock, oneshot};

use crate::batcher::Batcher;
use crate::retry::retry_call;
use crate::router::Router;
use crate::tracker::{Subject, Tracker};
use crate::types::*;
use crate::{Client, Consumer, ConsumerOptions, Error, Result, Server, Task, lock_mutex};

const CREATION_WAIT: Duration = Duration::from_secs(30);
/// The lifetime of a request whose `ttl_ms` is absent.
const DEFAULT_REQUEST_TTL_MS: u64 = 60_000;

/// One agent of a node. Clones share their batches and connections.
///
/// Calls continue across restarts of the node. A send is repeated for up to five minutes.
#[derive(Clone)]
pub struct Agent(Arc<Shared>);

struct Shared {
    client: Client,
    info: AgentInfo,
    messages: Batcher<ForAgent<SendRequest>>,
    task_requests: Batcher<ForAgent<OpenTaskRequest>>,
    task_updates: Batcher<TaskUpdate>,
    tracker: OnceLock<Tracker>,
    replies: Replies,
    reply_consumer: Mutex<Option<Server>>,
}

/// A queue that only this handle reads, for its requests' replies and its tasks' updates.
#[derive(Clone)]
struct Replies {
    queue: Name,
    router: Router,
    /// A call holds a read guard until it has added its route. A reply can overtake the response
    /// that tells the call its id, so a message with no route first waits for these calls.
    unrouted_calls: Arc<RwLock<()>>,
}

impl Client {
    /// Returns the agent named `name`, and creates it if the node has none.
    pub async fn open_agent(&self, name: &str) -> Result<Agent> {
        let name = name.parse::<Name>().map_err(|error| Error::Configuration(error.to_string()))?;
        let info = match self.get_agent(&name).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                self.create_agent(&name, CREATION_WAIT).await
            }
            result => result,
        };
        Ok(Agent::new(self.clone(), info?))
    }
}

impl Agent {
    /// Must be called within a Tokio runtime.
    pub fn new(client: Client, info: AgentInfo) -> Self {
        Self(Arc::new(Shared {
            messages: Batcher::start(client.clone()),
            task_requests: Batcher::start(client.clone()),
            task_updates: Batcher::start(client.clone()),
            tracker: OnceLock::new(),
            replies: Replies {
                queue: crate::generate_name(),
                router: Router::default(),
                unrouted_calls: Arc::default(),
            },
            reply_consumer: Mutex::default(),
            client,
            info,
        }))
    }

    pub fn client(&self) -> &Client {
        &self.0.client
    }

    pub fn name(&self) -> &Name {
        &self.0.info.name
    }

    pub fn id(&self) -> AgentId {
        self.0.info.id
    }

    pub fn address(&self) -> &Address {
        &self.0.info.address
    }

    /// Sends a message and waits until it is delivered. A failed one yields [`Error::Failed`].
    ///
    /// Messages keep the order of these calls, however their futures are polled.
    pub fn send(&self, request: SendRequest) -> impl Future<Output = Result<MessageId>> + use<> {
        let (agent, submission) = (self.clone(), self.submit(request));
        async move {
            let id = submission.await?;
            agent.wait_for_outcome(id).await.map(|()| id)
        }
    }

    /// Sends a message and waits only until it is durable in the node's outbox.
    pub fn submit(&self, request: SendRequest) -> impl Future<Output = Result<MessageId>> + use<> {
        let keyed_agent = request.idempotency_key.is_some().then(|| self.clone());
        let submission =
            self.0.messages.submit_item(ForAgent { agent: self.name().clone(), request });
        async move {
            let id = submission.await?.id;
            if let Some(agent) = keyed_agent {
                agent.forget_ending(Subject::Message(id));
            }
            Ok(id)
        }
    }

    /// Waits until a submitted message is delivered. A failed one yields [`Error::Failed`].
    pub async fn wait_for_outcome(&self, id: MessageId) -> Result<()> {
        self.wait_for_end(Subject::Message(id)).await
    }

    /// Sends a message and waits for the recipient's reply, for `request.ttl_ms` or 60 seconds.
    pub async fn request(&self, mut request: SendRequest) -> Result<ReceivedMessage> {
        let timeout = Duration::from_millis(*request.ttl_ms.get_or_insert(DEFAULT_REQUEST_TTL_MS));
        request.reply_queue = Some(self.start_reply_consumer());
        let reply = tokio::time::timeout(timeout, self.fetch_reply(request)).await;
        reply.map_err(|_| Error::Timeout { timeout })?
    }

    /// Opens a task. Its updates go to the returned handle, whatever `request.reply_queue` is.
    pub async fn open_task(&self, mut request: OpenTaskRequest) -> Result<Task> {
        request.reply_queue = Some(self.start_reply_consumer());
        let _guard = self.0.replies.unrouted_calls.read().await;
        let id = self.submit_task(request).await?.task.id;
        self.forget_ending(Subject::Task(id));
        Ok(Task::new(self.clone(), id, self.0.replies.router.add_route(Subject::Task(id)), None))
    }

    /// Waits until all sends are durable and all received replies are acknowledged.
    pub async fn close(&self) -> Result<()> {
        self.0.messages.wait_until_empty().await;
        self.0.task_requests.wait_until_empty().await;
        self.0.task_updates.wait_until_empty().await;
        let Some(consumer) = lock_mutex(&self.0.reply_consumer).take() else { return Ok(()) };
        consumer.close().await
    }

    /// Opens a task with no handle. Its updates go to `request.reply_queue`.
    pub fn submit_task(
        &self,
        request: OpenTaskRequest,
    ) -> impl Future<Output = Result<TaskChange>> + use<> {
        self.0.task_requests.submit_item(ForAgent { agent: self.name().clone(), request })
    }

    /// Updates a task by its id, and waits until the update is durable.
    pub fn submit_task_update(
        &self,
        task: TaskId,
        request: UpdateTaskRequest,
    ) -> impl Future<Output = Result<TaskChange>> + use<> {
        self.0.task_updates.submit_item(TaskUpdate { agent: self.name().clone(), task, request })
    }

    pub(crate) async fn wait_for_end(&self, subject: Subject) -> Result<()> {
        let start_tracker = || Tracker::start(self.client().clone(), self.name().clone());
        self.0.tracker.get_or_init(start_tracker).wait_for_end(subject).await
    }

    /// An application can use an idempotency key again after its first message has expired.
    fn forget_ending(&self, subject: Subject) {
        if let Some(tracker) = self.0.tracker.get() {
            tracker.forget_ending(subject);
        }
    }

    async fn fetch_reply(&self, request: SendRequest) -> Result<ReceivedMessage> {
        let address = request.to.clone();
        let guard = self.0.replies.unrouted_calls.read().await;
        let id = self.submit(request).await?;
        let mut route = self.0.replies.router.add_route(Subject::Message(id));
        drop(guard);
        let receive_reply = async {
            let recipient = match address {
                Address::Identifier { id, .. } => id,
                Address::Name(_) => {
                    retry_call(|| self.client().get_message(self.name(), id)).await?.recipient
                }
            };
            loop {
                let message = route.receive_message().await?;
                if message.sender == recipient {
                    return Ok(message);
                }
            }
        };
        tokio::select! {
            biased;
            reply = receive_reply => reply,
            Err(error) = self.wait_for_outcome(id) => Err(error),
        }
    }

    /// Returns the name of the reply queue.
    fn start_reply_consumer(&self) -> Name {
        let replies = &self.0.replies;
        lock_mutex(&self.0.reply_consumer).get_or_insert_with(|| {
            let options = ConsumerOptions {
                agents: Some(vec![self.name().clone()]),
                queue: Some(replies.queue.clone()),
                max_in_flight: limits::MAX_BATCH_ITEMS,
                ..ConsumerOptions::default()
            };
            let consumer = Consumer::start(self.client().clone(), options);
            Server::spawn(|stopped| replies.clone().route_replies(consumer, stopped))
        });
        replies.queue.clone()
    }
}

impl Replies {
    async fn route_replies(
        self,
        mut consumer: Consumer,
        mut stopped: oneshot::Receiver<()>,
    ) -> Result<()> {
        loop {
            let delivery = tokio::select! {
                delivery = consumer.receive_delivery() => delivery?,
                _ = &mut stopped => return consumer.close().await,
            };
            if let Some(delivery) = self.router.route_delivery(delivery) {
                drop(self.unrouted_calls.write().await);
                if let Some(unexpected) = self.router.route_delivery(delivery) {
                    unexpected.reject();
                }
            }
        }
    }
}
