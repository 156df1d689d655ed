//! Rotations, evidence and start announcements that reach every hub, and nodes' watch lists.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum BroadcastFrame {}
