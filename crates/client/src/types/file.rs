//! The files that a node stores for its agents.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{AgentId, FileDigest, Name};

/// How far an upload or a transfer has come.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileStatus {
    pub agent: Name,
    pub sha256: FileDigest,
    pub size_bytes: u64,
    /// How much of the file is durable on this node. An upload continues at this offset.
    pub stored_bytes: u64,
    /// The node has the whole file, and has verified its digest.
    pub is_complete: bool,
    /// Absent for a file that the agent has uploaded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sender: Option<AgentId>,
    /// While messages with this file are pending, how much the slowest recipient has fetched.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent_bytes: Option<u64>,
}
