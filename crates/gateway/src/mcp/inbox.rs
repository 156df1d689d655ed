//! The model's consumer. It claims messages only while the model reads, and acknowledges one only
//! when the model says so: a tool's result can be lost, and `delivered` must mean processed.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::FutureExt;
use rmcp::model::RequestId;
use serde_json::Value;
use tokio::sync::{Mutex, mpsc};
use tokio_util::sync::CancellationToken;
use zoweave_client::types::{ApiError, ErrorCode, ReceivedMessage, TaskId};
use zoweave_client::{Agent, Consumer, ConsumerOptions, Delivery, Error, Result, generate_name};

use super::content::describe_message;

/// The most messages that the model has read and not acknowledged.
const MAX_UNACKNOWLEDGED_COUNT: usize = 50;
/// How many acknowledged messages can still be read and answered.
const RECENT_MESSAGE_COUNT: usize = 32;
/// Handles are random, so that one from an earlier run of the server names no other message.
const HANDLE_LENGTH: usize = 12;

pub(super) struct Inbox {
    /// Absent once the inbox is closed.
    sources: Mutex<Option<Sources>>,
    messages: Mutex<Messages>,
}

struct Sources {
    consumer: Consumer,
    /// The replies to requests that were cancelled or timed out.
    late_replies: mpsc::Receiver<Delivery>,
}

/// Each message is paired with its handle.
#[derive(Default)]
struct Messages {
    unacknowledged: Vec<(String, Delivery)>,
    recent: VecDeque<RecentMessage>,
}

struct RecentMessage {
    handle: String,
    message: ReceivedMessage,
    /// The tool call whose result was this reply.
    call_id: Option<RequestId>,
    /// The client cancelled that call, and so has discarded its result.
    is_unread: bool,
}

impl Inbox {
    pub fn start(agent: &Agent) -> Self {
        let agents = Some(vec![agent.name().clone()]);
        // An owner would claim messages between reads, and keep its tasks from the next run.
        let options = ConsumerOptions {
            agents,
            max_in_flight: 0,
            own_tasks: false,
            ..ConsumerOptions::default()
        };
        let consumer = Consumer::start(agent.client().clone(), options);
        let (sender, late_replies) = mpsc::channel(MAX_UNACKNOWLEDGED_COUNT);
        agent.set_late_reply_handler(move |reply| drop(sender.try_send(reply)));
        Self {
            sources: Mutex::new(Some(Sources { consumer, late_replies })),
            messages: Mutex::default(),
        }
    }

    /// Claims up to `limit` new messages, and returns their descriptions.
    pub async fn read_messages(
        &self,
        limit: usize,
        wait: Duration,
        cancellation: CancellationToken,
    ) -> Result<Vec<Value>> {
        let mut sources = self.sources.lock().await;
        let sources = sources.as_mut().ok_or(Error::Closed)?;
        let unread_replies = self.messages.lock().await.read_unread_replies(limit);
        if !unread_replies.is_empty() {
            return Ok(unread_replies);
        }
        let held_count = self.messages.lock().await.unacknowledged.len();
        let limit = limit.min(MAX_UNACKNOWLEDGED_COUNT - held_count);
        if limit == 0 {
            return Ok(Vec::new());
        }
        sources.consumer.set_max_in_flight(held_count + limit).await;
        let receive_first = tokio::time::timeout(wait, sources.receive_delivery());
        let first = cancellation.run_until_cancelled(receive_first).await.and_then(Result::ok);
        sources.consumer.set_max_in_flight(0).await;

        let others = std::iter::from_fn(|| sources.receive_delivery().now_or_never()?.ok());
        let deliveries: Vec<_> = first.transpose()?.into_iter().chain(others).take(limit).collect();
        let mut messages = self.messages.lock().await;
        let hold_delivery = |delivery: Delivery| {
            let handle = generate_handle();
            let description = describe_message(&handle, &delivery.message, 0);
            messages.unacknowledged.push((handle, delivery));
            description
        };
        Ok(deliveries.into_iter().map(hold_delivery).collect())
    }

