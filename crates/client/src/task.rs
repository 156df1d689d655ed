//! One side of a task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;

use crate::router::Route;
use crate::tracker::Subject;
use crate::types::*;
use crate::{Agent, Error, Result};

/// A task ends when its last message arrives. If the node is restored before it hands that
/// message over, the message is never offered.
const LAST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// The requester's or the worker's handle of a task. Clones share the received updates.
#[derive(Clone)]
pub struct Task(Arc<Shared>);

struct Shared {
    agent: Agent,
    id: TaskId,
    route: tokio::sync::Mutex<Route>,
    /// Set once this side has sent or received a terminal state.
    is_finished: watch::Sender<bool>,
    /// Set before this side submits a terminal state, whose event can overtake the response.
    is_finishing: AtomicBool,
    is_detached: AtomicBool,
}

impl Task {
    pub(crate) fn new(agent: Agent, id: TaskId, route: Route) -> Self {
        let is_finished = watch::Sender::new(false);
        Self(Arc::new(Shared {
            agent,
            id,
            route: route.into(),
            is_finished,
            is_finishing: AtomicBool::new(false),
            is_detached: AtomicBool::new(false),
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

    /// As [`Task::send_update`], with headers or an idempotency key.
    pub fn submit_update(
        &self,
        request: UpdateTaskRequest,
    ) -> impl Future<Output = Result<()>> + use<> {
        let state = request.state;
        self.0.is_finishing.fetch_or(state.is_some_and(TaskState::is_terminal), Ordering::SeqCst);
        let (task, submission) =
            (self.clone(), self.0.agent.submit_task_update(self.0.id, request));
        async move {
            submission.await?;
            task.record_state(state);
            Ok(())
        }
    }

    pub async fn cancel(&self) -> Result<()> {
        self.send_update(Some(TaskState::Canceled), Payload::default()).await
    }

    /// Leaves the task open when its handler returns. The handler's result is then ignored.
    pub fn detach(&self) {
        self.0.is_detached.store(true, Ordering::SeqCst);
    }

    /// Returns the peer's next message, or `None` after a terminal state was sent or returned.
    /// It yields [`Error::Failed`] if a node ended the task. Cancel safe.
    pub async fn receive_update(&self) -> Result<Option<ReceivedMessage>> {
        let mut route = self.0.route.lock().await;
        let mut is_finished = self.0.is_finished.subscribe();
        let message = tokio::select! {
            biased;
            _ = is_finished.wait_for(|is_finished| *is_finished) => return Ok(None),
            message = route.receive_message() => message?,
            error = self.wait_for_failure() => return Err(error),
        };
        self.record_state(message.task_state());
        Ok(Some(message))
    }

    /// Skips the remaining updates, and returns the message that completed the task.
    /// Any other terminal state yields [`Error::TaskNotCompleted`] or [`Error::Failed`].
    pub async fn wait_for_result(&self) -> Result<ReceivedMessage> {
        while let Some(message) = self.receive_update().await? {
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

    /// Waits until the peer or a node has ended the task.
    pub(crate) async fn wait_for_interruption(&self) {
        if self.wait_for_end().await.is_ok() && self.0.is_finishing.load(Ordering::SeqCst) {
            std::future::pending().await
        }
    }

    pub(crate) fn needs_last_update(&self) -> bool {
        !(*self.0.is_finished.borrow() || self.0.is_detached.load(Ordering::SeqCst))
    }

    fn record_state(&self, state: Option<TaskState>) {
        if state.is_some_and(TaskState::is_terminal) {
            self.0.is_finished.send_replace(true);
        }
    }

    async fn wait_for_failure(&self) -> Error {
        if let Err(error) = self.wait_for_end().await {
            return error;
        }
        tokio::time::sleep(LAST_MESSAGE_TIMEOUT).await;
        Error::Failed(Failure {
            reason: FailureReason::OutcomeUnknown,
            may_have_been_processed: true,
        })
    }
}
