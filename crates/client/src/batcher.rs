//! Combines one agent's concurrent calls into batches, and repeats them under their idempotency keys.
//!
//! New items form one queue with one batch in flight, so the node gets them in the order of the
//! calls. A lone item is sent at once. If the node blocks a stream, its items move to a queue of
//! their own, which a second loop repeats, so that they delay no other stream.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use zoweave_types::limits::MAX_PAYLOAD_BYTES;

use crate::retry::Backoff;
use crate::types::*;
use crate::{Client, Error, Result, lock_mutex};

const MAX_BATCH_ITEMS: usize = 1000;
const MAX_BATCH_BYTES: usize = 2 << 20;
/// How long an item is repeated while the node is unreachable or busy.
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_mins(5);

pub(crate) struct Batcher {
    new_items: mpsc::UnboundedSender<Item>,
    /// Each unanswered item holds a receiver.
    unanswered: watch::Sender<()>,
    pub(crate) retry_timeout: Mutex<Duration>,
}

struct Shared {
    client: Client,
    agent: Name,
    /// `post_blocked_items` runs while this has entries.
    blocked_streams: Mutex<HashMap<String, BlockedStream>>,
}

#[derive(Default)]
struct BlockedStream {
    items: VecDeque<Item>,
    /// A new item with this target joins the stream without a call.
    latest_target: Option<Target>,
}

/// Items with an equal target belong to one stream.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Target {
    Queue(Address, Option<Name>),
    Task(TaskId),
}

struct Item {
    submission: Submission,
    /// The node's name of the item's stream, once that is blocked.
    stream: Option<String>,
    /// Absent if the clock cannot represent it.
    deadline: Option<Instant>,
    response: oneshot::Sender<Result<SubmissionResult>>,
    was_awaited: Arc<AtomicBool>,
    _unanswered: watch::Receiver<()>,
}

/// The parts of a request that the batcher reads and sets.
struct Fields<'a> {
    payload: &'a Payload,
    idempotency_key: &'a mut Option<String>,
    retry: &'a mut bool,
}

/// The items that need another attempt, in order.
#[derive(Default)]
struct Refusals {
    items: Vec<Item>,
    cause: Option<Error>,
}

impl Batcher {
    pub(crate) fn start(client: Client, agent: Name) -> Self {
        let (new_items, receiver) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared { client, agent, blocked_streams: Mutex::default() });
        tokio::spawn(shared.post_new_items(receiver));
        Self {
            new_items,
            unanswered: watch::Sender::new(()),
            retry_timeout: DEFAULT_RETRY_TIMEOUT.into(),
        }
    }

    /// Queues `submission` now, and yields its `Message` or `Task` result. Dropping the future
    /// after it was polled prevents any further attempt. `retry_timeout` extends the repetition.
    pub(crate) fn submit_item(
        &self,
        mut submission: Submission,
        retry_timeout: Duration,
    ) -> impl Future<Output = Result<SubmissionResult>> + use<> {
        let (response, receiver) = oneshot::channel();
        let was_awaited = Arc::new(AtomicBool::new(false));
        let fields = get_fields(&mut submission);
        fields.idempotency_key.get_or_insert_with(|| crate::generate_name().to_string());
        if fields.payload.bytes.len() > MAX_PAYLOAD_BYTES {
            let _ = response.send(Err(ApiError::payload_too_large(fields.payload).into()));
        } else {
            let _ = self.new_items.send(Item {
                submission,
                stream: None,
                deadline: Instant::now()
                    .checked_add(retry_timeout.max(*lock_mutex(&self.retry_timeout))),
                response,
                was_awaited: was_awaited.clone(),
                _unanswered: self.unanswered.subscribe(),
            });
        }
        async move {
            was_awaited.store(true, Ordering::SeqCst);
            receiver.await.unwrap_or(Err(Error::Closed))
        }
    }

    pub(crate) async fn wait_until_empty(&self) {
        self.unanswered.closed().await;
    }
}

impl Shared {
    async fn post_new_items(self: Arc<Self>, mut receiver: mpsc::UnboundedReceiver<Item>) {
        let mut queue = VecDeque::new();
        let mut backoff = Backoff::default();
        loop {
            if queue.is_empty() {
                let Some(item) = receiver.recv().await else { return };
                queue.push_back(item);
            }
            queue.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            let (mut items, mut refusals) = (take_batch(&mut queue), Refusals::default());
            let blocked_names = self.assign_blocked_streams(&mut items);
            self.post_batch(items, |item| item.stream.is_none(), blocked_names, &mut refusals)
                .await;
            if refusals.items.iter().any(|item| item.stream.is_none()) {
                refusals.items.into_iter().rev().for_each(|item| queue.push_front(item));
                backoff.sleep(refusals.cause.as_ref()).await;
            } else {
                backoff = Backoff::default();
                refusals.items.into_iter().for_each(|item| self.block_item(item));
            }
        }
    }

    /// Returns the names of all blocked streams.
    fn assign_blocked_streams(&self, items: &mut [Item]) -> Vec<String> {
        let streams = lock_mutex(&self.blocked_streams);
        let names: HashMap<_, _> =
            streams.iter().map(|(name, stream)| (&stream.latest_target, name)).collect();
        for item in items {
            item.stream = names.get(&Some(item.get_target())).copied().cloned();
        }
        streams.keys().cloned().collect()
    }

    fn block_item(self: &Arc<Self>, item: Item) {
        let mut streams = lock_mutex(&self.blocked_streams);
        if streams.is_empty() {
            tokio::spawn(self.clone().post_blocked_items());
        }
        let stream = streams.entry(item.get_blocked_stream()).or_default();
        stream.latest_target = Some(item.get_target());
        stream.items.push_back(item);
    }

