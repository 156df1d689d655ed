//! How a Zoweave failure appears to an A2A client: as a failed task, or as a JSON-RPC error.

use std::collections::HashMap;

use a2a::{A2AError, TypedDetail, error_code};
use serde_json::{Value, json};
use zoweave_client::types::{Digest, Failure, FailureReason};

use super::rpc::{Call, Operation, Phase, TaskSnapshot, Version};

pub(super) const OUTCOME_UNKNOWN: Failure =
    Failure { reason: FailureReason::OutcomeUnknown, may_have_been_processed: true };

pub(super) const DEADLINE_EXCEEDED: Failure =
    Failure { reason: FailureReason::DeadlineExceeded, ..OUTCOME_UNKNOWN };

/// An A2A task that the gateway reports as failed.
#[derive(Clone)]
pub(super) struct FailedTask {
    pub id: String,
    pub context_id: Option<String>,
    pub failure: Failure,
    /// Of the call that failed. Absent if an earlier process made that call.
    pub credentials: Option<Digest>,
    pub certainty: Certainty,
}

/// Until a failure is final, the agent's next state of the task confirms or refutes it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Certainty {
    /// A message failed, and the agent has never shown the task to its credentials.
    Unauthenticated,
    /// The task was running with no call in progress, so it may have finished before the failure.
    Possible,
    /// The failure is reported even while the agent is offline.
    Presumed,
    /// The failure is reported whatever the agent says afterwards.
    Final,
}

pub(super) fn is_restore(reason: FailureReason) -> bool {
    matches!(reason, FailureReason::Restored | FailureReason::PeerRestored)
}

/// Returns the failure of a carrier that also fails an A2A task with no call in progress.
/// The carrier's deadline does not, since an A2A task may last longer than any call.
pub(super) fn extract_task_failure(carrier_end: zoweave_client::Result<()>) -> Option<Failure> {
    let Err(zoweave_client::Error::Failed(failure)) = carrier_end else { return None };
    let is_timeout =
        matches!(failure.reason, FailureReason::DeadlineExceeded | FailureReason::Expired);
    (!is_timeout).then_some(failure)
}

pub(super) fn build_error(failure: Failure) -> A2AError {
    let metadata = HashMap::from([
        ("reason".to_owned(), failure.reason.to_string()),
        ("may_have_been_processed".to_owned(), failure.may_have_been_processed.to_string()),
    ]);
    let detail = TypedDetail::error_info("", a2a::PROTOCOL_DOMAIN, Some(metadata));
    A2AError::new(error_code::INTERNAL_ERROR, describe_failure(failure)).with_details(vec![detail])
}

fn describe_failure(failure: Failure) -> String {
    format!("Zoweave failure: {failure}")
}

impl FailedTask {
    /// The failure of a task with no call in progress.
    pub fn from_idle_task(task: TaskSnapshot, failure: Failure, credentials: Digest) -> Self {
        let TaskSnapshot { id, context_id, phase } = task;
        let certainty =
            if phase == Phase::Interrupted { Certainty::Presumed } else { Certainty::Possible };
        Self { id, context_id, failure, credentials: Some(credentials), certainty }
    }

    /// A caller that the agent may refuse cannot fail the task for others.
    pub fn applies_to(&self, credentials: Digest) -> bool {
        self.certainty != Certainty::Unauthenticated || self.credentials == Some(credentials)
    }

    /// Returns the task as the response to `call`, or as the first event of its stream.
    pub fn format_task(&self, call: &Call) -> String {
        let mut task = self.build_object("id", call.version);
        match (call.version, call.operation) {
            (Version::V0_3, _) => task["kind"] = "task".into(),
            (Version::V1_0, Operation::GetTask | Operation::CancelTask) => {}
            (Version::V1_0, _) => task = json!({ "task": task }),
        }
        call.format_result(task)
    }

    /// Returns the last event of a stream that has already shown the task.
    pub fn format_status_update(&self, call: &Call) -> String {
        let mut update = self.build_object("taskId", call.version);
        match call.version {
            Version::V0_3 => {
                update["kind"] = "status-update".into();
                update["final"] = true.into();
            }
            Version::V1_0 => update = json!({ "statusUpdate": update }),
        }
        call.format_result(update)
    }

    /// Returns the response that A2A prescribes for `call` on a task in a terminal state.
    pub fn answer_call(&self, call: &Call) -> Option<String> {
        let code = match call.operation {
            Operation::GetTask => return Some(self.format_task(call)),
            Operation::CancelTask => error_code::TASK_NOT_CANCELABLE,
            Operation::SendMessage | Operation::StreamMessage | Operation::SubscribeToTask => {
                error_code::UNSUPPORTED_OPERATION
            }
            _ => return None,
        };
        let message = format!("task {} has ended. {}", self.id, describe_failure(self.failure));
        Some(call.format_error(&A2AError::new(code, message)))
    }

    /// Returns the task as an item of a `ListTasks` result, which only version 1.0 has.
    pub fn to_list_item(&self) -> Value {
        self.build_object("id", Version::V1_0)
    }

    fn build_object(&self, id_field: &str, version: Version) -> Value {
        let (message_id, text) = (format!("{}-failure", self.id), describe_failure(self.failure));
        let status = match version {
            Version::V0_3 => json!({
                "state": "failed",
                "message": {
                    "kind": "message",
                    "messageId": message_id,
                    "role": "agent",
                    "parts": [{ "kind": "text", "text": text }],
                },
            }),
            Version::V1_0 => {
                let message = a2a::Message::new(a2a::Role::Agent, vec![a2a::Part::text(text)]);
                let message = Some(a2a::Message { message_id, ..message });
                json!(a2a::TaskStatus { state: a2a::TaskState::Failed, message, timestamp: None })
            }
        };
        json!({
            id_field: self.id,
            "contextId": self.context_id.as_ref().unwrap_or(&self.id),
            "status": status,
            "metadata": { "zoweave": self.failure },
        })
    }
}
