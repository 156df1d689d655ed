//! A durable record that an A2A task is unfinished, for gateways that have restarted.
//!
//! The marker is an empty Zoweave task whose id follows from the A2A task's id. A restore of either
//! node fails it at the other one, where a process with no memory of the A2A task can find it.

use std::time::Duration;

use zoweave_client::types::{
    ErrorCode, Failure, FailureReason, MessageId, OpenTaskRequest, Payload, TaskId, TaskState,
    UpdateTaskRequest,
};
use zoweave_client::{Agent, Result, retry_call, to_milliseconds};

use super::connector::Connector;
use super::failure::is_restore;
use super::wire::Queue;

impl Connector {
    pub(super) fn compute_marker_id(&self, task_id: &str) -> TaskId {
        let request_id = MessageId::from_idempotency_key(&self.build_marker_key(task_id));
        TaskId::from_request(self.agent.id(), request_id)
    }

    /// Has no effect before an earlier marker's deadline. The result completes once it is durable.
    pub(super) fn open_marker(&self, task_id: &str) -> tokio::task::JoinHandle<()> {
        let submission = self.agent.submit_task(OpenTaskRequest {
            timeout_ms: Some(to_milliseconds(self.timeout)),
            idempotency_key: Some(self.build_marker_key(task_id)),
            queue: Some(Queue::Markers.to_name()),
            ..OpenTaskRequest::new(self.peer.clone(), Payload::default())
        });
        tokio::spawn(async {
            if let Err(error) = submission.await {
                tracing::warn!(%error, "cannot open the marker of an A2A task");
            }
        })
    }

    /// Has no effect unless the marker is open.
    pub(super) fn close_marker(&self, task_id: &str) {
        let request = UpdateTaskRequest { state: Some(TaskState::Canceled), ..Default::default() };
        tokio::spawn(self.agent.submit_task_update(self.compute_marker_id(task_id), request));
    }

    fn build_marker_key(&self, task_id: &str) -> String {
        format!("a2a-marker/{}/{}", self.peer_id, MessageId::from_idempotency_key(task_id))
    }
}

/// Returns the restore that has ended the marker `id` at the node of `agent`.
pub(super) async fn find_restore(agent: &Agent, id: TaskId) -> Result<Option<Failure>> {
    let reason =
        match retry_call(|| agent.client().get_task(agent.name(), id, Duration::ZERO)).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => None,
            marker => marker?.reason.filter(|reason| is_restore(*reason)),
        };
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
