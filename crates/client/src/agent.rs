//! Sending as one agent: messages, requests and tasks.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::sync::watch;
use zoweave_types::collections::Cache;

use crate::batcher::{Batcher, build_result_error};
use crate::replies::{OpenCall, PendingReply, ReplyQueue};
use crate::retry::retry_call;
use crate::tracker::{Subject, Tracker};
use crate::transcripts::TranscriptReader;
use crate::transport::apply_timeout;
use crate::types::*;
use crate::{Client, Delivery, Error, Result, ResumeOptions, Task, lock_mutex, spawn_call};

const CREATION_WAIT: Duration = Duration::from_secs(30);
/// The lifetime of a request whose `ttl_ms` is absent.
const DEFAULT_REQUEST_TTL_MS: u64 = 60_000;
/// The cache keeps at least half as many of the latest keyed sends, which exceeds a batch.
const SEND_ID_CAPACITY: usize = 65_536;

/// One agent of a node. Clones share their batches and connections.
///
/// Calls continue across restarts of the node. By default, a send is repeated for five minutes.
///
/// Messages, requests and tasks keep the order of the calls, however their futures are polled.
/// Dropping a future after it was polled cancels the call, unless the node already has it.
#[derive(Clone)]
pub struct Agent(Arc<Shared>);

struct Shared {
    client: Client,
    info: AgentInfo,
    batcher: Batcher,
    tracker: OnceLock<Tracker>,
    /// Of the latest message under each of the application's idempotency keys.
    send_ids: Mutex<Cache<MessageId, Option<SendId>>>,
    /// The latest messages without an idempotency key, whose ids no other message has.
    unkeyed_ids: Mutex<Cache<MessageId, ()>>,
    replies: ReplyQueue,
    transcripts: OnceLock<Arc<TranscriptReader>>,
    /// No consumer polls it. It tells the tasks of this handle from those that it must resume.
    task_queue: Name,
    /// Each task with unsent chunks holds a receiver.
    writers: watch::Sender<()>,
}

