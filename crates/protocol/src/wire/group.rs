//! Rounds and catch-up between a home hub and its cosigners.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum GroupFrame {}
