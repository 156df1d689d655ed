//! A durable record that an A2A task is unfinished, for gateways that have restarted.
//!
//! The marker is a Zoweave task whose id follows from the A2A task's id. A restore of either
//! node fails it at the other one, where a process with no memory of the A2A task can find it.
//! If an agent uses an id again, the new task gets the marker of the next generation.
//! Its payload is the digest of the first `messageId`, so its key conflicts for any other message.

use std::time::Duration;

use zoweave_client::types::{
    ErrorCode, Failure, FailureReason, MessageId, OpenTaskRequest, Payload, TaskId, TaskInfo,
    TaskState, UpdateTaskRequest,
};
use zoweave_client::{Agent, Result, retry_call, to_milliseconds};

use super::connector::Connector;
use super::failure::is_restore;
use super::wire::Queue;

/// The most tasks with one id that have a marker of their own within `--timeout`.
const GENERATION_COUNT: usize = 8;

pub(super) type MarkerIds = [TaskId; GENERATION_COUNT];

impl Connector {
    pub(super) fn compute_marker_ids(&self, task_id: &str) -> MarkerIds {
        self.build_marker_keys(task_id)
            .map(|key| TaskId::from_request(self.agent.id(), MessageId::from_idempotency_key(&key)))
    }

    /// Has no effect before an earlier marker's deadline, unless that one has ended and `is_new_task`.
    /// The result completes once the marker is durable. It is true if a restore has failed the marker
    /// of `message_id`, in which case the message is a repetition and gets no new marker.
    pub(super) fn open_marker(
        &self,
        task_id: &str,
        message_id: Option<&str>,
        is_new_task: bool,
    ) -> tokio::task::JoinHandle<bool> {
        let has_message_id = message_id.is_some();
        let digest = message_id.map(|id| MessageId::from_idempotency_key(id).to_string());
        let payload = digest.map(Payload::from).unwrap_or_default();
        let ids = self.compute_marker_ids(task_id);
        let [first, later @ ..] = self.build_marker_keys(task_id).map(|key| OpenTaskRequest {
            timeout_ms: Some(to_milliseconds(self.timeout)),
            idempotency_key: Some(key),
            queue: Some(Queue::Markers.to_name()),
            ..OpenTaskRequest::new(self.peer.clone(), payload.clone())
        });
        let (agent, submission) = (self.agent.clone(), self.agent.submit_task(first));
        tokio::spawn(async move {
            let mut result = submission.await;
            let mut later = later.into_iter();
            for id in ids {
                let is_same_message = has_message_id && result.is_ok();
                let marker = match result {
                    Err(error) if error.code() == Some(ErrorCode::IdempotencyConflict) => {
                        if !is_new_task {
                            break;
                        }
                        fetch_marker(&agent, id).await
                    }
                    result => result.map(|change| change.task),
                };
                match marker {
                    Ok(marker) if !is_new_task || !marker.state.is_terminal() => break,
                    Ok(marker) if is_same_message && marker.reason.is_some_and(is_restore) => {
                        return true;
                    }
                    Ok(_) => {}
                    Err(error) => {
                        tracing::warn!(%error, "cannot open the marker of an A2A task");
                        break;
                    }
                }
                let Some(request) = later.next() else { break };
                result = agent.submit_task(request).await;
            }
            false
        })
    }

    /// Has no effect unless a marker is open.
    pub(super) fn close_marker(&self, task_id: &str) {
        let request = UpdateTaskRequest { state: Some(TaskState::Canceled), ..Default::default() };
        let ([first, later @ ..], agent) = (self.compute_marker_ids(task_id), self.agent.clone());
        let submission = agent.submit_task_update(first, request.clone());
        tokio::spawn(async move {
            let mut result = submission.await;
            for id in later {
                let code = result.as_ref().err().and_then(|error| error.code());
                if matches!(code, Some(ErrorCode::TaskEnded | ErrorCode::NotFound)) {
                    result = agent.submit_task_update(id, request.clone()).await;
                }
            }
        });
    }

    fn build_marker_keys(&self, task_id: &str) -> [String; GENERATION_COUNT] {
        let key =
            format!("a2a-marker/{}/{}", self.peer_id, MessageId::from_idempotency_key(task_id));
        std::array::from_fn(|generation| format!("{key}/{generation}"))
    }
}

async fn fetch_marker(agent: &Agent, id: TaskId) -> Result<TaskInfo> {
    retry_call(|| agent.client().get_task(agent.name(), id, Duration::ZERO)).await
}

/// Returns the restore that has ended the latest of the markers `ids` at the node of `agent`.
pub(super) async fn find_restore(agent: &Agent, ids: MarkerIds) -> Result<Option<Failure>> {
    let mut markers = Vec::new();
    for id in ids {
        match fetch_marker(agent, id).await {
            // The node deletes an expired marker while a later generation can still be open.
            Err(error) if error.code() == Some(ErrorCode::NotFound) => {}
            marker => markers.push(marker?),
        }
    }
    // A generation is used again after its deadline.
    let latest = markers.into_iter().max_by_key(|marker| marker.deadline);
    let reason = latest.and_then(|marker| marker.reason).filter(|reason| is_restore(*reason));
    Ok(reason.map(|reason| Failure { reason, may_have_been_processed: true }))
}

/// Returns the failure that the other node reports for the same restore.
pub(super) fn convert_for_peer(restore: Failure) -> Failure {
    let reason = match restore.reason {
        FailureReason::Restored => FailureReason::PeerRestored,
        _ => FailureReason::Restored,
    };
    Failure { reason, ..restore }
}
