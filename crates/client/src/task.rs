//! One side of a task.

use std::collections::{HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use zoweave_types::collections::Cache;

use crate::router::{Route, Router, build_superseded_error};
use crate::tracker::Subject;
use crate::types::*;
use crate::{Agent, Error, Result, lock_mutex, spawn_call};

/// The time between a waiting reader's queries: while a message is due, and otherwise.
const DUE_QUERY_DELAY: Duration = Duration::from_secs(1);
const IDLE_QUERY_DELAY: Duration = Duration::from_secs(5);
/// Each half holds the most claims that a node gives one consumer, and so can offer again.
const READ_ID_CAPACITY: usize = 4 * limits::MAX_BATCH_ITEMS;
/// Further deferred input counts toward the limit of kept claims, beyond which the task fails.
const MAX_DEFERRED_COUNT: usize = 64;

/// The requester's or the worker's handle of a task. Clones share the received updates.
#[derive(Clone)]
pub struct Task(Arc<Shared>);

/// Refers to a handle without keeping its route open.
pub(crate) struct WeakTask(Weak<Shared>);

impl WeakTask {
    pub fn upgrade(&self) -> Option<Task> {
        self.0.upgrade().map(Task)
    }
}

/// How a handle was created.
pub(crate) enum Origin {
    Opened,
    Resumed {
        consumer: Name,
    },
    Worker {
        deadline: Instant,
        redelivers: bool,
        is_redelivered: bool,
        has_earlier_answer: bool,
        attempt: u32,
    },
}

struct Shared {
    agent: Agent,
    id: TaskId,
    request_send_id: Option<SendId>,
    origin: Origin,
    router: Router,
    reader: tokio::sync::Mutex<Reader>,
    questions: Mutex<Questions>,
    /// Each of this side's questions holds a receiver until its id is known.
    unconfirmed_questions: watch::Sender<()>,
    /// Set once this side has sent or received a terminal state.
    is_finished: watch::Sender<bool>,
    /// Set once a later handler of this process has the task's id.
    is_superseded: watch::Sender<bool>,
    /// Set before this side submits a terminal state, whose event can overtake the response.
    is_finishing: AtomicBool,
    /// The request's settlement if the handler leaves the task open.
    detachment: Mutex<Option<Settlement>>,
}

struct Reader {
    route: Route,
    /// A lost lease or a replay repeats a message.
    read_ids: Cache<MessageId, ()>,
    /// The time at which a waiting reader queries the node.
    query_time: Option<Instant>,
    has_ended: bool,
}

#[derive(Default)]
struct Questions {
    /// The last question that was read, until it is answered.
    last_read_id: Option<MessageId>,
    has_read_question: bool,
    asked_ids: HashSet<MessageId>,
    /// The length of `asked_ids` when this side last read an answer.
    answered_count: usize,
    answered_ids: HashSet<MessageId>,
    /// The answers to earlier attempts that a read has skipped.
    skipped_ids: HashSet<MessageId>,
    /// Whether the last answer that arrived was to an earlier attempt or an answered question.
    has_skipped_answer: bool,
    /// The input that followed a skipped answer. It waits while this attempt awaits an answer.
    deferred_inputs: VecDeque<ReceivedMessage>,
    /// The input that was read before the first question, and is not yet acknowledged.
    retained_ids: HashSet<MessageId>,
}

impl Questions {
    fn is_awaiting_answer(&self) -> bool {
        self.answered_count < self.asked_ids.len()
    }
}

impl Task {
    pub(crate) fn new(agent: Agent, route: Route, origin: Origin) -> Self {
        let query_time = matches!(origin, Origin::Resumed { .. }).then(Instant::now);
        let has_skipped_answer = matches!(origin, Origin::Worker { has_earlier_answer: true, .. });
        Self(Arc::new(Shared {
            agent,
            id: route.task_id,
            request_send_id: route.request_send_id,
            origin,
            router: route.router.clone(),
            reader: Reader {
                route,
                read_ids: Cache::new(READ_ID_CAPACITY),
                query_time,
                has_ended: false,
            }
            .into(),
            questions: Questions { has_skipped_answer, ..Questions::default() }.into(),
            unconfirmed_questions: watch::Sender::new(()),
            is_finished: watch::Sender::new(false),
            is_superseded: watch::Sender::new(false),
            is_finishing: AtomicBool::new(false),
            detachment: Mutex::default(),
        }))
    }

    pub fn id(&self) -> TaskId {
        self.0.id
    }

    /// Sends the peer a message, and sets the task's state unless `state` is `None`.
    ///
    /// The future completes once the update is durable. Updates keep the order of these calls.
    pub fn send_update(
        &self,
        state: Option<TaskState>,
        payload: Payload,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.submit_update(UpdateTaskRequest { state, payload, ..UpdateTaskRequest::default() })
    }

    /// As [`Task::send_update`], with headers or an idempotency key. By default, `reply_to` is the
    /// last question that this handle has read, unless it has answered that question.
    pub fn submit_update(
        &self,
        mut request: UpdateTaskRequest,
    ) -> impl Future<Output = Result<()>> + use<> {
        let state = request.state;
        self.0.is_finishing.fetch_or(state.is_some_and(TaskState::is_terminal), Ordering::SeqCst);
        let answered_id = (lock_mutex(&self.0.questions).last_read_id)
            .take_if(|id| request.reply_to.is_none_or(|reply_to| reply_to == *id));
        request.reply_to = request.reply_to.or(answered_id);
        // Only a resumed handle can answer a question that an earlier handle has read.
        let knows_read_questions = lock_mutex(&self.0.questions).has_read_question
            || !matches!(self.0.origin, Origin::Resumed { .. });
        request.is_follow_up |= request.reply_to.is_none() && knows_read_questions;
        request.request_send_id = self.0.request_send_id;
        let retry_timeout = match self.0.origin {
            Origin::Worker { deadline, attempt, .. } => {
                request.attempt = Some(attempt);
                deadline - Instant::now()
            }
            _ => Duration::ZERO,
        };
        let question = is_question(state).then(|| self.0.unconfirmed_questions.subscribe());
        let (task, submission) =
            (self.clone(), Submission::TaskUpdate { task: self.0.id, request });
        let submission = self.0.agent.submit_task_change(submission, retry_timeout);
        spawn_call(async move {
            let change = submission.await.inspect_err(|_| {
                let mut questions = lock_mutex(&task.0.questions);
                questions.last_read_id = questions.last_read_id.or(answered_id);
            })?;
            if question.is_some() {
                lock_mutex(&task.0.questions).asked_ids.insert(change.message.id);
            }
            task.record_state(state);
            Ok(())
        })
    }

    pub async fn cancel(&self) -> Result<()> {
        self.send_update(Some(TaskState::Canceled), Payload::default()).await
    }

    /// Leaves the task open when its handler returns. The handler's result is then ignored.
    pub fn detach(&self) {
        *lock_mutex(&self.0.detachment) = Some(Settlement::Acknowledge);
    }

    /// Returns the task to its queue when its handler returns. The handler must not have acted on it.
    pub fn release_request(&self) {
        *lock_mutex(&self.0.detachment) = Some(Settlement::Release);
    }

    /// Returns the peer's next message, or `None` after a terminal state was sent or returned.
    /// It yields [`Error::Failed`] if a node ended the task, and once the code `not_found` if updates
    /// have expired or were evicted. Cancel safe.
    pub async fn receive_update(&self) -> Result<Option<ReceivedMessage>> {
        self.read_message(false).await
    }

    /// Skips the remaining updates, and returns the message that completed the task.
    /// Any other terminal state yields [`Error::TaskNotCompleted`] or [`Error::Failed`].
    pub async fn wait_for_result(&self) -> Result<ReceivedMessage> {
        while let Some(message) = self.read_message(true).await? {
            match message.task_state() {
                Some(TaskState::Completed) => return Ok(message),
                Some(state) if state.is_terminal() => {
                    let reason = message.task.and_then(|task| task.reason);
                    return Err(Error::TaskNotCompleted {
                        state,
                        reason,
                        payload: message.payload,
                    });
                }
                _ => {}
            }
        }
        Err(ApiError::new(ErrorCode::TaskEnded, format!("task {} has already ended", self.0.id))
            .into())
    }

    /// Waits until the task has ended. It yields [`Error::Failed`] if a node ended it.
    pub async fn wait_for_end(&self) -> Result<()> {
        self.0.agent.wait_for_end(Subject::Task(self.0.id)).await
    }

    /// Queries the node, and yields [`Error::Failed`] if a node has ended the task by now.
    pub async fn check_failure(&self) -> Result<()> {
        self.0.agent.get_or_start_tracker().check_task_failure(self.0.id).await
    }

    /// Waits until the peer or a node has ended the task. An error leaves its state unknown.
    pub(crate) async fn wait_for_interruption(&self) -> Result<()> {
        match self.wait_for_end().await {
            Ok(()) if self.0.is_finishing.load(Ordering::SeqCst) => std::future::pending().await,
            Err(Error::Failed(_)) => Ok(()),
            result => result,
        }
    }

    pub(crate) fn mark_as_superseded(&self) {
        self.0.is_superseded.send_replace(true);
    }

    pub(crate) fn is_superseded(&self) -> bool {
        *self.0.is_superseded.borrow()
    }

    pub(crate) async fn wait_until_superseded(&self) {
        let _ = self.0.is_superseded.subscribe().wait_for(|is_superseded| *is_superseded).await;
    }

    /// Returns the request's settlement if the task needs no last update.
    pub(crate) fn get_settlement(&self) -> Option<Settlement> {
        let is_finished = *self.0.is_finished.borrow();
        is_finished.then_some(Settlement::Acknowledge).or(*lock_mutex(&self.0.detachment))
    }

    pub(crate) fn is_detached(&self) -> bool {
        lock_mutex(&self.0.detachment).is_some()
    }

    /// Returns `None` for a first attempt, which skips no answer.
    pub(crate) fn downgrade_if_redelivered(&self) -> Option<WeakTask> {
        self.is_redelivered().then(|| WeakTask(Arc::downgrade(&self.0)))
    }

    /// Returns a predicate for the answers that a read has skipped, or every later read would.
    /// The predicate takes no lock, because a read locks `questions` before the router.
    pub(crate) fn build_skip_predicate(&self) -> impl Fn(&ReceivedMessage) -> bool + '_ {
        let knows_asked_ids = self.0.unconfirmed_questions.is_closed();
        let questions = lock_mutex(&self.0.questions);
        let (asked_ids, skipped_ids) = (questions.asked_ids.clone(), questions.skipped_ids.clone());
        move |message| {
            skipped_ids.contains(&message.id)
                || (knows_asked_ids && self.answers_earlier_attempt(&asked_ids, message))
        }
    }

    fn is_redelivered(&self) -> bool {
        matches!(self.0.origin, Origin::Worker { is_redelivered: true, .. })
    }

    fn answers_earlier_attempt(
        &self,
        asked_ids: &HashSet<MessageId>,
        message: &ReceivedMessage,
    ) -> bool {
        self.is_redelivered()
            && !asked_ids.is_empty()
            && message.reply_to.is_some_and(|id| !asked_ids.contains(&id))
    }

    pub(crate) fn acknowledge_retained_input(&self) {
        let ids = std::mem::take(&mut lock_mutex(&self.0.questions).retained_ids);
        self.0
            .router
            .settle_task(self.0.id, Settlement::Acknowledge, |input| ids.contains(&input.id));
    }

    /// With `may_skip`, the task's last message does not wait for earlier ones.
    async fn read_message(&self, may_skip: bool) -> Result<Option<ReceivedMessage>> {
        let mut reader = self.0.reader.lock().await;
        let mut is_finished = self.0.is_finished.subscribe();
        loop {
            let message = tokio::select! {
                biased;
                _ = is_finished.wait_for(|is_finished| *is_finished) => return Ok(None),
                () = self.wait_until_superseded() => {
                    let message = format!("a later handler has task {}", self.0.id);
                    return Err(ApiError::new(ErrorCode::TaskEnded, message).into());
                }
                message = self.receive_message(&mut reader, may_skip) => message?,
            };
            if let Some(message) =
                message.filter(|message| reader.read_ids.get(&message.id).is_none())
            {
                reader.read_ids.insert(message.id, ());
                if is_question(message.task_state()) {
                    let mut questions = lock_mutex(&self.0.questions);
                    (questions.last_read_id, questions.has_read_question) =
                        (Some(message.id), true);
                }
                self.record_state(message.task_state());
                return Ok(Some(message));
            }
        }
    }

    /// Returns `None` if the caller must wait again.
    async fn receive_message(
        &self,
        reader: &mut Reader,
        may_skip: bool,
    ) -> Result<Option<ReceivedMessage>> {
        if reader.route.unreported_count > 0 && !may_skip {
            let count = std::mem::take(&mut reader.route.unreported_count);
            let message = format!(
                "{count} updates of task {} have expired or were evicted by an earlier reader; \
                 read again for the remaining ones",
                self.0.id
            );
            return Err(ApiError::new(ErrorCode::NotFound, message).into());
        }
        if let Some(message) = self.take_deferred_input() {
            return Ok(Some(message));
        }
        let (query_time, has_ended) = (reader.query_time, reader.has_ended);
        let wait_for_message = async {
            match reader.route.wait_for_message().await {
                Err(error) if may_skip && error.code() == Some(ErrorCode::TooLarge) => {
                    std::future::pending().await
                }
                result => result,
            }
        };
        tokio::select! {
            biased;
            result = wait_for_message => result?,
            end = self.wait_for_end(), if !has_ended => {
                end?;
                reader.has_ended = true;
                reader.query_time = query_time.into_iter().chain([Instant::now() + DUE_QUERY_DELAY]).min();
                return Ok(None);
            }
            () = sleep_until(query_time.unwrap_or_else(Instant::now)), if query_time.is_some() => {
                return self.query_message(reader, may_skip).await;
            }
        }
        if matches!(self.0.origin, Origin::Worker { is_redelivered: true, .. }) {
            // An answer can overtake the response that tells the question's id.
            self.0.unconfirmed_questions.closed().await;
        }
        let message = reader.route.take_message();
        Ok(message.filter(|message| self.accept_message(&mut reader.route, message)))
    }

    fn take_deferred_input(&self) -> Option<ReceivedMessage> {
        let mut questions = lock_mutex(&self.0.questions);
        if questions.is_awaiting_answer() || !self.0.unconfirmed_questions.is_closed() {
            return None;
        }
        let message = questions.deferred_inputs.pop_front()?;
        self.0.router.acknowledge_message(self.0.id, message.id);
        Some(message)
    }

    /// Settles a message that is being read, and returns whether the application gets it.
    ///
    /// With `redeliver`, input that precedes a worker's first question stays claimed until the handler
    /// ends, so that the next attempt gets it too. That attempt asks again, and skips earlier answers.
    fn accept_message(&self, route: &mut Route, message: &ReceivedMessage) -> bool {
        let mut questions = lock_mutex(&self.0.questions);
        let Questions { asked_ids, retained_ids, .. } = &mut *questions;
        let redelivers = matches!(self.0.origin, Origin::Worker { redelivers: true, .. });
        if redelivers && asked_ids.is_empty() && message.reply_to.is_none() {
            retained_ids.insert(message.id);
            route.keep_claim(message, Settlement::Evict);
            return true;
        }
        let is_accepted = !self.answers_earlier_attempt(asked_ids, message);
        let is_repeated_answer = questions.is_awaiting_answer()
            && message.reply_to.is_some_and(|id| questions.answered_ids.contains(&id));
        questions.has_skipped_answer |= is_repeated_answer;
        if let Some(question_id) = message.reply_to.filter(|_| !is_repeated_answer) {
            questions.has_skipped_answer = !is_accepted;
            if is_accepted {
                questions.answered_count = questions.asked_ids.len();
            }
            if questions.asked_ids.contains(&question_id) {
                questions.answered_ids.insert(question_id);
            }
        } else if questions.has_skipped_answer
            && questions.is_awaiting_answer()
            && message.task_state().is_none()
        {
            questions.deferred_inputs.push_back(message.clone());
            if questions.deferred_inputs.len() > MAX_DEFERRED_COUNT {
                route.keep_claim(message, Settlement::Reject);
            }
            return false;
        }
        // A skipped answer stays claimed, and is released with the unread input.
        if is_accepted {
            self.0.router.acknowledge_message(self.0.id, message.id);
        } else {
            questions.skipped_ids.insert(message.id);
            route.keep_claim(message, Settlement::Reject);
        }
        is_accepted
    }

    /// Returns the question or the result that the node keeps, unless updates precede it.
    async fn query_message(
        &self,
        reader: &mut Reader,
        may_skip: bool,
    ) -> Result<Option<ReceivedMessage>> {
        let (agent, client, id) = (&self.0.agent, self.0.agent.client(), self.0.id);
        let build_failure =
            |reason| Error::Failed(Failure { reason, may_have_been_processed: true });
        let task = match client
            .retry_lookup(|| client.get_task_details(agent.name(), id, Duration::ZERO))
            .await
        {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                return Err(build_failure(FailureReason::Restored));
            }
            result => result?,
        };
        if self
            .0
            .request_send_id
            .zip(task.info.request_send_id)
            .is_some_and(|(own, stored)| own != stored)
        {
            if reader.route.deadline.is_some_and(|deadline| task.info.deadline < deadline) {
                // Only a restore brings back an earlier task with this id.
                return Err(build_failure(FailureReason::Restored));
            }
            return Err(build_superseded_error(id));
        }
        if task.info.expired_count > reader.route.expired_count {
            reader.route.unreported_count += task.info.expired_count - reader.route.expired_count;
            reader.route.expired_count = task.info.expired_count;
            return Ok(None);
        }
        let pending_count = task.unread_count + task.claimed_count;
        if let Origin::Resumed { consumer } = &self.0.origin
            && pending_count > 0
            && !task.has_owner
        {
            // The ownership ended with the consumer's lease.
            agent.set_task_owner(id, consumer).await?;
        }
        if reader.route.has_message() {
            return Ok(None);
        }
        let delay = if pending_count > 0 { DUE_QUERY_DELAY } else { IDLE_QUERY_DELAY };
        reader.query_time = Some(Instant::now() + delay);
        let TaskInfo { state, reason, .. } = task.info;
        match (task.result, reason) {
            _ if !state.is_terminal() => Ok(task.question.filter(|_| pending_count == 0)),
            // A single pending update is the result itself.
            (Some(result), _) => Ok((may_skip || pending_count <= 1).then_some(result)),
            (None, Some(reason)) if !reason.is_set_by_worker() => Err(build_failure(reason)),
            (None, _) => {
                Err(Error::TaskNotCompleted { state, reason, payload: Payload::default() })
            }
        }
    }

    fn record_state(&self, state: Option<TaskState>) {
        if state.is_some_and(TaskState::is_terminal) {
            self.0.is_finished.send_replace(true);
            if !matches!(self.0.origin, Origin::Worker { .. }) {
                self.0.router.settle_task(self.0.id, Settlement::Acknowledge, |_| true);
            }
        }
    }
}

fn is_question(state: Option<TaskState>) -> bool {
    matches!(state, Some(TaskState::InputRequired | TaskState::AuthRequired))
}
