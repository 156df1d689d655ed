//! Logins, attach verdicts and state versions between a node and its home hub.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum SessionFrame {}
