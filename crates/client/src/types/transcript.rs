//! Transcripts: the messages that one side of a task has received, by index.
//!
//! A read changes no outcome, so any reader can repeat it, at any index. An acknowledgement records
//! how far the application has read, and makes those messages `delivered`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    FailureReason, ItemResult, Name, ReceivedMessage, SendId, TaskId, TaskState, is_default,
};

/// A position in one task's transcript.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TranscriptCursor {
    pub agent: Name,
    pub task: TaskId,
    /// Selects among the tasks that share the id `task`. By default, the node's present one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_send_id: Option<SendId>,
    /// For a worker, the `attempt` with which it received the request. The call fails as
    /// `task_ended` once the request was redelivered to another consumer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attempt: Option<u32>,
    /// The index of the next entry to read. By default, the first unacknowledged one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<u64>,
}

/// The entries that a page contains.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryFilter {
    #[default]
    All,
    /// At a requester, only the entry that ends the task. `next_index` passes the others.
    Result,
    /// No entry. The read waits for the task's end.
    None,
}

/// A read that waits until its page has an entry, a gap or the task's end.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TranscriptRead {
    /// Identifies the read in the response. It replaces the reader's open read with the same `id`.
    pub id: u64,
    pub cursor: TranscriptCursor,
    #[serde(default, skip_serializing_if = "is_default")]
    pub filter: EntryFilter,
}

/// Waits for pages of any number of tasks and agents. Each read is answered once.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TranscriptPoll {
    /// With a `reader`, the unanswered reads stay open for its next poll, which lists only new ones.
    /// That poll ends this one. After a lost response, continue under a new name with all open reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reader: Option<Name>,
    /// Earlier reads of `reader` are open. The poll fails as `not_found` if the node has none, as
    /// after its restart or after a minute without a poll.
    #[serde(skip_serializing_if = "is_default")]
    pub has_open_reads: bool,
    pub reads: Vec<TranscriptRead>,
    pub wait_ms: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TranscriptPollResponse {
    pub results: Vec<ReadResult>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReadResult {
    pub id: u64,
    pub page: ItemResult<TranscriptPage>,
}

/// Consecutive entries. A gap or a restart always starts a page.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TranscriptPage {
    /// How many updates are missing before `entries`, at least.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lost_count: u64,
    /// `entries` start a later attempt of the worker, and an earlier attempt has sent output. The
    /// later one may repeat that output, so the two must not be concatenated.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_restart: bool,
    /// Each has its `index`, and the worker's attempt as its `attempt`.
    pub entries: Vec<ReceivedMessage>,
    pub next_index: u64,
    /// Present if the task has ended and no entry follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end: Option<TaskEnd>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TaskEnd {
    pub state: TaskState,
    /// Present if `state` is `failed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<FailureReason>,
}

/// The entries from `start` up to, but excluding, `end`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IndexRange {
    pub start: u64,
    pub end: u64,
}
