//! One side of a task: a cursor over its transcript, which the node keeps.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::{self, BoxFuture};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::transcripts::PageReceiver;
use crate::types::*;
use crate::writer::ChunkWriter;
use crate::{Agent, Error, Result, lock_mutex, retry_call, spawn_call};

/// When a worker starts to watch for its task's end. A shorter task saves that call.
const WATCH_DELAY: Duration = Duration::from_millis(10);
/// The most pages, of about 4 MiB each, that an idle handle fetches at its task's deadline.
const MAX_PREFETCHED_PAGE_COUNT: usize = 64;

/// The requester's or the worker's handle of a task. Clones share their position in the transcript.
#[derive(Clone)]
pub struct Task(Arc<Shared>);

/// Selects the task and the position of [`Agent::resume_task_with`].
#[derive(Debug, Clone, Copy, Default)]
pub struct ResumeOptions {
    /// The index of the first update to yield. By default, that of the first unread one.
    pub index: Option<u64>,
    /// Selects among the tasks that share an id. By default, the node's present one.
    pub request_send_id: Option<SendId>,
}

struct Shared {
    agent: Agent,
    /// It has no index.
    cursor: TranscriptCursor,
    /// A worker repeats its updates until then.
    retry_deadline: Option<Instant>,
    /// The task's deadline, and the prefetch that starts then.
    prefetch: OnceLock<(Instant, JoinSet<()>)>,
    reader: tokio::sync::Mutex<Reader>,
    /// Notified when a call waits for `reader`.
    reader_contention: tokio::sync::Notify,
    writer: ChunkWriter,
    /// The entries that were read since the last update. `None` lets the node choose the question.
    read_range: Mutex<Option<IndexRange>>,
    end: OnceLock<future::Shared<BoxFuture<'static, Result<()>>>>,
    /// Set once this side has sent or received a terminal state.
    is_finished: AtomicBool,
    /// The terminal state that this side has submitted. The task's end can overtake the response.
    final_state: Mutex<Option<TaskState>>,
    allows_restarts: AtomicBool,
    /// The request's settlement if the handler leaves the task open.
    detachment: Mutex<Option<Settlement>>,
}

#[derive(Default)]
struct Reader {
    /// The index of the next page. `None` stands for the first unacknowledged entry.
    next_index: Option<u64>,
    /// Each error precedes the messages of its page.
    unread: VecDeque<Result<ReceivedMessage>>,
    /// The read of a call that was dropped, which the next call with that filter continues.
    fetch: Option<(EntryFilter, PageReceiver)>,
    end: Option<TaskEnd>,
}

impl Task {
    pub(crate) fn from_opening(agent: Agent, info: &TaskInfo) -> Self {
        let reader = Reader { next_index: Some(0), ..Reader::default() };
        let task = Self::new(agent, (info.id, info.request_send_id), None, reader);
        *lock_mutex(&task.0.read_range) = Some(IndexRange { start: 0, end: 0 });
        task.schedule_prefetch(info.deadline)
    }

    pub(crate) fn from_details(agent: Agent, details: TaskDetails, index: Option<u64>) -> Self {
        let next_index = index.or(Some(details.read_index));
        let kept = details.result.or(details.question).filter(|kept| kept.index < next_index);
        let reader =
            Reader { next_index, unread: kept.map(Ok).into_iter().collect(), ..Reader::default() };
        Self::new(agent, (details.info.id, details.info.request_send_id), None, reader)
            .schedule_prefetch(details.info.deadline)
    }

    /// Returns the handle of one attempt.
    pub(crate) fn from_request(
        agent: Agent,
        id: TaskId,
        request: &ReceivedMessage,
        lifetime: Duration,
    ) -> Self {
        let attempt = Some((request.attempt, Instant::now() + lifetime));
        Self::new(agent, (id, request.request_send_id), attempt, Reader::default())
    }

    fn new(
        agent: Agent,
        (task, request_send_id): (TaskId, Option<SendId>),
        attempt: Option<(u32, Instant)>,
        reader: Reader,
    ) -> Self {
        let (name, (attempt, retry_deadline)) = (agent.name().clone(), attempt.unzip());
        Self(Arc::new(Shared {
            agent,
            cursor: TranscriptCursor { agent: name, task, request_send_id, attempt, index: None },
            retry_deadline,
            prefetch: OnceLock::new(),
            reader: reader.into(),
            reader_contention: tokio::sync::Notify::new(),
            writer: ChunkWriter::default(),
            read_range: Mutex::default(),
            end: OnceLock::new(),
            is_finished: AtomicBool::new(false),
            final_state: Mutex::default(),
            allows_restarts: AtomicBool::new(false),
            detachment: Mutex::default(),
        }))
    }

