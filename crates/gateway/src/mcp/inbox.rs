//! The messages that the model has read. They are claimed only while the model reads, and
//! acknowledged only when it says so: a tool's result can be lost, and `delivered` must mean
//! processed.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use rmcp::model::RequestId;
use serde_json::Value;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use zoweave_client::types::{
    AgentId, ApiError, ErrorCode, MessageId, Name, ReceivedMessage, SendId, Settlement, TaskId,
};
use zoweave_client::{Agent, Error, Result, generate_name, to_milliseconds};

use super::claims::{Claim, Claimer};
use super::content::{describe_message, is_last_part};
use super::questions::ReadQuestions;
use super::requests::KnownRequests;
use super::tool::{CallContext, MAX_CALL_DURATION, PROBE_TIMEOUT, limit_query};

/// `read_inbox` claims nothing while the model holds this many messages.
const MAX_UNACKNOWLEDGED_COUNT: usize = 50;
/// How many acknowledged messages can still be read and answered.
const RECENT_MESSAGE_COUNT: usize = 64;
/// Handles are random, so that one from an earlier run of the server names no other message.
const HANDLE_LENGTH: usize = 12;
/// Each request has a queue of its own, in which a late reply waits for a read of any run.
const REPLY_QUEUE_PREFIX: &str = "mcp-reply-";
/// How often a read looks for late replies.
const LATE_REPLY_INTERVAL: Duration = Duration::from_millis(250);
/// How long a read waits for a listed reply, which another server may have taken.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A later cancellation has not crossed its call's result: clients also cancel finished calls.
pub(super) const MAX_CROSSING_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Inbox {
    agent: Agent,
    claimer: Claimer,
    pub requests: KnownRequests,
    /// The prefix of the reply queues of this run.
    own_queue_prefix: String,
    started_at: Instant,
    stop: CancellationToken,
    /// One read claims at a time, so that together they keep to the limit.
    read_lock: tokio::sync::Mutex<()>,
    messages: Mutex<Messages>,
    /// Wakes the open read when a message becomes [`Visibility::Cancelled`].
    cancellation: Notify,
}

struct Messages {
    unacknowledged: Vec<HeldMessage>,
    /// Each message is paired with its handle.
    recent: VecDeque<(String, ReceivedMessage)>,
    awaited_queues: HashSet<Name>,
    read_questions: ReadQuestions,
}

struct HeldMessage {
    handle: String,
    claim: Claim,
    visibility: Visibility,
    kind: Kind,
}

/// Whether the client has the result that contained a message.
#[derive(PartialEq)]
enum Visibility {
    Returned {
        call_id: RequestId,
        returned_at: Instant,
    },
    /// The client may have discarded the result, so the next read repeats the message.
    Cancelled,
    /// The client has used the handle.
    Confirmed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// The model must acknowledge it.
    InboxMessage,
    /// The result of `send_request`, until its last part is read.
    PartlyReadReply,
    /// It is acknowledged after [`MAX_CROSSING_DELAY`].
    ReadReply,
}

/// The reply queue of a call in progress. Reads skip it until this is dropped.
pub(super) struct AwaitedQueue<'a> {
    pub name: Name,
    inbox: &'a Inbox,
    /// Shows the agent's other servers that the call continues.
    _subscription: JoinSet<()>,
}

impl Inbox {
    pub fn start(agent: &Agent, stop: CancellationToken) -> Arc<Self> {
        let (claimer, read_lock) = (Claimer::new(agent.clone(), stop.clone()), Default::default());
        let messages = Mutex::new(Messages {
            unacknowledged: Vec::new(),
            recent: VecDeque::new(),
            awaited_queues: HashSet::new(),
            read_questions: ReadQuestions::default(),
        });
        let own_queue_prefix = format!("{REPLY_QUEUE_PREFIX}{}", generate_handle());
        let inbox = Arc::new(Self {
            agent: agent.clone(),
            claimer,
            requests: KnownRequests::default(),
            own_queue_prefix,
            started_at: Instant::now(),
            stop,
            read_lock,
            messages,
            cancellation: Notify::new(),
        });
        // The node fails tasks as `no_consumer` unless it knows that the agent reads this queue.
        let (reader, deadline) = (inbox.clone(), Instant::now());
        tokio::spawn(async move { reader.claimer.claim_messages(None, 0, deadline).await });
        inbox
    }