impl Client {
    /// Returns the agent named `name`, and creates it if the node has none.
    pub async fn open_agent(&self, name: &str) -> Result<Agent> {
        let name = name.parse::<Name>().map_err(|error| Error::Configuration(error.to_string()))?;
        let info = match self.get_agent(&name).await {
            // A node that is still discovering its agents makes the creation wait.
            Err(error)
                if matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::Unavailable)) =>
            {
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
            batcher: Batcher::start(client.clone(), info.name.clone()),
            tracker: OnceLock::new(),
            send_ids: Mutex::new(Cache::new(SEND_ID_CAPACITY)),
            unkeyed_ids: Mutex::new(Cache::new(SEND_ID_CAPACITY)),
            replies: ReplyQueue::new(),
            transcripts: OnceLock::new(),
            task_queue: crate::generate_name(),
            writers: watch::Sender::new(()),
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

    /// Returns how long a send is repeated while the node is unreachable or busy.
    pub fn get_retry_timeout(&self) -> Duration {
        *lock_mutex(&self.0.batcher.retry_timeout)
    }

    /// Applies to the later sends of all clones.
    pub fn set_retry_timeout(&self, timeout: Duration) {
        *lock_mutex(&self.0.batcher.retry_timeout) = timeout;
    }

    /// Sends a message and waits until it is delivered. A failed one yields [`Error::Failed`].
    pub fn send(&self, request: SendRequest) -> impl Future<Output = Result<MessageId>> + use<> {
        let (agent, submission) = (self.clone(), self.submit(request));
        async move {
            let id = submission.await?;
            agent.wait_for_outcome(id).await.map(|()| id).map_err(Error::mark_as_submitted)
        }
    }

    /// Sends a message and waits only until it is durable in the node's outbox.
    pub fn submit(&self, request: SendRequest) -> impl Future<Output = Result<MessageId>> + use<> {
        let (agent, has_key) = (self.clone(), request.idempotency_key.is_some());
        let submission = self.0.batcher.submit_item(Submission::Message(request), Duration::ZERO);
        async move {
            let SubmissionResult::Message(outcome) = submission.await? else {
                return Err(build_result_error());
            };
            if has_key {
                agent.record_keyed_send(&outcome);
            } else {
                lock_mutex(&agent.0.unkeyed_ids).insert(outcome.id, ());
            }
            Ok(outcome.id)
        }
    }

    /// Waits until a submitted message is delivered. A failed one yields [`Error::Failed`].
    pub async fn wait_for_outcome(&self, id: MessageId) -> Result<()> {
        self.wait_for_send(id, self.get_message_key(id).send_id).await
    }

    /// As [`Self::wait_for_outcome`], for a message that was sent through [`Client`] or by another
    /// process. `send_id` is from the response to that send.
    pub async fn wait_for_send(&self, id: MessageId, send_id: Option<SendId>) -> Result<()> {
        if lock_mutex(&self.0.unkeyed_ids).get(&id).is_none() {
            // Another process may have used the idempotency key again since that ending.
            self.forget_ending(Subject::Message(id));
        }
        self.get_or_start_tracker().wait_for_end(Subject::from_message(id, send_id)).await
    }

    /// The key has a `send_id` if this agent has recently submitted `id` with an idempotency key.
    pub fn get_message_key(&self, id: MessageId) -> MessageKey {
        let send_id = lock_mutex(&self.0.send_ids).get(&id).copied().flatten();
        MessageKey { agent: self.name().clone(), id, send_id }
    }

    /// Ends a pending message. Returns whether it is certain that no handler got it.
    pub async fn cancel_message(&self, id: MessageId) -> Result<bool> {
        let key = self.get_message_key(id);
        let outcome = retry_call(|| self.client().cancel_message_by_key(&key)).await?;
        Ok(outcome.failure.is_some_and(|failure| !failure.may_have_been_processed))
    }

    pub async fn list_pending_messages(&self, limit: usize) -> Result<Vec<MessageInfo>> {
        let query = ListQuery { agent: Some(self.name().clone()), limit, ..ListQuery::default() };
        Ok(retry_call(|| self.client().list_messages(&query)).await?.items)
    }

    /// Sends a message and waits for the recipient's reply, for `request.ttl_ms` or 60 seconds.
    pub fn request(
        &self,
        mut request: SendRequest,
    ) -> impl Future<Output = Result<ReceivedMessage>> + use<> {
        let timeout = Duration::from_millis(*request.ttl_ms.get_or_insert(DEFAULT_REQUEST_TTL_MS));
        request.reply_queue = Some(self.0.replies.name.clone());
        let (agent, call, address) = (self.clone(), self.open_call(), request.to.clone());
        let mut reply = self.0.replies.expect_reply(request.idempotency_key.clone());
        let submission = self.submit(request);
        // A reply without a route holds a claim, so the route must not wait for the caller's poll.
        spawn_call(apply_timeout(timeout, async move {
            let id = submission.await?;
            call.add_reply_route(id, &mut reply);
            agent.receive_reply(reply, address, id).await.map_err(Error::mark_as_submitted)
        }))
    }

    /// Passes `handler` the messages of the reply queue that no request awaits any more, instead
    /// of rejecting them. Their senders are not checked. `handler` must not call this agent.
    pub fn set_late_reply_handler(&self, handler: impl Fn(Delivery) + Send + 'static) {
        self.0.replies.set_late_reply_handler(Box::new(handler));
    }

    /// Opens a task. Its updates go to the returned handle, whatever `request.reply_queue` is.
    /// With the `idempotency_key` of an earlier call, it resumes that call's task.
    pub fn open_task(
        &self,
        mut request: OpenTaskRequest,
    ) -> impl Future<Output = Result<Task>> + use<> {
        (request.reply_queue, request.use_transcript) = (Some(self.0.task_queue.clone()), true);
        let (agent, has_key) = (self.clone(), request.idempotency_key.is_some());
        let submission = self.submit_task(request);
        spawn_call(async move {
            let info = submission.await?.task;
            let is_new = info.state == TaskState::Submitted
                && info.queue.as_ref() == Some(&agent.0.task_queue);
            if has_key && !is_new {
                let options = ResumeOptions { index: None, request_send_id: info.request_send_id };
                return agent
                    .resume_task_with(info.id, options)
                    .await
                    .map_err(Error::mark_as_submitted);
            }
            Ok(Task::from_opening(agent, &info))
        })
    }

    /// Takes over a task that another handle or an earlier process opened. The handle yields the
    /// unread updates, and the open question or the result even if it was read before.
    pub async fn resume_task(&self, id: TaskId) -> Result<Task> {
        self.resume_task_with(id, ResumeOptions::default()).await
    }

    pub async fn resume_task_with(&self, id: TaskId, options: ResumeOptions) -> Result<Task> {
        let take_over = || self.client().take_over_task(self.name(), id, options.request_send_id);
        let details = self.client().retry_lookup(take_over).await?;
        Ok(Task::from_details(self.clone(), details, options.index))
    }

    /// Returns the backlog of this agent's queues, the one with the oldest message first.
    pub async fn list_queues(&self) -> Result<Vec<QueueInfo>> {
        self.read_pages("/v1/inbox/queues", usize::MAX).await
    }

    /// Returns up to `limit` of this agent's dead letters, with their payloads.
    pub async fn list_dead_letters(&self, limit: usize) -> Result<Vec<DeadLetter>> {
        self.read_pages("/v1/inbox/dead-letters", limit).await
    }

    async fn read_pages<T: DeserializeOwned>(&self, path: &str, limit: usize) -> Result<Vec<T>> {
        let agent = Some(self.name().clone());
        let (mut query, mut items) = (
            ListQuery {
                agent,
                limit: limits::MAX_BATCH_ITEMS,
                accept_files: true,
                ..ListQuery::default()
            },
            Vec::new(),
        );
        loop {
            let page: Page<T> = retry_call(|| self.client().get_page(path, &query)).await?;
            items.extend(page.items);
            if page.next.is_none() || items.len() >= limit {
                items.truncate(limit);
                return Ok(items);
            }
            query.after = page.next;
        }
    }

    /// Waits until all sends are durable and all read replies and updates are acknowledged.
    pub async fn close(&self) -> Result<()> {
        self.0.writers.send_replace(());
        self.0.writers.closed().await;
        self.0.batcher.wait_until_empty().await;
        if let Some(transcripts) = self.0.transcripts.get() {
            transcripts.flush(self.name()).await?;
        }
        self.0.replies.close().await
    }

    /// Opens a task with no handle. Its updates go to `request.reply_queue`.
    pub fn submit_task(
        &self,
        request: OpenTaskRequest,
    ) -> impl Future<Output = Result<TaskChange>> + use<> {
        self.submit_task_change(Submission::Task(request), Duration::ZERO)
    }

    /// Updates a task by its id, and waits until the update is durable.
    pub fn submit_task_update(
        &self,
        task: TaskId,
        request: UpdateTaskRequest,
    ) -> impl Future<Output = Result<TaskChange>> + use<> {
        self.submit_task_change(Submission::TaskUpdate { task, request }, Duration::ZERO)
    }

    pub(crate) fn get_or_start_transcripts(&self) -> &TranscriptReader {
        self.0.transcripts.get_or_init(|| self.client().get_or_start_transcripts())
    }

    pub(crate) fn register_writer(&self) -> watch::Receiver<()> {
        self.0.writers.subscribe()
    }

    fn get_or_start_tracker(&self) -> &Tracker {
        self.0.tracker.get_or_init(|| Tracker::start(self.client().clone(), self.name().clone()))
    }

    /// An application can use an idempotency key again after its first message has expired.
    fn forget_ending(&self, subject: Subject) {
        if let Some(tracker) = self.0.tracker.get() {
            tracker.forget_ending(subject);
        }
    }

    pub(crate) async fn submit_reply(
        &self,
        reply: SendRequest,
        retry_timeout: Duration,
    ) -> Result<()> {
        self.0.batcher.submit_item(Submission::Message(reply), retry_timeout).await.map(drop)
    }

    pub(crate) fn submit_task_change(
        &self,
        submission: Submission,
        retry_timeout: Duration,
    ) -> impl Future<Output = Result<TaskChange>> + use<> {
        let idempotency_key = match &submission {
            Submission::Message(request) => &request.idempotency_key,
            Submission::Task(request) => &request.idempotency_key,
            Submission::TaskUpdate { request, .. } => &request.idempotency_key,
        };
        let keyed_agent = idempotency_key.is_some().then(|| self.clone());
        let submission = self.0.batcher.submit_item(submission, retry_timeout);
        async {
            let SubmissionResult::Task(change) = submission.await? else {
                return Err(build_result_error());
            };
            if let Some(agent) = keyed_agent {
                agent.record_keyed_send(&change.message);
            }
            Ok(change)
        }
    }

    fn record_keyed_send(&self, outcome: &Outcome) {
        lock_mutex(&self.0.send_ids).insert(outcome.id, outcome.send_id);
        self.forget_ending(Subject::Message(outcome.id));
    }

    fn open_call(&self) -> OpenCall {
        self.0.replies.open_call(self.client(), self.name())
    }

    async fn receive_reply(
        &self,
        mut reply: PendingReply,
        address: Address,
        id: MessageId,
    ) -> Result<ReceivedMessage> {
        let receive_reply = async {
            let recipient = match address {
                Address::Identifier { id, .. } => id,
                Address::Name(_) => {
                    self.client()
                        .retry_lookup(|| self.client().get_message(self.name(), id))
                        .await?
                        .recipient
                }
            };
            reply.wait_for_reply(recipient).await
        };
        tokio::select! {
            biased;
            reply = receive_reply => reply,
            Err(error) = self.wait_for_outcome(id) => Err(error),
        }
    }
}