    pub fn id(&self) -> TaskId {
        self.0.cursor.task
    }

    /// Distinguishes the tasks that share an id because an idempotency key was used again.
    pub fn request_send_id(&self) -> Option<SendId> {
        self.0.cursor.request_send_id
    }

    /// Makes reads continue with a worker's next attempt, instead of yielding [`Error::TaskRestarted`].
    pub fn allow_restarts(&self) {
        self.0.allows_restarts.store(true, Ordering::Relaxed);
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
    /// last question that this handle has read since its previous update.
    pub fn submit_update(
        &self,
        request: UpdateTaskRequest,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (task, is_cancellation) = (self.clone(), request.state == Some(TaskState::Canceled));
        let submit_change = move || task.submit_change(request);
        let change = match is_cancellation {
            true => future::ready(Ok(submit_change())).left_future(),
            false => self.0.writer.run_in_order(true, submit_change).right_future(),
        };
        async { change.await?.await.map(drop) }
    }

    /// Adds text or bytes to the task's output, which the peer reads as updates without a state.
    ///
    /// Chunks are merged and sent in the background. It waits only while the peer is 16 MiB behind, or
    /// 1 MiB is unsent. If a chunk cannot be sent, each later write and update yields its error.
    pub async fn write(&self, chunk: impl Into<Payload>) -> Result<()> {
        match self.0.writer.add_chunk(self, chunk.into())? {
            true => self.flush().await,
            false => Ok(()),
        }
    }

    /// Waits until all written chunks are durable.
    pub async fn flush(&self) -> Result<()> {
        self.0.writer.run_in_order(false, || ()).await
    }

    pub async fn cancel(&self) -> Result<()> {
        self.send_update(Some(TaskState::Canceled), Payload::default()).await
    }

    /// Asks the requester, and leaves the task open without a handler once this one returns. When input
    /// arrives, any worker's handler gets the request again, with `checkpoint`, and reads that input.
    /// The handler's present result is ignored.
    pub async fn suspend(&self, question: Payload, checkpoint: Payload) -> Result<()> {
        let (state, checkpoint) = (Some(TaskState::InputRequired), Some(checkpoint));
        self.submit_update(UpdateTaskRequest {
            state,
            payload: question,
            checkpoint,
            ..Default::default()
        })
        .await?;
        self.set_settlement(Settlement::Suspend);
        Ok(())
    }

    /// Leaves the task open when its handler returns. The handler's result is then ignored.
    pub fn detach(&self) {
        self.set_settlement(Settlement::Acknowledge);
    }

    /// Returns the task to its queue when its handler returns. The handler must not have acted on it.
    pub fn release_request(&self) {
        self.set_settlement(Settlement::Release);
    }

    /// Returns the peer's next message, or `None` after a terminal state was sent or returned.
    ///
    /// It yields [`Error::Failed`] if a node ended the task. It yields the code `not_found` before a gap
    /// and [`Error::TaskRestarted`] before a worker's next attempt, and the next call then continues.
    /// Cancel safe.
    pub async fn receive_update(&self) -> Result<Option<ReceivedMessage>> {
        self.read_message(EntryFilter::All).await
    }

    /// Skips the remaining updates, and returns the message that completed the task.
    /// Any other terminal state yields [`Error::TaskNotCompleted`] or [`Error::Failed`].
    pub async fn wait_for_result(&self) -> Result<ReceivedMessage> {
        while let Some(message) = self.read_message(EntryFilter::Result).await? {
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
        Err(ApiError::new(ErrorCode::TaskEnded, format!("task {} has already ended", self.id()))
            .into())
    }

    /// Waits until the task has ended. It yields [`Error::Failed`] if a node ended it.
    pub async fn wait_for_end(&self) -> Result<()> {
        let end = self.0.end.get_or_init(|| {
            let reader = self.0.agent.get_or_start_transcripts();
            let deadline = self.get_deadline();
            let page = reader.read_page(self.0.cursor.clone(), EntryFilter::None);
            async move {
                check_end(
                    page.await
                        .unwrap_or(Err(Error::Closed))
                        .map_err(|error| convert_error(error, deadline))?
                        .end,
                )
            }
            .boxed()
            .shared()
        });
        end.clone().await
    }

    /// Queries the node, and yields [`Error::Failed`] if a node has ended the task by now.
    pub async fn check_failure(&self) -> Result<()> {
        let (client, cursor) = (self.0.agent.client(), self.0.cursor.clone());
        let reads = vec![TranscriptRead { id: 0, cursor, filter: EntryFilter::None }];
        let poll = TranscriptPoll { reads, ..TranscriptPoll::default() };
        let Some(result) = retry_call(|| client.poll_transcripts(&poll)).await?.pop() else {
            return Ok(());
        };
        check_end(
            Result::<_, ApiError>::from(result.page)
                .map_err(|error| convert_error(error.into(), self.get_deadline()))?
                .end,
        )
    }

    /// Waits until the peer, a node or a later attempt has taken the task from its handler. An error
    /// leaves its state unknown.
    pub(crate) async fn wait_for_interruption(&self) -> Result<()> {
        tokio::time::sleep(WATCH_DELAY).await;
        match self.wait_for_end().await {
            Ok(()) if lock_mutex(&self.0.final_state).is_some() => std::future::pending().await,
            Err(Error::Failed(_)) => Ok(()),
            Err(error) if error.code() == Some(ErrorCode::TaskEnded) => Ok(()),
            result => result,
        }
    }

    /// Returns the request's settlement if the task needs no last update.
    pub(crate) fn get_settlement(&self) -> Option<Settlement> {
        let is_finished = self.0.is_finished.load(Ordering::SeqCst);
        is_finished.then_some(Settlement::Acknowledge).or(*lock_mutex(&self.0.detachment))
    }

    pub(crate) fn cancel_suspension(&self) {
        lock_mutex(&self.0.detachment).take_if(|settlement| *settlement == Settlement::Suspend);
    }

    pub(crate) fn set_settlement(&self, settlement: Settlement) {
        *lock_mutex(&self.0.detachment) = Some(settlement);
    }

    /// Returns the agent of this side.
    pub fn agent(&self) -> &Agent {
        &self.0.agent
    }

    pub(crate) fn writer(&self) -> &ChunkWriter {
        &self.0.writer
    }

    /// Submits an update at once, ahead of any unsent chunks.
    pub(crate) fn submit_change(
        &self,
        mut request: UpdateTaskRequest,
    ) -> impl Future<Output = Result<TaskChange>> + use<> {
        let state = request.state;
        if state.is_some_and(TaskState::is_terminal) {
            *lock_mutex(&self.0.final_state) = state;
        }
        let read_range = (lock_mutex(&self.0.read_range).as_mut())
            .map(|range| std::mem::replace(range, IndexRange { start: range.end, end: range.end }));
        request.read_range = request.read_range.or(read_range);
        (request.request_send_id, request.attempt) =
            (self.request_send_id(), self.0.cursor.attempt.or(request.attempt));
        let retry_timeout =
            self.0.retry_deadline.map_or(Duration::ZERO, |time| time - Instant::now());
        let (task, submission) =
            (self.clone(), Submission::TaskUpdate { task: self.id(), request });
        let submission = self.0.agent.submit_task_change(submission, retry_timeout);
        spawn_call(async move {
            let change = submission.await.inspect_err(|_| {
                if let Some((range, earlier)) =
                    lock_mutex(&task.0.read_range).as_mut().zip(read_range)
                {
                    range.start = earlier.start;
                }
            })?;
            task.record_state(state);
            Ok(change)
        })
    }

    /// The node deletes a task soon after its deadline, but a handle can be read at any time.
    fn schedule_prefetch(self, deadline: Timestamp) -> Self {
        let deadline = SystemTime::UNIX_EPOCH + deadline.duration_since(Timestamp::default());
        let deadline =
            Instant::now() + deadline.duration_since(SystemTime::now()).unwrap_or_default();
        let shared = Arc::downgrade(&self.0);
        let prefetch = async move {
            tokio::time::sleep_until(deadline).await;
            let Some(task) = shared.upgrade().map(Task) else { return };
            let mut page_count = 0;
            while page_count < MAX_PREFETCHED_PAGE_COUNT {
                let mut reader = task.0.reader.lock().await;
                if reader.end.is_some() || task.0.is_finished.load(Ordering::SeqCst) {
                    return;
                }
                // The node may end the task much later, and a caller may need a buffered message.
                tokio::select! {
                    result = task.fetch_page(&mut reader, EntryFilter::All) => match result {
                        Ok(()) => page_count += 1,
                        Err(_) => return,
                    },
                    () = task.0.reader_contention.notified() => {}
                }
            }
        };
        self.0.prefetch.get_or_init(|| (deadline, JoinSet::from_iter([prefetch])));
        self
    }

    /// Makes the prefetch release the lock. The mutex is fair, so the prefetch then queues last.
    async fn lock_reader(&self) -> tokio::sync::MutexGuard<'_, Reader> {
        let mut lock = std::pin::pin!(self.0.reader.lock());
        future::poll_fn(|context| {
            let guard = lock.poll_unpin(context);
            if guard.is_pending() {
                self.0.reader_contention.notify_one();
            }
            guard
        })
        .await
    }

    async fn read_message(&self, filter: EntryFilter) -> Result<Option<ReceivedMessage>> {
        let mut reader = self.lock_reader().await;
        while !self.0.is_finished.load(Ordering::SeqCst) {
            match (reader.unread.pop_front(), reader.end) {
                (Some(Ok(message)), _) => {
                    let index = message.index.unwrap_or_default();
                    self.record_read(index, index + 1);
                    self.record_state(message.task_state());
                    return Ok(Some(message));
                }
                (Some(Err(_)), _) if filter != EntryFilter::All => {}
                (Some(Err(Error::TaskRestarted)), _)
                    if self.0.allows_restarts.load(Ordering::Relaxed) => {}
                (Some(Err(error)), _) => return Err(error),
                (None, None) => self.fetch_page(&mut reader, filter).await?,
                (None, Some(end @ TaskEnd { state, reason })) => {
                    check_end(Some(end))?;
                    if Some(state) == *lock_mutex(&self.0.final_state) {
                        break;
                    }
                    return Err(Error::TaskNotCompleted {
                        state,
                        reason,
                        payload: Payload::default(),
                    });
                }
            }
        }
        Ok(None)
    }

    async fn fetch_page(&self, reader: &mut Reader, filter: EntryFilter) -> Result<()> {
        reader.fetch.take_if(|(other, _)| *other != filter);
        let (_, receiver) = reader.fetch.get_or_insert_with(|| {
            let cursor = TranscriptCursor { index: reader.next_index, ..self.0.cursor.clone() };
            (filter, self.0.agent.get_or_start_transcripts().read_page(cursor, filter))
        });
        let page = receiver
            .await
            .unwrap_or(Err(Error::Closed))
            .map_err(|error| convert_error(error, self.get_deadline()));
        reader.fetch = None;
        let TranscriptPage { lost_count, is_restart, entries, next_index, end } = page?;
        if let Some(index) = reader.next_index.filter(|_| filter == EntryFilter::Result) {
            self.record_read(index, next_index - entries.len() as u64);
        }
        if lost_count > 0 {
            let id = self.id();
            let message = format!(
                "{lost_count} updates of task {id} are lost; read again for the remaining ones"
            );
            reader.unread.push_back(Err(ApiError::new(ErrorCode::NotFound, message).into()));
        }
        reader.unread.extend(is_restart.then_some(Err(Error::TaskRestarted)));
        reader.unread.extend(entries.into_iter().map(Ok));
        (reader.next_index, reader.end) = (Some(next_index), end);
        Ok(())
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.0.prefetch.get().map(|(deadline, _)| *deadline)
    }

    fn record_read(&self, start: u64, end: u64) {
        if start < end {
            let mut range = lock_mutex(&self.0.read_range);
            let range = range.get_or_insert(IndexRange { start, end });
            (range.start, range.end) = (range.start.min(start), range.end.max(end));
            self.0.agent.get_or_start_transcripts().acknowledge_entries(&self.0.cursor, end);
        }
    }

    fn record_state(&self, state: Option<TaskState>) {
        if state.is_some_and(TaskState::is_terminal) {
            self.0.is_finished.store(true, Ordering::SeqCst);
        }
    }
}

/// Only a restore erases a task before its `deadline`.
fn convert_error(error: Error, deadline: Option<Instant>) -> Error {
    match error.code() {
        Some(ErrorCode::NotFound) if deadline.is_some_and(|deadline| deadline < Instant::now()) => {
            ApiError::new(ErrorCode::TaskEnded, "the node has deleted the task").into()
        }
        Some(ErrorCode::NotFound) => build_failure(FailureReason::Restored),
        _ => error,
    }
}

/// Fails if a node has ended the task.
fn check_end(end: Option<TaskEnd>) -> Result<()> {
    let reason = end.and_then(|end| end.reason).filter(|reason| !reason.is_set_by_worker());
    reason.map_or(Ok(()), |reason| Err(build_failure(reason)))
}

fn build_failure(reason: FailureReason) -> Error {
    Error::Failed(Failure { reason, may_have_been_processed: true })
}