    /// Claims up to `limit` new messages, and returns their descriptions.
    pub async fn read_messages(
        &self,
        limit: usize,
        wait: Duration,
        context: &CallContext,
    ) -> Result<Vec<Value>> {
        let deadline = Instant::now() + wait;
        let Ok(_read_lock) = tokio::time::timeout_at(deadline, self.read_lock.lock()).await else {
            return Ok(Vec::new());
        };
        let held_count = self.list_unacknowledged_handles().len();
        let limit = limit.min(MAX_UNACKNOWLEDGED_COUNT.saturating_sub(held_count));
        if limit == 0 {
            return Ok(Vec::new());
        }
        let claims = tokio::select! {
            biased;
            descriptions = self.wait_for_cancelled_messages(limit, context) => return descriptions,
            claims = self.claim_messages(limit, deadline) => claims?,
            () = tokio::time::sleep_until(deadline) => Vec::new(),
        };
        if claims.is_empty() {
            self.probe_node().await?;
        }
        let hold_message = |claim| Ok(self.hold_message(claim, Kind::InboxMessage, context)?.1);
        claims.into_iter().map(hold_message).collect()
    }

    /// Fails unless the node answers.
    pub async fn probe_node(&self) -> Result<()> {
        let query = self.agent.client().get_agent(self.agent.name());
        limit_query(PROBE_TIMEOUT, query).await.map(drop)
    }

    /// Returns `Some(None)` if the model has read no question that it has not answered.
    pub fn get_read_question(&self, task_id: TaskId) -> Option<Option<MessageId>> {
        self.lock_messages().read_questions.get_last_id(task_id)
    }

    pub fn record_new_task(&self, task_id: TaskId) {
        self.lock_messages().read_questions.record_new_task(task_id);
    }

    /// Whether the client may have discarded the result with the last question of the task.
    pub fn is_read_question_uncertain(&self, task_id: TaskId) -> bool {
        let question_id = self.get_read_question(task_id).flatten();
        let mut messages = self.lock_messages();
        question_id.is_some_and(|id| messages.read_questions.is_uncertain((task_id, id)))
            || messages.unacknowledged.iter().any(|held| {
                held.visibility == Visibility::Cancelled
                    && Some(held.claim.message.id) == question_id
            })
    }

    pub fn record_answer(&self, task_id: TaskId, question_id: Option<MessageId>) {
        if let Some(question_id) = question_id {
            self.lock_messages().read_questions.record_answer((task_id, question_id));
        }
    }