    /// Gives a handle to a message that needs no acknowledgement, and returns its description.
    pub async fn add_message(&self, message: ReceivedMessage, call_id: Option<RequestId>) -> Value {
        let handle = generate_handle();
        let description = describe_message(&handle, &message, 0);
        self.messages.lock().await.add_recent(handle, message, call_id);
        description
    }

    /// A cancellation can cross the result of its call.
    pub async fn mark_reply_unread(&self, call_id: &RequestId) {
        for recent in &mut self.messages.lock().await.recent {
            recent.is_unread |= recent.call_id.as_ref() == Some(call_id);
        }
    }

    pub async fn list_unacknowledged_handles(&self) -> Vec<String> {
        let messages = self.messages.lock().await;
        messages.unacknowledged.iter().map(|(handle, _)| handle.clone()).collect()
    }

    pub async fn get_message(&self, handle: &str) -> Result<ReceivedMessage, ApiError> {
        let Messages { unacknowledged, recent } = &*self.messages.lock().await;
        (unacknowledged.iter().map(|(other, delivery)| (other, &delivery.message)))
            .chain(recent.iter().map(|recent| (&recent.handle, &recent.message)))
            .find_map(|(other, message)| (other == handle).then(|| message.clone()))
            .ok_or_else(|| {
                let message = format!("handle {handle:?} is unknown, or was acknowledged long ago");
                ApiError::new(ErrorCode::NotFound, message)
            })
    }

    pub async fn acknowledge_messages(&self, handles: &[String]) {
        self.messages.lock().await.acknowledge_matching(|handle, _| handles.contains(handle));
    }

    pub async fn acknowledge_task_messages(&self, task_id: TaskId) {
        let mut messages = self.messages.lock().await;
        messages
            .acknowledge_matching(|_, message| message.task.is_some_and(|task| task.id == task_id));
    }

    /// Releases the messages that the model has not seen. Those that it read and did not
    /// acknowledge are rejected, since it may have acted on them. So are unread late replies.
    pub async fn close(&self) -> Result<()> {
        let Some(Sources { consumer, late_replies }) = self.sources.lock().await.take() else {
            return Ok(());
        };
        drop(late_replies);
        self.messages.lock().await.unacknowledged.clear();
        consumer.close().await
    }
}

impl Sources {
    /// Cancel safe.
    async fn receive_delivery(&mut self) -> Result<Delivery> {
        tokio::select! {
            biased;
            Some(reply) = self.late_replies.recv() => Ok(reply),
            delivery = self.consumer.receive_delivery() => delivery,
        }
    }
}

impl Messages {
    fn read_unread_replies(&mut self, limit: usize) -> Vec<Value> {
        let read_reply = |reply: &mut RecentMessage| {
            std::mem::take(&mut reply.is_unread)
                .then(|| describe_message(&reply.handle, &reply.message, 0))
        };
        self.recent.iter_mut().filter_map(read_reply).take(limit).collect()
    }

    fn acknowledge_matching(&mut self, is_match: impl Fn(&String, &ReceivedMessage) -> bool) {
        let matches: Vec<_> = (self.unacknowledged)
            .extract_if(.., |(handle, delivery)| is_match(handle, &delivery.message))
            .collect();
        for (handle, delivery) in matches {
            self.add_recent(handle, delivery.acknowledge(), None);
        }
    }

    fn add_recent(&mut self, handle: String, message: ReceivedMessage, call_id: Option<RequestId>) {
        self.recent.push_front(RecentMessage { handle, message, call_id, is_unread: false });
        self.recent.truncate(RECENT_MESSAGE_COUNT);
    }
}

fn generate_handle() -> String {
    generate_name().as_str()[..HANDLE_LENGTH].to_owned()
}