    /// Each round attempts up to one batch of each blocked stream.
    async fn post_blocked_items(self: Arc<Self>) {
        let mut backoff = Backoff::default();
        loop {
            let mut queue: VecDeque<_> = (lock_mutex(&self.blocked_streams).values_mut())
                .flat_map(|stream| take_batch(&mut stream.items))
                .collect();
            let (attempted_count, mut refusals) = (queue.len(), Refusals::default());
            while !queue.is_empty() {
                let blocked_names =
                    Vec::from_iter(refusals.items.last().map(Item::get_blocked_stream));
                self.post_batch(take_batch(&mut queue), |_| true, blocked_names, &mut refusals)
                    .await;
            }
            if refusals.items.len() < attempted_count {
                backoff = Backoff::default();
            }
            if !self.requeue_blocked_items(refusals.items) {
                return;
            }
            if refusals.cause.is_some() {
                backoff.sleep(refusals.cause.as_ref()).await;
            }
        }
    }

    /// Returns whether any stream is still blocked.
    fn requeue_blocked_items(&self, items: Vec<Item>) -> bool {
        let mut streams = lock_mutex(&self.blocked_streams);
        for item in items.into_iter().rev() {
            streams.entry(item.get_blocked_stream()).or_default().items.push_front(item);
        }
        streams.retain(|_, stream| !stream.items.is_empty());
        !streams.is_empty()
    }

    /// Posts the `items` that satisfy `is_posted`, and adds all unanswered ones to `refusals`.
    async fn post_batch(
        &self,
        items: Vec<Item>,
        is_posted: fn(&Item) -> bool,
        blocked_streams: Vec<String>,
        refusals: &mut Refusals,
    ) {
        let posted = items.iter().filter(|item| is_posted(item)).map(|item| &item.submission);
        let batch =
            SubmissionBatch { agent: self.agent.clone(), blocked_streams, items: posted.collect() };
        let response = if batch.items.is_empty() {
            Ok(Vec::new())
        } else {
            self.client.submit_batch(&batch).await
        };
        let mut results = response.map(Vec::into_iter);
        for mut item in items {
            if !is_posted(&item) {
                refusals.items.push(item);
                continue;
            }
            match results.as_mut().map(Iterator::next) {
                Err(error) => {
                    refusals.handle_error(item, error.clone(), error.may_have_been_applied())
                }
                Ok(Some(SubmissionResult::Blocked { stream, error })) => {
                    item.stream = Some(stream);
                    refusals.handle_error(item, error.into(), false);
                }
                Ok(Some(SubmissionResult::Error(error))) => {
                    refusals.handle_error(item, error.into(), false)
                }
                Ok(result) => drop(item.response.send(result.ok_or_else(build_result_error))),
            }
        }
    }
}

impl Refusals {
    fn handle_error(&mut self, mut item: Item, error: Error, may_have_been_applied: bool) {
        if !error.is_transient() || item.deadline.is_some_and(|time| time <= Instant::now()) {
            return item.fail(error);
        }
        *get_fields(&mut item.submission).retry |= may_have_been_applied;
        self.items.push(item);
        self.cause = Some(error);
    }
}

impl Item {
    fn get_target(&self) -> Target {
        match &self.submission {
            Submission::Message(SendRequest { to, queue, .. })
            | Submission::Task(OpenTaskRequest { to, queue, .. }) => {
                Target::Queue(to.clone(), queue.clone())
            }
            Submission::TaskUpdate { task, .. } => Target::Task(*task),
        }
    }

    fn get_blocked_stream(&self) -> String {
        self.stream.clone().expect("a blocked item has a stream")
    }

    fn fail(mut self, error: Error) {
        let is_retry = *get_fields(&mut self.submission).retry;
        let _ = self.response.send(Err(if is_retry {
            Error::Unconfirmed(Box::new(error))
        } else {
            error
        }));
    }
}

pub(crate) fn build_result_error() -> Error {
    Error::InvalidResponse { status: 200, cause: "an item has no result of its kind".into() }
}

fn get_fields(submission: &mut Submission) -> Fields<'_> {
    let (Submission::Message(SendRequest { payload, idempotency_key, retry, .. })
    | Submission::Task(OpenTaskRequest { payload, idempotency_key, retry, .. })
    | Submission::TaskUpdate {
        request: UpdateTaskRequest { payload, idempotency_key, retry, .. },
        ..
    }) = submission;
    Fields { payload, idempotency_key, retry }
}

fn measure_submission(submission: &mut Submission) -> usize {
    let checkpoint = match submission {
        Submission::TaskUpdate { request, .. } => request.checkpoint.as_ref(),
        _ => None,
    };
    checkpoint.map_or(0, |state| state.bytes.len()) + get_fields(submission).payload.bytes.len()
}

/// Discards the items whose calls were cancelled.
fn take_batch(queue: &mut VecDeque<Item>) -> Vec<Item> {
    let mut byte_count = 0;
    let sizes = queue.iter_mut().map(|item| measure_submission(&mut item.submission));
    let fitting_sizes = sizes.take(MAX_BATCH_ITEMS).enumerate().take_while(|(index, size)| {
        byte_count += size;
        *index == 0 || byte_count <= MAX_BATCH_BYTES
    });
    let item_count = fitting_sizes.count();
    let is_cancelled =
        |item: &Item| item.response.is_closed() && item.was_awaited.load(Ordering::SeqCst);
    queue.drain(..item_count).filter(|item| !is_cancelled(item)).collect()
}