    pub fn create_reply_queue(self: &Arc<Self>) -> AwaitedQueue<'_> {
        let name = format!("{}{}", self.own_queue_prefix, generate_name());
        let name: Name = name.parse().expect("the prefix and 32 digits are a valid name");
        self.lock_messages().awaited_queues.insert(name.clone());
        let (inbox, queue, deadline) =
            (self.clone(), name.clone(), Instant::now() + MAX_CALL_DURATION);
        let subscription = async move { inbox.claimer.subscribe_to_queue(queue, deadline).await };
        AwaitedQueue { name, inbox: self, _subscription: JoinSet::from_iter([subscription]) }
    }

    /// Returns the description of the reply of `recipient` to the message `request_id`.
    pub async fn receive_reply(
        self: &Arc<Self>,
        queue: &AwaitedQueue<'_>,
        (recipient, request_id): (AgentId, MessageId),
        context: &CallContext,
    ) -> Result<Value> {
        loop {
            let deadline = Instant::now() + Duration::from_mins(1);
            for claim in self.claimer.claim_messages(Some(queue.name.clone()), 1, deadline).await? {
                if (claim.message.sender, claim.message.reply_to) != (recipient, Some(request_id)) {
                    claim.settle(Settlement::Reject);
                    continue;
                }
                let (handle, _) = self.hold_message(claim, Kind::PartlyReadReply, context)?;
                return Ok(self.read_part(handle, 0)?);
            }
        }
    }

    /// Describes the part at `offset`. The last part of a call's reply acknowledges that reply.
    pub fn read_part(self: &Arc<Self>, handle: String, offset: usize) -> Result<Value, ApiError> {
        let message = self.get_message(&handle)?;
        let description = describe_message(&handle, &message, offset);
        let mut messages = self.lock_messages();
        if let Some(held) = messages.unacknowledged.iter_mut().find(|held| held.handle == handle)
            && held.kind == Kind::PartlyReadReply
            && is_last_part(&message, offset)
        {
            held.kind = Kind::ReadReply;
            let inbox = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(MAX_CROSSING_DELAY).await;
                inbox.acknowledge_matches(|held| {
                    held.handle == handle && held.kind == Kind::ReadReply
                });
            });
        }
        Ok(description)
    }

    /// Gives a handle to a message that needs no acknowledgement, and returns its description.
    pub fn add_message(&self, message: ReceivedMessage, context: &CallContext) -> Result<Value> {
        let handle = generate_handle();
        let description = describe_message(&handle, &message, 0);
        let mut messages = self.lock_messages();
        self.build_visibility(context)?;
        messages.read_questions.record_message(&message, Some(&context.id));
        messages.add_recent(handle, message);
        Ok(description)
    }

    /// A cancellation can cross the result of its call, and the client then discards that result.
    /// The client may also have kept it, so the handles stay valid.
    pub fn handle_cancellation(&self, cancelled_id: &RequestId) {
        let mut messages = self.lock_messages();
        messages.read_questions.handle_cancellation(cancelled_id);
        for held in &mut messages.unacknowledged {
            if let Visibility::Returned { call_id, returned_at } = &held.visibility
                && call_id == cancelled_id
                && returned_at.elapsed() < MAX_CROSSING_DELAY
            {
                (held.visibility, held.kind) = (Visibility::Cancelled, Kind::InboxMessage);
                self.cancellation.notify_one();
            }
        }
    }

    /// Records that the client has passed `handle` to a tool, and so has seen its message.
    pub fn confirm_handle(&self, handle: &str) {
        let mut messages = self.lock_messages();
        if let Some(held) = messages.unacknowledged.iter_mut().find(|held| held.handle == handle) {
            held.visibility = Visibility::Confirmed;
        }
    }

    /// Records that the model has updated the task of the request `send_id`, and so has seen it.
    pub fn confirm_request(&self, send_id: SendId) {
        for held in &mut self.lock_messages().unacknowledged {
            if held.claim.message.send_id == send_id {
                held.visibility = Visibility::Confirmed;
            }
        }
    }

    pub fn list_unacknowledged_handles(&self) -> Vec<String> {
        self.list_handles(|held| held.kind != Kind::ReadReply)
    }

    pub fn list_task_handles(&self, task_id: TaskId) -> Vec<String> {
        self.list_handles(|held| held.claim.message.task.is_some_and(|task| task.id == task_id))
    }

    pub fn get_message(&self, handle: &str) -> Result<ReceivedMessage, ApiError> {
        let Messages { unacknowledged, recent, .. } = &*self.lock_messages();
        (unacknowledged.iter().map(|held| (&held.handle, &held.claim.message)))
            .chain(recent.iter().map(|(other, message)| (other, message)))
            .find_map(|(other, message)| (other == handle).then(|| message.clone()))
            .ok_or_else(|| {
                let message = format!("handle {handle:?} is unknown, or was acknowledged long ago");
                ApiError::new(ErrorCode::NotFound, message)
            })
    }

    pub fn acknowledge_messages(&self, handles: &[String]) {
        self.acknowledge_matches(|held| handles.contains(&held.handle));
    }

    fn acknowledge_matches(&self, is_match: impl Fn(&mut HeldMessage) -> bool) {
        let mut messages = self.lock_messages();
        let matches = messages.unacknowledged.extract_if(.., is_match);
        for HeldMessage { handle, claim, .. } in matches.collect::<Vec<_>>() {
            messages.add_recent(handle, claim.message.clone());
            claim.settle(Settlement::Acknowledge);
        }
    }

    /// Rejects what the model read and did not acknowledge, since it may have acted on that.
    /// This includes the messages of a cancelled result, which the client may have kept.
    pub async fn close(&self) -> Result<()> {
        self.stop.cancel();
        for HeldMessage { claim, kind, .. } in self.lock_messages().unacknowledged.drain(..) {
            let is_read = kind == Kind::ReadReply;
            claim.settle(if is_read { Settlement::Acknowledge } else { Settlement::Reject });
        }
        self.claimer.close().await
    }

    /// Repeats the messages of results that the client may have discarded, under their handles.
    async fn wait_for_cancelled_messages(
        &self,
        limit: usize,
        context: &CallContext,
    ) -> Result<Vec<Value>> {
        let repeat_message = |held: &mut HeldMessage| {
            held.visibility = self.build_visibility(context)?;
            held.claim.message.redelivered = true;
            Ok(describe_message(&held.handle, &held.claim.message, 0))
        };
        loop {
            let descriptions = (self.lock_messages().unacknowledged.iter_mut())
                .filter(|held| held.visibility == Visibility::Cancelled)
                .take(limit)
                .map(repeat_message)
                .collect::<Result<Vec<_>>>()?;
            if !descriptions.is_empty() {
                return Ok(descriptions);
            }
            self.cancellation.notified().await;
        }
    }

    /// Late replies precede other messages, but delay them only briefly: a listed reply may be
    /// unclaimable, for example while its sender has no current notice.
    async fn claim_messages(&self, limit: usize, deadline: Instant) -> Result<Vec<Claim>> {
        let queues = self.list_late_reply_queues(limit).await?;
        let has_late_replies = !queues.is_empty();
        let claim_other_messages = async {
            if has_late_replies {
                tokio::time::sleep(LATE_REPLY_INTERVAL).await;
            }
            self.claimer.claim_messages(None, limit, deadline).await
        };
        tokio::select! {
            claims = claim_other_messages => claims,
            claims = self.wait_for_late_replies(queues, limit) => claims,
        }
    }

    async fn wait_for_late_replies(
        &self,
        mut queues: Vec<Name>,
        limit: usize,
    ) -> Result<Vec<Claim>> {
        loop {
            let claims = self.claim_late_replies(queues).await?;
            if !claims.is_empty() {
                return Ok(claims);
            }
            tokio::time::sleep(LATE_REPLY_INTERVAL).await;
            queues = self.list_late_reply_queues(limit).await?;
        }
    }

    /// Claims one reply from each of `queues`. After a claim it waits only briefly for the next.
    async fn claim_late_replies(&self, queues: Vec<Name>) -> Result<Vec<Claim>> {
        let (mut claims, mut deadline) = (Vec::new(), Instant::now() + LATE_REPLY_TIMEOUT);
        let mut polls: FuturesUnordered<_> = (queues.into_iter())
            .map(|queue| self.claimer.claim_messages(Some(queue), 1, deadline))
            .collect();
        while let Ok(result) = tokio::time::timeout_at(deadline, polls.try_next()).await
            && let Some(new_claims) = result?
        {
            claims.extend(new_claims);
            deadline = Instant::now() + LATE_REPLY_INTERVAL;
        }
        Ok(claims)
    }

    /// Lists the queues with a reply to a request that was cancelled or timed out. The call of
    /// another server counts as ended once it has left its reply unclaimed for [`MAX_CALL_DURATION`],
    /// or since before this server started if it no longer subscribes to the queue.
    async fn list_late_reply_queues(&self, limit: usize) -> Result<Vec<Name>> {
        let mut queues = self.agent.list_queues().await?;
        let uptime_ms = to_milliseconds(self.started_at.elapsed());
        queues.retain(|info| {
            let is_abandoned = |name: &Name| {
                name.starts_with(REPLY_QUEUE_PREFIX)
                    && (name.starts_with(&self.own_queue_prefix)
                        || info.oldest_age_ms >= to_milliseconds(MAX_CALL_DURATION)
                        || (info.oldest_age_ms >= uptime_ms && info.consumer_count == 0))
                    && !self.lock_messages().awaited_queues.contains(name)
            };
            info.oldest_age_ms >= to_milliseconds(LATE_REPLY_INTERVAL)
                && info.queue.as_ref().is_some_and(is_abandoned)
        });
        Ok(queues.into_iter().filter_map(|info| info.queue).take(limit).collect())
    }

    /// Fails if the call has ended.
    fn build_visibility(&self, context: &CallContext) -> Result<Visibility> {
        if context.ct.is_cancelled() || self.stop.is_cancelled() {
            return Err(Error::Closed);
        }
        Ok(Visibility::Returned { call_id: context.id.clone(), returned_at: Instant::now() })
    }

    /// Returns the handle and the description, or releases the message if the call has ended.
    fn hold_message(
        &self,
        claim: Claim,
        kind: Kind,
        context: &CallContext,
    ) -> Result<(String, Value)> {
        let handle = generate_handle();
        let description = describe_message(&handle, &claim.message, 0);
        let mut messages = self.lock_messages();
        let visibility = self.build_visibility(context)?;
        messages.read_questions.record_message(&claim.message, None);
        self.requests.record_message(&claim.message);
        messages.unacknowledged.push(HeldMessage {
            handle: handle.clone(),
            claim,
            visibility,
            kind,
        });
        Ok((handle, description))
    }

    fn list_handles(&self, is_match: impl Fn(&&HeldMessage) -> bool) -> Vec<String> {
        let messages = self.lock_messages();
        (messages.unacknowledged.iter())
            .filter(|held| held.visibility != Visibility::Cancelled)
            .filter(is_match)
            .map(|held| held.handle.clone())
            .collect()
    }

    fn lock_messages(&self) -> MutexGuard<'_, Messages> {
        self.messages.lock().expect("the mutex is not poisoned")
    }
}

impl Drop for AwaitedQueue<'_> {
    fn drop(&mut self) {
        self.inbox.lock_messages().awaited_queues.remove(&self.name);
    }
}

impl Messages {
    fn add_recent(&mut self, handle: String, message: ReceivedMessage) {
        self.recent.push_front((handle, message));
        self.recent.truncate(RECENT_MESSAGE_COUNT);
    }
}

fn generate_handle() -> String {
    generate_name().as_str()[..HANDLE_LENGTH].to_owned()
}
