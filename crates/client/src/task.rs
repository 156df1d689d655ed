//! One side of a task.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;

use crate::consumer::SettlementGuard;
use crate::router::Route;
use crate::tracker::Subject;
use crate::types::*;
use crate::{Agent, Error, Result, lock_mutex};

/// A task ends when its last message is claimed. If the node is restored before it hands that
/// message over, the message never arrives.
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
    /// A worker holds the claim of the request while it works, so that its death fails the task.
    request_claim: Mutex<Option<SettlementGuard>>,
}

impl Task {
    pub(crate) fn new(
        agent: Agent,
        id: TaskId,
        route: Route,
        request_claim: Option<SettlementGuard>,
    ) -> Self {
        let is_finished = watch::Sender::new(false);
        Self(Arc::new(Shared {
            agent,
            id,
            route: route.into(),
            is_finished,
            is_finishing: AtomicBool::new(false),
            is_detached: AtomicBool::new(false),
            request_claim: request_claim.into(),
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
        self.0.is_finishing.fetch_or(state.is_some_and(TaskState::is_terminal), Ordering::SeqCst);
        let request = UpdateTaskRequest { state, payload, ..UpdateTaskRequest::default() };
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
        // The peer's message needs a free claim, and the request may hold the server's only one.
        self.acknowledge_request();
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
                    return Err(Error::TaskNotCompleted { state, payload: message.payload });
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

    /// Waits until the peer or a node has ended the task.
    pub(crate) async fn wait_for_interruption(&self) {
        if self.wait_for_end().await.is_ok() && self.0.is_finishing.load(Ordering::SeqCst) {
            std::future::pending().await
        }
    }

    pub(crate) fn needs_last_update(&self) -> bool {
        !(*self.0.is_finished.borrow() || self.0.is_detached.load(Ordering::SeqCst))
    }

    pub(crate) fn acknowledge_request(&self) {
        if let Some(claim) = lock_mutex(&self.0.request_claim).take() {
            claim.settle(Settlement::Acknowledge);
        }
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
