//! Combines concurrent sends into batch calls, and repeats a call under the same idempotency keys.
//!
//! One batch is in flight at a time, and items that must be repeated return to the front, so the
//! node receives one agent's items in the order submitted. A lone item is sent at once.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use zoweave_types::limits::MAX_PAYLOAD_BYTES;

use crate::retry::Backoff;
use crate::types::*;
use crate::{Client, Error, Result};

const MAX_BATCH_ITEMS: usize = 1000;
const MAX_BATCH_BYTES: usize = 2 << 20;
/// How long an item is repeated while the node is unreachable or busy.
const RETRY_TIMEOUT: Duration = Duration::from_mins(5);

/// The parts of a request that the batcher reads and sets.
pub(crate) struct Fields<'a> {
    payload: &'a Payload,
    idempotency_key: &'a mut Option<String>,
    retry: &'a mut bool,
}

pub(crate) trait Item: Send + Sync + Sized + 'static {
    type Response: Send + Clone;

    fn get_fields(&mut self) -> Fields<'_>;
    fn post_batch(
        client: &Client,
        items: &[Self],
    ) -> impl Future<Output = Result<BatchResults<Self::Response>>> + Send;
}

macro_rules! implement_item {
    ($item:ty, $method:ident, $response:ty) => {
        impl Item for $item {
            type Response = $response;

            fn get_fields(&mut self) -> Fields<'_> {
                let request = &mut self.request;
                Fields {
                    payload: &request.payload,
                    idempotency_key: &mut request.idempotency_key,
                    retry: &mut request.retry,
                }
            }

            async fn post_batch(
                client: &Client,
                items: &[Self],
            ) -> Result<BatchResults<$response>> {
                client.$method(items).await
            }
        }
    };
}

implement_item!(ForAgent<SendRequest>, send_messages, Outcome);
implement_item!(ForAgent<OpenTaskRequest>, open_tasks, TaskChange);
implement_item!(TaskUpdate, update_tasks, TaskChange);

pub(crate) struct Batcher<T: Item> {
    queue: mpsc::UnboundedSender<(T, Caller<T::Response>)>,
    /// Each unanswered item holds a receiver.
    unanswered: watch::Sender<()>,
}

struct Caller<R> {
    response: oneshot::Sender<Result<R>>,
    deadline: Instant,
    _unanswered: watch::Receiver<()>,
}

impl<T: Item> Batcher<T> {
    pub(crate) fn start(client: Client) -> Self {
        let (queue, receiver) = mpsc::unbounded_channel();
        tokio::spawn(post_batches(client, receiver));
        Self { queue, unanswered: watch::Sender::new(()) }
    }

    /// Queues `item` now. It is sent even if the returned future is dropped.
    pub(crate) fn submit_item(
        &self,
        mut item: T,
    ) -> impl Future<Output = Result<T::Response>> + use<T> {
        let (response, receiver) = oneshot::channel();
        let fields = item.get_fields();
        fields.idempotency_key.get_or_insert_with(|| crate::generate_name().to_string());
        if fields.payload.bytes.len() > MAX_PAYLOAD_BYTES {
            let _ = response.send(Err(ApiError::payload_too_large(fields.payload).into()));
        } else {
            let deadline = Instant::now() + RETRY_TIMEOUT;
            let _ = self.queue.send((
                item,
                Caller { response, deadline, _unanswered: self.unanswered.subscribe() },
            ));
        }
        async { receiver.await.unwrap_or(Err(Error::Closed)) }
    }

    pub(crate) async fn wait_until_empty(&self) {
        self.unanswered.closed().await;
    }
}

async fn post_batches<T: Item>(
    client: Client,
    mut receiver: mpsc::UnboundedReceiver<(T, Caller<T::Response>)>,
) {
    let mut queue = VecDeque::new();
    let mut backoff = Backoff::default();
    loop {
        if queue.is_empty() {
            let Some(entry) = receiver.recv().await else { return };
            queue.push_back(entry);
        }
        queue.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        let item_count = count_batch_items(
            queue.iter_mut().map(|(item, _)| item.get_fields().payload.bytes.len()),
        );
        let (items, callers): (Vec<_>, Vec<_>) = queue.drain(..item_count).unzip();
        let results = match T::post_batch(&client, &items).await {
            Ok(results) => results.into_iter().map(|result| Ok(result?)).collect(),
            Err(error) => vec![Err(error); item_count],
        };

        let waiting_count = queue.len();
        for ((mut item, caller), result) in items.into_iter().zip(callers).zip(results).rev() {
            let retry = item.get_fields().retry;
            let result = match result {
                Err(error) if error.is_transient() && Instant::now() < caller.deadline => {
                    *retry |= error.may_have_been_applied();
                    queue.push_front((item, caller));
                    continue;
                }
                Err(error) if *retry => Err(Error::Unconfirmed(Box::new(error))),
                result => result,
            };
            let _ = caller.response.send(result);
        }
        let repeated_count = queue.len() - waiting_count;
        if repeated_count < item_count {
            backoff = Backoff::default();
        }
        if repeated_count > 0 {
            backoff.sleep().await;
        }
    }
}

fn count_batch_items(payload_sizes: impl Iterator<Item = usize>) -> usize {
    let mut byte_count = 0;
    let fitting_sizes = payload_sizes.take(MAX_BATCH_ITEMS).take_while(|size| {
        byte_count += size;
        byte_count <= MAX_BATCH_BYTES
    });
    fitting_sizes.count().max(1)
}
