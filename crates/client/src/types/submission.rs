//! One agent's messages, task requests and task updates in one ordered batch.
//!
//! The node keeps the order within a **stream**: one sender, one recipient and one queue. Only the
//! node knows which aliases, addresses and tasks share a stream, so it names the stream of each
//! item that it refuses for now. A client can then hold back that stream and no other.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    ApiError, Name, OpenTaskRequest, Outcome, SendRequest, TaskChange, TaskId, UpdateTaskRequest,
};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmissionBatch<T> {
    pub agent: Name,
    /// The streams for which the client still holds earlier items. Their items are `blocked`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub blocked_streams: Vec<String>,
    pub items: Vec<T>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Submission {
    Message(SendRequest),
    Task(OpenTaskRequest),
    TaskUpdate { task: TaskId, request: UpdateTaskRequest },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionResult {
    /// The message is durable.
    Message(Outcome),
    /// The task request or the update is durable.
    Task(TaskChange),
    /// The item changed nothing, and neither did the later items of its stream. Repeat them in
    /// order after a delay.
    Blocked {
        /// Opaque.
        stream: String,
        error: ApiError,
    },
    Error(ApiError),
}
